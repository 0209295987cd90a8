//! Keeps a list of the sessions that their clients have not closed, which the gateway saves.
//!
//! A log may lack such a session, if an outage kept it from being recorded or a promotion has given
//! it up. Its client would then pass for a new one when it reconnects, so the next run recalls it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use twinsite_protocol::types::fence::{SessionChange, SessionNumber};
use twinsite_protocol::types::ids::VolumeId;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::gateway) struct UnclosedSession {
    pub(super) volume: VolumeId,
    pub(super) host: Option<String>,
    pub(super) was_logged: bool,
}

/// Each entry belongs to a session's task, so the list is bounded as those are.
pub(in crate::gateway) type UnclosedSessions = BTreeMap<SessionNumber, UnclosedSession>;

#[derive(Clone, Default)]
pub(super) struct Unclosed(watch::Sender<UnclosedSessions>);

impl Unclosed {
    pub(super) fn subscribe(&self) -> watch::Receiver<UnclosedSessions> {
        self.0.subscribe()
    }

    pub(super) fn insert(&self, number: SessionNumber, session: UnclosedSession) {
        self.0.send_modify(|all| drop(all.insert(number, session)));
    }

    pub(super) fn note_logged(&self, number: SessionNumber) {
        self.0
            .send_if_modified(|all| all.get_mut(&number).map(|it| it.was_logged = true).is_some());
    }

    pub(super) fn remove(&self, number: SessionNumber) {
        self.0.send_if_modified(|all| all.remove(&number).is_some());
    }

    /// The change that tells the log of this session, if it is listed.
    pub(super) fn recall(&self, number: SessionNumber) -> Option<SessionChange> {
        let UnclosedSession { host, was_logged, .. } = self.0.borrow().get(&number)?.clone();
        Some(SessionChange::Recall { host, was_logged })
    }
}
