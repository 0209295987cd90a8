//! Adds up the metrics of a process's lanes.

use std::collections::BTreeMap;
use std::time::Duration;

use twinsite_api::sync::{Connectivity, ProcessMetrics};
use twinsite_protocol::types::ids::Peer;

/// What one lane has counted.
#[derive(Clone, Default)]
pub(super) struct Sample {
    /// Of each [`Connectivity`], only the bytes are set.
    pub vitals: ProcessMetrics,
    /// The peers in each of the [`places`], with the round trip to those that answer.
    pub peers: [Vec<(Peer, Option<Duration>)>; 3],
}

/// The two sites, and then the witnesses.
pub(super) fn places(vitals: &mut ProcessMetrics) -> [&mut Connectivity; 3] {
    let [at_a, at_b] = &mut vitals.nodes;
    [at_a, at_b, &mut vitals.witnesses]
}

/// Another process counts once, and as down if any lane cannot reach any of its lanes.
pub(super) fn sum(lanes: &[&Sample]) -> ProcessMetrics {
    let mut total = lanes[0].vitals.clone();
    lanes[1..].iter().for_each(|lane| add(&mut total, &lane.vitals));
    for (place, reach) in places(&mut total).into_iter().enumerate() {
        let mut processes = BTreeMap::new();
        for &(peer, round_trip) in lanes.iter().flat_map(|lane| &lane.peers[place]) {
            let least = processes.entry(peer.process()).or_insert(round_trip);
            *least = round_trip.min(*least);
        }
        let mut round_trips = Vec::from_iter(processes.values().flatten().copied());
        round_trips.sort_unstable();
        reach.up = round_trips.len() as u32;
        reach.down = processes.len() as u32 - reach.up;
        reach.round_trip = round_trips.get(round_trips.len() / 2).copied();
    }
    total
}

fn add(total: &mut ProcessMetrics, lane: &ProcessMetrics) {
    let ProcessMetrics {
        taken_at: _,
        site: _,
        nodes: [at_a, at_b],
        witnesses,
        reads,
        writes,
        write_stages,
        unserved,
        misses_unknown_node,
        syncs,
        disk_stalled,
        arbitrations,
        // All lanes have the same.
        troubled_paths: _,
    } = lane;
    for (total, reach) in places(total).into_iter().zip([at_a, at_b, witnesses]) {
        total.sent_bytes += reach.sent_bytes;
    }
    for (total, requests) in [(&mut total.reads, reads), (&mut total.writes, writes)] {
        total.latency = total.latency.plus(&requests.latency);
        total.failed = total.failed.plus(&requests.failed);
        total.bytes += requests.bytes;
    }
    for (total, stage) in total.write_stages.iter_mut().zip(write_stages) {
        *total = total.plus(stage);
    }
    total.unserved += unserved;
    total.misses_unknown_node |= misses_unknown_node;
    total.syncs = total.syncs.plus(syncs);
    total.disk_stalled |= disk_stalled;
    total.arbitrations += arbitrations;
}

#[cfg(test)]
mod tests {
    use twinsite_protocol::types::ids::{Lane, NodeId};

    use super::*;

    #[test]
    fn a_node_counts_once_and_is_down_if_any_of_its_lanes_is() {
        let quick = Some(Duration::from_millis(1));
        let lane = |lane, to_second| {
            let peer = |number| Peer::Node(NodeId::new(number, Lane(lane)));
            let mut sample = Sample::default();
            sample.peers[1] = vec![(peer(1), quick), (peer(2), to_second)];
            sample.vitals.nodes[1].sent_bytes = 10;
            sample.vitals.disk_stalled = lane == 1;
            sample
        };
        let total = sum(&[&lane(0, quick), &lane(1, None), &lane(2, quick)]);
        let expected = Connectivity { up: 1, down: 1, round_trip: quick, sent_bytes: 30 };
        assert_eq!((total.nodes[1], total.disk_stalled), (expected, true));
    }
}
