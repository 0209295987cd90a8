//! Which of the managers that share an etcd is the active one: whoever's lease holds [`LEADER_KEY`].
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

use super::{Leader, Leadership};
use crate::catalog::{Catalog, CatalogError, Etcd, HeadTracker, LEADER_KEY};

/// There for as long as the preferred manager's lease is. The others then make way.
const PREFERRED_KEY: &str = "twinsite/claim";
const LEASE: Duration = Duration::from_secs(4);
const TICK: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the others leave a vacant office to the preferred manager.
const PREFERRED_HEAD_START: Duration = Duration::from_secs(1);

type StartLeader = Box<dyn Fn(Box<dyn Catalog>) -> Result<Leader, CatalogError> + Send>;

/// Dropping it ends this manager's part in the election, and lets its lease run out.
pub(crate) struct ElectionHandle {
    _threads: [SyncSender<()>; 2],
}

struct Candidate {
    etcd: Client,
    leadership: Leadership,
    start_leader: StartLeader,
    lease: LeaseId,
    /// What this run of this manager writes in the keys that it holds.
    name: Vec<u8>,
    preferred: bool,
    /// The incumbent's place in the catalog.
    catalog_head: Option<HeadTracker>,
    /// What operators did in its last tenure that it could not save. It is saved in the next.
    unsaved_admin_events: Vec<(u64, Event)>,
    leaderless_since: Option<Instant>,
    last_answer: Instant,
    warned: bool,
}

pub(crate) fn start(
    settings: &EtcdSettings,
    leadership: Leadership,
    start_leader: StartLeader,
) -> anyhow::Result<ElectionHandle> {
    let (etcd, lease) = (connect(settings)?, LeaseId::from_random(rand::random()));
    let mut candidate = Candidate {
        etcd: etcd.clone(),
        leadership,
        start_leader,
        lease,
        name: format!("{lease:?}").into_bytes(),
        preferred: settings.preferred,
        catalog_head: None,
        unsaved_admin_events: Vec::new(),
        leaderless_since: None,
        last_answer: Instant::now(),
        warned: false,
    };
    // Apart, because reading a large catalog may outlast the lease. The candidate reports failures.
    let renewing = every_tick("lease", move || drop(etcd.hold(lease, LEASE)))?;
    Ok(ElectionHandle { _threads: [renewing, every_tick("election", move || candidate.tick())?] })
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
        match self.run_election_step() {
            Ok(()) => {
                if std::mem::take(&mut self.warned) {
                    tracing::info!("the catalog is up");
                }
                self.last_answer = Instant::now();
                self.leadership.set_catalog(CatalogState::Up);
            }
            Err(error) if self.last_answer.elapsed() >= LEASE => {
                if !std::mem::replace(&mut self.warned, true) {
                    tracing::warn!("the catalog is down: {error:#}");
                }
                self.leadership.set_catalog(CatalogState::Down);
            }
            Err(error) => tracing::debug!("{error:#}"),
        }
    }

    fn run_election_step(&mut self) -> anyhow::Result<()> {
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

    fn may_claim_leadership(&mut self) -> bool {
        let leaderless_for = self.leaderless_since.get_or_insert_with(Instant::now).elapsed();
        self.preferred || self.catalog_head.is_some() || leaderless_for >= PREFERRED_HEAD_START
    }

    fn take(&self, key: &str) -> Result<bool, twinsite_etcd::Error> {
        self.etcd.transact(&[(key, None)], &[Op::PutLeased(key, &self.name, self.lease)])
    }

    fn is_busy(&self) -> bool {
        self.leadership
            .leader()
            .is_some_and(|it| *it.manager.watch_fast_report_requests().borrow() > 0)
    }

    /// An incumbent whom nobody has replaced meanwhile stays, with the events it could not save.
    fn lead(&mut self, term: u64) -> anyhow::Result<()> {
        if let Some(head_tracker) = &self.catalog_head
            && head_tracker.is_current(&self.etcd)?
        {
            self.leadership.renew(term);
            return Ok(());
        }
        self.step_down();
        let catalog = Etcd::open(&self.etcd, &self.name)?;
        let head_tracker = catalog.head_tracker();
        let leader = (self.start_leader)(Box::new(catalog))?;
        let acts = std::mem::take(&mut self.unsaved_admin_events);
        leader.manager.update(|state| state.history.inherit(acts));
        self.leadership.install(leader, term);
        self.catalog_head = Some(head_tracker);
        tracing::info!(term, "this manager is the active one");
        Ok(())
    }

    fn step_down(&mut self) {
        self.catalog_head = None;
        if let Some(leader) = self.leadership.remove_leader() {
            self.unsaved_admin_events =
                leader.manager.state().history.unsaved_admin_events().collect();
        }
    }
}
