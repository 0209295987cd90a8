//! Scripted hosts, whose requests a real log judges in place of the router and the nodes.

mod anonymous;
mod backlogs;
mod claims;
mod flushes;
mod grants;
mod outages;
mod presence;
mod registered;
mod repeats;

use std::collections::BTreeMap;

use super::*;
use crate::gateway::interface::{Accepted, CheckId, Handshake, HostRequest, Identity, Voucher};
use crate::gateway::router::Command;
use crate::log::{Applied, Entry, FenceUpdate, Log, Write};
use crate::types::extent::{Content, Extent, Piece, SECTOR};
use crate::types::fence::{Access, ClaimTerms, FencePolicy, ProcessRecord, Profile};
use crate::types::ids::{GroupId, ShardIndex, VolumeId};
use crate::types::position::{Origin, RequestId};
use crate::types::time::TICK;

const VOLUME: VolumeId = VolumeId(1);
const ADDRESS: VolumeAddress =
    VolumeAddress { group: GroupId(0), shard: ShardIndex(0), volume: VOLUME };

/// What the driver knows of a connection.
#[derive(Default)]
struct Socket {
    greeting: Option<Result<Accepted, Failure>>,
    record: Option<ProcessRecord>,
    announced: Option<(Tag, HostRequest)>,
    /// A registered host's request waits here until the test sends it.
    is_of_host: bool,
    fetched: Option<(Tag, HostRequest)>,
    /// The check that the host has yet to answer, and how many it has been asked for.
    check: Option<CheckId>,
    checks: usize,
    /// How many of its last replies the host leaves unread.
    unread: u64,
    has_lapsed: bool,
}

struct Fixture {
    now: Instant,
    hosts: Hosts,
    log: Log,
    policy: FencePolicy,
    sockets: Vec<Socket>,
    tags: u64,
    /// Whether the shard answers the gateway's own requests, and the driver's records succeed.
    is_served: bool,
    records: Option<bool>,
    /// What the manager says.
    voucher: Option<Voucher>,
    unanswered: Vec<(Tag, Command)>,
    changes: Vec<FenceChange>,
    /// The hosts' requests that the router has. They stay there until the test delivers them.
    sent: BTreeMap<Tag, Command>,
    abandoned: Vec<Tag>,
    answers: BTreeMap<Tag, Result<(), Failure>>,
    unserved: usize,
}

fn write_of(len: u64) -> HostRequest {
    HostRequest::Write(Piece { offset: 0, content: Content::Data(vec![7; len as usize].into()) })
}

fn read_of(sector: u64) -> HostRequest {
    HostRequest::Read(Extent { offset: sector * SECTOR, len: SECTOR })
}

impl Fixture {
    fn new(access: Access) -> Fixture {
        Fixture::of_version(Version::NEWEST, access)
    }

    fn of_version(version: Version, access: Access) -> Fixture {
        let mut fixture = Fixture {
            now: Instant(1),
            hosts: Hosts::new(0, Site::A, Default::default()),
            log: Log::default(),
            policy: FencePolicy::default(),
            sockets: Vec::new(),
            tags: 0,
            is_served: true,
            records: Some(true),
            voucher: None,
            unanswered: Vec::new(),
            changes: Vec::new(),
            sent: BTreeMap::new(),
            abandoned: Vec::new(),
            answers: BTreeMap::new(),
            unserved: 0,
        };
        fixture.hosts.set_version(version);
        fixture.apply(Entry::Version(version)).unwrap();
        fixture.set_access(access);
        fixture.apply(Entry::Resize { volume: VOLUME, size: 64 << 20 }).unwrap();
        fixture
    }

    /// The gateway forgets all its connections.
    fn restart(&mut self) {
        self.hosts = Hosts::new(1, Site::A, Default::default());
        self.hosts.set_version(self.log.version());
    }

    fn set_access(&mut self, access: Access) {
        self.policy.access = self.policy.access.changed_to(access);
        self.apply(Entry::Fence { volume: VOLUME, policy: self.policy.clone().into() }).unwrap();
    }

