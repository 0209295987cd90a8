//! The witness, which decides each group's membership.
//!
//! The rules are in [`crate::membership`]. This module runs one proposer for each group, and adds
//! connections, timers and the disk. When a group's active configuration changes, or a member has a
//! new run, the witness saves its [`GroupRecord`], and sends no announcement about the group until that save
//! is durable. The shards' progress is saved periodically, and nothing waits for that. A survivor does wait for its
//! position to be saved: see `node/replica/watermark.rs`.
//!
//! Members stop committing when they accept a change, and go on only once the witness has saved it.
//! So the witness keeps testing its disk, and starts no change for a group in sync while a save is
//! overdue. It removes no member until a save has ended that began with the health check. If the disk has hung, it tells those groups that it cannot decide, and they go on as if
//! it were down. A survivor keeps its lease, so that it can read, and write if it has another recorder.
//!
//! Members that have set a change aside serve, and would stop again on hearing of it, because its joiner
//! has given up its seal. So the witness then stays aside until its disk is quick, or a member needs it.

mod group_record;
mod lanes;
mod questions;
mod quota;
mod runs;
mod saves;
mod state;
mod turns;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::group_record::{GroupRecord, RecordChange};
use self::lanes::{Letter, News, Nodes};
pub use self::lanes::{Mail, WitnessLanes};
use self::quota::Quotas;
use self::saves::{Saves, Waiter};
use self::state::GroupState;
use self::turns::Turns;
use crate::connections::Heard;
use crate::machine::{GROUPS_PER_POLL, Rejection};
use crate::membership::{Fitness, Proposer, StepContext, Timeout, Voucher};
pub use crate::membership::{Preview, Promotion, PromotionRefused};
use crate::mutants::{self, Mutant};
use crate::timers::Timers;
use crate::types::config::{Config, TailLimit, Timeline};
use crate::types::ids::{GroupId, GroupKey, Lane, NodeId, Peer, ShardIndex, WitnessId, newtype};
use crate::types::position::Index;
use crate::types::report::Report;
use crate::types::status::{Arbitration, Changes, GroupStatus, Rule, Slowness};
use crate::types::time::{DISK_TIMEOUT, Instant, WallTime};
use crate::types::validate::{self, Validate};
use crate::types::version::Version;
use crate::util::ready_queue::ReadyQueue;
use crate::util::rng::Rng;
use crate::util::tables::{Map, Set};
use crate::wire::message::{GroupMessage, Message, Watermark};
use crate::{Effect, Event, Machine};

/// A save that takes this long marks the disk as slow. No admission then begins, and the copies
/// whose announcements wait for the disk are told that this witness cannot decide.
const SLOW_SAVE: Duration = Duration::from_secs(1);

/// Once one save, or several long ones in a row, have taken this long, the manager is told that a
/// failover could miss its ten seconds.
const TOO_SLOW_SAVE: Duration = Duration::from_secs(3);

/// How long the disk may be idle before a record is saved again, just to test it.
const PROBE_PERIOD: Duration = Duration::from_secs(1);

/// How often the shards' progress is saved.
const SAVE_PERIOD: Duration = Duration::from_millis(250);

/// The manager's head start over the copies that vouch for a witness, since its catalog knows more than
/// they do. It is longer if no member is running, because the manager may then be starting too.
const RECALL_WAIT: Duration = Duration::from_millis(500);
const RECALL_WAIT_UNTRUSTED: Duration = Duration::from_secs(3);

newtype! {
    /// Counts the [`WitnessOutput::Save`]s of one run, from 1.
    SaveId(u64)
}

/// What the driver tells a witness, apart from ticks and network events.
#[derive(Debug)]
pub enum WitnessInput {
    /// The disk has turned to this lane's saves. It may have been busy with those of the others.
    SaveBegun,
    /// The saves up to this one are durable.
    Saved(SaveId),
    /// The time of day, for reports. A driver sends it with every tick.
    WallTime(WallTime),
    /// The version that the witness may use in what it saves.
    InForce(Version),
    /// The operator's order to promote a site. It is answered by one [`WitnessOutput::Promotion`].
    Promote(GroupId, Promotion),
    DeleteGroup(GroupId),
    /// What the catalog knows of these groups, for which it thereby vouches.
    Recall(Vec<Recollection>),
    /// The operator's word that the group's copies may be believed.
    Vouch(GroupId),
}

