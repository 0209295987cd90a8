//! Attacks that once succeeded. Node 0 is the thief.

use twinsite_protocol::gateway::Command;
use twinsite_protocol::log::Entry;
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::extent::{BLOCK, Content, Extent, Piece, Run};
use twinsite_protocol::types::ids::{GatewayId, GroupId, GroupKey, Peer, Site, VolumeId};
use twinsite_protocol::types::outcome::Outcome;
use twinsite_protocol::types::position::{Index, RequestId};
use twinsite_protocol::types::resync::{Attempt, Basis, ChunkId, StagingId};
use twinsite_protocol::types::stages::NodeTimes;
use twinsite_protocol::wire::message::{
    GroupMessage, Message, Reply, Request, ResyncMessage, ViewMessage,
};

use crate::cluster::*;

const THIEF: Peer = NODES[0];
/// The nodes of the other group.
const VICTIMS: [Peer; 2] = [NODES[1], NODES[2]];
const FIRST_BLOCK: Extent = Extent { offset: 0, len: BLOCK };

fn cluster_with_data() -> Cluster {
    let mut cluster = Cluster::serving(vec![placement(0, 0), placement(0, 3)]);
    cluster.call(GATEWAYS[1], OTHER, write(0, BLOCK as usize, 7)).unwrap();
    cluster
}

fn assert_other_is_whole_also_after_a_restart(cluster: &mut Cluster) {
    for _ in 0..2 {
        for gateway in GATEWAYS {
            assert!(cluster.read(gateway, OTHER, FIRST_BLOCK) == [7; BLOCK as usize]);
        }
        VICTIMS.into_iter().for_each(|victim| cluster.checkpoint(victim));
        cluster.run_for(100);
        VICTIMS.into_iter().for_each(|victim| cluster.restart(victim));
    }
}

/// Gives the victims empty copies of the thief's group, begins a resync to each, and then sends
/// `messages` as part of it. Returns what the victims answer.
fn resync(cluster: &mut Cluster, messages: &[ResyncMessage]) -> Vec<ResyncMessage> {
    cluster.change_layout(OWN.group, |layout| {
        layout.resync.paused = true;
        layout.placements.extend([placement(0, 1), placement(0, 2)]);
    });
    cluster.run_for(500);
    let begin = ResyncMessage::Begin {
        config: cluster.status(THIEF, OWN.group).unwrap().config.unwrap().id,
        staging: StagingId(1),
        staged: None,
        basis: Some(Basis::Store),
        volumes: Default::default(),
        lost: Default::default(),
        snapshots: Default::default(),
        lineage: None,
    };
    for victim in VICTIMS {
        for message in [&begin].into_iter().chain(messages) {
            let message = GroupMessage::Resync(Attempt(1), Box::new(message.clone()));
            cluster.forge((THIEF, victim), OWN.group, message);
        }
    }
    let mut answers = Vec::new();
    for _ in 0..20 {
        cluster.step();
        answers.extend(cluster.in_flight.values().flatten().filter_map(|it| match it {
            Message::Group(_, GroupMessage::Resync(Attempt(1), answer)) => Some(*answer.clone()),
            _ => None,
        }));
    }
    answers
}

fn chunk(volume: VolumeId, pieces: Vec<Piece>) -> ResyncMessage {
    ResyncMessage::Chunk {
        id: ChunkId(1),
        volume,
        pieces,
        sums: Vec::new(),
        needs: 0,
        unchanged: None,
    }
}

#[test]
fn a_chunk_beyond_the_largest_volume_costs_its_sender_the_connection() {
    let mut cluster = cluster_with_data();
    let piece = Piece { offset: 1 << 62, content: Content::Data(vec![1; BLOCK as usize].into()) };
    resync(&mut cluster, &[chunk(OWN.volume, vec![piece])]);
    assert_other_is_whole_also_after_a_restart(&mut cluster);
    assert_eq!(cluster.rejected, VICTIMS.map(|victim| (THIEF, victim)).into());
}

#[test]
fn a_resync_cannot_delete_the_volume_of_another_group() {
    let mut cluster = cluster_with_data();
    let deletion = ResyncMessage::Deleted([OTHER.volume].into());
    let answers = resync(&mut cluster, &[chunk(OTHER.volume, Vec::new()), deletion]);
    assert!(answers.iter().any(|answer| matches!(answer, ResyncMessage::Staged { .. })));
    assert_other_is_whole_also_after_a_restart(&mut cluster);
}

