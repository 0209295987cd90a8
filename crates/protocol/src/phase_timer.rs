//! Times the poll or the grant that a proposer is waiting for.

use std::time::Duration;

use crate::config::Term;
use crate::membership::{Case, Patience, Poll};
use crate::time::Instant;

/// How long the preferred site has to answer a poll once the other has complained of it.
const HEAD_START: Duration = Duration::from_millis(700);

/// How long a poll or a grant may wait for a member that is connected. A hung disk falls silent
/// sooner, so a slow one is never taken for it.
const PATIENCE: Duration = Duration::from_secs(5);

/// The poll or grant that is being timed, and when it began.
#[derive(Default)]
pub(crate) struct PhaseTimer(Option<((Term, Poll, u32), Instant)>);

impl PhaseTimer {
    fn waiting_since(&self, case: &Case, awake_since: Instant) -> Option<Instant> {
        let timed = self.0.filter(|(awaited, _)| Some(*awaited) == case.awaited());
        timed.map(|(_, since)| since.max(awake_since))
    }

    pub(crate) fn patience(&self, case: &Case, now: Instant, awake_since: Instant) -> Patience {
        match self.waiting_since(case, awake_since).map(|since| now.since(since)) {
            Some(waited) if waited >= PATIENCE => Patience::Spent,
            Some(waited) if waited >= HEAD_START => Patience::Thin,
            _ => Patience::Fresh,
        }
    }

    /// Times whatever `case` waits for, and returns when its patience next changes.
    pub(crate) fn follow(
        &mut self,
        case: &Case,
        now: Instant,
        awake_since: Instant,
    ) -> Option<Instant> {
        let since = self.waiting_since(case, awake_since).unwrap_or(now);
        self.0 = case.awaited().map(|awaited| (awaited, since));
        self.0?;
        [since + HEAD_START, since + PATIENCE].into_iter().find(|alarm| *alarm > now)
    }
}
