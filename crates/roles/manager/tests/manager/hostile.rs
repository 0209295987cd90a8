//! What a caller with a stolen credential can make the manager believe, keep or spend.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, SystemTime};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustls::{ClientConnection, StreamOwned};
use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use twinsite_api::Name;
use twinsite_api::admin::{CreateVolume, GroupOptions};
use twinsite_api::sync::wire::{
    self, Call, Changes, GatewayReport, LaneReport, NodeReport, Notice, Report, RunId, Stamp,
    WitnessReport,
};
use twinsite_api::sync::{
    DiskUse, DivergedSetId, DivergedSetStatus, DivergedStatus, Listing, NodeOrder, OrderId,
    ProcessMetrics, Removal, Removals, SignedRemovals,
};
use twinsite_identity::{Authority, Credential, Role, group_id_of, server_name};
use twinsite_protocol::types::config::{Config, TailLimit};
use twinsite_protocol::types::fence::{AttachmentEpoch, FenceStatus};
use twinsite_protocol::types::ids::{
    GatewayId, GroupKey, Lane, NodeId, ShardIndex, Site, VolumeId, WitnessId,
};
use twinsite_protocol::types::layout::{Layout, Placement, Resume, VolumeSpec, WhenStale};
use twinsite_protocol::types::position::Index;
use twinsite_protocol::types::scrub::DEFAULT_PERIOD;
use twinsite_protocol::types::status::{Arbitration, GroupStatus, ReplicaStatus, Rule};
use twinsite_protocol::types::time::WallTime;
use twinsite_protocol::util::codec;
use twinsite_protocol::witness::PromotionRefused;

use crate::deployment::*;

const NODE: Role = Role::Node(Site::A, A0);
const GATEWAY: Role = Role::Gateway(Site::A, GatewayId(7));
const WITNESS: Role = Role::Witness(WitnessId(7));

type Stream = StreamOwned<ClientConnection, TcpStream>;

fn connect(lab: &Deployment, role: Role) -> Stream {
    let socket = TcpStream::connect(&lab.settings.listen).unwrap();
    socket.set_read_timeout(Some(LONG)).unwrap();
    socket.set_nodelay(true).unwrap();
    let tls = ClientConnection::new(lab.contact(role).credential.client(), server_name());
    StreamOwned::new(tls.unwrap(), socket)
}

/// Sends `body` as the start of one that has `len` bytes. Returns the status and body of the answer.
fn request(lab: &Deployment, role: Role, line: &str, len: usize, body: &[u8]) -> (u16, Vec<u8>) {
    let (mut stream, mut answer) = (connect(lab, role), Vec::new());
    let head = format!("{line} HTTP/1.1\r\nconnection: close\r\ncontent-length: {len}\r\n");
    let head = head + "content-type: application/json\r\n\r\n";
    stream.write_all(&[head.as_bytes(), body].concat()).unwrap();
    // The answer is whole even if TLS is not closed in good order.
    _ = stream.read_to_end(&mut answer);
    let end = answer.windows(4).position(|it| it == b"\r\n\r\n");
    let end = end.unwrap_or_else(|| panic!("{line} has no answer"));
    (String::from_utf8_lossy(&answer[9..12]).parse().unwrap(), answer.split_off(end + 4))
}

fn post(lab: &Deployment, role: Role, call: &impl Serialize) -> (u16, Vec<u8>) {
    let path = match role {
        Role::Node(..) => wire::NODE_PATH,
        Role::Gateway(..) => wire::GATEWAY_PATH,
        _ => wire::WITNESS_PATH,
    };
    let body = codec::to_vec(call);
    request(lab, role, &format!("POST {path}"), body.len(), &body)
}

fn greeting<Id, Body>(id: Id) -> Call<Id, Body> {
    Call {
        id,
        run: RunId(1),
        applied: None,
        report: None,
        metrics: Some(ProcessMetrics::default()),
        certificate_expires: SystemTime::UNIX_EPOCH,
        removals: Removals::default(),
    }
}

/// A call with a full report, and the stamp that the manager requires of it.
fn report<Id: Copy + Serialize, Body>(
    lab: &Deployment,
    role: Role,
    id: Id,
    body: Body,
) -> Call<Id, Body> {
    let (_, reply) = post(lab, role, &greeting::<_, ()>(id));
    let gathered_after = match role {
        Role::Node(..) => codec::take::<wire::Reply<(Lane, NodeOrder)>>(&reply).unwrap().0.stamp,
        Role::Gateway(..) => {
            codec::take::<wire::Reply<wire::GatewayOrder>>(&reply).unwrap().0.stamp
        }
        _ => codec::take::<wire::Reply<wire::WitnessOrder>>(&reply).unwrap().0.stamp,
    };
    Call { report: Some(Report { gathered_after, full: true, body }), ..greeting(id) }
}

