//! Groups and volumes come and go.

use std::collections::HashSet;

use twinsite_api::admin::*;
use twinsite_api::sync::WitnessOrder;
use twinsite_protocol::types::extent::VOLUME_SIZE_MAX;
use twinsite_protocol::types::fence::Access;
use twinsite_protocol::types::ids::Site;
use twinsite_protocol::types::status::VerifyStatus;

use crate::deployment::*;

fn shape(copies_per_site: u8, shards: u16) -> GroupOptions {
    GroupOptions { copies_per_site, shards, ..GroupOptions::default() }
}

fn row(group: &str, volume: &str, size_bytes: u64, prefer_site: Site) -> ImportRow {
    ImportRow {
        group: name(group),
        volume: name(volume),
        size_bytes,
        prefer_site: prefer_site.into(),
        access: Access::Auto,
    }
}

#[test]
fn hosts_see_each_change_by_the_time_it_returns() {
    let lab = Deployment::new(1);
    lab.client.wait_in_sync(std::time::Duration::ZERO).unwrap();
    lab.create_group("g", shape(1, 1)).unwrap();
    lab.create_volume("v", MIB).unwrap();
    assert_eq!(lab.world().export("v"), Some(MIB));
    lab.client.grow_volume(&name("v"), VOLUME_SIZE_MAX).unwrap();
    assert_eq!(lab.world().export("v"), Some(VOLUME_SIZE_MAX));
    let first = lab.world().directory.volumes["v"].address;

    lab.purge_volume("v").unwrap();
    assert_eq!(lab.world().export("v"), None);
    assert!(lab.world().only_group().volumes.is_empty());
    lab.create_volume("v", 512).unwrap();
    assert_ne!(lab.world().directory.volumes["v"].address, first);

    lab.client.delete_volume(&name("v")).unwrap();
    lab.client.delete_group(&name("g")).unwrap();
    assert_eq!(lab.client.status().unwrap().groups, []);
    eventually(0, || lab.world().copies());
    eventually(true, || {
        lab.world().witness_orders.contains(&WitnessOrder::DeleteGroup(first.group))
    });
}

#[test]
fn bad_requests_change_nothing() {
    let lab = Deployment::with_volume(shape(1, 1));
    let before = lab.client.volumes(None).unwrap();
    assert_refused(lab.create_group("g", shape(1, 1)), "already exists");
    assert_refused(lab.create_group("h", shape(2, 1)), "2 in site a, but it has 1");
    assert_refused(lab.create_group("h", shape(3, 1)), "1 or 2 copies");
    assert_refused(lab.create_group("h", shape(1, 0)), "at least 1 shard");
    assert_refused(lab.create_volume("v", MIB), "already exists");
    for size in [0, 1000, VOLUME_SIZE_MAX + 512] {
        assert_refused(lab.create_volume("w", size), "multiple of 512");
    }
    assert_refused(lab.client.grow_volume(&name("v"), 512), "never shrink");
    assert_refused(lab.client.delete_volume(&name("w")), "no volume w");
    assert_refused(lab.client.delete_group(&name("g")), "still has 1 volume");
    assert_refused(lab.client.events(Some(&name("h"))), "no group h");
    assert_refused(lab.client.resume(&name("g"), Site::B), "resumes by itself");
    for (bad, words) in [
        (row("h", "x", MIB, Site::B), "listed twice"),
        (row("h", "v", MIB, Site::B), "already exists"),
        (row("h", "y", 7, Site::B), "multiple of 512"),
        (row("h", "y", MIB, Site::A), "but it prefers site b"),
        (row("g", "y", MIB, Site::B), "but it prefers site a"),
    ] {
        let rows = vec![row("h", "x", MIB, Site::B), bad];
        assert_refused(lab.client.import(&Import { rows, options: shape(1, 1) }), words);
    }
    assert_eq!(lab.client.volumes(None).unwrap(), before);
    assert_eq!(lab.client.status().unwrap().groups.len(), 1);
    assert_eq!(lab.world().copies(), 2);
}

