//! Controlling resync, and the warnings that must reach the operator.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use twinsite_api::admin::*;
use twinsite_api::sync::{
    self, DivergedSetId, DivergedSetStatus, DivergedStatus, LaneStatus, NodeOrder, NodeStatus,
};
use twinsite_identity::Role;
use twinsite_manager::COMMAND_TIMEOUT;
use twinsite_protocol::types::config::RemovedReplica;
use twinsite_protocol::types::ids::{NodeId, Site, VolumeId};
use twinsite_protocol::types::layout::{Placement, ResyncPolicy};
use twinsite_protocol::types::position::Index;
use twinsite_protocol::types::status::{
    ReplicaState, ReplicaStatus, ResyncState, ResyncStatus, Rule, Unsaved, VerifyStatus,
};
use twinsite_protocol::types::store::KeptId;
use twinsite_protocol::types::time::WallTime;

use crate::deployment::*;

fn cap(lab: &Deployment, bytes_per_second: Option<u64>) -> Result<OrderReceipt, Error> {
    lab.client.control_resync(ControlResync::CapBytesPerSecond(bytes_per_second))
}

#[test]
fn the_cap_is_shared_by_the_nodes_that_send() {
    let lab = Deployment::new(3);
    lab.create_group("g", GroupOptions { shards: 2, ..GroupOptions::default() }).unwrap();
    let shares = || {
        let share = |id| lab.world().limits[&NodeId(id)].bytes_per_second.unwrap() / MIB;
        [[0, 2, 4], [1, 3, 5]].map(|site| {
            let mut shares = site.map(share);
            shares.sort();
            shares
        })
    };
    assert_refused(cap(&lab, Some(100)), "at least 64 KiB/s");
    cap(&lab, Some(6 * MIB)).unwrap();
    assert_eq!(shares(), [[2, 2, 2], [2, 2, 2]]);

    lab.arbitrate(&[Site::A], Rule::Silence);
    for (state, of_a) in [(ResyncState::Copying, [2, 3, 3]), (ResyncState::Paused, [2, 2, 2])] {
        let joiner = lab.world().only_group().config.absent[0].node;
        let resync = ResyncStatus {
            zero_bytes: 0,
            fills_link: false,
            rewritten_bytes: 0,
            joiner,
            state,
            remaining_bytes: 9,
            copied_bytes: 3,
        };
        lab.world().only_group().resyncs = vec![resync];
        eventually([of_a, [2, 2, 2]], shares);
    }
    cap(&lab, None).unwrap();
    assert!(lab.world().limits.values().all(|limit| limit.bytes_per_second.is_none()));
}

#[test]
fn orders_outlive_the_manager_and_reach_a_node_that_was_away() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.nodes.remove(&B0);
    lab.await_roles();
    let ordered = lab.client.control_resync(ControlResync::Paused(true)).unwrap();
    assert_eq!(ordered.unheard_by, ["b-node-0"]);
    assert!(lab.world().limits[&A0].paused);
    for (priority, resync_paused) in [(Some(-3), None), (None, Some(true))] {
        lab.client
            .set_group(&name("g"), SetGroup { priority, resync_paused, ..SetGroup::default() })
            .unwrap();
    }

    lab.restart_manager(COMMAND_TIMEOUT);
    lab.start_node(B0);
    eventually((true, ResyncPolicy { priority: -3, paused: true }), || {
        let world = lab.world();
        (world.limits[&B0].paused, world.layouts[&B0].values().next().unwrap().resync)
    });
}

#[test]
fn a_groups_reads_are_local_at_its_nodes_once_the_command_has_returned() {
    use twinsite_protocol::types::layout::Reads;
    let lab = Deployment::with_volume(GroupOptions::default());
    for reads in [Reads::Local, Reads::Checked] {
        let change = SetGroup { reads: Some(reads), ..SetGroup::default() };
        lab.client.set_group(&name("g"), change).unwrap();
        let at = |node| lab.world().layouts[node].values().next().unwrap().reads;
        assert_eq!([at(&A0), at(&B0), lab.client.status().unwrap().groups[0].reads], [reads; 3]);
    }
}

