//! The handle through which all tasks read the [`State`] and edit the catalog.
//!
//! An edit is planned from the state, committed to the catalog, and only then applied to the state,
//! from which orders are derived. So no layout is sent to a node before it is durable. Edits run
//! one at a time, while reports keep updating the state.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tokio::sync::{Notify, OwnedMutexGuard, watch};
use twinsite_api::Name;
use twinsite_api::admin::CatalogState;
use twinsite_formats::InForce;
use twinsite_identity::Credential;
use twinsite_protocol::types::time::WallTime;
use twinsite_settings::NodeEntry;

use crate::COMMAND_TIMEOUT;
use crate::catalog::{COMMIT_TIMEOUT, Catalog, CatalogError, Edit, Group, Record};
use crate::command::Command;
use crate::error::Error;
use crate::rules::parties;
use crate::rules::{attachments, nvme, reconcile};
use crate::state::{Moment, State};

/// The shortest interval at which a waiting command checks the state.
const POLL: Duration = Duration::from_millis(5);
/// A task that scans every group sleeps this many times as long as the scan took, which bounds the
/// share of time for which it holds the state's lock.
const IDLE_FACTOR: u32 = 3;
/// The pause before reconciliation is retried after a catalog error.
const CATALOG_RETRY: Duration = Duration::from_secs(1);
/// How long a command's reply waits for its events to be saved.
const SAVE_TIME: Duration = Duration::from_secs(5);
/// How long a change that needs no catalog waits for its command to be recorded there.
const RECORD_TIME: Duration = Duration::from_secs(2);

/// A cheaply cloned handle on the running manager.
#[derive(Clone)]
pub(crate) struct Manager {
    shared: Arc<Shared>,
    /// The command for which this handle acts. `None` for the manager's own actions.
    command: Option<Arc<Command>>,
    /// The date by the clock of that command's caller, and when it arrived.
    callers_date: Option<(WallTime, Instant)>,
}

struct Shared {
    started: Instant,
    command_timeout: Duration,
    credential: Credential,
    /// The file of the authority, if this manager may sign.
    authority: Option<PathBuf>,
    /// This lock is held for the whole of an edit, so that edits run one at a time. It must be
    /// taken before `state`.
    catalog: Arc<tokio::sync::Mutex<Box<dyn Catalog>>>,
    /// This lock is never held across I/O, so that a slow catalog delays neither reports nor
    /// `status`.
    state: Mutex<State>,
    /// The number of live [`FastReportGuard`]s. Pending long polls watch this channel, so it is
    /// also signalled whenever there may be new orders.
    fast_report_requests: watch::Sender<usize>,
    /// It is held from the test of a name until that has been taken.
    naming: tokio::sync::Mutex<()>,
    unreconciled: Notify,
    is_stopping: AtomicBool,
}

/// While this guard exists, long polls are answered sooner, so nodes and witnesses report more
/// often. A command holds one while it waits for reports.
pub(crate) struct FastReportGuard(Manager);

impl Manager {
    pub(crate) fn load(
        mut catalog: Box<dyn Catalog>,
        nodes: Vec<NodeEntry>,
        command_timeout: Duration,
        credential: Credential,
        authority: Option<PathBuf>,
        in_force: InForce,
    ) -> Result<Manager, CatalogError> {
        let mut state = State::new(nodes, catalog.load()?);
        state.versions.recorded.into_iter().for_each(|version| in_force.learn(version));
        in_force.check().map_err(|outdated| CatalogError(outdated.into()))?;
        credential.revoked().add(&state.revoked.names());
        state.revoked = credential.revoked().clone();
        state.record_cut_off_commands();
        state.versions.in_force = in_force;
        state.versions.had_groups = state.wanted.groups().next().is_some();
        state.versions.own_name = credential.identity().name().to_owned();
        let shared = Arc::new(Shared {
            started: Instant::now(),
            command_timeout,
            credential,
            authority,
            catalog: Arc::new(tokio::sync::Mutex::new(catalog)),
            state: Mutex::new(state),
            naming: Default::default(),
            fast_report_requests: watch::Sender::new(0),
            unreconciled: Notify::new(),
            is_stopping: false.into(),
        });
        Ok(Manager { shared, command: None, callers_date: None })
    }

