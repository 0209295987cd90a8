//! Finds the volumes whose blocks other gateways keep rewriting, such as a shared journal.
//!
//! A write with a mark is refused if another has overtaken it. Nearly every write to such a volume is
//! overtaken, so its writes carry no mark, and rest on their expiry alone.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::types::ids::VolumeId;
use crate::types::time::Instant;

/// A volume is contended once one write has been refused so often, or its writes so often in [`PERIOD`].
const WRITE_REFUSALS_MAX: u8 = 8;
const REFUSALS_MAX: u32 = 100;
const PERIOD: Duration = Duration::from_secs(1);

/// After this time the gateway tries marks again.
const CONTENDED_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Contention {
    period_ends: Instant,
    refusals: BTreeMap<VolumeId, u32>,
    contended_until: BTreeMap<VolumeId, Instant>,
}

impl Contention {
    pub(super) fn is_contended(&self, now: Instant, volume: VolumeId) -> bool {
        self.contended_until.get(&volume).is_some_and(|until| now < *until)
    }

    /// Notes that a write has been refused for the `nth` time, and whether that `counts` for its volume.
    pub(super) fn note(&mut self, now: Instant, volume: VolumeId, nth: u8, counts: bool) {
        if now >= self.period_ends {
            self.period_ends = now + PERIOD;
            self.refusals.clear();
            self.contended_until.retain(|_, until| now < *until);
        }
        let refusals = self.refusals.entry(volume).or_default();
        *refusals += u32::from(counts);
        if nth >= WRITE_REFUSALS_MAX || *refusals >= REFUSALS_MAX {
            self.contended_until.insert(volume, now + CONTENDED_FOR);
        }
    }
}
