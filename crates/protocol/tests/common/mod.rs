//! For the tests that drive machines by hand.

use twinsite_protocol::time::Instant;
use twinsite_protocol::{Effect, Event, Machine};

/// Gives the machine a tick, and returns all that it then wants done.
pub(crate) fn poll<M: Machine>(machine: &mut M, now: Instant) -> Vec<Effect<M::Output>> {
    let mut effects = Vec::new();
    machine.handle(now, Event::Tick);
    machine.poll(now, &mut effects);
    effects
}
