//! Simulated network partitions: the lab lists in a file the peers to which nothing may be sent.

use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use tokio::sync::watch;
use twinsite_protocol::types::ids::Peer;
use twinsite_settings::Cuts;

/// How often the file is read if inotify is unavailable, as when the user's limit on watchers is
/// reached.
const POLL_PAUSE: Duration = Duration::from_millis(20);

/// The longest wait for a change, after which the thread checks whether it is still needed.
const WAIT_MAX: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

#[derive(Clone)]
pub(crate) struct Mutes(Option<watch::Receiver<Cuts>>);

impl Mutes {
    /// Follows a `cuts_file`, on a thread that ends with the last clone.
    pub(crate) fn follow(file: Option<PathBuf>) -> io::Result<Mutes> {
        let Some(file) = file else { return Ok(Mutes(None)) };
        let watcher = watch_folder(&file).ok();
        let (sender, receiver) = watch::channel(read(&file).unwrap_or_default());
        std::thread::Builder::new().name("cuts".into()).spawn(move || {
            while !sender.is_closed() {
                if watcher.as_ref().is_none_or(|watcher| await_change(watcher).is_err()) {
                    std::thread::sleep(POLL_PAUSE);
                }
                if let Some(cuts) = read(&file).filter(|cuts| *cuts != *sender.borrow()) {
                    tracing::info!(muted = ?cuts.muted, "the cuts changed");
                    sender.send_replace(cuts);
                }
            }
        })?;
        Ok(Mutes(Some(receiver)))
    }

    pub(crate) fn has(&self, peer: Peer) -> bool {
        self.0.as_ref().is_some_and(|cuts| cuts.borrow().muted.contains(&peer.process()))
    }

    /// Waits until `peer` is not muted.
    pub(crate) async fn lifted(&self, peer: Peer) {
        if let Some(mut cuts) = self.0.clone() {
            let lifted = cuts.wait_for(|cuts| !cuts.muted.contains(&peer.process())).await;
            lifted.expect("the thread outlives its readers");
        }
    }
}

/// Watches the file's folder, because the file is replaced rather than rewritten.
fn watch_folder(file: &Path) -> io::Result<OwnedFd> {
    let watcher = inotify::init(CreateFlags::CLOEXEC)?;
    let changes = WatchFlags::CLOSE_WRITE | WatchFlags::MOVED_TO | WatchFlags::DELETE;
    inotify::add_watch(&watcher, file.parent().unwrap_or(file), changes)?;
    Ok(watcher)
}

fn await_change(watcher: &OwnedFd) -> io::Result<()> {
    if poll(&mut [PollFd::new(watcher, PollFlags::IN)], Some(&WAIT_MAX))? > 0 {
        rustix::io::read(watcher, &mut [0; 4096])?;
    }
    Ok(())
}

/// `None` if the file is unreadable or half written, which leaves the cuts as they were.
fn read(file: &Path) -> Option<Cuts> {
    match std::fs::read(file) {
        Ok(json) => serde_json::from_slice(&json).ok(),
        Err(error) => (error.kind() == ErrorKind::NotFound).then(Cuts::default),
    }
}
