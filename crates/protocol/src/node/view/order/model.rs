//! A model of one shard around the real [`Order`] and the real log, with its grants and stamps.
//!
//! A message may take any time, and a clock may stand still. At any moment a gateway may fail a write,
//! send it again to any member, or restart. A host may leave a write before its gateway knows, take the
//! volume over or change its stamp. And the view may change, which loses what only the leavers had and what was not durable.
//!
//! The histories are random. Membership itself, promotions and the checks of hosts are left to the simulator.

mod judge;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use self::judge::{Judge, SECTORS};
use super::*;
use crate::log::{Applied, Entry, FenceUpdate, Log};
use crate::types::extent::{Content, Piece, SECTOR};
use crate::types::fence::{
    Access, Applicant, FenceChange, FencePolicy, FencingToken, GrantId, Taker, WriterStamp,
};
use crate::types::ids::{GatewayId, Incarnation, VolumeId};
use crate::types::outcome::Failure;
use crate::types::position::{Origin, RequestId};
use crate::util::rng::Rng;

const VOLUME: VolumeId = VolumeId(1);

/// Members come first, and then gateways. Even ones are at site a.
type Process = usize;
const MEMBERS: usize = 4;
const GATEWAYS: Range<Process> = MEMBERS..MEMBERS + 4;

/// A write's number in the history, which is also its id.
type Op = u64;

/// The members that a write has passed, its entry member last, and then its gateway.
type Path = Vec<Process>;

#[derive(Clone)]
struct Author {
    path: Path,
    sender: Sender,
}

#[derive(Clone, Copy)]
struct Question {
    asker: Process,
    ticket: Ticket,
    about: Sender,
    is_cover: bool,
}

enum Message {
    Write(Write, Instant, Setbacks),
    Forward(Write, Author, Index, Setbacks),
    Append(Entry, Option<Author>),
    /// These two go down the rest of a path.
    Ask(Question, Path),
    Reply(Sender, Result<(), Option<Failure>>, Path),
    Answer(Question, bool),
}

struct Member {
    log: Vec<(Entry, Option<Author>)>,
    durable: usize,
    clock: Instant,
    order: Order<Author>,
    /// For [`Mutant::LogBeforeTheAnswer`]: the writes whose covers are unconfirmed, each with the end
    /// of the log when it arrived. Nothing after that is reported as durable.
    presumed: Vec<(Ticket, Sender, usize)>,
}

#[derive(Default)]
struct Gateway {
    run: u64,
    token: FencingToken,
    marks: [Instant; MEMBERS],
    pending: BTreeMap<Op, (Range<u64>, Setbacks)>,
    last_failed: Op,
}

struct World {
    rng: Rng,
    is_exclusive: bool,
    view: Vec<Process>,
    members: Vec<Member>,
    gateways: BTreeMap<Process, Gateway>,
    network: BTreeMap<(Process, Process), VecDeque<Message>>,
    committed: Log,
    changes: u64,
    judge: Judge,
}

impl World {
    fn new(seed: u64) -> World {
        let mut rng = Rng::new(seed);
        let (copies, is_exclusive) = (2 << (rng.next_u32() % 2), rng.next_u32().is_multiple_of(3));
        let mut world = World {
            rng,
            is_exclusive,
            view: (0..copies).collect(),
            members: Vec::new(),
            gateways: GATEWAYS.map(|it| (it, Gateway::default())).collect(),
            network: BTreeMap::new(),
            committed: Log::default(),
            changes: 0,
            judge: Judge::new(is_exclusive),
        };
        let mut log = vec![Entry::Resize { volume: VOLUME, size: 1 << 20 }];
        let mut policy = FencePolicy::default();
        policy.access =
            policy.access.changed_to(if is_exclusive { Access::Auto } else { Access::Shared });
        log.push(Entry::Fence { volume: VOLUME, policy: policy.into() });
        for gateway in GATEWAYS.filter(|_| is_exclusive) {
            let (applicant, born) = Default::default();
            log.push(world.change(gateway, FenceChange::Issue { applicant, born }));
            let grant = GrantId { number: Index(log.len() as u64), ..GrantId::default() };
            let token = Applicant::default().token(grant, grant.number, WriterStamp::default());
            world.gateway(gateway).token = token;
        }
        log.push(world.begin_writing(GATEWAYS.start));
        world.open(log.into_iter().map(|it| (it, None)).collect());
        world
    }

    fn below(&mut self, limit: usize) -> usize {
        self.rng.next_u32() as usize % limit
    }

