//! Gives a backlog a larger share as its deadline comes nearer. See `journal/haste.md`.
//!
//! Flows that have a backlog get equal rates, however much their hosts have queued. So the longest queue
//! would run out of time while the others have seconds to spare.

use std::time::Duration;

use crate::types::deadlines::ADMISSION_DEADLINE;

/// A backlog's share doubles at this age, and again with each further second.
const HASTE_FROM: Duration = Duration::from_secs(3);
const DOUBLINGS_MAX: u64 = 5;
const _: () = assert!(HASTE_FROM.as_secs() + DOUBLINGS_MAX <= ADMISSION_DEADLINE.as_secs());

/// How many shares a backlog gets whose first request has `waited` so long.
pub(super) fn shares(waited: Duration) -> u64 {
    1 << waited.checked_sub(HASTE_FROM).map_or(0, |it| DOUBLINGS_MAX.min(it.as_secs() + 1))
}
