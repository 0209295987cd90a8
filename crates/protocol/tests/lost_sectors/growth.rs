//! A volume may end in the middle of a block, and then grow.

use twinsite_protocol::gateway::Command;
use twinsite_protocol::types::extent::{Extent, SECTOR};
use twinsite_protocol::types::ids::Site;

use crate::cluster::{A, B, Cluster};

/// No host could write the rest of the last block, so that is still lost when the volume grows over it.
#[test]
#[should_panic = "the new sector can be read"]
fn known_issue_a_volume_grows_over_the_lost_end_of_its_last_block() {
    let mut cluster = Cluster::in_sync();
    let mut last = 0;
    cluster.change_layout(|layout| {
        last = layout.volumes[0].size / SECTOR;
        layout.volumes[0].size += SECTOR;
    });
    cluster.run_for(1000);
    cluster.write(Site::A, last..last + 1, 1);
    [A, B].into_iter().for_each(|node| cluster.rot_block(node, last));
    cluster.write(Site::A, last..last + 1, 2);
    cluster.change_layout(|layout| layout.volumes[0].size += SECTOR);
    cluster.run_for(1000);
    let reads = [last, last + 1].map(|sector| {
        cluster.request(Site::A, Command::Read(Extent { offset: sector * SECTOR, len: SECTOR }))
    });
    cluster.run_until("both are answered", |it| reads.iter().all(|tag| it.outcome(*tag).is_some()));
    cluster.write(Site::A, last + 1..last + 2, 3);
    assert_eq!(cluster.outcome(reads[0]), Some(true));
    assert_eq!(cluster.outcome(reads[1]), Some(true), "the new sector can be read");
}