#[test]
fn bad_news_is_shown_while_it_lasts_and_recorded_once() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.arbitrate(&[Site::A], Rule::Silence);
    let found = VerifyStatus { blocks_lost: 2, blocks_different: 1, ..VerifyStatus::default() };
    {
        let world = &mut *lab.world();
        (world.scrub, world.unvouched) = (Some(found), true);
    }
    eventually(3, || lab.group().warnings.len());
    let GroupView { warnings, copies, .. } = lab.group();
    for (warning, words) in warnings.iter().zip(["possible loss", "no good copy", "differ"]) {
        assert!(warning.contains(words) && warning.contains("a-node-0"), "{warning}");
    }
    assert!(copies[0].possible_loss && copies[0].scrub.unwrap().blocks_lost == 2);

    // A volume is created only after the catalog has caught up with all that came before.
    lab.create_volume("w", MIB).unwrap();
    lab.restart_manager(COMMAND_TIMEOUT);
    eventually(3, || lab.group().warnings.len());
    lab.world().scrub = None;
    eventually(1, || lab.group().warnings.len());
    let events = lab.client.events(None).unwrap().into_iter();
    let recorded = events.filter(|event| event.kind == EventKind::Warning);
    assert_eq!(Vec::from_iter(recorded.map(|event| event.message)), warnings);
}

#[test]
fn a_draining_node_gets_its_copy_back_if_its_site_drops_out_and_the_members_have_lost_blocks() {
    let lab = Deployment::new(2);
    lab.create_group("g", GroupOptions::default()).unwrap();
    let staying_at_b = || {
        let mut copies = lab.group().copies.into_iter();
        copies.find(|copy| copy.site == Site::B && !copy.leaving).unwrap().node
    };
    let old = staying_at_b();
    lab.client.drain_node(&name(&old)).unwrap();
    eventually(false, || staying_at_b() == old);

    lab.arbitrate(&[Site::A], Rule::Silence);
    {
        let world = &mut *lab.world();
        let config = &mut world.only_group().config;
        config.id.epoch += 1;
        config.fallback = config.absent.iter().map(|placement| placement.node).collect();
        world.scrub = Some(VerifyStatus { blocks_lost: 1, ..VerifyStatus::default() });
    }
    eventually(old, staying_at_b);
}

#[test]
fn a_copy_goes_back_to_its_predecessor_while_the_other_sites_copy_has_nowhere_to_go() {
    let mut lab = Deployment::new(3);
    let drain = |lab: &Deployment, node| _ = lab.client.drain_node(&name(node)).unwrap();
    ["a-node-1", "a-node-2", "b-node-0", "b-node-2"].into_iter().for_each(|it| drain(&lab, it));
    lab.create_group("g", GroupOptions::default()).unwrap();
    let staying_at_a = |lab: &Deployment| {
        let mut copies = lab.group().copies.into_iter();
        copies.find(|copy| copy.site == Site::A && !copy.leaving).unwrap().node
    };

    // A node that is added again is in service, and its move is not cancelled.
    lab.client.undrain_node(&name("a-node-1")).unwrap();
    drain(&lab, "a-node-0");
    eventually("a-node-1".to_owned(), || staying_at_a(&lab));
    lab.client.remove_stolen_node(&name("a-node-0")).unwrap();
    let again = AddNode { name: name("a-node-0"), id: A0, site: Site::A, rack: None, host: None };
    lab.client.add_node(&again).unwrap();

    lab.nodes.remove(&NodeId(5));
    eventually(1, || lab.client.roles().unwrap().nodes.iter().filter(|it| !it.reachable).count());
    lab.client.undrain_node(&name("b-node-2")).unwrap();
    drain(&lab, "b-node-1");
    drain(&lab, "a-node-1");
    eventually("a-node-0".to_owned(), || staying_at_a(&lab));
}

