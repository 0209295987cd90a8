//! The catalog is lost, restored from a backup, or opened by a second manager.

use std::time::Instant;

use serde_json::{Value, json};
use twinsite_api::admin::{AddNode, AdminState, GroupOptions, GroupState, ResumeMode, SetGroup};
use twinsite_api::advice;
use twinsite_manager::{COMMAND_TIMEOUT, Server};
use twinsite_protocol::types::fence::FencePolicy;
use twinsite_protocol::types::ids::{NodeId, Site};
use twinsite_protocol::types::status::Rule;

use crate::deployment::*;

pub(crate) fn back_up(lab: &mut Deployment) -> Vec<u8> {
    lab.manager = None;
    let backup = std::fs::read(lab.catalog_file()).unwrap();
    lab.restart_manager(COMMAND_TIMEOUT);
    backup
}

pub(crate) fn restore(lab: &mut Deployment, backup: &[u8]) {
    lab.manager = None;
    std::fs::write(lab.catalog_file(), backup).unwrap();
    lab.restart_manager(COMMAND_TIMEOUT);
}

fn export(lab: &Deployment) -> Value {
    serde_json::from_slice(&lab.client.back_up_catalog().unwrap()).unwrap()
}

/// Restores a backup that may have been edited, with the checksum that a manager would have given it.
fn import(lab: &Deployment, backup: &Value) -> Result<(), twinsite_api::admin::Error> {
    let mut backup = backup.clone();
    backup.sort_all_objects();
    let checksum = twox_hash::XxHash3_64::oneshot(backup["records"].to_string().as_bytes());
    backup["checksum"] = json!(format!("{checksum:016x}"));
    lab.client.restore_catalog(backup.to_string().into_bytes()).map(drop)
}

fn group_in(backup: &mut Value) -> &mut Value {
    let records = backup["records"].as_array_mut().unwrap();
    records.iter_mut().find_map(|record| record.get_mut("group")).unwrap()
}

/// Stops the manager while it waits for a node to create group `g`, and returns its catalog.
fn crash_while_founding(lab: &mut Deployment) -> Vec<u8> {
    lab.world().blank.insert(B0);
    let manager = lab.manager.take();
    std::thread::scope(|scope| {
        let creation = scope.spawn(|| lab.create_group("g", GroupOptions::default()));
        eventually(2, || lab.world().copies());
        drop(manager);
        assert!(creation.join().unwrap().is_err());
    });
    lab.world().blank.clear();
    std::fs::read(lab.catalog_file()).unwrap()
}

#[test]
fn an_empty_catalog_deletes_nothing() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.manager = None;
    std::fs::remove_dir_all(&lab.settings.dir).unwrap();
    lab.restart_manager(COMMAND_TIMEOUT);
    assert_eq!(lab.client.volumes(None).unwrap(), []);

    lab.create_group("g", GroupOptions::default()).unwrap();
    lab.client.adopt_unlisted().unwrap();
    lab.create_volume("w", MIB).unwrap();
    assert_eq!(lab.world().copies(), 4);
    assert_eq!(lab.world().export("v"), Some(MIB));
}

#[test]
fn an_old_catalog_deletes_nothing_and_outranks_the_nodes() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let backup = back_up(&mut lab);
    lab.create_volume("later", MIB).unwrap();
    lab.client.grow_volume(&name("v"), 2 * MIB).unwrap();
    lab.manager = None;
    // As if the lost catalog had been kept by a clock far in the future.
    for layouts in lab.world().layouts.values_mut() {
        layouts.values_mut().for_each(|layout| layout.revision *= 2);
    }
    restore(&mut lab, &backup);

    lab.client
        .set_group(&name("g"), SetGroup { priority: Some(1), ..SetGroup::default() })
        .unwrap();
    assert_eq!(["v", "later"].map(|name| lab.world().export(name)), [Some(2 * MIB), Some(MIB)]);
    lab.purge_volume("v").unwrap();
    assert_refused(lab.client.delete_group(&name("g")), "catalog is out of date");
    assert_eq!(lab.world().only_group().volumes.len(), 1);
}