    fn gateway(&mut self, id: Process) -> &mut Gateway {
        self.gateways.get_mut(&id).unwrap()
    }

    fn change(&mut self, gateway: Process, change: FenceChange) -> Entry {
        self.changes += 1;
        let origin = origin(gateway, 0, 1000 + self.changes);
        Entry::Change(FenceUpdate { origin, volume: VOLUME, change }.into())
    }

    /// Takes the seat, or changes the stamp. The host's writes do not wait for that.
    fn begin_writing(&mut self, gateway: Process) -> Entry {
        let (token, stamp) = (self.gateway(gateway).token, WriterStamp(self.changes as u32));
        let ((host, seat, born), first_use) = (Default::default(), Index(1000));
        let taker =
            Taker::Process { host, seat, first_use, born, has_waited: true, is_inherited: false };
        let change = match self.is_exclusive {
            true => FenceChange::Take { token, taker },
            false => FenceChange::StartWriting { token, known: None, stamp, waited: None },
        };
        self.change(gateway, change)
    }

    fn leader(&self, site: usize) -> Option<Process> {
        self.view.iter().copied().find(|it| it % 2 == site)
    }

    fn sequencer(&self) -> Process {
        self.leader(0).or(self.leader(1)).unwrap()
    }

    fn upstream(&self, of: Process) -> Process {
        self.leader(of % 2).filter(|it| *it != of).unwrap_or(self.sequencer())
    }

    fn send(&mut self, from: Process, to: Process, message: Message) {
        self.network.entry((from, to)).or_default().push_back(message);
    }

    fn open(&mut self, log: Vec<(Entry, Option<Author>)>) {
        self.network.retain(|(from, to), _| *from >= MEMBERS || *to >= MEMBERS);
        let member = |id| {
            let clock = self.members.get(id).map_or(Instant(0), |it: &Member| it.clock);
            let order = Order::new(clock, Index(log.len() as u64), id == self.sequencer());
            Member { log: log.clone(), durable: log.len(), clock, order, presumed: Vec::new() }
        };
        self.members = (0..MEMBERS).map(member).collect();
        self.commit();
    }

    fn change_view(&mut self) {
        let next = Vec::from_iter((0..MEMBERS).filter(|_| self.below(3) > 0));
        let mut longest = None;
        for id in self.view.clone().into_iter().filter(|it| next.contains(it)) {
            let has_crashed = self.below(3) == 0;
            let Member { log, durable, .. } = &self.members[id];
            longest = longest.max(Some((if has_crashed { *durable } else { log.len() }, id)));
        }
        if let Some((len, id)) = longest {
            self.view = next;
            self.open(self.members[id].log[..len].to_vec());
            // Answers name their view.
            let is_question = |it: &Message| matches!(it, Message::Ask(..) | Message::Answer(..));
            self.network.values_mut().for_each(|queue| queue.retain(|it| !is_question(it)));
        }
    }

    fn send_write(&mut self, id: Process, op: Op, to: Process) {
        let gateway = self.gateway(id);
        let (sectors, setbacks) = gateway.pending[&op].clone();
        let content = Content::Zero((sectors.end - sectors.start) * SECTOR);
        let piece = Piece { offset: sectors.start * SECTOR, content }.into();
        let (origin, token) = (origin(id, gateway.run, op), gateway.token);
        let write = Write { origin, volume: VOLUME, token, piece, first: true, place: None };
        let mark = gateway.marks[to];
        self.send(id, to, Message::Write(write, mark, setbacks));
    }

    fn fail(&mut self, id: Process, op: Op) {
        let gateway = self.gateway(id);
        gateway.pending.remove(&op);
        gateway.last_failed = gateway.last_failed.max(op);
        self.judge.end(op);
    }