fn node_report(copies: Vec<ReplicaStatus>, diverged: Vec<DivergedStatus>) -> NodeReport {
    NodeReport {
        lanes: vec![LaneReport {
            copies: Changes { changed: copies, gone: Vec::new() },
            diverged: Changes { changed: diverged, gone: Vec::new() },
            traffic: Default::default(),
            usage: Default::default(),
        }],
        disk: Some(DiskUse::default()),
    }
}

/// Reports a removal that a manager has signed.
fn say_removed<Id: Serialize>(lab: &Deployment, role: Role, id: Id, node: NodeId, revision: u64) {
    let mut call = greeting::<_, ()>(id);
    call.removals.insert(node, Removal { revision, removed: true });
    let signed = SignedRemovals::new(call.removals.clone(), &lab.contact(Role::Manager).credential);
    post(lab, role, &(call, signed));
}

fn is_accepted(lab: &Deployment, node: NodeId) -> bool {
    let role = Role::Node(Site::BOTH[node.0 as usize % 2], node);
    post(lab, role, &greeting::<_, ()>(node)).0 == 200
}

#[test]
fn a_removal_that_the_catalog_lacks_takes_the_word_of_more_than_a_witness() {
    let lab = Deployment::with_volume(GroupOptions::default());
    for revision in [u64::MAX, 5] {
        say_removed(&lab, WITNESS, WitnessId(7), A0, revision);
        assert!(is_accepted(&lab, A0));
    }
    say_removed(&lab, GATEWAY, GatewayId(7), A0, 6);
    assert!(is_accepted(&lab, A0));
    say_removed(&lab, GATEWAY, GatewayId(7), A0, 5);
    assert!(!is_accepted(&lab, A0));
}

#[test]
fn a_witness_and_a_gateway_together_cannot_remove_a_working_node() {
    let lab = Deployment::with_volume(GroupOptions::default());
    let mut removals = Removals::default();
    removals.insert(A0, Removal { revision: 5, removed: true });
    let sign = |list: &Removals, by: &Credential| SignedRemovals::new(list.clone(), by);
    let mut edited = sign(&Removals::default(), &lab.contact(Role::Manager).credential);
    edited.removals = removals.clone();
    let stranger = issue(&Authority::generate().unwrap(), Role::Manager);
    let own = sign(&removals, &lab.contact(WITNESS).credential);
    for signed in [None, Some(edited), Some(own), Some(sign(&removals, &stranger))] {
        for role in [WITNESS, GATEWAY] {
            let call = Call { removals: removals.clone(), ..greeting::<_, ()>(7_u32) };
            let (status, _) = match &signed {
                Some(signed) => post(&lab, role, &(call, signed)),
                None => post(&lab, role, &call),
            };
            assert_eq!(status, 200);
        }
        assert!(is_accepted(&lab, A0), "two stolen credentials have removed a working node");
    }
}

#[test]
fn a_removal_is_proven_to_each_manager_that_has_lost_its_catalog() {
    let mut lab = Deployment::new(2);
    for (id, node) in [(A0, "a-node-0"), (B0, "b-node-0")] {
        lab.nodes.remove(&id);
        lab.client.remove_node(&name(node)).unwrap();
        lab.lose_catalog(SHORT);
        eventually(false, || is_accepted(&lab, A0) || is_accepted(&lab, id));
    }
}

#[test]
fn most_nodes_bring_back_a_removal_that_the_catalog_and_the_witnesses_have_lost() {
    let mut lab = Deployment::new(2);
    lab.nodes.clear();
    lab.restart_manager(SHORT);
    for node in (0..3).map(NodeId) {
        assert!(is_accepted(&lab, NodeId(3)));
        say_removed(&lab, Role::Node(Site::BOTH[node.0 as usize % 2], node), node, NodeId(3), 5);
    }
    assert!(!is_accepted(&lab, NodeId(3)));
}

#[test]
fn a_configuration_of_impossible_size_is_not_kept() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.nodes.remove(&A0);
    let mut copies = lab.world().node_status(A0);
    let config = copies[0].config.as_mut().unwrap();
    config.id.epoch += 1;
    config.members = vec![config.members[1]; 2000].into_iter().collect();
    assert_eq!(post(&lab, NODE, &report(&lab, NODE, A0, node_report(copies, Vec::new()))).0, 200);
    eventually((true, true, None), || {
        let group = lab.group();
        let is_in_sync = group.copies.iter().all(|copy| copy.in_sync || copy.site == Site::A);
        (group.serving_sites.contains(&Site::B), is_in_sync, group.at_risk)
    });
    let (_, backup) = request(&lab, Role::Admin, "GET /v1/catalog", 0, &[]);
    assert!(backup.len() < 20_000);
}

