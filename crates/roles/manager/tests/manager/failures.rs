//! What the operator sees, and can do, while sites are lost.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use twinsite_api::Name;
use twinsite_api::admin::GroupState::*;
use twinsite_api::admin::*;
use twinsite_api::sync::{self, LaneStatus, NodeOrder, NodeStatus, WitnessOrder};
use twinsite_identity::Role;
use twinsite_protocol::types::config::{LogPoint, RemovedReplica, Seal, TailLimit};
use twinsite_protocol::types::fence::Access;
use twinsite_protocol::types::ids::Site::{self, A, B};
use twinsite_protocol::types::ids::{NodeId, ShardIndex};
use twinsite_protocol::types::layout::{Placement, Resume};
use twinsite_protocol::types::position::Index;
use twinsite_protocol::types::status::{
    Exposure, ImageAge, PromotedImage, ReplicaState, ResyncState, ResyncStatus, Rule, VerifyStatus,
};
use twinsite_protocol::types::time::WallTime;
use twinsite_protocol::witness::PromotionRefused;
use twinsite_settings::NodeEntry;

use crate::deployment::*;
use crate::world::World;

fn writes(writes: u64) -> Exposure {
    Exposure { writes, bytes: writes * 4096 }
}

fn writes_at_risk(lab: &Deployment) -> Option<u64> {
    lab.group().at_risk.map(|at_risk| at_risk.writes)
}

#[test]
fn wait_in_sync_ignores_stale_reports() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.client.wait_in_sync(LONG).unwrap();
    lab.nodes.remove(&B0);
    assert_refused(lab.client.wait_in_sync(Duration::ZERO), "b-node-0 is not reporting");

    lab.start_node(B0);
    lab.witness = None;
    lab.client.wait_in_sync(LONG).unwrap();
    lab.world().arbitrate(&[A], Rule::Preference);
    assert_refused(lab.client.wait_in_sync(Duration::ZERO), "1 of 1 group(s) not in sync");
}

#[test]
fn a_split_is_followed_from_start_to_finish() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.nodes.remove(&B0);
    lab.arbitrate(&[A], Rule::Silence);
    eventually((SingleSite, vec![A]), || (lab.group().state, lab.group().serving_sites));
    assert_eq!(writes_at_risk(&lab), None);
    lab.world().only_group().at_risk = writes(1);
    eventually(Some(1), || writes_at_risk(&lab));

    lab.create_volume("w", MIB).unwrap();
    lab.client.grow_volume(&name("w"), 2 * MIB).unwrap();
    lab.client.delete_volume(&name("v")).unwrap();
    assert_eq!(["v", "w"].map(|name| lab.world().export(name)), [None, Some(2 * MIB)]);

    lab.start_node(B0);
    let (remaining_bytes, copied_bytes) = (9, 3);
    let resync = ResyncStatus {
        zero_bytes: 0,
        fills_link: false,
        rewritten_bytes: 0,
        joiner: B0,
        state: ResyncState::Copying,
        remaining_bytes,
        copied_bytes,
    };
    lab.world().only_group().resyncs.push(resync);
    eventually((Resyncing, Some((remaining_bytes, copied_bytes))), || {
        let GroupView { state, resync, .. } = lab.group();
        (state, resync.map(|resync| (resync.remaining_bytes, resync.copied_bytes)))
    });

    lab.arbitrate(&Site::BOTH, Rule::Admission);
    lab.client.wait_in_sync(LONG).unwrap();
    assert_eq!((lab.group().at_risk, lab.group().resync), (None, None));
    eventually(vec![(Rule::Silence, Some(A)), (Rule::Admission, None)], || {
        let events = lab.client.events(Some(&name("g"))).unwrap();
        events.iter().filter_map(|event| Some((event.rule?, event.winner))).collect()
    });
}

#[test]
fn exposure_and_history_outlive_everybody() {
    let mut lab = Deployment::with_volume(GroupOptions { shards: 2, ..GroupOptions::default() });
    lab.arbitrate(&[A], Rule::Preference);
    lab.world().only_group().at_risk = writes(5);
    eventually(Some(10), || writes_at_risk(&lab));
    lab.world().only_group().at_risk_by_witness = writes(12);
    eventually(Some(12), || writes_at_risk(&lab));
    let at_risk = lab.group().at_risk.unwrap();
    assert_eq!((at_risk.since.as_str(), at_risk.site), ("1970-01-01T00:00:01.000Z", Some(A)));
    // The pass that records this volume as committed saves all that came before it.
    lab.create_volume("w", MIB).unwrap();
    let events = lab.client.events(None).unwrap();

    lab.nodes.clear();
    lab.witness = None;
    lab.await_roles();
    lab.restart_manager(SHORT);
    assert_eq!((lab.group().state, lab.group().at_risk), (Unavailable, Some(at_risk.clone())));
    assert_eq!(lab.group().waiting_for, ["a-node-0", "a-node-1"]);
    assert_eq!(lab.client.events(None).unwrap(), events);
    assert_refused(lab.create_volume("x", MIB), "nothing was changed");

    lab.world().only_group().at_risk_by_witness = writes(2);
    lab.start_witness();
    lab.await_roles();
    assert_eq!(lab.group().at_risk, Some(at_risk));
}

