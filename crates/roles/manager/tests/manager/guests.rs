//! The commands that concern a volume's holders, and what the operator is told of them.

use twinsite_api::admin::{
    ChangeHostSet, DeleteVolume, GroupOptions, HostSetChange, ReleaseVolume,
};
use twinsite_api::advice::{self, ClusterContext};
use twinsite_protocol::types::fence::{
    Access, Client, FenceStatus, Fenced, GrantId, Refusal, SeatStatus, Tenant,
};
use twinsite_protocol::types::ids::{GatewayId, Site, VolumeId};
use twinsite_protocol::types::position::Index;

use crate::deployment::*;

fn id(lab: &Deployment) -> VolumeId {
    lab.world().directory.volumes["v"].address.volume
}

fn in_log<T>(lab: &Deployment, act: impl FnOnce(&mut FenceStatus) -> T) -> T {
    let id = id(lab);
    act(lab.world().only_group().fences.entry(id).or_default())
}

/// Gives the seat to a process at site a's gateway.
fn seat(lab: &Deployment, name: Option<&str>, number: u64) -> GrantId {
    let grant = GrantId { era: Default::default(), number: Index(number) };
    let client = Some(Client { gateway: GatewayId(0), host: None });
    let holder = Some(Tenant {
        grant,
        client,
        is_connected: true,
        owner: Default::default(),
        is_cut_off: false,
    });
    let name = name.map(str::to_owned);
    in_log(lab, |it| it.seats.push(SeatStatus { name, holder, heir: None }));
    grant
}

#[test]
fn a_release_names_the_present_holders_of_the_seats_that_are_meant() {
    let lab = Deployment::with_volume(GroupOptions::default());
    let release = |seat: Option<&str>| {
        let request = ReleaseVolume { seat: seat.map(str::to_owned) };
        let released = lab.client.release(&name("v"), &request);
        released.map(|_| in_log(&lab, |it| it.policy.release.grants.clone()))
    };
    assert_eq!(release(None).unwrap(), []);
    let grants = [seat(&lab, Some("db1"), 1), seat(&lab, Some("db2"), 2)];
    assert_refused(release(Some("db3")), "nobody holds a seat \"db3\"");
    assert_eq!(release(Some("db2")).unwrap(), grants[1..]);
    assert_eq!(release(None).unwrap(), grants);
}

#[test]
fn a_volume_in_use_is_deleted_only_by_force() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let (volume, id) = (name("v"), id(&lab));
    lab.world().gateways[0].open.insert(id);
    assert_refused(lab.client.delete_volume(&volume), "has it open");
    lab.world().gateways[0].open.clear();

    lab.client.attach(&volume, &name("h")).unwrap();
    assert_refused(lab.client.delete_volume(&volume), "attached to h; add --force");
    lab.client.detach(&volume, &name("h")).unwrap();

    seat(&lab, None, 1);
    lab.gateway = None;
    lab.await_roles();
    assert_refused(lab.client.delete_volume(&volume), "has it open");
    assert_eq!(lab.world().only_group().volumes.len(), 1);
    lab.client.delete_volume_with(&volume, DeleteVolume { force: true, purge: true }).unwrap();
    assert_eq!(lab.world().only_group().volumes.len(), 0);
}

#[test]
fn a_volume_that_a_silent_gateway_may_be_serving_is_deleted_only_by_force() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let (id, gateway) = (id(&lab), name(&lab.client.roles().unwrap().gateways[0].name));
    lab.create_volume("w", 1 << 20).unwrap();
    let add = HostSetChange::Add { hosts: vec![gateway], unheard: false };
    for change in [add, HostSetChange::Attach { groups: None }] {
        lab.client
            .change_host_set(&name("set"), &ChangeHostSet { change, dry_run: false })
            .unwrap();
    }
    lab.world().gateways[0].open.insert(id);
    assert_refused(lab.client.delete_volume(&name("v")), "has it open");
    lab.gateway = None;
    lab.await_roles();
    assert_refused(lab.client.delete_volume(&name("v")), "may have it open");
    assert_refused(lab.purge_volume("w"), "may have it open");
    lab.client.delete_volume(&name("w")).unwrap();
}