    /// Returns a handle whose actions are those of the command, or else the manager's own.
    pub(crate) fn acting_for(&self, command: Option<Arc<Command>>) -> Manager {
        Manager { shared: self.shared.clone(), command, callers_date: None }
    }

    pub(crate) fn command(&self) -> Option<&Command> {
        self.command.as_deref()
    }

    pub(crate) fn with_callers_date(self, date: Option<WallTime>) -> Manager {
        Manager { callers_date: date.map(|it| (it, Instant::now())), ..self }
    }

    /// The date by the clock of the command's caller, if that has given it.
    pub(crate) fn callers_date(&self) -> Option<WallTime> {
        let (date, arrived) = self.callers_date?;
        Some(crate::clock::after(date, arrived.elapsed()))
    }

    pub(crate) fn operator(&self) -> Option<&str> {
        self.command().map(|it| &*it.operator.name)
    }

    /// Called before a change that is not an edit. It fails if that would be the first change of a
    /// command that may no longer begin.
    ///
    /// A later manager takes a ticket with no record for void. So if the catalog does not take the record
    /// soon, the caller must come again, and is then given a ticket that promises none.
    pub(crate) async fn begin_change(&self) -> Result<(), Error> {
        let Some(command) = self.command() else { return Ok(()) };
        command.check(self.now())?;
        let record = command.record(None);
        self.state().history.begin(record);
        let is_recorded = || self.state().versions.roster.unfinished.contains(record);
        if command.has_ticket() && command.id.after.is_some() && !is_recorded() {
            self.save_history_within(RECORD_TIME).await;
            if !is_recorded() {
                self.state().commands.unrecorded_at = Some(self.now());
                command.lapse();
            }
        }
        self.reconcile_soon();
        command.begin(self.now()).map(|()| command.note_change())
    }

    /// Saves the new events, and which commands are under way. If this fails, reconciliation does it.
    pub(crate) async fn save_history(&self) {
        self.save_history_within(SAVE_TIME).await;
    }

    async fn save_history_within(&self, time: Duration) {
        let plan = |state: &State| {
            let mut edits = Vec::from_iter(state.history.edits());
            state.save_commands_with(&mut edits);
            Ok((edits, ()))
        };
        if self.state().catalog() == CatalogState::Up {
            tokio::time::timeout(time, self.acting_for(None).edit(plan)).await.ok();
        }
    }

    pub(crate) fn now(&self) -> Moment {
        self.shared.started.elapsed()
    }

    /// How long a command waits for work that makes no progress.
    pub(crate) fn command_timeout(&self) -> Duration {
        self.shared.command_timeout
    }

    pub(crate) fn credential(&self) -> &Credential {
        &self.shared.credential
    }

    pub(crate) fn authority(&self) -> Option<&Path> {
        self.shared.authority.as_deref()
    }

    /// Locks the state, and sets its clock to the present.
    /// Returns [why a name is not free](crate::rules::parties::obstacle), if it is not. No other is tested
    /// until the guard is dropped.
    pub(crate) async fn test_name(
        &self,
        name: &twinsite_api::Name,
    ) -> (tokio::sync::MutexGuard<'_, ()>, Option<&'static str>) {
        let turn = self.shared.naming.lock().await;
        let (authority, wanted) = (self.shared.authority.clone(), name.clone());
        let look = move || parties::is_certified(authority.as_deref(), &wanted);
        let is_certified = joined(tokio::task::spawn_blocking(look)).await;
        (turn, parties::obstacle(&self.state(), name, is_certified))
    }

