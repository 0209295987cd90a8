//! Detaching and exclusive access, when the shard is slow or the catalog is old.

use twinsite_api::admin::{GroupOptions, SetVolume};
use twinsite_manager::COMMAND_TIMEOUT;
use twinsite_protocol::types::fence::{
    Access, AccessEpoch, AccessSetting, Attachment, AttachmentEpoch, Detachment, FencePolicy,
    NameHash, Revocations,
};
use twinsite_protocol::types::ids::{NodeId, Site};
use twinsite_protocol::types::status::Rule;
use twinsite_protocol::witness::PromotionRefused;

use crate::deployment::*;

fn epoch_of(lab: &Deployment, host: &str) -> Option<AttachmentEpoch> {
    lab.world().directory.volumes["v"].hosts.get(host).copied()
}

fn committed(lab: &Deployment) -> FencePolicy {
    lab.world().only_group().fences.values().next().cloned().unwrap_or_default().policy
}

#[test]
fn detach_succeeds_only_once_the_shard_has_committed_it() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.restart_manager(SHORT);
    let (volume, host) = (name("v"), name("h"));
    lab.client.attach(&volume, &host).unwrap();
    eventually(true, || epoch_of(&lab, "h").is_some());
    let epoch = epoch_of(&lab, "h").unwrap();
    lab.world().commits_stall = true;
    for _repeated in 0..2 {
        assert_refused(lab.client.detach(&volume, &host), "recorded, but is not yet in force");
    }
    assert_refused(lab.client.detach(&volume, &name("other")), "not attached");
    assert_eq!(epoch_of(&lab, "h"), None);

    lab.world().commits_stall = false;
    eventually(false, || lab.client.volume(&volume).unwrap().pending);
    assert!(committed(&lab).revoked.contains(epoch));
}

#[test]
fn a_gateway_that_misses_a_rename_is_shut_out_and_the_others_stay_attached() {
    let lab = Deployment::with_volume(GroupOptions::default());
    lab.client.attach(&name("v"), &name("h")).unwrap();
    eventually(true, || epoch_of(&lab, "h").is_some());
    let old = epoch_of(&lab, "h").unwrap();
    lab.client.rename_volume(&name("v"), name("w")).unwrap();
    let new = lab.world().directory.volumes["w"].hosts["h"];
    assert_eq!([old, new].map(|it| committed(&lab).revoked.contains(it)), [true, false]);
}

#[test]
fn a_gateway_that_misses_a_rename_is_shut_out_although_it_needs_no_attachment() {
    let lab = Deployment::with_volume(GroupOptions::default());
    let shown =
        |volume| lab.world().directory.volumes[volume].revoked.unattached(Default::default());
    for (from, to) in [("v", "w"), ("w", "v")] {
        let old = shown(from);
        lab.client.rename_volume(&name(from), name(to)).unwrap();
        assert_eq!(
            [old, shown(to)].map(|it| committed(&lab).revoked.revokes(it, None)),
            [true, false]
        );
    }
}

#[test]
fn a_rename_frees_one_name_and_publishes_the_other_only_once_it_is_committed() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let served = |lab: &Deployment| Vec::from_iter(lab.world().directory.volumes.keys().cloned());
    lab.restart_manager(SHORT);
    lab.world().commits_stall = true;
    assert_refused(lab.client.rename_volume(&name("v"), name("w")), "has not committed");
    lab.restart_manager(SHORT);
    assert_refused(lab.create_volume("v", 1 << 20), "may still serve it as v");
    eventually(Vec::new(), || served(&lab));

    lab.world().commits_stall = false;
    eventually(vec![name("w")], || served(&lab));
    lab.restart_manager(COMMAND_TIMEOUT);
    lab.create_volume("v", 1 << 20).unwrap();
}

