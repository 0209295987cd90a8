//! A second table of points beside the Unix socket, for the saves that the disk has not synced in time.
//!
//! That folder is in memory as a rule, so they outlive a crash whatever the disk does. The file is deleted
//! once the disk has caught up, because it would bring back a point that is dropped later.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::mpsc::Receiver;

use tokio::sync::watch;
use twinsite_protocol::gateway::PointChanges;
use twinsite_protocol::types::ids::GatewayId;

use super::table::Table;
use super::{RETRY_PAUSE, State, lock, publish, read};

pub(super) struct Spare {
    path: PathBuf,
    table: Table,
    may_exist: bool,
}

/// Sees to it that the spare beside `socket` is that of the gateway `id`. A node would take another's points
/// for writes that it has lost. Those are set aside, in case their gateway comes back.
pub(in crate::gateway) fn own_spare(socket: &Path, id: GatewayId) -> io::Result<()> {
    let named = |ending: &str| socket.with_added_extension(format!("acknowledged{ending}"));
    let (spare, note, id) = (named(""), named("-by"), id.0.to_string());
    let rename = |from, to| match fs::rename(from, to) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    };
    let owner = String::from_utf8(read(&note)).ok().filter(|it| it.parse::<u64>().is_ok());
    if owner.as_ref() != Some(&id) {
        if UnixStream::connect(socket).is_ok() {
            let message = format!("{} is in use by another process", socket.display());
            return Err(io::Error::new(io::ErrorKind::AddrInUse, message));
        }
        socket.parent().map_or(Ok(()), fs::create_dir_all)?;
        // Release 0.4.1 names no owner.
        owner.map_or(Ok(()), |owner| rename(spare.clone(), named(&format!("-of-{owner}"))))?;
        fs::write(note, &id)?;
    }
    rename(named(&format!("-of-{id}")), spare)
}

impl Spare {
    /// Returns what an earlier run has left too. That stays until a save has been synced.
    pub(super) fn open(socket: &Path) -> io::Result<(Spare, PointChanges)> {
        let path = socket.with_added_extension("acknowledged");
        let (table, points) = Table::decode(read(&path)).map_err(|it| it.at(&path))?;
        let changes = points.into_iter().map(|(id, point)| (id, Some(point))).collect();
        Ok((Spare { path, table, may_exist: true }, changes))
    }

    /// Publishes the number of each save that it has `written`. It has a thread of its own, since
    /// its folder may lie on a disk too.
    pub(super) fn run(
        mut self,
        state: &Mutex<State>,
        woken: Receiver<()>,
        written: watch::Sender<u64>,
    ) {
        twinsite_busy_poll::wake_promptly();
        let mut is_failing = false;
        while woken.recv().is_ok() {
            match self.catch_up(state) {
                Ok(save) => {
                    is_failing = false;
                    publish(&written, save);
                }
                Err(error) => {
                    if !std::mem::replace(&mut is_failing, true) {
                        tracing::warn!(%error, "cannot keep {}", self.path.display());
                    }
                    self.table.mark_all_dirty();
                    std::thread::sleep(RETRY_PAUSE);
                }
            }
        }
    }

    fn catch_up(&mut self, state: &Mutex<State>) -> io::Result<u64> {
        let mut state = lock(state);
        let State { asked, late, synced, .. } = *state;
        if late <= synced {
            drop(state);
            return self.delete().map(|()| synced);
        }
        // Later saves may now end on the strength of this write.
        state.late = asked;
        let changes = std::mem::take(&mut state.for_spare);
        drop(state);
        self.table.apply(changes.into_iter().collect());
        self.write().map(|()| asked)
    }

    fn write(&mut self) -> io::Result<()> {
        self.may_exist = true;
        let mut options = File::options();
        let file = options.write(true).create(true).mode(0o600).open(&self.path)?;
        if file.metadata()?.len() == 0 {
            self.table.mark_all_dirty();
        }
        self.table.take_dirty().iter().try_for_each(|(at, page)| file.write_all_at(page, *at))
    }

    fn delete(&mut self) -> io::Result<()> {
        if self.may_exist && fs::exists(&self.path)? {
            fs::remove_file(&self.path)?;
        }
        self.may_exist = false;
        Ok(())
    }
}
