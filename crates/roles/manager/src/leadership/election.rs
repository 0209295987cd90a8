//! Leader election among the managers that share an etcd.
//!
//! Each manager keeps an etcd lease, and the leader is the one that has created [`LEADER_KEY`]
//! under its lease. The preferred manager also holds [`PREFERRED_KEY`], and any other leader steps
//! down when it sees that key. A manager takes neither until it has fetched the catalog, so one with a slow
//! path keeps no other from leading meanwhile.
//!
//! Safety does not depend on any clock, because etcd checks the leader key in every catalog write.
//! A leader that loses contact with etcd therefore keeps running, unable to change the catalog,
//! until it learns of a successor. This keeps `status` and `group promote` available. For the same
//! reason, while etcd is too full for anybody to be elected, each manager leads in that way.
//!
//! Each manager also has a key under [`CANDIDATES`], which says whether nodes are calling it. Nodes
//! keep calling a standby only if they cannot reach the leader. So a leader that no node calls
//! meanwhile withdraws, until one does.

use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::time::{Duration, Instant, SystemTime};

use twinsite_api::admin::{CatalogState, Event, FaultKind, ProcessFault};
use twinsite_api::transport;
use twinsite_etcd::{Client, LeaseId, Op};
use twinsite_formats::InForce;
use twinsite_identity::{Credential, Role};
use twinsite_settings::EtcdSettings;

use super::builds::Builds;
use super::members::Member;
use super::succession::Succession;
use super::{Leader, Leadership};
use crate::catalog::{Catalog, CatalogError, Download, Etcd, HeadTracker, LEADER_KEY};

/// The etcd key that exists while the preferred manager's lease does.
const PREFERRED_KEY: &str = "twinsite/claim";
/// The range of the keys of the managers that stand for election. Each value is the manager's name,
/// followed by [`CALLED`] while nodes call it.
const CANDIDATES: (&str, &str) = ("twinsite/candidates/", "twinsite/candidates0");
const CANDIDATES_MAX: u32 = 64;
const CALLED: &[u8] = b" called";
/// A node that runs calls some manager more often than this.
const CALL_GAP: Duration = Duration::from_secs(3);
/// How long nodes must call only other managers before the leader withdraws.
const UNCALLED_MAX: Duration = Duration::from_secs(6);
/// With fewer members, etcd cannot have one in each site.
const MEMBERS_MIN: usize = 3;
const LEASE: Duration = Duration::from_secs(4);
const TICK: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the other managers wait before they claim a free leader key, so that the preferred one
/// gets it.
const PREFERRED_HEAD_START: Duration = Duration::from_secs(1);

type StartLeader = Box<dyn Fn(Box<dyn Catalog>) -> Result<Leader, CatalogError> + Send>;

/// Keeps the election's threads running. Dropping it stops them, and the lease then expires.
pub(crate) struct ElectionHandle {
    _threads: Vec<SyncSender<()>>,
}

/// This manager's side of the election.
struct Candidate {
    etcd: Client,
    leadership: Leadership,
    start_leader: StartLeader,
    lease: LeaseId,
    succession: Succession,
    builds: Builds,
    /// The value that this process writes to the keys that it holds. It differs after each restart.
    name: Vec<u8>,
    preferred: bool,
    /// The credential that this manager shows to its callers, which is not the one for etcd.
    credential: Credential,
    /// Whether the running [`Leader`] was started without an election, because etcd was full.
    is_unelected: bool,
    /// The catalog's head as this manager last wrote it. It is set only while this manager leads.
    catalog_head: Option<HeadTracker>,
    /// The administrative events that this manager could not save when it last led. It saves them
    /// when it next leads.
    unsaved_admin_events: Vec<(u64, Event)>,
    download: Download,
    leaderless_since: Option<Instant>,
    members: Vec<Member>,
    /// Whether another manager stands for election.
    has_rival: bool,
    /// Since when this manager has led while nodes have called only others.
    uncalled_since: Option<Instant>,
    /// Whether this manager has withdrawn for that reason.
    is_unreachable: bool,
    last_answer: Instant,
    warned: bool,
}