#[test]
fn one_of_several_rivals_gets_the_name() {
    let lab = Deployment::with_volume(shape(1, 1));
    let winners = |attempt: &(dyn Fn() -> bool + Sync)| {
        std::thread::scope(|scope| {
            let rivals: Vec<_> = (0..8).map(|_| scope.spawn(attempt)).collect();
            rivals.into_iter().map(|rival| usize::from(rival.join().unwrap())).sum::<usize>()
        })
    };
    assert_eq!(winners(&|| lab.create_group("h", shape(1, 1)).is_ok()), 1);
    assert_eq!(winners(&|| lab.create_volume("w", MIB).is_ok()), 1);
}

#[test]
fn shards_share_the_volumes_and_are_verified_together() {
    let lab = Deployment::with_volume(shape(2, 2));
    lab.create_volume("w", MIB).unwrap();
    let nodes: HashSet<_> = lab.group().copies.into_iter().map(|copy| copy.node).collect();
    assert_eq!(nodes.len(), 8);
    let volumes = lab.client.volumes(Some(&name("g"))).unwrap();
    assert_ne!(volumes[0].shard, volumes[1].shard);

    for blocks_lost in [0, 2] {
        let findings = VerifyStatus { done: true, copies: 4, blocks_lost, ..Default::default() };
        lab.world().findings = VerifyStatus { blocks_compared: 10, ..findings };
        let found = lab.client.verify(&name("g")).unwrap();
        assert_eq!((found.copies_compared, found.copies_wanted), (4, 4));
        assert_eq!((found.blocks_compared, found.blocks_lost), (20, 2 * blocks_lost));
    }
}

#[test]
fn a_group_creation_that_stalls_names_who_is_missing_and_leaves_nothing() {
    let mut lab = Deployment::new(1);
    lab.restart_manager(SHORT);
    lab.world().blank.insert(B0);
    assert_refused(lab.create_group("g", shape(1, 1)), "waiting for b-node-0;");
    assert_eq!(lab.client.status().unwrap().groups, []);
    eventually(0, || lab.world().copies());

    lab.witness = None;
    lab.nodes.clear();
    lab.await_roles();
    assert_refused(
        lab.create_group("g", shape(1, 1)),
        "waiting for a-node-0, b-node-0, the witness;",
    );
}

#[test]
fn a_volume_is_published_only_once_it_is_committed() {
    let mut lab = Deployment::with_volume(shape(1, 1));
    lab.restart_manager(SHORT);
    lab.world().commits_stall = true;
    assert_refused(lab.create_volume("w", MIB), "stays ordered");
    assert_refused(lab.client.grow_volume(&name("v"), 2 * MIB), "stays ordered");
    assert_eq!(lab.world().export("w"), None);
    assert_eq!(lab.world().export("v"), Some(MIB));

    lab.restart_manager(SHORT);
    lab.world().commits_stall = false;
    eventually([Some(2 * MIB), Some(MIB)], || ["v", "w"].map(|name| lab.world().export(name)));
}

#[test]
fn twelve_thousand_groups_are_imported() {
    const GROUPS: usize = 12_000;
    let mut lab = Deployment::new(1);
    let rows = (0..GROUPS).map(|n| row(&format!("g{n}"), &format!("v{n}"), MIB, Site::BOTH[n % 2]));
    let imported = lab.client.import(&Import { rows: rows.collect(), options: shape(1, 1) });
    assert_eq!(imported.unwrap(), Imported { groups: GROUPS, volumes: GROUPS });
    eventually(GROUPS, || lab.world().directory.volumes.len());

    lab.restart_manager(SHORT);
    lab.client.wait_in_sync(LONG).unwrap();
    eventually(GROUPS, || {
        let groups = lab.client.status().unwrap().groups;
        groups.iter().filter(|it| it.state == GroupState::InSync && it.size_bytes == MIB).count()
    });
}

#[test]
fn a_group_whose_nodes_cannot_reach_each_other_is_not_created() {
    let mut lab = Deployment::new(1);
    lab.restart_manager(SHORT);
    lab.world().members_are_apart = true;
    assert_refused(lab.create_group("g", GroupOptions::default()), "nothing was created");
    assert_eq!(lab.client.status().unwrap().groups, []);
    eventually(0, || lab.world().copies());
}

