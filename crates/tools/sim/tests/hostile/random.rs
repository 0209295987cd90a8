//! One process sends well-formed messages with hostile values, while its group goes through faults.
//!
//! The process runs the real code, so that its messages fit the state of its peers, and they are
//! edited on their way. It also sends edited copies of what anybody has said about its group.
//!
//! `HOSTILE_SEEDS=1000..50000` runs other seeds than the usual ones.

use std::panic::catch_unwind;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use twinsite_protocol::gateway::{Command, Tag};
use twinsite_protocol::log::Place;
use twinsite_protocol::types::config::TailLimit;
use twinsite_protocol::types::extent::{BLOCK, Content, Extent, Piece, SECTOR};
use twinsite_protocol::types::fence::{
    Access, Applicant, ConnectionNonce, FenceChange, FencePolicy, GrantId, Source, StampHold,
    Taker, WriterStamp,
};
use twinsite_protocol::types::ids::{Incarnation, NodeId, Peer, VolumeId, WitnessId};
use twinsite_protocol::types::layout::{Resume, VolumeSpec};
use twinsite_protocol::types::outcome::Failure;
use twinsite_protocol::types::position::{Index, Position, View};
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::wire::message::{
    Concern, CutOffIn, GroupMessage, HeardRun, Message, Preference, Question, Refusal, Reply,
    Request, Route, Serial, Ticket, ViewMessage,
};

use crate::cluster::*;
use crate::mutate::{FILLER, mutate};

const STEPS: usize = 1200;

/// The blocks of the other group's volume that are written.
const BLOCKS: u64 = 16;

#[test]
fn a_hostile_node_harms_no_other_group() {
    campaign(NODES[0]);
}

#[test]
fn a_hostile_gateway_harms_no_group_that_it_does_not_name() {
    campaign(GATEWAYS[0]);
}

#[test]
fn a_hostile_witness_harms_no_group_that_it_does_not_name() {
    campaign(WITNESS);
}

/// Only in such a group do routes and watches name the absence of a site.
#[test]
fn a_hostile_process_harms_no_other_group_through_one_that_resumes_by_hand() {
    for hostile in [NODES[0], GATEWAYS[0]] {
        campaign_with(hostile, |attack| {
            attack.cluster.change_layout(OWN.group, |layout| {
                layout.resume = Resume::Manual { acknowledged: [0; 2] }
            });
        });
    }
}

/// The group often has one site in these runs, and its survivor or its stale copy may be the hostile one.
#[test]
fn a_hostile_process_harms_no_other_group_with_what_is_rarely_said() {
    for hostile in [NODES[0], NODES[3], GATEWAYS[0], WITNESS] {
        campaign_with(hostile, |attack| {
            attack.says_rare_things = true;
            if attack.rng.random() {
                attack.cluster = Cluster::serving(vec![placement(0, 0), placement(0, 3)]);
            }
            attack.cluster.isolate(*[NODES[0], NODES[3]].choose(&mut attack.rng).unwrap());
            attack.cluster.run_for(attack.rng.random_range(0..2) * 1500);
        });
    }
}

/// The hosts of the group also write the same sector at both sites, so that their gateways are
/// asked, and change their fences in every way.
#[test]
fn a_hostile_process_harms_no_other_group_through_one_whose_hosts_contend() {
    for hostile in [NODES[0], NODES[3], GATEWAYS[0]] {
        campaign_with(hostile, |attack| attack.has_contention = true);
    }
}

