//! Which grant each local process has for each export name.
//!
//! The records lie beside the Unix socket, so they outlive the gateway and end with the machine's
//! other processes. A record stays for as long as its process lives, above all once its grant is
//! dead: without it, the process would pass for a new one when it reconnects.

mod emulator;
mod file;
mod guests;
mod recorder;

use std::cell::{Ref, RefCell};
use std::collections::{HashMap, HashSet};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use anyhow::Context;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::task::{spawn_blocking, spawn_local};
use twinsite_formats::InForce;
use twinsite_nbd::Process;
use twinsite_protocol::types::fence::{ProcessRecord, Role, RunId};

pub(super) use self::emulator::Emulator;
use self::file::{Header, Line, Past};
pub(super) use self::guests::{Disk, Guest, Guests};
pub(super) use self::recorder::Recorder;
use super::backend::Berth;

/// The most records, and the most of one process, so that none can use them all up.
const RECORDS_MAX: usize = 1 << 17;
const PROCESS_RECORDS_MAX: usize = 1 << 14;

/// How often the records of processes that have ended are dropped, and a missing file is replaced.
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);

/// A file in the gateway's own folder, which names the last boot in which it has kept records.
const LAST_BOOT: &str = "last-boot";

pub(super) struct Records {
    path: PathBuf,
    header: RefCell<Header>,
    /// Whether the manager has heard an earlier run of this gateway, once it has answered.
    is_returning: Arc<OnceLock<bool>>,
    /// It has only what has been saved.
    table: RefCell<Table>,
    /// Held while the file is written. It says whether a line can be added to it.
    is_file_whole: Mutex<bool>,
    turns: RefCell<HashMap<Key, Weak<Mutex<()>>>>,
    /// How many each process has open to each export.
    connections: RefCell<HashMap<Key, usize>>,
    /// The processes whose records stay until the logs know that they have ended: all that may have a seat.
    watched: RefCell<HashSet<Process>>,
    /// The connections that the gateway holds for idle processes, so that the logs know them to be there.
    stand_ins: RefCell<HashMap<Key, Berth>>,
    /// The last record of each disk that a guest has closed. QEMU closes them all as it ends, before the
    /// hook says how it has ended.
    closed: RefCell<HashMap<Key, ProcessRecord>>,
    /// The guests that the last sweep has found ended. They stay until the next, for the hook's last word.
    ended_guests: RefCell<HashSet<Process>>,
    /// See [`KnownGuest::was_refused`](twinsite_api::KnownGuest::was_refused).
    refused_guests: RefCell<HashSet<Process>>,
}

/// A process, and the export name that it has asked for.
pub(super) type Key = (Process, String);

/// What is known of a process's use of an export.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Standing {
    Recorded(ProcessRecord),
    /// It has had no grant.
    New,
    /// It is older than the records, and may have used the gateway before them.
    Forgotten,
}

/// What had used the gateway's own folder before this run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FolderPast {
    /// Nothing has that knew a volume. The gateway is new, or has lost its disk.
    Nothing,
    Release0_3,
    LaterRelease,
}

impl FolderPast {
    pub(super) fn of(dir: &Path, in_force: &InForce) -> FolderPast {
        if in_force.marked().is_some() {
            FolderPast::LaterRelease
        } else if super::cache::exists(dir) {
            FolderPast::Release0_3
        } else {
            FolderPast::Nothing
        }
    }
}

#[derive(Default)]
struct Table {
    processes: HashMap<Process, HashMap<String, ProcessRecord>>,
    len: usize,
}

impl Table {
    fn get(&self, (process, export): &Key) -> Option<ProcessRecord> {
        self.processes.get(process)?.get(export).copied()
    }

    fn has_room_for(&self, process: Process) -> bool {
        self.len < RECORDS_MAX
            && self.processes.get(&process).is_none_or(|its| its.len() < PROCESS_RECORDS_MAX)
    }