#[test]
fn no_backup_brings_back_a_former_name_and_the_right_one_can_be_given_again() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let backup = lab.client.back_up_catalog().unwrap();
    lab.client.rename_volume(&name("v"), name("w")).unwrap();
    let by_id = name(&format!("volume-{}", lab.client.volume(&name("w")).unwrap().id));
    lab.lose_catalog(COMMAND_TIMEOUT);
    for _ in 0..2 {
        lab.client.restore_catalog(backup.clone()).unwrap();
        eventually(true, || lab.client.volume(&by_id).is_ok_and(|it| !it.pending));
    }
    lab.client.rename_volume(&by_id, name("w")).unwrap();
    assert_eq!(Vec::from_iter(lab.world().directory.volumes.keys().cloned()), [name("w")]);
}

#[test]
fn an_old_catalog_takes_back_no_fence_and_attaches_with_a_live_epoch() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let (volume, host) = (name("v"), name("h"));
    lab.client.attach(&volume, &host).unwrap();
    let revoked = epoch_of(&lab, "h").unwrap();
    lab.manager = None;
    let old = std::fs::read(lab.catalog_file()).unwrap();
    lab.restart_manager(COMMAND_TIMEOUT);
    lab.client.detach(&volume, &host).unwrap();
    lab.client.set_volume(&volume, &SetVolume { access: Access::Exclusive }).unwrap();

    lab.manager = None;
    std::fs::write(lab.catalog_file(), old).unwrap();
    lab.restart_manager(COMMAND_TIMEOUT);
    eventually((Vec::new(), Access::Exclusive), || {
        lab.client.volume(&volume).map(|view| (view.hosts, view.access)).unwrap()
    });
    lab.client.attach(&volume, &host).unwrap();
    let policy = committed(&lab);
    assert!(policy.revoked.contains(revoked));
    assert!(!policy.revoked.contains(epoch_of(&lab, "h").unwrap()));
}

#[test]
fn a_restore_keeps_an_attachment_that_is_newer_than_its_backup() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let backup = lab.client.back_up_catalog().unwrap();
    lab.client.attach(&name("v"), &name("h")).unwrap();
    let epoch = epoch_of(&lab, "h").unwrap();
    lab.lose_catalog(COMMAND_TIMEOUT);
    lab.client.restore_catalog(backup).unwrap();
    assert_eq!(lab.client.volume(&name("v")).unwrap().hosts, [name("h")]);
    lab.client.attach(&name("v"), &name("other")).unwrap();
    lab.client.detach(&name("v"), &name("other")).unwrap();
    assert!(!committed(&lab).revoked.contains(epoch));
}

#[test]
fn a_catalog_whose_disk_goes_back_regains_the_attachments_that_have_not_ended() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let gateway = name(&lab.client.roles().unwrap().gateways[0].name);
    lab.manager = None;
    let old = std::fs::read(lab.catalog_file()).unwrap();
    lab.restart_manager(COMMAND_TIMEOUT);
    lab.await_roles();
    lab.client.attach(&name("v"), &name("h")).unwrap();
    lab.client.attach(&name("v"), &gateway).unwrap();
    eventually(true, || epoch_of(&lab, gateway.as_str()).is_some());
    let go_back = |lab: &mut Deployment| {
        lab.manager = None;
        std::fs::write(lab.catalog_file(), &old).unwrap();
        lab.restart_manager(COMMAND_TIMEOUT);
        lab.await_roles();
    };
    go_back(&mut lab);
    // The host's would need the word of a second gateway.
    eventually(vec![gateway.clone()], || lab.client.volume(&name("v")).unwrap().hosts);

    lab.client.detach(&name("v"), &gateway).unwrap();
    go_back(&mut lab);
    assert_eq!(lab.client.volume(&name("v")).unwrap().hosts, []);
}