#[test]
fn a_holder_needs_force_until_the_log_has_seen_it_leave() {
    let lab = Deployment::with_volume(GroupOptions::default());
    seat(&lab, None, 1);
    eventually(1, || lab.client.volume(&name("v")).unwrap().holders.len());
    assert_refused(lab.client.delete_volume(&name("v")), "has it open");
    in_log(&lab, |it| it.seats[0].holder.as_mut().unwrap().is_connected = false);
    lab.client.delete_volume(&name("v")).unwrap();
}

#[test]
fn the_operator_is_told_of_a_fenced_writer_and_of_shared_volumes() {
    let lab = Deployment::with_volume(GroupOptions::default());
    let advice = || {
        let status = lab.client.status().unwrap();
        let all = advice::of(&status, ClusterContext::of(&status));
        String::from_iter(all.into_iter().map(|it| it.text))
    };
    assert!(!advice().contains("fenced"));
    let refusal = Refusal { gateway: GatewayId(0), reason: Fenced::Replaced, is_connected: false };
    in_log(&lab, |it| it.refused = Some(refusal));
    eventually(true, || advice().contains("A writer of v has been fenced"));
    assert!(advice().contains("`--access shared`"));
    eventually(1, || lab.client.volume(&name("v")).unwrap().fenced.len());
}

#[test]
fn a_guest_that_the_other_site_would_turn_away_is_named() {
    let lab = Deployment::with_volume(GroupOptions::default());
    let _other = lab.gateway_at(Site::B);
    seat(&lab, None, 1);
    let offer = |site: Site, (has_socket, serves_unattached)| {
        let gateway = &mut lab.world().gateways[site.index()];
        (gateway.has_socket, gateway.serves_unattached) = (has_socket, serves_unattached);
    };
    offer(Site::A, (true, true));
    for (offered, named) in [((true, false), 1), ((true, true), 0), ((false, true), 1)] {
        offer(Site::B, offered);
        eventually(named, || lab.client.status().unwrap().served_at_one_site.len());
    }
}

#[test]
fn a_backup_of_0_3_is_restored_with_each_volume_as_it_was() {
    let lab = Deployment::new(1);
    lab.client.restore_catalog(include_bytes!("backup-0.3.json").to_vec()).unwrap();
    let mut volumes = lab.client.volumes(None).unwrap();
    volumes.sort_by(|a, b| a.name.cmp(&b.name));
    let found = volumes.iter().map(|it| (it.name.as_str(), it.access, it.hosts.len()));
    let expected = [
        ("detached", Access::Shared, 1),
        ("diverged", Access::Shared, 0),
        ("fenced-early", Access::Exclusive, 0),
        ("fenced-late", Access::Exclusive, 0),
        ("grown", Access::Shared, 0),
        ("plain", Access::Shared, 0),
    ];
    assert_eq!(Vec::from_iter(found), expected);
    assert!(volumes.iter().all(|it| it.fenced.is_empty() == (it.access == Access::Shared)));
    assert!(volumes.iter().all(|it| it.shared_by_default == (it.access == Access::Shared)));
}

#[test]
fn every_name_but_a_known_gateway_s_is_detached_as_a_host_until_a_release() {
    let lab = Deployment::with_volume(GroupOptions::default());
    let gateway = lab.client.roles().unwrap().gateways.remove(0).name;
    for (detached, is_host) in [(gateway.as_str(), false), ("other", true)] {
        lab.client.attach(&name("v"), &name(detached)).unwrap();
        lab.client.detach(&name("v"), &name(detached)).unwrap();
        assert_eq!(in_log(&lab, |it| it.policy.has_detached_host), is_host);
    }
    lab.client.release(&name("v"), &Default::default()).unwrap();
    assert!(!in_log(&lab, |it| it.policy.has_detached_host));
}