    fn at_gateway(&mut self, me: Process, from: Process, message: Message) {
        let gateway = self.gateway(me);
        match message {
            Message::Ask(question @ Question { about, .. }, _) => {
                let is_pending = gateway.pending.contains_key(&about.id.0);
                let (has_succeeded, run) = (about.id.0 > gateway.last_failed, gateway.run);
                let is_there =
                    self.judge.is_awaited(about.id.0) || mutants::active(Mutant::CoverUnchecked);
                let is_yes = mutants::active(Mutant::EchoIsYes)
                    || match question.is_cover {
                        true => is_pending && is_there,
                        false => is_pending || has_succeeded,
                    };
                if about.connection == run {
                    self.send(me, from, Message::Answer(question, is_yes));
                }
            }
            Message::Reply(Sender { id: RequestId(op), .. }, verdict, _) => {
                let Some((_, setbacks)) = gateway.pending.get_mut(&op) else { return };
                match verdict {
                    Ok(()) => {
                        gateway.pending.remove(&op);
                        return self.judge.acknowledge(op);
                    }
                    Err(None) => setbacks.overtaken = setbacks.overtaken.saturating_add(1),
                    Err(Some(Failure::Uncovered)) => setbacks.is_whole = true,
                    Err(Some(Failure::OldStamp(stamp))) => gateway.token.stamp = stamp,
                    Err(Some(Failure::NotSeated)) => return,
                    Err(Some(_)) => return self.fail(me, op),
                }
                self.send_write(me, op, from);
            }
            _ => unreachable!(),
        }
    }

    fn at_member(&mut self, me: Process, from: Process, message: Message) {
        let (upstream, expires) = (self.upstream(me), Instant(u64::MAX));
        match message {
            Message::Write(write, mark, setbacks) => {
                let Origin { gateway, incarnation, id, .. } = write.origin;
                let sender = Sender { gateway, connection: incarnation.0.into(), id };
                let (entered, mark) = (Entered::Here(sender), Mark::Time(mark));
                let author = Author { path: vec![me, from], sender };
                self.admit(me, author, write, Arrival { entered, mark, expires, setbacks });
            }
            Message::Forward(write, mut author, mark, setbacks) => {
                author.path.insert(0, me);
                let entered = entered(me, &author);
                let arrival = Arrival { entered, mark: Mark::Index(mark), expires, setbacks };
                match upstream == me {
                    true => self.admit(me, author, write, arrival),
                    false => self.pass_on(me, author, write, setbacks, mark),
                }
            }
            Message::Append(entry, author) => self.append(me, entry, author),
            Message::Ask(question, path) => self.ask(question, &path),
            Message::Reply(sender, verdict, path) => self.reply(sender, verdict, &path),
            Message::Answer(question, _) if question.asker != me => {
                self.send(me, upstream, message)
            }
            Message::Answer(Question { ticket, about, is_cover, .. }, is_yes) => {
                let member = &mut self.members[me];
                if !is_cover {
                    member.order.hear_own(ticket, |_| true, is_yes);
                } else if is_yes {
                    member.order.confirm_cover(ticket, about);
                    member.presumed.retain(|it| (it.0, it.1) != (ticket, about));
                }
            }
        }
        self.release(me);
    }

    fn ask(&mut self, question: Question, path: &[Process]) {
        self.send(path[0], path[1], Message::Ask(question, path[1..].to_vec()));
    }

    fn reply(&mut self, sender: Sender, verdict: Result<(), Option<Failure>>, path: &[Process]) {
        self.send(path[0], path[1], Message::Reply(sender, verdict, path[1..].to_vec()));
    }

    fn admit(&mut self, me: Process, author: Author, write: Write, arrival: Arrival) {
        let Member { log, clock, order, .. } = &mut self.members[me];
        let end = Index(log.len() as u64);
        if order.lets_pass(*clock, end, &write, arrival.mark) {
            return self.pass_on(me, author, write, arrival.setbacks, end);
        }
        let Questions { ticket, own, covers } =
            order.hold(*clock, end, author.clone(), write, arrival, Duration::ZERO);
        let question = |about, is_cover| Question { asker: me, ticket, about, is_cover };
        for cover in covers {
            self.ask(question(cover, true), &[me, cover.gateway.0 as Process]);
            if mutants::active(Mutant::LogBeforeTheAnswer) {
                self.members[me].order.confirm_cover(ticket, cover);
                self.members[me].presumed.push((ticket, cover, end.0 as usize));
            }
        }
        if own {
            self.ask(question(author.sender, false), &author.path);
        }
    }

    fn release(&mut self, me: Process) {
        let (now, mut position) = (self.members[me].clock, 0);
        self.members[me].order.forget_old(now, self.committed.committed().index);
        while let Some((it, verdict)) = self.members[me].order.release(now, &mut position) {
            match verdict {
                Ok(()) => {
                    self.pass_on(me, it.author, it.write, it.arrival.setbacks, it.admitted_after)
                }
                Err(_) => self.reply(it.author.sender, Err(None), &it.author.path),
            }
        }
    }

