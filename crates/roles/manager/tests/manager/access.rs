//! Each caller may do what its certificate allows, and no more.

use std::sync::mpsc;
use std::time::Duration;

use twinsite_api::admin::{Access, Client, Error, GroupOptions};
use twinsite_api::sync::{
    self, Directory, DiskUse, DivergedStatus, LaneStatus, NodeOrder, NodeStatus,
};
use twinsite_identity::{Authority, Role};
use twinsite_protocol::types::ids::{GatewayId, GroupKey, NodeId, Site, WitnessId};
use twinsite_protocol::types::status::ReplicaStatus;

use crate::deployment::*;

#[test]
fn only_an_admin_of_this_cluster_administers() {
    let lab = Deployment::with_volume(GroupOptions::default());
    let gateway = Role::Gateway(Site::A, GatewayId(0));
    let witness = Role::Witness(WitnessId(0));
    for role in [Role::Node(Site::A, A0), gateway, witness, Role::Manager, Role::Host] {
        assert_refused(lab.client_as(role).delete_volume(&name("v")), "may not administer");
        assert_refused(lab.client_as(role).roles(), "may not administer");
    }
    let foreign = issue(&Authority::generate().unwrap(), Role::Admin);
    for access in [Access::Credential(foreign), Access::Token("guess".into())] {
        let outcome = Client::new(&lab.settings.listen, access).delete_volume(&name("v"));
        assert!(matches!(outcome, Err(Error::Unreachable { .. })), "{outcome:?}");
    }
    assert_eq!(lab.client.volumes(None).unwrap().len(), 1);
}

#[test]
fn nobody_reports_or_takes_orders_as_another() {
    let lab = Deployment::with_volume(GroupOptions::default());
    let (id, (publish, published)) = (GatewayId(7), mpsc::channel());
    let follow = |role| {
        let publish = publish.clone();
        sync::gateway(
            &lab.contact(role),
            id,
            Directory::default(),
            Default::default(),
            move |_, _| {
                let _ = publish.send(role);
            },
            |_| {},
            || Some(Default::default()),
        )
    };
    let other = Role::Gateway(Site::A, GatewayId(8));
    let namesake = Role::Node(Site::A, NodeId(7));
    let _impostors = [other, namesake, Role::Admin, Role::Host].map(follow);
    let rightful = Role::Gateway(Site::A, id);
    let _rightful = follow(rightful);
    assert_eq!(published.recv_timeout(LONG), Ok(rightful));
    assert!(published.recv_timeout(Duration::from_secs(1)).is_err());
}

/// The node is in service and has a good certificate. It knows all that a viewer can find out.
#[test]
fn a_node_is_not_believed_about_a_group_that_it_has_no_placement_in() {
    let mut lab = Deployment::new(2);
    lab.create_group("g", GroupOptions::default()).unwrap();
    let in_force = lab.world().only_group().config.clone();
    let unplanned = (0..4).map(NodeId).find(|node| !in_force.has(*node)).unwrap();
    let mut forged = lab.world().node_status(in_force.members[0].node).remove(0);
    let (group, key) = (forged.group, GroupKey::default());
    forged.placement.node = unplanned;
    let mut config = in_force.clone();
    config.id.timeline.promotions = u32::MAX;
    config.members = [forged.placement].into_iter().collect();
    let forged = ReplicaStatus { key, config: Some(config), ..forged };
    let diverged =
        DivergedStatus { group, key, sets: Vec::new(), revision: 0, trouble: Some("lies".into()) };
    let disk = DiskUse { capacity_bytes: 77, ..DiskUse::default() };

    lab.nodes.remove(&unplanned);
    let (before, (apply_orders, orders)) = (lab.group(), mpsc::channel());
    let status = move || {
        let (copies, diverged) = (vec![forged.clone()].into(), vec![diverged.clone()]);
        Some(NodeStatus {
            lanes: vec![LaneStatus {
                copies,
                diverged,
                traffic: Default::default(),
                usage: Default::default(),
            }],
            disk: Some(disk),
        })
    };
    let contact = lab.contact(Role::Node(Site::BOTH[unplanned.0 as usize % 2], unplanned));
    let _liar = sync::node(&contact, unplanned, status, move |_, it| drop(apply_orders.send(it)));
    eventually(true, || {
        lab.client.nodes().unwrap().nodes.iter().any(|node| node.capacity_bytes == Some(77))
    });

    lab.create_volume("v", MIB).unwrap();
    let after = lab.group();
    assert_eq!((after.state, after.copies, after.warnings), (before.state, before.copies, vec![]));
    assert!(!orders.try_iter().flatten().any(|order| matches!(order, NodeOrder::Layout(_))));
}
