//! How the lanes of a witness share its work.
//!
//! Each lane has the connections of some nodes, and decides for some groups. What concerns another lane goes
//! there as [`Mail`], which keeps its order. To a node that is only a longer path, so the rules are the same.
//!
//! Leases need one thing more: no lane may extend one that another has revoked. So a driver posts all the mail of one
//! poll in one step, before it sends that poll's messages. And it gives a lane all its mail after it has read
//! from the network, and before it passes on what it has read.

use std::num::NonZeroU8;
use std::time::Duration;

use crate::connections::{Change, Connections};
use crate::types::ids::{GroupId, Lane, NodeId, Peer};
use crate::types::resync::Need;
use crate::types::time::Instant;
use crate::util::rng::Rng;
use crate::util::tables::Map;
use crate::wire::message::GroupMessage;

/// A node that sends one lane so many reports within that span is working through a stampede.
const BUSY_REPORTS: u32 = 16;
const BUSY_SPAN: Duration = Duration::from_millis(200);

/// How many lanes a witness has. No other process knows, and it may differ from run to run.
#[derive(Clone, Copy, Debug)]
pub struct WitnessLanes(pub NonZeroU8);

impl WitnessLanes {
    pub const ONE: WitnessLanes = WitnessLanes(NonZeroU8::MIN);

    pub fn all(self) -> impl Iterator<Item = Lane> {
        (0..self.0.get()).map(Lane)
    }

    pub fn of_group(self, group: GroupId) -> Lane {
        self.wrap(group.0 as u32)
    }

    /// The lanes of one node are spread over the witness's.
    pub fn of_peer(self, peer: Peer) -> Lane {
        let Peer::Node(node) = peer else { return Lane(0) };
        self.wrap(Rng::new(node.number().into()).next_u32() / 2 + u32::from(node.lane().0))
    }

    fn wrap(self, number: u32) -> Lane {
        Lane((number % u32::from(self.0.get())) as u8)
    }
}

/// What one lane of a witness tells another.
#[derive(Debug, Default)]
pub struct Mail(pub(super) Vec<Letter>);

impl Mail {
    pub fn letters(&self) -> usize {
        self.0.len()
    }
}

/// Counts the connections of one lane.
type Serial = u64;

#[derive(Debug)]
pub(super) enum Letter {
    News(News),
    From(NodeId, GroupId, GroupMessage),
    /// The group's lane has checked them, and passes them to the one that gives turns.
    Needs(NodeId, GroupId, Vec<Need>),
    /// It is dropped if that connection has closed.
    To(NodeId, Serial, GroupId, GroupMessage),
}

/// What every lane must know of another's connections.
#[derive(Clone, Copy, Debug)]
pub(super) enum News {
    Up(NodeId, Serial),
    Down(NodeId),
    SlowPath(NodeId, bool),
    Woke(Instant),
    /// A node's lane has been silent for so long. Its first stands for those that are quiet.
    Late(NodeId, Duration),
}

#[derive(Default)]
struct Attendee {
    connection: Option<Serial>,
    has_slow_path: bool,
    /// When the present span began, and its reports.
    reports: (Instant, u32),
    busy_at: Instant,
}

/// The nodes as one lane sees them, whichever lane has their connections.
pub(super) struct Nodes {
    pub(super) connections: Connections,
    lane: Lane,
    lanes: WitnessLanes,
    attendees: Map<NodeId, Attendee>,
    last_serial: Serial,
    awake_since: Instant,
    outboxes: Vec<Vec<Letter>>,
}

impl Nodes {
    pub(super) fn new(lane: Lane, lanes: WitnessLanes, now: Instant) -> Nodes {
        Nodes {
            connections: Connections::new(now),
            lane,
            lanes,
            attendees: Map::default(),
            last_serial: 0,
            awake_since: now,
            outboxes: lanes.all().map(|_| Vec::new()).collect(),
        }
    }

    pub(super) fn is_up(&self, node: NodeId) -> bool {
        self.connection(node).is_some()
    }

    pub(super) fn has_slow_path(&self, node: NodeId) -> bool {
        self.attendees.get(&node).is_some_and(|it| it.has_slow_path)
    }

    /// When any lane last started or resumed from a pause.
    pub(super) fn awake_since(&self) -> Instant {
        self.awake_since
    }

    /// When `node` was last seen to work through a stampede.
    pub(super) fn busy_at(&self, node: NodeId) -> Instant {
        self.attendees.get(&node).map(|it| it.busy_at).unwrap_or_default()
    }

