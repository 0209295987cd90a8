//! Which pump a busy flow belongs to.
//!
//! A pump that has dense traffic polls, and so takes a whole core however little it does. Flows therefore
//! gather at the first pumps, and leave one only when its deliveries would wait for each other.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

/// The time over which work is added up.
pub(super) const PERIOD: Duration = Duration::from_millis(50);

/// A pump gives flows away above the first share of its time, and takes them in up to the second.
const FULL: f32 = 0.75;
const ROOMY: f32 = 0.55;

/// A flow that takes less is not worth moving.
pub(super) const BUSY: f32 = 0.01;

/// The share of its time for which a pump has lately worked.
#[derive(Default)]
pub(super) struct Load(AtomicU32);

impl Load {
    pub(super) fn get(&self) -> f32 {
        f32::from_bits(self.0.load(Relaxed))
    }

    pub(super) fn set(&self, load: f32) {
        self.0.store(load.to_bits(), Relaxed);
    }
}

/// The pump to which a flow should move that makes up `share` of the load of pump `own`.
pub(super) fn destination(loads: &[f32], own: usize, share: f32) -> Option<usize> {
    let is_full = loads[own] > FULL && loads[own] - share > share / 4.0;
    let has_room = |load: f32| load + share <= ROOMY || is_full && load < BUSY;
    let end = if is_full { loads.len() } else { own };
    (0..end).find(|&pump| pump != own && has_room(loads[pump]))
}

#[test]
fn flows_gather_at_the_first_pumps_until_one_is_full() {
    assert_eq!(destination(&[0.7, 0.0, 0.0], 0, 0.2), None);
    assert_eq!(destination(&[0.9, 0.5, 0.0], 0, 0.2), Some(2));
    assert_eq!(destination(&[0.5, 0.2, 0.2], 2, 0.2), Some(1));
    assert_eq!(destination(&[0.5, 0.2, 0.0], 1, 0.2), None);
}

#[test]
fn a_flow_that_fills_a_pump_is_left_alone_on_one() {
    assert_eq!(destination(&[1.0, 0.0], 0, 0.6), Some(1));
    assert_eq!(destination(&[1.0, 0.0], 0, 0.95), None);
}
