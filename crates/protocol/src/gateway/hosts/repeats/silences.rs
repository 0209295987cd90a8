//! Times how long the gateway of another path has been silent, while writes here are bounced for it.
//!
//! The time outlasts the path that carries those writes, since a host's paths may each be short-lived.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::types::ids::VolumeId;
use crate::types::position::Index;
use crate::types::time::Instant;

/// A write is in doubt once it has been bounced for so long, with no word from the gateway that has been asked.
const SILENCE_MAX: Duration = Duration::from_secs(2);

/// The time between two bounces counts only up to this, since an outage may have lost the question.
const GAP_MAX: Duration = Duration::from_millis(750);

/// A silence that has bounced nothing for so long is dropped, which bounds their number.
const KEPT_FOR: Duration = Duration::from_secs(30);

/// By the entries at which they began: how long writes have been bounced, and when the last was.
#[derive(Default)]
pub(in super::super) struct Silences(BTreeMap<(VolumeId, Index), (Duration, Instant)>);

impl Silences {
    /// Returns whether the silence has lasted too long.
    pub(in super::super) fn note_bounce(&mut self, now: Instant, of: (VolumeId, Index)) -> bool {
        let (waited, last) = self.0.entry(of).or_insert((Duration::ZERO, now));
        *waited += now.since(std::mem::replace(last, now)).min(GAP_MAX);
        *waited >= SILENCE_MAX
    }

    pub(in super::super) fn tick(&mut self, now: Instant) {
        self.0.retain(|_, (_, last)| now.since(*last) < KEPT_FOR);
    }
}
