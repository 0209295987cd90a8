//! Gives each group its turn to resync. See `journal/one-turn-for-each-group.md`.
//!
//! Every source says what it [needs](Need), and the witness's first lane answers them all from one plan.
//! The plan goes through the groups in [order](Group::rank). A source gets its turn if
//!
//! 1. the joining disks have room for the whole group, beside what the groups that have begun still need;
//! 2. the groups before it do not keep its own disk busy; and
//! 3. under a cap, they do not [fill its route](route).
//!
//! A group that has begun goes first for room, so two cannot each take half of it. One that cannot end now
//! holds neither room, disk nor link, and in an [`impasse`] gives back what it has staged. Nothing here is saved, and no rule of safety rests on it.

mod impasse;
mod meter;
mod route;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use self::impasse::Impasses;
use self::meter::Meter;
use self::route::{Demand, Route};
use crate::types::ids::{GroupId, NodeId};
use crate::types::resync::{Importance, Need, Turn, Way};
use crate::types::time::Instant;
use crate::types::validate::PART_MAX;
use crate::util::tables::SmallVec;

/// The time between two plans, and how much each group adds to that.
const PERIOD: Duration = Duration::from_millis(20);
const PERIOD_FOR_EACH: Duration = Duration::from_micros(20);

/// A source repeats its needs several times in this span.
const FORGET_AFTER: Duration = Duration::from_secs(20);

/// A new group waits this long for others that may go before it.
const ARRIVING: Duration = Duration::from_millis(200);

/// For this long, more of a new group's sources may still be heard.
const GATHERING: Duration = Duration::from_secs(1);

/// A group whose whole need is not known gets at most one part in this many of the room.
const PLENTY_PARTS: u64 = 4;

/// Staged blocks take their space only at a checkpoint. So as much as this of what a group has staged
/// still counts against the groups behind it.
const UNWRITTEN_MAX: u64 = 1 << 30;

/// A resync counts as this many seconds of its hosts' writes longer, so that it ends before another competes.
const WRITES_AHEAD: u64 = 4;

/// The next turn is given once the others have about a second to go, or at least when they have this much left.
const LEAD_MIN: u64 = 4 << 20;

/// A group counts as writing more by this many times the mean, since hosts' loads shift.
const MEAN_WEIGHT: f64 = 3.0;

/// A group that has its turn loses it only to one that ranks this much better.
const INCUMBENCY: f64 = 1.25;

/// Writes are not slowed under a cap, so they can **outrun** a resync. That shows in this much time and copying.
const TRIAL: Duration = Duration::from_secs(5);
const TRIAL_BYTES: u64 = 8 * PART_MAX;

/// It then goes last, for so many trials for each such group.
const TRIALS_LAST: u32 = 4;

struct Source {
    node: NodeId,
    need: Need,
    heard: Instant,
    /// What it has been told, as far as the witness knows.
    turn: Option<Turn>,
}

impl Source {
    /// Whether it may be staging.
    fn is_active(&self) -> bool {
        self.turn == Some(Turn::Go) || self.need.turn == Some(Turn::Go)
    }

    fn is_busy(&self) -> bool {
        self.turn == Some(Turn::Go) && !self.need.is_idle
    }

    fn joining_disk(&self) -> NodeId {
        self.need.joiner.disk()
    }

    /// The bytes for which it keeps its disk and its route busy.
    fn work(&self) -> u64 {
        match self.need {
            Need { is_idle: true, .. } => 0,
            Need { is_comparing: true, room, .. } => room,
            Need { left, write_rate, .. } => left + WRITES_AHEAD * write_rate,
        }
    }
}

/// What a group needs of one joining disk.
#[derive(Clone, Copy)]
struct Room {
    disk: NodeId,
    bytes: u64,
    unwritten: u64,
    free: u64,
    /// Whether `bytes` is only a bound, until a comparison has ended.
    may_shrink: bool,
    /// Whether more sources may be heard.
    may_grow: bool,
    way: Way,
}

struct Group {
    sources: SmallVec<Source, 1>,
    first_heard: Instant,
    /// When the present trial began, and the bytes that were then left and copied.
    trial: Option<(Instant, u64, u64)>,
    outrun_at: Option<Instant>,
    /// The verdict of its last trial.
    was_outrun: bool,
}