    fn pass_on(
        &mut self,
        me: Process,
        author: Author,
        write: Write,
        setbacks: Setbacks,
        mark: Index,
    ) {
        match self.upstream(me) {
            upstream if upstream == me => self.append(me, Entry::Write(write.into()), Some(author)),
            upstream => self.send(me, upstream, Message::Forward(write, author, mark, setbacks)),
        }
    }

    fn append(&mut self, me: Process, entry: Entry, author: Option<Author>) {
        let Member { log, clock, order, .. } = &mut self.members[me];
        log.push((entry.clone(), author.clone()));
        if let (Entry::Write(write), Some(author)) = (&entry, &author) {
            order.note_logged(*clock, Index(log.len() as u64), write, entered(me, author));
        }
        for other in self.view.clone().into_iter().filter(|it| *it != me) {
            if self.upstream(other) == me {
                self.send(me, other, Message::Append(entry.clone(), author.clone()));
            }
        }
    }

    fn sync(&mut self, me: Process) {
        let Member { log, durable, presumed, .. } = &mut self.members[me];
        *durable = presumed.iter().map(|it| it.2).fold(log.len(), usize::min).max(*durable);
        self.commit();
    }

    /// An entry is applied, and so can be read, as soon as it is durable everywhere.
    fn commit(&mut self) {
        let durable = self.view.iter().map(|it| self.members[*it].durable).min().unwrap();
        for at in self.committed.committed().index.0 as usize..durable {
            let (entry, author) = self.members[self.sequencer()].log[at].clone();
            self.committed.append(entry);
            let verdict = match self.committed.apply_next() {
                Some(Applied::Refused(failure)) => Err(Some(failure)),
                Some(Applied::Write(_, write, kept)) => {
                    self.judge.apply(&write, kept.as_deref());
                    Ok(())
                }
                _ => Ok(()),
            };
            if let Some(Author { path, sender }) = author {
                self.reply(sender, verdict, &path[path.len() - 2..]);
            }
        }
    }

    fn deliver(&mut self, (from, to): (Process, Process)) {
        let Some(message) = self.network.get_mut(&(from, to)).and_then(VecDeque::pop_front) else {
            return;
        };
        if to >= MEMBERS {
            self.at_gateway(to, from, message);
        } else if self.view.contains(&to) {
            self.at_member(to, from, message);
        }
    }

    fn busy_paths(&self) -> Vec<(Process, Process)> {
        self.network.iter().filter(|(_, queue)| !queue.is_empty()).map(|(path, _)| *path).collect()
    }

    fn pass_time(&mut self, member: Process, span: Duration) {
        self.members[member].clock = self.members[member].clock + span;
        self.release(member);
    }

    /// Takes one step of this kind, for any gateway and member.
    fn act(&mut self, kind: usize, sectors: usize, strays: bool) {
        let (id, member) =
            (GATEWAYS.start + self.below(GATEWAYS.len()), self.below(self.view.len()));
        let member = self.view[member];
        let leader = self.leader(id % 2).filter(|_| !strays).unwrap_or(member);
        let pending = Vec::from_iter(self.gateway(id).pending.keys().copied());
        let op = pending.get(self.below(pending.len().max(1))).copied();
        match (kind, op) {
            (0, _) => {
                let first = self.below(sectors);
                let sectors = first as u64..(first + 1 + self.below(sectors - first)) as u64;
                let op = self.judge.issue();
                self.gateway(id).pending.insert(op, (sectors, Setbacks::default()));
                self.send_write(id, op, leader);
            }
            (1, _) => self.sync(member),
            (2, _) => self.gateway(id).marks[leader] = self.members[leader].clock,
            (3, _) => self.pass_time(member, Duration::from_micros(1)),
            (4, Some(op)) => self.fail(id, op),
            (5, Some(op)) => self.send_write(id, op, member),
            (6, _) => {
                let span = [PATIENCE, 200 * PATIENCE][self.below(4) / 3];
                self.pass_time(member, span)
            }
            (7, _) => {
                pending.into_iter().for_each(|op| self.fail(id, op));
                self.gateway(id).run += 1;
                self.gateway(id).last_failed = 0;
            }
            (8, _) => {
                let entry = self.begin_writing(id);
                self.append(self.sequencer(), entry, None);
            }
            (9, _) => self.change_view(),
            (10, Some(op)) => self.judge.leave(op),
            _ => {}
        }
    }

