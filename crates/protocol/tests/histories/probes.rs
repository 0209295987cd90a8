//! The connections that the manager has an unused node try.

use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::types::time::LEASE;
use twinsite_protocol::types::version::Version;

use crate::cluster::{A, Cluster, SPARE_B};

/// The manager goes by what the unused node reports, and that may be either end.
#[test]
fn both_ends_of_a_probed_path_notice_its_cut_within_a_lease() {
    let mut cluster = Cluster::in_sync();
    let ends = [(A, SPARE_B), (SPARE_B, A)];
    ends.iter().for_each(|(node, _)| cluster.tell(*node, NodeInput::InForce(Version::NEWEST)));
    cluster.tell(A, NodeInput::Probe(vec![SPARE_B]));
    let reached = |cluster: &Cluster| ends.map(|(node, peer)| cluster.reports_path(node, peer));
    cluster.run_for(3000);
    assert_eq!(reached(&cluster), [true; 2]);

    cluster.cut(&[Peer::Node(A)], &[Peer::Node(SPARE_B)]);
    cluster.run_for(LEASE.as_millis() as u64 + 100);
    assert_eq!(reached(&cluster), [false; 2]);
}