/// None of these bodies is sent, so a manager that waited for one would not answer.
#[test]
fn a_viewer_and_a_removed_node_are_refused_before_their_bodies_are_read() {
    let mut lab = Deployment::new(2);
    assert_eq!(request(&lab, Role::Viewer, "POST /v1/wait/in-sync", 1 << 20, &[]).0, 400);
    lab.nodes.remove(&A0);
    lab.client.remove_node(&name("a-node-0")).unwrap();
    assert_eq!(request(&lab, NODE, &format!("POST {}", wire::NODE_PATH), 1 << 20, &[]).0, 403);
}

#[test]
fn a_call_cannot_take_much_more_memory_than_an_honest_one() {
    let lab = Deployment::new(1);
    let mut body = node_report(Vec::new(), Vec::new());
    body.lanes[0].copies.gone = vec![Default::default(); 17 << 20];
    assert_eq!(post(&lab, NODE, &report(&lab, NODE, A0, body)).0, 400);

    // The counts of an empty histogram are replaced with a thousand.
    let mut call = greeting::<_, GatewayReport>(GatewayId(7));
    call.metrics.as_mut().unwrap().syncs.record(Duration::from_micros(1));
    let bytes = postcard::to_stdvec(&call).unwrap();
    let at = bytes.windows(3).rposition(|it| it == [1, 1, 1]).unwrap();
    let counts = postcard::to_stdvec(&vec![1_u64; 1000]).unwrap();
    let forged = [&bytes[..at], &counts, &bytes[at + 2..]].concat();
    let line = format!("POST {}", wire::GATEWAY_PATH);
    let statuses = [bytes, forged].map(|it| request(&lab, GATEWAY, &line, it.len(), &it).0);
    assert_eq!(statuses, [200, 400]);
}

#[test]
fn one_identity_holds_only_so_many_connections_and_so_much_of_each_request() {
    let lab = Deployment::new(1);
    let open = || {
        let mut stream = connect(&lab, Role::Host);
        stream.write_all(b"GET /v1/standing HTTP/1.1\r\n\r\n").unwrap();
        stream.read_exact(&mut [0]).unwrap();
        stream
    };
    let is_closed = |mut stream: Stream| {
        let end = stream.read_to_end(&mut Vec::new());
        !end.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
    };
    let mut streams: Vec<_> = (0..130).map(|_| open()).collect();
    let mut newest = streams.pop().unwrap();
    assert!(is_closed(streams.remove(0)));
    _ = write!(newest, "GET / HTTP/1.1\r\nx: {}", "x".repeat(100_000));
    assert!(is_closed(newest));
}

#[test]
fn what_a_node_says_cannot_control_an_operators_terminal() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.nodes.remove(&A0);
    let copies = lab.world().node_status(A0);
    let (group, key, trouble) = (copies[0].group, copies[0].key, Some("bad\x1b[2Jdisk".into()));
    let diverged = vec![DivergedStatus { group, key, sets: Vec::new(), revision: 0, trouble }];
    eventually(true, || {
        post(&lab, NODE, &report(&lab, NODE, A0, node_report(copies.clone(), diverged.clone())));
        let (_, shown) = request(&lab, Role::Viewer, "GET /v1/groups/g", 0, &[]);
        let shown = String::from_utf8(shown).unwrap();
        assert!(!shown.contains("\\u001b"), "{shown}");
        shown.contains("bad [2Jdisk")
    });
}

/// Replaces some of the integers in a value's encoding, so that the result can still be decoded.
fn mutate<T: Serialize + DeserializeOwned>(value: &T, rng: &mut StdRng) -> T {
    loop {
        let mut bytes = postcard::to_stdvec(value).unwrap();
        for _ in 0..rng.random_range(1..=3) {
            let starts = (0..bytes.len()).filter(|at| *at == 0 || bytes[at - 1] < 0x80);
            let start = *Vec::from_iter(starts).choose(rng).unwrap();
            let len = bytes[start..].iter().position(|byte| *byte < 0x80).map_or(1, |it| it + 1);
            let limit = 1_u128 << [0, 1, 2, 7, 16, 31, 32, 50, 62, 63, 64, 64].choose(rng).unwrap();
            let hostile = postcard::to_stdvec(&((limit - 1) as u64)).unwrap();
            bytes.splice(start..start + len, hostile);
        }
        bytes.extend([0; 64]);
        if let Ok(mutated) = postcard::from_bytes(&bytes) {
            return mutated;
        }
    }
}