    /// Each history has its own mix of steps, and its paths change their speeds now and then.
    fn storm(&mut self) {
        let (sectors, strays) = (1 + self.below(SECTORS), self.below(5) < self.view.len() - 1);
        let mut weights = [60, 100, 40, 40, 30, 10, 6, 2, 8, 3, 8];
        weights[4..].iter_mut().for_each(|it| *it *= [0, 1, 1, 3][self.below(4)]);
        let mut speeds = [0; 64];
        for step in 0..30 + self.below(200) {
            if step % 25 == 0 {
                speeds = speeds.map(|_| [2, 30, 100, 300][self.below(4)]);
            }
            let paths = self.busy_paths();
            let all = paths.iter().map(|(from, to)| speeds[8 * from + to]).chain(weights);
            let mut lot = self.below(all.clone().sum()) as isize;
            let chosen = all.take_while(|it| {
                lot -= *it as isize;
                lot >= 0
            });
            match chosen.count() {
                path if path < paths.len() => self.deliver(paths[path]),
                kind => self.act(kind - paths.len(), sectors, strays),
            }
        }
    }

    /// Once the faults have ended, every write must be answered.
    fn calm(&mut self) {
        self.open(self.members[self.sequencer()].log.clone());
        self.network.clear();
        for id in GATEWAYS {
            let entry = self.begin_writing(id);
            self.append(self.sequencer(), entry, None);
            for op in Vec::from_iter(self.gateway(id).pending.keys().copied()) {
                self.send_write(id, op, self.view[op as usize % self.view.len()]);
            }
            for _ in 0..200 {
                if self.gateway(id).pending.is_empty() {
                    break;
                }
                self.busy_paths().into_iter().for_each(|path| self.deliver(path));
                self.view.clone().into_iter().for_each(|member| self.sync(member));
            }
            let is_answered = self.gateways[&id].pending.is_empty();
            self.judge.require(is_answered, "a write is never answered");
        }
    }
}

fn origin(gateway: Process, run: u64, id: u64) -> Origin {
    let (gateway, incarnation) = (GatewayId(gateway as u64), Incarnation(run as u32));
    let (low_water, fingerprint) = Default::default();
    Origin { gateway, incarnation, id: RequestId(id), low_water, fingerprint }
}

fn entered(me: Process, author: &Author) -> Entered {
    match author.path[author.path.len() - 2] {
        entry if entry == me => Entered::Here(author.sender),
        entry => Entered::At(NodeId(entry as u64)),
    }
}

fn history(seed: u64) -> Judge {
    let mut world = World::new(seed);
    world.storm();
    if world.judge.violation.is_none() {
        world.calm();
    }
    world.judge
}

/// `MODEL_HISTORIES` makes the search longer.
#[test]
fn no_history_puts_writes_in_an_order_that_their_hosts_rule_out() {
    let histories = std::env::var("MODEL_HISTORIES").map_or(50_000, |it| it.parse().unwrap());
    let mut left_out = 0;
    for seed in 0..histories {
        let judge = history(seed);
        assert_eq!(judge.violation, None, "seed {seed}");
        left_out += judge.left_out;
    }
    println!("{left_out} sectors were left out in {histories} histories");
    assert!(left_out > histories / 20);
}

#[cfg(debug_assertions)]
#[test]
fn every_shortcut_is_caught() {
    use judge::{BENEATH_AN_EARLIER, BENEATH_THE_FENCED, ON_A_LATER};
    for (mutant, violation) in [
        (Mutant::LogBeforeTheAnswer, BENEATH_AN_EARLIER),
        (Mutant::EchoIsYes, BENEATH_AN_EARLIER),
        (Mutant::EchoIsYes, ON_A_LATER),
        (Mutant::CoverUnchecked, BENEATH_AN_EARLIER),
        (Mutant::IgnoreVoidCover, BENEATH_AN_EARLIER),
        (Mutant::NoteOnlyLoggedWrites, ON_A_LATER),
        (Mutant::AnyRivalIsACover, BENEATH_AN_EARLIER),
        (Mutant::PassWaitingWrites, ON_A_LATER),
        (Mutant::LeaveOutAcrossTakeover, BENEATH_THE_FENCED),
    ] {
        mutants::plant(Some(mutant));
        let seed = (0..1_000_000).find(|seed| history(*seed).violation == Some(violation));
        let seed = seed.unwrap_or_else(|| panic!("{mutant:?} is missed"));
        mutants::plant(None);
        assert_eq!(history(seed).violation, None);
        println!("{mutant:?} is caught in history {seed}");
    }
}
