//! The nodes hold groups and volumes that the catalog has forgotten.

use std::time::Duration;

use twinsite_api::admin::{
    Adopt, GroupOptions, GroupState, GroupView, Import, ImportRow, Restored,
};
use twinsite_identity::Role;
use twinsite_manager::COMMAND_TIMEOUT;
use twinsite_protocol::types::fence::Access;
use twinsite_protocol::types::ids::{NodeId, Site};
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
    assert!(lab.client.status().unwrap().catalog_is_incomplete);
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
            prefer_site: Site::A.into(),
            access: Access::Auto,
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

    assert_eq!(
        lab.client.adopt_unlisted().unwrap(),
        Restored { groups: 0, volumes: 1, stopped_groups: 0 }
    );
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

    assert_eq!(
        lab.client.adopt_unlisted().unwrap(),
        Restored { groups: 1, volumes: 1, stopped_groups: 0 }
    );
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

/// Returns a deployment whose catalog lacks volume `later` of group `unheard`. The manager hears
/// the nodes of group `g`, but not the two nodes of `unheard`, which are also returned.
fn with_unheard_forgotten_volume(is_gateway_heard: bool) -> (Deployment, Vec<NodeId>) {
    let mut lab = Deployment::new(2);
    lab.create_group("unheard", GroupOptions::default()).unwrap();
    let nodes = Vec::from_iter(lab.world().only_group().config.members.iter().map(|it| it.node));
    lab.create_group("g", GroupOptions::default()).unwrap();
    let backup = lab.client.back_up_catalog().unwrap();
    lab.client.import(&import_of("unheard", "later", 2 * MIB)).unwrap();
    eventually(Some(2 * MIB), || lab.world().export("later"));
    lab.nodes.retain(|node, _| !nodes.contains(node));
    lab.gateway.take_if(|_| !is_gateway_heard);
    lab.lose_catalog(COMMAND_TIMEOUT);
    lab.client.restore_catalog(backup).unwrap();
    (lab, nodes)
}

fn import_of(group: &str, volume: &str, size_bytes: u64) -> Import {
    let row = ImportRow {
        group: name(group),
        volume: name(volume),
        size_bytes,
        prefer_site: Site::A.into(),
        access: Access::Auto,
    };
    Import { rows: vec![row], options: GroupOptions::default() }
}

#[test]
fn a_name_that_a_gateway_has_is_not_given_out_while_its_nodes_are_unheard() {
    let (lab, _) = with_unheard_forgotten_volume(true);
    assert_refused(lab.create_volume("later", MIB), "a gateway serves another volume");
    assert_refused(lab.client.import(&import_of("g", "later", MIB)), "a gateway serves");
    assert_refused(lab.create_volume("fresh", MIB), "has not reported");
    assert_eq!(lab.world().export("later"), Some(2 * MIB));
}

#[test]
fn no_name_is_given_out_until_a_gateway_or_every_node_has_been_heard() {
    let (mut lab, nodes) = with_unheard_forgotten_volume(false);
    assert_refused(lab.create_volume("later", MIB), "no gateway has reported");

    // The volume turns out to have been deleted while the gateway was away, so its name is free.
    lab.world().groups.values_mut().for_each(|group| group.volumes.clear());
    for layout in lab.world().layouts.values_mut().flat_map(|layouts| layouts.values_mut()) {
        layout.volumes.clear();
    }
    nodes.into_iter().for_each(|node| lab.start_node(node));
    lab.start_gateway();
    lab.await_roles();
    lab.create_volume("later", MIB).unwrap();
    eventually(Some(MIB), || lab.world().export("later"));
}

#[test]
fn the_name_of_a_volume_that_was_adopted_under_its_id_is_not_given_out() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.gateway = None;
    lab.lose_catalog(COMMAND_TIMEOUT);
    lab.client.adopt_unlisted().unwrap();
    let again = import_of("g", "v", 2 * MIB);
    assert_refused(lab.client.import(&again), "no gateway has reported");
    lab.start_gateway();
    lab.await_roles();
    assert_refused(lab.client.import(&again), "a gateway serves another volume");

    // Deleting the volume frees every name that it has.
    let stand_in = name(&volume_names(&lab).remove(0));
    eventually(false, || lab.client.volume(&stand_in).unwrap().pending);
    lab.client.delete_volume(&stand_in).unwrap();
    lab.client.import(&again).unwrap();
}

#[test]
fn a_gateway_that_never_knew_an_adopted_volume_does_not_show_that_its_name_is_unused() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.gateway = None;
    lab.lose_catalog(SHORT);
    lab.world().directory = Default::default();
    lab.start_gateway();
    lab.await_roles();
    lab.client.adopt_unlisted().unwrap();
    let again = import_of("g", "v", 2 * MIB);
    assert_refused(lab.client.import(&again), "knows the former name");
    // The gateway now has the volume too, but only under its id.
    lab.restart_manager(SHORT);
    assert_refused(lab.client.import(&again), "knows the former name");

    lab.client.adopt(Adopt { give_up_names: true, ..Adopt::default() }).unwrap();
    lab.restart_manager(COMMAND_TIMEOUT);
    lab.client.import(&again).unwrap();
}