/// The new copy may have been admitted just before, and the manager may stop before it hears of that.
#[test]
fn gateways_keep_the_copy_of_a_cancelled_move_until_its_node_has_dropped_it() {
    let mut lab = Deployment::new(2);
    lab.create_group("g", GroupOptions::default()).unwrap();
    lab.create_volume("v", 1 << 20).unwrap();
    let listed_at_a = |lab: &Deployment| {
        let listing = lab.world().directory.volumes.get("v").cloned();
        let placements = listing.into_iter().flat_map(|it| it.placements);
        Vec::from_iter(placements.filter(|it| it.site == Site::A).map(|it| it.node))
    };
    let old = lab.group().copies.into_iter().find(|copy| copy.site == Site::A).unwrap().node;
    lab.client.drain_node(&name(&old)).unwrap();
    eventually(2, || listed_at_a(&lab).len());
    let [new, old_id] = listed_at_a(&lab)[..] else { unreachable!() };
    lab.nodes.remove(&new);
    lab.client.undrain_node(&name(&old)).unwrap();
    eventually(vec![old_id, new], || listed_at_a(&lab));

    lab.start_node(new);
    eventually(vec![old_id], || listed_at_a(&lab));
}

/// A copy is being moved when it drops out and leaves its group crossed. Neither node has room to
/// catch up. The placement must go back to the copy with the newer image, and stay there.
fn expect_one_move_back_in_a_crossed_group(old_is_draining: bool, new_was_member: bool) {
    let lab = Deployment::new(3);
    lab.create_group("g", GroupOptions { shards: 2, ..GroupOptions::default() }).unwrap();
    let members = lab.world().only_group().config.members.clone();
    let old = members[0];
    let mut at_its_site = (0..6).map(NodeId).filter(|it| it.0 % 2 == old.node.0 % 2);
    let spare = at_its_site.find(|node| members.iter().all(|it| it.node != *node)).unwrap();
    let old_name = format!("{}-node-{}", old.site, old.node.0 / 2);
    let is_leaving = || lab.group().copies.iter().any(|it| it.node == old_name && it.leaving);
    lab.client.drain_node(&name(&old_name)).unwrap();
    eventually(true, is_leaving);
    if !old_is_draining {
        // A node that is added again is in service, and its move is not cancelled.
        let (name, id, site) = (name(&old_name), old.node, old.site);
        lab.client.remove_stolen_node(&name).unwrap();
        lab.client.add_node(&AddNode { name, id, site, rack: None, host: None }).unwrap();
    }

    {
        let world = &mut *lab.world();
        let group = world.only_group();
        let config = &mut *group.config;
        config.id.epoch += 1;
        (config.members, config.absent) = members
            .iter()
            .copied()
            .partition(|it| (it.shard == old.shard) != (it.site == old.site));
        config.absent.extend(new_was_member.then_some(Placement { node: spare, ..old }));
        config.absent.sort();
        let removed = |placement: &Placement| RemovedReplica {
            node: placement.node,
            at: WallTime(if placement.node == spare { 1 } else { 2 }),
            log_point: Default::default(),
            omitted: false,
            passed_over: false,
            deposed: false,
        };
        config.removed_replicas = config.absent.iter().map(removed).collect();
        let state = ResyncState::NoRoom { needed: 2, free: 1 };
        let resync = |joiner| ResyncStatus {
            zero_bytes: 0,
            fills_link: false,
            rewritten_bytes: 0,
            joiner,
            state,
            remaining_bytes: 2,
            copied_bytes: 0,
        };
        group.resyncs = vec![resync(old.node), resync(spare)];
    }
    let moves = || {
        let events = lab.client.events(None).unwrap();
        events.iter().filter(|event| event.message.contains(" moves to ")).count()
    };
    eventually(true, || moves() >= 2);
    // The manager plans moves twice a second.
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!((moves(), is_leaving()), (2, false));
}

