//! A node that drops its replica, and is later given another, still knows which configurations have
//! been replaced.

use twinsite_protocol::node::{NodeInput, Record};
use twinsite_protocol::types::ids::{NodeId, Peer};
use twinsite_protocol::types::layout::{Layout, Placement};

use crate::cluster::{Cluster, WITNESS};
use crate::common::layout;

#[test]
fn a_witness_with_an_old_disk_does_not_go_back_to_a_replaced_configuration() {
    let [moved, stale] = layout().placements[..] else { unreachable!() };
    let target = Placement { node: NodeId(2), ..moved };
    let peer = |placement: Placement| Peer::Node(placement.node);
    let order = |cluster: &mut Cluster, revision, placements: &[_], vacating: &[_]| {
        let (placements, vacating) = (placements.to_vec(), vacating.to_vec());
        let layout = Layout { revision, placements, vacating, founded: true, ..layout() };
        for node in [moved, target] {
            cluster.tell(peer(node), NodeInput::Layout(layout.clone().into()));
        }
    };

    let mut cluster =
        Cluster::new(&Layout { placements: vec![moved, stale, target], ..layout() }, 1);
    for node in [moved, stale] {
        cluster.restart_on(peer(node), vec![Record::Layout(node.node, layout().into())]);
    }
    cluster.restart_on(peer(target), Vec::new());
    cluster.run_for(2000);
    let old_witness_disk = cluster.witness_disk(WITNESS);

    // Site a goes on alone, and its copy moves to another node.
    cluster.stop(peer(stale));
    cluster.run_until("site a goes on alone", |it| !it.newest_config().has(stale.node));
    order(&mut cluster, 2, &[target, stale], &[moved]);
    cluster.run_until("the copy has moved", |it| it.newest_config().members[..] == [target]);
    order(&mut cluster, 3, &[target, stale], &[]);
    cluster.run_until("the old copy is dropped", |it| {
        it.disk(peer(moved)).iter().any(|record| matches!(record, Record::DropReplica(_)))
    });
    let newest = cluster.newest_config();

    // The copy is to move back. The only member is out of reach, and the witness is rolled back.
    cluster.stop(WITNESS);
    cluster.cut(&[peer(target)], &[peer(moved), peer(stale), WITNESS]);
    order(&mut cluster, 4, &[moved, stale], &[target]);
    cluster.run_for(100);
    for node in [moved, stale] {
        cluster.restart_on(peer(node), cluster.disk(peer(node)));
    }
    cluster.run_for(1000);
    cluster.restart_witness(WITNESS, old_witness_disk);
    cluster.run_for(5000);
    assert_eq!(cluster.newest_config(), newest);
}