pub(crate) fn start(
    settings: &EtcdSettings,
    dir: &Path,
    credential: Credential,
    in_force: InForce,
    leadership: Leadership,
    start_leader: StartLeader,
) -> anyhow::Result<ElectionHandle> {
    let for_etcd = Credential::load_as(&settings.credential, Role::Manager)?;
    let succession = Succession::new(dir);
    let (etcd, lease) = (connect(settings, &for_etcd), succession.lease());
    let members = settings.members.iter().map(|address| Member::watch(address, &for_etcd));
    let mut candidate = Candidate {
        etcd: etcd.clone(),
        leadership,
        start_leader,
        lease,
        succession,
        builds: Builds { in_force, lease, name: credential.identity().name().to_owned() },
        name: format!("{lease:?}").into_bytes(),
        preferred: settings.preferred,
        credential,
        is_unelected: false,
        catalog_head: None,
        unsaved_admin_events: Vec::new(),
        download: Download::default(),
        leaderless_since: None,
        members: members.collect::<Result<_, _>>()?,
        has_rival: true,
        uncalled_since: None,
        is_unreachable: false,
        last_answer: Instant::now(),
        warned: false,
    };
    // The lease is renewed through every member at once, because trying them in turn may take longer
    // than the lease, and so may loading a large catalog. Errors are dropped here, since the election
    // thread logs the same outage.
    let renew = |member: Client| repeat("lease", TICK, move || drop(member.hold(lease, LEASE)));
    let electing = repeat("election", TICK, move || candidate.tick());
    let threads = etcd.each_member().map(renew).chain([electing]);
    Ok(ElectionHandle { _threads: threads.collect::<Result<_, _>>()? })
}

fn connect(settings: &EtcdSettings, credential: &Credential) -> Client {
    let agent = transport::tls_agent(credential, Role::Catalog, CALL_TIMEOUT);
    // Most members' names are needed only after a failure, which the name server may share.
    settings.members.iter().for_each(|name| drop(twinsite_names::Names::system().known(name)));
    let urls = settings.members.iter().map(|address| format!("https://{address}"));
    Client::new(agent, urls.collect(), CALL_TIMEOUT)
}

/// Does `work` after each `pause`, on a thread that ends when the result is dropped.
pub(super) fn repeat(
    name: &str,
    pause: Duration,
    mut work: impl FnMut() + Send + 'static,
) -> std::io::Result<SyncSender<()>> {
    let (alive, dropped) = mpsc::sync_channel(0);
    std::thread::Builder::new().name(name.into()).spawn(move || {
        while dropped.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
            work();
        }
    })?;
    Ok(alive)
}

impl Candidate {
    fn tick(&mut self) {
        let step = match self.run_election_step() {
            Err(error) if is_etcd_full(&error) => self.carry_on_while_full(error),
            step => step,
        };
        match step {
            Ok(()) => {
                if std::mem::take(&mut self.warned) {
                    tracing::info!("the catalog is up");
                }
                self.last_answer = Instant::now();
                self.leadership.set_catalog(CatalogState::Up);
                // The election does not depend on this, so it goes on when etcd is too full for it.
                if let Err(error) = self.compare_with_others() {
                    tracing::debug!("{error:#}");
                }
            }
            Err(error) if self.last_answer.elapsed() >= LEASE => {
                if !std::mem::replace(&mut self.warned, true) {
                    tracing::warn!("the catalog is down: {error:#}");
                }
                self.leadership.set_catalog(CatalogState::Down);
            }
            Err(error) => tracing::debug!("{error:#}"),
        }
        if let Some(leader) = self.leadership.leader() {
            leader.manager.state().catalog_health.faults = self.faults();
        }
    }