#[test]
fn two_full_former_members_of_a_crossed_group_do_not_swap_a_placement() {
    expect_one_move_back_in_a_crossed_group(false, true);
}

#[test]
fn a_full_draining_node_of_a_crossed_group_does_not_swap_a_placement_with_a_full_spare() {
    expect_one_move_back_in_a_crossed_group(true, false);
}

#[test]
fn diverged_data_is_neither_complete_nor_discarded_while_a_former_copy_is_being_saved() {
    let mut lab = Deployment::new(2);
    lab.create_group("g", GroupOptions::default()).unwrap();
    let member = lab.world().only_group().config.members[0];
    let former = NodeId(member.node.0 ^ 2);
    let mut copy = lab.world().node_status(member.node).remove(0);
    (copy.placement.node, copy.state) = (former, ReplicaState::Out);
    let (group, timeline, volume) = (copy.group, Default::default(), VolumeId(1));
    let set = DivergedSetId { group, timeline, salvaged_at: None, volume, part: 0 };
    let sets = vec![DivergedSetStatus {
        set,
        bytes: 4096,
        extents: 1,
        path: String::new(),
        exported: true,
    }];
    let diverged = vec![DivergedStatus { group, key: copy.key, sets, revision: 7, trouble: None }];

    let holds_copy = Arc::new(AtomicBool::new(true));
    let still_holds = holds_copy.clone();
    let status = move || {
        let copies = Vec::from_iter(still_holds.load(SeqCst).then(|| copy.clone())).into();
        Some(NodeStatus {
            lanes: vec![LaneStatus {
                copies,
                diverged: diverged.clone(),
                traffic: Default::default(),
                usage: Default::default(),
            }],
            disk: None,
        })
    };
    lab.nodes.remove(&former);
    let contact = lab.contact(Role::Node(member.site, former));
    lab.nodes.insert(former, sync::node(&contact, former, status, |_, _| ()));

    let listed = || lab.client.diverged(&name("g")).unwrap();
    eventually((4096, GroupState::InSync), || (listed().bytes, lab.group().state));
    assert!(!listed().complete);
    assert_refused(lab.client.discard_diverged(&name("g")), "still holds a former copy");
    holds_copy.store(false, SeqCst);
    eventually(true, || listed().complete);
}

/// A group, and what a node that used to have a copy of it reports when it has no room to save more.
fn with_a_full_former_copy() -> (Deployment, ReplicaStatus, Vec<DivergedStatus>) {
    let lab = Deployment::new(2);
    lab.create_group("g", GroupOptions::default()).unwrap();
    let member = lab.world().only_group().config.members[0];
    let former = NodeId(member.node.0 ^ 2);
    let mut copy = lab.world().node_status(member.node).remove(0);
    (copy.placement.node, copy.state) = (former, ReplicaState::Out);
    let (group, timeline, volume) = (copy.group, Default::default(), VolumeId(1));
    let set = DivergedSetId { group, timeline, salvaged_at: None, volume, part: 0 };
    let sets = vec![DivergedSetStatus {
        set,
        bytes: 4096,
        extents: 1,
        path: String::new(),
        exported: true,
    }];
    let diverged = vec![DivergedStatus {
        group,
        key: copy.key,
        sets,
        revision: 7,
        trouble: Some("full".into()),
    }];
    (lab, copy, diverged)
}