impl Group {
    fn sum(&self, of: impl Fn(&Need) -> u64) -> u64 {
        self.sources.iter().map(|it| of(&it.need)).fold(0, u64::saturating_add)
    }

    fn way(&self) -> Way {
        self.sources.iter().map(|it| it.need.way).min().expect("a group has a source")
    }

    fn class(&self) -> (Option<Instant>, Importance) {
        (self.outrun_at, self.sources.iter().map(|it| it.need.importance).min().unwrap_or_default())
    }

    /// Orders the groups of one [class](Group::class), the lowest first.
    ///
    /// An admitted group's writes all cross the link, and those of one that waits only dirty blocks. So where
    /// writes fill much of the route, the group goes first that has missed the most for what it writes now. That
    /// protects the most writes, and leaves the most of the link. Elsewhere the one does that has the least left for its size.
    fn rank(&self, mean_write_rate: Option<f64>) -> f64 {
        let bonus = if self.sources.iter().any(Source::is_busy) { INCUMBENCY } else { 1.0 };
        match mean_write_rate {
            None => {
                self.sum(|it| it.left) as f64 / bonus / (1.0 + self.sum(|it| it.protects) as f64)
            }
            Some(mean) => {
                let writes = self.sum(|it| it.write_rate) as f64 + MEAN_WEIGHT * mean;
                writes / bonus / (1.0 + self.sum(|it| it.left + it.copied) as f64)
            }
        }
    }

    fn gives_way(&self) -> bool {
        let all = |is: fn(&Need) -> bool| self.sources.iter().all(|it| is(&it.need));
        (self.outrun_at.is_some() || all(|it| it.is_idle)) && !all(|it| it.is_ending)
    }

    fn is_active(&self) -> bool {
        self.sources.iter().any(Source::is_active)
    }

    /// Whether the disks that `count` take a copy of every shard that must join with the others of this
    /// `way`. Those of the other site are admitted without them.
    fn is_covered(&self, way: Way, count: impl Fn(NodeId) -> bool) -> bool {
        let needs = || {
            self.sources.iter().map(|it| &it.need).filter(|it| it.way.ends_at() == way.ends_at())
        };
        let mut shards =
            Vec::from_iter(needs().filter(|it| count(it.joiner.disk())).map(|it| it.shard));
        shards.sort_unstable();
        shards.dedup();
        needs().all(|it| usize::from(it.shards) <= shards.len())
    }

    fn can_end_anywhere(&self) -> bool {
        self.sources.iter().any(|it| self.is_covered(it.need.way, |_| true))
    }

    fn rooms(&self, now: Instant) -> SmallVec<Room> {
        let is_gathering = now < self.first_heard + GATHERING;
        // It may wait for its admission for any time.
        let has_ended = self.sources.iter().all(|it| it.need.is_ending);
        let unwritten_max = if has_ended { 0 } else { UNWRITTEN_MAX };
        let mut rooms = SmallVec::<Room>::new();
        for Source { need, .. } in &self.sources {
            let disk = need.joiner.disk();
            if rooms.iter().all(|it| it.disk != disk) {
                rooms.push(Room {
                    disk,
                    bytes: 0,
                    unwritten: 0,
                    free: u64::MAX,
                    may_shrink: false,
                    may_grow: is_gathering || !self.is_covered(need.way, |_| true),
                    way: need.way,
                });
            }
            for room in rooms.iter_mut().filter(|it| it.disk == disk) {
                room.bytes = room.bytes.saturating_add(need.room);
                room.unwritten = unwritten_max.min(room.unwritten + need.copied);
                room.free = room.free.min(need.free);
                room.may_shrink |= need.is_comparing;
            }
        }
        rooms
    }

    /// Notes whether the group has gained anything while the cap held it back.
    fn judge(&mut self, now: Instant, is_fair: bool) {
        let is_held = self.sources.iter().any(|it| it.is_busy() && it.need.is_capped);
        if !is_held || !is_fair || self.sources.iter().any(|it| it.need.is_comparing) {
            self.trial = None;
            return;
        }
        let (left, copied) = (self.sum(|it| it.left), self.sum(|it| it.copied));
        let (began, left_then, copied_then) = *self.trial.get_or_insert((now, left, copied));
        if now >= began + TRIAL && copied.abs_diff(copied_then) >= TRIAL_BYTES {
            (self.trial, self.outrun_at) = (None, (left >= left_then).then_some(now));
            self.was_outrun = left >= left_then;
        }
    }
}

