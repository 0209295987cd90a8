//! Each caller may do what its certificate allows, and no more.

use std::sync::mpsc;
use std::time::Duration;

use twinsite_api::admin::{Access, Client, Error, GroupOptions};
use twinsite_api::sync::{self, Directory};
use twinsite_identity::{Authority, Role};
use twinsite_protocol::ids::{GatewayId, Site, WitnessId};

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
        sync::gateway(&lab.contact(role), id, Directory::default(), move |_| {
            let _ = publish.send(role);
        })
    };
    let other = Role::Gateway(Site::A, GatewayId(8));
    let namesake = Role::Node(Site::A, twinsite_protocol::ids::NodeId(7));
    let _impostors = [other, namesake, Role::Admin, Role::Host].map(follow);
    let rightful = Role::Gateway(Site::A, id);
    let _rightful = follow(rightful);
    assert_eq!(published.recv_timeout(LONG), Ok(rightful));
    assert!(published.recv_timeout(Duration::from_secs(1)).is_err());
}