#[test]
fn a_catalog_whose_disk_goes_back_regains_an_attachment_that_has_replaced_its_own() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let (volume, gateway) = (name("v"), name(&lab.client.roles().unwrap().gateways[0].name));
    lab.client.attach(&volume, &gateway).unwrap();
    lab.manager = None;
    let old = std::fs::read(lab.catalog_file()).unwrap();
    lab.restart_manager(COMMAND_TIMEOUT);
    lab.await_roles();
    lab.client.detach(&volume, &gateway).unwrap();
    eventually(None, || epoch_of(&lab, gateway.as_str()));
    lab.client.attach(&volume, &gateway).unwrap();
    eventually(true, || epoch_of(&lab, gateway.as_str()).is_some());
    let second = epoch_of(&lab, gateway.as_str());

    lab.manager = None;
    std::fs::write(lab.catalog_file(), &old).unwrap();
    lab.restart_manager(COMMAND_TIMEOUT);
    lab.await_roles();
    // Once this shows, the gateway has the new manager's directory.
    lab.client.attach(&volume, &name("h")).unwrap();
    eventually(true, || epoch_of(&lab, "h").is_some());
    eventually(second, || epoch_of(&lab, gateway.as_str()));
}

#[test]
fn a_site_that_is_promoted_after_a_restore_has_the_backup_s_detachments() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let (volume, host) = (name("v"), name("h"));
    lab.client.attach(&volume, &host).unwrap();
    lab.nodes.remove(&B0);
    lab.arbitrate(&[Site::A], Rule::Silence);
    lab.await_roles();
    lab.client.detach(&volume, &host).unwrap();
    let backup = lab.client.back_up_catalog().unwrap();
    lab.nodes.remove(&A0);
    lab.lose_catalog(COMMAND_TIMEOUT);
    lab.start_node(B0);
    lab.client.restore_catalog(backup).unwrap();

    // The promotion is refused, so that what is checked is the layout that it would have found.
    lab.world().refusal = Some(PromotionRefused::NoImage);
    assert_refused(lab.client.promote(&name("g"), PROMOTE_B), "no image");
    assert!(lab.world().layouts[&B0].values().all(|layout| !layout.fences.is_empty()));
}

#[test]
fn a_site_is_not_promoted_before_it_has_heard_of_a_detachment() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.restart_manager(SHORT);
    let (volume, host) = (name("v"), name("h"));
    lab.client.attach(&volume, &host).unwrap();
    lab.nodes.remove(&B0);
    lab.arbitrate(&[Site::A], Rule::Silence);
    lab.await_roles();
    lab.client.detach(&volume, &host).unwrap();
    lab.nodes.remove(&A0);
    lab.await_roles();

    assert_refused(lab.client.promote(&name("g"), PROMOTE_B), "which hosts are fenced");
    assert_eq!(lab.world().witness_orders, []);
    lab.start_node(B0);
    lab.await_roles();
    lab.client.promote(&name("g"), PROMOTE_B).unwrap();
    assert!(lab.world().layouts[&B0].values().all(|layout| !layout.fences.is_empty()));
}

#[test]
fn a_backup_s_detachments_are_added_to_those_of_an_old_catalog() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let (volume, host) = (name("v"), name("h"));
    lab.client.attach(&volume, &host).unwrap();
    let epoch = epoch_of(&lab, "h").unwrap();
    lab.nodes.remove(&B0);
    lab.arbitrate(&[Site::A], Rule::Silence);
    lab.await_roles();
    lab.manager = None;
    let old = std::fs::read(lab.catalog_file()).unwrap();
    lab.restart_manager(COMMAND_TIMEOUT);
    lab.client.detach(&volume, &host).unwrap();
    let backup = lab.client.back_up_catalog().unwrap();

    // Only the backup knows of the detachment now.
    lab.nodes.remove(&A0);
    lab.manager = None;
    std::fs::write(lab.catalog_file(), old).unwrap();
    lab.world().only_group().fences.clear();
    lab.start_node(B0);
    lab.restart_manager(COMMAND_TIMEOUT);
    lab.client.restore_catalog(backup).unwrap();

    lab.client.promote(&name("g"), PROMOTE_B).unwrap();
    assert!(committed(&lab).revoked.contains(epoch));
    assert_eq!(lab.client.volume(&volume).unwrap().hosts, []);
}

