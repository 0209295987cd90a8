//! A group's preferred site, when its writers are at the other.

use twinsite_api::admin::*;
use twinsite_protocol::types::fence::Access;
use twinsite_protocol::types::ids::Site;

use crate::deployment::*;

#[test]
fn auto_follows_the_only_writer_while_in_sync_and_a_fixed_preference_stays() {
    let lab = Deployment::new(1);
    let groups =
        [("auto", Preference::Auto), ("fixed", Preference::A), ("split", Preference::Auto)];
    let rows = groups.map(|(it, prefer_site)| {
        let (group, volume) = (name(it), name(it));
        ImportRow { group, volume, size_bytes: MIB, prefer_site, access: Access::Auto }
    });
    lab.client.import(&Import { rows: rows.into(), options: GroupOptions::default() }).unwrap();
    {
        let world = &mut *lab.world();
        let split = world.directory.volumes["split"].address.group;
        let config = &mut world.groups.get_mut(&split).unwrap().config;
        let at_a = config.members.remove(0);
        config.absent.push(at_a);
        config.id.epoch += 1;
        config.note_exposure(Default::default());
        (world.heard_by_witness, world.written_at) = (vec![A0, B0], [B0].into());
    }
    let seen = || {
        let views = groups.map(|(it, _)| lab.client.group(&name(it)).unwrap());
        views.map(|view| (view.prefer, view.written_elsewhere))
    };
    std::thread::sleep(LONG / 2);
    assert_eq!(seen(), [(Site::A, false); 3]);
    eventually([(Site::B, false), (Site::A, true), (Site::A, false)], seen);
}

#[test]
fn no_command_relies_on_a_site_that_lacks_blocks() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.world().heard_by_witness = vec![A0, B0];
    lab.world().lacking_blocks.insert(B0);
    lab.restart_manager(SHORT);
    eventually(GroupState::Degraded, || lab.group().state);

    let switchover = Bulk { names: vec![name("g")], request: Switchover { site: Site::B } };
    eventually(true, || {
        let failed = lab.client.switch_over(&switchover).unwrap().failed;
        assert!(lab.world().layouts[&B0].values().all(|it| it.prefer == Site::A));
        failed[0].error.contains("may lack blocks") || failed[0].error.contains("fetching blocks")
    });
    let maintenance = BeginMaintenance { targets: vec!["a".into()], seconds: 60, dry_run: true };
    assert_eq!(lab.client.begin_maintenance(&maintenance).unwrap().stopped_groups, [name("g")]);
    lab.nodes.remove(&A0);
    lab.await_roles();
    assert_refused(lab.client.check_node(&name("a-node-0")), "only current copy of group g");
}
