//! Keeps a write that its host has given up on from landing on top of the host's later writes.
//!
//! A host that loses its connection writes the same blocks again, on a new connection or on another
//! that is still open. So no write to a volume starts while the volume has an **abandoned** write
//! that has been sent and could still land. And because the gateway may never see the old
//! connection close, the driver puts a **barrier** before a new connection's first write.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use crate::mutants::{self, Mutant};
use crate::types::ids::VolumeId;

/// The position of a request in the order of arrival.
pub(super) type Serial = u64;

/// The volumes whose writes have something to wait for.
#[derive(Default)]
pub(super) struct WriteBarriers(FxHashMap<VolumeId, Waits>);

#[derive(Default)]
struct Waits {
    abandoned: usize,
    /// Each barrier's last earlier request, and the number of unanswered writes up to that one.
    barriers: VecDeque<(Serial, usize)>,
}

impl WriteBarriers {
    pub(super) fn may_start(&self, volume: VolumeId, serial: Serial) -> bool {
        self.0.get(&volume).is_none_or(|waits| {
            let is_behind_barrier = waits.barriers.front().is_some_and(|(last, _)| serial > *last);
            (waits.abandoned == 0 || mutants::active(Mutant::OvertakeAbandoned))
                && (!is_behind_barrier || mutants::active(Mutant::OvertakeBarrier))
        })
    }

    pub(super) fn add_abandoned(&mut self, volume: VolumeId) {
        self.0.entry(volume).or_default().abandoned += 1;
    }

    /// Makes the writes after `last` wait for the `unanswered` writes up to it.
    pub(super) fn add_barrier(&mut self, volume: VolumeId, last: Serial, unanswered: usize) {
        if unanswered > 0 {
            self.0.entry(volume).or_default().barriers.push_back((last, unanswered));
        }
    }

    pub(super) fn answered(&mut self, volume: VolumeId, serial: Serial, was_abandoned: bool) {
        let Some(waits) = self.0.get_mut(&volume) else { return };
        waits.abandoned -= usize::from(was_abandoned);
        waits.barriers.retain_mut(|(last, unanswered)| {
            *unanswered -= usize::from(serial <= *last);
            *unanswered > 0
        });
        if waits.abandoned == 0 && waits.barriers.is_empty() {
            self.0.remove(&volume);
        }
    }
}