fn set(lab: &Deployment, access: Access) {
    lab.client.set_volume(&name("v"), &SetVolume { access }).unwrap();
}

/// Makes the volume exclusive, releases it and shares it. Then the catalog and the nodes forget
/// that, as in a promotion with an old catalog. Returns a backup that knows of it.
fn give_up_changes(lab: &mut Deployment) -> Vec<u8> {
    give_up_changes_after(lab, |_| ())
}

fn give_up_changes_after(lab: &mut Deployment, first: impl FnOnce(&Deployment)) -> Vec<u8> {
    lab.manager = None;
    let (old, fences) =
        (std::fs::read(lab.catalog_file()).unwrap(), lab.world().only_group().fences.clone());
    lab.restart_manager(COMMAND_TIMEOUT);
    first(lab);
    set(lab, Access::Exclusive);
    lab.client.release(&name("v"), &Default::default()).unwrap();
    set(lab, Access::Shared);
    eventually(true, || {
        let world = lab.world();
        let mut fences = world.layouts.values().flat_map(|it| it.values()).map(|it| &it.fences);
        fences.all(|it| it.iter().any(|(_, policy)| policy.access.access == Access::Shared))
    });
    let backup = lab.client.back_up_catalog().unwrap();

    lab.nodes.clear();
    lab.manager = None;
    std::fs::write(lab.catalog_file(), old).unwrap();
    lab.world()
        .layouts
        .values_mut()
        .flat_map(|it| it.values_mut())
        .for_each(|it| it.fences.clear());
    lab.world().only_group().fences = fences;
    [A0, B0].into_iter().for_each(|node| lab.start_node(node));
    lab.restart_manager(COMMAND_TIMEOUT);
    backup
}

/// Restores the backup while no node is heard, and then starts the nodes.
fn restore_unheard(lab: &mut Deployment, backup: Vec<u8>) {
    lab.nodes.clear();
    lab.restart_manager(COMMAND_TIMEOUT);
    lab.client.restore_catalog(backup).unwrap();
    [A0, B0].into_iter().for_each(|node| lab.start_node(node));
    lab.await_roles();
}

#[track_caller]
fn assert_still_fenced(lab: &Deployment) {
    // Growth commits the layout that the restore has left.
    eventually(false, || lab.client.volume(&name("v")).unwrap().pending);
    lab.client.grow_volume(&name("v"), 2 * MIB).unwrap();
    let policy = committed(lab);
    assert_eq!(lab.client.volume(&name("v")).unwrap().access, Access::Exclusive);
    assert_eq!((policy.access.access, policy.release.serial), (Access::Exclusive, 0));
}

#[test]
fn a_restore_lifts_no_fence_of_a_volume_in_service() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let backup = give_up_changes(&mut lab);
    set(&lab, Access::Exclusive);
    lab.client.restore_catalog(backup).unwrap();
    assert_still_fenced(&lab);
}

#[test]
fn a_restore_lifts_no_later_fence_while_no_serving_copy_is_heard() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let backup = give_up_changes(&mut lab);
    set(&lab, Access::Exclusive);
    restore_unheard(&mut lab, backup);
    assert_still_fenced(&lab);
}

#[test]
fn a_restore_to_an_empty_catalog_lifts_no_later_fence() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let backup = give_up_changes(&mut lab);
    set(&lab, Access::Exclusive);
    lab.lose_catalog(COMMAND_TIMEOUT);
    lab.client.restore_catalog(backup).unwrap();
    assert_still_fenced(&lab);
}

#[test]
fn a_restore_does_not_share_a_volume_that_a_promotion_has_left_exclusive() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    set(&lab, Access::Exclusive);
    lab.gateway = None;
    let backup = give_up_changes(&mut lab);
    restore_unheard(&mut lab, backup);
    lab.start_gateway();
    lab.await_roles();
    assert_still_fenced(&lab);
}

