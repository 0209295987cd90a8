//! Many groups of one node are scrubbed at full speed, as all of them are after damage.

use std::time::Duration;

use twinsite_protocol::types::ids::Site;

use crate::cluster::{A, B, Cluster};

/// The disks read about 24 MB/s, so the passes take minutes.
fn beside_many_scrubs() -> Cluster {
    let mut cluster = Cluster::in_sync();
    for block in 0..8192 {
        [A, B].into_iter().for_each(|node| cluster.mend(node, 8 * block..8 * block + 1, 1));
    }
    cluster.block_time = Duration::from_micros(170);
    cluster.verify_other_groups(150);
    cluster
}

/// A checkpoint waits for these queries, and so does a repair for a host's read.
#[test]
fn the_scrubs_of_many_groups_keep_the_stores_queue_short() {
    let mut cluster = beside_many_scrubs();
    for _ in 0..20 {
        cluster.run_for(100);
        let backlog = cluster.query_backlog(A);
        assert!(backlog > Duration::ZERO && backlog < Duration::from_secs(1), "{backlog:?}");
    }
}

#[test]
fn a_busy_group_returns_to_sync_beside_the_scrubs_of_many_others() {
    resync_a_busy_group(beside_many_scrubs());
}

/// The disks are 24 times slower, which has the effect of 24 times as many groups.
#[test]
#[should_panic(expected = "the resync has not ended")]
fn known_issue_the_least_steps_of_very_many_scrubs_keep_a_busy_group_out_of_sync() {
    let mut cluster = beside_many_scrubs();
    cluster.block_time *= 24;
    resync_a_busy_group(cluster);
}

fn resync_a_busy_group(mut cluster: Cluster) {
    cluster.cut_link();
    cluster.await_members(&[A]);
    // A copy that has missed nothing could be admitted before the first of the writes below.
    cluster.submit(Site::A, 0..8, 2);
    cluster.run_for(1000);
    cluster.heal_link();
    for _ in 0..600 {
        cluster.submit(Site::A, 0..8, 2);
        cluster.run_for(100);
        if cluster.serving_members() == Some([A, B].into()) {
            return;
        }
    }
    panic!("the resync has not ended in a minute");
}