    pub(crate) fn state(&self) -> MutexGuard<'_, State> {
        let mut state = self.shared.state.lock().expect("nothing panics while it holds the state");
        state.now = self.now();
        state
    }

    /// Changes the state without touching the catalog, then wakes the pending long polls and the
    /// reconciliation task.
    pub(crate) fn update(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state());
        self.shared.fast_report_requests.send_modify(|_| ());
        self.reconcile_soon();
    }

    /// Calls `plan`, commits the edits that it returns, and only then applies them to the state. No
    /// other edit runs in between, and an edit that has begun completes even if the caller is cancelled.
    pub(crate) async fn edit<T: Send + 'static>(
        &self,
        plan: impl FnOnce(&State) -> Result<(Vec<Edit>, T), Error> + Send + 'static,
    ) -> Result<T, Error> {
        let (manager, mut catalog) = (self.clone(), self.lock_catalog().await?);
        let work = tokio::task::spawn_blocking(move || {
            let (mut edits, outcome) = plan(&manager.state())?;
            if !edits.is_empty() {
                if let Some(command) = &manager.command {
                    command.operator.check_edits(&manager.state(), &edits)?;
                    command.begin(manager.now())?;
                    manager.state().history.begin(command.record(only_group(&edits)));
                }
                nvme::complete_groups(&manager.state(), &mut edits);
                let sets = Vec::from_iter(attachments::unsaved_exclusions(&manager.state()));
                edits.splice(..0, sets.into_iter().map(|set| Edit::Put(Record::HostSet(set))));
                manager.state().save_commands_with(&mut edits);
                manager.state().save_count_with(&mut edits);
                manager.commit(&mut **catalog, &edits)?;
                if let Some(command) = &manager.command {
                    manager.undo_late_deletion(command, &mut **catalog, &edits)?;
                    command.note_change();
                }
                manager.update(|state| edits.into_iter().for_each(|edit| state.apply(edit)));
            }
            Ok(outcome)
        });
        tokio::select! {
            outcome = joined(work) => outcome,
            () = self.commit_has_taken(COMMIT_TIMEOUT + CATALOG_RETRY) => Err(Error::CommitHangs),
        }
    }

    /// Takes back a command's first commit if that deletes a volume, and has ended only after the ticket
    /// has lapsed. No node has heard of it yet, and the caller may have gone on to write the volume.
    fn undo_late_deletion(
        &self,
        command: &Command,
        catalog: &mut dyn Catalog,
        edits: &[Edit],
    ) -> Result<(), Error> {
        if command.has_changed() || !command.is_past_its_ticket(self.now()) {
            return Ok(());
        }
        let (kept, undoing) = {
            let state = self.state();
            let known = |edit: &Edit| match edit {
                Edit::Put(Record::Group(next)) => {
                    state.wanted.get(next.id).filter(|it| next.deletes_more_than(it)).cloned()
                }
                _ => None,
            };
            let kept = Vec::from_iter(edits.iter().filter(|it| known(it).is_none()).cloned());
            (kept, Vec::from_iter(edits.iter().filter_map(known).map(Edit::from)))
        };
        // The state must follow a catalog that keeps the deletion.
        if undoing.is_empty() || self.commit(catalog, &undoing).is_err() {
            return Ok(());
        }
        self.update(|state| kept.into_iter().for_each(|edit| state.apply(edit)));
        command.take_back();
        Err(Error::TicketLapsed)
    }

    pub(crate) fn stop_committing(&self) {
        self.shared.is_stopping.store(true, Ordering::SeqCst);
    }

    fn commit(&self, catalog: &mut dyn Catalog, edits: &[Edit]) -> Result<(), Error> {
        if self.shared.is_stopping.load(Ordering::SeqCst)
            || self.state().catalog_health.is_leadership_unconfirmed
        {
            return Err(Error::CatalogDown);
        }
        self.state().catalog_health.commit_began = Some(self.now());
        let committed = catalog.commit(edits);
        let health = &mut self.state().catalog_health;
        (health.commit_began, health.has_last_commit_failed) = (None, committed.is_err());
        Ok(committed?)
    }

    /// Waits for the edits that came earlier, but not for a commit that hangs.
    async fn lock_catalog(&self) -> Result<OwnedMutexGuard<Box<dyn Catalog>>, Error> {
        tokio::select! {
            biased;
            catalog = self.shared.catalog.clone().lock_owned() => Ok(catalog),
            () = self.commit_has_taken(COMMAND_TIMEOUT) => Err(Error::CatalogDown),
        }
    }

    /// Returns once some commit has been under way for `time`.
    async fn commit_has_taken(&self, time: Duration) {
        loop {
            tokio::time::sleep(CATALOG_RETRY).await;
            if self.state().has_commit_taken(time) {
                return;
            }
        }
    }

    /// Returns a consistent copy of all records in the catalog.
    pub(crate) async fn records(&self) -> Result<Vec<Record>, Error> {
        let mut catalog = self.lock_catalog().await?;
        Ok(joined(tokio::task::spawn_blocking(move || catalog.load())).await?)
    }

    /// Runs for ever. After a commit has failed it commits nothing, again and again, so that the
    /// catalog undoes that commit and counts as up as soon as it can be written.
    pub(crate) async fn keep_probing(self) {
        loop {
            tokio::time::sleep(CATALOG_RETRY).await;
            if self.state().catalog_health.has_last_commit_failed && self.probe().await.is_ok() {
                tracing::info!("the catalog can be written again");
            }
        }
    }

    /// Commits nothing. That shows that no other manager can commit, and that the catalog has exactly
    /// what the state has.
    pub(crate) async fn probe(&self) -> Result<(), Error> {
        let (manager, mut catalog) = (self.clone(), self.lock_catalog().await?);
        joined(tokio::task::spawn_blocking(move || manager.commit(&mut **catalog, &[]))).await
    }

    /// Polls `check` until it returns a value or `timeout` has passed. It is called at least once.
    pub(crate) async fn wait_until<T>(
        &self,
        timeout: Duration,
        mut check: impl FnMut(&State) -> Option<T>,
    ) -> Option<T> {
        let began = self.now();
        loop {
            let (found, checked_at) = {
                let state = self.state();
                (check(&state), state.now)
            };
            if found.is_some() || checked_at - began >= timeout {
                return found;
            }
            tokio::time::sleep(POLL + (self.now() - checked_at) * IDLE_FACTOR).await;
        }
    }

    /// Waits for `remaining` to reach zero. Returns false if it stops falling for a whole command
    /// timeout.
    pub(crate) async fn wait_until_zero(&self, remaining: impl Fn(&State) -> usize) -> bool {
        let mut fewest = usize::MAX;
        while fewest > 0 {
            let fewer = |state: &State| Some(remaining(state)).filter(|count| *count < fewest);
            let Some(count) = self.wait_until(self.command_timeout(), fewer).await else {
                return false;
            };
            fewest = count;
        }
        true
    }

    pub(crate) fn request_fast_reports(&self) -> FastReportGuard {
        self.shared
            .fast_report_requests
            .send_modify(|fast_report_requests| *fast_report_requests += 1);
        FastReportGuard(self.clone())
    }

    pub(crate) fn watch_fast_report_requests(&self) -> watch::Receiver<usize> {
        self.shared.fast_report_requests.subscribe()
    }

    pub(crate) fn reconcile_soon(&self) {
        self.shared.unreconciled.notify_one();
    }

    /// Runs for ever, and commits the edits of [`reconcile::edits`] whenever the state has changed.
    pub(crate) async fn keep_reconciling(self) {
        loop {
            // Counts whose saving was put off are saved even if no further report changes anything.
            let has_unsaved = reconcile::unsaved_last_known(&self.state()).next().is_some();
            // A cancelled placement or the order for a snapshot may end just because time has passed.
            let may_lapse =
                |it: &Group| !it.cancelled.is_empty() || it.ordered_snapshot().is_some();
            let has_lapsing = self.state().wanted.groups().any(may_lapse);
            // So may the wait for both sites, before a catalog is given its version.
            let lacks_version = self.state().versions.recorded.is_none();
            // Nothing else saves the end of a command whose caller has gone.
            let has_commands = !self.state().versions.roster.unfinished.is_empty();
            // No report says that the last gateway has its passes.
            let awaits_passes = !crate::rules::scopes::are_settled(&self.state());
            let is_timed =
                has_unsaved || has_lapsing || lacks_version || has_commands || awaits_passes;
            tokio::select! {
                () = self.shared.unreconciled.notified() => {}
                () = tokio::time::sleep(CATALOG_RETRY), if is_timed => {}
            }
            let planned = self.edit(|state| {
                let began = Instant::now();
                Ok((reconcile::edits(state), began.elapsed()))
            });
            let rest = planned.await.map(|worked| worked * IDLE_FACTOR).unwrap_or_else(|error| {
                if !matches!(error, Error::CatalogDown) {
                    tracing::error!("{error}");
                }
                self.reconcile_soon();
                CATALOG_RETRY
            });
            tokio::time::sleep(rest).await;
        }
    }
}

