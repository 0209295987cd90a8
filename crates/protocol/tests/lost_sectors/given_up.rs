//! A volume that was given up is kept by the copies that have it, and is never created again.

use twinsite_protocol::types::ids::{Site, VolumeId};
use twinsite_protocol::types::layout::VolumeSpec;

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