/// Mutates a call as if its stamp were always the same, so that only `rng` decides the result.
fn mutate_report<Id, Body>(mut call: Call<Id, Body>, rng: &mut StdRng) -> Call<Id, Body>
where
    Call<Id, Body>: Serialize + DeserializeOwned,
{
    let fixed = Stamp { manager: RunId(0x0123_4567_89ab_cdef), elapsed: Duration::new(5, 1 << 29) };
    let real = std::mem::replace(&mut call.report.as_mut().unwrap().gathered_after, fixed);
    let mut call = mutate(&call, rng);
    if let Some(Report { gathered_after: stamp, .. }) = &mut call.report {
        stamp.manager = if stamp.manager == fixed.manager { real.manager } else { stamp.manager };
        stamp.elapsed = if stamp.elapsed == fixed.elapsed { real.elapsed } else { stamp.elapsed };
    }
    call
}

/// The layout of a group with one volume, which no manager has created.
fn invented(key: GroupKey, volume: VolumeId) -> Layout {
    let shard = ShardIndex(0);
    Layout {
        group: group_id_of(key),
        key,
        revision: 3,
        prefer: Site::A,
        when_stale: WhenStale::Forward,
        resume: Resume::Auto,
        placements: [(Site::A, A0), (Site::B, B0)]
            .map(|(site, node)| Placement { shard, site, node })
            .into(),
        vacating: Vec::new(),
        founded: true,
        birth: None,
        volumes: vec![VolumeSpec { id: volume, shard, size: MIB }],
        deleted_volumes: Vec::new(),
        given_up_volumes: Vec::new(),
        snapshots: Default::default(),
        fences: Vec::new(),
        verify: 0,
        reads: Default::default(),
        scrub_period: DEFAULT_PERIOD,
        resync: Default::default(),
    }
}

/// Starts a deployment with one group and one volume, whose key and ids are always the same.
/// Returns the group's name, and what a node and the witness first report of it.
fn with_fixed_group() -> (Deployment, Name, Vec<ReplicaStatus>, Vec<GroupStatus>) {
    let (lab, layout) = (Deployment::new(1), invented(GroupKey([7; 16]), VolumeId(u64::MAX / 3)));
    let (copies, groups) = {
        let mut world = lab.world();
        for node in [A0, B0] {
            world.apply_orders(node, NodeOrder::Layout(layout.clone()));
        }
        (world.node_status(A0), world.witness_status())
    };
    eventually(1, || lab.client.status().unwrap().groups.len());
    lab.client.adopt_unlisted().unwrap();
    let name = lab.client.status().unwrap().groups.remove(0).name;
    (lab, name, copies, groups)
}

/// `HOSTILE_SEEDS=100..5000` runs other seeds than the usual ones.
#[test]
fn calls_with_hostile_values_leave_the_manager_and_other_groups_working() {
    let seeds = std::env::var("HOSTILE_SEEDS").unwrap_or("0..100".to_owned());
    let (first, end) = seeds.split_once("..").unwrap();
    let (mut lab, own, copies, groups) = with_fixed_group();
    lab.create_group("other", GroupOptions::default()).unwrap();
    // The witnesses now have an order, so the manager does not hold their calls.
    lab.create_group("gone", GroupOptions::default()).unwrap();
    lab.client.delete_group(&name("gone")).unwrap();
    lab.nodes.remove(&A0);
    let (group, config) = (groups[0].group, groups[0].config.clone());
    let arbitration = Arbitration { group, at: WallTime(1), config, rule: Rule::Silence };
    let (timeline, volume) = (groups[0].config.id.timeline, copies[0].volumes[0].0);
    let set = DivergedSetId { group, timeline, salvaged_at: Some(Index(1)), volume, part: 1 };
    let sets =
        vec![
            DivergedSetStatus { set, bytes: 512, extents: 1, path: "p".into(), exported: false };
            2
        ];
    let diverged = DivergedStatus { group, key: copies[0].key, sets, revision: 1, trouble: None };
    let mut limited = groups[0].clone();
    limited.watermarks.push((ShardIndex(0), Index(1)));
    limited.tail_limits.push(TailLimit {
        node: B0,
        timeline,
        view: Default::default(),
        index: Index(1),
    });
    let refusal = Err(PromotionRefused::ShardsWithoutImage(vec![ShardIndex(0)]));
    let own = format!("groups/{own}");
    let look = |lab: &Deployment| {
        for path in ["status", "vitals", "certificates", "events", "nodes", "resync", &own] {
            let (status, body) = request(lab, Role::Viewer, &format!("GET /v1/{path}"), 0, &[]);
            assert!(status == 200 && serde_json::from_slice::<IgnoredAny>(&body).is_ok(), "{path}");
        }
    };
    // Only the compact encoding can be mutated so.
    let mut copies = copies;
    copies.iter_mut().for_each(|it| it.settings.schedules = None);
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let rng = &mut StdRng::seed_from_u64(seed);
        let call = report(&lab, NODE, A0, node_report(copies.clone(), Vec::new()));
        post(&lab, NODE, &mutate_report(call, rng));
        let body = WitnessReport {
            groups: Changes { changed: groups.clone(), gone: Vec::new() },
            notices: vec![(seed + 1, Notice::Arbitration(arbitration.clone()))],
        };
        post(&lab, WITNESS, &mutate_report(report(&lab, WITNESS, WitnessId(7), body), rng));
        post(&lab, GATEWAY, &mutate(&greeting::<_, GatewayReport>(GatewayId(7)), rng));
        look(&lab);

        let call = report(&lab, NODE, A0, node_report(Vec::new(), vec![diverged.clone()]));
        post(&lab, NODE, &mutate_report(call, rng));
        let body = WitnessReport {
            groups: Changes { changed: vec![limited.clone()], gone: Vec::new() },
            notices: vec![(1, Notice::Promotion(group, OrderId(1), refusal.clone()))],
        };
        // Notices are numbered anew in each run.
        let call = Call { run: RunId(2), ..report(&lab, WITNESS, WitnessId(7), body) };
        post(&lab, WITNESS, &mutate_report(call, rng));
        look(&lab);
    }
    lab.start_node(A0);
    lab.restart_manager(SHORT);
    look(&lab);
    eventually(2, || lab.client.group(&name("other")).unwrap().serving_sites.len());
}

