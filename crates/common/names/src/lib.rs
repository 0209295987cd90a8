//! Remembers the addresses of host names, so that no connection waits for a name server.
//!
//! A name server may be lost with a site, and lookups then take seconds or fail. So a name is looked
//! up on a thread of its own, and whoever needs it gets the last good answer at once. Using an answer
//! starts a new lookup in the background, so a machine that has moved is found by a later attempt.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Condvar, LazyLock, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// The least time from the end of one lookup of a name to the start of the next.
const LOOK_UP_PAUSE: Duration = Duration::from_secs(1);

type LookUp = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

/// A cache of addresses by `HOST:PORT`. Its clones share their contents. It forgets nothing, so it
/// is for names that come from settings.
#[derive(Clone)]
pub struct Names(Arc<Inner>);

struct Inner {
    look_up: Box<LookUp>,
    entries: Mutex<HashMap<String, Entry>>,
    answered: Condvar,
}

#[derive(Default)]
struct Entry {
    /// The last good answer.
    addresses: Vec<SocketAddr>,
    is_pending: bool,
    ended: Option<Instant>,
    /// Why the last lookup failed, if it did.
    failure: Option<String>,
}

impl Names {
    /// The process's cache of what the system's resolver says.
    pub fn system() -> Names {
        static SYSTEM: LazyLock<Names> =
            LazyLock::new(|| Names::new(|name| Ok(name.to_socket_addrs()?.collect())));
        SYSTEM.clone()
    }

    pub fn new(
        look_up: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static,
    ) -> Names {
        let look_up = Box::new(look_up);
        Names(Arc::new(Inner { look_up, entries: Mutex::default(), answered: Condvar::new() }))
    }

    /// The last known addresses of `name`, which may be none. It never blocks, and starts a lookup
    /// if one is due.
    pub fn known(&self, name: &str) -> Vec<SocketAddr> {
        if let Ok(address) = name.parse() {
            return vec![address];
        }
        let mut entries = self.entries();
        let entry = entries.entry(name.to_owned()).or_default();
        if !entry.is_pending && entry.ended.is_none_or(|at| at.elapsed() >= LOOK_UP_PAUSE) {
            let (names, name) = (self.clone(), name.to_owned());
            let thread = std::thread::Builder::new().name("look-up".into());
            match thread.spawn(move || names.look_up(&name)) {
                Ok(_) => entry.is_pending = true,
                Err(error) => entry.failure = Some(error.to_string()),
            }
        }
        entry.addresses.clone()
    }

    /// The addresses of `name`. Only if it has never had any does this wait for a lookup, and that
    /// goes on after `patience` has run out, for the next caller.
    pub fn resolve(&self, name: &str, patience: Duration) -> io::Result<Vec<SocketAddr>> {
        let known = self.known(name);
        if !known.is_empty() {
            return Ok(known);
        }
        let waited = self
            .0
            .answered
            .wait_timeout_while(self.entries(), patience, |entries| entries[name].is_pending);
        let (entries, _) = waited.expect("no holder of the lock panics");
        let Entry { addresses, failure, .. } = &entries[name];
        if addresses.is_empty() {
            let reason = failure.as_deref().unwrap_or("the name server has not answered yet");
            return Err(io::Error::other(format!("cannot look up {name}: {reason}")));
        }
        Ok(addresses.clone())
    }

    fn look_up(&self, name: &str) {
        let answer = (self.0.look_up)(name);
        let mut entries = self.entries();
        let entry = entries.get_mut(name).expect("entries are never removed");
        (entry.is_pending, entry.ended) = (false, Some(Instant::now()));
        let failure = match answer {
            Ok(addresses) if !addresses.is_empty() => {
                entry.addresses = addresses;
                None
            }
            Ok(_) => Some("it has no address".to_owned()),
            Err(error) => Some(error.to_string()),
        };
        let is_new = std::mem::replace(&mut entry.failure, failure.clone()).is_none();
        drop(entries);
        self.0.answered.notify_all();
        if let Some(reason) = failure.filter(|_| is_new) {
            tracing::info!(name, reason, "cannot look up a name");
        }
    }

    fn entries(&self) -> MutexGuard<'_, HashMap<String, Entry>> {
        self.0.entries.lock().expect("no holder of the lock panics")
    }
}

impl std::fmt::Debug for Names {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Names").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn the_last_good_answer_is_used_while_lookups_hang_or_fail() {
        let (answer, answers) = mpsc::sync_channel(0);
        let answers = Mutex::new(answers);
        let names =
            Names::new(move |_| answers.lock().unwrap().recv().map_err(io::Error::other)?);
        let [old, new] = [1, 2].map(|port| vec![SocketAddr::from(([127, 0, 0, 1], port))]);
        let resolve = |patience| names.resolve("node.example:1", patience).ok();

        assert_eq!(resolve(Duration::ZERO), None);
        answer.send(Ok(old.clone())).unwrap();
        assert_eq!(resolve(Duration::MAX), Some(old.clone()));
        for next in [None, Some(new.clone())] {
            while answer.try_send(next.clone().ok_or(io::ErrorKind::TimedOut.into())).is_err() {
                assert_eq!(resolve(Duration::MAX), Some(old.clone()));
                std::thread::sleep(Duration::from_millis(10));
            }
        }
        while resolve(Duration::MAX) != Some(new.clone()) {
            std::thread::yield_now();
        }
    }
}
