//! Machines whose clocks do not count a pause. See `journal/bugs/L13-paused-machine-reads-stale.md`.

use twinsite_protocol::types::ids::Site;

use crate::cluster::{A, Cluster};

#[test]
#[should_panic(expected = "the write that failed has landed last")]
fn known_issue_a_write_that_has_failed_lands_at_a_node_whose_clock_stood_still() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..8, 1);
    cluster.submit(Site::A, 0..8, 2);
    let held_up = cluster.pause_until_gateway_gives_up();
    cluster.write(Site::B, 0..8, 3);
    cluster.deliver_from_gateway(held_up);
    cluster.run_for(500);
    assert!(!cluster.holds(A, 0..8, 2), "the write that failed has landed last");
}