/// The nodes report a group that the catalog lacks, with a volume that has this id.
fn invent_group(lab: &Deployment, volume: VolumeId) {
    let layout = invented(GroupKey([7; 16]), volume);
    for node in [A0, B0] {
        lab.world().apply_orders(node, NodeOrder::Layout(layout.clone()));
    }
    eventually(true, || {
        let groups = lab.client.status().unwrap().groups;
        groups.iter().any(|it| it.name.as_str().ends_with(&layout.group.to_string()))
    });
}

fn assert_backup_can_be_restored(lab: &Deployment) {
    lab.client.restore_catalog(lab.client.back_up_catalog().unwrap()).unwrap();
}

#[test]
fn an_adoption_gives_no_group_the_volume_of_another() {
    for is_catalog_lost in [false, true] {
        let mut lab = Deployment::with_volume(GroupOptions::default());
        let address = |lab: &Deployment| lab.world().directory.volumes[&name("v")].address;
        let genuine = address(&lab);
        if is_catalog_lost {
            lab.lose_catalog(SHORT);
        }
        invent_group(&lab, genuine.volume);
        let adopted = lab.client.adopt_unlisted();
        assert_eq!(address(&lab), genuine);
        assert_refused(adopted, "could not be");
        assert_eq!(lab.client.volumes(None).unwrap().len(), 1);
    }
}

fn with_release_serial(serial: u64) -> FenceStatus {
    let mut status = FenceStatus::default();
    status.policy.release.serial = serial;
    status
}

#[test]
fn a_fence_that_cannot_rise_stays_out_of_the_backup() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.nodes.remove(&A0);
    let mut copies = lab.world().node_status(A0);
    let fence = with_release_serial(u64::MAX);
    copies[0].fences = vec![(copies[0].volumes[0].0, fence)];
    assert_eq!(post(&lab, NODE, &report(&lab, NODE, A0, node_report(copies, Vec::new()))).0, 200);
    // This takes several rounds of reconciliation.
    lab.create_volume("w", MIB).unwrap();
    assert_backup_can_be_restored(&lab);
}

/// See `journal/bugs/new-counter-spoils-backups.md`. The node is honest again afterwards.
#[test]
#[should_panic(expected = "the fences can no longer be changed")]
fn known_issue_a_forged_counter_keeps_a_volumes_fences_from_being_changed() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.nodes.remove(&A0);
    let mut copies = lab.world().node_status(A0);
    let fence = with_release_serial((1 << 62) - 1);
    copies[0].fences = vec![(copies[0].volumes[0].0, fence)];
    eventually(true, || {
        post(&lab, NODE, &report(&lab, NODE, A0, node_report(copies.clone(), Vec::new())));
        lab.world().node_status(A0)[0].fences.iter().any(|(_, it)| it.policy.release.serial > 0)
    });
    lab.start_node(A0);
    lab.restart_manager(SHORT);
    lab.client
        .release(&name("v"), &Default::default())
        .expect("the fences can no longer be changed");
}