    /// Updates this manager's key among the candidates, and reads those of the others.
    fn compare_with_others(&mut self) -> Result<(), twinsite_etcd::Error> {
        let uncalled_since = self.uncalled_since.take();
        let all = self.etcd.range(CANDIDATES.0, CANDIDATES.1, CANDIDATES_MAX)?;
        let (own, others): (Vec<_>, Vec<_>) =
            all.into_iter().map(|it| it.value).partition(|value| value.starts_with(&self.name));
        let is_called = self.leadership.was_called_within(CALL_GAP);
        self.has_rival = !others.is_empty();
        if is_called || !self.has_rival {
            self.is_unreachable = false;
        } else if self.catalog_head.is_some() && others.iter().any(|it| it.ends_with(CALLED)) {
            let since = *self.uncalled_since.insert(uncalled_since.unwrap_or_else(Instant::now));
            if since.elapsed() >= UNCALLED_MAX {
                tracing::warn!("nodes reach other managers but not this one, so it withdraws");
                self.is_unreachable = true;
            }
        }
        let value = [&self.name[..], if is_called { CALLED } else { &[] }].concat();
        if !self.is_unreachable && own.first() != Some(&value) {
            let key = self.candidate_key();
            self.etcd.transact(&[], &[Op::PutLeased(&key, &value, self.lease)])?;
        }
        let builds = self.builds.exchange(&self.etcd)?;
        if let Some(leader) = self.leadership.leader()
            && leader.manager.state().versions.other_managers != builds
        {
            leader.manager.update(|state| state.versions.other_managers = builds);
        }
        Ok(())
    }

    fn candidate_key(&self) -> String {
        format!("{}{}", CANDIDATES.0, String::from_utf8_lossy(&self.name))
    }

    /// The reasons for which the loss of a data site might leave no catalog or no manager.
    fn faults(&self) -> Vec<ProcessFault> {
        let identity = self.credential.identity();
        let own = [
            (self.members.len() < MEMBERS_MIN).then_some(FaultKind::CatalogTooSmall),
            (!self.preferred && !self.has_rival).then_some(FaultKind::NoOtherManager),
        ];
        let own = own.into_iter().flatten().map(|kind| (identity.name(), kind));
        let down = self.members.iter().filter(|member| member.is_down());
        let all = own.chain(down.map(|member| (&*member.address, FaultKind::CatalogMemberDown)));
        all.map(|(name, kind)| ProcessFault { name: name.to_owned(), kind, peer: None }).collect()
    }

    fn run_election_step(&mut self) -> anyhow::Result<()> {
        self.builds.follow_catalog(&self.etcd)?;
        self.succession.complete(&self.etcd)?;
        if self.credential.expires() <= SystemTime::now() {
            self.withdraw()?;
            anyhow::bail!(
                "this manager's certificate has expired, so it does not stand for election"
            );
        }
        // It learns that from the catalog, when it is first elected.
        if self.credential.revoked().contains(self.credential.identity().name()) {
            self.withdraw()?;
            anyhow::bail!(
                "this manager's certificate has been revoked, so it does not stand for election"
            );
        }
        if self.is_unreachable {
            return self.withdraw();
        }
        let claimed = self.etcd.get(PREFERRED_KEY)?.is_some();
        if self.preferred && !claimed {
            self.take(PREFERRED_KEY)?;
        }
        let must_yield = claimed && !self.preferred;
        let mut holder = self.etcd.get(LEADER_KEY)?;
        if holder.is_some() || must_yield {
            self.leaderless_since = None;
        } else if self.may_claim_leadership() {
            self.take(LEADER_KEY)?;
            holder = self.etcd.get(LEADER_KEY)?;
        }
        match holder.filter(|holder| holder.value == self.name) {
            Some(_) if must_yield && !self.is_busy() => {
                self.step_down();
                self.etcd.transact(&[(LEADER_KEY, Some(&self.name))], &[Op::Delete(LEADER_KEY)])?;
            }
            Some(mine) => self.lead(mine.create_revision)?,
            None => self.step_down(),
        }
        Ok(())
    }

    /// Gives up its keys. A manager that nobody can call must not keep the others from leading.
    fn withdraw(&mut self) -> anyhow::Result<()> {
        self.step_down();
        for key in [PREFERRED_KEY, LEADER_KEY] {
            if self.etcd.get(key)?.is_some_and(|holder| holder.value == self.name) {
                self.etcd.transact(&[(key, Some(&self.name))], &[Op::Delete(key)])?;
            }
        }
        let key = self.candidate_key();
        if self.etcd.get(&key)?.is_some() {
            self.etcd.transact(&[], &[Op::Delete(&key)])?;
        }
        Ok(())
    }