impl WitnessInput {
    /// Divides an input for the whole witness among the lanes that it concerns.
    pub fn among(self, lanes: WitnessLanes) -> Vec<(Lane, WitnessInput)> {
        match self {
            Self::Promote(group, _) | Self::DeleteGroup(group) | Self::Vouch(group) => {
                vec![(lanes.of_group(group), self)]
            }
            Self::WallTime(wall) => lanes.all().map(|lane| (lane, Self::WallTime(wall))).collect(),
            Self::InForce(it) => lanes.all().map(|lane| (lane, Self::InForce(it))).collect(),
            Self::Recall(mut all) => {
                let part = |lane| {
                    let own = all.extract_if(.., |it| lanes.of_group(it.group) == lane);
                    (lane, Self::Recall(own.collect()))
                };
                lanes.all().map(part).collect()
            }
            Self::SaveBegun | Self::Saved(_) => unreachable!("each lane has its own saves"),
        }
    }
}

/// The newest that the manager has heard of a group, which a witness's disk may lack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recollection {
    pub group: GroupId,
    pub key: GroupKey,
    pub config: Config,
    /// The highest watermarks that witnesses have reported in the timeline of `config`.
    pub watermarks: Vec<(ShardIndex, Index)>,
    pub tail_limits: Vec<TailLimit>,
}

/// A group for which the witness does nothing until somebody vouches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnsureGroup {
    pub group: GroupId,
    /// The members, as far as the witness knows.
    pub members: Vec<NodeId>,
    /// The nodes with a copy that are not connected.
    pub unheard: Vec<NodeId>,
}

/// What a witness asks of its driver, apart from network operations.
#[derive(Debug)]
pub enum WitnessOutput {
    /// Saves become durable in order, in batches of any size.
    Save(SaveId, GroupId, RecordChange),
    Arbitration(Arbitration),
    /// Mail for the other lanes, which get it by [`Witness::receive`].
    Post(Vec<(Lane, Mail)>),
    /// The answer to a promotion. `Ok` means that it has been proposed, and the group's status
    /// shows when it is active.
    Promotion(GroupId, Result<(), PromotionRefused>),
}

/// The state machine of one lane of a witness, which serves many groups.
pub struct Witness {
    id: WitnessId,
    rng: Rng,
    wall: WallTime,
    in_force: Version,
    nodes: Nodes,
    groups: Map<GroupId, Box<GroupState>>,
    quotas: Quotas,
    /// Only the first lane's are used.
    turns: Turns,
    /// The groups whose status may have changed.
    changed: Set<GroupId>,
    report: Option<Report<GroupStatus>>,
    pending: ReadyQueue<GroupId>,
    timers: Timers,
    /// The groups whose progress has not been saved yet.
    progressed: Set<GroupId>,
    next_progress_save: Instant,
    disk: Saves,
    /// When the witness started, while it waits for the manager.
    awaits_recall: Option<Instant>,
    disk_state: DiskState,
    /// Whether mail has come since the last poll.
    has_received: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct DiskState {
    /// Whether the present save has taken [`SLOW_SAVE`].
    is_slow: bool,
    /// Whether the latest long saves have taken [`TOO_SLOW_SAVE`] together, or saves are long on average.
    is_too_slow: bool,
    /// Whether the present save or the last one has taken [`DISK_TIMEOUT`].
    has_hung: bool,
    /// Whether any of the latest saves has taken [`SLOW_SAVE`].
    was_slow: bool,
}

impl Witness {
    /// A witness with one lane. `seed` is fresh at every start. The group records may be old or missing.
    pub fn new(
        id: WitnessId,
        seed: u64,
        group_records: Vec<(GroupId, GroupRecord)>,
        now: Instant,
    ) -> Witness {
        Witness::on_lane(Lane(0), WitnessLanes::ONE, id, seed, &group_records, now)
    }

