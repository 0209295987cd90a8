//! Which of the managers that share an etcd is the active one: whoever's lease holds [`OFFICE`].
//!
//! No clock here bears on safety, because etcd checks that key in every write. A manager that
//! loses touch with etcd stays on as a caretaker, which can change nothing in the catalog, until it
//! learns of a successor.

use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::time::{Duration, Instant};

use twinsite_api::admin::{CatalogState, Event};
use twinsite_api::transport;
use twinsite_etcd::{Client, LeaseId, Op};
use twinsite_identity::{Credential, Role};
use twinsite_settings::EtcdSettings;

use super::{Incumbent, Office};
use crate::catalog::{Bookmark, Catalog, CatalogError, Etcd, OFFICE};

/// There for as long as the preferred manager's lease is. The others then make way.
const CLAIM: &str = "twinsite/claim";
const LEASE: Duration = Duration::from_secs(4);
const TICK: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the others leave a vacant office to the preferred manager.
const DEFERENCE: Duration = Duration::from_secs(1);

type Appoint = Box<dyn Fn(Box<dyn Catalog>) -> Result<Incumbent, CatalogError> + Send>;

/// Dropping it ends this manager's part in the election, and lets its lease run out.
pub(crate) struct Candidacy {
    _threads: [SyncSender<()>; 2],
}

struct Candidate {
    etcd: Client,
    office: Office,
    appoint: Appoint,
    lease: LeaseId,
    /// What this run of this manager writes in the keys that it holds.
    name: Vec<u8>,
    preferred: bool,
    /// The incumbent's place in the catalog.
    tenure: Option<Bookmark>,
    /// What operators did in its last tenure that it could not save. It is saved in the next.
    unsaved_acts: Vec<(u64, Event)>,
    vacant_since: Option<Instant>,
    last_answer: Instant,
    complained: bool,
}

pub(crate) fn stand(
    settings: &EtcdSettings,
    office: Office,
    appoint: Appoint,
) -> anyhow::Result<Candidacy> {
    let (etcd, lease) = (connect(settings)?, LeaseId::from_random(rand::random()));
    let mut candidate = Candidate {
        etcd: etcd.clone(),
        office,
        appoint,
        lease,
        name: format!("{lease:?}").into_bytes(),
        preferred: settings.preferred,
        tenure: None,
        unsaved_acts: Vec::new(),
        vacant_since: None,
        last_answer: Instant::now(),
        complained: false,
    };
    // Apart, because reading a large catalog may outlast the lease. The candidate reports failures.
    let renewing = every_tick("lease", move || drop(etcd.hold(lease, LEASE)))?;
    Ok(Candidacy { _threads: [renewing, every_tick("election", move || candidate.tick())?] })
}

fn connect(settings: &EtcdSettings) -> anyhow::Result<Client> {
    let credential = Credential::load_as(&settings.credential, Role::Manager)?;
    let agent = transport::tls_agent(&credential, Role::Catalog, CALL_TIMEOUT);
    let urls = settings.members.iter().map(|address| format!("https://{address}"));
    Ok(Client::new(agent, urls.collect(), CALL_TIMEOUT))
}

fn every_tick(
    name: &str,
    mut work: impl FnMut() + Send + 'static,
) -> std::io::Result<SyncSender<()>> {
    let (alive, dropped) = mpsc::sync_channel(0);
    std::thread::Builder::new().name(name.into()).spawn(move || {
        while dropped.recv_timeout(TICK) == Err(RecvTimeoutError::Timeout) {
            work();
        }
    })?;
    Ok(alive)
}

impl Candidate {
    fn tick(&mut self) {
        match self.take_part() {
            Ok(()) => {
                if std::mem::take(&mut self.complained) {
                    tracing::info!("the catalog is up");
                }
                self.last_answer = Instant::now();
                self.office.set_catalog(CatalogState::Up);
            }
            Err(error) if self.last_answer.elapsed() >= LEASE => {
                if !std::mem::replace(&mut self.complained, true) {
                    tracing::warn!("the catalog is down: {error:#}");
                }
                self.office.set_catalog(CatalogState::Down);
            }
            Err(error) => tracing::debug!("{error:#}"),
        }
    }

    fn take_part(&mut self) -> anyhow::Result<()> {
        let claimed = self.etcd.get(CLAIM)?.is_some();
        if self.preferred && !claimed {
            self.take(CLAIM)?;
        }
        let makes_way = claimed && !self.preferred;
        let mut holder = self.etcd.get(OFFICE)?;
        if holder.is_some() || makes_way {
            self.vacant_since = None;
        } else if self.has_deferred() {
            self.take(OFFICE)?;
            holder = self.etcd.get(OFFICE)?;
        }
        match holder.filter(|holder| holder.value == self.name) {
            Some(_) if makes_way && !self.is_busy() => {
                self.leave();
                self.etcd.transact(&[(OFFICE, Some(&self.name))], &[Op::Delete(OFFICE)])?;
            }
            Some(mine) => self.serve(mine.create_revision)?,
            None => self.leave(),
        }
        Ok(())
    }

    fn has_deferred(&mut self) -> bool {
        let vacant_for = self.vacant_since.get_or_insert_with(Instant::now).elapsed();
        self.preferred || self.tenure.is_some() || vacant_for >= DEFERENCE
    }

    fn take(&self, key: &str) -> Result<bool, twinsite_etcd::Error> {
        self.etcd.transact(&[(key, None)], &[Op::PutLeased(key, &self.name, self.lease)])
    }

    fn is_busy(&self) -> bool {
        self.office.incumbent().is_some_and(|it| *it.manager.watch_hurries().borrow() > 0)
    }

    /// An incumbent whom nobody has replaced meanwhile stays, with the events it could not save.
    fn serve(&mut self, term: u64) -> anyhow::Result<()> {
        if let Some(bookmark) = &self.tenure
            && bookmark.is_current(&self.etcd)?
        {
            self.office.renew(term);
            return Ok(());
        }
        self.leave();
        let catalog = Etcd::open(&self.etcd, &self.name)?;
        let bookmark = catalog.bookmark();
        let incumbent = (self.appoint)(Box::new(catalog))?;
        let acts = std::mem::take(&mut self.unsaved_acts);
        incumbent.manager.update(|state| state.history.inherit(acts));
        self.office.install(incumbent, term);
        self.tenure = Some(bookmark);
        tracing::info!(term, "this manager is the active one");
        Ok(())
    }

    fn leave(&mut self) {
        self.tenure = None;
        if let Some(incumbent) = self.office.vacate() {
            self.unsaved_acts = incumbent.manager.state().history.unsaved_acts().collect();
        }
    }
}