#[test]
fn a_witness_that_starts_is_told_the_highest_watermark_that_it_has_reported() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.arbitrate(&[A], Rule::Preference);
    lab.world().only_group().at_risk_by_witness = writes(12);
    eventually(Some(12), || writes_at_risk(&lab));
    lab.witness = None;
    lab.world().only_group().at_risk_by_witness = writes(2);
    lab.start_witness();
    eventually(Some(12), || lab.world().recalled.first().map(|it| it.watermarks[0].1.0));
}

/// Waits for a backup whose last known state has `text`.
fn backup_with(lab: &Deployment, text: &str) -> Vec<u8> {
    let has_text = || {
        let backup = lab.client.back_up_catalog().unwrap();
        serde_json::from_slice::<serde_json::Value>(&backup).unwrap().to_string().contains(text)
    };
    eventually(true, has_text);
    lab.client.back_up_catalog().unwrap()
}

#[test]
fn a_running_witness_is_told_what_a_restored_catalog_knows() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.arbitrate(&[A], Rule::Preference);
    lab.world().only_group().at_risk_by_witness = writes(12);
    let backup = backup_with(&lab, r#""watermarks":[[0,12]]"#);
    lab.nodes.clear();
    lab.world().only_group().at_risk_by_witness = writes(2);
    lab.lose_catalog(LONG);
    lab.await_roles();
    lab.client.restore_catalog(backup).unwrap();
    eventually(Some(12), || lab.world().recalled.first().map(|it| it.watermarks[0].1.0));
}

