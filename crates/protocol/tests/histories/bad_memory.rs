//! A write that changes in memory on its way to the log reaches no member.

use twinsite_protocol::types::ids::Site;

use crate::cluster::{A, B, Cluster};

#[test]
fn a_write_that_has_changed_before_it_is_logged_is_sent_again() {
    for (site, node) in [(Site::A, A), (Site::B, B)] {
        let mut cluster = Cluster::in_sync();
        let write = cluster.submit(site, 4..20, 7);
        cluster.change_next_write(site, node, 9);
        cluster.run_for(500);
        assert_eq!(cluster.outcome(write), Some(true));
        assert!(cluster.holds(A, 4..20, 7) && cluster.holds(B, 4..20, 7));
    }
}
