//! A lease lasts for as long as its holder's clock stands still, so no answer may rest on one alone.

use twinsite_protocol::log::Write;
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::extent::{Content, Piece};
use twinsite_protocol::types::ids::{GatewayId, Incarnation, NodeId, Peer, ShardIndex, VolumeId};
use twinsite_protocol::types::layout::{Layout, VolumeSpec};
use twinsite_protocol::types::outcome::Failure;
use twinsite_protocol::types::position::{Origin, RequestId};
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::wire::message::{Reply, Request};

use crate::cluster::{A0, A1, B0, B1, Cluster, STANDBY, WITNESS};
use crate::common::layout;

fn write_to(volume: VolumeId) -> Request {
    let origin = Origin {
        gateway: GatewayId(0),
        incarnation: Incarnation(1),
        id: RequestId(0),
        low_water: RequestId(0),
        fingerprint: Default::default(),
    };
    let piece = Piece { offset: 0, content: Content::Data(vec![1; 512].into()) };
    let write = Write {
        origin,
        volume,
        token: Default::default(),
        piece: piece.into(),
        first: true,
        place: None,
    };
    Request::Write {
        write: write.into(),
        expires: Instant(1 << 50),
        mark: Instant(1 << 50),
        setbacks: Default::default(),
    }
}

/// The others may have gone on, and have created or grown the volume.
#[test]
fn a_write_is_called_out_of_range_only_after_a_lease_check() {
    for is_cut_off in [false, true] {
        let mut cluster = Cluster::serving(1);
        if is_cut_off {
            cluster.cut(&[A0], &[A1, B0, B1, WITNESS, STANDBY]);
        }
        cluster.send_requests(A0, layout().group, vec![write_to(VolumeId(77))]);
        cluster.run_for(300);
        let is_refusal = |reply: &Reply| matches!(reply, Reply::Failed(Failure::OutOfRange));
        assert_eq!(cluster.replies.iter().any(is_refusal), !is_cut_off);
    }
}

/// The others may have gone on without the node that lacks space.
#[test]
fn a_write_is_refused_for_lack_of_space_only_after_a_lease_check() {
    for is_cut_off in [false, true] {
        let volume = VolumeSpec { id: VolumeId(0), shard: ShardIndex(0), size: 4096 };
        let mut cluster = Cluster::new(&Layout { volumes: vec![volume], ..layout() }, 1);
        cluster.run_until("the volume exists", |it| {
            it.live_status(A0).is_some_and(|status| !status.volumes.is_empty())
        });
        cluster.tell(A0, NodeInput::NearlyFull(true));
        cluster.run_for(1000);
        if is_cut_off {
            cluster.cut(&[A0], &[Peer::Node(NodeId(1)), WITNESS]);
        }
        cluster.send_requests(A0, layout().group, vec![write_to(VolumeId(0))]);
        cluster.run_for(50);
        let is_refusal = |reply: &Reply| matches!(reply, Reply::Failed(Failure::NoSpace));
        assert_eq!(cluster.replies.iter().any(is_refusal), !is_cut_off);
    }
}
