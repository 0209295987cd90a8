//! Lets machines join with a token, renews their certificates, and tells each of the others.
//!
//! Enrolling signs, and records the name beside the authority. A node enters the catalog when it
//! first announces itself, and again if the catalog is lost. Addresses are kept only in memory and in
//! the processes' caches, so an old catalog brings back no old address.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use twinsite_api::admin::AdminState;
use twinsite_api::joining::{AskPeers, Enrol, Enrolled, PeerNews, Renewal};
use twinsite_identity::joining::{Issuers, Token};
use twinsite_identity::{Authority, Identity, Role, Terms, names};
use twinsite_protocol::types::ids::{GatewayId, NodeId, Peer};
use twinsite_settings::{Check, Joining, NodeEntry};

use super::record;
use crate::catalog::{Edit, Node, Record};
use crate::error::Error;
use crate::manager::{Manager, joined};
use crate::state::State;

const CERTIFICATE_LIFETIME: Duration = Duration::from_secs(365 * 24 * 3600);

/// The longest address, rack or host that a node may announce, in bytes.
const LABEL_LEN_MAX: usize = 260;

pub(crate) struct Registrar {
    manager: Manager,
    settings: Joining,
    announced: Mutex<Announced>,
}

struct Announced {
    /// Drawn afresh at each change, so that no two managers give one to different lists.
    revision: u64,
    nodes: BTreeMap<NodeId, NodeEntry>,
}

impl Registrar {
    pub(crate) fn new(manager: Manager, settings: Joining) -> Registrar {
        let announced = Announced { revision: rand::random(), nodes: BTreeMap::new() }.into();
        Registrar { manager, settings, announced }
    }

    pub(crate) async fn enrol(&self, caller: &Identity, request: Enrol) -> Result<Enrolled, Error> {
        require(caller, caller.role() == Role::Joiner, "add a machine")?;
        let Enrol { name, site, is_node, public_key, address } = request;
        let (_turn, obstacle) = self.manager.test_name(&name).await;
        if obstacle.is_some() {
            return Err(self.name_is_used(name.as_str()));
        }
        let id = free_id(&self.manager.state());
        let role =
            if is_node { Role::Node(site, NodeId(id)) } else { Role::Gateway(site, GatewayId(id)) };
        let holder = Identity::new(name.as_str(), role).map_err(malformed)?;
        let terms = Terms { expires: self.expiry(), addresses: Vec::from_iter(address) };
        let certificates =
            self.authority().await?.certify(&public_key, &holder, &terms).map_err(malformed)?;
        self.take_name(&holder).await?;
        record(&self.manager, None, format!("a token was used to certify {holder}"));
        let Joining { manager, witnesses, .. } = self.settings.clone();
        Ok(Enrolled { certificates, manager, witnesses })
    }

    async fn take_name(&self, holder: &Identity) -> Result<(), Error> {
        let (folder, taker, name) = (self.folder(), holder.clone(), holder.name());
        let taking = tokio::task::spawn_blocking(move || names::take(&folder, &taker, None));
        let Err(error) = joined(taking).await else { return Ok(()) };
        let file = names::record(&self.folder(), name);
        let file = file.display();
        match error.kind() {
            ErrorKind::AlreadyExists => Err(self.name_is_used(name)),
            // A manager that was set up by hand may only be able to read its authority.
            ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem => {
                tracing::warn!(%error, "cannot write {file}, so the name is free until its holder starts");
                Ok(())
            }
            _ => Err(Error::Joining(format!("the manager cannot write {file}: {error}"))),
        }
    }

    fn name_is_used(&self, name: &str) -> Error {
        let file = names::record(&self.folder(), name);
        let retry = match file.exists() {
            true => format!(
                ". If that join failed, delete {} on the manager's machine instead",
                file.display()
            ),
            false => String::new(),
        };
        Error::Joining(format!(
            "the name {name} has been used in this deployment; give the machine another with --name{retry}"
        ))
    }

    fn folder(&self) -> PathBuf {
        self.settings.authority.with_file_name(".").components().collect()
    }

    /// A process renews its own certificate. A token renews any process's, which is of use only to
    /// the holder of its key.
    pub(crate) async fn renew(&self, caller: &Identity, old: Renewal) -> Result<Renewal, Error> {
        let has_token = caller.role() == Role::Joiner;
        require(caller, has_token || caller.role().peer().is_some(), "renew a certificate")?;
        let issuers = if has_token { Issuers::Trusted } else { Issuers::Signing };
        let renewed = self.authority().await?.renew(&old.certificates, issuers, self.expiry());
        let (certificates, holder) = renewed.map_err(malformed)?;
        let is_allowed = holder == *caller || has_token;
        require(caller, is_allowed && holder.role().peer().is_some(), "renew that certificate")?;
        if let Role::Node(_, id) = holder.role() {
            self.manager.state().check_not_removed(id)?;
        }
        if has_token {
            record(&self.manager, None, format!("a token was used to renew {holder}"));
        }
        Ok(Renewal { certificates })
    }