#[test]
fn an_old_catalog_does_not_give_a_name_back_to_a_deleted_volume() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let backup = back_up(&mut lab);
    lab.purge_volume("v").unwrap();
    lab.create_volume("v", 2 * MIB).unwrap();
    restore(&mut lab, &backup);

    eventually(0, || lab.client.volumes(None).unwrap().len());
    assert_eq!(lab.world().export("v"), Some(2 * MIB));
    lab.client.adopt_unlisted().unwrap();
    lab.create_volume("w", MIB).unwrap();
    eventually(Some(MIB), || lab.world().export("w"));
    assert_eq!(lab.world().export("v"), Some(2 * MIB));
}

#[test]
fn an_old_catalog_does_not_attach_a_detached_host_again() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.client.attach(&name("v"), &name("detached")).unwrap();
    let backup = back_up(&mut lab);
    lab.client.detach(&name("v"), &name("detached")).unwrap();
    lab.nodes.clear();
    restore(&mut lab, &backup);
    // Only the gateway remembers the detachment.
    lab.world()
        .layouts
        .values_mut()
        .flat_map(|it| it.values_mut())
        .for_each(|it| it.fences.clear());
    lab.world().only_group().fences.clear();
    lab.start_node(A0);
    lab.await_roles();

    // Once the gateway has this attachment, it has all that the old catalog says of the volume.
    lab.client.attach(&name("v"), &name("other")).unwrap();
    let hosts = || Vec::from_iter(lab.world().directory.volumes["v"].hosts.keys().cloned());
    eventually(true, || hosts().contains(&name("other")));
    assert_eq!(hosts(), [name("other")]);
}

#[test]
fn an_old_catalog_attaches_no_detached_host_at_a_gateway_that_never_heard() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.client.attach(&name("v"), &name("detached")).unwrap();
    lab.gateway = None;
    let backup = back_up(&mut lab);
    lab.client.detach(&name("v"), &name("detached")).unwrap();
    lab.nodes.clear();
    restore(&mut lab, &backup);
    lab.world().directory = Default::default();
    lab.start_gateway();
    lab.restart_manager(SHORT);

    assert_refused(lab.client.attach(&name("v"), &name("other")), "not yet in force");
    let hosts = |lab: &Deployment| {
        let world = lab.world();
        Vec::from_iter(world.directory.volumes.values().flat_map(|it| it.hosts.keys()).cloned())
    };
    assert!(hosts(&lab).is_empty());
    lab.start_node(A0);
    eventually(false, || hosts(&lab).is_empty());
    assert_eq!(hosts(&lab), [name("other")]);
}

#[test]
fn a_manager_that_has_heard_no_node_still_tells_the_gateways_of_a_detachment() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    for host in ["detached", "other"] {
        lab.client.attach(&name("v"), &name(host)).unwrap();
    }
    lab.nodes.clear();
    lab.restart_manager(SHORT);
    assert_refused(lab.client.detach(&name("v"), &name("detached")), "not yet in force");
    eventually(vec![name("other")], || {
        Vec::from_iter(lab.world().directory.volumes["v"].hosts.keys().cloned())
    });
}

#[test]
fn a_group_creation_cut_short_by_a_crash_is_cleared_up() {
    let mut lab = Deployment::new(1);
    crash_while_founding(&mut lab);
    lab.restart_manager(COMMAND_TIMEOUT);
    assert_eq!(lab.client.status().unwrap().groups, []);
    eventually(0, || lab.world().copies());
}

#[test]
fn a_catalog_older_than_a_group_creation_leaves_the_group_alone() {
    let mut lab = Deployment::new(1);
    let backup = crash_while_founding(&mut lab);
    // In the history that the backup has missed, the group's creation finished.
    let layout = lab.world().layouts.get_mut(&A0).unwrap().values_mut().next().map(|layout| {
        (layout.founded, layout.revision) = (true, layout.revision + 1);
        layout.clone()
    });
    restore(&mut lab, &backup);

    lab.create_group("g", GroupOptions::default()).unwrap();
    lab.create_volume("v", MIB).unwrap();
    assert_eq!(lab.world().copies(), 4);
    assert!(lab.world().layouts[&A0].values().any(|kept| Some(kept) == layout.as_ref()));
}