    /// One of several lanes, which takes its own groups from `all_records`.
    pub fn on_lane(
        lane: Lane,
        lanes: WitnessLanes,
        id: WitnessId,
        seed: u64,
        all_records: &[(GroupId, GroupRecord)],
        now: Instant,
    ) -> Witness {
        let group_records = || all_records.iter().filter(|it| lanes.of_group(it.0) == lane);
        let reopen = |(group, group_record)| (group, Box::new(GroupState::reopen(group_record)));
        Witness {
            id,
            rng: Rng::new(seed),
            wall: WallTime::default(),
            in_force: Version::OLDEST,
            nodes: Nodes::new(lane, lanes, now),
            changed: group_records().map(|(group, _)| *group).collect(),
            groups: group_records().cloned().map(reopen).collect(),
            report: None,
            quotas: Quotas::for_one_of(lanes),
            turns: Turns::default(),
            pending: ReadyQueue::default(),
            timers: Timers::default(),
            progressed: Set::default(),
            next_progress_save: now,
            disk: Saves::default(),
            awaits_recall: None,
            disk_state: DiskState::default(),
            has_received: false,
        }
    }

    /// Makes the witness wait briefly for [`WitnessInput::Recall`] before it decides anything. If its
    /// disk and a survivor's have both gone back, only the manager can show that.
    pub fn awaiting_recall(self, now: Instant) -> Witness {
        Witness { awaits_recall: Some(now), ..self }
    }

    pub fn with_version(self, in_force: Version) -> Witness {
        Witness { in_force, ..self }
    }

    /// Takes another lane's mail. See `lanes.rs` for when a driver must call this.
    pub fn receive(&mut self, now: Instant, Mail(letters): Mail) {
        self.nodes.connections.notice_pause(now);
        self.spread_news(now, false);
        for letter in letters {
            match letter {
                Letter::News(news) => self.handle_news(now, news),
                Letter::From(node, group, it) => self.handle_message(now, node, group, it),
                Letter::Needs(node, group, it) => self.turns.hear(now, group, node, it),
                Letter::To(node, serial, group, it) => self.nodes.send_on(node, serial, group, it),
            }
        }
        self.has_received = true;
    }

    pub fn status(&self) -> Vec<GroupStatus> {
        self.groups.keys().filter_map(|group| self.status_of(*group)).collect()
    }

    pub fn unsure_groups(&self) -> Vec<UnsureGroup> {
        let unsure = self.groups.iter().filter(|(_, state)| state.proposer.is_unsure());
        let describe = |group, config: Option<&Config>| {
            let copies = config.into_iter().flat_map(Config::placements).map(|it| it.node);
            UnsureGroup {
                group,
                members: disks_of(config.iter().flat_map(|it| &it.members).map(|it| it.node)),
                unheard: disks_of(copies.filter(|it| !self.nodes.is_up(*it))),
            }
        };
        unsure.map(|(group, state)| describe(*group, state.proposer.active_config())).collect()
    }

    /// The statuses that may have changed since the last report, so that idle groups cost nothing.
    /// A report of many takes several calls, of which only the last returns it.
    pub fn take_changes(&mut self, now: Instant) -> Option<Changes<GroupStatus>> {
        let begun = self.report.take();
        let mut report =
            begun.unwrap_or_else(|| Report::of(now, std::mem::take(&mut self.changed)));
        for group in report.next_step(now) {
            report.changes.note(group, self.status_of(group));
        }
        self.report = Some(report);
        self.report.take_if(|it| it.is_complete()).map(|it| it.changes)
    }

