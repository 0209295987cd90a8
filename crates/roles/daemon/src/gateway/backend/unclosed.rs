//! Keeps a list of the sessions that their clients have not closed, which the gateway saves.
//!
//! A log may lack such a session, if an outage kept it from being recorded or a promotion has given
//! it up. Its client would then pass for a new one when it reconnects, so the gateway recalls it. A
//! promotion may give up the recall too. So a lost session stays listed, and is recalled again with
//! each later one and whenever a session opens.

use std::cell::Cell;
use std::collections::{BTreeMap, HashSet};
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use twinsite_protocol::log::fence::{LostSession, RECALLS_MAX};
use twinsite_protocol::types::fence::{Access, AccessEpoch, SessionNumber};
use twinsite_protocol::types::ids::{Incarnation, VolumeId};

/// How many of one client's sessions from one sharing are taken over from an earlier run, logged and
/// unlogged each. Those of an exclusive volume are all kept: each has a rank of its own, any of them may
/// be the one that the log lacks, and the log has bounded their number.
const INHERITED_MAX: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::gateway) struct UnclosedSessions {
    /// Each entry belongs to a session's task, so these are bounded as those are.
    pub(super) open: BTreeMap<SessionNumber, (VolumeId, LostSession)>,
    /// The oldest come first. Once they have been recalled, a volume has at most [`RECALLS_MAX`].
    pub(super) lost: BTreeMap<VolumeId, Vec<LostSession>>,
}

#[derive(Clone, Default)]
pub(super) struct Unclosed {
    sessions: watch::Sender<UnclosedSessions>,
    incarnation: Rc<Cell<Incarnation>>,
}

impl Unclosed {
    pub(super) fn subscribe(&self) -> watch::Receiver<UnclosedSessions> {
        self.sessions.subscribe()
    }

    /// Begins a run, for which all the `earlier` sessions are lost. Returns their volumes.
    pub(super) fn begin(&self, run: Incarnation, earlier: UnclosedSessions) -> Vec<VolumeId> {
        self.incarnation.set(run);
        let UnclosedSessions { open, mut lost } = earlier;
        for (volume, session) in open.into_values() {
            let listed = lost.entry(volume).or_default();
            let is_alike = |it: &LostSession| {
                (&it.host, it.since, it.was_logged)
                    == (&session.host, session.since, session.was_logged)
                    && it.since.access() == Access::Shared
            };
            if listed.iter().filter(|it| is_alike(it)).count() >= INHERITED_MAX {
                listed.remove(listed.iter().position(is_alike).expect("they have been counted"));
            }
            listed.push(session);
        }
        let volumes = Vec::from_iter(lost.keys().copied());
        self.sessions.send_if_modified(|all| {
            all.lost = lost;
            !volumes.is_empty()
        });
        volumes
    }

    pub(super) fn insert(
        &self,
        volume: VolumeId,
        number: SessionNumber,
        host: Option<String>,
        since: AccessEpoch,
        was_logged: bool,
    ) {
        let incarnation = self.incarnation.get();
        let session = LostSession { incarnation, number, host, since, was_logged };
        self.sessions.send_modify(|all| drop(all.open.insert(number, (volume, session))));
    }

    pub(super) fn note_logged(&self, number: SessionNumber) {
        self.sessions.send_if_modified(|all| {
            all.open.get_mut(&number).map(|(_, it)| it.was_logged = true).is_some()
        });
    }

    pub(super) fn remove(&self, number: SessionNumber) {
        self.sessions.send_if_modified(|all| all.open.remove(&number).is_some());
    }

    pub(super) fn make_stand_in(&self, number: SessionNumber) {
        self.sessions.send_if_modified(|all| {
            all.open.get_mut(&number).map(|(_, it)| *it = it.to_stand_in()).is_some()
        });
    }

    /// Lists a session as lost, unless its client has closed it. Returns whether it has done so.
    pub(super) fn lose(&self, number: SessionNumber) -> bool {
        self.sessions.send_if_modified(|all| {
            let Some((volume, session)) = all.open.remove(&number) else { return false };
            all.lost.entry(volume).or_default().push(session);
            true
        })
    }

    pub(super) fn lost(&self, volume: VolumeId) -> Vec<LostSession> {
        self.sessions.borrow().lost.get(&volume).cloned().unwrap_or_default()
    }

    /// The log has all the volume's lost sessions by now. If there are too many to keep, the client
    /// that has most loses its oldest. If that is its only one, a stand-in takes its place.
    pub(super) fn note_recalled(&self, volume: VolumeId) {
        self.sessions.send_if_modified(|all| {
            let Some(lost) = all.lost.get_mut(&volume) else { return false };
            lost.iter_mut().for_each(|it| it.was_logged = true);
            while lost.len() > RECALLS_MAX {
                let mut counts = BTreeMap::new();
                lost.iter().for_each(|it| *counts.entry(&it.host).or_insert(0) += 1);
                let most = counts.values().max().copied();
                let oldest = lost.iter().position(|it| {
                    counts.get(&it.host).copied() == most && (most > Some(1) || !it.is_stand_in())
                });
                let dropped = lost.remove(oldest.expect("some client has most"));
                if most == Some(1) {
                    lost.retain(|it| !it.is_stand_in());
                    lost.insert(0, dropped.to_stand_in());
                }
            }
            true
        });
    }

    pub(super) fn forget_volumes(&self, deleted: impl Iterator<Item = VolumeId>) {
        self.sessions.send_if_modified(|all| {
            let before = all.lost.len();
            if before > 0 {
                let deleted = HashSet::<VolumeId>::from_iter(deleted);
                all.lost.retain(|volume, _| !deleted.contains(volume));
            }
            all.lost.len() < before
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_that_loses_many_sessions_does_not_push_out_that_of_another() {
        let (list, volume) = (Unclosed::default(), VolumeId(1));
        for number in (0..3 * RECALLS_MAX as u64).map(SessionNumber) {
            let host = if number.0 == 0 { "guest" } else { "reader" };
            list.insert(volume, number, Some(host.into()), AccessEpoch(1), true);
            assert!(list.lose(number));
            list.note_recalled(volume);
        }
        let lost = list.lost(volume);
        assert_eq!((lost.len(), lost[0].host.as_deref()), (RECALLS_MAX, Some("guest")));
        assert_eq!(lost[RECALLS_MAX - 1].number.0, 3 * RECALLS_MAX as u64 - 1);
    }

    #[test]
    fn a_new_stand_in_takes_the_place_of_each_client_that_is_pushed_out() {
        let (list, volume) = (Unclosed::default(), VolumeId(1));
        let mut stand_ins = HashSet::new();
        for number in 0..2 * RECALLS_MAX {
            let id = SessionNumber(number as u64);
            list.insert(volume, id, Some(format!("vm{number}")), AccessEpoch(1), true);
            assert!(list.lose(id));
            list.note_recalled(volume);
            let lost = list.lost(volume);
            assert_eq!(lost.len(), RECALLS_MAX.min(number + 1));
            assert_eq!(
                lost[0].is_stand_in() && stand_ins.insert(lost[0].number),
                number >= RECALLS_MAX
            );
            assert!(!lost[1..].iter().any(LostSession::is_stand_in));
        }
    }
}

#[test]
fn the_format_is_pinned() {
    crate::format_12::SESSIONS.pin::<UnclosedSessions>();
}