/// Site b is promoted, and backed up. The catalog is then lost, while site a serves as if that had
/// not happened and site b is down. Returns the backup too.
fn with_a_forgotten_promotion() -> (Deployment, Vec<u8>) {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.arbitrate(&[A], Rule::Preference);
    let before = lab.world().only_group().config.clone();
    lab.world().promote(B).unwrap();
    let backup = backup_with(&lab, r#""promotions":1"#);
    lab.world().only_group().config = before;
    lab.nodes.remove(&B0);
    lab.lose_catalog(LONG);
    lab.await_roles();
    (lab, backup)
}

fn is_promotion_recalled(lab: &mut Deployment) -> bool {
    lab.witness = None;
    lab.world().recalled.clear();
    lab.start_witness();
    eventually(1, || lab.world().recalled.len());
    lab.world().recalled[0].config.id.timeline.promotions > 0
}

#[test]
fn a_promotion_that_a_serving_copy_has_missed_is_restored_once_that_has_stopped() {
    let (mut lab, backup) = with_a_forgotten_promotion();
    assert_refused(lab.client.restore_catalog(backup.clone()), "gone on without a promotion");
    lab.nodes.clear();
    lab.await_roles();
    lab.client.restore_catalog(backup).unwrap();
    assert!(is_promotion_recalled(&mut lab));
}

/// Site b's node is silent, or is empty because its copy has moved to a node that no list names.
#[test]
fn a_restore_has_the_witness_stop_a_former_survivor() {
    for is_heard_empty in [false, true] {
        let (mut lab, backup) = with_a_forgotten_promotion();
        if is_heard_empty {
            lab.world().layouts.remove(&B0);
            lab.start_node(B0);
            lab.await_roles();
        }
        std::thread::scope(|scope| {
            let restore = scope.spawn(|| lab.client.restore_catalog(backup));
            let promotions =
                || lab.world().recalled.first().map(|it| it.config.id.timeline.promotions);
            eventually(Some(1), promotions);
            lab.world().members_are_apart = true;
            // On a busy machine the restore may stop waiting for that.
            _ = restore.join().unwrap();
        });
        eventually(true, || format!("{:?}", lab.client.events(None)).contains("is being stopped"));
    }
}

#[test]
fn a_restore_does_not_stop_a_survivor_whose_promoted_site_has_been_removed() {
    let (mut lab, backup) = with_a_forgotten_promotion();
    lab.client.remove_stolen_node(&name("b-node-0")).unwrap();
    assert_eq!(lab.client.restore_catalog(backup).unwrap().stopped_groups, 0);
    assert!(!is_promotion_recalled(&mut lab));
}

/// Site b is promoted, backed up and destroyed with the catalog. The group is rebuilt around site a,
/// and then goes on with `sites`. Returns the backup too.
fn with_an_abandoned_promotion(sites: &[Site]) -> (Deployment, Vec<u8>) {
    with_abandoned_promotions(sites, |lab| backup_with(lab, r#""promotions":1"#))
}

/// The same, with `back_up` called after the first promotion.
fn with_abandoned_promotions(
    sites: &[Site],
    back_up: fn(&mut Deployment) -> Vec<u8>,
) -> (Deployment, Vec<u8>) {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.arbitrate(&[A], Rule::Preference);
    eventually(SingleSite, || lab.group().state);
    let before = lab.world().only_group().config.clone();
    lab.world().promote(B).unwrap();
    let backup = back_up(&mut lab);
    lab.world().only_group().config = before;
    lab.world().only_group().config.admissions.push((B0, Seal(1)));
    lab.world().arbitrate(&Site::BOTH, Rule::Admission);
    lab.world().arbitrate(sites, Rule::Reissue);
    lab.lose_catalog(LONG);
    (lab, backup)
}

#[test]
fn a_restore_does_not_revive_a_promotion_while_the_nodes_of_the_rebuilt_group_are_down() {
    let (mut lab, backup) = with_an_abandoned_promotion(&Site::BOTH);
    lab.nodes.clear();
    lab.restart_manager(LONG);
    assert_refused(lab.client.restore_catalog(backup.clone()), "may have that promotion");
    [A0, B0].into_iter().for_each(|node| lab.start_node(node));
    lab.await_roles();
    lab.client.restore_catalog(backup).unwrap();
    assert!(!is_promotion_recalled(&mut lab));
}

#[test]
fn a_restore_does_not_stop_a_rebuilt_group_that_has_lost_the_promoted_site_again() {
    let (mut lab, backup) = with_an_abandoned_promotion(&[A]);
    lab.nodes.remove(&B0);
    lab.restart_manager(LONG);
    assert_refused(lab.client.restore_catalog(backup), "b-node-0 may have that promotion");
}

#[test]
fn a_restore_does_not_stop_a_rebuilt_group_if_the_backup_lacks_the_fork_from_its_timeline() {
    let after_a_loss = |lab: &mut Deployment| {
        lab.lose_catalog(LONG);
        lab.await_roles();
        lab.client.adopt_unlisted().unwrap();
        backup_with(lab, r#""promotions":1"#)
    };
    let after_a_second_promotion = |lab: &mut Deployment| {
        backup_with(lab, r#""promotions":1"#);
        lab.world().only_group().config.id.timeline.promotions += 1;
        backup_with(lab, r#""promotions":2"#)
    };
    for back_up in [after_a_loss, after_a_second_promotion] {
        let (mut lab, backup) = with_abandoned_promotions(&[A], back_up);
        lab.nodes.remove(&B0);
        lab.restart_manager(LONG);
        lab.await_roles();
        assert_refused(lab.client.restore_catalog(backup), "b-node-0 may have that promotion");
    }
}

/// See `journal/bugs/new-restore-is-not-recalled.md`.
#[test]
#[should_panic(expected = "the former survivor is left serving")]
fn known_issue_a_backup_without_the_fork_takes_a_former_survivor_for_a_rebuilt_group() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.world().only_group().config.admissions.push((B0, Seal(1)));
    lab.arbitrate(&[A], Rule::Preference);
    let before = lab.world().only_group().config.clone();
    lab.manager = None;
    lab.world().promote(B).unwrap();
    lab.world().only_group().config.admissions = [(B0, Seal(2))].into_iter().collect();
    lab.lose_catalog(LONG);
    lab.client.adopt_unlisted().unwrap();
    let backup = backup_with(&lab, r#""promotions":1"#);
    lab.nodes.remove(&B0);
    lab.manager = None;
    lab.world().only_group().config = before;
    lab.lose_catalog(LONG);
    let answer = format!("{:?}", lab.client.restore_catalog(backup));
    assert!(!answer.contains("may have that promotion"), "the former survivor is left serving");
}

/// See `journal/bugs/new-restore-is-not-recalled.md`.
#[test]
#[should_panic(expected = "the other group is not restored")]
fn known_issue_the_refusal_of_one_group_holds_up_the_whole_restore() {
    let (lab, backup) = with_abandoned_promotions(&Site::BOTH, |lab| {
        backup_with(lab, r#""promotions":1"#);
        lab.create_group("h", GroupOptions::default()).unwrap();
        let backup = lab.client.back_up_catalog().unwrap();
        // The test's world follows only one group from here on, so no order may be under way.
        let founded = |world: &World| {
            world.layouts.values().flat_map(|it| it.values()).filter(|it| it.founded).count()
        };
        eventually(4, || founded(&lab.world()));
        lab.nodes.clear();
        lab.manager = None;
        let mut world = lab.world();
        world.groups.retain(|_, it| !it.volumes.is_empty());
        let kept = *world.groups.keys().next().unwrap();
        world.layouts.values_mut().for_each(|it| it.retain(|id, _| *id == kept));
        backup
    });
    assert_refused(lab.client.restore_catalog(backup), "may have that promotion");
    assert!(lab.client.group(&name("h")).is_ok(), "the other group is not restored");
}

#[test]
fn a_restore_does_not_revive_a_promotion_that_names_none_of_the_witness_s_members() {
    let (mut lab, backup) = with_a_forgotten_promotion();
    lab.nodes.clear();
    lab.world().only_group().config.members[0].node = NodeId(2);
    lab.lose_catalog(LONG);
    assert_refused(lab.client.restore_catalog(backup), "may have that promotion");
}

#[test]
fn a_restored_promotion_is_not_ignored_while_a_node_that_only_the_backup_has_removed_is_silent() {
    let mut lab = Deployment::new(2);
    lab.nodes.remove(&NodeId(3));
    lab.client.remove_node(&name("b-node-1")).unwrap();
    lab.create_group("g", GroupOptions::default()).unwrap();
    lab.create_volume("v", MIB).unwrap();
    lab.arbitrate(&[A], Rule::Preference);
    let before = lab.world().only_group().config.clone();
    lab.world().promote(B).unwrap();
    let backup = backup_with(&lab, r#""promotions":1"#);
    lab.world().only_group().config = before;
    // The node is added again, and no process that is heard remembers its removal.
    let running = Vec::from_iter(lab.nodes.drain().map(|(id, _)| id));
    (lab.witness, lab.gateway) = (None, None);
    lab.lose_catalog(LONG);
    running.into_iter().for_each(|node| lab.start_node(node));
    lab.await_roles();
    assert_refused(lab.client.restore_catalog(backup), "b-node-1 may have that promotion");
}

#[test]
fn a_promotion_is_restored_although_a_waiting_copy_names_a_member_that_has_left_since() {
    let (mut lab, backup) = with_a_forgotten_promotion();
    let mut world = lab.world();
    world.blank.insert(A0);
    let config = &mut world.only_group().config;
    config.members.push(Placement { shard: ShardIndex(0), site: B, node: NodeId(3) });
    config.members.sort();
    drop(world);
    lab.lose_catalog(LONG);
    lab.await_roles();
    lab.client.restore_catalog(backup).unwrap();
    assert!(is_promotion_recalled(&mut lab));
}

#[test]
fn a_restored_promotion_is_ignored_if_its_copy_is_heard_without_it() {
    let (mut lab, backup) = with_a_forgotten_promotion();
    lab.start_node(B0);
    lab.await_roles();
    lab.client.restore_catalog(backup).unwrap();
    assert!(!is_promotion_recalled(&mut lab));
}

#[test]
fn a_restored_promotion_is_not_ignored_while_a_node_that_may_have_been_given_it_is_silent() {
    let (mut lab, backup) = with_a_forgotten_promotion();
    lab.start_node(B0);
    lab.await_roles();
    let entry = lab.settings.nodes[1].clone();
    let spare = NodeEntry {
        id: NodeId(3),
        name: "b-node-1".to_owned(),
        address: "spare:1".to_owned(),
        ..entry
    };
    lab.settings.nodes.push(spare);
    lab.restart_manager(LONG);
    lab.await_roles();
    assert_refused(lab.client.restore_catalog(backup), "b-node-1 may have that promotion");
}

#[test]
fn a_witness_is_told_the_last_known_configuration_before_a_promotion() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.arbitrate(&[A], Rule::Preference);
    eventually(SingleSite, || lab.group().state);
    let split = lab.world().only_group().config.id;
    lab.nodes.remove(&A0);
    eventually(Unavailable, || lab.group().state);
    lab.client.promote(&name("g"), PROMOTE_B).unwrap();
    assert_eq!(lab.world().recalled.first().map(|it| it.config.id), Some(split));
}

#[test]
fn a_witness_that_has_missed_a_change_is_told_of_it_once_the_group_is_unavailable() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let missed_since = lab.world().only_group().config.clone();
    lab.arbitrate(&[A], Rule::Preference);
    eventually(SingleSite, || lab.group().state);
    let split = std::mem::replace(&mut lab.world().only_group().config, missed_since).id;
    lab.nodes.clear();
    eventually(Some(split), || lab.world().recalled.first().map(|it| it.config.id));
}

#[test]
fn a_witness_that_starts_is_told_the_tail_limits_that_it_has_reported() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.arbitrate(&[A], Rule::Preference);
    let node = lab.world().only_group().config.absent[0].node;
    let limit = TailLimit { node, timeline: <_>::default(), view: <_>::default(), index: Index(5) };
    lab.world().tail_limits = vec![limit];
    lab.world().only_group().at_risk_by_witness = writes(12);
    eventually(Some(12), || writes_at_risk(&lab));
    lab.witness = None;
    lab.world().tail_limits.clear();
    lab.start_witness();
    eventually(Some(vec![limit]), || lab.world().recalled.first().map(|it| it.tail_limits.clone()));
}

#[test]
fn no_witness_is_asked_to_promote_while_the_survivor_is_heard_to_serve() {
    let lab = Deployment::with_volume(GroupOptions::default());
    lab.arbitrate(&[A], Rule::Preference);
    eventually(SingleSite, || lab.group().state);
    assert_refused(lab.client.promote(&name("g"), PROMOTE_B), "a current copy is reachable");
    assert_eq!(lab.world().witness_orders, []);
}

#[test]
fn promotion_is_the_witness_s_to_grant_or_refuse() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.arbitrate(&[A], Rule::Preference);
    lab.world().only_group().at_risk = writes(3);
    eventually(Some(3), || writes_at_risk(&lab));
    lab.nodes.remove(&A0);
    lab.world().refusal = Some(PromotionRefused::CurrentCopyReachable(A0));
    assert_refused(lab.client.promote(&name("g"), PROMOTE_B), "a current copy is reachable");

    lab.world().refusal = None;
    lab.world().witness_orders.clear();
    lab.witness = None;
    lab.await_roles();
    lab.start_witness();
    lab.await_roles();
    assert_eq!(lab.world().witness_orders, [], "the operator's word has lapsed");

    assert_eq!(lab.client.loss(&name("g")).unwrap().exposure.unwrap().writes, 3);
    let group = lab.client.promote(&name("g"), PROMOTE_B).unwrap();
    assert_eq!((group.state, group.serving_sites, group.at_risk), (SingleSite, vec![B], None));
}

#[test]
fn a_volume_that_was_given_up_can_grow_after_its_copies_have_returned() {
    let lab = Deployment::with_volume(GroupOptions { shards: 2, ..GroupOptions::default() });
    let members = lab.world().only_group().config.members.clone();
    let (lost, kept): (Vec<_>, Vec<_>) = members.into_iter().partition(|it| it.shard.0 == 0);
    {
        let mut world = lab.world();
        world.members_are_apart = true;
        world.emptied.extend(lost.iter().map(|it| it.node));
        world.images = vec![PromotedImage { placement: kept[0], age: ImageAge::Current }];
        world.refusal = Some(PromotionRefused::ShardsWithoutImage(vec![ShardIndex(0)]));
    }
    eventually(Unavailable, || lab.group().state);
    let promotion = Promote { give_up_lost_volumes: true, ..PROMOTE_B };
    assert_refused(lab.client.promote(&name("g"), promotion), "the witness will not promote it");

    lab.world().emptied.clear();
    lab.world().members_are_apart = false;
    eventually(InSync, || lab.group().state);
    eventually(false, || lab.client.volume(&name("v")).unwrap().pending);
    lab.client.grow_volume(&name("v"), 2 * MIB).unwrap();
    lab.client.set_volume(&name("v"), &SetVolume { access: Access::Exclusive }).unwrap();
    let is_given_up = |lab: &Deployment| {
        lab.world().layouts[&lost[0].node].values().all(|it| it.given_up_volumes.len() == 1)
    };
    assert!(is_given_up(&lab));

    // The promotion arrives after all, and starts the shard on an empty copy.
    lab.world().emptied.extend(lost.iter().map(|it| it.node));
    eventually(true, || lab.client.volume(&name("v")).is_err());
    assert!(is_given_up(&lab));
}

#[test]
fn a_lost_volume_is_given_up_after_a_restore_unless_another_shard_has_it() {
    for is_in_another_shard in [false, true] {
        let mut lab =
            Deployment::with_volume(GroupOptions { shards: 2, ..GroupOptions::default() });
        let backup = lab.client.back_up_catalog().unwrap();
        let members = lab.world().only_group().config.members.clone();
        let (lost, kept): (Vec<_>, Vec<_>) = members.into_iter().partition(|it| it.shard.0 == 0);
        {
            let mut world = lab.world();
            world.members_are_apart = true;
            world.emptied.extend(lost.iter().map(|it| it.node));
            world.emptied.extend(kept.iter().map(|it| it.node).filter(|_| !is_in_another_shard));
            world.images = vec![PromotedImage { placement: kept[0], age: ImageAge::Current }];
            world.refusal = Some(PromotionRefused::ShardsWithoutImage(vec![ShardIndex(0)]));
        }
        lab.lose_catalog(LONG);
        lab.client.restore_catalog(backup).unwrap();
        // The test's witness goes on refusing, which shows that it was asked about the empty copies.
        let promotion = Promote { give_up_lost_volumes: true, ..PROMOTE_B };
        assert_refused(
            lab.client.promote(&name("g"), promotion),
            "the witness will not promote it",
        );
        eventually((0, usize::from(!is_in_another_shard)), || {
            let layout = lab.world().layouts[&lost[0].node].values().next().unwrap().clone();
            (layout.volumes.len(), layout.given_up_volumes.len())
        });
    }
}

/// See `journal/bugs/new-lost-shard-after-a-restore.md`.
#[test]
#[should_panic(expected = "the lost volume is not named")]
fn known_issue_a_preview_does_not_name_a_lost_volume_that_the_catalog_has_forgotten() {
    let mut lab = Deployment::new(2);
    lab.create_group("g", GroupOptions { shards: 2, ..GroupOptions::default() }).unwrap();
    let backup = lab.client.back_up_catalog().unwrap();
    lab.create_volume("v", MIB).unwrap();
    eventually(Some(MIB), || lab.world().export("v"));
    lab.manager = None;
    {
        let mut world = lab.world();
        let members = world.only_group().config.members.clone();
        let kept = *members.iter().find(|it| it.shard.0 == 1).unwrap();
        world.members_are_apart = true;
        world.emptied.extend(members.iter().map(|it| it.node));
        world.images = vec![PromotedImage { placement: kept, age: ImageAge::Current }];
    }
    lab.lose_catalog(LONG);
    lab.client.restore_catalog(backup).unwrap();
    let mut plans = Vec::new();
    eventually(false, || {
        plans = lab.group().promotions;
        plans.is_empty()
    });
    let lost = plans[0].shards_without_image().next().unwrap();
    assert_eq!(lost.volumes, [name("v")], "the lost volume is not named");
}

#[test]
fn a_site_that_lost_is_held_until_the_operator_resumes_it() {
    let manual = GroupOptions { resume: ResumeMode::Manual, ..GroupOptions::default() };
    let lab = Deployment::with_volume(manual);
    for losses in 1..=2 {
        lab.arbitrate(&[A], Rule::Preference);
        lab.arbitrate(&Site::BOTH, Rule::Admission);
        eventually((InSync, vec![B]), || (lab.group().state, lab.group().held_sites));
        assert_eq!(lab.client.resume(&name("g"), B).unwrap().held_sites, []);
        let resume = lab.world().layouts[&B0].values().next().unwrap().resume;
        assert_eq!(resume, Resume::Manual { acknowledged: [0, losses] });
    }
}

#[test]
fn those_who_were_away_hear_of_deletions() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.gateway = None;
    lab.nodes.remove(&B0);
    lab.await_roles();
    lab.client.delete_volume(&name("v")).unwrap();
    lab.client.delete_group(&name("g")).unwrap();
    lab.restart_manager(SHORT);
    eventually(1, || lab.world().copies());
    assert!(lab.world().export("v").is_some());

    lab.start_gateway();
    lab.start_node(B0);
    eventually(0, || lab.world().copies());
    eventually(None, || lab.world().export("v"));
}

#[test]
fn a_witness_that_does_not_hear_a_serving_shard_is_not_asked_to_promote() {
    let mut lab = Deployment::with_volume(GroupOptions { shards: 2, ..GroupOptions::default() });
    lab.arbitrate(&[A], Rule::Preference);
    lab.nodes.remove(&A0);
    lab.await_roles();
    assert_eq!(lab.group().state, Unavailable);
    assert_refused(lab.client.promote(&name("g"), PROMOTE_B), "a current copy is reachable");
    assert_eq!(lab.world().witness_orders, []);
}

#[test]
fn a_lost_node_with_the_only_current_copy_is_removed_only_if_the_loss_is_accepted() {
    let mut lab = Deployment::new(2);
    lab.create_group("g", GroupOptions::default()).unwrap();
    lab.create_volume("v", MIB).unwrap();
    lab.arbitrate(&[Site::A], Rule::Preference);
    let id = lab.world().only_group().config.members[0].node;
    lab.nodes.remove(&id);
    lab.settings.repair_after_seconds = Some(1);
    lab.restart_manager(SHORT);
    let survivor = || lab.client.nodes().unwrap().nodes.into_iter().find(|it| it.id == id).unwrap();
    eventually(Liveness::Lost, || survivor().presence);
    let node = name(&survivor().name);
    assert_refused(lab.client.remove_node(&node), "only current copy of group g");
    lab.client.remove_node_with_its_data(&node).unwrap();
}

#[test]
fn a_lost_node_is_not_removed_on_the_word_of_a_survivor_that_has_just_died() {
    let mut lab = Deployment::new(2);
    lab.client.drain_node(&name("a-node-1")).unwrap();
    lab.create_group("g", GroupOptions::default()).unwrap();
    lab.create_volume("v", MIB).unwrap();
    lab.arbitrate(&[Site::B], Rule::Preference);
    let survivor = lab.world().only_group().config.members[0].node;
    let lost = |lab: &Deployment| {
        lab.client.nodes().unwrap().nodes.into_iter().find(|it| it.name == "a-node-0").unwrap()
    };
    lab.settings.repair_after_seconds = Some(1);
    lab.restart_manager(SHORT);
    lab.nodes.remove(&lost(&lab).id);
    eventually(Liveness::Lost, || lost(&lab).presence);
    lab.nodes.remove(&survivor);
    assert_refused(lab.client.remove_node(&name("a-node-0")), "only current copy of group g");
}

/// The operator believes that the node's disk is gone, but the node has returned, or is another.
#[test]
fn accepting_the_loss_of_a_disk_does_not_remove_a_node_that_serves_the_only_current_copy() {
    let lab = Deployment::with_volume(GroupOptions::default());
    lab.arbitrate(&[Site::A], Rule::Preference);
    assert_refused(lab.client.remove_node_with_its_data(&name("a-node-0")), "is not lost");
}

fn hear_once(lab: &mut Deployment, node: NodeId) {
    lab.start_node(node);
    lab.await_roles();
    lab.nodes.remove(&node);
}

#[test]
fn a_replaced_survivor_that_the_catalog_has_forgotten_is_kept_and_awaited() {
    let mut lab = Deployment::new(2);
    lab.create_group("g", GroupOptions::default()).unwrap();
    lab.create_volume("v", MIB).unwrap();
    let member = lab.world().only_group().config.members[0].node;
    let survivor = NodeId(member.0 ^ 2);
    let mut old_copy = lab.world().node_status(member).remove(0);
    (old_copy.placement.node, old_copy.state) = (survivor, ReplicaState::Out);
    lab.nodes.remove(&survivor);
    lab.manager = None;
    lab.world().only_group().config.id.timeline.promotions += 1;
    lab.lose_catalog(SHORT);
    lab.await_roles();
    lab.client.adopt_unlisted().unwrap();
    lab.client.wait_in_sync(LONG).unwrap();
    let group = lab.client.status().unwrap().groups.remove(0).name;
    let node = name(&format!("a-node-{}", survivor.0 / 2));
    let expect_to_be_kept = |lab: &Deployment, why| {
        assert!(!lab.client.diverged(&group).unwrap().complete);
        assert_refused(lab.client.check_node(&node), why);
        assert_refused(lab.client.remove_node(&node), why);
    };
    expect_to_be_kept(&lab, "cannot know what");

    let copies = vec![old_copy].into();
    let status = NodeStatus {
        lanes: vec![LaneStatus {
            copies,
            diverged: Vec::new(),
            traffic: Default::default(),
            usage: Default::default(),
        }],
        disk: None,
    };
    let contact = lab.contact(Role::Node(A, survivor));
    lab.nodes
        .insert(survivor, sync::node(&contact, survivor, move || Some(status.clone()), |_, _| ()));
    lab.await_roles();
    lab.nodes.remove(&survivor);
    lab.await_roles();
    expect_to_be_kept(&lab, "that a promotion of group");
}

#[test]
fn a_disk_may_be_emptied_only_if_its_node_is_stopped_and_its_groups_serve_without_it() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.restart_manager(SHORT);
    lab.arbitrate(&[Site::A], Rule::Preference);
    assert_refused(lab.client.check_node(&name("b-node-0")), "stop it first");
    lab.nodes.remove(&A0);
    assert_refused(lab.client.check_node(&name("a-node-0")), "only current copy of group g");
    // While the survivor is down, the old copy is all that a promotion could take.
    lab.nodes.remove(&B0);
    assert_refused(lab.client.check_node(&name("b-node-0")), "only current copy of group g");

    lab.start_node(A0);
    lab.restart_manager(LONG);
    hear_once(&mut lab, B0);
    lab.client.check_node(&name("b-node-0")).unwrap();
}

#[test]
fn a_disk_that_a_promotion_left_out_may_be_emptied_only_after_it_has_returned() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.arbitrate(&[A], Rule::Preference);
    lab.nodes.remove(&A0);
    lab.await_roles();
    lab.client.promote(&name("g"), PROMOTE_B).unwrap();
    let backup = || String::from_utf8(lab.client.back_up_catalog().unwrap()).unwrap();
    eventually(true, || backup().contains("left_out"));
    lab.restart_manager(SHORT);
    eventually(SingleSite, || lab.group().state);
    assert_refused(lab.client.check_node(&name("a-node-0")), "that a promotion of group g gave up");

    lab.start_node(A0);
    lab.arbitrate(&Site::BOTH, Rule::Admission);
    lab.restart_manager(LONG);
    lab.client.wait_in_sync(LONG).unwrap();
    lab.nodes.remove(&A0);
    lab.arbitrate(&[B], Rule::Silence);
    lab.client.check_node(&name("a-node-0")).unwrap();
}

#[test]
fn a_lost_node_that_a_promotion_left_out_is_removed_only_if_the_loss_is_accepted() {
    let mut lab = Deployment::new(2);
    lab.create_group("g", GroupOptions::default()).unwrap();
    let id = lab.world().only_group().config.members[0].node;
    promote_b_after_losing_a(&mut lab);
    // No node counts as lost while its whole site is silent.
    lab.start_node(NodeId(id.0 ^ 2));
    lab.settings.repair_after_seconds = Some(1);
    lab.restart_manager(LONG);
    let survivor = || lab.client.nodes().unwrap().nodes.into_iter().find(|it| it.id == id).unwrap();
    eventually(Liveness::Lost, || survivor().presence);
    lab.await_roles();
    let node = name(&survivor().name);
    assert_refused(lab.client.remove_node(&node), "that a promotion of group g gave up");
    lab.client.remove_node_with_its_data(&node).unwrap();
}

/// Site a runs alone and is lost, and site b is promoted by a manager that has started since.
fn promote_b_after_losing_a(lab: &mut Deployment) {
    lab.arbitrate(&[A], Rule::Preference);
    lab.nodes.retain(|node, _| node.0 % 2 == 1);
    lab.restart_manager(LONG);
    lab.client.promote(&name("g"), PROMOTE_B).unwrap();
    let backup = || String::from_utf8(lab.client.back_up_catalog().unwrap()).unwrap();
    eventually(true, || backup().contains("left_out"));
}

fn expect_to_be_left_out(lab: &mut Deployment, node: &str) {
    lab.restart_manager(SHORT);
    let is_left_out = |error: String| error.contains("that a promotion of group");
    eventually(Err(true), || {
        lab.client.check_node(&name(node)).map_err(|error| is_left_out(error.to_string()))
    });
}

/// Only its own node reports a copy that has been replaced, and it may have been a survivor's sibling.
#[test]
fn a_node_that_was_unheard_at_a_promotion_may_be_emptied_only_after_it_has_reported() {
    let mut lab = Deployment::new(2);
    lab.create_group("g", GroupOptions::default()).unwrap();
    let unplaced = NodeId(lab.world().only_group().config.members[0].node.0 ^ 2);
    let unplaced_name = format!("a-node-{}", unplaced.0 / 2);
    promote_b_after_losing_a(&mut lab);
    expect_to_be_left_out(&mut lab, &unplaced_name);

    lab.start_node(unplaced);
    lab.restart_manager(LONG);
    eventually(true, || {
        let nodes = lab.client.nodes().unwrap().nodes;
        nodes.iter().any(|it| it.id == unplaced && it.presence == Liveness::Up)
    });
    lab.nodes.remove(&unplaced);
    lab.client.check_node(&name(&unplaced_name)).unwrap();
}

#[test]
fn a_disk_that_a_promotion_left_out_is_kept_while_the_catalog_lacks_its_group() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    promote_b_after_losing_a(&mut lab);
    lab.world().only_group().config.removed_replicas.push(RemovedReplica {
        node: A0,
        at: WallTime(0),
        log_point: LogPoint::default(),
        omitted: false,
        passed_over: true,
        deposed: true,
    });
    lab.world().only_group().config.id.epoch += 1;
    lab.lose_catalog(SHORT);
    expect_to_be_left_out(&mut lab, "a-node-0");
}