/// A hostile member has put the fence into the log, so every copy reports it.
#[test]
fn a_fence_that_cannot_rise_does_not_hide_its_group() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.nodes.remove(&A0);
    let mut copies = lab.world().node_status(A0);
    let fence = with_release_serial(1 << 62);
    copies[0].fences = vec![(copies[0].volumes[0].0, fence)];
    // The manager shows this only if it has kept the status.
    copies[0].volumes.push((VolumeId(1), MIB));
    assert_eq!(post(&lab, NODE, &report(&lab, NODE, A0, node_report(copies, Vec::new()))).0, 200);
    assert!(lab.client.status().unwrap().catalog_is_incomplete);
}

#[test]
fn an_attachment_that_cannot_rise_is_not_adopted() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.gateway = None;
    let mut listing = lab.world().directory.volumes[&name("v")].clone();
    listing.hosts.insert(name("thief"), AttachmentEpoch(u64::MAX));
    lab.world().directory.volumes.insert(name("v"), listing);
    lab.lose_catalog(SHORT);
    lab.start_gateway();
    lab.await_roles();
    lab.client.adopt_unlisted().unwrap();
    assert_eq!(lab.client.volume(&name("v")).unwrap().hosts, []);
    assert_backup_can_be_restored(&lab);
}

#[test]
fn an_adopted_attachment_leaves_room_for_later_detachments() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.gateway = None;
    let mut listing = lab.world().directory.volumes[&name("v")].clone();
    listing.hosts.insert(name("thief"), AttachmentEpoch((1 << 62) - 1));
    listing.hosts.insert(name("host"), AttachmentEpoch((1 << 61) - 1));
    lab.world().directory.volumes.insert(name("v"), listing);
    lab.lose_catalog(SHORT);
    lab.start_gateway();
    lab.await_roles();
    lab.client.adopt_unlisted().unwrap();
    assert_eq!(lab.client.detach(&name("v"), &name("host")).unwrap().hosts, []);
}

fn largest_config(key: GroupKey) -> Config {
    let placement = |node: u32| Placement {
        shard: ShardIndex((node / 8) as u16),
        site: Site::BOTH[node as usize / 4 % 2],
        node: NodeId(node.into()),
    };
    let placements = (0..1024).map(placement).collect();
    Config::first(&Layout { placements, ..invented(key, VolumeId(1)) })
}

#[test]
fn a_node_can_make_up_only_so_many_large_groups() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.nodes.remove(&A0);
    let mut copy = lab.world().node_status(A0).remove(0);
    copy.config = Some(largest_config(copy.key));
    for (count, expected) in [(10_u128, (200, 11)), (1000, (400, 1))] {
        let keys = (0..count).map(|it| GroupKey(it.to_le_bytes()));
        let copies = keys.map(|key| ReplicaStatus { group: group_id_of(key), key, ..copy.clone() });
        let call = report(&lab, NODE, A0, node_report(copies.collect(), Vec::new()));
        let status = post(&lab, NODE, &call).0;
        assert_eq!((status, lab.client.status().unwrap().groups.len()), expected);
    }
}

#[test]
fn a_witness_can_make_up_only_so_many_large_groups() {
    let lab = Deployment::with_volume(GroupOptions::default());
    let mut status = lab.world().witness_status().remove(0);
    status.config = largest_config(GroupKey([7; 16]));
    for (count, expected) in [(10_u128, 200), (100, 400), (10, 200)] {
        let groups = (0..count).map(|it| group_id_of(GroupKey(it.to_le_bytes())));
        let changed = groups.map(|group| GroupStatus { group, ..status.clone() }).collect();
        let groups = Changes { changed, gone: Vec::new() };
        let body = WitnessReport { groups, notices: Vec::new() };
        assert_eq!(post(&lab, WITNESS, &report(&lab, WITNESS, WitnessId(7), body)).0, expected);
        assert_eq!(lab.client.status().unwrap().groups.len(), 1);
    }
}

/// The thief goes on calling, and has a copy of a genuine group too.
#[test]
fn a_node_that_invents_a_group_can_be_removed_and_then_blocks_nothing() {
    let lab = Deployment::with_volume(GroupOptions::default());
    let layout = invented(GroupKey([7; 16]), VolumeId(1));
    lab.world().apply_orders(A0, NodeOrder::Layout(layout));
    eventually(true, || lab.client.status().unwrap().catalog_is_incomplete);
    assert_refused(lab.client.back_up_catalog(), "does not list");

    let thief = lab.client.nodes().unwrap().nodes.into_iter().find(|it| it.id == A0).unwrap();
    assert_refused(lab.client.remove_node(&name(&thief.name)), "is not lost");
    lab.client.remove_stolen_node(&name(&thief.name)).unwrap();
    assert!(!lab.client.status().unwrap().catalog_is_incomplete);
    assert_backup_can_be_restored(&lab);
    lab.create_volume("w", MIB).unwrap();
}