#[test]
fn a_catalog_older_than_a_group_creation_leaves_a_group_that_has_moved_alone() {
    let mut lab = Deployment::new(1);
    let backup = crash_while_founding(&mut lab);
    // In the history that the backup has missed, the group moved to nodes that are not heard now.
    lab.world().layouts.clear();
    restore(&mut lab, &backup);
    eventually(false, || export(&lab).to_string().contains("\"founded\":false"));
    assert!(!export(&lab).to_string().contains("tombstone"));
}

#[test]
fn nothing_is_changed_or_deleted_until_the_members_have_been_heard() {
    let mut lab = Deployment::new(1);
    lab.create_group("g", GroupOptions::default()).unwrap();
    let backup = export(&lab);
    lab.create_volume("later", MIB).unwrap();
    lab.nodes.clear();
    lab.lose_catalog(SHORT);
    import(&lab, &backup).unwrap();

    assert_refused(lab.client.delete_group(&name("g")), "nothing was changed");
    let change = SetGroup { priority: Some(1), ..SetGroup::default() };
    assert_refused(lab.client.set_group(&name("g"), change), "may be out of date");

    [A0, B0].into_iter().for_each(|node| lab.start_node(node));
    eventually(GroupState::InSync, || lab.group().state);
    assert_refused(lab.client.delete_group(&name("g")), "catalog is out of date");
    assert_eq!(lab.world().copies(), 2);
}

#[test]
fn a_restore_does_not_remove_a_node_that_has_been_added_again() {
    let mut lab = Deployment::new(2);
    let (node, id) = (name("a-node-1"), NodeId(2));
    lab.nodes.remove(&id);
    lab.client.remove_node(&node).unwrap();
    let backup = export(&lab);
    let request = AddNode { name: node, id, site: Site::A, rack: None, host: None };
    lab.client.add_node(&request).unwrap();
    lab.witness = None;
    lab.lose_catalog(COMMAND_TIMEOUT);
    import(&lab, &backup).unwrap();
    assert_eq!(lab.client.nodes().unwrap().nodes.len(), 4);
}

#[test]
fn a_command_waits_for_a_new_manager_to_hear_the_members() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.nodes.clear();
    lab.restart_manager(SHORT);
    // This refusal comes only from the wait for the group to serve.
    assert_refused(lab.create_volume("w", MIB), "group g is unavailable");
    assert_refused(lab.client.grow_volume(&name("v"), 2 * MIB), "group g is unavailable");

    let (began, change) = (Instant::now(), SetGroup { priority: Some(1), ..SetGroup::default() });
    assert_refused(lab.client.set_group(&name("g"), change), "may be out of date");
    assert!(began.elapsed() >= SHORT / 2);
}

#[test]
fn a_restored_group_that_no_node_holds_can_be_deleted_again() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let backup = export(&lab);
    lab.client.delete_volume(&name("v")).unwrap();
    lab.client.delete_group(&name("g")).unwrap();
    eventually(0, || lab.world().copies());
    lab.nodes.remove(&B0);
    lab.lose_catalog(COMMAND_TIMEOUT);
    import(&lab, &backup).unwrap();
    assert_refused(lab.client.delete_group(&name("g")), "still has 1 volume");

    lab.start_node(B0);
    lab.await_roles();
    lab.client.delete_group(&name("g")).unwrap();
    assert!(!export(&lab).to_string().contains("tombstone"));
    lab.create_group("g", GroupOptions::default()).unwrap();
    lab.create_volume("v", MIB).unwrap();
}

