//! Faults must not take an honest process beyond the bounds that are meant for a hostile one.

use twinsite_protocol::log::Entry;
use twinsite_protocol::types::extent::{BLOCK, Extent};
use twinsite_protocol::wire::message::{GroupMessage, Message, ViewMessage};

use crate::cluster::*;

/// Runs for a second, and counts the writes that the nodes of site a append to the log.
fn count_appended_writes(cluster: &mut Cluster) -> usize {
    let is_write = |message: &&Message| match message {
        Message::Group(_, GroupMessage::InView(_, message)) => {
            matches!(message, ViewMessage::Append(_, Entry::Write(_)) | ViewMessage::Numbered(..))
        }
        _ => false,
    };
    let (end, mut count) = (cluster.now + std::time::Duration::from_secs(1), 0);
    while cluster.now < end {
        cluster.step();
        count += cluster.in_flight.values().flatten().filter(is_write).count();
    }
    count
}

/// A tail that grew by a window in each view would become too long for any view to open.
#[test]
fn a_tail_that_cannot_commit_does_not_grow_with_each_view() {
    let mut cluster = Cluster::serving((0..4).map(|node| placement(0, node)).collect());
    NODES[2..].iter().for_each(|node| cluster.isolate(*node));
    cluster.run_for(5000);
    cluster.call(GATEWAYS[0], OWN, write(0, BLOCK as usize, 1)).unwrap();

    cluster.witness_disk_hangs = true;
    let tag = cluster.submit(GATEWAYS[0], OWN, write(0, BLOCK as usize, 2));
    let counts = [(); 4].map(|()| {
        let count = count_appended_writes(&mut cluster);
        cluster.close((NODES[0], NODES[1]));
        count
    });
    assert_eq!(counts, [1, 0, 0, 0]);

    cluster.witness_disk_hangs = false;
    cluster.run_for(3000);
    assert!(cluster.take_answer(tag).is_some_and(|answer| answer.is_ok()));
    assert!(cluster.read(GATEWAYS[0], OWN, Extent::of_blocks(0..1)) == [2; BLOCK as usize]);
}