    fn insert(&mut self, Line { pid, started, export, record }: Line) {
        let exports = self.processes.entry(Process { pid, started }).or_default();
        self.len += usize::from(exports.insert(export, record).is_none());
    }

    fn take(&mut self, (process, export): &Key) -> Option<ProcessRecord> {
        self.processes.get_mut(process)?.remove(export).inspect(|_| self.len -= 1)
    }

    fn remove(&mut self, process: &Process) {
        self.len -= self.processes.remove(process).map_or(0, |exports| exports.len());
    }

    fn lines(&self) -> impl Iterator<Item = Line> {
        self.processes.iter().flat_map(|(&process, exports)| {
            exports
                .iter()
                .map(move |(export, &record)| Line::new((process, export.clone()), record))
        })
    }
}

impl Records {
    /// Loads the records that lie beside `socket`, or begins them. `dir` is the gateway's own folder.
    pub(super) fn open(
        socket: &Path,
        dir: &Path,
        folder: FolderPast,
        is_returning: Arc<OnceLock<bool>>,
    ) -> anyhow::Result<Records> {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")
            .context("cannot read the boot's id in /proc")?;
        let path = socket.with_added_extension("grants");
        Records::open_in_boot(&path, &dir.join(LAST_BOOT), folder, boot.trim())
            .map(|records| Records { is_returning, ..records })
            .with_context(|| format!("cannot keep the records of grants in {}", path.display()))
    }

    fn open_in_boot(
        path: &Path,
        last_boot: &Path,
        folder: FolderPast,
        boot: &str,
    ) -> io::Result<Records> {
        let noted = fs::read(last_boot);
        let is_noted = noted.as_ref().is_ok_and(|noted| noted == boot.as_bytes());
        let past = match noted {
            Ok(_) if is_noted => Past::Lost,
            Ok(_) => Past::Nothing,
            Err(error) if error.kind() != ErrorKind::NotFound => Past::Lost,
            Err(_) if folder == FolderPast::Release0_3 => Past::Lost,
            Err(_) => Past::Nothing,
        };
        let (header, lines) = match file::read(path)? {
            Some((header, lines)) if header.boot == boot => (header, lines),
            _ => {
                if past == Past::Lost {
                    tracing::warn!(
                        "{} has no records of the programs that are running now, so those must be \
                         restarted before they can use the socket",
                        path.display()
                    );
                }
                (Header::new(boot, past, folder == FolderPast::Nothing), Vec::new())
            }
        };
        let mut table = Table::default();
        lines.into_iter().for_each(|line| table.insert(line));
        file::replace(path, &header, table.lines())?;
        // It matters only within this boot, so it needs no sync. Hosts are served without a disk too.
        if !is_noted && let Err(error) = fs::write(last_boot, boot) {
            tracing::warn!(%error, "cannot write {}", last_boot.display());
        }
        Ok(Records {
            path: path.into(),
            header: header.into(),
            is_returning: Arc::default(),
            watched: RefCell::new(table.processes.keys().copied().collect()),
            table: table.into(),
            is_file_whole: true.into(),
            turns: RefCell::default(),
            connections: RefCell::default(),
            stand_ins: RefCell::default(),
            closed: RefCell::default(),
            ended_guests: RefCell::default(),
            refused_guests: RefCell::default(),
        })
    }

    /// Takes the manager's word on a gateway that has found neither records nor a disk. No volume is known
    /// before that word has come.
    fn settle_past(&self) {
        let mut header = self.header.borrow_mut();
        if let Some(&is_returning) = self.is_returning.get().filter(|_| header.awaits_manager) {
            header.awaits_manager = false;
            header.past = if is_returning { Past::Lost } else { header.past };
        }
    }

    /// Saves that word soon, since the manager takes every later run for one that returns.
    async fn save_past(&self) -> io::Result<()> {
        if !self.header.borrow().awaits_manager {
            return Ok(());
        }
        while self.is_returning.get().is_none() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        self.settle_past();
        let _writing = self.is_file_whole.lock().await;
        self.rewrite(None).await
    }

