//! A lease lasts for as long as its holder's clock stands still, so no answer may rest on one alone.

use twinsite_protocol::gateway::Failure;
use twinsite_protocol::types::extent::{Content, Piece};
use twinsite_protocol::types::ids::{GatewayId, Incarnation, VolumeId};
use twinsite_protocol::types::log::{Origin, RequestId, Write};
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::wire::message::{Reply, Request};

use crate::cluster::{A0, A1, B0, B1, Cluster, STANDBY, WITNESS};
use crate::common::layout;

/// The others may have gone on, and have created or grown the volume.
#[test]
fn a_write_is_called_out_of_range_only_after_a_lease_check() {
    for is_cut_off in [false, true] {
        let mut cluster = Cluster::serving(1);
        if is_cut_off {
            cluster.cut(&[A0], &[A1, B0, B1, WITNESS, STANDBY]);
        }
        let origin = Origin {
            gateway: GatewayId(0),
            incarnation: Incarnation(1),
            id: RequestId(0),
            low_water: RequestId(0),
            fingerprint: Default::default(),
        };
        let piece = Piece { offset: 0, content: Content::Data(vec![1; 512].into()) };
        let write =
            Write { origin, volume: VolumeId(77), token: Default::default(), piece, first: true };
        let request = Request::Write { write, expires: Instant(1 << 50) };
        cluster.request(A0, layout().group, vec![request]);
        cluster.run_for(300);
        let is_refusal = |reply: &Reply| matches!(reply, Reply::Failed(Failure::OutOfRange));
        assert_eq!(cluster.replies.iter().any(is_refusal), !is_cut_off);
    }
}
