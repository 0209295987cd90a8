//! A copy that is dropped and made again, on the same connection, knows nothing of its announcements.

mod common;

use std::time::Duration;

use twinsite_protocol::node::{DurableState, Node, NodeInput, NodeOptions, NodeOutput};
use twinsite_protocol::types::ids::{Lsn, NodeId, Peer, WitnessId};
use twinsite_protocol::types::layout::Layout;
use twinsite_protocol::types::time::{Instant, TICK};
use twinsite_protocol::wire::message::{GroupMessage, Message};
use twinsite_protocol::witness::{Witness, WitnessInput, WitnessOutput};
use twinsite_protocol::{Effect, Event, Machine};

use self::common::{layout, poll};

const NODE: NodeId = NodeId(0);
const WITNESS: WitnessId = WitnessId(0);

struct Pair {
    now: Instant,
    node: Node,
    witness: Witness,
    last_report: Option<Message>,
}

impl Pair {
    fn with_blank_copy() -> Pair {
        let now = Instant(0);
        let options = NodeOptions { id: NODE, witnesses: vec![WITNESS], seed: 1 };
        let mut node = Node::new(options, DurableState::default(), Lsn(0), now);
        let mut witness = Witness::new(WITNESS, 2, Vec::new(), now);
        node.handle(now, Event::Connected(Peer::Witness(WITNESS)));
        witness.handle(now, Event::Connected(Peer::Node(NODE)));
        let layout = Layout { founded: true, ..layout() };
        node.handle(now, Event::Local(NodeInput::Layout(layout.into())));
        Pair { now, node, witness, last_report: None }
    }

    fn announcements_in_a_second(&mut self) -> usize {
        let (end, mut announcements) = (self.now + Duration::from_secs(1), 0);
        while self.now < end {
            self.now = self.now + TICK;
            self.poll_node();
            announcements += self.poll_witness();
        }
        announcements
    }

    fn poll_node(&mut self) {
        for effect in poll(&mut self.node, self.now) {
            match effect {
                Effect::Send(Peer::Witness(_), message) => {
                    if matches!(message, Message::Group(_, GroupMessage::Report(..))) {
                        self.last_report = Some(message.clone());
                    }
                    self.witness.handle(self.now, Event::Message(Peer::Node(NODE), message));
                }
                Effect::Local(NodeOutput::Journal(lsn, _)) => {
                    self.node.handle(self.now, Event::Local(NodeInput::Synced(lsn)));
                }
                _ => {}
            }
        }
    }

    /// Returns how many announcements it sent.
    fn poll_witness(&mut self) -> usize {
        let mut announcements = 0;
        self.witness.handle(self.now, Event::Local(WitnessInput::Vouch(layout().group)));
        for effect in poll(&mut self.witness, self.now) {
            match effect {
                Effect::Send(_, message) => {
                    announcements += usize::from(matches!(
                        message,
                        Message::Group(_, GroupMessage::Announcement(..))
                    ));
                    self.node.handle(self.now, Event::Message(Peer::Witness(WITNESS), message));
                }
                Effect::Local(WitnessOutput::Save(id, ..)) => {
                    self.witness.handle(self.now, Event::Local(WitnessInput::Saved(id)));
                }
                _ => {}
            }
        }
        announcements
    }
}

/// It can take its promise from a peer before it first reports. Without an announcement it is never dropped.
#[test]
fn a_blank_copy_is_told_the_announcement_even_if_it_has_promised() {
    let mut pair = Pair::with_blank_copy();
    assert!(pair.announcements_in_a_second() > 0);
    assert_eq!(pair.announcements_in_a_second(), 0);

    let report = pair.last_report.take().unwrap();
    assert!(
        matches!(&report, Message::Group(_, GroupMessage::Report(_, report, _)) if report.promised.is_some())
    );
    pair.witness.handle(pair.now, Event::Message(Peer::Node(NODE), report));
    assert_eq!(pair.announcements_in_a_second(), 1);
}
