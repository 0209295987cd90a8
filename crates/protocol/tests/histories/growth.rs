//! A volume may end in the middle of a block, and then grow.

use twinsite_protocol::gateway::Command;
use twinsite_protocol::types::extent::{Extent, SECTOR};
use twinsite_protocol::types::ids::Site;

use crate::cluster::{A, B, Cluster};

/// The volume ends after the first sector of a block, which has rotted in both copies and has been
/// written again. No host could write the rest. Returns that sector.
fn with_lost_end(cluster: &mut Cluster) -> u64 {
    let mut last = 0;
    cluster.change_layout(|layout| {
        last = layout.volumes[0].size / SECTOR;
        layout.volumes[0].size += SECTOR;
    });
    cluster.run_for(1000);
    cluster.write(Site::A, last..last + 1, 1);
    cluster.run_for(100);
    [A, B].into_iter().for_each(|node| cluster.rot_block(node, last));
    cluster.write(Site::A, last..last + 1, 2);
    cluster.run_for(100);
    last
}

fn grow(cluster: &mut Cluster) {
    cluster.change_layout(|layout| layout.volumes[0].size += SECTOR);
    cluster.run_for(1000);
}

fn can_read(cluster: &mut Cluster, site: Site, sector: u64) -> bool {
    let read = cluster.request(
        site,
        Command::Read(Extent { offset: sector * SECTOR, len: SECTOR }, <_>::default()),
    );
    cluster.run_until("it is answered", |it| it.outcome(read).is_some());
    cluster.outcome(read) == Some(true)
}

#[test]
fn a_volume_that_grows_over_the_lost_end_of_its_last_block_has_zeros_there() {
    let mut cluster = Cluster::in_sync();
    let last = with_lost_end(&mut cluster);
    grow(&mut cluster);
    assert!(can_read(&mut cluster, Site::A, last + 1));
    cluster.write(Site::A, last + 1..last + 2, 3);
    grow(&mut cluster);
    assert!(can_read(&mut cluster, Site::A, last + 2));
    assert!(cluster.holds(A, last..last + 1, 2) && cluster.holds(A, last + 1..last + 2, 3));
}

#[test]
fn so_has_a_copy_that_was_absent_when_it_grew() {
    let mut cluster = Cluster::in_sync();
    let last = with_lost_end(&mut cluster);
    cluster.stop(B);
    cluster.await_members(&[A]);
    grow(&mut cluster);
    cluster.restart(B);
    cluster.await_whole(&[A, B]);
    cluster.stop(A);
    cluster.await_members(&[B]);
    assert!(can_read(&mut cluster, Site::B, last + 1));
}

#[test]
fn the_zeros_never_replace_a_later_write() {
    let mut cluster = Cluster::in_sync();
    let last = with_lost_end(&mut cluster);
    cluster.stop(B);
    cluster.await_members(&[A]);
    grow(&mut cluster);
    cluster.write(Site::A, last + 1..last + 2, 3);
    cluster.stop(A);
    cluster.restart(A);
    cluster.run_for(3000);
    grow(&mut cluster);
    cluster.restart(B);
    cluster.await_whole(&[A, B]);
    for node in [A, B] {
        assert!(cluster.holds(node, last..last + 1, 2));
        assert!(cluster.holds(node, last + 1..last + 2, 3));
    }
}