#[test]
fn the_members_that_a_removed_thief_has_invented_block_nothing() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.nodes.remove(&A0);
    let (copy, key) = (lab.world().node_status(A0).remove(0), GroupKey([7; 16]));
    let config = Some(largest_config(key));
    let copy = ReplicaStatus { group: group_id_of(key), key, config, ..copy };
    let call = report(&lab, NODE, A0, node_report(vec![copy], Vec::new()));
    assert_eq!(post(&lab, NODE, &call).0, 200);
    assert!(lab.client.status().unwrap().catalog_is_incomplete);

    lab.client.remove_stolen_node(&name("a-node-0")).unwrap();
    lab.create_volume("w", MIB).unwrap();
}

/// See `journal/bugs/new-invented-group-blocks-commands.md`.
#[test]
#[should_panic(expected = "an invented group keeps another from getting a volume")]
fn known_issue_a_group_that_one_node_invents_blocks_new_volumes() {
    let lab = Deployment::with_volume(GroupOptions::default());
    let layout = invented(GroupKey([7; 16]), VolumeId(1));
    lab.world().apply_orders(A0, NodeOrder::Layout(layout));
    eventually(true, || lab.client.status().unwrap().catalog_is_incomplete);
    let created = lab.create_volume("w", MIB);
    assert!(created.is_ok(), "an invented group keeps another from getting a volume");
}

/// A member of both groups has put volume `v` into the honest copies of a second one, and has gone.
fn with_planted_volume() -> Deployment {
    let lab = Deployment::with_volume(GroupOptions::default());
    let genuine = lab.world().directory.volumes[&name("v")].address;
    lab.create_group("h", GroupOptions::default()).unwrap();
    for (_, group) in lab.world().groups.iter_mut().filter(|(id, _)| **id != genuine.group) {
        group.volumes.insert(genuine.volume, MIB);
    }
    eventually(true, || lab.client.status().unwrap().catalog_is_incomplete);
    lab
}

#[test]
fn a_volume_that_a_thief_has_put_into_a_second_group_can_be_ignored() {
    let mut lab = with_planted_volume();
    let genuine = lab.world().directory.volumes[&name("v")].address;
    assert_refused(lab.client.adopt_unlisted(), "--ignore-contested");
    assert_eq!(lab.client.adopt_uncontested().unwrap().volumes, 0);
    lab.restart_manager(LONG);
    lab.create_volume("w", MIB).unwrap();
    assert_backup_can_be_restored(&lab);
    assert_eq!(lab.world().directory.volumes[&name("v")].address, genuine);
    assert!(lab.world().groups.values().all(|it| it.volumes.contains_key(&genuine.volume)));
}

#[test]
fn a_genuine_volume_that_was_ignored_keeps_its_name_and_can_still_be_adopted() {
    let mut lab = with_planted_volume();
    let genuine = lab.world().directory.volumes[&name("v")].address;
    lab.gateway = None;
    lab.lose_catalog(SHORT);
    let adopted = lab.client.adopt_uncontested().unwrap();
    assert_eq!((adopted.groups, adopted.volumes), (2, 0));

    lab.start_gateway();
    lab.await_roles();
    let group = name(&format!("group-{}", genuine.group));
    let request = CreateVolume {
        draft: false,
        name: name("v"),
        group: group.clone(),
        size_bytes: MIB,
        access: Default::default(),
    };
    assert_refused(lab.client.create_volume(&request), "gateway");
    assert_eq!(lab.client.adopt_unlisted().unwrap().volumes, 1);
    assert_eq!(lab.client.volume(&name("v")).unwrap().group, group);
}

#[test]
fn a_group_is_deleted_with_the_planted_volume_that_was_ignored() {
    let lab = with_planted_volume();
    let genuine = lab.world().directory.volumes[&name("v")].address;
    assert_refused(lab.client.delete_group(&name("h")), "catalog is out of date");
    lab.client.adopt_uncontested().unwrap();
    lab.client.delete_group(&name("h")).unwrap();
    eventually((2, 1), || {
        let world = lab.world();
        (world.copies(), world.directory.deleted.len())
    });
    assert_eq!(lab.world().directory.volumes[&name("v")].address, genuine);
    lab.create_volume("w", MIB).unwrap();
}

