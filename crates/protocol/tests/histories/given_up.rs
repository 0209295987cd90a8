//! A volume that was given up is kept by the copies that have it, and is never created again.

use twinsite_protocol::types::extent::SECTOR;
use twinsite_protocol::types::ids::{Site, VolumeId};
use twinsite_protocol::types::layout::{Layout, VolumeSpec};

use crate::cluster::{A, B, Cluster};

#[test]
fn copies_that_turn_up_with_a_volume_that_was_given_up_keep_it() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..8, 1);
    cluster.change_layout(|layout| layout.given_up_volumes.push(layout.volumes.remove(0).id));
    cluster.run_for(2000);
    assert!(cluster.holds(A, 0..8, 1) && cluster.holds(B, 0..8, 1));
}

#[test]
fn copies_that_lack_a_volume_that_was_given_up_never_create_it() {
    let (mut cluster, id) = (Cluster::in_sync(), VolumeId(99));
    cluster.change_layout(|layout| layout.given_up_volumes.push(id));
    cluster.run_for(2000);
    cluster.change_layout(|layout| {
        layout.given_up_volumes.clear();
        layout.volumes.push(VolumeSpec { id, ..layout.volumes[0] });
    });
    cluster.run_for(2000);
    assert_eq!(cluster.status(A).unwrap().volumes.len(), 1);
}

#[test]
fn a_volume_that_was_given_up_grows_where_it_is_and_is_created_nowhere() {
    let (mut cluster, lost) = (Cluster::in_sync(), VolumeId(99));
    let (kept, size) = cluster.status(A).unwrap().volumes[0];
    cluster.change_layout(|layout| {
        layout.volumes[0].size = 2 * size;
        layout.volumes.push(VolumeSpec { id: lost, ..layout.volumes[0] });
        layout.given_up_volumes.extend([kept, lost]);
    });
    cluster.run_for(2000);
    assert_eq!(cluster.status(A).unwrap().volumes[..], [(kept, 2 * size)]);
}

#[test]
fn an_image_that_is_promoted_with_a_volume_that_was_given_up_keeps_it_until_it_is_deleted() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..8, 1);
    cluster.stop(A);
    cluster.await_members(&[B]);
    cluster.stop(B);
    cluster.restart(A);
    cluster.change_layout(|layout| layout.given_up_volumes.push(layout.volumes.remove(0).id));
    cluster.run_for(2000);
    cluster.promote(Site::A);
    cluster.await_members(&[A]);
    cluster.run_for(2000);
    assert!(cluster.holds(A, 0..8, 1));

    cluster.change_layout(|layout| layout.deleted_volumes.append(&mut layout.given_up_volumes));
    cluster.run_until("it is deleted", |it| it.status(A).unwrap().volumes.is_empty());
}

/// The image that is promoted is from before the volume was created, so its shard does not start again.
fn survivor_returns_after(change: impl FnOnce(&mut Layout)) -> Cluster {
    let mut cluster = Cluster::without_volumes();
    cluster.stop(B);
    cluster.await_members(&[A]);
    cluster.create_volume();
    cluster.write(Site::A, 0..8, 1);
    cluster.stop(A);
    cluster.change_layout(change);
    cluster.restart(B);
    cluster.run_for(3000);
    cluster.promote(Site::B);
    cluster.await_members(&[B]);
    cluster.run_for(2000);

    cluster.restart(A);
    cluster.await_members(&[A, B]);
    cluster
}

#[test]
fn a_survivor_saves_a_volume_that_was_given_up_and_that_the_promoted_image_lacks() {
    let cluster = survivor_returns_after(|it| it.given_up_volumes.push(it.volumes.remove(0).id));
    assert_eq!(cluster.diverged(A), Vec::from_iter((0..8).map(|sector| (sector, Some(1)))));
}

#[test]
fn a_survivor_does_not_save_a_volume_that_was_deleted() {
    let cluster = survivor_returns_after(|it| it.deleted_volumes.push(it.volumes.remove(0).id));
    assert_eq!(cluster.diverged(A), []);
}

/// Node a has been left out by a promotion, and alone has the volume's last sector, which is returned.
fn diverged_in_a_short_last_block() -> (Cluster, u64) {
    let mut cluster = Cluster::in_sync();
    let last = cluster.status(A).unwrap().volumes[0].1 / SECTOR;
    cluster.change_layout(|layout| layout.volumes[0].size += SECTOR);
    cluster.run_for(2000);
    cluster.stop(B);
    cluster.await_members(&[A]);
    cluster.write(Site::A, last..last + 1, 1);
    cluster.stop(A);
    cluster.restart(B);
    cluster.run_for(3000);
    cluster.promote(Site::B);
    cluster.await_members(&[B]);
    (cluster, last)
}

#[test]
fn a_survivor_saves_nothing_beyond_a_volume_that_ends_within_a_block() {
    let (mut cluster, last) = diverged_in_a_short_last_block();
    cluster.restart(A);
    cluster.await_members(&[A, B]);
    assert_eq!(cluster.diverged(A), [(last, Some(1))]);
    assert_eq!(cluster.diverged_end(A), (last + 1) * SECTOR);
}

#[test]
fn nor_does_it_if_it_can_read_that_block_only_later() {
    let (mut cluster, last) = diverged_in_a_short_last_block();
    cluster.rot_block(A, last);
    cluster.fail_reads(A, last..last + 8);
    cluster.restart(A);
    cluster.await_members(&[A, B]);
    cluster.mend_kept(A, last..last + 8, 0);
    cluster.mend_kept(A, last..last + 1, 1);
    cluster.run_until("the block is released", |it| it.kept_sectors(A) == 0);
    assert_eq!(cluster.diverged(A), [(last, Some(1))]);
    assert_eq!(cluster.diverged_end(A), (last + 1) * SECTOR);
}