    pub(crate) async fn peers(&self, caller: &Identity, ask: AskPeers) -> Result<PeerNews, Error> {
        require(caller, caller.role().peer().is_some(), "ask for the nodes' addresses")?;
        if let Role::Node(_, id) = caller.role() {
            self.manager.state().check_not_removed(id)?;
        }
        if let Some(own) = ask.own {
            self.announce(caller, own).await?;
        }
        let Announced { revision, ref nodes } = *self.announced();
        Ok(PeerNews {
            revision,
            nodes: nodes.values().take_while(|_| ask.revision != Some(revision)).cloned().collect(),
            authorities: self.manager.credential().authorities(),
            renew_below_seconds: self.lifetime().as_secs() * 11 / 12,
        })
    }

    async fn announce(&self, caller: &Identity, own: NodeEntry) -> Result<(), Error> {
        let is_own = (caller.role(), caller.name()) == (Role::Node(own.site, own.id), &own.name);
        require(caller, is_own, "announce another")?;
        own.check().map_err(malformed)?;
        let is_unfit = |it: &String| it.len() > LABEL_LEN_MAX || it.contains(char::is_control);
        if own.rack.iter().chain(&own.host).chain([&own.address]).any(is_unfit) {
            return Err(malformed("its address, rack or host is too long, or is not printable"));
        }
        {
            let mut announced = self.announced();
            if announced.nodes.insert(own.id, own.clone()).as_ref() != Some(&own) {
                announced.revision = rand::random();
            }
        }
        let message = format!("{} has joined site {}", own.name, own.site);
        let is_known = self.manager.state().fleet.get(own.id).is_some();
        if !is_known && self.manager.edit(move |state| admit(state, own)).await? {
            record(&self.manager, None, message);
        }
        Ok(())
    }

    /// Fails if the caller shows a token that has been withdrawn, or whose authority no longer signs.
    pub(crate) async fn check_token(
        &self,
        token: &Identity,
        certificate: &[u8],
    ) -> Result<(), Error> {
        if token.role() != Role::Joiner {
            return Ok(());
        } else if !self.authority().await?.has_signed(certificate) {
            let why = "the token is from a former authority; `twinsite token` prints another";
            return Err(Error::Joining(why.into()));
        }
        let file = self.settings.authority.clone();
        match joined(tokio::task::spawn_blocking(move || Token::current_name(&file))).await {
            Ok(name) if name == token.name() => Ok(()),
            Ok(_) => Err(Error::Joining(
                "the token has been withdrawn; `twinsite token` prints another".into(),
            )),
            Err(error) => {
                Err(Error::Joining(format!("the manager cannot check the token: {error}")))
            }
        }
    }

    /// It is read for each use, so that a rotation needs no restart.
    async fn authority(&self) -> Result<Authority, Error> {
        let file = self.settings.authority.clone();
        let loaded = joined(tokio::task::spawn_blocking(move || Authority::load(&file))).await;
        loaded.map_err(|error| Error::Joining(format!("the manager cannot sign: {error}")))
    }

    fn lifetime(&self) -> Duration {
        let seconds = self.settings.certificate_seconds;
        seconds.map_or(CERTIFICATE_LIFETIME, |it| Duration::from_secs(it.get().into()))
    }

    fn expiry(&self) -> SystemTime {
        SystemTime::now() + self.lifetime()
    }

    fn announced(&self) -> MutexGuard<'_, Announced> {
        self.announced.lock().expect("nothing panics while it holds the addresses")
    }
}

/// It is random, because a catalog that is old or lost does not know which ids have been given out.
fn free_id(state: &State) -> u64 {
    let is_free = |id: &u64| {
        state.fleet.get(NodeId(*id)).is_none()
            && !state.reports.certificates.contains_key(&Peer::Gateway(GatewayId(*id)))
    };
    // Low ids are left to those who write their settings by hand.
    let mut ids = std::iter::repeat_with(|| rand::random_range(1 << 20..u64::from(u32::MAX)));
    ids.find(is_free).expect("the draws do not end")
}

/// Unlike `twinsite node add`, this never undoes a removal.
fn admit(state: &State, own: NodeEntry) -> Result<(Vec<Edit>, bool), Error> {
    let NodeEntry { id, name, site, rack, host, address: _ } = own;
    state.check_not_removed(id)?;
    match state.fleet.nodes().iter().find(|it| it.id == id || it.name == name) {
        Some(known) if known.id == id => Ok((Vec::new(), false)),
        Some(other) => Err(Error::NodeExists { name, id: other.id.number(), site: other.site }),
        None => {
            let (duty, removal_revision) = (AdminState::InService, 0);
            let node = Node { id, name, site, rack, host, duty, removal_revision };
            Ok((vec![Edit::Put(Record::Node(node))], true))
        }
    }
}

fn require(caller: &Identity, is_allowed: bool, act: &'static str) -> Result<(), Error> {
    if is_allowed { Ok(()) } else { Err(Error::Forbidden { caller: caller.clone(), act }) }
}

fn malformed(error: impl ToString) -> Error {
    Error::Malformed(error.to_string())
}
