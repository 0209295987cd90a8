//! The gateways, and the requests of hosts.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use twinsite_protocol::gateway::{
    Acknowledged, Command, Router, RouterInput, RouterOutput, Saved, Tag, VolumeAddress,
};
use twinsite_protocol::types::extent::{Content, Piece, SECTOR};
use twinsite_protocol::types::fence::FencingToken;
use twinsite_protocol::types::ids::{GatewayId, GroupId, NodeId, Peer, Site};
use twinsite_protocol::types::layout::Reads;
use twinsite_protocol::types::outcome::{Failure, Outcome};
use twinsite_protocol::types::position::RequestId;
use twinsite_protocol::types::summed::{Summed, Sums};
use twinsite_protocol::types::time::{Instant, TICK};
use twinsite_protocol::types::version::Version;
use twinsite_protocol::wire::message::{GroupMessage, Message, Reply, Request};
use twinsite_protocol::{Effect, Event, Machine};

use super::{A, Cluster, VOLUME, WITH_SPARES, placement};
use crate::common::poll;

impl Cluster {
    pub(crate) fn restart_gateway(&mut self, site: Site) {
        let (id, group) = (GatewayId(site.index() as u64), self.layout.group);
        self.disconnect(Peer::Gateway(id));
        let cuts = self.gateway_disks[site.index()].clone();
        let saved = Saved { cuts, points: self.saved_points[site.index()].clone() };
        let mut gateway = Router::new(id, site, self.now.0, self.now, saved);
        let input = RouterInput::Placements(group, WITH_SPARES.map(placement).into());
        gateway.handle(self.now, Event::Local(input));
        self.gateways[site.index()] = gateway;
    }

    pub(crate) fn restart_gateway_on_an_empty_folder(&mut self, site: Site) {
        self.saved_points[site.index()].clear();
        self.gateway_disks[site.index()] = Default::default();
        self.restart_gateway(site);
    }

    pub(crate) fn read_locally(&mut self, site: Site) {
        self.gateways[site.index()].set_local_reads(true);
    }

    pub(crate) fn set_reads(&mut self, reads: Reads) {
        self.gateways.iter_mut().for_each(|it| it.set_version(Version::TAGGED));
        self.change_layout(|layout| layout.reads = reads);
    }

    pub(crate) fn tell_gateway(&mut self, site: Site, input: RouterInput) {
        self.gateways[site.index()].handle(self.now, Event::Local(input));
    }

    /// Sends a write, and does not wait for its answer.
    pub(crate) fn submit(&mut self, site: Site, sectors: Range<u64>, value: u8) -> Tag {
        let len = (sectors.end - sectors.start) * SECTOR;
        let content = match value {
            0 => Content::Zero(len),
            _ => Content::Data(vec![value; len as usize].into()),
        };
        let token = self.new_connection();
        self.request(site, Command::Write(Piece { offset: sectors.start * SECTOR, content }, token))
    }

    /// The token of an anonymous host that has connected since the last promotion.
    fn new_connection(&self) -> FencingToken {
        let configs = self.running_nodes().into_iter().filter_map(|it| self.status(it)?.config);
        let era = configs.max_by_key(|config| config.id).map(|config| config.era);
        FencingToken { era: era.unwrap_or_default(), ..FencingToken::default() }
    }

    pub(crate) fn await_answer(&mut self, tag: Tag) -> Result<Outcome, Failure> {
        self.run_until("the request is answered", |it| it.outcome(tag).is_some());
        self.answers[&tag].clone()
    }

    pub(crate) fn request(&mut self, site: Site, command: Command) -> Tag {
        let address =
            VolumeAddress { group: self.layout.group, shard: VOLUME.shard, volume: VOLUME.id };
        self.requests += 1;
        let request = RouterInput::Request(Tag(self.requests), address, command, Duration::ZERO);
        self.gateways[site.index()].handle(self.now, Event::Local(request));
        Tag(self.requests)
    }

    pub(crate) fn abandon(&mut self, site: Site, tag: Tag) {
        self.gateways[site.index()].handle(self.now, Event::Local(RouterInput::Abandon(tag)));
    }