    fn status_of(&self, group: GroupId) -> Option<GroupStatus> {
        let state = self.groups.get(&group)?;
        let group_record = state.shown.as_ref().unwrap_or(&state.group_record).as_ref()?;
        let members = group_record.active_config().members.iter().map(|placement| placement.node);
        let has_slow_path = |node| self.nodes.has_slow_path(node);
        let slowness = match self.disk_state.is_too_slow {
            true => Some(Slowness::Disk),
            false => members.clone().any(has_slow_path).then_some(Slowness::Path),
        };
        Some(GroupStatus {
            slowness,
            group,
            config: group_record.active_config().clone(),
            waiting_for: state.proposer.waiting_for(),
            is_unsure: state.proposer.is_unsure(),
            awaits_witness: state.proposer.awaits_witness(),
            heard: members.filter(|node| self.nodes.is_up(*node)).collect(),
            at_risk: group_record.at_risk(),
            watermarks: group_record.exposed_watermarks(),
            tail_limits: group_record.tail_limits().to_vec(),
            promoted_images: state.proposer.promoted_images(&|node| group_record.log_point(node)),
        })
    }

    fn spread_news(&mut self, now: Instant, has_ticked: bool) {
        for news in self.nodes.take_news(has_ticked) {
            self.handle_news(now, news);
        }
    }

    fn handle_news(&mut self, now: Instant, news: News) {
        self.nodes.learn(now, news);
        let node = match news {
            News::Up(node, _) | News::Down(node) => node,
            News::SlowPath(..) => return self.changed.extend(self.groups.keys()),
            News::Woke(_) | News::Late(..) => return,
        };
        self.turns.lose(node);
        for (group, state) in &mut self.groups {
            if state.proposer.concerns(node) || state.questions.has(node) {
                state.lose(node);
                self.pending.push(*group);
            }
        }
    }

    /// The driver has checked the message's [key](GroupMessage::group_key), so the group concerns
    /// `node`.
    fn handle_message(
        &mut self,
        now: Instant,
        node: NodeId,
        group: GroupId,
        message: GroupMessage,
    ) {
        match message {
            GroupMessage::Report(key, mut report, named) => {
                self.nodes.count_report(now, node);
                let configs = report.active_config.iter().chain(&report.accepted);
                let Some(state) = self.admit(node, group, key, configs) else { return };
                if state.complete(&mut report, named).is_none() {
                    state.proposer.lose(node);
                    self.pending.push(group);
                    return self.nodes.send(node, group, GroupMessage::Repeat);
                }
                // Send the announcement again. The node may not have known the group when it was
                // last sent, or have dropped its copy since. A new copy can take its promise from a
                // peer before it first reports.
                // A member that comes back from an abandoned term has dropped the last one.
                let has_come_back =
                    state.proposer.promise_of(node).is_none_or(|it| Some(it) > report.promised);
                if report.promised.is_none() || report.fitness == Fitness::Blank || has_come_back {
                    state.to_repeat.insert(node, ());
                }
                let was_replaced = state.runs.screen(&mut report);
                state.proposer.hear(node, report);
                if was_replaced {
                    let notice = GroupMessage::Watermark(Watermark::of_replacement().into());
                    self.nodes.send(node, group, notice);
                }
                self.pending.push(group);
            }
            GroupMessage::Repeat => {
                if let Some(state) =
                    self.groups.get_mut(&group).filter(|it| it.proposer.concerns(node))
                {
                    state.to_repeat.insert(node, ());
                    self.pending.push(group);
                }
            }
            GroupMessage::Needs(mut needs) => {
                let proposer = self.groups.get(&group).map(|it| &it.proposer);
                let concerns = |node| proposer.is_some_and(|it| it.concerns(node));
                needs.retain(|it| concerns(node) && concerns(it.joiner));
                if let Some(needs) = self.nodes.route_needs(node, group, needs) {
                    self.turns.hear(now, group, node, needs);
                }
            }
            GroupMessage::Withdraw => {
                if let Some(state) = self.groups.get_mut(&group) {
                    state.proposer.lose(node);
                    self.pending.push(group);
                }
            }
            // A copy that is out sends this only to vouch.
            GroupMessage::Active { key, config, .. } if !config.has(node) => {
                let Some(state) = self.admit(node, group, key, [&config]) else { return };
                if state.proposer.is_unsure() {
                    state.proposer.learn(&config);
                    state.proposer.note_voucher(node, Voucher::Intact);
                    self.pending.push(group);
                }
            }
            GroupMessage::Active { key, config, promised } => {
                let Some(state) = self.admit(node, group, key, [&config]) else { return };
                let proposer = &mut state.proposer;
                proposer.learn_config(&config);
                proposer.learn_promise(node, promised);
                self.save_group_record(now, group, None);
                self.pending.push(group);
            }
            GroupMessage::TailLimits(config, limits) => {
                let record = self.groups.get_mut(&group).and_then(|it| it.group_record.as_mut());
                if let Some(shard) =
                    record.and_then(|it| it.note_tail_limits(node, config, &limits))
                {
                    self.save_soon(group, shard);
                    self.changed.insert(group);
                }
            }
            GroupMessage::AskWatermark(key, request) => {
                let Some(state) = self.admit(node, group, key, []) else { return };
                state.proposer.forget_old_acceptance(node);
                state.questions.ask(node, *request);
                self.pending.push(group);
            }
            GroupMessage::RaiseFurther(further) => {
                let state = self.groups.get_mut(&group);
                if state.is_some_and(|it| it.questions.ask_further(node, further)) {
                    return self.answer_at_once(now, group);
                }
                let unknown = Box::new(Watermark { id: further.id, ..Watermark::default() });
                self.nodes.send(node, group, GroupMessage::Watermark(unknown));
            }
            GroupMessage::Progress(progress) => {
                let Some(state) = self.groups.get_mut(&group) else { return };
                // Only a trusted member tells what it has committed. A standby gets no reports.
                if progress.committed.is_some() && state.proposer.is_unsure() {
                    state.proposer.note_voucher(node, Voucher::Running);
                    self.pending.push(group);
                }
                if let Some(shard) = state.note(node, progress) {
                    self.save_soon(group, shard);
                    self.changed.insert(group);
                }
            }
            _ => {}
        }
    }