#[test]
fn a_restore_brings_back_which_nodes_a_promotion_left_out() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    promote_b_after_losing_a(&mut lab);
    let backup = lab.client.back_up_catalog().unwrap();
    lab.lose_catalog(LONG);
    eventually(true, || {
        lab.client.status().unwrap().groups.iter().any(|it| it.state == SingleSite)
    });
    lab.client.restore_catalog(backup).unwrap();
    let backup = || String::from_utf8(lab.client.back_up_catalog().unwrap()).unwrap();
    eventually(true, || backup().contains("left_out"));
    expect_to_be_left_out(&mut lab, "a-node-0");
}

#[test]
fn an_absent_copy_is_kept_while_the_members_have_lost_blocks() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.arbitrate(&[Site::A], Rule::Silence);
    lab.world().scrub = Some(VerifyStatus { blocks_lost: 1, ..VerifyStatus::default() });
    lab.nodes.remove(&B0);
    lab.restart_manager(SHORT);
    eventually(1, || lab.group().warnings.len());
    assert_refused(lab.client.check_node(&name("b-node-0")), "may have the only");

    lab.world().scrub = None;
    lab.restart_manager(LONG);
    hear_once(&mut lab, B0);
    lab.client.check_node(&name("b-node-0")).unwrap();
}