    fn apply(&mut self, entry: Entry) -> Result<Outcome, Failure> {
        self.log.append(entry);
        match self.log.apply_next() {
            Some(Applied::Refused(failure)) => Err(failure),
            Some(Applied::Inquiry(calls, failure)) => {
                let since = self.log.committed().index;
                calls.into_iter().for_each(|(_, path)| self.hosts.inquire(self.now, path, since));
                Err(failure)
            }
            Some(Applied::Aborted(calls)) => {
                let at = self.log.committed().index;
                calls.into_iter().for_each(|(_, path)| self.hosts.note_abort(self.now, path, at));
                Ok(Outcome::Written)
            }
            Some(Applied::RollCall(calls, failure)) => {
                calls
                    .into_iter()
                    .for_each(|(_, grant)| self.hosts.answer_roll_call(self.now, grant));
                failure.map_or(Ok(Outcome::Written), Err)
            }
            Some(Applied::Muster(_)) => {
                self.hosts.answer_muster(self.now, ADDRESS, self.log.committed().index, false);
                Ok(Outcome::Written)
            }
            Some(Applied::Described(description)) => Ok(Outcome::Described(description)),
            _ => Ok(Outcome::Written),
        }
    }

    fn judge(&mut self, command: Command) -> Result<Outcome, Failure> {
        let (id, volume) = (RequestId(self.log.committed().index.0), VOLUME);
        let (gateway, incarnation, fingerprint) = Default::default();
        let origin = Origin { gateway, incarnation, id, low_water: id, fingerprint };
        match command {
            Command::Date if self.log.fences()[&volume].has_backlogs() => Err(Failure::Held),
            Command::Describe | Command::Date => {
                Ok(Outcome::Described(self.log.describe(volume).unwrap()))
            }
            Command::Read(_, token) | Command::Map(_, token) | Command::MapWritten(_, token, _) => {
                self.log.check_read(volume, token).map(|()| Outcome::Read(Vec::new()))
            }
            Command::Reservations(token) => self
                .log
                .report_reservations(volume, token)
                .map(|it| Outcome::Reservations(it.into())),
            Command::Flush(token) => self.log.check_flush(volume, token).map(|()| Outcome::Written),
            Command::Write(piece, token) => {
                let (piece, first, place) = (piece.into(), true, None);
                self.apply(Entry::Write(
                    Write { origin, volume, token, piece, first, place }.into(),
                ))
            }
            Command::Change(change) => {
                self.changes.push((*change).clone());
                self.apply(Entry::Change(FenceUpdate { origin, volume, change: *change }.into()))
            }
        }
    }

    fn socket(&mut self, id: ConnectionId) -> &mut Socket {
        &mut self.sockets[id.0 as usize]
    }

    fn tell(&mut self, id: ConnectionId, event: HostEvent) {
        self.hosts.handle(self.now, id, event);
        self.settle();
    }

    fn finish(&mut self, tag: Tag, result: Result<Outcome, Failure>) {
        self.sent.remove(&tag);
        self.hosts.finish(self.now, tag, result, Duration::ZERO);
        self.settle();
    }

    fn settle(&mut self) {
        self.hosts.admit_waiting(self.now);
        for input in Vec::from_iter(self.hosts.take_router_inputs()) {
            match input {
                RouterInput::Request(tag, _, it, _) if tag >= calls::FIRST_TAG => {
                    self.unanswered.push((tag, it));
                }
                RouterInput::Request(tag, _, command, _) => _ = self.sent.insert(tag, command),
                RouterInput::Doubt(tag) => self.hold(tag, Need::Check),
                RouterInput::Abandon(tag) => self.abandoned.push(tag),
                RouterInput::Confirmed(tag, stamp) => match self.sent.get_mut(&tag) {
                    Some(Command::Write(_, token)) => token.stamp = stamp,
                    other => panic!("{other:?} needs no stamp"),
                },
                _ => {}
            }
        }
        for (id, effect) in Vec::from_iter(self.hosts.take_effects()) {
            self.carry_out(id, effect);
        }
        if self.is_served && !self.unanswered.is_empty() {
            let (tag, command) = self.unanswered.remove(0);
            let result = self.judge(command);
            self.finish(tag, result);
        }
    }