    /// Leaves the lead to the manager that has been elected. If none has, leads without changing the
    /// catalog, and returns `full`.
    fn carry_on_while_full(&mut self, full: anyhow::Error) -> anyhow::Result<()> {
        if self.etcd.get(LEADER_KEY)?.is_some_and(|holder| holder.value != self.name) {
            self.step_down();
            return Ok(());
        }
        // Callers choose the highest term, so they all turn to the preferred manager if it runs.
        let term = Etcd::revision(&self.etcd)? + u64::from(self.preferred);
        if self.has_current_catalog()? {
            self.leadership.renew(term);
        } else {
            self.step_down();
            let catalog = Etcd::read(&self.etcd, &self.name, &mut self.download)?;
            self.install(catalog, term, CatalogState::Down)?;
        }
        self.is_unelected = true;
        self.leadership.set_catalog(CatalogState::Down);
        Err(full.context(
            "etcd is full; make room with `etcdctl compact`, `defrag --cluster` and `alarm disarm`",
        ))
    }

    fn has_current_catalog(&self) -> Result<bool, twinsite_etcd::Error> {
        self.catalog_head.as_ref().map_or(Ok(false), |head| head.is_current(&self.etcd))
    }

    fn may_claim_leadership(&mut self) -> bool {
        let leaderless_for = self.leaderless_since.get_or_insert_with(Instant::now).elapsed();
        self.preferred || self.catalog_head.is_some() || leaderless_for >= PREFERRED_HEAD_START
    }

    fn take(&mut self, key: &str) -> anyhow::Result<bool> {
        if self.catalog_head.is_none() {
            Etcd::fetch(&self.etcd, &mut self.download)?;
        }
        Ok(self.etcd.transact(&[(key, None)], &[Op::PutLeased(key, &self.name, self.lease)])?)
    }

    /// Whether a command is waiting for reports. A leader does not yield to the preferred manager
    /// meanwhile.
    fn is_busy(&self) -> bool {
        self.leadership
            .leader()
            .is_some_and(|it| *it.manager.watch_fast_report_requests().borrow() > 0)
    }

    /// Acts as the leader in `term`. If the catalog's head is still the one that this manager
    /// wrote, the running [`Leader`] is kept. Otherwise a new one is loaded from etcd.
    fn lead(&mut self, term: u64) -> anyhow::Result<()> {
        if !self.is_unelected && self.has_current_catalog()? {
            self.leadership.renew(term);
            return Ok(());
        }
        if !self.is_unelected {
            self.step_down();
        }
        let catalog = Etcd::open(&self.etcd, &self.name, &mut self.download)?;
        self.step_down();
        self.install(catalog, term, CatalogState::Up)?;
        tracing::info!(term, "this manager is the active one");
        Ok(())
    }

    fn install(&mut self, catalog: Etcd, term: u64, state: CatalogState) -> anyhow::Result<()> {
        let head_tracker = catalog.head_tracker();
        let leader = (self.start_leader)(Box::new(catalog))?;
        let acts = std::mem::take(&mut self.unsaved_admin_events);
        leader.manager.update(|state| state.history.inherit(acts));
        leader.manager.state().catalog_health.is_leadership_unconfirmed =
            state == CatalogState::Down;
        self.leadership.install(leader, term, state);
        self.catalog_head = Some(head_tracker);
        Ok(())
    }

    fn step_down(&mut self) {
        (self.catalog_head, self.is_unelected) = (None, false);
        if let Some(leader) = self.leadership.remove_leader() {
            self.unsaved_admin_events =
                leader.manager.state().history.unsaved_admin_events().collect();
        }
    }
}

fn is_etcd_full(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(twinsite_etcd::Error::is_full)
        || error.downcast_ref().is_some_and(CatalogError::is_etcd_full)
}