#[test]
fn a_discard_that_a_node_may_have_carried_out_is_not_to_be_repeated_blindly() {
    let (mut lab, copy, diverged) = with_a_full_former_copy();
    let (site, former) = (copy.placement.site, copy.placement.node);
    let has_order = Arc::new(AtomicBool::new(false));
    let is_silent = has_order.clone();
    let status = move || {
        let (copies, diverged) = (vec![copy.clone()].into(), diverged.clone());
        (!is_silent.load(SeqCst)).then_some(NodeStatus {
            lanes: vec![LaneStatus {
                copies,
                diverged,
                traffic: Default::default(),
                usage: Default::default(),
            }],
            disk: None,
        })
    };
    lab.nodes.remove(&former);
    let _node =
        sync::node(&lab.contact(Role::Node(site, former)), former, status, move |_, orders| {
            let is_discard = |order: &NodeOrder| matches!(order, NodeOrder::DiscardDiverged(_, 7));
            has_order.fetch_or(orders.iter().any(is_discard), SeqCst);
        });
    let listed = || lab.client.diverged(&name("g")).unwrap();
    eventually((4096, GroupState::InSync), || (listed().bytes, lab.group().state));
    assert_refused(lab.client.discard_diverged(&name("g")), "export what it lists before you");
}

#[test]
fn what_a_node_saves_in_the_room_that_a_discard_has_made_is_not_discarded_too() {
    let (mut lab, copy, diverged) = with_a_full_former_copy();
    let (site, former) = (copy.placement.site, copy.placement.node);

    // The node fills the room at once, so its report never changes.
    let [discards, later_reports] = [(); 2].map(|()| Arc::new(AtomicUsize::new(0)));
    let contact = lab.contact(Role::Node(site, former));
    let start = || {
        let (copy, diverged) = (copy.clone(), diverged.clone());
        let (seen, discards, reports) = (discards.clone(), discards.clone(), later_reports.clone());
        let status = move || {
            reports.fetch_add(seen.load(SeqCst), SeqCst);
            let (copies, diverged) = (vec![copy.clone()].into(), diverged.clone());
            Some(NodeStatus {
                lanes: vec![LaneStatus {
                    copies,
                    diverged,
                    traffic: Default::default(),
                    usage: Default::default(),
                }],
                disk: None,
            })
        };
        sync::node(&contact, former, status, move |_, orders| {
            let ordered = orders.iter().filter(|it| matches!(it, NodeOrder::DiscardDiverged(_, 7)));
            discards.fetch_add(ordered.count(), SeqCst);
        })
    };
    lab.nodes.remove(&former);
    let node = start();
    let listed = || lab.client.diverged(&name("g")).unwrap();
    eventually((4096, GroupState::InSync), || (listed().bytes, lab.group().state));

    let client = lab.client_as(Role::Admin);
    let command = std::thread::spawn(move || client.discard_diverged(&name("g")));
    eventually(true, || later_reports.load(SeqCst) >= 10);
    drop(node);
    let _restarted = start();
    let outcome = command.join().unwrap();
    assert_eq!(discards.load(SeqCst), 1);
    assert_refused(outcome, "export them before you discard again");
}

/// Makes a node without a placement report a set of diverged data, and returns that node.
fn keep_diverged(lab: &mut Deployment, salvaged_at: Option<Index>) -> NodeId {
    lab.create_group("g", GroupOptions::default()).unwrap();
    report_diverged(lab, salvaged_at)
}

fn report_diverged(lab: &mut Deployment, salvaged_at: Option<Index>) -> NodeId {
    let member = lab.world().only_group().config.members[0];
    let keeper = NodeId(member.node.0 ^ 2);
    let copy = lab.world().node_status(member.node).remove(0);
    let (group, timeline, volume) = (copy.group, Default::default(), VolumeId(1));
    let set = DivergedSetId { group, timeline, salvaged_at, volume, part: 0 };
    let sets = vec![DivergedSetStatus {
        set,
        bytes: 4096,
        extents: 1,
        path: String::new(),
        exported: true,
    }];
    let diverged = vec![DivergedStatus { group, key: copy.key, sets, revision: 7, trouble: None }];
    let status = move || {
        Some(NodeStatus {
            lanes: vec![LaneStatus {
                copies: Vec::new().into(),
                diverged: diverged.clone(),
                traffic: Default::default(),
                usage: Default::default(),
            }],
            disk: None,
        })
    };
    lab.nodes.remove(&keeper);
    let contact = lab.contact(Role::Node(member.site, keeper));
    lab.nodes.insert(keeper, sync::node(&contact, keeper, status, |_, _| ()));
    eventually(true, || {
        lab.client.diverged(&name("g")).is_ok_and(|it| it.bytes == 4096 && it.complete)
    });
    keeper
}