    pub(super) fn standing(&self, key: &Key) -> Standing {
        self.settle_past();
        let header = self.header.borrow();
        let past = if key.0.started < header.since { header.past } else { Past::Nothing };
        match (self.table.borrow().get(key), past) {
            (Some(record), _) => Standing::Recorded(record),
            (None, Past::Lost) => Standing::Forgotten,
            (None, Past::Nothing) => Standing::New,
        }
    }

    /// Until they have a record, the connections of one process take turns, so that they get one grant.
    pub(super) async fn turn(&self, key: &Key) -> Option<OwnedMutexGuard<()>> {
        let lock = {
            let mut turns = self.turns.borrow_mut();
            turns.retain(|_, lock| lock.strong_count() > 0);
            let lock = turns.get(key).and_then(Weak::upgrade).unwrap_or_default();
            turns.insert(key.clone(), Arc::downgrade(&lock));
            lock
        };
        let turn = lock.lock_owned().await;
        self.table.borrow().get(key).is_none().then_some(turn)
    }

    /// Once this has succeeded, the record that it returns outlives the gateway. A guest's claim takes the
    /// place of the grant with which it has opened the disk.
    pub(super) async fn save(
        self: Rc<Self>,
        key: Key,
        mut record: ProcessRecord,
    ) -> io::Result<ProcessRecord> {
        let mut is_whole = self.is_file_whole.lock().await;
        let known = self.table.borrow().get(&key);
        match known {
            Some(known) if (known.role, record.role) == (Role::Claimed, Role::Guest) => {
                record = known
            }
            Some(known) if (known.role, record.role) == (Role::Guest, Role::Claimed) => {}
            Some(known) => {
                let contradiction = || io::Error::other("the process has another grant");
                record = known.updated(record).ok_or_else(contradiction)?;
            }
            None if self.table.borrow().has_room_for(key.0) => {}
            None => return Err(io::Error::other("the process, or this machine, has too many")),
        }
        if known == Some(record) {
            return Ok(record);
        }
        if record.first_use.is_some() {
            self.watch(key.0);
        }
        let line = Line::new(key, record);
        let (path, added) = (self.path.clone(), line.clone());
        if !*is_whole || spawn_blocking(move || file::append(&path, &added)).await?.is_err() {
            *is_whole = false;
            self.rewrite(Some(line.clone())).await?;
            *is_whole = true;
        }
        self.table.borrow_mut().insert(line);
        Ok(record)
    }