    /// Has a change of the record saved with its shard's next answer, or else with the next round of progress.
    fn save_soon(&mut self, group: GroupId, shard: ShardIndex) {
        if let Some(state) = self.groups.get_mut(&group) {
            state.unsaved.insert(shard, ());
            self.progressed.insert(group);
        }
    }

    /// A survivor's stream of positions is no news to the proposer, which runs only if it has other news.
    fn answer_at_once(&mut self, now: Instant, group: GroupId) {
        match self.groups.get_mut(&group) {
            Some(state) if state.is_answering && !self.pending.contains(group) => {
                state.answer_requests(now, group, &mut self.disk, &mut self.nodes);
                self.changed.insert(group);
            }
            _ => self.pending.push(group),
        }
    }

    /// Returns the group's state, unless what `node` says of it is to be ignored.
    fn admit<'a>(
        &mut self,
        node: NodeId,
        group: GroupId,
        key: GroupKey,
        configs: impl IntoIterator<Item = &'a Config>,
    ) -> Option<&mut GroupState> {
        if !self.groups.contains_key(&group) {
            let charges = self.quotas.introduce(node)?;
            self.groups.insert(group, Box::new(GroupState::new(key, charges)));
        }
        let state = self.groups.get_mut(&group)?;
        // An id has only 64 bits, so another key with the same hash can be found by search.
        let is_admitted = state.key == key
            && configs.into_iter().all(|it| self.quotas.allow(&mut state.charges, node, it));
        is_admitted.then_some(state)
    }

    fn handle_tick(&mut self, now: Instant) {
        while let Some(group) = self.timers.pop_due(now) {
            self.pending.push(group);
        }
        for (source, group, joiner, turn) in self.turns.tick(now) {
            self.nodes.send(source, group, GroupMessage::Turn(joiner, turn));
        }
        let is_in_doubt = self.disk.is_in_doubt();
        let due = now >= self.next_progress_save || is_in_doubt;
        if due && self.disk.is_idle() && !mutants::active(Mutant::UnsavedProgress) {
            self.next_progress_save = now + SAVE_PERIOD;
            let wants_probe = is_in_doubt || now >= self.disk.finished() + PROBE_PERIOD;
            for group in std::mem::take(&mut self.progressed) {
                if let Some(GroupState { group_record: Some(record), unsaved, .. }) =
                    self.groups.get_mut(&group).map(Box::as_mut)
                {
                    for shard in std::mem::take(unsaved).keys() {
                        self.disk.save(now, group, RecordChange::shard(record, shard));
                    }
                }
            }
            if wants_probe
                && self.disk.is_idle()
                && let Some((group, state)) =
                    self.groups.iter_mut().find(|(_, it)| it.group_record.is_some())
            {
                self.disk.save(now, *group, state.whole_record());
            }
        }
        self.mind_disk(now);
    }

