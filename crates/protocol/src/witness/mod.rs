//! The witness, which decides each group's membership.
//!
//! The rules are in [`crate::membership`]. This adds connections, timers and the disk.

mod docket;
mod file;
mod saves;

use std::time::Duration;

pub use self::docket::Docket;
use self::file::File;
use self::saves::Saves;
use crate::alarms::Alarms;
use crate::config::Era;
use crate::dice::Dice;
use crate::ids::{GroupId, NodeId, Peer, WitnessId, newtype};
use crate::machine::GROUPS_PER_POLL;
use crate::membership::{Case, Circumstances, Fitness, Patience};
pub use crate::membership::{Promotion, PromotionRefused};
use crate::message::Note;
use crate::sabotage::{self, Bug};
use crate::session::{Change, Heard, Sessions};
use crate::status::{Arbitration, Changes, GroupStatus, Rule};
use crate::tables::{Map, Set};
use crate::time::{Instant, WallTime};
use crate::turns::Turns;
use crate::{Effect, Event, Machine};

/// While a save takes this long, no admission is begun, and groups whose rulings wait
/// for it are told to look elsewhere.
const SLOW_SAVE: Duration = Duration::from_secs(1);

/// How often the shards' progress is saved.
const SAVE_PERIOD: Duration = Duration::from_millis(250);

newtype! {
    /// Counts the [`WitnessOutput::Save`]s of one run, from 1.
    SaveId(u64)
}

#[derive(Debug)]
pub enum WitnessInput {
    /// The saves up to this one are durable.
    Saved(SaveId),
    /// The time of day, for reports. A driver sends it with every tick.
    WallTime(WallTime),
    /// Answered by one [`WitnessOutput::Promotion`].
    Promote(GroupId, Promotion),
    DeleteGroup(GroupId),
}

#[derive(Debug)]
pub enum WitnessOutput {
    /// Store or remove a docket. Saves become durable in order, in batches of any size.
    Save(SaveId, GroupId, Option<Docket>),
    Arbitration(Arbitration),
    /// `Ok` means that it has been granted; the group's status shows when it is in force.
    Promotion(GroupId, Result<(), PromotionRefused>),
}

pub struct Witness {
    id: WitnessId,
    dice: Dice,
    wall: WallTime,
    sessions: Sessions,
    files: Map<GroupId, Box<File>>,
    /// The groups whose status may have changed.
    changed: Set<GroupId>,
    stirred: Turns<GroupId>,
    alarms: Alarms,
    /// Groups whose progress has not been saved, and when it next will be.
    progressed: Set<GroupId>,
    next_progress_save: Instant,
    disk: Saves,
    disk_is_slow: bool,
}

impl Witness {
    /// `seed` is fresh at every start. The dockets may be old or missing.
    pub fn new(id: WitnessId, seed: u64, dockets: Vec<(GroupId, Docket)>, now: Instant) -> Witness {
        let reopen = |(group, docket)| (group, Box::new(File::reopen(docket)));
        Witness {
            id,
            dice: Dice::new(seed),
            wall: WallTime::default(),
            sessions: Sessions::new(now),
            changed: dockets.iter().map(|(group, _)| *group).collect(),
            files: dockets.into_iter().map(reopen).collect(),
            stirred: Turns::default(),
            alarms: Alarms::default(),
            progressed: Set::default(),
            next_progress_save: now,
            disk: Saves::default(),
            disk_is_slow: false,
        }
    }

    pub fn status(&self) -> Vec<GroupStatus> {
        self.files.keys().filter_map(|group| self.status_of(*group)).collect()
    }

    /// The statuses that may have changed since the last call, so that idle groups cost nothing.
    pub fn take_changes(&mut self) -> Changes<GroupStatus> {
        let mut changes = Changes::default();
        for group in std::mem::take(&mut self.changed) {
            changes.note(group, self.status_of(group));
        }
        changes
    }