    /// Holds up what site a's gateway sends to [`A`], except for heartbeats, or else delivers that.
    pub(crate) fn stall_data_channel_of_gateway(&mut self, stalls: bool) {
        let held = std::mem::replace(&mut self.stalled, stalls.then(VecDeque::new));
        self.deliver_from_gateway(held.unwrap_or_default());
    }

    /// Whether a yes is on its way from site a's gateway to [`A`].
    pub(crate) fn is_sending_a_yes_for(&self, id: RequestId) -> bool {
        self.in_flight[&(Peer::Gateway(GatewayId(0)), Peer::Node(A))].iter().any(|it| {
            matches!(it, Message::Group(_, GroupMessage::Answer(question, true)) if question.write == id)
        })
    }

    /// The id of the last request that is on its way there.
    pub(crate) fn last_request_sent(&self) -> Option<RequestId> {
        let sent = &self.in_flight[&(Peer::Gateway(GatewayId(0)), Peer::Node(A))];
        sent.iter().rev().find_map(|it| match it {
            Message::Group(_, GroupMessage::Request(id, _)) => Some(*id),
            _ => None,
        })
    }

    /// Runs until a write is on its way from the gateway of `site` to `node`, and changes its data.
    pub(crate) fn change_next_write(&mut self, site: Site, node: NodeId, value: u8) {
        let path = (Peer::Gateway(GatewayId(site.index() as u64)), Peer::Node(node));
        let has_data = |it: &Message| matches!(it, Message::Group(_, it) if it.payload() > 0);
        self.run_until("the write is sent", |it| it.in_flight[&path].iter().any(has_data));
        for message in self.in_flight.get_mut(&path).unwrap() {
            if let Message::Group(_, GroupMessage::Request(_, Request::Write { write, .. })) =
                message
            {
                let content = Content::Data(vec![value; write.piece.payload() as usize].into());
                std::sync::Arc::make_mut(write).piece =
                    Summed::new(Piece { content, ..*write.piece }, Sums::of(&write.piece));
            }
        }
    }

    /// Stops every clock but that of site a's gateway, until that has failed the request which it has
    /// under way. It takes no further part. Returns what it had sent to [`A`], still undelivered.
    pub(crate) fn pause_until_gateway_gives_up(&mut self) -> VecDeque<Message> {
        let path = (Peer::Gateway(GatewayId(0)), Peer::Node(A));
        let sent = std::mem::take(self.in_flight.get_mut(&path).expect("they are connected"));
        let idle = Router::new(GatewayId(0), Site::A, 0, self.now, Saved::default());
        let mut gateway = std::mem::replace(&mut self.gateways[0], idle);
        let is_error =
            |effect: &_| matches!(effect, Effect::Local(RouterOutput::Done(_, Err(_), _)));
        let mut ticks = (1..1000).map(|tick| self.now + TICK * tick);
        assert!(ticks.any(|now| poll(&mut gateway, now).iter().any(is_error)));
        sent
    }

    /// Runs until a reply of `node` is on its way to the gateway of `site`. Returns that gateway and
    /// what it has yet to read from the node. A new gateway takes its place.
    pub(crate) fn take_gateway_with_reply(
        &mut self,
        site: Site,
        node: NodeId,
    ) -> (Router, VecDeque<Message>) {
        let id = GatewayId(site.index() as u64);
        let path = (Peer::Node(node), Peer::Gateway(id));
        let is_reply = |it: &Message| matches!(it, Message::Group(_, GroupMessage::Reply(..)));
        self.run_until("the node replies", |it| it.in_flight[&path].iter().any(is_reply));
        let unread = self.in_flight[&path].clone();
        let idle = Router::new(id, site, 0, self.now, Saved::default());
        let gateway = std::mem::replace(&mut self.gateways[site.index()], idle);
        self.restart_gateway(site);
        (gateway, unread)
    }