    fn carry_out(&mut self, id: ConnectionId, effect: HostEffect) {
        let socket = self.socket(id);
        match effect {
            HostEffect::Greet(greeting) => assert!(socket.greeting.replace(greeting).is_none()),
            HostEffect::Record(record) => {
                let kept = socket.record.map_or(Some(record), |it| it.updated(record));
                socket.record = kept;
                for has_succeeded in self.records.into_iter() {
                    self.tell(id, HostEvent::Recorded(kept.filter(|_| has_succeeded)));
                }
            }
            HostEffect::AskManager => self.tell(id, HostEvent::Vouched(self.voucher)),
            HostEffect::Admitted => {
                let (tag, request) = socket.announced.take().unwrap();
                if socket.is_of_host {
                    socket.fetched = Some((tag, request));
                    return self.tell(id, HostEvent::Fetching(tag));
                }
                self.tell(id, HostEvent::Sent(tag, request, Duration::ZERO));
            }
            HostEffect::Check(it, _) => {
                (socket.check, socket.checks) = (Some(it), socket.checks + 1)
            }
            HostEffect::CountUnread { of } => {
                let at_most = socket.unread;
                self.tell(id, HostEvent::Unread { of, at_most });
            }
            HostEffect::Lapsed => socket.has_lapsed = true,
            HostEffect::DropCheck(check) => assert_eq!(socket.check.take(), Some(check)),
            HostEffect::Done { tag, result, is_unserved } => {
                assert!(self.answers.insert(tag, result.map(drop)).is_none());
                self.unserved += usize::from(is_unserved);
            }
        }
    }

    fn wait(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.now = self.now + TICK;
            self.hosts.tick(self.now);
            self.settle();
        }
    }

    fn connect_to(&mut self, address: VolumeAddress, identity: Identity) -> ConnectionId {
        let id = ConnectionId(self.sockets.len() as u64);
        let host = match identity {
            Identity::Host { host_id, .. } => Some(format!("host-{}", host_id[0])),
            _ => None,
        };
        self.sockets.push(Socket { is_of_host: host.is_some(), ..Socket::default() });
        let (is_certified, attachment) = Default::default();
        let handshake = Handshake { address, host, is_certified, attachment, identity };
        self.tell(id, HostEvent::Connected(handshake.into()));
        id
    }

    fn connect(&mut self, identity: Identity) -> ConnectionId {
        self.connect_to(ADDRESS, identity)
    }

    fn start(&mut self, id: ConnectionId, request: HostRequest) -> Tag {
        self.start_since(id, request, self.now)
    }

    fn start_since(&mut self, id: ConnectionId, request: HostRequest, since: Instant) -> Tag {
        self.tags += 1;
        let (tag, demand) = (Tag(self.tags), request.demand(since));
        self.socket(id).announced = Some((tag, request));
        self.hosts.handle(self.now, id, HostEvent::Announced { demand, checks: 0 });
        if self.hosts.is_admitted(id) {
            self.carry_out(id, HostEffect::Admitted);
        }
        self.settle();
        tag
    }

    fn start_write(&mut self, id: ConnectionId) -> Tag {
        self.start(id, write_of(SECTOR))
    }

    fn hold(&mut self, tag: Tag, need: Need) {
        self.hosts.hold(self.now, tag, need);
        self.settle();
    }

    /// Has the log judge a request that has been sent. Returns the host's answer, if it has one by then.
    fn deliver(&mut self, tag: Tag) -> Option<Result<(), Failure>> {
        match self.sent.get(&tag).cloned().map(|command| self.judge(command)) {
            Some(Err(Failure::OldStamp(stamp))) => self.hold(tag, Need::Stamp(stamp)),
            Some(Err(Failure::NotSeated)) => self.hold(tag, Need::Seat),
            Some(result) => self.finish(tag, result),
            None => {}
        }
        self.answers.get(&tag).copied()
    }

    fn request(&mut self, id: ConnectionId, request: HostRequest) -> Option<Result<(), Failure>> {
        let tag = self.start(id, request);
        self.deliver(tag)
    }

    fn write(&mut self, id: ConnectionId) -> Option<Result<(), Failure>> {
        self.request(id, write_of(SECTOR))
    }

    /// The host has had so many `checks` since its last reply.
    fn answer_check(&mut self, id: ConnectionId, is_there: bool, checks: usize) {
        let check = self.socket(id).check.take().expect("the host is being checked");
        self.tell(id, HostEvent::Seen { check, is_there, checks });
    }
}
