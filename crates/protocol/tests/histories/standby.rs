//! Two witnesses that fail in turn.

use crate::cluster::{A0, A1, B0, B1, Cluster, NODES, STANDBY, WITNESS};

#[test]
fn a_witness_that_comes_back_within_reach_takes_over_from_a_dead_standby() {
    let mut cluster = Cluster::serving(1);
    cluster.cut(&NODES, &[WITNESS]);
    cluster.run_for(5000);
    cluster.stop(STANDBY);
    cluster.run_for(5000);
    cluster.heal(&NODES, &[WITNESS]);
    cluster.run_for(5000);
    cluster.stop(B0);
    cluster.stop(B1);
    cluster.run_for(5000);
    assert_eq!(cluster.serving_nodes(), [A0, A1]);
}

/// Site b has turned to the standby before that hears site a, whose promise it then learns of.
#[test]
fn a_standby_takes_over_once_it_hears_the_members_that_have_not_turned_to_it() {
    let mut cluster = Cluster::serving(1);
    cluster.cut(&NODES, &[WITNESS]);
    cluster.run_for(10_000);
    cluster.heal(&NODES, &[WITNESS]);
    cluster.cut(&[A0, A1], &[STANDBY]);
    cluster.run_for(10_000);
    cluster.cut(&[B0, B1], &[WITNESS]);
    cluster.run_for(10_000);
    for node in [A0, A1] {
        cluster.heal(&[node], &[STANDBY]);
        cluster.run_for(5000);
    }
    cluster.stop(A0);
    cluster.stop(A1);
    cluster.run_for(5000);
    assert_eq!(cluster.serving_nodes(), [B0, B1]);
}

/// The standby was asked earlier, and takes over as soon as it hears every member. It then needs the
/// promise of the node that has died.
#[test]
#[should_panic = "three members serve"]
fn known_issue_a_node_that_dies_as_a_standby_takes_over_stops_the_group() {
    let mut cluster = Cluster::serving(1);
    cluster.cut(&[A0, A1], &[STANDBY]);
    cluster.run_for(1500);
    cluster.cut(&[B0, B1], &[WITNESS]);
    cluster.run_for(2500);
    cluster.heal(&NODES, &[WITNESS]);
    cluster.run_for(1500);
    cluster.heal(&NODES, &[STANDBY]);
    cluster.run_for(25);
    cluster.stop(B0);
    cluster.run_for(10_000);
    assert_eq!(cluster.serving_nodes(), [A0, A1, B1], "three members serve");
}
