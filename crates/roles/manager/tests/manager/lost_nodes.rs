//! When the silent nodes of a site count as lost, and what the operator is told until then.

use twinsite_api::admin::{GroupOptions, Liveness};
use twinsite_protocol::types::ids::NodeId;

use crate::deployment::*;

fn lost(lab: &Deployment) -> usize {
    lab.client.nodes().unwrap().nodes.iter().filter(|it| it.presence == Liveness::Lost).count()
}

#[test]
fn nodes_that_were_lost_one_by_one_are_no_lost_site_to_the_next_manager() {
    let mut lab = Deployment::new(3);
    lab.settings.repair_after_seconds = Some(1);
    lab.restart_manager(LONG);
    for (count, node) in [(1, NodeId(0)), (2, NodeId(2))] {
        lab.nodes.remove(&node);
        eventually(count, || lost(&lab));
    }
    eventually(true, || {
        let backup =
            serde_json::from_slice::<serde_json::Value>(&lab.client.back_up_catalog().unwrap());
        backup.unwrap().to_string().contains(r#""lost_nodes":[0,2]"#)
    });
    lab.restart_manager(LONG);
    eventually(2, || lost(&lab));
}

#[test]
fn status_says_that_nothing_is_rebuilt_while_most_of_a_site_is_silent() {
    let mut lab = Deployment::new(3);
    lab.create_group("g", GroupOptions::default()).unwrap();
    let member = lab.world().only_group().config.members[0].node;
    lab.manager = None;
    let silent = [member, NodeId((member.0 + 2) % 6)];
    lab.nodes.retain(|node, _| !silent.contains(node));
    lab.settings.repair_after_seconds = Some(1);
    lab.restart_manager(LONG);
    let says_so = |lab: &Deployment| lab.group().warnings.concat().contains("is not rebuilt");
    eventually(true, || says_so(&lab));
    assert_eq!(lost(&lab), 0);
    lab.start_node(silent[1]);
    eventually(false, || says_so(&lab));
}