#[test]
fn a_volume_that_is_first_reported_during_an_adoption_gets_its_name() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.nodes.clear();
    lab.lose_catalog(COMMAND_TIMEOUT);
    let client = lab.client_as(Role::Admin);
    lab.client.status().unwrap();
    std::thread::scope(|scope| {
        // The first adoption waits for gateways until the manager has run for three seconds. On a
        // busy machine it may end before the nodes report, and the second one then does its work.
        scope.spawn(|| drop(client.adopt_unlisted()));
        (0..20).for_each(|_| drop(lab.client.status()));
        [A0, B0].into_iter().for_each(|node| lab.start_node(node));
        lab.await_roles();
    });
    lab.client.adopt_unlisted().unwrap();
    assert_eq!(volume_names(&lab), ["v"]);
}

#[test]
fn a_manager_that_cannot_know_what_a_node_holds_does_not_let_it_go() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    (lab.nodes, lab.witness) = Default::default();
    lab.lose_catalog(SHORT);
    assert_refused(lab.client.check_node(&name("a-node-0")), "cannot know what a-node-0 holds");
    assert_refused(lab.client.remove_node(&name("a-node-0")), "cannot know what a-node-0 holds");
}

#[test]
fn a_name_that_only_unheard_nodes_and_gateways_know_is_not_given_out() {
    let (mut lab, nodes) = with_unheard_forgotten_volume(false);
    // The gateway that reports is one that never learned the name.
    lab.world().directory = Default::default();
    lab.start_gateway();
    lab.await_roles();
    assert_refused(lab.create_volume("later", MIB), "has not reported");

    lab.start_node(nodes[0]);
    lab.await_roles();
    assert_refused(lab.create_volume("later", MIB), "catalog is out of date");
}

#[test]
fn a_copy_that_is_behind_does_not_show_that_a_name_is_unused() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.arbitrate(&[Site::A], Rule::Preference);
    lab.nodes.remove(&A0);
    lab.restart_manager(SHORT);
    assert_refused(lab.client.import(&import_of("g", "w", MIB)), "a-node-0 has not reported");

    // One that serves does, so a site may be down.
    lab.arbitrate(&[Site::B], Rule::Preference);
    lab.restart_manager(COMMAND_TIMEOUT);
    lab.create_volume("w", MIB).unwrap();
}

/// Every process that the manager hears is as it would be if the name had never been used.
#[test]
#[should_panic(expected = "but got Ok(())")]
fn known_issue_a_name_is_given_out_if_the_catalog_has_forgotten_its_unheard_nodes_too() {
    let mut lab = Deployment::new(2);
    lab.create_group("unheard", GroupOptions::default()).unwrap();
    let nodes = Vec::from_iter(lab.world().only_group().config.members.iter().map(|it| it.node));
    lab.client.import(&import_of("unheard", "later", 2 * MIB)).unwrap();
    lab.nodes.retain(|node, _| !nodes.contains(node));
    lab.settings.nodes.retain(|node| !nodes.contains(&node.id));
    (lab.gateway, lab.witness) = (None, None);
    *lab.world() = Default::default();
    lab.lose_catalog(COMMAND_TIMEOUT);
    lab.start_witness();
    lab.start_gateway();
    lab.await_roles();
    lab.create_group("g", GroupOptions::default()).unwrap();
    assert_refused(lab.create_volume("later", MIB), "");
}

#[test]
fn a_manager_that_has_heard_nobody_does_not_say_that_all_is_in_sync() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.arbitrate(&[Site::A], Rule::Preference);
    lab.nodes.clear();
    lab.witness = None;
    lab.lose_catalog(SHORT);
    assert_refused(lab.client.wait_in_sync(Duration::ZERO), "has not reported");
}

#[test]
fn a_backup_tells_an_old_catalog_of_a_split_that_nobody_else_remembers() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let older = lab.client.back_up_catalog().unwrap();
    lab.nodes.remove(&B0);
    lab.arbitrate(&[Site::A], Rule::Silence);
    lab.world().only_group().at_risk = Exposure { writes: 200, bytes: MIB };
    let backup = || lab.client.back_up_catalog().unwrap();
    eventually(true, || {
        String::from_utf8(backup())
            .unwrap()
            .replace(char::is_whitespace, "")
            .contains(r#""writes":200"#)
    });
    let newer = backup();

    lab.nodes.clear();
    lab.witness = None;
    lab.lose_catalog(SHORT);
    for backup in [older.clone(), newer, older] {
        lab.client.restore_catalog(backup).unwrap();
    }
    assert_eq!(lab.group().at_risk.map(|it| it.writes), Some(200));
}