#[test]
fn a_late_answer_to_a_promotion_is_not_taken_for_that_to_the_next() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.restart_manager(SHORT);
    lab.arbitrate(&[A], Rule::Preference);
    lab.nodes.remove(&A0);
    lab.await_roles();
    lab.world().withholds_answers = true;
    let order = |index: usize| {
        eventually(true, || lab.world().witness_orders.len() > index);
        match lab.world().witness_orders[index] {
            WitnessOrder::Promote(group, id, _) => (group, id),
            ref other => panic!("{other:?}"),
        }
    };
    let witness = lab.witness.as_ref().unwrap();
    std::thread::scope(|scope| {
        let promote = |site| lab.client.promote(&name("g"), Promote { site, ..PROMOTE_B });
        assert_refused(promote(A), "may still carry it out");
        let (group, first) = order(0);
        let retry = scope.spawn(move || promote(B));
        order(1);
        witness.promotion(group, first, Ok(()));
        assert_refused(retry.join().unwrap(), "may still carry it out");
    });
    let events = lab.client.events(None).unwrap();
    assert!(!format!("{events:?}").contains("promoted at site"), "{events:?}");
}

#[test]
fn a_promotion_whose_grant_was_never_answered_is_not_reported_as_refused() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.restart_manager(LONG);
    lab.arbitrate(&[A], Rule::Preference);
    lab.nodes.remove(&A0);
    lab.await_roles();
    lab.world().withholds_answers = true;
    std::thread::scope(|scope| {
        let command = scope.spawn(|| lab.client.promote(&name("g"), PROMOTE_B));
        eventually(1, || lab.world().witness_orders.len());
        let WitnessOrder::Promote(group, id, _) = lab.world().witness_orders[0] else { panic!() };
        lab.world().promote(B).unwrap();
        eventually(true, || lab.group().state != Unavailable);

        let refusal = PromotionRefused::CurrentCopyReachable(B0);
        lab.world().refusal = Some(refusal.clone());
        lab.world().withholds_answers = false;
        lab.witness.as_ref().unwrap().promotion(group, id, Err(refusal));
        assert_refused(command.join().unwrap(), "has been promoted");
    });
}

