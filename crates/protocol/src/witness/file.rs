//! What a witness holds for one group: the case, its docket, its timer, and what each copy was told.

use super::{Docket, SaveId};
use crate::ids::{GroupId, NodeId, Peer};
use crate::membership::{Case, Ruling};
use crate::message::{Note, Progress};
use crate::phase_timer::PhaseTimer;
use crate::session::Sessions;
use crate::tables::FewMap;

#[derive(Default)]
pub(super) struct File {
    pub(super) case: Case,
    pub(super) docket: Option<Docket>,
    /// The last save of something that a ruling would tell.
    pub(super) save: SaveId,
    /// Until that is durable no ruling goes out, and status shows this older docket.
    pub(super) shown: Option<Option<Docket>>,
    pub(super) timer: PhaseTimer,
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
