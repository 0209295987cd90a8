//! Which writes a read of one cell may still return, however requests overlap.
//!
//! A version is ruled out only by real-time order, so a correct store always passes:
//! - by a write that began after it had ended, once that write is known to have happened;
//! - by a read that began after it was known to have happened, and returned something else.
//!
//! A write is known to have happened once it is acknowledged or has been read. The second rule
//! is what catches two sites that settle on different winners of a race.

use smallvec::{SmallVec, smallvec};

use super::Fault;

/// Counts the writes to one cell, in the order in which they began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Version(pub(super) u32);

impl Version {
    /// What a cell holds before its first write.
    pub(super) const INITIAL: Version = Version(0);
}

pub(super) struct History {
    latest: Version,
    /// The versions not yet ruled out, in order.
    candidates: SmallVec<[Candidate; 2]>,
}

#[derive(Clone, Copy)]
struct Candidate {
    version: Version,
    /// The latest version when this write ended. The write cannot replace any later one.
    ended: Option<Version>,
    happened: bool,
}

/// The history as it was when a read began.
pub(super) struct Snapshot(History);

impl Default for History {
    fn default() -> History {
        History::settled(Version::INITIAL)
    }
}

impl History {
    /// The history of a cell that can only hold its latest version.
    pub(super) fn settled(version: Version) -> History {
        let candidate = Candidate { version, ended: Some(version), happened: true };
        History { latest: version, candidates: smallvec![candidate] }
    }

    pub(super) fn latest(&self) -> Version {
        self.latest
    }

    /// Whether [`History::settled`] makes this history from its latest version.
    pub(super) fn is_settled(&self) -> bool {
        matches!(self.candidates[..], [only] if only.happened && only.version == self.latest)
    }

    pub(super) fn begin_write(&mut self) -> Version {
        self.latest.0 += 1;
        self.candidates.push(Candidate { version: self.latest, ended: None, happened: false });
        self.latest
    }

    pub(super) fn write_happened(&mut self, version: Version) {
        if let Some(candidate) = self.end(version) {
            candidate.happened = true;
        }
        self.candidates.retain(|other| other.ended.is_none_or(|ended| ended >= version));
    }

    /// A failed write may have happened, or may still, but never replaces one that begins later.
    pub(super) fn write_failed(&mut self, version: Version) {
        self.end(version);
    }

    pub(super) fn begin_read(&self) -> Snapshot {
        Snapshot(History {
            latest: self.latest,
            candidates: SmallVec::from_slice(&self.candidates),
        })
    }

    pub(super) fn end_read(&mut self, began: &Snapshot, found: Version) -> Result<(), Fault> {
        let Snapshot(then) = began;
        if found > self.latest {
            return Err(Fault::Garbled);
        }
        if found <= then.latest && then.position(found).is_none() {
            let expected = then.candidates.iter().rfind(|candidate| candidate.happened);
            return Err(Fault::Stale {
                found,
                expected: expected.map_or(then.latest, |c| c.version),
            });
        }
        self.write_happened(found);
        let had_happened =
            |version| then.position(version).is_some_and(|at| then.candidates[at].happened);
        self.candidates.retain(|other| other.version == found || !had_happened(other.version));
        Ok(())
    }

    fn end(&mut self, version: Version) -> Option<&mut Candidate> {
        let at = self.position(version)?;
        self.candidates[at].ended.get_or_insert(self.latest);
        Some(&mut self.candidates[at])
    }

    fn position(&self, version: Version) -> Option<usize> {
        self.candidates.binary_search_by_key(&version, |candidate| candidate.version).ok()
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn reads(history: &mut History, found: Version) -> bool {
        let began = history.begin_read();
        history.end_read(&began, found).is_ok()
    }

    #[test]
    fn an_acknowledged_write_rules_out_the_past_for_later_reads_only() {
        let mut history = History::default();
        let write = history.begin_write();
        let early = history.begin_read();
        history.write_happened(write);
        assert!(!reads(&mut history, Version::INITIAL));
        assert_eq!(history.end_read(&early, Version::INITIAL), Ok(()));
        assert!(reads(&mut history, write));
        assert!(!reads(&mut history, Version(2)), "nobody wrote it");
    }

    #[test]
    fn a_race_has_either_winner_but_only_one() {
        for (winner, loser) in [(0, 1), (1, 0)] {
            let mut history = History::default();
            let writes = [history.begin_write(), history.begin_write()];
            writes.iter().for_each(|&write| history.write_happened(write));
            assert!(reads(&mut history, writes[winner]));
            assert!(!reads(&mut history, writes[loser]));
        }
    }

    #[test]
    fn what_has_been_read_stays() {
        let mut history = History::default();
        let write = history.begin_write();
        assert!(reads(&mut history, write));
        assert!(!reads(&mut history, Version::INITIAL));
    }

    #[test]
    fn a_failed_write_may_land_late_but_not_on_a_later_write() {
        let mut history = History::default();
        let failed = history.begin_write();
        history.write_failed(failed);
        assert!(reads(&mut history, Version::INITIAL));
        assert!(reads(&mut history, failed));

        let failed = history.begin_write();
        history.write_failed(failed);
        let later = history.begin_write();
        history.write_happened(later);
        assert!(!reads(&mut history, failed));
    }

    enum Client {
        Idle,
        WriteSent(Version),
        WriteApplied(Version),
        ReadSent(Snapshot),
        ReadServed(Snapshot, Version),
    }

    proptest! {
        /// Each step moves one client on, and `coin` decides whatever is open.
        #[test]
        fn a_correct_register_always_passes(steps in vec((0..5usize, any::<bool>()), 0..400)) {
            let (mut history, mut register) = (History::default(), Version::INITIAL);
            let mut clients = [const { Client::Idle }; 5];
            for (index, coin) in steps {
                clients[index] = match std::mem::replace(&mut clients[index], Client::Idle) {
                    Client::Idle if coin => Client::WriteSent(history.begin_write()),
                    Client::Idle => Client::ReadSent(history.begin_read()),
                    Client::WriteSent(version) if coin || index > 0 => {
                        register = version;
                        Client::WriteApplied(version)
                    }
                    Client::WriteApplied(version) if coin || index > 0 => {
                        history.write_happened(version);
                        Client::Idle
                    }
                    Client::WriteSent(version) | Client::WriteApplied(version) => {
                        history.write_failed(version);
                        Client::Idle
                    }
                    Client::ReadSent(began) => Client::ReadServed(began, register),
                    Client::ReadServed(began, found) => {
                        prop_assert_eq!(history.end_read(&began, found), Ok(()));
                        Client::Idle
                    }
                };
            }
        }
    }
}