/// Site a's copy is moved to a node that the manager last heard before that, and which is admitted.
/// Returns that node.
fn move_to_a_node_that_falls_silent(lab: &mut Deployment) -> Name {
    lab.create_group("g", GroupOptions::default()).unwrap();
    let old = lab.world().only_group().config.members[0];
    let new = NodeId(old.node.0 ^ 2);
    let [old_name, new_name] = [old.node, new].map(|it| format!("a-node-{}", it.0 / 2));

    // The node reports until it has its first layout, and then never again.
    let has_layout = Arc::new(AtomicBool::new(false));
    let is_silent = has_layout.clone();
    let status = move || {
        let empty = NodeStatus {
            lanes: vec![LaneStatus {
                copies: Vec::new().into(),
                diverged: Vec::new(),
                traffic: Default::default(),
                usage: Default::default(),
            }],
            disk: None,
        };
        (!is_silent.load(SeqCst)).then_some(empty)
    };
    lab.nodes.remove(&new);
    let node = sync::node(&lab.contact(Role::Node(A, new)), new, status, move |_, orders| {
        has_layout.fetch_or(orders.iter().any(|it| matches!(it, NodeOrder::Layout(_))), SeqCst);
    });
    lab.client.drain_node(&name(&old_name)).unwrap();
    eventually(true, || lab.group().copies.iter().any(|it| it.node == new_name));
    drop(node);
    lab.await_roles();
    {
        let mut world = lab.world();
        let config = &mut world.only_group().config;
        config.members[0].node = new;
        config.id.epoch += 1;
    }
    eventually(2, || lab.group().copies.len());
    name(&new_name)
}

