//! A group that resumes only by hand, while site b is out for maintenance and its hosts are forwarded.

use twinsite_protocol::gateway::Command;
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::extent::Extent;
use twinsite_protocol::types::ids::{NodeId, Site};
use twinsite_protocol::types::layout::Resume;

use crate::cluster::{A, B, Cluster};

fn under_maintenance(at_a: &[NodeId]) -> Cluster {
    let (mut cluster, all) = (Cluster::in_sync(), [at_a, &[B]].concat());
    cluster.change_layout(|layout| layout.resume = Resume::Manual { acknowledged: [0; 2] });
    cluster.place(&all, &[]);
    cluster.await_members(&all);
    cluster.tell(B, NodeInput::Shutdown);
    cluster.await_members(at_a);
    cluster.stop(B);
    cluster.write(Site::B, 0..8, 1);
    cluster
}

fn is_served(cluster: &mut Cluster, site: Site) -> bool {
    let tag = cluster.request(site, Command::Read(Extent::of_blocks(0..1)));
    cluster.run_until("the read is answered", |it| it.outcome(tag).is_some());
    cluster.outcome(tag) == Some(true)
}

#[test]
fn a_witness_whose_disk_has_hung_starts_no_hold() {
    let mut cluster = under_maintenance(&[A]);
    cluster.witness_disk_hangs = true;
    cluster.run_for(10_000);
    assert!(is_served(&mut cluster, Site::A));
    cluster.cut_link();
    cluster.run_for(3000);
    assert!(is_served(&mut cluster, Site::A));
}