/// The room that one plan has promised.
#[derive(Default)]
struct Promises(BTreeMap<NodeId, u64>);

impl Promises {
    /// The disks that have room for the group. Shards that must join together get it on all or on none.
    fn fitting(&self, group: &Group, rooms: &[Room]) -> SmallVec<NodeId> {
        let fits = |it: &&Room| {
            let rest = it.free.saturating_sub(self.0.get(&it.disk).copied().unwrap_or(0));
            it.bytes <= if it.may_grow { rest / PLENTY_PARTS } else { rest }
        };
        let disks = SmallVec::<_>::from_iter(rooms.iter().filter(fits).map(|it| it.disk));
        let is_of_use = |room: &&Room| {
            group.is_covered(room.way, |it| disks.contains(&it))
                || !group.is_covered(room.way, |_| true)
        };
        rooms
            .iter()
            .filter(|it| disks.contains(&it.disk))
            .filter(is_of_use)
            .map(|it| it.disk)
            .collect()
    }

    fn add<'a>(&mut self, rooms: impl Iterator<Item = &'a Room>) {
        for room in rooms {
            let promised = self.0.entry(room.disk).or_default();
            *promised = promised.saturating_add(room.bytes).saturating_add(room.unwritten);
        }
    }
}

/// A group in one plan.
struct Candidate<'a> {
    id: GroupId,
    group: &'a mut Group,
    key: (bool, (Option<Instant>, Importance), u64),
    rooms: SmallVec<Room>,
    /// The disks that have room for it, once that has been decided.
    fitting: Option<SmallVec<NodeId>>,
}

#[derive(Default)]
pub(super) struct Turns {
    groups: BTreeMap<GroupId, Group>,
    /// What each source's disk has copied lately.
    disks: BTreeMap<NodeId, Meter>,
    routes: BTreeMap<Way, Route>,
    impasses: Impasses,
    next_plan: Instant,
}

impl Turns {
    /// Replaces the needs that `node` has for a group.
    pub(super) fn hear(&mut self, now: Instant, id: GroupId, node: NodeId, needs: Vec<Need>) {
        if needs.is_empty() && !self.groups.contains_key(&id) {
            return;
        }
        let new = || Group {
            sources: SmallVec::new(),
            first_heard: now,
            trial: None,
            outrun_at: None,
            was_outrun: false,
        };
        let sources = &mut self.groups.entry(id).or_insert_with(new).sources;
        for old in sources.iter().filter(|it| it.node == node) {
            let copied = match needs.iter().find(|it| it.joiner == old.need.joiner) {
                Some(new) => new.copied.saturating_sub(old.need.copied),
                // It has most likely ended.
                None if old.is_busy() => old.need.left.min(LEAD_MIN),
                None => 0,
            };
            self.disks.entry(node.disk()).or_default().add(now, copied);
            self.routes.entry(old.need.way).or_default().note_copied(now, copied);
        }
        sources.retain(|it| it.node != node);
        sources.extend(needs.into_iter().map(|need| Source {
            node,
            need,
            heard: now,
            turn: need.turn,
        }));
    }

    /// Forgets what was said on a connection that has ended.
    pub(super) fn lose(&mut self, node: NodeId) {
        self.groups.values_mut().for_each(|group| group.sources.retain(|it| it.node != node));
    }

