//! Saved data goes only into sectors that every member has lost, and never over a host's write.

use std::ops::Range;

use twinsite_protocol::node::{NodeInput, WriteBack, WriteBackRefused};
use twinsite_protocol::types::extent::{Content, Extent, Piece, SECTOR};
use twinsite_protocol::types::ids::{NodeId, Site, VolumeId};

use crate::cluster::{A, B, Cluster};

fn extent(sectors: Range<u64>) -> Extent {
    Extent { offset: sectors.start * SECTOR, len: (sectors.end - sectors.start) * SECTOR }
}

/// Orders `node` to make `sectors` readable, if need be with sectors that are full of `value`.
fn order(cluster: &mut Cluster, node: NodeId, sectors: Range<u64>, value: Option<u8>) {
    let Extent { offset, len } = extent(sectors.clone());
    let piece = |value| Piece { offset, content: Content::Data(vec![value; len as usize].into()) };
    let (extents, saved) = (vec![extent(sectors)], Vec::from_iter(value.map(piece)));
    let order = WriteBack { id: node.0, volume: VolumeId(1), extents, saved };
    cluster.tell(node, NodeInput::WriteBack(cluster.status(node).unwrap().group, order));
}

fn answer(cluster: &mut Cluster) -> Result<Vec<Extent>, WriteBackRefused> {
    cluster.run_until("the order is answered", |it| !it.written_back.is_empty());
    cluster.written_back.remove(0)
}

/// Writes back as the manager does, and expects that to leave nothing lost.
pub(crate) fn write_back(
    cluster: &mut Cluster,
    members: [NodeId; 2],
    sectors: Range<u64>,
    value: u8,
) {
    for (node, value) in members.into_iter().zip([Some(value), None]) {
        order(cluster, node, sectors.clone(), value);
        assert_eq!(answer(cluster), Ok(Vec::new()));
    }
    cluster.run_for(100);
    members.iter().for_each(|it| assert_eq!(cluster.status(*it).unwrap().lost_blocks, 0));
}

/// Both members have lost sectors 8 to 16, and node a also the next eight.
fn with_a_lost_block() -> Cluster {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..32, 1);
    cluster.run_for(100);
    cluster.rot(A, 8..24);
    cluster.rot(B, 8..16);
    cluster
}

#[test]
fn only_the_sectors_that_no_member_has_get_saved_data() {
    let mut cluster = with_a_lost_block();
    order(&mut cluster, A, 0..4096, None);
    assert_eq!(answer(&mut cluster), Ok(vec![extent(8..16)]));
    for value in [7, 8] {
        write_back(&mut cluster, [A, B], 0..4096, value);
        for node in [A, B] {
            assert!(cluster.holds(node, 8..16, 7));
            assert!(cluster.holds(node, 0..8, 1) && cluster.holds(node, 16..32, 1));
        }
    }
}

#[test]
fn a_write_that_races_with_a_write_back_wins_whenever_it_comes() {
    for (site, steps) in Site::BOTH.into_iter().flat_map(|site| (0..24).map(move |it| (site, it))) {
        let mut cluster = with_a_lost_block();
        [A, B].into_iter().for_each(|node| cluster.delay_queries(node, 50));
        order(&mut cluster, A, 8..16, Some(7));
        cluster.run_for(10 * steps);
        cluster.write(site, 10..12, 2);
        assert_eq!(answer(&mut cluster), Ok(Vec::new()));
        write_back(&mut cluster, [B, A], 8..16, 9);
        for node in [A, B] {
            assert!(cluster.holds(node, 10..12, 2), "{site} {steps}");
            assert!(
                cluster.holds(node, 8..10, 7) && cluster.holds(node, 12..16, 7),
                "{site} {steps}"
            );
        }
    }
}

#[test]
fn nothing_is_written_back_while_a_copy_is_away() {
    let mut cluster = with_a_lost_block();
    cluster.stop(B);
    order(&mut cluster, A, 16..24, Some(7));
    assert_eq!(answer(&mut cluster), Err(WriteBackRefused::NoView));
    cluster.await_members(&[A]);
    order(&mut cluster, A, 16..24, Some(7));
    assert_eq!(answer(&mut cluster), Err(WriteBackRefused::CopyAway));
    cluster.restart(B);
    cluster.await_whole(&[A, B]);
    write_back(&mut cluster, [A, B], 16..24, 7);
    assert!(cluster.holds(A, 16..24, 1));
}