fn any_fence_change(rng: &mut StdRng) -> FenceChange {
    let mut name = || [None, Some("name"), Some("*")].choose(rng).unwrap().map(str::to_owned);
    let applicant = Applicant { attachment: <_>::default(), host: name(), seat: name() };
    let mut index = || Index(rng.random_range(0..60_u64).wrapping_sub(1));
    let (grant, path, first_use) =
        (GrantId { number: index(), ..<_>::default() }, index(), index());
    let stamp = WriterStamp(*[0, 0, u32::MAX].choose(rng).unwrap());
    let token = *[<_>::default(), applicant.token(grant, path, stamp)].choose(rng).unwrap();
    let (connection, flag) = (ConnectionNonce(rng.random_range(0..3)), rng.random::<bool>());
    match rng.random_range(0..11) {
        0 => FenceChange::Issue { applicant, born: flag.then_some(grant) },
        1 => {
            let waited = rng.random_bool(0.5).then_some((stamp, flag.then_some(StampHold::Short)));
            FenceChange::StartWriting { token, known: Some(stamp), stamp, waited }
        }
        2 => FenceChange::HoldStamp { token, connection, hold: StampHold::Short },
        3 => FenceChange::ReleaseStamp { connection },
        4 if rng.random() => {
            match [None, Some(Source::Announced), Some(Source::Named(grant))]
                [rng.random_range(0..3)]
            {
                Some(source) => {
                    FenceChange::Migration { applicant, locks: flag, since: grant, source }
                }
                None => FenceChange::DatedClaim {
                    applicant,
                    is_handover: flag,
                    locks: true,
                    since: grant,
                },
            }
        }
        4 => FenceChange::Claim { applicant, is_handover: flag, locks: rng.random_bool(0.5) },
        5 => FenceChange::Reopen { applicant, grant },
        6 => FenceChange::Show { applicant, grant },
        7 => FenceChange::Leave {
            token,
            was_answered: flag,
            oldest: if flag { path } else { <_>::default() },
        },
        8 => FenceChange::Take { token, taker: Taker::Claimed { has_waited: flag } },
        9 => {
            use twinsite_protocol::types::fence::BacklogStep::*;
            let steps = [Report(connection), Clear(connection), Await { is_first: flag }, GiveUp];
            FenceChange::Backlog { token, step: *steps.choose(rng).unwrap() }
        }
        _ => {
            let (Applicant { host, seat, .. }, is_inherited) = (applicant, rng.random_bool(0.2));
            let born = flag.then_some(grant.number);
            let taker = match first_use.0 % 2 {
                0 => Taker::Process { host, seat, first_use, has_waited: flag, is_inherited, born },
                _ => Taker::Guest { host, seat, first_use, has_waited: flag, born },
            };
            FenceChange::Take { token, taker }
        }
    }
}

/// As [`make_rare`], for the failures, preferences and optional fields that it leaves out.
fn make_contrary(message: &mut GroupMessage, rng: &mut StdRng) {
    let index = Index(*[0, 1, 50, (1 << 62) - 1].choose(rng).unwrap());
    let end =
        Some(Position { view: View { number: rng.random_range(0..9), ..View::default() }, index });
    let held = Failure::StampHeld(WriterStamp(1), StampHold::Long);
    let failures = [Failure::Uncovered, Failure::IdReused, Failure::OldStamp(WriterStamp(1)), held];
    match message {
        GroupMessage::Reply(_, reply, _) => *reply = Reply::Failed(*failures.choose(rng).unwrap()),
        GroupMessage::Route(route, ..) => *route = Route::Open(Preference::SlowToRead),
        GroupMessage::Report(_, report, _) => match rng.random_range(0..3) {
            0 => report.final_log_end = end,
            1 => report.offered_log_end = end,
            _ => report.unheard_witnesses.push(WitnessId(rng.random_range(0..2))),
        },
        GroupMessage::PeerStatus { peer_status, .. } => {
            peer_status.set_aside = peer_status.active_config.as_ref().map(|config| config.id);
        }
        _ => {}
    }
}

