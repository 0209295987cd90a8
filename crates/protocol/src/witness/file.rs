//! What a witness holds for one group: the case, its docket, its timer, and what each copy was told.

use std::time::Duration;

use super::{Docket, SaveId};
use crate::config::Term;
use crate::ids::{GroupId, NodeId, Peer};
use crate::membership::{Case, Patience, Poll, Ruling};
use crate::message::{Note, Progress};
use crate::session::Sessions;
use crate::tables::FewMap;
use crate::time::Instant;

/// How long the preferred site has to answer a poll once the other has complained of it.
const HEAD_START: Duration = Duration::from_millis(700);

/// How long a poll or a grant may wait for a member that is connected. A hung disk falls silent
/// sooner, so a slow one is never taken for it.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct File {
    pub(super) case: Case,
    pub(super) docket: Option<Docket>,
    /// The last save of something that a ruling would tell.
    pub(super) save: SaveId,
    /// Until that is durable no ruling goes out, and status shows this older docket.
    pub(super) shown: Option<Option<Docket>>,
    /// The poll or grant that is being timed, and when it began.
    timed: Option<((Term, Poll, u32), Instant)>,
    /// The last ruling sent on each open connection.
    pub(super) told: FewMap<NodeId, Ruling>,
}

impl File {
    pub(super) fn reopen(docket: Docket) -> File {
        File { case: docket.reopen(), docket: Some(docket), ..File::default() }
    }

    /// Counts progress under the configuration that status shows, or the one that is being saved.
    pub(super) fn note(&mut self, node: NodeId, progress: Progress) -> bool {
        let Some(docket) = &mut self.docket else { return false };
        if let Some(Some(shown)) = &mut self.shown
            && shown.note(node, progress)
        {
            docket.inherit(shown);
            return true;
        }
        docket.note(node, progress)
    }

    fn waiting_since(&self, awake_since: Instant) -> Option<Instant> {
        let timed = self.timed.filter(|(awaited, _)| Some(*awaited) == self.case.awaited());
        timed.map(|(_, since)| since.max(awake_since))
    }

    pub(super) fn patience(&self, now: Instant, awake_since: Instant) -> Patience {
        match self.waiting_since(awake_since).map(|since| now.since(since)) {
            Some(waited) if waited >= PATIENCE => Patience::Spent,
            Some(waited) if waited >= HEAD_START => Patience::Thin,
            _ => Patience::Fresh,
        }
    }

    /// Times whatever the case waits for, and returns when its patience next changes.
    pub(super) fn time(&mut self, now: Instant, awake_since: Instant) -> Option<Instant> {
        let since = self.waiting_since(awake_since).unwrap_or(now);
        self.timed = self.case.awaited().map(|awaited| (awaited, since));
        self.timed?;
        [since + HEAD_START, since + PATIENCE].into_iter().find(|alarm| *alarm > now)
    }

    /// The ruling that is due cannot be saved, so the members had better try a standby.
    pub(super) fn step_aside(&mut self, group: GroupId, sessions: &mut Sessions) {
        for (node, told) in self.told.iter_mut().filter(|(_, told)| told.decides) {
            told.decides = false;
            sessions.revoke(Peer::Node(node), group, Note::Ruling(Box::new(told.clone())));
        }
    }

    pub(super) fn announce(&mut self, group: GroupId, sessions: &mut Sessions) {
        for node in self.case.audience() {
            let connected = &|node| sessions.is_up(Peer::Node(node));
            let ruling = self.case.ruling(node, connected).filter(|_| connected(node));
            let Some(ruling) = ruling.filter(|ruling| self.told.get(node) != Some(ruling)) else {
                continue;
            };
            let voucher = self.docket.as_ref().and_then(|docket| docket.voucher(node));
            let vouched = Ruling { voucher, ..ruling.clone() };
            sessions.revoke(Peer::Node(node), group, Note::Ruling(Box::new(vouched)));
            self.told.insert(node, ruling);
        }
    }
}