    /// Lets [`A`], which has been stopped at `clock`, take a message of its site's gateway with that
    /// time still on its clock.
    pub(crate) fn deliver_at(&mut self, clock: Instant, message: GroupMessage) {
        let now = std::mem::replace(&mut self.now, clock);
        self.deliver_from_gateway([Message::Group(self.layout.group, message)].into());
        self.poll_node(A);
        self.now = now;
    }

    /// The same, and returns what it replies while its store answers and its clock goes on standing.
    pub(crate) fn replies_at(&mut self, clock: Instant, message: GroupMessage) -> Vec<Reply> {
        let gateways = std::mem::take(&mut self.gateways);
        self.deliver_at(clock, message);
        let now = std::mem::replace(&mut self.now, clock);
        self.poll_node(A);
        (self.now, self.gateways) = (now, gateways);
        std::mem::take(&mut self.replies)
    }

    pub(crate) fn deliver_from_gateway(&mut self, messages: VecDeque<Message>) {
        let path = (Peer::Gateway(GatewayId(0)), Peer::Node(A));
        messages.into_iter().for_each(|message| self.deliver(path, Some(message)));
    }

    /// Whether a write has succeeded, once it has been answered.
    pub(crate) fn outcome(&self, tag: Tag) -> Option<bool> {
        self.answers.get(&tag).map(Result::is_ok)
    }

    #[track_caller]
    pub(crate) fn write(&mut self, site: Site, sectors: Range<u64>, value: u8) {
        let tag = self.submit(site, sectors, value);
        self.run_until("the write is answered", |it| it.outcome(tag).is_some());
        assert_eq!(self.outcome(tag), Some(true));
    }

    /// A gateway at site a connects to the node and sends the requests.
    pub(crate) fn send_requests(&mut self, node: Peer, group: GroupId, requests: Vec<Request>) {
        let path = (Peer::Gateway(GatewayId(0)), node);
        let requests = (0..).zip(requests).map(|(id, it)| GroupMessage::Request(RequestId(id), it));
        self.deliver(path, None);
        for message in
            [GroupMessage::Watch { site: Site::A, cut_off_in: None }].into_iter().chain(requests)
        {
            self.deliver(path, Some(Message::Group(group, message)));
        }
    }

    pub(super) fn poll_gateways(&mut self) {
        for id in 0..self.gateways.len() {
            let disk = &mut self.saved_points[id];
            for effect in poll_and_save(&mut self.gateways[id], self.now, disk) {
                let output = self.carry_out(Peer::Gateway(GatewayId(id as u64)), effect);
                match output {
                    Some(RouterOutput::Done(tag, result, _)) => {
                        drop(self.answers.insert(tag, result))
                    }
                    Some(RouterOutput::CheckHost(tag)) => self.gateways[id]
                        .handle(self.now, Event::Local(RouterInput::HostChecked(tag))),
                    Some(RouterOutput::Lapse(..)) => self.lapses[id] += 1,
                    Some(RouterOutput::SaveCuts(cuts)) => self.gateway_disks[id] = cuts,
                    _ => {}
                }
            }
        }
    }
}

/// Polls a gateway whose saves of its points and checks of covers take no time.
pub(crate) fn poll_and_save(
    gateway: &mut Router,
    now: Instant,
    disk: &mut Acknowledged,
) -> Vec<Effect<RouterOutput>> {
    let mut effects = Vec::new();
    for effect in poll(gateway, now) {
        match effect {
            Effect::Local(RouterOutput::CheckCover(_, it)) => {
                gateway.handle(now, Event::Local(RouterInput::CoverChecked(it, true)));
            }
            other => effects.push(other),
        }
    }
    effects.extend(poll(gateway, now));
    let is_save = |it: &Effect<_>| matches!(it, Effect::Local(RouterOutput::SavePoints(_)));
    if let Some(Effect::Local(RouterOutput::SavePoints(changes))) =
        effects.iter().position(is_save).map(|at| effects.remove(at))
    {
        for (id, point) in changes {
            match point {
                Some(point) => disk.insert(id, point),
                None => disk.remove(&id),
            };
        }
        gateway.handle(now, Event::Local(RouterInput::PointsSaved));
        gateway.poll(now, &mut effects);
    }
    effects
}
