//! P2: which writes a survivor counts. It has restarted, and the witness has lost its count and
//! cannot confirm it.

mod common;

use std::time::Duration;

use twinsite_protocol::log::{Entry, Tail, Write};
use twinsite_protocol::membership::AcceptorStep;
use twinsite_protocol::node::{
    DurableState, Node, NodeInput, NodeOptions, NodeOutput, Record, Step,
};
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::extent::{Content, Piece};
use twinsite_protocol::types::ids::{
    GatewayId, GroupId, Incarnation, Lsn, NodeId, Peer, VolumeId, WitnessId,
};
use twinsite_protocol::types::position::{Index, Origin, Position, RequestId, View};
use twinsite_protocol::types::status::Exposure;
use twinsite_protocol::types::time::{Instant, TICK, WallTime};
use twinsite_protocol::wire::message::{GroupMessage, Message};
use twinsite_protocol::witness::{SaveId, Witness, WitnessInput, WitnessOutput};
use twinsite_protocol::{Effect, Event, Machine};

use self::common::{layout, poll};

const GROUP: GroupId = GroupId(0);
const VOLUME: VolumeId = VolumeId(0);
const SURVIVOR: NodeId = NodeId(0);
const WITNESS: WitnessId = WitnessId(0);

fn write(request: u64) -> Step {
    part_of_write(request, true)
}

fn part_of_write(request: u64, first: bool) -> Step {
    let (id, low_water) = (RequestId(request), RequestId(0));
    let origin = Origin {
        gateway: GatewayId(0),
        incarnation: Incarnation(1),
        id,
        low_water,
        fingerprint: Default::default(),
    };
    let piece = Piece { offset: 0, content: Content::Data(vec![1; 512].into()) };
    Step::Append(Entry::Write(
        Write {
            origin,
            volume: VOLUME,
            token: Default::default(),
            piece: piece.into(),
            first,
            place: None,
        }
        .into(),
    ))
}

fn survivor(steps: Vec<Step>) -> DurableState {
    survivor_with_past(Vec::new(), steps)
}

/// The durable state of a copy that created a volume, took the steps `before`, lost the other site,
/// and then took the steps `after` in a new view.
fn survivor_with_past(before: Vec<Step>, after: Vec<Step>) -> DurableState {
    let layout = layout();
    let mut alone = Config::first(&layout);
    alone.id.epoch += 1;
    let removed_replica = alone.members.pop();
    alone.absent.extend(removed_replica);
    alone.losses = [0, 1];
    alone.note_exposure(WallTime::default());
    let view = |number| View { number, ..View::default() };
    let beginning = [
        Step::Enter(view(1), Box::default()),
        Step::Append(Entry::Resize { volume: VOLUME, size: 4096 }),
    ];
    let appends = before.iter().filter(|step| matches!(step, Step::Append(_))).count() as u64;
    let base = Position { view: view(1), index: Index(1 + appends) };
    let split = [
        Step::Acceptor(Box::new(AcceptorStep::Accept(alone.clone()))),
        Step::Acceptor(Box::new(AcceptorStep::Active(alone))),
        Step::Enter(view(2), Box::new(Tail { base, ..Tail::default() })),
    ];
    let mut durable_state = DurableState::default();
    durable_state.apply(&Record::Layout(SURVIVOR, Box::new(layout)), &mut Vec::new());
    for step in beginning.into_iter().chain(before).chain(split).chain(after) {
        durable_state.apply(&Record::Step(GROUP, step), &mut Vec::new());
    }
    durable_state
}

/// What the survivor and an empty witness show, when the witness's disk hangs after one save.
fn shown_after_restart(durable_state: DurableState) -> [Exposure; 2] {
    let mut now = Instant(0);
    let options = NodeOptions { id: SURVIVOR, witnesses: vec![WITNESS], seed: 1 };
    let mut node = Node::new(options, durable_state, Lsn(0), now);
    let mut witness = Witness::new(WITNESS, 2, Vec::new(), now);
    node.handle(now, Event::Connected(Peer::Witness(WITNESS)));
    witness.handle(now, Event::Connected(Peer::Node(SURVIVOR)));
    while now < Instant(0) + Duration::from_secs(2) {
        now = now + TICK;
        for effect in poll(&mut node, now) {
            match effect {
                Effect::Send(Peer::Witness(_), message) => {
                    if let Message::Group(_, GroupMessage::Progress(progress)) = &message {
                        assert_eq!(progress.committed, None, "it vouched for its own disk");
                    }
                    witness.handle(now, Event::Message(Peer::Node(SURVIVOR), message));
                }
                Effect::Local(NodeOutput::Journal(lsn, _)) => {
                    node.handle(now, Event::Local(NodeInput::Synced(lsn)));
                }
                _ => {}
            }
        }
        for effect in poll(&mut witness, now) {
            match effect {
                Effect::Send(_, message) => {
                    node.handle(now, Event::Message(Peer::Witness(WITNESS), message));
                }
                Effect::Local(WitnessOutput::Save(first @ SaveId(1), ..)) => {
                    witness.handle(now, Event::Local(WitnessInput::Saved(first)));
                }
                _ => {}
            }
        }
    }
    [node.status(now)[0].at_risk, witness.status()[0].at_risk]
}

#[test]
fn a_survivor_that_is_not_yet_trusted_tells_its_count() {
    let durable_state = survivor(vec![write(1), write(2), Step::Commit(Index(3))]);
    assert_eq!(shown_after_restart(durable_state), [Exposure { writes: 2, bytes: 1024 }; 2]);
}

#[test]
fn writes_whose_commit_was_lost_in_the_crash_count_once() {
    let durable_state =
        survivor(vec![write(1), Step::Commit(Index(2)), write(2), write(1), write(3)]);
    assert_eq!(shown_after_restart(durable_state), [Exposure { writes: 3, bytes: 1536 }; 2]);
}

/// The first write had committed at both sites. The other site may have acknowledged the second,
/// since its gateway never sends it again.
#[test]
fn a_write_that_was_under_way_at_the_split_counts_once_it_is_sent_again() {
    let before = vec![write(1), Step::Commit(Index(2)), write(2), write(3)];
    let durable_state = survivor_with_past(before, vec![write(1), write(3), write(3)]);
    assert_eq!(shown_after_restart(durable_state), [Exposure { writes: 1, bytes: 512 }; 2]);
}

#[test]
fn a_write_counts_if_only_its_later_parts_are_at_risk() {
    let before = vec![write(1), Step::Commit(Index(2))];
    let durable_state = survivor_with_past(before, vec![part_of_write(2, false)]);
    assert_eq!(shown_after_restart(durable_state), [Exposure { writes: 1, bytes: 512 }; 2]);
}