#[test]
fn two_copies_on_one_machine_are_parted_once_another_machine_is_up() {
    let mut lab = Deployment::new(3);
    let elsewhere = lab.settings.nodes[5].id;
    for node in &mut lab.settings.nodes {
        let machine = if node.site == Site::B && node.id != elsewhere { 1 } else { node.id.0 };
        node.host = Some(format!("machine-{machine}"));
    }
    lab.nodes.remove(&elsewhere);
    lab.restart_manager(LONG);
    lab.create_group("g", GroupOptions { copies_per_site: 2, ..GroupOptions::default() }).unwrap();
    lab.start_node(elsewhere);
    eventually(true, || lab.group().copies.iter().any(|copy| copy.node == "b-node-2"));
    assert_eq!(lab.group().copies.iter().filter(|copy| copy.leaving).count(), 1);
}

#[test]
fn a_volume_that_is_attached_at_one_site_only_is_named() {
    let lab = Deployment::with_volume(GroupOptions::default());
    let named = || lab.client.status().unwrap().attached_at_one_site;
    assert_eq!(named(), []);
    let gateway = lab.client.roles().unwrap().gateways.remove(0).name;
    lab.client.attach(&name("v"), &name(&gateway)).unwrap();
    assert_eq!(named(), [name("v")]);
    lab.client.attach(&name("v"), &name("elsewhere")).unwrap();
    assert_eq!(named(), []);
}

#[test]
fn a_gateway_with_attachments_is_remembered_until_it_is_retired() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let gateway = name(&lab.client.roles().unwrap().gateways.remove(0).name);
    lab.client.attach(&name("v"), &gateway).unwrap();
    lab.gateway = None;
    lab.restart_manager(LONG);
    let status = lab.client.status().unwrap();
    assert_eq!(status.attached_at_one_site, [name("v")]);
    let listed = Vec::from_iter(status.roles.gateways.iter().map(|it| (&*it.name, it.reachable)));
    assert_eq!(listed, [(gateway.as_str(), false)]);

    lab.start_gateway();
    lab.await_roles();
    assert_eq!(lab.client.roles().unwrap().gateways.len(), 1);

    lab.gateway = None;
    lab.restart_manager(LONG);
    assert_refused(lab.client.forget_gateway(&gateway), "still in use");
    lab.client.detach(&name("v"), &gateway).unwrap();
    lab.client.forget_gateway(&gateway).unwrap();
    assert!(lab.client.roles().unwrap().gateways.is_empty());
}

#[test]
fn a_gateway_without_attachments_is_remembered_until_it_is_retired() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let gateway = name(&lab.client.roles().unwrap().gateways.remove(0).name);
    lab.gateway = None;
    lab.restart_manager(LONG);
    let reachable = |lab: &Deployment| {
        Vec::from_iter(lab.client.roles().unwrap().gateways.iter().map(|it| it.reachable))
    };
    assert_eq!(reachable(&lab), [false]);

    lab.start_gateway();
    lab.await_roles();
    lab.gateway = None;
    lab.await_roles();
    lab.client.forget_gateway(&gateway).unwrap();
    assert!(reachable(&lab).is_empty());
    lab.restart_manager(LONG);
    assert!(reachable(&lab).is_empty());
}

/// The manager cannot tell a gateway that it has never heard from a host with a certificate.
#[test]
fn the_site_of_a_host_that_was_never_heard_is_unknown() {
    let lab = Deployment::with_volume(GroupOptions::default());
    let gateway = lab.client.roles().unwrap().gateways.remove(0).name;
    for host in [&*gateway, "gateway-that-is-down"] {
        lab.client.attach(&name("v"), &name(host)).unwrap();
    }
    let status = lab.client.status().unwrap();
    assert_eq!(
        (status.attached_at_one_site, status.attached_at_unknown_site),
        (vec![], vec![name("v")])
    );
}