#[test]
fn an_old_catalog_does_not_make_a_volume_exclusive_that_the_nodes_share() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    set(&lab, Access::Exclusive);
    lab.manager = None;
    let old = std::fs::read(lab.catalog_file()).unwrap();
    lab.restart_manager(COMMAND_TIMEOUT);
    set(&lab, Access::Shared);
    lab.nodes.clear();
    lab.manager = None;
    std::fs::write(lab.catalog_file(), old).unwrap();
    lab.restart_manager(COMMAND_TIMEOUT);
    // An adoption waits for the gateway's directory.
    lab.client.adopt_unlisted().unwrap();
    [A0, B0].into_iter().for_each(|node| lab.start_node(node));
    eventually(Access::Shared, || lab.client.volume(&name("v")).unwrap().access);
    assert_eq!(committed(&lab).access.access, Access::Shared);
}

/// A time in the year 2200, in milliseconds, as a manager whose clock was wrong would have used.
const FAR_AHEAD: u64 = 7_260_000_000_000;

#[test]
fn a_change_of_access_outranks_those_that_were_given_up_although_the_clock_has_gone_back() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let id = lab.world().directory.volumes["v"].address.volume;
    lab.gateway = None;
    let backup = give_up_changes_after(&mut lab, |lab| {
        let access = AccessSetting { epoch: AccessEpoch(FAR_AHEAD), access: Access::Exclusive };
        lab.world().only_group().fences.entry(id).or_default().policy.access = access;
        eventually(Access::Exclusive, || lab.client.volume(&name("v")).unwrap().access);
    });
    lab.world().only_group().config.id.timeline.promotions += 1;
    lab.restart_manager(COMMAND_TIMEOUT);
    set(&lab, Access::Exclusive);
    lab.lose_catalog(COMMAND_TIMEOUT);
    lab.client.restore_catalog(backup).unwrap();
    lab.start_gateway();
    lab.await_roles();
    assert_still_fenced(&lab);
}

#[test]
fn a_detachment_revokes_a_forgotten_attachment_that_a_log_which_is_heard_later_spares() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let id = lab.world().directory.volumes["v"].address.volume;
    let forgotten = AttachmentEpoch(FAR_AHEAD);
    lab.client.attach(&name("v"), &name("h")).unwrap();
    lab.nodes.clear();
    lab.restart_manager(SHORT);
    lab.world().only_group().fences.entry(id).or_default().policy.revoked =
        Revocations::below(AttachmentEpoch(FAR_AHEAD + 1), [forgotten].into_iter());
    assert_refused(lab.client.detach(&name("v"), &name("h")), "recorded, but is not yet in force");
    [A0, B0].into_iter().for_each(|node| lab.start_node(node));
    eventually(false, || lab.client.volume(&name("v")).unwrap().pending);
    assert!(committed(&lab).revoked.contains(forgotten));
}

/// Whether the log refuses host h's attachment from [`FAR_AHEAD`], at a gateway that had `heard` this.
fn is_forgotten_attachment_revoked(lab: &Deployment, heard: Detachment) -> bool {
    let forgotten = Attachment::Host(AttachmentEpoch(FAR_AHEAD + 1), heard);
    committed(lab).revoked.revokes(forgotten, Some(NameHash::of("h")))
}

#[test]
fn a_detachment_revokes_a_forgotten_attachment_although_the_clock_has_gone_back() {
    let lab = Deployment::with_volume(GroupOptions::default());
    lab.client.attach(&name("v"), &name("h")).unwrap();
    lab.client.detach(&name("v"), &name("h")).unwrap();
    assert!(is_forgotten_attachment_revoked(&lab, Detachment(0)));

    lab.client.attach(&name("v"), &name("h")).unwrap();
    eventually(true, || epoch_of(&lab, "h").is_some());
    let host = NameHash::of("h");
    let heard = lab.world().directory.volumes["v"].revoked.last_detachment(host);
    let again = Attachment::Host(epoch_of(&lab, "h").unwrap(), heard);
    assert!(!committed(&lab).revoked.revokes(again, Some(host)));
}

