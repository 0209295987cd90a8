//! For the tests that drive machines by hand.

use twinsite_protocol::types::ids::{GroupId, NodeId, ShardIndex, Site};
use twinsite_protocol::types::layout::{Layout, Placement, Resume, WhenStale};
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::{Effect, Event, Machine};

/// Gives the machine a tick, and returns all that it then wants done.
pub(crate) fn poll<M: Machine>(machine: &mut M, now: Instant) -> Vec<Effect<M::Output>> {
    let mut effects = Vec::new();
    machine.handle(now, Event::Tick);
    machine.poll(now, &mut effects);
    effects
}

/// Of group 0, which has yet to be founded, with node 0 at site a and node 1 at site b.
pub(crate) fn layout() -> Layout {
    let placement = |site, node| Placement { shard: ShardIndex(0), site, node: NodeId(node) };
    Layout {
        group: GroupId(0),
        key: Default::default(),
        revision: 1,
        prefer: Site::A,
        when_stale: WhenStale::Forward,
        resume: Resume::Auto,
        placements: vec![placement(Site::A, 0), placement(Site::B, 1)],
        vacating: Vec::new(),
        founded: false,
        birth: None,
        volumes: Vec::new(),
        deleted_volumes: Vec::new(),
        given_up_volumes: Vec::new(),
        snapshots: Default::default(),
        fences: Vec::new(),
        verify: 0,
        reads: Default::default(),
        scrub_period: twinsite_protocol::types::scrub::DEFAULT_PERIOD,
        resync: Default::default(),
    }
}