/// Gives a message the variant or the optional fields that these runs would seldom or never produce.
fn make_rare(message: &mut GroupMessage, now: Instant, rng: &mut StdRng) {
    let number = *[0, 1, now.0, (1 << 62) - 2, (1 << 62) - 1, u64::MAX].choose(rng).unwrap();
    let (node, incarnation) = (NodeId(rng.random_range(0..4)), Incarnation(rng.random()));
    let view = View { number: rng.random_range(0..9), ..View::default() };
    let index = Index(if rng.random() { number } else { rng.random_range(0..100) });
    let limit = TailLimit { node, timeline: Default::default(), view, index };
    let (serial, ticket) = (Serial(index.0 as u32), Ticket(index.0));
    let concerns =
        [Concern::Own(ticket), Concern::Cover(ticket), Concern::Forwarded(serial, ticket)];
    let concern = *concerns.choose(rng).unwrap();
    match message {
        GroupMessage::Watch { cut_off_in, .. } => *cut_off_in = Some(CutOffIn::Unknown),
        GroupMessage::Request(_, Request::Write { write, .. }) if rng.random() => {
            std::sync::Arc::make_mut(write).place = Some(Box::new(Place::Reserved(index)))
        }
        GroupMessage::Request(id, _) if rng.random() => {
            *message = GroupMessage::Answer(Question { view, write: *id, concern }, rng.random())
        }
        GroupMessage::Reply(id, ..) if rng.random() => {
            *message = GroupMessage::Ask(Question { view, write: *id, concern }, Instant(number))
        }
        GroupMessage::Request(_, Request::Write { mark, .. }) => *mark = Instant(number),
        GroupMessage::Reply(_, reply, _) => *reply = Reply::Overtaken,
        GroupMessage::InView(_, ViewMessage::Forward(forward)) => {
            (forward.mark, forward.entered_at) = (index, node)
        }
        GroupMessage::InView(_, ViewMessage::Numbered(_, _, place)) if rng.random() => {
            let kept = vec![Extent { offset: 512, len: 512 }];
            *place = Some(Box::new(Place::Beneath { cover: index, kept }))
        }
        GroupMessage::InView(_, it @ ViewMessage::Numbered(..)) => {
            let ViewMessage::Numbered(serial, ..) = *it else { unreachable!() };
            let refusal = *[Refusal::Expired, Refusal::Overtaken].choose(rng).unwrap();
            let all = [ViewMessage::Refused(serial, refusal), ViewMessage::Ask(serial, ticket)];
            *it = all.choose(rng).unwrap().clone()
        }
        GroupMessage::InView(_, it @ ViewMessage::Reached(_)) => {
            *it = ViewMessage::Answer(ticket, rng.random())
        }
        GroupMessage::Progress(_) if number.is_multiple_of(2) => *message = GroupMessage::Repeat,
        GroupMessage::Progress(_) => *message = GroupMessage::Withdraw,
        GroupMessage::Report(_, report, _) => report.cleared_by.push(WitnessId(rng.random())),
        GroupMessage::Announcement(it, _) if rng.random() => it.is_abandoned = true,
        GroupMessage::Announcement(it, _) => it.tail_limit = Some(limit),
        GroupMessage::Watermark(answer) => answer.rival = Some(number),
        GroupMessage::AskWatermark(_, request) => {
            request.claim.iter_mut().for_each(|claim| claim.number = number);
        }
        GroupMessage::TailLimits(_, limits) => limits.push(limit),
        GroupMessage::PeerStatus { peer_status, .. } if rng.random() => {
            peer_status.heard_runs.insert(0, HeardRun { node, incarnation, serial: u32::MAX });
        }
        GroupMessage::PeerStatus { peer_status, .. } => peer_status.tail_limits.push(limit),
        _ => {}
    }
}

fn campaign(hostile: Peer) {
    campaign_with(hostile, |_| {});
}

fn campaign_with(hostile: Peer, prepare: fn(&mut Attack)) {
    let seeds = std::env::var("HOSTILE_SEEDS").unwrap_or("0..100".to_owned());
    let (first, end) = seeds.split_once("..").expect("the seeds are a range");
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let run = |seed| {
        let mut attack = Attack::new(hostile, seed);
        prepare(&mut attack);
        attack.run();
    };
    let failed: Vec<_> = seeds.filter(|seed| catch_unwind(|| run(*seed)).is_err()).collect();
    assert!(failed.is_empty(), "these seeds failed with {hostile:?}: {failed:?}");
}

struct Attack {
    hostile: Peer,
    rng: StdRng,
    cluster: Cluster,
    /// The share of the hostile process's messages that are edited.
    rate: f64,
    says_rare_things: bool,
    has_contention: bool,
    /// A sample of what has been said about the hostile process's group.
    overheard: Vec<GroupMessage>,
    /// What the other group's volume must hold, and the write to it that is under way.
    expected: Vec<u8>,
    writing: Option<(Tag, Instant)>,
}