    fn mind_disk(&mut self, now: Instant) {
        let present = self.disk.waited(now, self.nodes.awake_since());
        let longest = present.max(self.disk.last_took());
        let state = DiskState {
            is_slow: present > SLOW_SAVE,
            is_too_slow: self.disk.long_for(present) >= TOO_SLOW_SAVE
                || self.disk.is_long_on_average(),
            has_hung: longest >= DISK_TIMEOUT,
            was_slow: self.disk.longest_of_latest() > SLOW_SAVE,
        };
        if std::mem::replace(&mut self.disk_state, state) != state {
            self.groups.keys().for_each(|group| self.pending.push(*group));
        }
    }

    fn handle_input(&mut self, now: Instant, input: WitnessInput) {
        match input {
            WitnessInput::SaveBegun => self.disk.handle_begun(now),
            WitnessInput::Saved(saved) => {
                let awake_since = self.nodes.awake_since();
                for (group, waiter) in self.disk.handle_saved(now, awake_since, saved) {
                    if let Waiter::Answers = waiter {
                        self.answer_at_once(now, group);
                        continue;
                    }
                    self.pending.push(group);
                    if let Some(state) = self.groups.get_mut(&group).filter(|it| it.save <= saved) {
                        let before = state.shown.take().flatten();
                        state.is_unannounced |=
                            before.is_some_and(|it| !it.active_config().exposed.is_empty());
                    }
                }
            }
            WitnessInput::WallTime(wall) => self.wall = wall,
            WitnessInput::InForce(version) => self.in_force = version,
            WitnessInput::Promote(group, promotion) => {
                let promote =
                    |proposer: &mut Proposer, it: &StepContext| proposer.promote(promotion, it);
                let verdict = self.consider(group, Timeout::None, promote);
                let verdict = verdict.unwrap_or(Err(PromotionRefused::UnknownGroup));
                self.disk.outputs.push(WitnessOutput::Promotion(group, verdict));
                self.pending.push(group);
            }
            WitnessInput::Vouch(group) => {
                if let Some(state) = self.groups.get_mut(&group) {
                    state.proposer.vouch();
                    self.pending.push(group);
                }
            }
            WitnessInput::Recall(recollections) => {
                recollections.into_iter().for_each(|it| self.recall(now, it));
                self.awaits_recall = None;
                self.groups.keys().for_each(|group| self.pending.push(*group));
            }
            WitnessInput::DeleteGroup(group) => {
                if let Some(state) = self.groups.swap_remove(&group) {
                    self.quotas.refund(&state.charges);
                    self.disk.save(now, group, RecordChange::Remove);
                    self.changed.insert(group);
                }
            }
        }
    }

    fn recall(&mut self, now: Instant, recollection: Recollection) {
        let Recollection { group, key, config, watermarks, tail_limits } = recollection;
        if config.validate().and(validate::tail_limits(&tail_limits)).is_err()
            || watermarks.iter().any(|(_, it)| it.validate().is_err())
        {
            return;
        }
        let new = || Box::new(GroupState::new(key, Default::default()));
        let proposer = &mut self.groups.entry(group).or_insert_with(new).proposer;
        proposer.vouch();
        if mutants::active(Mutant::IgnoreRecall) {
            return;
        }
        proposer.learn(&config);
        self.save_group_record(now, group, None);
        let group_record = self.groups.get_mut(&group).and_then(|it| it.group_record.as_mut());
        let has_any = !watermarks.is_empty() || !tail_limits.is_empty();
        // The manager's watermarks would hide that planted bug.
        let is_hidden = mutants::active(Mutant::HearOneWitness);
        if let Some(group_record) = group_record.filter(|_| has_any && !is_hidden) {
            group_record.recall(config.id.timeline, &watermarks);
            group_record.add_missing_tail_limits(&tail_limits);
            let config = group_record.active_config().clone();
            config.members.iter().for_each(|it| self.save_soon(group, it.shard));
        }
    }