    pub(super) fn guests(&self) -> Ref<'_, Guests> {
        Ref::map(self.header.borrow(), |it| &it.guests)
    }

    /// Once this has succeeded, the change outlives the gateway. The future is safe to cancel.
    pub(super) async fn change_guests<T>(
        self: &Rc<Self>,
        change: impl FnOnce(&mut Guests) -> T,
    ) -> io::Result<T> {
        let (this, before) = (self.clone(), self.guests().clone());
        let result = change(&mut self.header.borrow_mut().guests);
        if *self.guests() != before {
            let save = async move {
                let _writing = this.is_file_whole.lock().await;
                this.rewrite(None).await
            };
            spawn_local(save).await??;
        }
        Ok(result)
    }

    pub(super) fn run_of(&self, process: Process) -> RunId {
        RunId::of(&self.header.borrow().boot, process.pid, process.started)
    }

    pub(super) fn was_refused(&self, process: Process) -> bool {
        self.refused_guests.borrow().contains(&process)
    }

    pub(super) fn set_refused(&self, process: Process, was_refused: bool) {
        let mut refused = self.refused_guests.borrow_mut();
        refused.retain(|it| *it != process && self.guests().has(*it));
        refused.extend(was_refused.then_some(process));
    }

    pub(super) fn watch(&self, process: Process) {
        self.watched.borrow_mut().insert(process);
    }

    pub(super) fn unwatch(&self, process: Process) {
        self.drop_stand_ins(process);
        self.watched.borrow_mut().remove(&process);
    }

    /// Holds a connection until the process has ended, or has closed one of its own to that export.
    pub(super) fn stand_in(&self, key: Key, berth: Berth) {
        if self.is_watched(key.0) && self.table.borrow().get(&key).is_some() {
            self.stand_ins.borrow_mut().insert(key, berth);
        }
    }

    pub(super) fn drop_stand_ins(&self, process: Process) {
        self.stand_ins.borrow_mut().retain(|key, _| key.0 != process);
    }

    pub(super) fn is_watched(&self, process: Process) -> bool {
        self.watched.borrow().contains(&process)
    }

    pub(super) fn watched(&self) -> HashSet<Process> {
        self.watched.borrow().clone()
    }

    /// The processes that have made a connection which is still open.
    pub(super) fn connected(&self) -> HashSet<Process> {
        self.connections.borrow().keys().map(|(process, _)| *process).collect()
    }

    pub(super) fn of(&self, process: Process) -> HashMap<String, ProcessRecord> {
        self.table.borrow().processes.get(&process).cloned().unwrap_or_default()
    }

    /// The record of a guest's disk, even if it has closed that.
    pub(super) fn last(&self, key: &Key) -> Option<ProcessRecord> {
        self.table.borrow().get(key).or(self.closed.borrow().get(key).copied())
    }

    async fn rewrite(&self, added: Option<Line>) -> io::Result<()> {
        let lines = Vec::from_iter(self.table.borrow().lines().chain(added));
        let (path, header) = (self.path.clone(), self.header.borrow().clone());
        spawn_blocking(move || file::replace(&path, &header, lines)).await?
    }

    pub(super) async fn keep_swept(self: Rc<Self>) {
        let warn = |error| tracing::warn!(%error, "cannot rewrite {}", self.path.display());
        self.save_past().await.unwrap_or_else(warn);
        loop {
            self.sweep().await.unwrap_or_else(warn);
            tokio::time::sleep(SWEEP_INTERVAL).await;
        }
    }

    /// A guest that has opened no disk is forgotten only once it is known not to run.
    async fn find_overdue_guests(&self, wait: Duration) -> io::Result<()> {
        if !self.guests().has_overdue(wait) {
            return Ok(());
        }
        let emulators = spawn_blocking(Emulator::all).await??;
        let _writing = self.is_file_whole.lock().await;
        let change = |guests: &mut Guests| {
            emulators.iter().for_each(|(process, it)| guests.recognise(*process, it));
            guests.drop_overdue(wait);
        };
        change(&mut self.header.borrow_mut().guests);
        self.rewrite(None).await
    }

    async fn sweep(&self) -> io::Result<()> {
        self.find_overdue_guests(guests::PROCESS_WAIT).await?;
        let mut all = Vec::from_iter(self.table.borrow().processes.keys().copied());
        all.extend(self.guests().processes());
        all.retain(|it| !self.watched.borrow().contains(it));
        let path = self.path.clone();
        let look =
            move || (Vec::from_iter(all.into_iter().filter(|it| it.has_ended())), path.exists());
        let (mut ended, has_file) = spawn_blocking(look).await?;
        let guests = ended.iter().copied().filter(|it| self.guests().has(*it)).collect();
        let earlier = self.ended_guests.replace(guests);
        ended.retain(|it| earlier.contains(it) || !self.guests().has(*it));
        self.header.borrow_mut().guests.sweep(&ended);
        self.closed.borrow_mut().retain(|(process, _), _| self.guests().has(*process));
        if ended.is_empty() && has_file {
            return Ok(());
        }
        let _writing = self.is_file_whole.lock().await;
        ended.iter().for_each(|process| self.table.borrow_mut().remove(process));
        self.rewrite(None).await
    }
}

#[cfg(test)]
mod tests;