    /// Makes a plan if one is due. Returns what to tell each source about each joiner.
    pub(super) fn tick(&mut self, now: Instant) -> Vec<(NodeId, GroupId, NodeId, Turn)> {
        if now < self.next_plan {
            return Vec::new();
        }
        self.next_plan = now + PERIOD + PERIOD_FOR_EACH * self.groups.len() as u32;
        self.review(now);
        self.impasses.review(now, &self.groups);

        let mut queue = Vec::from_iter(self.groups.iter_mut().map(|(id, group)| {
            let rank = group.rank(self.routes[&group.way()].mean_write_rate());
            // The bits of positive numbers are in their order.
            let key = (!group.can_end_anywhere(), group.class(), rank.to_bits());
            Candidate { id: *id, key, rooms: group.rooms(now), group, fitting: None }
        }));
        let mut promises = Promises::default();
        let has_begun = |it: &&mut Candidate| {
            (it.group.is_active() || it.group.sum(|it| it.copied) > 0) && !it.group.gives_way()
        };
        let mut begun = Vec::from_iter(queue.iter_mut().filter(has_begun));
        begun.sort_by_cached_key(|it| (Reverse(it.group.is_active()), it.group.sum(|it| it.room)));
        for Candidate { group, rooms, fitting, .. } in begun {
            let fitting = fitting.insert(promises.fitting(group, rooms));
            // Until a group has stopped, what it says it needs is older than what it says is free.
            promises.add(rooms.iter().filter(|it| fitting.contains(&it.disk) || group.is_active()));
        }

        queue.sort_by_key(|it| it.key);
        let (mut news, mut disks, mut widths) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
        for Candidate { id, group, key: (_, class, _), rooms, fitting } in queue {
            let is_promised = fitting.is_some() || group.gives_way();
            let fitting = fitting.unwrap_or_else(|| promises.fitting(group, &rooms));
            let route = self.routes.get_mut(&group.way()).expect("each way has a route");
            let width: &mut f64 = widths.entry(group.way()).or_default();
            let (mut work, mut going) = (BTreeMap::<NodeId, u64>::new(), SmallVec::<NodeId>::new());
            let was_active = group.is_active();
            let is_due = was_active || now >= group.first_heard + ARRIVING;
            for source in &mut group.sources {
                let (from, to) = (source.node.disk(), source.need.joiner.disk());
                let lead = route.lead(self.disks.get(&from).map_or(0, |it| it.recent(now)));
                let is_free =
                    disks.get(&from).is_none_or(|(of, work)| *of == class && *work < lead);
                let is_short = |it: &Room| it.disk == to && it.bytes > it.free && !it.may_shrink;
                let is_short = rooms.iter().any(is_short);
                let turn = match fitting.contains(&to) {
                    _ if self.impasses.takes_from(to, id) => Turn::GiveBack,
                    true if is_free && is_due && route.admits(*width) => Turn::Go,
                    false if is_short && !was_active => Turn::NoRoom,
                    _ => Turn::Wait,
                };
                if turn == Turn::Go {
                    let sum = work.entry(from).or_default();
                    *sum = sum.saturating_add(source.work());
                    going.push(to);
                }
                if source.turn.replace(turn) != Some(turn) {
                    news.push((source.node, id, source.need.joiner, turn));
                }
            }
            promises.add(rooms.iter().filter(|it| !is_promised && going.contains(&it.disk)));
            let all = work.values().copied().fold(0, u64::saturating_add);
            *width += (all as f64 / route.lead(route.recent(now)) as f64).min(1.0);
            for (disk, work) in work.into_iter().filter(|(_, work)| *work > 0) {
                let (_, sum) = disks.entry(disk).or_insert((class, 0));
                *sum = work.saturating_add(*sum);
            }
        }
        news
    }

    /// Forgets what is over, and brings the routes and the trials up to date.
    fn review(&mut self, now: Instant) {
        self.groups.retain(|_, group| {
            group.sources.retain(|it| now < it.heard + FORGET_AFTER);
            !group.sources.is_empty()
        });
        self.disks.retain(|_, meter| meter.recent(now) > 0);
        let mut demands = BTreeMap::<Way, Demand>::new();
        for group in self.groups.values() {
            let demand = demands.entry(group.way()).or_default();
            demand.groups += 1;
            demand.busy += usize::from(group.sources.iter().any(Source::is_busy));
            demand.is_capped |= group.sources.iter().any(|it| it.is_busy() && it.need.is_capped);
            demand.write_rate = demand.write_rate.saturating_add(group.sum(|it| it.write_rate));
        }
        self.routes.retain(|way, _| demands.contains_key(way));
        for (way, demand) in demands {
            self.routes.entry(way).or_default().tick(now, demand);
        }
        let outrun = self.groups.values().filter(|it| it.outrun_at.is_some()).count() as u32;
        for group in self.groups.values_mut() {
            group.outrun_at.take_if(|at| now >= *at + TRIAL * TRIALS_LAST * outrun);
            group.judge(now, self.routes[&group.way()].is_settled(now));
        }
    }
}