    fn consider<T>(
        &mut self,
        group: GroupId,
        timeout: Timeout,
        act: impl FnOnce(&mut Proposer, &StepContext) -> T,
    ) -> Option<T> {
        let connected = &|node| self.nodes.is_up(node);
        let (witness, nonce, wall) = (self.id, self.rng.next_u32(), self.wall);
        let GroupState { proposer, group_record, .. } = &mut **self.groups.get_mut(&group)?;
        let watermarks = &|node| group_record.as_ref()?.log_point(node);
        Some(act(proposer, &StepContext { witness, nonce, wall, connected, watermarks, timeout }))
    }

    fn advance(&mut self, now: Instant, group: GroupId) -> Option<()> {
        self.groups.get_mut(&group)?.is_answering = false;
        if let Some(started) = self.awaits_recall.filter(|it| now < *it + RECALL_WAIT_UNTRUSTED) {
            let is_trusted = self.groups.get(&group)?.proposer.hears_a_trusted_copy();
            let due = started + if is_trusted { RECALL_WAIT } else { RECALL_WAIT_UNTRUSTED };
            if now < due && !mutants::active(Mutant::SkipRecallWait) {
                self.timers.set(group, due);
                return None;
            }
        }
        let DiskState { is_slow, has_hung, was_slow, .. } = self.disk_state;
        let state = self.groups.get_mut(&group)?;
        if !state.proposer.seek_assurance() {
            // Its answer about a watermark could mislead too. The record lets the status show the wait.
            return self.save_group_record(now, group, None);
        }
        state.proposer.hold_admissions(is_slow || has_hung);
        let is_mirrored = state.proposer.active_config().is_some_and(|it| it.exposed.is_empty());
        if is_mirrored && (is_slow || has_hung) {
            // The members cannot set the return of a site aside, so they must hear of it. Any other
            // change they may have set aside, and its joiner would need the witness to catch up again.
            if state.is_unannounced {
                self.save_group_record(now, group, None);
            }
            let state = self.groups.get_mut(&group)?;
            if state.is_unannounced && state.shown.is_none() {
                state.announce(group, &mut self.nodes);
            }
            if has_hung || state.shown.is_some() {
                state.step_aside(now, group, &mut self.nodes);
            }
            return Some(());
        }
        if was_slow && state.is_change_set_aside(now, |at| self.timers.set(group, at)) {
            return Some(());
        }
        let timeout = self.groups.get(&group)?.timeout(now, &self.nodes);
        if mutants::active(Mutant::JoinerClaims) {
            self.consider(group, timeout, |proposer, context| {
                let survivor = proposer
                    .active_config()?
                    .sole_site()
                    .filter(|_| proposer.awaited().is_none())?;
                let (site, known) = (survivor.other(), Timeline::default());
                proposer
                    .promote(
                        Promotion {
                            site,
                            known,
                            accept_older: false,
                            emptied: Vec::new(),
                            preview: None,
                        },
                        context,
                    )
                    .ok()
            });
        }
        let is_probing = self.probe_disk(now, group)?;
        let rule = if is_probing { None } else { self.consider(group, timeout, Proposer::step)? };
        self.probe_disk(now, group);
        let state = self.groups.get_mut(&group)?;
        match state.time(now, &self.nodes) {
            Some(timer) => self.timers.set(group, timer),
            None => self.timers.cancel(group),
        }
        self.save_group_record(now, group, rule);
        let state = self.groups.get_mut(&group)?;
        state.is_answering = true;
        state.answer_requests(now, group, &mut self.disk, &mut self.nodes);
        match state.shown {
            None => state.announce(group, &mut self.nodes),
            Some(_) if is_slow => state.step_aside(now, group, &mut self.nodes),
            Some(_) => {}
        }
        Some(())
    }

