//! A survivor whose witness gives it a lease, but saves nothing. The entries that cannot commit stay in
//! its memory and in each of its checkpoints, so they must be bounded.

use twinsite_protocol::log::{Entry, Write};
use twinsite_protocol::node::{NodeInput, Record, Step};
use twinsite_protocol::types::extent::{Content, Extent, Piece};
use twinsite_protocol::types::ids::{GatewayId, GroupId, Incarnation, ShardIndex, VolumeId};
use twinsite_protocol::types::layout::{Layout, VolumeSpec};
use twinsite_protocol::types::position::{Origin, RequestId};
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::wire::message::{Reply, Request};

use crate::cluster::{A0, A1, B0, B1, Cluster, NODES, STANDBY, WITNESS};

const MIB: usize = 1 << 20;
const WRITE_LEN: usize = 16 << 10;

/// Site a has so many groups to itself, each with one volume, and no witness can save.
fn stuck_survivor(groups: u64) -> Cluster {
    let mut cluster = Cluster::serving(1);
    let Record::Layout(_, first) = &cluster.disk(A0)[0] else { panic!("a layout comes first") };
    for group in 0..groups {
        let volume = VolumeSpec { id: VolumeId(group), shard: ShardIndex(0), size: MIB as u64 };
        let (group, volumes) = (GroupId(group.into()), vec![volume]);
        let layout = Layout { group, revision: 2, volumes, ..Layout::clone(first) };
        for node in NODES {
            cluster.tell(node, NodeInput::Layout(layout.clone().into()));
        }
    }
    cluster.run_for(1000);
    cluster.stop(B0);
    cluster.stop(B1);
    cluster.run_for(3000);
    cluster.hang_disk(WITNESS);
    cluster.hang_disk(STANDBY);
    cluster
}

/// Sends more small writes than a shard's window holds.
fn flood(cluster: &mut Cluster, group: u64) {
    let piece = Piece { offset: 0, content: Content::Data(vec![1; WRITE_LEN].into()) };
    let request = |id| {
        let (gateway, id, low_water) = (GatewayId(0), RequestId(id), RequestId(0));
        let origin = Origin {
            gateway,
            incarnation: Incarnation(1),
            id,
            low_water,
            fingerprint: Default::default(),
        };
        let (volume, token, piece) = (VolumeId(group), Default::default(), piece.clone());
        let write = Write { origin, volume, token, piece: piece.into(), first: true, place: None };
        Request::Write {
            write: write.into(),
            expires: Instant(1 << 50),
            mark: Instant(1 << 50),
            setbacks: Default::default(),
        }
    };
    cluster.send_requests(A0, GroupId(group.into()), (0..300).map(request).collect());
    cluster.run_for(100);
}

fn logged_mib(cluster: &Cluster) -> usize {
    let is_write = |it: &&Record| matches!(it, Record::Step(_, Step::Append(Entry::Write(_))));
    cluster.disk(A0).iter().filter(is_write).count() * WRITE_LEN / MIB
}

#[test]
fn the_writes_that_wait_for_recorders_are_bounded_for_the_whole_node() {
    let mut cluster = stuck_survivor(32);
    (0..32).for_each(|group| flood(&mut cluster, group));
    assert!((48..=68).contains(&logged_mib(&cluster)), "{} MiB", logged_mib(&cluster));
}

/// A reset of the connection to the sibling ends the views, and the entries that could not commit stay.
#[test]
fn the_writes_that_an_earlier_view_has_left_count_towards_that_bound() {
    let mut cluster = stuck_survivor(64);
    (0..32).for_each(|group| flood(&mut cluster, group));
    cluster.cut(&[A0], &[A1]);
    cluster.heal(&[A0], &[A1]);
    cluster.run_for(3000);
    (32..64).for_each(|group| flood(&mut cluster, group));
    assert!((48..=68).contains(&logged_mib(&cluster)), "{} MiB", logged_mib(&cluster));
}

/// Hosts keep reading a block whose write cannot commit, and each read is given up in time.
#[test]
fn reads_that_have_been_given_up_do_not_keep_others_out() {
    let mut cluster = stuck_survivor(2);
    flood(&mut cluster, 1);
    let read = Request::Read(VolumeId(1), Extent::of_blocks(0..1), <_>::default());
    cluster.send_requests(A0, GroupId(1), vec![read; 1 << 16]);
    (0..3).for_each(|_| cluster.run_for(10_000));
    cluster.replies.clear();
    cluster.send_requests(A0, GroupId(1), vec![Request::Describe(VolumeId(1))]);
    cluster.run_for(200);
    assert!(matches!(cluster.replies[..], [Reply::Done(_)]), "{:?}", cluster.replies.first());
}
