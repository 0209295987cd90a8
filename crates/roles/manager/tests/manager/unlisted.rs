//! The nodes hold groups and volumes that the catalog has forgotten.

use std::time::Duration;

use twinsite_api::admin::{GroupOptions, GroupState, GroupView, Import, ImportRow, Restored};
use twinsite_manager::COMMAND_TIMEOUT;
use twinsite_protocol::types::ids::Site;
use twinsite_protocol::types::status::{Exposure, Rule};

use crate::deployment::*;

fn only_group(lab: &Deployment) -> GroupView {
    eventually(1, || lab.client.status().unwrap().groups.len());
    lab.client.status().unwrap().groups.remove(0)
}

fn volume_names(lab: &Deployment) -> Vec<String> {
    lab.client.volumes(None).unwrap().iter().map(|it| it.name.to_string()).collect()
}

#[test]
fn a_forgotten_group_is_shown_with_its_writes_at_risk() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.lose_catalog(COMMAND_TIMEOUT);
    assert!(only_group(&lab).warnings[0].contains("the catalog does not list this group"));
    lab.client.wait_in_sync(LONG).unwrap();

    lab.arbitrate(&[Site::A], Rule::Preference);
    lab.world().only_group().at_risk = Exposure { writes: 200, bytes: MIB };
    eventually(Some(200), || only_group(&lab).at_risk.map(|it| it.writes));
    assert_refused(lab.client.wait_in_sync(Duration::ZERO), "not in sync");
    lab.nodes.remove(&A0);
    eventually(GroupState::Unavailable, || only_group(&lab).state);
    assert_eq!(only_group(&lab).at_risk.unwrap().writes, 200);
}

#[test]
fn the_nodes_of_a_forgotten_group_are_neither_drained_nor_removed() {
    let mut lab = Deployment::new(2);
    lab.create_group("g", GroupOptions::default()).unwrap();
    lab.create_volume("v", MIB).unwrap();
    let node = name(&lab.group().copies[0].node);
    lab.lose_catalog(COMMAND_TIMEOUT);
    assert_refused(lab.client.drain_node(&node), "catalog is out of date");
    assert_refused(lab.client.remove_node(&node), "still has copies of 1 group");
}

#[test]
fn an_incomplete_catalog_gives_out_no_name_and_no_backup() {
    for are_nodes_heard in [true, false] {
        let mut lab = Deployment::with_volume(GroupOptions::default());
        if !are_nodes_heard {
            lab.nodes.clear();
        }
        lab.lose_catalog(SHORT);
        let row = ImportRow {
            group: name("g"),
            volume: name("v"),
            size_bytes: MIB,
            prefer_site: Site::A,
        };
        let import = Import { rows: vec![row], options: GroupOptions::default() };
        assert_refused(lab.client.import(&import), "catalog is out of date");
        assert_refused(lab.create_volume("v", MIB), "catalog is out of date");
        assert_refused(lab.client.back_up_catalog(), "catalog is out of date");
    }
}

#[test]
fn a_forgotten_volume_of_a_listed_group_keeps_its_name_and_is_adopted() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let backup = lab.client.back_up_catalog().unwrap();
    lab.create_volume("later", 2 * MIB).unwrap();
    lab.lose_catalog(COMMAND_TIMEOUT);
    lab.client.restore_catalog(backup).unwrap();
    assert!(lab.group().warnings[0].contains("1 volume(s) that the catalog does not list"));
    assert_refused(lab.create_volume("later", MIB), "catalog is out of date");

    assert_eq!(lab.client.adopt_unlisted().unwrap(), Restored { groups: 0, volumes: 1 });
    assert_eq!(volume_names(&lab), ["later", "v"]);
    assert_refused(lab.create_volume("later", MIB), "already exists");
}

#[test]
fn with_no_backup_volumes_come_back_with_their_names_and_attachments() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.client.attach(&name("v"), &name("kept")).unwrap();
    lab.client.attach(&name("v"), &name("detached")).unwrap();
    let missed_the_detachment = lab.world().directory.clone();
    lab.client.detach(&name("v"), &name("detached")).unwrap();
    lab.gateway = None;
    lab.lose_catalog(COMMAND_TIMEOUT);
    lab.world().directory = missed_the_detachment;
    lab.start_gateway();
    lab.await_roles();

    assert_eq!(lab.client.adopt_unlisted().unwrap(), Restored { groups: 1, volumes: 1 });
    assert_eq!(lab.client.volume(&name("v")).unwrap().hosts, [name("kept")]);
    eventually(false, || lab.client.volume(&name("v")).unwrap().pending);
    lab.client.grow_volume(&name("v"), 2 * MIB).unwrap();
    eventually(Some(2 * MIB), || lab.world().export("v"));
    assert_eq!(only_group(&lab).warnings, [""; 0]);
    assert_eq!(lab.world().copies(), 2);
}

#[test]
fn a_volume_that_no_gateway_names_is_adopted_under_its_id_until_a_backup_turns_up() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let backup = lab.client.back_up_catalog().unwrap();
    lab.gateway = None;
    lab.lose_catalog(COMMAND_TIMEOUT);
    lab.client.adopt_unlisted().unwrap();
    let stand_in = volume_names(&lab).remove(0);
    assert!(stand_in.starts_with("volume-"));

    // A gateway that returns keeps the name that its hosts use, and follows the volume under it.
    lab.start_gateway();
    eventually(false, || lab.client.volume(&name(&stand_in)).unwrap().pending);
    lab.client.grow_volume(&name(&stand_in), 2 * MIB).unwrap();
    eventually(Some(2 * MIB), || lab.world().export("v"));

    lab.client.restore_catalog(backup).unwrap();
    assert_eq!((only_group(&lab).name, volume_names(&lab)), (name("g"), vec!["v".to_owned()]));
    lab.client.delete_volume(&name("v")).unwrap();
    eventually(0, || lab.world().directory.volumes.len());
}
