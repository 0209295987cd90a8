//! P2 when a survivor has restarted, and the witness has lost its count and cannot confirm it.

mod common;

use std::time::Duration;

use twinsite_protocol::membership::AcceptorStep;
use twinsite_protocol::node::{
    DurableState, Node, NodeInput, NodeOptions, NodeOutput, Record, Step,
};
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::extent::{Content, Piece};
use twinsite_protocol::types::ids::{
    GatewayId, GroupId, Incarnation, Lsn, NodeId, Peer, VolumeId, WitnessId,
};
use twinsite_protocol::types::log::{Entry, Index, Origin, RequestId, View, Write};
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
    let (id, low_water) = (RequestId(request), RequestId(0));
    let origin = Origin { gateway: GatewayId(0), incarnation: Incarnation(1), id, low_water };
    let piece = Piece { offset: 0, content: Content::Data(vec![1; 512].into()) };
    Step::Append(Entry::Write(Write {
        origin,
        volume: VOLUME,
        token: Default::default(),
        piece,
        first: true,
    }))
}

/// The durable state of a copy that lost the other site, created a volume, and then took `steps`.
fn survivor(steps: Vec<Step>) -> DurableState {
    let layout = layout();
    let mut alone = Config::first(&layout);
    alone.id.epoch += 1;
    let removed_replica = alone.members.pop();
    alone.absent.extend(removed_replica);
    alone.losses = [0, 1];
    alone.note_exposure(WallTime::default());
    let beginning = [
        Step::Acceptor(Box::new(AcceptorStep::Accept(alone.clone()))),
        Step::Acceptor(Box::new(AcceptorStep::Active(alone))),
        Step::Enter(View { number: 1, nonce: 0 }, Box::default()),
        Step::Append(Entry::Resize { volume: VOLUME, size: 4096 }),
    ];
    let mut durable_state = DurableState::default();
    durable_state.apply(&Record::Layout(SURVIVOR, Box::new(layout)), &mut Vec::new());
    for step in beginning.into_iter().chain(steps) {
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