    fn status_of(&self, group: GroupId) -> Option<GroupStatus> {
        let file = self.files.get(&group)?;
        let docket = file.shown.as_ref().unwrap_or(&file.docket).as_ref()?;
        let members = docket.in_force().members.iter().map(|seat| seat.node);
        Some(GroupStatus {
            group,
            config: docket.in_force().clone(),
            waiting_for: file.case.waiting_for(),
            heard: members.filter(|node| self.sessions.is_up(Peer::Node(*node))).collect(),
            at_risk: docket.at_risk(),
            promoted_images: file.case.promoted_images(&|node| docket.reach(node)),
        })
    }

    fn handle_change(&mut self, change: Change) {
        let (Change::Up(Peer::Node(node)) | Change::Down(Peer::Node(node))) = change else {
            return;
        };
        for (group, file) in &mut self.files {
            if file.case.concerns(node) {
                file.case.lose(node);
                file.told.remove(node);
                self.stirred.push(*group);
            }
        }
    }

    /// The driver has checked the note's [key](Note::group_key), so the group concerns `node`.
    fn handle_note(&mut self, now: Instant, node: NodeId, group: GroupId, note: Note) {
        match note {
            Note::Report(_, report) => {
                let file = self.files.entry(group).or_default();
                // It may not have known the group yet when it was last told, or have dropped its
                // copy since. A new copy can have its oath from a mate before it first reports.
                if report.sworn.is_none() || report.fitness == Fitness::Blank {
                    file.told.remove(node);
                }
                file.case.hear(node, *report);
                self.stirred.push(group);
            }
            Note::InForce { config, sworn, .. } => {
                let case = &mut self.files.entry(group).or_default().case;
                case.overhear(&config);
                case.overhear_oath(node, sworn);
                self.file_docket(now, group, None);
                self.stirred.push(group);
            }
            Note::Progress(progress) => {
                let noted =
                    self.files.get_mut(&group).is_some_and(|file| file.note(node, progress));
                if noted {
                    self.progressed.insert(group);
                    self.changed.insert(group);
                }
            }
            _ => {}
        }
    }

    fn handle_tick(&mut self, now: Instant) {
        while let Some(group) = self.alarms.pop_due(now) {
            self.stirred.push(group);
        }
        let due = now >= self.next_progress_save && !sabotage::active(Bug::UnsavedProgress);
        if due && self.disk.is_idle() {
            self.next_progress_save = now + SAVE_PERIOD;
            for group in std::mem::take(&mut self.progressed) {
                self.disk.save(now, group, self.files.get(&group).and_then(|it| it.docket.clone()));
            }
        }
        self.mind_disk(now);
    }

    fn mind_disk(&mut self, now: Instant) {
        let waited = |since: Instant| now.since(since.max(self.sessions.awake_since()));
        let slow = self.disk.busy_since().is_some_and(|since| waited(since) > SLOW_SAVE);
        if std::mem::replace(&mut self.disk_is_slow, slow) != slow {
            self.files.keys().for_each(|group| self.stirred.push(*group));
        }
    }

    fn handle_input(&mut self, now: Instant, input: WitnessInput) {
        match input {
            WitnessInput::Saved(saved) => {
                for group in self.disk.handle_saved(now, saved) {
                    self.stirred.push(group);
                    if let Some(file) = self.files.get_mut(&group).filter(|it| it.save <= saved) {
                        file.shown = None;
                    }
                }
            }
            WitnessInput::WallTime(wall) => self.wall = wall,
            WitnessInput::Promote(group, promotion) => {
                let promote = |case: &mut Case, it: &Circumstances| case.promote(promotion, it);
                let verdict = self.consider(group, Patience::Fresh, promote);
                let verdict = verdict.unwrap_or(Err(PromotionRefused::UnknownGroup));
                self.disk.outputs.push(WitnessOutput::Promotion(group, verdict));
                self.stirred.push(group);
            }
            WitnessInput::DeleteGroup(group) => {
                if self.files.swap_remove(&group).is_some() {
                    self.disk.save(now, group, None);
                    self.changed.insert(group);
                }
            }
        }
    }