#[test]
fn a_group_whose_disks_are_all_empty_can_be_deleted() {
    let lab = Deployment::with_volume(GroupOptions::default());
    let is_said = || lab.group().warnings.iter().any(|it| it.contains("no node holds"));
    lab.world().blank.extend([A0, B0]);
    eventually(GroupState::Unavailable, || lab.group().state);
    assert!(!is_said());
    assert_refused(lab.client.delete_group(&name("g")), "still has 1 volume");

    lab.world().only_group().volumes.clear();
    eventually(true, is_said);
    lab.client.delete_group(&name("g")).unwrap();
    assert_eq!(lab.client.status().unwrap().groups, []);
}

/// Changes all that can be changed after a backup, and has `go_back` return the catalog to it.
fn check_that_nothing_is_undone(go_back: impl FnOnce(&mut Deployment, &[u8], &Value)) {
    let mut lab =
        Deployment::with_volume(GroupOptions { resume: ResumeMode::Manual, ..Default::default() });
    lab.create_volume("gone", MIB).unwrap();
    let (file, backup) = (back_up(&mut lab), export(&lab));
    lab.client.grow_volume(&name("v"), 2 * MIB).unwrap();
    lab.client.delete_volume(&name("gone")).unwrap();
    lab.arbitrate(&[Site::A], Rule::Preference);
    lab.arbitrate(&Site::BOTH, Rule::Admission);
    eventually(vec![Site::B], || lab.group().held_sites);
    lab.client.resume(&name("g"), Site::B).unwrap();
    let config = &mut lab.world().only_group().config.clone();
    (config.prefer, config.id.epoch) = (Site::B, config.id.epoch + 1);
    lab.world().only_group().config = config.clone();
    let change = SetGroup {
        prefer: Some(Site::B.into()),
        copies_per_site: None,
        priority: Some(3),
        resync_paused: Some(true),
        scrub_period_seconds: Some(3600),
        reads: Some(twinsite_protocol::types::layout::Reads::Local),
    };
    lab.client.set_group(&name("g"), change).unwrap();
    let settings = |lab: &Deployment| lab.world().layouts[&A0].values().next().unwrap().settings();
    let before = settings(&lab);

    lab.gateway = None;
    go_back(&mut lab, &file, &backup);
    let volumes = || {
        let all = lab.client.volumes(None).unwrap().into_iter();
        Vec::from_iter(all.map(|volume| (volume.name, volume.size_bytes, volume.pending)))
    };
    eventually(vec![(name("v"), 2 * MIB, false)], volumes);
    lab.world().directory = Default::default();
    lab.start_gateway();
    lab.create_volume("w", MIB).unwrap();
    eventually([Some(2 * MIB), None], || ["v", "gone"].map(|name| lab.world().export(name)));
    assert_eq!(settings(&lab), before);
    assert_eq!(lab.group().held_sites, []);
}

#[test]
fn a_catalog_that_is_rolled_back_undoes_nothing() {
    check_that_nothing_is_undone(|lab, file, _| restore(lab, file));
}

#[test]
fn a_restore_undoes_nothing() {
    check_that_nothing_is_undone(|lab, _, backup| {
        lab.lose_catalog(COMMAND_TIMEOUT);
        import(lab, backup).unwrap();
    });
}