#[test]
fn a_report_from_before_a_node_had_its_copy_does_not_show_that_it_has_nothing_to_save() {
    let mut lab = Deployment::new(2);
    lab.restart_manager(LONG);
    let survivor = move_to_a_node_that_falls_silent(&mut lab);
    lab.arbitrate(&[A], Rule::Preference);
    eventually(Unavailable, || lab.group().state);
    lab.client.promote(&name("g"), PROMOTE_B).unwrap();
    let backup = || String::from_utf8(lab.client.back_up_catalog().unwrap()).unwrap();
    eventually(true, || backup().contains("left_out"));
    expect_to_be_left_out(&mut lab, survivor.as_str());
}

#[test]
fn diverged_data_is_not_complete_while_a_node_that_a_promotion_left_out_is_down() {
    for is_removed in [false, true] {
        let mut lab = Deployment::new(2);
        lab.create_group("g", GroupOptions::default()).unwrap();
        let member = lab.world().only_group().config.members[0].node;
        let unplaced = NodeId(member.0 ^ 2);
        promote_b_after_losing_a(&mut lab);
        lab.start_node(member);
        lab.arbitrate(&Site::BOTH, Rule::Admission);
        lab.client.wait_in_sync(LONG).unwrap();
        let is_complete = |lab: &Deployment| lab.client.diverged(&name("g")).unwrap().complete;
        assert!(!is_complete(&lab));

        match is_removed {
            true => {
                let node = name(&format!("a-node-{}", unplaced.0 / 2));
                lab.client.remove_stolen_node(&node).unwrap();
            }
            false => lab.start_node(unplaced),
        }
        eventually(true, || is_complete(&lab));
    }
}