    fn consider<T>(
        &mut self,
        group: GroupId,
        patience: Patience,
        act: impl FnOnce(&mut Case, &Circumstances) -> T,
    ) -> Option<T> {
        let connected = &|node| self.sessions.is_up(Peer::Node(node));
        let (witness, nonce, wall) = (self.id, self.dice.narrow(), self.wall);
        let File { case, docket, .. } = &mut **self.files.get_mut(&group)?;
        let vouchers = &|node| docket.as_ref()?.reach(node);
        Some(act(case, &Circumstances { witness, nonce, wall, connected, vouchers, patience }))
    }

    fn advance(&mut self, now: Instant, group: GroupId) -> Option<()> {
        self.files.get_mut(&group)?.case.hold_admissions(self.disk_is_slow);
        let patience = self.files.get(&group)?.patience(now, self.sessions.awake_since());
        if sabotage::active(Bug::JoinerClaims) {
            self.consider(group, patience, |case, circumstances| {
                let survivor = case.in_force()?.sole_site().filter(|_| case.awaited().is_none())?;
                let (site, known) = (survivor.other(), Era::default());
                case.promote(
                    Promotion { site, known, accept_older: false, emptied: Vec::new() },
                    circumstances,
                )
                .ok()
            });
        }
        let rule = self.consider(group, patience, Case::deliberate)?;
        let file = self.files.get_mut(&group)?;
        match file.time(now, self.sessions.awake_since()) {
            Some(alarm) => self.alarms.set(group, alarm),
            None => self.alarms.cancel(group),
        }
        self.file_docket(now, group, rule);
        let file = self.files.get_mut(&group)?;
        match file.shown {
            None => file.announce(group, &mut self.sessions),
            Some(_) if self.disk_is_slow => file.step_aside(group, &mut self.sessions),
            Some(_) => {}
        }
        Some(())
    }

    /// Saves whatever the case has learnt or decided, and holds its rulings until that is durable.
    fn file_docket(&mut self, now: Instant, group: GroupId, rule: Option<Rule>) -> Option<()> {
        let file = self.files.get_mut(&group)?;
        let docket = Docket::updated(file.docket.as_ref(), &file.case)?;
        let config = docket.in_force().clone();
        let news = rule.map(|rule| Arbitration { group, at: self.wall, config, rule });
        file.save = self.disk.save_ruling(now, group, docket.clone(), news);
        let replaced = file.docket.replace(docket);
        file.shown.get_or_insert(replaced);
        Some(())
    }
}

impl Machine for Witness {
    type Input = WitnessInput;
    type Output = WitnessOutput;

    fn handle(&mut self, now: Instant, event: Event<WitnessInput>) {
        let heard = self.sessions.handle(now, event);
        for change in self.sessions.take_changes() {
            self.handle_change(change);
        }
        match heard {
            Some(Heard::Note(Peer::Node(node), group, note)) => {
                self.handle_note(now, node, group, note)
            }
            Some(Heard::Tick) => self.handle_tick(now),
            Some(Heard::Local(input)) => self.handle_input(now, input),
            Some(Heard::Note(..)) | None => {}
        }
    }

    fn poll(&mut self, now: Instant, effects: &mut Vec<Effect<WitnessOutput>>) {
        for _ in 0..GROUPS_PER_POLL {
            let Some(group) = self.stirred.pop() else { break };
            self.advance(now, group);
            self.changed.insert(group);
        }
        effects.extend(self.disk.outputs.drain(..).map(Effect::Local));
        self.sessions.flush(effects);
    }

    fn has_backlog(&self) -> bool {
        !self.stirred.is_empty()
    }

    fn round_trip(&self, peer: Peer) -> Option<Duration> {
        self.sessions.round_trip(peer)
    }
}
