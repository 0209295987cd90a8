//! Where copies may lie while only some nodes encrypt, and what the manager knows of that.

use twinsite_api::admin::GroupOptions;
use twinsite_protocol::types::ids::{NodeId, Site};
use twinsite_protocol::types::status::Rule;

use crate::deployment::*;

const A2: NodeId = NodeId(4);

fn restart_encrypting(lab: &mut Deployment, node: NodeId) {
    lab.nodes.remove(&node);
    lab.encrypting.insert(node);
    lab.start_node(node);
    eventually(lab.encrypting.len(), || lab.client.status().unwrap().encrypted_nodes.len());
}

fn nodes_at_a(lab: &Deployment) -> Vec<NodeId> {
    let members = lab.world().only_group().config.members.clone();
    members.iter().filter(|it| it.site == Site::A).map(|it| it.node).collect()
}

#[test]
fn no_new_or_encrypted_copy_goes_to_a_plain_node_beside_one_that_encrypts() {
    let mut lab = Deployment::new(3);
    restart_encrypting(&mut lab, A2);
    let two = GroupOptions { copies_per_site: 2, ..GroupOptions::default() };
    assert_refused(lab.create_group("g", two), "nodes that encrypt");
    lab.create_group("g", GroupOptions::default()).unwrap();
    assert_eq!(nodes_at_a(&lab), [A2]);
    assert_refused(lab.client.drain_node(&name("a-node-2")), "that encrypt");

    lab.settings.repair_after_seconds = Some(1);
    lab.nodes.remove(&A2);
    lab.restart_manager(LONG);
    assert!(lab.group().encrypted);
    lab.arbitrate(&[Site::B], Rule::Silence);
    eventually(true, || lab.group().warnings.concat().contains("on a-node-2 is encrypted"));
    let holders = |lab: &Deployment| {
        let nodes = lab.client.nodes().unwrap().nodes.into_iter();
        Vec::from_iter(nodes.filter(|it| it.site == Site::A && it.copies > 0).map(|it| it.id))
    };
    assert_eq!(holders(&lab), [A2]);
    lab.nodes.remove(&NodeId(2));
    lab.encrypting.insert(NodeId(2));
    lab.start_node(NodeId(2));
    eventually(vec![NodeId(2)], || holders(&lab));
}

#[test]
fn a_silent_node_may_encrypt_unless_the_catalog_or_its_backup_says_otherwise() {
    let mut lab = Deployment::new(1);
    lab.create_group("g", GroupOptions::default()).unwrap();
    let early = lab.client.back_up_catalog().unwrap();
    restart_encrypting(&mut lab, A0);
    lab.create_volume("v", MIB).unwrap();
    let late = lab.client.back_up_catalog().unwrap();
    lab.nodes.remove(&A0);
    lab.lose_catalog(LONG);
    lab.client.restore_catalog(early).unwrap();
    assert!(lab.group().encryption_unknown_at.contains(&"a-node-0".to_owned()));
    lab.client.restore_catalog(late).unwrap();
    assert!(lab.group().encrypted);
}

#[test]
fn a_lost_node_of_which_nothing_is_known_leaves_no_plain_copy_of_an_encrypted_group() {
    let mut lab = Deployment::new(2);
    [A0, B0].into_iter().for_each(|node| restart_encrypting(&mut lab, node));
    lab.create_group("g", GroupOptions::default()).unwrap();
    lab.create_volume("v", MIB).unwrap();
    lab.settings.repair_after_seconds = Some(1);
    lab.nodes.remove(&A0);
    lab.arbitrate(&[Site::B], Rule::Silence);
    lab.lose_catalog(LONG);
    lab.await_roles();
    assert_eq!(lab.client.adopt_unlisted().unwrap().groups, 1);
    eventually(true, || {
        lab.client.status().unwrap().groups[0]
            .warnings
            .concat()
            .contains("on a-node-0 is encrypted")
    });
    let nodes = lab.client.nodes().unwrap().nodes.into_iter();
    assert_eq!(Vec::from_iter(nodes.filter(|it| it.copies > 0).map(|it| it.id)), [A0, B0]);
}