impl Attack {
    fn new(hostile: Peer, seed: u64) -> Attack {
        let mut rng = StdRng::seed_from_u64(seed);
        let shapes: [&[(u16, u32)]; 3] = [
            &[(0, 0), (0, 2)],
            &[(0, 0), (0, 1), (0, 2), (0, 3)],
            &[(0, 0), (0, 2), (1, 1), (1, 3)],
        ];
        let shape = shapes.choose(&mut rng).unwrap().iter();
        Attack {
            hostile,
            cluster: Cluster::serving(shape.map(|&(shard, node)| placement(shard, node)).collect()),
            rate: *[0.01, 0.05, 0.3].choose(&mut rng).unwrap(),
            says_rare_things: false,
            has_contention: false,
            rng,
            overheard: Vec::new(),
            expected: vec![0; (BLOCKS * BLOCK) as usize],
            writing: None,
        }
    }

    fn run(mut self) {
        // The honest part of the run leaves the group in some state, and supplies messages to edit.
        let honest_steps = self.rng.random_range(0..STEPS / 2);
        for step in 0..STEPS {
            self.use_own_group();
            if self.has_contention {
                self.contend();
            }
            self.use_other_group();
            self.overhear();
            if step >= honest_steps {
                self.tamper();
            }
            self.cluster.step();
        }
        while !self.has_finished_writing() {
            self.cluster.step();
        }
        self.check_data();
        if self.rng.random() {
            NODES.into_iter().for_each(|node| self.cluster.checkpoint(node));
            self.cluster.run_for(100);
        }
        NODES.into_iter().chain([WITNESS]).for_each(|peer| self.cluster.restart(peer));
        self.cluster.isolated.clear();
        self.cluster.run_for(1000);
        self.check_data();
        for (sender, receiver) in self.cluster.rejected {
            let involves_it = [sender, receiver].contains(&self.hostile);
            assert!(involves_it, "{receiver:?} closed its connection to the honest {sender:?}");
        }
    }

    /// Requests, changes of layout and faults, none of which concerns the other group.
    fn use_own_group(&mut self) {
        let Attack { rng, cluster, .. } = self;
        let extent = Extent {
            offset: rng.random_range(0..64) * SECTOR,
            len: rng.random_range(1..16) * SECTOR,
        };
        let (node, gateway) = (*[NODES[0], NODES[3]].choose(rng).unwrap(), GATEWAYS.choose(rng));
        let mut submit = |command| _ = cluster.submit(*gateway.unwrap(), OWN, command);
        match rng.random_range(0..1000) {
            0..80 => submit(write(extent.offset, extent.len as usize, FILLER)),
            80..100 => {
                let zeros = Piece { offset: extent.offset, content: Content::Zero(extent.len) };
                submit(Command::Write(zeros, Default::default()));
            }
            100..130 => submit(Command::Read(extent, <_>::default())),
            130..150 => submit(Command::Map(extent, <_>::default())),
            150..160 => submit(Command::Change(
                FenceChange::Issue { applicant: <_>::default(), born: None }.into(),
            )),
            160..163 => cluster.isolate(node),
            163..173 => cluster.isolated.clear(),
            173 => cluster.restart(node),
            174 => cluster.wipe(node),
            175..178 => cluster.checkpoint(*NODES.choose(rng).unwrap()),
            178..184 => cluster.change_layout(OWN.group, |layout| match rng.random_range(0..5) {
                0 => {
                    let id = VolumeId(100 + layout.revision);
                    layout.volumes.push(VolumeSpec { id, shard: OWN.shard, size: VOLUME_SIZE });
                }
                1 => layout.deleted_volumes.extend(layout.volumes.drain(1..).map(|it| it.id)),
                2 => {
                    let access = FencePolicy::default().access.changed_to(Access::Auto);
                    layout.fences =
                        vec![(OWN.volume, FencePolicy { access, ..Default::default() })];
                }
                3 => layout.prefer = layout.prefer.other(),
                _ if layout.placements.len() == 2 => {
                    let moved = &mut layout.placements[1];
                    layout.vacating = vec![*moved];
                    moved.node = NodeId(moved.node.0 ^ 1);
                }
                _ => layout.verify += 1,
            }),
            _ => {}
        }
    }

    fn contend(&mut self) {
        let Attack { rng, cluster, .. } = self;
        for gateway in GATEWAYS {
            let command = match rng.random_range(0..10) {
                0..3 => write(0, SECTOR as usize, FILLER),
                3..5 => Command::Change(any_fence_change(rng).into()),
                _ => continue,
            };
            cluster.submit(gateway, OWN, command);
        }
    }