#[test]
fn a_resync_cannot_survey_the_volume_of_another_group() {
    let survey = ResyncMessage::Survey { volume: OTHER.volume, from: 0 };
    let answers = resync(&mut cluster_with_data(), &[survey]);
    let blocks = answers.iter().filter_map(|answer| match answer {
        ResyncMessage::Surveyed(digests) => Some(digests.blocks.len()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(blocks), [0, 0]);
}

/// A manager that has been misled could list one volume in two groups.
#[test]
fn two_groups_with_the_same_volume_id_keep_their_data_apart() {
    let mut cluster = Cluster::serving(vec![placement(0, 1), placement(0, 2)]);
    cluster.call(GATEWAYS[1], OTHER, write(0, BLOCK as usize, 7)).unwrap();
    cluster.change_layout(OWN.group, |layout| layout.volumes[0].id = OTHER.volume);
    cluster.run_for(200);
    let twin = twinsite_protocol::gateway::VolumeAddress { volume: OTHER.volume, ..OWN };
    assert!(cluster.read(GATEWAYS[0], twin, FIRST_BLOCK) == [0; BLOCK as usize]);
    cluster.call(GATEWAYS[0], twin, write(0, BLOCK as usize, 9)).unwrap();
    assert_other_is_whole_also_after_a_restart(&mut cluster);
}

#[test]
fn a_reply_that_does_not_fit_its_request_costs_the_node_its_connection() {
    let zeros = |offset, len| Outcome::Read(vec![Piece { offset, content: Content::Zero(len) }]);
    let holes = |len| Outcome::Map(vec![Run { len, hole: true, written: 0 }]);
    for (command, outcome) in [
        (Command::Read(FIRST_BLOCK, <_>::default()), Outcome::Written),
        (Command::Read(FIRST_BLOCK, <_>::default()), zeros(0, 512)),
        (Command::Read(FIRST_BLOCK, <_>::default()), zeros(BLOCK, BLOCK)),
        (Command::Map(FIRST_BLOCK, <_>::default()), holes(0)),
        (Command::Map(FIRST_BLOCK, <_>::default()), holes(2 * BLOCK)),
        (write(0, 512, 1), zeros(0, 512)),
    ] {
        let mut cluster = cluster_with_data();
        cluster.call(GATEWAYS[0], OWN, Command::Read(FIRST_BLOCK, <_>::default())).unwrap();
        let tag = cluster.submit(GATEWAYS[0], OWN, command);
        cluster.step();
        let reply = GroupMessage::Reply(RequestId(2), Reply::Done(outcome), Default::default());
        cluster.forge((THIEF, GATEWAYS[0]), OWN.group, reply);
        cluster.run_for(1000);
        assert!(cluster.take_answer(tag).is_some_and(|answer| answer.is_ok()));
        assert_eq!(cluster.rejected, [(THIEF, GATEWAYS[0])].into());
    }
}

#[test]
fn a_peer_wait_counts_for_no_more_than_the_request_has_taken() {
    let mut cluster = cluster_with_data();
    cluster.call(GATEWAYS[0], OWN, Command::Read(FIRST_BLOCK, <_>::default())).unwrap();
    let tag = cluster.submit(GATEWAYS[0], OWN, Command::Read(FIRST_BLOCK, <_>::default()));
    cluster.step();
    let times = NodeTimes { peer_wait: std::time::Duration::MAX, ..NodeTimes::default() };
    let reply = GroupMessage::Reply(RequestId(2), Reply::Retry, times);
    cluster.forge((THIEF, GATEWAYS[0]), OWN.group, reply);
    cluster.run_for(1000);
    assert!(cluster.take_answer(tag).is_some_and(|answer| answer.is_ok()));
}

/// The forged write says that the other gateway has answered all its requests, so that its next
/// ones would be taken for repeats.
#[test]
fn a_gateway_cannot_make_the_writes_of_another_vanish() {
    let (mut cluster, [thief, honest]) = (cluster_with_data(), GATEWAYS);
    cluster.read(thief, OTHER, FIRST_BLOCK);
    cluster.submit(honest, OTHER, write(0, BLOCK as usize, 8));
    cluster.step();
    let sent = cluster.in_flight[&(honest, NODES[2])].iter().find_map(|it| match it {
        Message::Group(_, GroupMessage::Request(_, Request::Write { write, expires, .. })) => {
            Some((write.clone(), *expires))
        }
        _ => None,
    });
    let (mut forged, expires) = sent.unwrap();
    assert_eq!(forged.origin.gateway, GatewayId(1));
    std::sync::Arc::make_mut(&mut forged).origin.low_water = RequestId(u64::MAX);
    let request = GroupMessage::Request(
        RequestId(9),
        Request::Write { write: forged, expires, mark: expires, setbacks: Default::default() },
    );
    cluster.forge((thief, NODES[1]), OTHER.group, request);
    cluster.run_for(200);
    cluster.call(honest, OTHER, write(0, BLOCK as usize, 7)).unwrap();
    cluster.call(honest, OTHER, write(0, BLOCK as usize, 9)).unwrap();
    assert!(cluster.read(honest, OTHER, FIRST_BLOCK) == [9; BLOCK as usize]);
}

/// A configuration with this many members, eight to a shard as far as there are shards.
fn config_of(members: u32) -> Config {
    let placements = (0..members).map(|node| placement((node / 8).min(127) as u16, node));
    Config::first(&layout(OWN, placements.collect()))
}

fn tell_witness(cluster: &mut Cluster, group: GroupId, key: GroupKey, config: Config) {
    cluster.forge((THIEF, WITNESS), group, GroupMessage::Active { key, config, promised: None });
}

#[test]
fn a_witness_does_not_save_a_configuration_of_impossible_size() {
    let mut cluster = cluster_with_data();
    tell_witness(&mut cluster, GroupId(9), GroupKey::default(), config_of(5000));
    cluster.run_for(100);
    assert!(!cluster.witness_disk.contains_key(&GroupId(9)));
    assert_eq!(cluster.rejected, [(THIEF, WITNESS)].into());
}

#[test]
fn one_node_can_make_a_witness_keep_only_so_many_groups() {
    for (members, sent, kept_max) in [(1024, 20, 4), (2, 140_000, 1 << 17)] {
        let (mut cluster, config) = (cluster_with_data(), config_of(members));
        for group in (100..100 + sent).map(GroupId) {
            tell_witness(&mut cluster, group, GroupKey::default(), config.clone());
        }
        cluster.run_for(50);
        let kept = cluster.witness_disk.range(GroupId(100)..).count();
        assert!((1..=kept_max).contains(&kept), "{kept} groups of {members}");
    }
}

/// The network has checked that the key has the group's id as its hash.
#[test]
fn a_witness_takes_no_second_key_for_a_group_also_after_a_restart() {
    let (mut cluster, mut config) = (cluster_with_data(), config_of(1));
    config.id.timeline.promotions = 9;
    for _ in 0..2 {
        tell_witness(&mut cluster, OTHER.group, GroupKey([1; 16]), config.clone());
        cluster.run_for(100);
        assert_ne!(*cluster.witness_disk[&OTHER.group].active_config(), config);
        cluster.restart(WITNESS);
        cluster.step();
    }
    assert_other_is_whole_also_after_a_restart(&mut cluster);
}

#[test]
fn a_gateway_cannot_watch_any_number_of_groups() {
    let (mut cluster, path) = (cluster_with_data(), (GATEWAYS[0], NODES[1]));
    for group in (100..300_000).map(GroupId) {
        cluster.forge(path, group, GroupMessage::Watch { site: Site::A, cut_off_in: None });
    }
    cluster.step();
    assert_eq!(cluster.rejected, [path].into());
}

/// The thief is the sequencer, and never says that it has the entries that it sends.
#[test]
fn a_member_cannot_make_a_tail_or_a_queue_of_fetches_grow_without_end() {
    let append = |index| ViewMessage::Append(Index(index), Entry::Delete { volume: VolumeId(5) });
    let fetch = |_| ViewMessage::Fetch {
        id: Default::default(),
        volume: OWN.volume,
        extents: vec![FIRST_BLOCK],
    };
    for (count, message) in [(140_000, &append as &dyn Fn(u64) -> _), (1000, &fetch)] {
        let (mut cluster, path) = (cluster_with_data(), (THIEF, NODES[3]));
        cluster.submit(GATEWAYS[0], OWN, write(0, 512, 1));
        let (view, Index(last)) = loop {
            cluster.step();
            let appended = cluster.in_flight[&path].iter().rev().find_map(|it| match it {
                Message::Group(_, GroupMessage::InView(view, ViewMessage::Append(index, _))) => {
                    Some((*view, *index))
                }
                _ => None,
            });
            if let Some(appended) = appended {
                break appended;
            }
        };
        for index in last + 1..last + count {
            cluster.forge(path, OWN.group, GroupMessage::InView(view, message(index)));
        }
        cluster.step();
        let has_left_the_view = cluster.in_flight[&(path.1, path.0)]
            .iter()
            .any(|it| matches!(it, Message::Group(_, GroupMessage::PeerStatus { .. })));
        assert!(has_left_the_view, "after {count} messages");
    }
}