    /// Has the witness's own disk take part in each health check, so that it proposes no removal which it
    /// could not save. Returns whether the disk has yet to answer.
    fn probe_disk(&mut self, now: Instant, group: GroupId) -> Option<bool> {
        let state = self.groups.get_mut(&group)?;
        let check = state.proposer.checking().filter(|_| !mutants::active(Mutant::ProposeUnprobed));
        let Some((check, group_record)) = check.zip(state.group_record.as_ref()) else {
            return Some(false);
        };
        state.probe.take_if(|(last, _)| *last != check);
        let probe = || (check, self.disk.probe(now, group, group_record));
        let (_, save) = *state.probe.get_or_insert_with(probe);
        Some(!self.disk.is_durable(save))
    }

    /// Saves whatever the proposer has learnt or decided, and holds the group's announcements until
    /// that is durable.
    fn save_group_record(
        &mut self,
        now: Instant,
        group: GroupId,
        rule: Option<Rule>,
    ) -> Option<()> {
        let state = self.groups.get_mut(&group)?;
        let group_record = state.next_record(self.in_force)?;
        let config = group_record.active_config().clone();
        let news = rule.map(|rule| Arbitration { group, at: self.wall, config, rule });
        let replaced = state.group_record.replace(group_record);
        state.save = self.disk.save_awaited(now, group, state.whole_record(), news);
        state.shown.get_or_insert(replaced);
        Some(())
    }
}

fn disks_of(lanes: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
    BTreeSet::from_iter(lanes.map(NodeId::disk)).into_iter().collect()
}

impl Machine for Witness {
    type Input = WitnessInput;
    type Output = WitnessOutput;

    fn handle(&mut self, now: Instant, event: Event<WitnessInput>) {
        if let Event::Message(_, Message::Late(node, silence)) = event {
            self.nodes.tell_other_lanes(News::Late(node, silence));
            self.nodes.learn(now, News::Late(node, silence));
        }
        let heard = self.nodes.connections.handle(now, event);
        self.spread_news(now, matches!(heard, Some(Heard::Tick)));
        match heard {
            Some(Heard::Group(Peer::Node(node), group, message)) => {
                if let Some(message) = self.nodes.route(node, group, message) {
                    self.handle_message(now, node, group, message);
                }
            }
            Some(Heard::Tick) => self.handle_tick(now),
            Some(Heard::Local(input)) => self.handle_input(now, input),
            Some(Heard::Group(..)) | None => {}
        }
    }

    fn poll(&mut self, now: Instant, effects: &mut Vec<Effect<WitnessOutput>>) {
        self.poll_groups(now, GROUPS_PER_POLL, effects);
    }

    fn poll_groups(&mut self, now: Instant, most: usize, effects: &mut Vec<Effect<WitnessOutput>>) {
        for _ in 0..most {
            let Some(group) = self.pending.pop() else { break };
            self.advance(now, group);
            self.changed.insert(group);
        }
        self.has_received = false;
        let mail = self.nodes.take_mail();
        effects.extend((!mail.is_empty()).then_some(Effect::Local(WitnessOutput::Post(mail))));
        effects.extend(self.disk.outputs.drain(..).map(Effect::Local));
        self.nodes.connections.flush(effects);
    }

    fn has_backlog(&self) -> bool {
        self.has_received || !self.pending.is_empty()
    }

    fn due_heartbeats(&self, now: Instant, peers: &mut Vec<Peer>) {
        self.nodes.connections.due_heartbeats(now, peers);
    }

    fn take_rejections(&mut self) -> BTreeMap<Peer, Rejection> {
        self.nodes.connections.take_rejections()
    }

    fn round_trip(&self, peer: Peer) -> Option<Duration> {
        self.nodes.connections.round_trip(peer)
    }
}

#[cfg(test)]
mod tests;