/// Site a runs group `g` alone. Both its nodes stop, and the witness and the catalog are then lost.
/// Returns those two nodes too, with site a's first.
fn with_a_rebuilt_third_site() -> (Deployment, [NodeId; 2]) {
    let mut lab = Deployment::new(2);
    lab.create_group("g", GroupOptions::default()).unwrap();
    lab.create_volume("v", MIB).unwrap();
    eventually(Some(MIB), || lab.world().export("v"));
    let members = lab.world().only_group().config.members.clone();
    let nodes = Site::BOTH.map(|site| members.iter().find(|it| it.site == site).unwrap().node);
    lab.arbitrate(&[Site::A], Rule::Silence);
    lab.nodes.retain(|node, _| !nodes.contains(node));
    (lab.witness, lab.gateway) = (None, None);
    lab.lose_catalog(SHORT);
    lab.world().layouts.clear();
    lab.world().groups.clear();
    lab.start_witness();
    lab.await_roles();
    (lab, nodes)
}

fn expect_to_be_kept_and_awaited(lab: &Deployment, survivor: NodeId) {
    let node = name(&format!("a-node-{}", survivor.0 / 2));
    assert_refused(lab.client.wait_in_sync(Duration::ZERO), "has not reported");
    assert_refused(lab.client.check_node(&node), "cannot know what");
    assert_refused(lab.client.remove_node(&node), "cannot know what");
}

#[test]
fn an_empty_witness_does_not_show_that_an_unheard_node_holds_nothing() {
    let (lab, [survivor, _]) = with_a_rebuilt_third_site();
    expect_to_be_kept_and_awaited(&lab, survivor);
}

#[test]
fn an_unheard_node_is_kept_if_only_a_gateway_remembers_its_group() {
    let (mut lab, [survivor, emptied]) = with_a_rebuilt_third_site();
    lab.start_gateway();
    lab.await_roles();
    let is_named = |error: String| error.contains("a gateway serves another volume");
    eventually(Err(true), || lab.create_volume("v", MIB).map_err(|it| is_named(it.to_string())));
    lab.start_node(emptied);
    lab.await_roles();
    expect_to_be_kept_and_awaited(&lab, survivor);
}

/// Every process that the manager hears is as it would be if the group had never existed.
#[test]
fn an_unheard_node_is_kept_even_if_all_that_are_heard_have_forgotten_its_group() {
    let (mut lab, [survivor, emptied]) = with_a_rebuilt_third_site();
    lab.start_node(emptied);
    lab.await_roles();
    let node = name(&format!("a-node-{}", survivor.0 / 2));
    assert!(lab.client.check_node(&node).is_err(), "the node is kept");
}

#[test]
fn the_last_image_is_kept_after_the_restore_of_a_backup_from_before_its_move() {
    let mut lab = Deployment::new(2);
    lab.create_group("g", GroupOptions::default()).unwrap();
    lab.create_volume("v", MIB).unwrap();
    let backup = lab.client.back_up_catalog().unwrap();
    let moved_to = NodeId(lab.world().only_group().config.members[1].node.0 ^ 2);
    lab.nodes.remove(&moved_to);
    lab.manager = None;
    {
        // Site b's copy moves and drops out, and the survivor's disk is lost.
        let mut world = lab.world();
        world.only_group().config.members[1].node = moved_to;
        world.arbitrate(&[Site::A], Rule::Silence);
        world.layouts.clear();
    }
    lab.lose_catalog(SHORT);
    lab.client.restore_catalog(backup).unwrap();
    lab.await_roles();
    let node = name(&format!("b-node-{}", moved_to.0 / 2));
    assert_refused(lab.client.check_node(&node), "may have the only");
    assert_refused(lab.client.remove_node(&node), "may have the only");
    assert_refused(lab.client.delete_group(&name("g")), "still has 1 volume");
}

#[test]
fn a_group_is_not_held_nowhere_while_a_node_that_it_may_have_moved_to_is_unheard() {
    let mut lab = Deployment::new(2);
    lab.create_group("g", GroupOptions::default()).unwrap();
    lab.create_volume("v", MIB).unwrap();
    let moved_to = NodeId(lab.world().only_group().config.members[1].node.0 ^ 2);
    lab.nodes.remove(&moved_to);
    lab.manager = None;
    // The catalog and the witness are from before the move, and the other disks are lost.
    lab.world().blank.extend((0..4).map(NodeId));
    lab.world().only_group().volumes.clear();
    lab.restart_manager(SHORT);
    assert_refused(lab.client.delete_group(&name("g")), "still has 1 volume");

    lab.start_node(moved_to);
    eventually(true, || lab.client.delete_group(&name("g")).is_ok());
}

#[test]
fn an_unheard_node_is_kept_while_no_witness_has_been_heard() {
    let (mut lab, [survivor, emptied]) = with_a_rebuilt_third_site();
    let sibling = NodeId(survivor.0 ^ 2);
    lab.witness = None;
    lab.nodes.remove(&sibling);
    lab.restart_manager(SHORT);
    lab.start_node(emptied);
    lab.await_roles();
    let node = name(&format!("a-node-{}", survivor.0 / 2));
    assert_refused(lab.client.check_node(&node), "cannot know what");
}
