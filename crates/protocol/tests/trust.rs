//! Two members restart on disks that differ. Whether and how they go on depends on both.

mod common;

use std::time::Duration;

use twinsite_protocol::log::Entry;
use twinsite_protocol::node::{
    DurableState, Node, NodeInput, NodeOptions, NodeOutput, Record, StagingStep, Step,
};
use twinsite_protocol::types::ids::{GroupId, Lsn, NodeId, Peer, VolumeId, WitnessId};
use twinsite_protocol::types::position::{Index, View};
use twinsite_protocol::types::resync::StagingId;
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus, Wait};
use twinsite_protocol::types::time::{Instant, TICK};
use twinsite_protocol::witness::{Witness, WitnessInput, WitnessOutput};
use twinsite_protocol::{Effect, Event, Machine};

use self::common::{layout, poll};

const GROUP: GroupId = GroupId(0);
const WITNESS: WitnessId = WitnessId(0);
const NODES: [NodeId; 2] = [NodeId(0), NodeId(1)];

fn disk(node: NodeId, entries: u64) -> DurableState {
    let layout = layout();
    let mut durable_state = DurableState::default();
    durable_state.apply(&Record::Layout(node, Box::new(layout)), &mut Vec::new());
    let entry = |volume| Step::Append(Entry::Resize { volume: VolumeId(volume), size: 4096 });
    let view = Step::Enter(View { number: 1, ..View::default() }, Box::default());
    for step in [view].into_iter().chain((0..entries).map(entry)) {
        durable_state.apply(&Record::Step(GROUP, step), &mut Vec::new());
    }
    durable_state
}

/// Starts the nodes on these disks, and returns how they stand five seconds later.
fn run(now: &mut Instant, witness: &mut Witness, disks: [DurableState; 2]) -> [ReplicaState; 2] {
    run_for_status(now, witness, disks).map(|status| status.state)
}

fn run_for_status(
    now: &mut Instant,
    witness: &mut Witness,
    disks: [DurableState; 2],
) -> [ReplicaStatus; 2] {
    let mut disks = disks.into_iter();
    let mut nodes = NODES.map(|id| {
        let seed = now.0 + u64::from(id.0);
        let options = NodeOptions { id, witnesses: vec![WITNESS], seed };
        let mut node = Node::new(options, disks.next().unwrap(), Lsn(0), *now);
        for peer in [Peer::Witness(WITNESS), Peer::Node(NodeId(1 - id.0))] {
            node.handle(*now, Event::Connected(peer));
        }
        witness.handle(*now, Event::Connected(Peer::Node(id)));
        node
    });
    let end = *now + Duration::from_secs(5);
    while *now < end {
        *now = *now + TICK;
        NODES.into_iter().for_each(|id| poll_node(*now, id, &mut nodes, witness));
        poll_witness(*now, &mut nodes, witness);
    }
    nodes.map(|node| node.status(*now).remove(0))
}

fn poll_node(now: Instant, id: NodeId, nodes: &mut [Node; 2], witness: &mut Witness) {
    let (index, from) = (id.0 as usize, Peer::Node(id));
    for effect in poll(&mut nodes[index], now) {
        match effect {
            Effect::Send(Peer::Witness(_), it) => witness.handle(now, Event::Message(from, it)),
            Effect::Send(_, it) => nodes[1 - index].handle(now, Event::Message(from, it)),
            Effect::Local(NodeOutput::Journal(lsn, _)) => {
                nodes[index].handle(now, Event::Local(NodeInput::Synced(lsn)));
            }
            _ => {}
        }
    }
}

fn poll_witness(now: Instant, nodes: &mut [Node; 2], witness: &mut Witness) {
    for effect in poll(witness, now) {
        match effect {
            Effect::Send(Peer::Node(to), it) => {
                nodes[to.0 as usize].handle(now, Event::Message(Peer::Witness(WITNESS), it));
            }
            Effect::Local(WitnessOutput::Save(id, ..)) => {
                witness.handle(now, Event::Local(WitnessInput::Saved(id)));
            }
            _ => {}
        }
    }
}

/// The witness has been told of three entries, and the old disk has two.
fn beside_an_old_disk(other: DurableState) -> [ReplicaState; 2] {
    let mut now = Instant(0);
    let mut witness = Witness::new(WITNESS, 2, Vec::new(), now);
    let before = run(&mut now, &mut witness, NODES.map(|node| disk(node, 3)));
    assert_eq!(before, [ReplicaState::Serving, ReplicaState::Serving]);
    run(&mut now, &mut witness, [disk(NODES[0], 2), other])
}

#[test]
fn a_whole_log_brings_an_old_one_up_to_date() {
    assert_eq!(
        beside_an_old_disk(disk(NODES[1], 3)),
        [ReplicaState::Serving, ReplicaState::Serving]
    );
}

/// It may have lost entries that the witness had yet to be told of.
#[test]
fn a_damaged_log_is_not_vouched_for_by_one_that_was_levelled_from_it() {
    let mut damaged = disk(NODES[1], 3);
    damaged.apply(&Record::Damaged, &mut Vec::new());
    assert_eq!(beside_an_old_disk(damaged), NODES.map(|_| ReplicaState::Waiting(Wait::Promotion)));
}

/// As after a promotion of two copies, with a catalog that has forgotten the deletion.
#[test]
fn a_volume_that_one_member_freed_while_it_was_out_is_deleted_at_all() {
    for freed_at in NODES {
        let mut disks = NODES.map(|node| disk(node, 2));
        let begin = StagingStep::Begin { id: StagingId(1), committed: Index(2) };
        for step in [begin, StagingStep::Delete(VolumeId(0))] {
            let record = Record::Step(GROUP, Step::Staging(step));
            disks[freed_at.0 as usize].apply(&record, &mut Vec::new());
        }
        let mut now = Instant(0);
        let mut witness = Witness::new(WITNESS, 2, Vec::new(), now);
        for status in run_for_status(&mut now, &mut witness, disks) {
            assert_eq!(status.volumes, [(VolumeId(1), 4096)], "freed at {freed_at:?}");
        }
    }
}