    /// Keeps one write to the other group under way, through an honest gateway.
    fn use_other_group(&mut self) {
        if self.has_finished_writing() && self.rng.random_bool(0.1) {
            let (offset, byte) = (self.rng.random_range(0..BLOCKS) * BLOCK, self.rng.random());
            self.expected[offset as usize..][..BLOCK as usize].fill(byte);
            let tag = self.cluster.submit(GATEWAYS[1], OTHER, write(offset, BLOCK as usize, byte));
            self.writing = Some((tag, self.cluster.now));
        }
    }

    fn has_finished_writing(&mut self) -> bool {
        let Some((tag, began)) = self.writing else { return true };
        let waited = self.cluster.now.since(began);
        assert!(waited < Duration::from_secs(1), "a write to the other group has stalled");
        let Some(answer) = self.cluster.take_answer(tag) else { return false };
        answer.expect("a write to the other group has failed");
        self.writing = None;
        true
    }

    fn check_data(&mut self) {
        let extent = Extent::of_blocks(0..BLOCKS);
        for gateway in GATEWAYS {
            let read = self.cluster.read(gateway, OTHER, extent);
            assert!(read == self.expected, "the other group's data has changed");
        }
    }

    fn overhear(&mut self) {
        for message in self.cluster.in_flight.values().flatten() {
            if let Message::Group(group, message) = message
                && *group == OWN.group
            {
                // The most frequent kinds would otherwise displace the others.
                let kind = |message: &GroupMessage| match message {
                    GroupMessage::InView(_, ViewMessage::Append(_, entry))
                        if self.has_contention =>
                    {
                        format!("e{:?}", std::mem::discriminant(entry))
                    }
                    GroupMessage::Request(_, request) if self.has_contention => {
                        format!("q{:?}", std::mem::discriminant(request))
                    }
                    GroupMessage::InView(_, inner) => {
                        format!("{:?}", std::mem::discriminant(inner))
                    }
                    GroupMessage::Resync(_, it) => format!("r{:?}", std::mem::discriminant(&**it)),
                    outer => format!("g{:?}", std::mem::discriminant(outer)),
                };
                let wanted = kind(message);
                self.overheard.retain(|it| kind(it) != wanted);
                self.overheard.push(message.clone());
            }
        }
    }

    fn tamper(&mut self) {
        let has_contention = self.has_contention;
        let Attack { hostile, rng, cluster, rate, says_rare_things, overheard, .. } = self;
        let queues = cluster.in_flight.iter_mut().filter(|((from, _), _)| from == hostile);
        for queue in queues.map(|(_, queue)| queue) {
            for message in queue.iter_mut() {
                match message {
                    Message::Group(group, message) if *group == OWN.group => {
                        if *says_rare_things && rng.random_bool(*rate) {
                            make_rare(message, cluster.now, rng);
                        }
                        if has_contention && rng.random_bool(*rate) {
                            make_contrary(message, rng);
                        }
                        let is_rare =
                            matches!(message, GroupMessage::Resync(..) | GroupMessage::Open(_));
                        if rng.random_bool(if is_rare { 3.0 * *rate } else { *rate }) {
                            *message = mutate(message, rng);
                        }
                    }
                    Message::Heartbeat(heartbeat) | Message::CalmHeartbeat { heartbeat, .. }
                        if rng.random_bool(*rate / 20.0) =>
                    {
                        *heartbeat = mutate(heartbeat, rng);
                    }
                    _ => {}
                }
            }
            if *says_rare_things && rng.random_bool(*rate / 20.0) {
                let bytes = vec![FILLER; *[0, 16 << 10, 1 << 20].choose(rng).unwrap()].into();
                queue.push_back([Message::Ping, Message::Padding].choose(rng).unwrap()(bytes));
            }
            if let Some(message) = overheard.choose(rng).filter(|_| rng.random_bool(*rate / 2.0)) {
                let forged = if rng.random() { mutate(message, rng) } else { message.clone() };
                // Only the key of its own group lets a node speak to a witness.
                let may_stray = matches!(hostile, Peer::Node(_)) && forged.group_key().is_none();
                let group = if may_stray && rng.random_bool(0.1) { OTHER.group } else { OWN.group };
                queue.push_back(Message::Group(group, forged));
            }
        }
    }
}