#[test]
fn a_group_is_not_deleted_with_a_genuine_volume_that_was_ignored() {
    let mut lab = with_planted_volume();
    let genuine = lab.world().directory.volumes[&name("v")].address.group;
    (lab.gateway, lab.manager) = (None, None);
    let (group, layouts) = {
        let world = &mut *lab.world();
        let layouts = world.layouts.clone();
        world.layouts.values_mut().for_each(|it| drop(it.remove(&genuine)));
        (world.groups.remove(&genuine).unwrap(), layouts)
    };
    lab.lose_catalog(SHORT);
    assert_eq!(lab.client.adopt_unlisted().unwrap().volumes, 1);

    lab.world().groups.insert(genuine, group);
    lab.world().layouts = layouts;
    eventually(true, || lab.client.status().unwrap().catalog_is_incomplete);
    assert_eq!(lab.client.adopt_uncontested().unwrap().groups, 1);
    let group = name(&format!("group-{genuine}"));
    eventually(true, || {
        format!("{:?}", lab.client.delete_group(&group).unwrap_err()).contains("does not list")
    });
}

#[test]
fn a_group_that_a_removed_thief_has_told_a_witness_of_can_be_ignored() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.witness = None;
    lab.restart_manager(SHORT);
    let mut changed = lab.world().witness_status();
    let key = GroupKey([7; 16]);
    let (group, config) = (group_id_of(key), largest_config(key));
    changed.push(GroupStatus { group, config, ..changed[0].clone() });
    lab.client.remove_stolen_node(&name("a-node-0")).unwrap();
    lab.create_volume("w", MIB).unwrap();

    let body = WitnessReport { groups: Changes { changed, gone: Vec::new() }, notices: Vec::new() };
    assert_eq!(post(&lab, WITNESS, &report(&lab, WITNESS, WitnessId(7), body)).0, 200);
    // The group may be a genuine one, whose nodes the catalog has forgotten.
    lab.client.adopt_unlisted().unwrap();
    assert_refused(lab.create_volume("x", MIB), "has not reported");
    lab.client.adopt_uncontested().unwrap();
    lab.create_volume("x", MIB).unwrap();
}

/// The planted volume is adopted while neither its rightful group nor a gateway is heard. Returns its
/// genuine listing, and the name that it was adopted under.
fn with_adopted_false_claim() -> (Deployment, Listing, Name) {
    let mut lab = with_planted_volume();
    let genuine = lab.world().directory.volumes[&name("v")].clone();
    lab.gateway = None;
    lab.manager = None;
    lab.world().groups.remove(&genuine.address.group);
    lab.world().layouts.values_mut().for_each(|it| drop(it.remove(&genuine.address.group)));
    lab.lose_catalog(LONG);
    assert_eq!(lab.client.adopt_unlisted().unwrap().volumes, 1);
    lab.start_gateway();
    lab.await_roles();
    let adopted = name(&format!("volume-{:016x}", genuine.address.volume.0));
    (lab, genuine, adopted)
}

/// See `journal/bugs/new-adoption-takes-another-groups-volume.md`.
#[test]
#[should_panic(expected = "a planted volume is listed")]
fn known_issue_a_planted_volume_is_adopted_while_its_rightful_group_is_unheard() {
    let (lab, _, adopted) = with_adopted_false_claim();
    assert!(lab.client.volume(&adopted).is_err(), "a planted volume is listed");
}

/// A gateway shares one open volume among the names that have its id, so it must list no second one.
#[test]
fn a_gateway_follows_no_volume_into_another_group() {
    let (lab, genuine, adopted) = with_adopted_false_claim();
    let group = lab.client.volume(&adopted).unwrap().group;
    let later = CreateVolume {
        name: name("w"),
        group,
        size_bytes: MIB,
        access: Default::default(),
        draft: false,
    };
    lab.client.create_volume(&later).unwrap();
    eventually(true, || lab.world().directory.volumes.contains_key("w"));
    let mut volumes = lab.world().directory.volumes.clone();
    volumes.remove("w");
    assert_eq!(Vec::from_iter(volumes), [(name("v"), genuine)]);
}

#[test]
fn the_deletion_of_an_adopted_false_claim_leaves_the_genuine_volume() {
    let (lab, genuine, adopted) = with_adopted_false_claim();
    lab.client.delete_volume(&adopted).unwrap();
    eventually(1, || lab.world().directory.deleted.len());
    let directory = lab.world().directory.clone();
    assert_eq!(directory.volumes.get("v"), Some(&genuine), "the genuine volume has been withdrawn");
    assert!(!directory.deleted.contains(&(genuine.address.group, genuine.address.volume)));
}