#[test]
fn a_backup_is_checked_before_anything_is_restored() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let backup = export(&lab);
    lab.lose_catalog(COMMAND_TIMEOUT);
    type Edit = fn(&mut Value);
    let edits: [(Edit, &str); 8] = [
        (|group| group["volumes"][0]["spec"]["size"] = json!(1u64 << 62), "cannot have"),
        (|group| group["volumes"][0]["spec"]["shard"] = json!(1), "does not exist"),
        (|group| group["volumes"][0]["committed"] = json!(2 * MIB), "larger than"),
        (|group| group["placements"][1]["site"] = json!("a"), "no copy in site b"),
        (|group| group["placements"][1]["node"] = json!(0), "more than one copy"),
        (|group| group["options"]["shards"] = json!(0), "numbers of shards"),
        (|group| group["revision"] = json!(u64::MAX), "out of range"),
        (
            |group| group["deleted_volumes"] = json!([[group["volumes"][0]["spec"]["id"], "v"]]),
            "both as wanted and as deleted",
        ),
    ];
    for (edit, describe_condition) in edits {
        let mut edited = backup.clone();
        edit(group_in(&mut edited));
        assert_refused(import(&lab, &edited), describe_condition);
    }
    for counter in ["/revoked/below", "/access/epoch", "/release/serial"] {
        let (mut edited, mut fence) = (backup.clone(), json!(FencePolicy::default()));
        *fence.pointer_mut(counter).unwrap() = json!(u64::MAX);
        group_in(&mut edited)["volumes"][0]["fence"] = fence;
        assert_refused(import(&lab, &edited), "out of range");
    }
    let mut edited = backup.clone();
    let node =
        json!({"id": 9, "name": "n", "site": "a", "duty": "removed", "removal_revision": u64::MAX});
    edited["records"] = json!([{ "node": node }]);
    assert_refused(import(&lab, &edited), "out of range");
    let mut edited = backup.clone();
    let [id, id_high] = ["id", "id_high"].map(|half| group_in(&mut edited)[half].clone());
    let tombstone = json!({"id": id, "id_high": id_high, "placements": [], "deleted_volumes": []});
    edited["records"] = json!([{ "tombstone": tombstone }]);
    assert_refused(import(&lab, &edited), "which is in use");
    assert_refused(lab.client.group(&name("g")), "there is no group");
    assert_eq!(lab.client.volumes(None).unwrap(), []);
}

#[test]
fn a_backup_from_when_names_had_shorter_hashes_is_refused() {
    let lab = Deployment::with_volume(GroupOptions::default());
    let mut backup = export(&lab);
    backup["twinsite_catalog_format"] = json!(4);
    assert_refused(import(&lab, &backup), "the backup has format 4");
}

#[test]
fn a_backup_with_a_flipped_bit_is_refused() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let backup = lab.client.back_up_catalog().unwrap();
    lab.lose_catalog(COMMAND_TIMEOUT);
    for at in (0..backup.len()).filter(|at| backup[*at].is_ascii_alphanumeric()) {
        let mut damaged = backup.clone();
        damaged[at] ^= 1;
        assert_refused(lab.client.restore_catalog(damaged), "nothing was restored");
    }
    let reformatted = format!("{:#}", serde_json::from_slice::<Value>(&backup).unwrap());
    assert_eq!(lab.client.restore_catalog(reformatted.into_bytes()).unwrap().volumes, 1);
}

#[test]
fn a_backup_deletes_no_volume_that_is_in_service() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let mut backup = export(&lab);
    lab.lose_catalog(COMMAND_TIMEOUT);
    let group = group_in(&mut backup);
    group["deleted_volumes"] = json!([[group["volumes"][0]["spec"]["id"], "v"]]);
    group["volumes"] = json!([]);
    import(&lab, &backup).unwrap();

    assert_eq!(lab.client.adopt_unlisted().unwrap().volumes, 1);
    lab.create_volume("w", MIB).unwrap();
    assert_eq!(lab.world().only_group().volumes.len(), 2);
}

#[test]
fn a_valid_backup_that_is_wrong_orders_nothing() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let layout = |lab: &Deployment| lab.world().layouts[&A0].values().next().unwrap().clone();
    eventually(1, || layout(&lab).volumes.len());
    let (mut backup, before) = (export(&lab), layout(&lab));
    lab.lose_catalog(COMMAND_TIMEOUT);
    let group = group_in(&mut backup);
    (group["revision"], group["prefer"]) = (json!(1u64 << 62), json!("b"));
    group["volumes"][0]["spec"]["size"] = json!(4 * MIB);
    group["volumes"][0]["deleted_in"] = json!(1);
    backup["records"].as_array_mut().unwrap().extend([
        json!({"resynccontrol": {"paused": true}}),
        json!({"node": {"id": 0, "name": "a-node-0", "site": "a", "duty": "removed"}}),
        json!({"node": {"id": 1, "name": "b-node-0", "site": "b", "duty": "draining"}}),
    ]);
    import(&lab, &backup).unwrap();

    lab.create_volume("w", MIB).unwrap();
    assert_eq!(layout(&lab).settings(), before.settings());
    assert_eq!(lab.world().only_group().volumes[&before.volumes[0].id], MIB);
    assert!(!lab.client.status().unwrap().resync.paused);
    let duties = lab.client.nodes().unwrap().nodes.into_iter().map(|node| node.duty);
    assert_eq!(Vec::from_iter(duties), [AdminState::InService; 2]);
}