#[test]
fn so_it_does_if_that_followed_a_forgotten_detachment_in_a_log_which_is_heard_later() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let id = lab.world().directory.volumes["v"].address.volume;
    lab.client.attach(&name("v"), &name("h")).unwrap();
    lab.nodes.clear();
    lab.restart_manager(SHORT);
    let mut earlier = Revocations::below(AttachmentEpoch(FAR_AHEAD), std::iter::empty());
    earlier.add_detachment(NameHash::of("h"));
    lab.world().only_group().fences.entry(id).or_default().policy.revoked = earlier;
    assert_refused(lab.client.detach(&name("v"), &name("h")), "recorded, but is not yet in force");
    [A0, B0].into_iter().for_each(|node| lab.start_node(node));
    eventually(false, || lab.client.volume(&name("v")).unwrap().pending);
    assert!(is_forgotten_attachment_revoked(&lab, Detachment(FAR_AHEAD)));
}

/// The gateway knows of a detachment of host h that no log and no catalog has.
fn with_detachment_only_at_the_gateway(lab: &mut Deployment) {
    lab.gateway = None;
    lab.await_roles();
    let earlier = Revocations::of_detachment(NameHash::of("h"), Detachment(FAR_AHEAD));
    lab.world().directory.volumes.get_mut("v").unwrap().revoked = earlier;
    lab.restart_manager(COMMAND_TIMEOUT);
    lab.start_gateway();
    lab.await_roles();
    // An adoption waits for the gateway's directory.
    lab.client.adopt_unlisted().unwrap();
}

#[test]
fn and_if_it_followed_one_which_only_a_gateway_knows() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.client.attach(&name("v"), &name("h")).unwrap();
    with_detachment_only_at_the_gateway(&mut lab);
    lab.client.detach(&name("v"), &name("h")).unwrap();
    assert!(is_forgotten_attachment_revoked(&lab, Detachment(FAR_AHEAD)));
    assert!(committed(&lab).revoked.last_detachment(NameHash::of("h")) > Detachment(FAR_AHEAD));
}

#[test]
fn an_attachment_gives_the_log_the_detachment_that_its_gateway_dates_it_by() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    with_detachment_only_at_the_gateway(&mut lab);
    lab.client.attach(&name("v"), &name("h")).unwrap();
    let host = NameHash::of("h");
    let heard = lab.world().directory.volumes["v"].revoked.last_detachment(host);
    assert_eq!(committed(&lab).revoked.last_detachment(host), heard);
}

#[test]
fn the_last_image_gets_its_fences_after_the_restore_of_a_backup_from_before_its_move() {
    let mut lab = Deployment::new(2);
    lab.create_group("g", GroupOptions::default()).unwrap();
    lab.create_volume("v", MIB).unwrap();
    set(&lab, Access::Exclusive);
    let backup = lab.client.back_up_catalog().unwrap();
    let moved_from = lab.world().only_group().config.members[1].node;
    let moved_to = NodeId(moved_from.0 ^ 2);
    lab.manager = None;
    lab.nodes.clear();
    {
        // Site b's copy moves and drops out, and no other copy is left.
        let mut world = lab.world();
        let mut layouts = world.layouts.remove(&moved_from).unwrap();
        for layout in layouts.values_mut() {
            layout.revision += 1;
            layout.placements.iter_mut().find(|it| it.node == moved_from).unwrap().node = moved_to;
        }
        world.layouts = [(moved_to, layouts)].into();
        world.only_group().config.members[1].node = moved_to;
        world.arbitrate(&[Site::A], Rule::Silence);
    }
    lab.start_node(moved_to);
    lab.lose_catalog(COMMAND_TIMEOUT);
    lab.client.restore_catalog(backup).unwrap();
    lab.await_roles();
    lab.client.promote(&name("g"), PROMOTE_B).unwrap();
}
