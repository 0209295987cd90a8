//! Dates a [rollback](super::rollback), so that a late one undoes no write that is newer than its command.
//!
//! The caller first has each sequencer **pause**, and is told where the logs end. Its order names those
//! **dates**, and a shard prepares it only if it has numbered no write since. The pause only gives the
//! order time to arrive while guests are writing. No safety depends on its length.

use std::time::Duration;

use super::OpenView;
use crate::mutants::{self, Mutant};
use crate::node::shared::Cx;
use crate::types::snapshot::{LogDate, PauseId};
use crate::types::time::Instant;

/// It covers a report, the caller's next request, a commit of the catalog and the order's way back.
const PAUSE_TIME: Duration = Duration::from_secs(2);

pub(super) struct Pauses {
    /// The last order. One that is older than the view is never followed, so that a manager that has gone
    /// leaves nothing behind that delays each failover.
    heard: Option<PauseId>,
    current: Option<Box<Pause>>,
}

struct Pause {
    date: LogDate,
    holds_until: Option<Instant>,
}

impl Pauses {
    pub(super) fn new(cx: &Cx) -> Pauses {
        Pauses { heard: cx.durable.layout.snapshots.pause, current: None }
    }

    pub(super) fn hold_writes(&self) -> bool {
        self.current.as_ref().is_some_and(|it| it.holds_until.is_some())
    }

    pub(super) fn note_write(&mut self) {
        if !mutants::active(Mutant::KeepDateAfterWrite) {
            self.end();
        }
    }

    pub(super) fn end(&mut self) {
        self.current = None;
    }
}

impl OpenView {
    pub(in crate::node) fn date(&self) -> Option<LogDate> {
        self.pauses.current.as_ref().map(|it| it.date)
    }

    /// Begins the pause that the layout orders, or lets writes go on once its time is over.
    pub(in crate::node) fn follow_pause(&mut self, cx: &mut Cx) {
        let ordered = cx.durable.layout.snapshots.pause;
        if std::mem::replace(&mut self.pauses.heard, ordered) != ordered {
            let (shard, end) = (cx.durable.placement.shard, cx.durable.log.end());
            let holds_until = Some(cx.now + PAUSE_TIME);
            let ordered = ordered.filter(|_| self.sequencer == cx.shared.id);
            self.pauses.current = ordered
                .map(|pause| Pause { date: LogDate { shard, pause, end }, holds_until }.into());
        }
        if let Some(Pause { holds_until, .. }) = self.pauses.current.as_deref_mut() {
            holds_until.take_if(|until| cx.has_passed(*until));
            holds_until.iter().for_each(|until| cx.wake_at(*until));
        }
    }
}