fn name_of(lab: &Deployment, id: NodeId) -> twinsite_api::Name {
    name(&lab.client.nodes().unwrap().nodes.into_iter().find(|node| node.id == id).unwrap().name)
}

/// Whether the catalog records that the node keeps diverged data, and that no other does.
fn is_saved_as_keeper(lab: &Deployment, node: NodeId) -> bool {
    let backup = String::from_utf8(lab.client.back_up_catalog().unwrap()).unwrap();
    backup.replace(char::is_whitespace, "").contains(&format!(r#""keep_diverged":[{}]"#, node.0))
}

#[test]
fn a_new_manager_knows_of_the_diverged_data_of_a_node_that_it_has_not_heard() {
    let mut lab = Deployment::new(2);
    let keeper = keep_diverged(&mut lab, None);
    lab.nodes.remove(&keeper);
    eventually(true, || is_saved_as_keeper(&lab, keeper));
    lab.restart_manager(SHORT);
    eventually(GroupState::InSync, || lab.group().state);
    assert!(!lab.client.diverged(&name("g")).unwrap().complete);
    assert_refused(lab.client.check_node(&name_of(&lab, keeper)), "keeps extents");
    assert_refused(lab.client.discard_diverged(&name("g")), "does not answer");

    // It returns on an empty disk.
    let empty = || {
        Some(NodeStatus {
            lanes: vec![LaneStatus {
                copies: Vec::new().into(),
                diverged: Vec::new(),
                traffic: Default::default(),
                usage: Default::default(),
            }],
            disk: None,
        })
    };
    let contact = lab.contact(Role::Node(Site::BOTH[keeper.0 as usize % 2], keeper));
    lab.nodes.insert(keeper, sync::node(&contact, keeper, empty, |_, _| ()));
    eventually(false, || is_saved_as_keeper(&lab, keeper));
    lab.client.discard_diverged(&name("g")).unwrap();
}

/// Makes a node with a placement, or one with a former copy, report unsaved sectors until it is told
/// to give them up. It has saved nothing.
fn keep_unsaved(lab: &mut Deployment, is_former: bool) -> NodeId {
    lab.create_group("g", GroupOptions::default()).unwrap();
    eventually(true, || lab.client.diverged(&name("g")).unwrap().complete);
    let member = lab.world().only_group().config.members[0];
    let mut copy = lab.world().node_status(member.node).remove(0);
    if is_former {
        (copy.placement.node, copy.state) = (NodeId(member.node.0 ^ 2), ReplicaState::Out);
    }
    let (keeper, order) = (copy.placement.node, NodeOrder::GiveUpUnsaved(copy.group, KeptId(3)));
    let has_order = Arc::new(AtomicBool::new(false));
    let has_given_up = has_order.clone();
    let status = move || {
        let unsaved = Some(Unsaved { bytes: 512, below: KeptId(3) });
        let unsaved = unsaved.filter(|_| !has_given_up.load(SeqCst));
        let copies = vec![ReplicaStatus { unsaved, ..copy.clone() }].into();
        Some(NodeStatus {
            lanes: vec![LaneStatus {
                copies,
                diverged: Vec::new(),
                traffic: Default::default(),
                usage: Default::default(),
            }],
            disk: None,
        })
    };
    lab.nodes.remove(&keeper);
    let contact = lab.contact(Role::Node(member.site, keeper));
    let node = sync::node(&contact, keeper, status, move |_, orders| {
        has_order.fetch_or(orders.contains(&order), SeqCst);
    });
    lab.nodes.insert(keeper, node);
    let expected = vec![UnsavedSectors { node: name_of(lab, keeper).to_string(), bytes: 512 }];
    eventually(expected, || lab.client.diverged(&name("g")).unwrap().unsaved);
    keeper
}

#[test]
fn diverged_data_is_incomplete_until_unsaved_sectors_are_given_up() {
    for is_former in [false, true] {
        let mut lab = Deployment::new(2);
        let keeper = keep_unsaved(&mut lab, is_former);
        eventually(GroupState::InSync, || lab.group().state);
        assert!(!lab.client.diverged(&name("g")).unwrap().complete);
        assert_refused(lab.client.discard_diverged(&name("g")), "--give-up-unsaved");
        let warnings = lab.group().warnings;
        let warning = warnings.iter().find(|it| it.contains("--give-up-unsaved")).unwrap();
        assert_eq!(warning.contains("nor takes a new one"), is_former);
        eventually(true, || is_saved_as_keeper(&lab, keeper));

        assert_eq!(lab.client.give_up_unsaved(&name("g")).unwrap().unsaved, []);
        eventually(!is_former, || lab.client.diverged(&name("g")).unwrap().complete);
        eventually(false, || is_saved_as_keeper(&lab, keeper));
    }
}

#[test]
fn a_stopped_node_with_unsaved_sectors_is_not_spare() {
    let mut lab = Deployment::new(2);
    let keeper = keep_unsaved(&mut lab, true);
    let node = name_of(&lab, keeper);
    lab.nodes.remove(&keeper);
    let listed = || lab.client.nodes().unwrap().nodes.into_iter().find(|it| it.id == keeper);
    eventually(false, || listed().unwrap().presence == Liveness::Up);
    assert_refused(lab.client.check_node(&node), "has yet to read and save");
    assert_refused(lab.client.give_up_unsaved(&name("g")), "does not answer");

    eventually(true, || is_saved_as_keeper(&lab, keeper));
    lab.restart_manager(SHORT);
    eventually(GroupState::InSync, || lab.group().state);
    assert!(!lab.client.diverged(&name("g")).unwrap().complete);
    assert_refused(lab.client.check_node(&node), "keeps extents");
}

#[test]
fn a_restore_brings_back_which_nodes_keep_diverged_data() {
    for is_listed_already in [false, true] {
        let mut lab = Deployment::new(2);
        lab.create_group("g", GroupOptions::default()).unwrap();
        let older = lab.client.back_up_catalog().unwrap();
        let keeper = report_diverged(&mut lab, None);
        lab.nodes.remove(&keeper);
        eventually(true, || is_saved_as_keeper(&lab, keeper));
        let backup = lab.client.back_up_catalog().unwrap();
        lab.lose_catalog(SHORT);
        if is_listed_already {
            lab.client.restore_catalog(older).unwrap();
        }
        lab.client.restore_catalog(backup).unwrap();
        eventually(GroupState::InSync, || lab.group().state);
        assert_refused(lab.client.check_node(&name_of(&lab, keeper)), "keeps extents");
    }
}

/// To the manager this is the history in which the node never had diverged data.
#[test]
fn an_unheard_node_is_kept_although_an_old_catalog_does_not_know_of_its_diverged_data() {
    let mut lab = Deployment::new(2);
    lab.create_group("g", GroupOptions::default()).unwrap();
    lab.manager = None;
    let old = std::fs::read(lab.catalog_file()).unwrap();
    lab.restart_manager(SHORT);
    let keeper = report_diverged(&mut lab, None);
    lab.nodes.remove(&keeper);
    lab.manager = None;
    std::fs::write(lab.catalog_file(), old).unwrap();
    lab.restart_manager(SHORT);
    eventually(GroupState::InSync, || lab.group().state);
    let keeper = name_of(&lab, keeper);
    eventually(true, || match lab.client.check_node(&keeper) {
        Ok(_) => panic!("the node is kept"),
        Err(error) => error.to_string().contains("cannot know what"),
    });
}

#[test]
fn a_node_that_a_new_manager_has_not_heard_is_kept_while_any_members_have_lost_blocks() {
    let mut lab = Deployment::new(2);
    lab.create_group("g", GroupOptions::default()).unwrap();
    let unplaced = NodeId(lab.world().only_group().config.members[0].node.0 ^ 2);
    lab.world().scrub = Some(VerifyStatus { blocks_lost: 1, ..VerifyStatus::default() });
    lab.nodes.remove(&unplaced);
    lab.restart_manager(SHORT);
    eventually(false, || lab.group().warnings.is_empty());
    assert_refused(lab.client.check_node(&name_of(&lab, unplaced)), "may have the only");
}

#[test]
fn a_replaced_copy_is_named_and_kept_while_the_members_have_lost_blocks() {
    let mut lab = Deployment::new(2);
    lab.create_group("g", GroupOptions::default()).unwrap();
    lab.restart_manager(SHORT);
    let member = lab.world().only_group().config.members[0];
    let former = NodeId(member.node.0 ^ 2);
    let mut copy = lab.world().node_status(member.node).remove(0);
    (copy.placement.node, copy.state) = (former, ReplicaState::Out);
    let status = move || {
        Some(NodeStatus {
            lanes: vec![LaneStatus {
                copies: vec![copy.clone()].into(),
                diverged: Vec::new(),
                traffic: Default::default(),
                usage: Default::default(),
            }],
            disk: None,
        })
    };
    lab.nodes.remove(&former);
    let contact = lab.contact(Role::Node(member.site, former));
    lab.nodes.insert(former, sync::node(&contact, former, status, |_, _| ()));
    lab.world().scrub = Some(VerifyStatus { blocks_lost: 1, ..VerifyStatus::default() });
    let node = name_of(&lab, former);
    let warning = format!("{node} keeps a replaced copy");
    eventually(true, || lab.group().warnings.iter().any(|it| it.contains(&warning)));

    // The check must not pass in the moment before the members report again.
    lab.nodes.remove(&former);
    let listed = || lab.client.nodes().unwrap().nodes.into_iter().find(|it| it.id == former);
    eventually(false, || listed().unwrap().presence == Liveness::Up);
    assert_refused(lab.client.check_node(&node), "may have the only");
}

#[test]
fn what_was_saved_of_lost_blocks_is_not_discarded_while_they_are_lost() {
    let mut lab = Deployment::new(2);
    let keeper = keep_diverged(&mut lab, Some(Index(7)));
    let before = lab.group().warnings.len();
    lab.world().scrub = Some(VerifyStatus { blocks_lost: 1, ..VerifyStatus::default() });
    eventually(true, || lab.group().warnings.len() > before);
    assert_refused(lab.client.discard_diverged(&name("g")), "may be their last copy");

    // Only the members can say that the blocks are no longer lost.
    lab.nodes.retain(|node, _| *node == keeper);
    eventually(GroupState::Unavailable, || lab.group().state);
    lab.await_roles();
    assert_refused(lab.client.discard_diverged(&name("g")), "may be their last copy");
}

#[test]
fn a_keeper_of_diverged_data_that_reported_before_a_restore_is_recorded() {
    let mut lab = Deployment::new(2);
    lab.create_group("g", GroupOptions::default()).unwrap();
    let backup = lab.client.back_up_catalog().unwrap();
    let keeper = report_diverged(&mut lab, None);
    lab.lose_catalog(SHORT);
    lab.client.restore_catalog(backup).unwrap();
    eventually(true, || is_saved_as_keeper(&lab, keeper));
}
