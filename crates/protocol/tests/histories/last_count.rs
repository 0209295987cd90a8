//! The count of writes at risk includes those that a survivor acknowledged just before it died.

use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::ids::{Peer, Site};
use twinsite_protocol::types::layout::ResyncLimit;

use crate::cluster::{A, B, Cluster, WITNESS};

/// Site a has won a split, and will not resync site b.
fn split() -> Cluster {
    let mut cluster = Cluster::in_sync();
    cluster.tell(
        A,
        NodeInput::ResyncLimit(ResyncLimit {
            paused: true,
            bytes_per_second: None,
            has_share: false,
        }),
    );
    cluster.cut_link();
    cluster.run_for(3000);
    cluster
}

fn count_after_twenty_writes_and_a_crash(mut cluster: Cluster) -> u64 {
    (0..20).for_each(|sector| cluster.write(Site::A, sector..sector + 1, 7));
    cluster.stop(A);
    cluster.run_for(5000);
    cluster.writes_at_risk()
}

#[test]
fn the_witness_counts_every_write_that_it_has_recorded() {
    assert_eq!(count_after_twenty_writes_and_a_crash(split()), 20);
}

#[test]
fn a_stale_copy_passes_on_the_count_of_those_that_it_has_recorded() {
    let mut cluster = split();
    cluster.heal_link();
    cluster.write(Site::A, 30..31, 7);
    cluster.run_for(3000);
    // The stale copy now hears and answers long before the witness does.
    cluster.witness_period = 100;
    cluster.hold_notes(Peer::Node(A), WITNESS);
    assert_eq!(count_after_twenty_writes_and_a_crash(cluster), 21);
}

#[test]
fn that_count_outlives_a_restart_of_the_stale_copy() {
    let mut cluster = split();
    cluster.heal_link();
    cluster.write(Site::A, 30..31, 7);
    cluster.run_for(3000);
    cluster.witness_period = 100;
    cluster.hold_notes(Peer::Node(A), WITNESS);
    (0..20).for_each(|sector| cluster.write(Site::A, sector..sector + 1, 7));
    cluster.stop(A);
    cluster.restart(B);
    assert!(cluster.writes_at_risk() < 21, "the witness has the count already");
    cluster.witness_period = 1;
    cluster.run_for(5000);
    assert_eq!(cluster.writes_at_risk(), 21);
}