#[test]
fn a_folder_has_one_manager() {
    let lab = Deployment::with_volume(GroupOptions::default());
    let error = Server::start(lab.settings.clone(), COMMAND_TIMEOUT).map(drop).unwrap_err();
    assert!(error.to_string().contains("cannot use the folder"), "{error}");
    lab.create_volume("w", MIB).unwrap();
}

/// Deletes group `g` while its disks are empty.
fn with_a_group_deleted_without_a_tombstone() -> Deployment {
    let lab = Deployment::with_volume(GroupOptions::default());
    lab.world().blank.extend([A0, B0]);
    lab.world().only_group().volumes.clear();
    eventually(true, || lab.group().warnings.iter().any(|it| it.contains("no node holds")));
    lab.client.delete_group(&name("g")).unwrap();
    lab
}

/// The node that a new manager waits for, while site b is down.
fn awaited_without_b(lab: &mut Deployment) -> Option<String> {
    lab.nodes.remove(&B0);
    lab.restart_manager(SHORT);
    lab.await_roles();
    // An adoption waits for the gateways' directories.
    let _ = lab.client.adopt(Default::default());
    lab.client.status().unwrap().awaited_node
}

#[test]
fn a_group_that_was_deleted_without_a_tombstone_is_not_awaited() {
    let mut lab = with_a_group_deleted_without_a_tombstone();
    lab.world().layouts.clear();
    lab.world().groups.clear();
    assert_eq!(awaited_without_b(&mut lab), None);
}

#[test]
fn a_witness_s_record_of_a_group_that_was_deleted_without_a_tombstone_blocks_nothing() {
    let mut lab = with_a_group_deleted_without_a_tombstone();
    assert_eq!(awaited_without_b(&mut lab), None);
    assert_eq!(lab.client.status().unwrap().groups, []);
    lab.client.back_up_catalog().unwrap();
}

#[test]
fn a_deleted_group_whose_disk_has_turned_up_is_awaited() {
    let mut lab = with_a_group_deleted_without_a_tombstone();
    let volume = lab.world().directory.volumes["v"].address.volume;
    lab.world().only_group().volumes.insert(volume, MIB);
    eventually(true, || lab.client.status().unwrap().catalog_is_incomplete);
    // A group is founded by a pass that saves all that came before it.
    lab.world().blank.clear();
    lab.create_group("h", GroupOptions::default()).unwrap();
    lab.world().layouts.clear();
    lab.world().groups.clear();
    assert_eq!(awaited_without_b(&mut lab).as_deref(), Some("b-node-0"));
}

fn advice(lab: &Deployment) -> String {
    let status = lab.client.status().unwrap();
    let advice = advice::of(&status, advice::ClusterContext::of(&status));
    advice.into_iter().next().map(|it| it.text).unwrap_or_default()
}

#[test]
fn running_nodes_that_lack_a_restored_group_are_not_called_silent() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let backup = export(&lab);
    lab.client.delete_volume(&name("v")).unwrap();
    lab.client.delete_group(&name("g")).unwrap();
    eventually(0, || lab.world().copies());
    lab.nodes.remove(&B0);
    lab.lose_catalog(LONG);
    import(&lab, &backup).unwrap();
    let reason = "a-node-0 runs, but has no copy; b-node-0 is not reporting";
    eventually(Some(reason.to_owned()), || lab.group().reason);
    eventually(true, || advice(&lab).starts_with("The backup places group g on a-node-0, but"));

    // The manager hears the same if the group has moved to a node that was added since the backup.
    lab.start_node(B0);
    let is_hedged = |it: &String| it.contains("unless it has moved to one that the catalog");
    eventually(true, || lab.group().warnings.iter().any(is_hedged));
}

