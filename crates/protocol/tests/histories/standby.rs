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
