//! Gets the cuts of an absent site's gateways into the log, for the members of shared volumes.
//!
//! A gateway forgets a cut once it has an open route, so its site gets none until the entry has committed.

use crate::log::fence::Fences;
use crate::node::shared::Cx;
use crate::node::view::OpenView;
use crate::types::ids::Site;
use crate::types::position::Index;
use crate::types::time::{Instant, LEASE, TICK};

#[derive(Clone, Copy)]
struct Cut {
    /// The end of the log when it was noticed.
    noticed: Index,
    /// When the sequencer is next asked to log it. A change of view may drop the entry.
    ask_at: Instant,
}

#[derive(Default)]
pub(super) struct UnloggedCuts([Option<Cut>; 2]);

impl UnloggedCuts {
    /// Says whether the log must hear of it.
    pub(super) fn note(&mut self, cx: &Cx, site: Site) -> bool {
        let log = &cx.durable.log;
        let has_members = |it: &Fences| it.has_members() || it.has_roll();
        let matters = cx.membership().is_some() && log.fences().values().any(has_members);
        if matters {
            self.0[site.index()] = Some(Cut { noticed: log.end().index, ask_at: cx.now });
        }
        matters
    }

    pub(super) fn has(&self, site: Site) -> bool {
        self.0[site.index()].is_some()
    }

    pub(super) fn is_idle(&self) -> bool {
        self.0.iter().all(Option::is_none)
    }

    /// Says whether one has just been found in the log.
    pub(super) fn advance(&mut self, cx: &mut Cx, view: &mut OpenView, may_serve: bool) -> bool {
        let mut has_ended = false;
        for site in Site::BOTH {
            let Some(cut) = &mut self.0[site.index()] else { continue };
            if cx.durable.log.covers_cut(site, cut.noticed) {
                (self.0[site.index()], has_ended) = (None, true);
                continue;
            }
            if may_serve && cx.now >= cut.ask_at {
                cut.ask_at = cx.now + LEASE;
                view.log_cut(cx, site);
            }
            cx.wake_at(cx.now + TICK);
        }
        has_ended
    }
}