#[test]
fn the_operator_is_told_to_add_a_node_that_a_restore_has_removed_again() {
    let mut lab = Deployment::new(2);
    lab.nodes.remove(&NodeId(3));
    lab.client.remove_node(&name("b-node-1")).unwrap();
    lab.create_group("g", GroupOptions::default()).unwrap();
    lab.create_volume("v", MIB).unwrap();
    let backup = export(&lab);
    // The node is added again and takes the current copy. No process that is heard knows of that.
    let running = Vec::from_iter(lab.nodes.drain().map(|(id, _)| id));
    (lab.witness, lab.gateway) = (None, None);
    lab.world().members_are_apart = true;
    lab.lose_catalog(LONG);
    running.into_iter().for_each(|node| lab.start_node(node));
    lab.await_roles();
    import(&lab, &backup).unwrap();
    eventually(true, || advice(&lab).contains("`twinsite node add`"));
    let events = || format!("{:?}", lab.client.events(None));
    eventually(true, || events().contains("the restore has removed b-node-1"));
}

#[test]
fn a_restart_withdraws_a_deletion_unless_the_log_has_it() {
    for is_in_log in [false, true] {
        let mut lab = Deployment::with_volume(GroupOptions::default());
        lab.client.delete_volume(&name("v")).unwrap();
        lab.restart_manager(SHORT);
        lab.world().commits_stall = true;
        assert_refused(lab.client.purge_volume(&name("v")), "has not committed");
        lab.manager = None;
        if is_in_log {
            lab.world().only_group().volumes.clear();
            // Only the next manager's order counts below.
            for layouts in lab.world().layouts.values_mut() {
                layouts.values_mut().for_each(|it| it.deleted_volumes.clear());
            }
        }
        lab.restart_manager(COMMAND_TIMEOUT);
        let orders_deletion =
            |node| lab.world().layouts[&node].values().any(|it| !it.deleted_volumes.is_empty());
        eventually([is_in_log; 2], || [A0, B0].map(orders_deletion));
        lab.world().commits_stall = false;
        lab.create_volume("w", MIB).unwrap();
        if !is_in_log {
            assert_eq!(lab.world().only_group().volumes.len(), 2);
            assert!(!lab.client.undelete_volume(&name("v"), None).unwrap().pending);
            lab.purge_volume("v").unwrap();
        }
        assert_eq!(lab.world().only_group().volumes.len(), 1);
        assert_refused(lab.client.volume(&name("v")), "no volume v");
        assert_eq!(lab.world().export("v"), None);
    }
}

#[test]
fn the_same_holds_for_a_deletion_that_keeps_the_data() {
    for is_in_log in [false, true] {
        let mut lab = Deployment::with_volume(GroupOptions::default());
        lab.restart_manager(SHORT);
        lab.world().commits_stall = true;
        assert_refused(lab.client.delete_volume(&name("v")), "has not committed");
        assert_refused(lab.create_volume("v", MIB), "is being deleted");
        lab.manager = None;
        for logged in lab.world().only_group().fences.values_mut() {
            logged.policy.presence.serial = is_in_log.into();
        }
        lab.restart_manager(COMMAND_TIMEOUT);
        let orders_deletion = |node| {
            lab.world().layouts[&node]
                .values()
                .flat_map(|it| &it.fences)
                .any(|it| it.1.presence.is_deleted())
        };
        eventually([is_in_log; 2], || [A0, B0].map(orders_deletion));
        lab.world().commits_stall = false;
        lab.create_volume("w", MIB).unwrap();
        assert_eq!(lab.world().export("v").is_none(), is_in_log);
        assert_eq!(lab.client.undelete_volume(&name("v"), None).is_ok(), is_in_log);
        assert_eq!(lab.world().export("v"), Some(MIB));
    }
}
