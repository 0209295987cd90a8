//! A resync ends, and starves no host.

use std::time::Duration;

use twinsite_protocol::node::{Record, StagingStep, Step};
use twinsite_protocol::types::extent::BLOCK;
use twinsite_protocol::types::ids::Site;

use crate::cluster::{A, B, Cluster, Process, SPARE_B};

#[test]
fn a_move_that_one_site_outpaces_ends_and_starves_neither_site() {
    for heavy in Site::BOTH {
        let mut cluster = Cluster::in_sync();
        cluster.query_time = Duration::from_millis(20);
        cluster.write(heavy, 0..32_768, 1);
        cluster.place(&[A, SPARE_B], &[B]);

        // Sixteen hosts at one site rewrite 16 MiB over and over, and one at the other a single block.
        let (start, mut written) = (cluster.now, 0);
        let mut hosts = Vec::from_iter((0..17).map(|_| None));
        while cluster.serving_members() != Some([A, SPARE_B].into()) {
            assert!(cluster.now.since(start) < Duration::from_secs(60), "the move does not end");
            for (number, host) in hosts.iter_mut().enumerate() {
                if let Some((tag, since)) = *host
                    && cluster.outcome(tag) != Some(true)
                {
                    assert!(
                        cluster.now.since(since) < Duration::from_secs(1),
                        "host {number} waits"
                    );
                    continue;
                }
                written = (written + 37 * 64) % 32_768;
                let tag = match number {
                    0 => cluster.submit(heavy.other(), 0..8, 2),
                    _ => cluster.submit(heavy, written..written + 64, 2),
                };
                *host = Some((tag, cluster.now));
            }
            cluster.step();
        }

        // What the source allowed during the move no longer limits anybody. The hosts' last writes are timed
        // apart, since a write from the other site would take turns with them.
        let moved = cluster.now;
        while hosts.iter().flatten().any(|(tag, _)| cluster.outcome(*tag) != Some(true)) {
            assert!(cluster.now.since(moved) < Duration::from_millis(150), "the last writes wait");
            cluster.step();
        }
        for site in Site::BOTH {
            // They count against the first write's time.
            let start = if site == Site::A { moved } else { cluster.now };
            cluster.write(site, 0..4096, 3);
            assert!(cluster.now.since(start) < Duration::from_millis(300), "{site:?} waits");
        }
    }
}

#[test]
fn hosts_that_keep_trimming_do_not_keep_their_group_on_one_site() {
    let mut cluster = Cluster::in_sync();
    cluster.cut_link();
    cluster.await_members(&[A]);
    cluster.write(Site::A, 0..8, 1);
    cluster.heal_link();
    let (start, mut trimmed) = (cluster.now, 0);
    while cluster.serving_members() != Some([A, B].into()) {
        assert!(cluster.now.since(start) < Duration::from_secs(10), "site b is not admitted");
        trimmed += 32_768;
        cluster.submit(Site::A, trimmed..trimmed + 16_384, 0);
        cluster.step();
    }
}

#[test]
fn nothing_is_hashed_for_a_joiner_that_has_no_data() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..40_000, 1);
    cluster.run_for(100);
    cluster.block_time = Duration::from_secs(3600);
    cluster.stop(B);
    cluster.place(&[A, SPARE_B], &[]);
    cluster.await_members(&[A, SPARE_B]);
    assert!(cluster.holds(SPARE_B, 0..40_000, 1));
}

#[test]
fn a_resync_begins_with_chunks_of_one_block_unless_either_node_is_starved() {
    for (starved, blocks) in [(None, 1), (Some(A), 8), (Some(B), 8)] {
        let mut cluster = Cluster::in_sync();
        cluster.cut_link();
        cluster.run_for(3000);
        cluster.write(Site::A, 0..512, 1);
        starved.into_iter().for_each(|node| cluster.starve(node, 450));
        cluster.heal_link();
        cluster.await_members(&[A, B]);
        let first = cluster.disk(B.peer()).into_iter().find_map(|record| match record {
            Record::Step(_, Step::Staging(StagingStep::Chunk { pieces, .. })) => Some(pieces),
            _ => None,
        });
        let bytes: u64 = first.iter().flatten().map(|it| it.extent().len).sum();
        assert_eq!(bytes, blocks * BLOCK, "{starved:?}");
    }
}