impl Drop for FastReportGuard {
    fn drop(&mut self) {
        self.0
            .shared
            .fast_report_requests
            .send_modify(|fast_report_requests| *fast_report_requests -= 1);
    }
}

fn only_group(edits: &[Edit]) -> Option<&Name> {
    let mut names = edits.iter().filter_map(|edit| match edit {
        Edit::Put(Record::Group(group)) => Some(&group.name),
        _ => None,
    });
    names.next().filter(|_| names.next().is_none())
}

/// Awaits a task that is never aborted, and propagates its panic.
pub(crate) async fn joined<T>(task: tokio::task::JoinHandle<T>) -> T {
    match task.await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop the caller too.
        Err(_) => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use twinsite_api::admin::ResyncControl;
    use twinsite_identity::{Authority, Identity, Role, Terms};
    use twinsite_protocol::types::ids::{ShardIndex, Site};

    use super::*;
    use crate::caller::{Operator, Socket};
    use crate::ops::{commands, inspect};
    use crate::request::Request;

    /// A catalog whose every commit waits to be told whether it succeeds.
    struct Scripted(mpsc::Receiver<bool>);

    impl Catalog for Scripted {
        fn load(&mut self) -> Result<Vec<Record>, CatalogError> {
            Ok(Vec::new())
        }

        fn commit(&mut self, _: &[Edit]) -> Result<(), CatalogError> {
            let succeeds = self.0.recv() == Ok(true);
            succeeds.then_some(()).ok_or_else(|| CatalogError("the disk is full".into()))
        }
    }

    fn scripted() -> (Manager, mpsc::Sender<bool>) {
        let (outcomes, script) = mpsc::channel();
        let identity = Identity::new("manager", Role::Manager).unwrap();
        let credential =
            Authority::generate().unwrap().issue(&identity, &Terms::default()).unwrap();
        let (catalog, in_force) = (Box::new(Scripted(script)), InForce::default());
        let manager = Manager::load(catalog, vec![], COMMAND_TIMEOUT, credential, None, in_force);
        (manager.unwrap(), outcomes)
    }

    #[tokio::test]
    async fn a_purge_whose_commit_outlasts_its_ticket_is_taken_back() {
        let (manager, outcomes) = scripted();
        let name: Name = "v".parse().unwrap();
        let mut group = Group::new(name.clone(), Site::A, Default::default(), Vec::new());
        group.add_volume(name.clone(), ShardIndex(0), 4096);
        manager.state().apply(group.clone().into());
        let (ours, _theirs) = std::os::unix::net::UnixStream::pair().unwrap();
        let (socket, valid_for) = (Socket::of(&ours).unwrap(), Duration::from_secs(2));
        let by = Operator { name: "ann".into(), role: Role::Admin, groups: None };
        let id = commands::issue(&mut manager.state(), &by, Some(valid_for)).unwrap();
        let request = Request::new(String::new(), "DELETE", "/", None).into();
        let command = manager.state().commands.admit(id, request, by, socket.line()).unwrap();

        group.volumes[0].order_purge(1);
        let acting = manager.acting_for(Some(command.clone()));
        let purge =
            tokio::spawn(async move { acting.edit(|_| Ok((vec![group.into()], ()))).await });
        let has_lapsed = |state: &State| command.is_past_its_ticket(state.now).then_some(());
        manager.wait_until(COMMIT_TIMEOUT, has_lapsed).await.unwrap();
        [true, true].into_iter().for_each(|it| outcomes.send(it).unwrap());
        assert!(matches!(purge.await.unwrap(), Err(Error::TicketLapsed)));
        assert!(!manager.state().wanted.volume(&name).unwrap().1.is_being_deleted());
    }

    #[tokio::test]
    async fn the_catalog_is_shown_as_down_while_commits_fail_or_hang() {
        let (manager, outcomes) = scripted();
        let change = |manager: Manager| async move {
            let edit = Edit::Put(Record::ResyncControl(ResyncControl::default()));
            manager.edit(|_| Ok((vec![edit], ()))).await
        };
        let becomes = async |wanted| {
            let is_shown = |state: &State| (inspect::roles(state).catalog == wanted).then_some(());
            manager.wait_until(COMMIT_TIMEOUT, is_shown).await.expect("the state is shown");
        };

        outcomes.send(false).unwrap();
        change(manager.clone()).await.unwrap_err();
        assert_eq!(inspect::roles(&manager.state()).catalog, CatalogState::Down);
        tokio::spawn(manager.clone().keep_probing());
        outcomes.send(true).unwrap();
        becomes(CatalogState::Up).await;

        let hanging = tokio::spawn(change(manager.clone()));
        becomes(CatalogState::Down).await;
        outcomes.send(true).unwrap();
        hanging.await.unwrap().unwrap();
        becomes(CatalogState::Up).await;
    }
}