    pub(super) fn count_report(&mut self, now: Instant, node: NodeId) {
        let Some(attendee) = self.attendees.get_mut(&node) else { return };
        if now.since(attendee.reports.0) > BUSY_SPAN {
            attendee.reports = (now, 0);
        }
        attendee.reports.1 += 1;
        if attendee.reports.1 >= BUSY_REPORTS {
            attendee.busy_at = now;
        }
    }

    /// What the last event has changed about this lane's connections. The other lanes are told, and the
    /// caller must pass it to [`Nodes::learn`].
    pub(super) fn take_news(&mut self, has_ticked: bool) -> Vec<News> {
        let mut all = Vec::new();
        if self.connections.awake_since() > self.awake_since {
            all.push(News::Woke(self.connections.awake_since()));
        }
        for change in self.connections.take_changes() {
            self.last_serial += 1;
            match change {
                Change::Up(Peer::Node(node)) => all.push(News::Up(node, self.last_serial)),
                Change::Down(Peer::Node(node)) => all.push(News::Down(node)),
                Change::Up(_) | Change::Down(_) => {}
            }
        }
        if has_ticked {
            all.extend(self.connections.newly_late().iter().filter_map(|it| match *it {
                (Peer::Node(node), silence) if node == node.disk() => {
                    Some(News::Late(node, silence))
                }
                _ => None,
            }));
            for &peer in self.connections.new_verdicts() {
                if let Peer::Node(node) = peer {
                    all.push(News::SlowPath(node, self.connections.verdict(peer).holds_out));
                }
            }
        }
        all.iter().for_each(|news| self.tell_other_lanes(*news));
        all
    }

    pub(super) fn tell_other_lanes(&mut self, news: News) {
        for lane in self.lanes.all().filter(|it| *it != self.lane) {
            self.outboxes[usize::from(lane.0)].push(Letter::News(news));
        }
    }

    pub(super) fn learn(&mut self, now: Instant, news: News) {
        match news {
            News::Up(node, serial) => self.attendee(node).connection = Some(serial),
            News::Down(node) => self.attendee(node).connection = None,
            News::SlowPath(node, is_slow) => self.attendee(node).has_slow_path = is_slow,
            News::Woke(at) => self.awake_since = self.awake_since.max(at),
            News::Late(node, silence) => self.connections.doubt(now, Peer::Node(node), silence),
        }
    }

    /// Passes a message on to the lane of its group, or returns it if that is this one.
    pub(super) fn route(
        &mut self,
        node: NodeId,
        group: GroupId,
        message: GroupMessage,
    ) -> Option<GroupMessage> {
        let lane = self.lanes.of_group(group);
        if lane == self.lane {
            return Some(message);
        }
        self.outboxes[usize::from(lane.0)].push(Letter::From(node, group, message));
        None
    }

    /// Passes needs on to the first lane, or returns them if that is this one.
    pub(super) fn route_needs(
        &mut self,
        node: NodeId,
        group: GroupId,
        needs: Vec<Need>,
    ) -> Option<Vec<Need>> {
        if self.lane == Lane(0) {
            return Some(needs);
        }
        self.outboxes[0].push(Letter::Needs(node, group, needs));
        None
    }

    /// Sends a message on the connection that this lane knows of, if any.
    pub(super) fn send(&mut self, node: NodeId, group: GroupId, message: GroupMessage) {
        let Some(serial) = self.connection(node) else { return };
        match self.lanes.of_peer(Peer::Node(node)) {
            lane if lane == self.lane => self.send_on(node, serial, group, message),
            lane => {
                self.outboxes[usize::from(lane.0)].push(Letter::To(node, serial, group, message))
            }
        }
    }

    /// An announcement revokes the one before it.
    pub(super) fn send_on(
        &mut self,
        node: NodeId,
        serial: Serial,
        group: GroupId,
        message: GroupMessage,
    ) {
        let peer = Peer::Node(node);
        match message {
            _ if self.connection(node) != Some(serial) => {}
            GroupMessage::Announcement(..) => self.connections.revoke(peer, group, message),
            _ => self.connections.send(peer, group, message),
        }
    }

    pub(super) fn take_mail(&mut self) -> Vec<(Lane, Mail)> {
        let filled = self.lanes.all().zip(&mut self.outboxes).filter(|(_, it)| !it.is_empty());
        filled.map(|(lane, letters)| (lane, Mail(letters.split_off(0)))).collect()
    }

    fn connection(&self, node: NodeId) -> Option<Serial> {
        self.attendees.get(&node)?.connection
    }

    fn attendee(&mut self, node: NodeId) -> &mut Attendee {
        self.attendees.entry(node).or_default()
    }
}
