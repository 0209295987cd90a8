//! Leader election among the managers that share an etcd.
//!
//! Each manager keeps an etcd lease, and the leader is the one that has created [`LEADER_KEY`]
//! under its lease. The preferred manager also holds [`PREFERRED_KEY`], and any other leader steps
//! down when it sees that key.
//!
//! Safety does not depend on any clock, because etcd checks the leader key in every catalog write.
//! A leader that loses contact with etcd therefore keeps running, unable to change the catalog,
//! until it learns of a successor. This keeps `status` and `group promote` available. For the same
//! reason, while etcd is too full for anybody to be elected, each manager leads in that way.

use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::time::{Duration, Instant, SystemTime};

use twinsite_api::admin::{CatalogState, Event};
use twinsite_api::transport;
use twinsite_etcd::{Client, LeaseId, Op};
use twinsite_identity::{Credential, Role};
use twinsite_settings::EtcdSettings;

use super::{Leader, Leadership};
use crate::catalog::{Catalog, CatalogError, Etcd, HeadTracker, LEADER_KEY};

/// The etcd key that exists while the preferred manager's lease does.
const PREFERRED_KEY: &str = "twinsite/claim";
const LEASE: Duration = Duration::from_secs(4);
const TICK: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the other managers wait before they claim a free leader key, so that the preferred one
/// gets it.
const PREFERRED_HEAD_START: Duration = Duration::from_secs(1);

type StartLeader = Box<dyn Fn(Box<dyn Catalog>) -> Result<Leader, CatalogError> + Send>;

/// Keeps the election's threads running. Dropping it stops them, and the lease then expires.
pub(crate) struct ElectionHandle {
    _threads: [SyncSender<()>; 2],
}

/// This manager's side of the election.
struct Candidate {
    etcd: Client,
    leadership: Leadership,
    start_leader: StartLeader,
    lease: LeaseId,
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
    leaderless_since: Option<Instant>,
    last_answer: Instant,
    warned: bool,
}

pub(crate) fn start(
    settings: &EtcdSettings,
    credential: Credential,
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
        credential,
        is_unelected: false,
        catalog_head: None,
        unsaved_admin_events: Vec::new(),
        leaderless_since: None,
        last_answer: Instant::now(),
        warned: false,
    };
    // The lease is renewed on its own thread, because loading a large catalog may take longer than
    // the lease. Errors are dropped here, since the election thread logs the same outage.
    let renewing = every_tick("lease", move || drop(etcd.hold(lease, LEASE)))?;
    Ok(ElectionHandle { _threads: [renewing, every_tick("election", move || candidate.tick())?] })
}

fn connect(settings: &EtcdSettings) -> anyhow::Result<Client> {
    let credential = Credential::load_as(&settings.credential, Role::Manager)?;
    let agent = transport::tls_agent(&credential, Role::Catalog, CALL_TIMEOUT);
    // Most members' names are needed only after a failure, which the name server may share.
    settings.members.iter().for_each(|name| drop(twinsite_names::Names::system().known(name)));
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
        if self.credential.expires() <= SystemTime::now() {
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

    /// Gives up both keys. Nobody can call a manager whose certificate has expired, so it must not
    /// keep the others from leading.
    fn withdraw(&mut self) -> anyhow::Result<()> {
        self.step_down();
        for key in [PREFERRED_KEY, LEADER_KEY] {
            if self.etcd.get(key)?.is_some_and(|holder| holder.value == self.name) {
                self.etcd.transact(&[(key, Some(&self.name))], &[Op::Delete(key)])?;
            }
        }
        anyhow::bail!("this manager's certificate has expired, so it does not stand for election")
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
            self.install(Etcd::read(&self.etcd, &self.name)?, term, CatalogState::Down)?;
        }
        self.is_unelected = true;
        self.leadership.set_catalog(CatalogState::Down);
        Err(full
            .context("etcd is full; make room with `etcdctl compact`, `defrag` and `alarm disarm`"))
    }

    fn has_current_catalog(&self) -> Result<bool, twinsite_etcd::Error> {
        self.catalog_head.as_ref().map_or(Ok(false), |head| head.is_current(&self.etcd))
    }

    fn may_claim_leadership(&mut self) -> bool {
        let leaderless_for = self.leaderless_since.get_or_insert_with(Instant::now).elapsed();
        self.preferred || self.catalog_head.is_some() || leaderless_for >= PREFERRED_HEAD_START
    }

    fn take(&self, key: &str) -> Result<bool, twinsite_etcd::Error> {
        self.etcd.transact(&[(key, None)], &[Op::PutLeased(key, &self.name, self.lease)])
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
        let catalog = Etcd::open(&self.etcd, &self.name)?;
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
