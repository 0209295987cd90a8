//! The witness, which decides each group's membership.
//!
//! The rules are in [`crate::membership`]. This adds connections, timers and the disk.

mod docket;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

pub use self::docket::Docket;
use crate::alarms::Alarms;
use crate::config::{Config, Term};
use crate::dice::Dice;
use crate::ids::{GroupId, NodeId, Peer, Site, WitnessId, newtype};
pub use crate::membership::PromotionRefused;
use crate::membership::{Case, Circumstances, Patience, Poll, Ruling};
use crate::message::Note;
use crate::sabotage::{self, Bug};
use crate::session::{Change, Heard, Sessions};
use crate::status::{Arbitration, GroupStatus};
use crate::time::{Instant, WallTime};
use crate::{Effect, Event, Machine};

/// How long the preferred site has to answer a poll once the other has complained of it.
const HEAD_START: Duration = Duration::from_millis(700);

/// How long a poll or a grant may wait for a member that is connected. A hung disk falls silent
/// sooner, so a slow one is never taken for it.
const PATIENCE: Duration = Duration::from_secs(5);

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
    /// The operator's word that a group is to go on at `site`, and that the survivor is off.
    /// Answered by one [`WitnessOutput::Promotion`].
    Promote {
        group: GroupId,
        site: Site,
    },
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

/// Everything about one group.
#[derive(Default)]
struct File {
    case: Case,
    docket: Option<Docket>,
    /// No ruling goes out before this is durable.
    save: SaveId,
    /// What status shows until then.
    replaced: Option<Docket>,
    /// The poll or grant that is being timed, and when it began.
    timed: Option<((Term, Poll, u32), Instant)>,
    /// The last ruling sent on each open connection.
    told: BTreeMap<NodeId, Ruling>,
}

pub struct Witness {
    id: WitnessId,
    dice: Dice,
    wall: WallTime,
    sessions: Sessions,
    files: BTreeMap<GroupId, File>,
    stirred: BTreeSet<GroupId>,
    alarms: Alarms,
    /// Groups whose progress has not been saved, and when it next will be.
    progressed: BTreeSet<GroupId>,
    next_progress_save: Instant,
    last_save: SaveId,
    saved: SaveId,
    awaiting_save: VecDeque<(SaveId, GroupId, Option<Arbitration>)>,
    outputs: Vec<WitnessOutput>,
}

impl Witness {
    /// `seed` is fresh at every start. The dockets may be old or missing.
    pub fn new(id: WitnessId, seed: u64, dockets: Vec<(GroupId, Docket)>, now: Instant) -> Witness {
        let reopen = |docket: Docket| File {
            case: Case::remembered(docket.in_force().clone()),
            docket: Some(docket),
            ..File::default()
        };
        Witness {
            id,
            dice: Dice::new(seed),
            wall: WallTime::default(),
            sessions: Sessions::new(now),
            files: dockets.into_iter().map(|(group, docket)| (group, reopen(docket))).collect(),
            stirred: BTreeSet::new(),
            alarms: Alarms::default(),
            progressed: BTreeSet::new(),
            next_progress_save: now,
            last_save: SaveId(0),
            saved: SaveId(0),
            awaiting_save: VecDeque::new(),
            outputs: Vec::new(),
        }
    }

    pub fn status(&self, _now: Instant) -> Vec<GroupStatus> {
        let status = |(group, file): (&GroupId, &File)| {
            let docket = if file.save <= self.saved { &file.docket } else { &file.replaced };
            let hearsay = file.case.in_force().filter(|_| file.docket.is_none());
            let config = docket.as_ref().map(Docket::in_force).or(hearsay)?.clone();
            let members = config.members.iter().map(|seat| seat.node);
            Some(GroupStatus {
                group: *group,
                waiting_for: file.case.waiting_for(),
                heard: members.filter(|node| self.sessions.is_up(Peer::Node(*node))).collect(),
                at_risk: docket.as_ref().map(Docket::at_risk).unwrap_or_default(),
                config,
            })
        };
        self.files.iter().filter_map(status).collect()
    }

    fn handle_change(&mut self, change: Change) {
        let (Change::Up(Peer::Node(node)) | Change::Down(Peer::Node(node))) = change else {
            return;
        };
        for (group, file) in &mut self.files {
            if file.case.concerns(node) {
                file.case.lose(node);
                file.told.remove(&node);
                self.stirred.insert(*group);
            }
        }
    }

    fn handle_note(&mut self, node: NodeId, group: GroupId, note: Note) {
        match note {
            Note::Report(report) => {
                let file = self.files.entry(group).or_default();
                // It may not have known the group yet when it was last told.
                if report.sworn.is_none() {
                    file.told.remove(&node);
                }
                file.case.hear(node, *report);
                self.stirred.insert(group);
            }
            Note::Progress(progress) => {
                let docket = self.files.get_mut(&group).and_then(|file| file.docket.as_mut());
                if docket.is_some_and(|docket| docket.note(node, progress)) {
                    self.progressed.insert(group);
                }
            }
            _ => {}
        }
    }

    fn handle_tick(&mut self, now: Instant) {
        self.stirred.extend(std::iter::from_fn(|| self.alarms.pop_due(now)));
        if now >= self.next_progress_save && self.saved == self.last_save {
            self.next_progress_save = now + SAVE_PERIOD;
            for group in std::mem::take(&mut self.progressed) {
                self.save(group);
            }
        }
    }

    fn handle_input(&mut self, input: WitnessInput) {
        match input {
            WitnessInput::Saved(saved) => {
                self.saved = saved;
                while let Some((_, group, news)) =
                    self.awaiting_save.pop_front_if(|(save, ..)| *save <= saved)
                {
                    self.stirred.insert(group);
                    self.outputs.extend(news.map(WitnessOutput::Arbitration));
                }
            }
            WitnessInput::WallTime(wall) => self.wall = wall,
            WitnessInput::Promote { group, site } => {
                let promote = |case: &mut Case, it: &Circumstances| case.promote(site, it);
                let verdict = self.consider(group, Patience::Fresh, promote);
                let verdict = verdict.unwrap_or(Err(PromotionRefused::UnknownGroup));
                self.outputs.push(WitnessOutput::Promotion(group, verdict));
                self.stirred.insert(group);
            }
            WitnessInput::DeleteGroup(group) => {
                if self.files.remove(&group).is_some() {
                    self.save(group);
                }
            }
        }
    }

    fn save(&mut self, group: GroupId) -> SaveId {
        self.last_save.0 += 1;
        let docket = self.files.get(&group).and_then(|file| file.docket.clone());
        self.outputs.push(WitnessOutput::Save(self.last_save, group, docket));
        self.last_save
    }

    fn consider<T>(
        &mut self,
        group: GroupId,
        patience: Patience,
        act: impl FnOnce(&mut Case, &Circumstances) -> T,
    ) -> Option<T> {
        let connected = &|node| self.sessions.is_up(Peer::Node(node));
        let (witness, nonce, wall) = (self.id, self.dice.narrow(), self.wall);
        let circumstances = Circumstances { witness, nonce, wall, connected, patience };
        Some(act(&mut self.files.get_mut(&group)?.case, &circumstances))
    }

    fn advance(&mut self, now: Instant, group: GroupId) -> Option<()> {
        let patience = self.files.get(&group)?.patience(now, self.sessions.awake_since());
        if sabotage::active(Bug::JoinerClaims) {
            self.consider(group, patience, |case, circumstances| {
                let survivor = case.in_force()?.sole_site().filter(|_| case.awaited().is_none())?;
                case.promote(survivor.other(), circumstances).ok()
            });
        }
        let rule = self.consider(group, patience, Case::deliberate)?;
        let file = self.files.get_mut(&group)?;
        if let Some(alarm) = file.time(now, self.sessions.awake_since()) {
            self.alarms.set(group, alarm);
        }
        if let Some(config) = file.update_docket(self.saved) {
            let news = rule.map(|rule| Arbitration { group, at: self.wall, config, rule });
            let save = self.save(group);
            self.awaiting_save.push_back((save, group, news));
            self.files.get_mut(&group)?.save = save;
        } else if file.save <= self.saved {
            file.announce(group, &mut self.sessions);
        }
        Some(())
    }
}

impl File {
    fn waiting_since(&self, awake_since: Instant) -> Option<Instant> {
        let timed = self.timed.filter(|(awaited, _)| Some(*awaited) == self.case.awaited());
        timed.map(|(_, since)| since.max(awake_since))
    }

    fn patience(&self, now: Instant, awake_since: Instant) -> Patience {
        match self.waiting_since(awake_since).map(|since| now.since(since)) {
            Some(waited) if waited >= PATIENCE => Patience::Spent,
            Some(waited) if waited >= HEAD_START => Patience::Thin,
            _ => Patience::Fresh,
        }
    }

    /// Times whatever the case waits for, and returns when its patience next changes.
    fn time(&mut self, now: Instant, awake_since: Instant) -> Option<Instant> {
        let since = self.waiting_since(awake_since).unwrap_or(now);
        self.timed = self.case.awaited().map(|awaited| (awaited, since));
        self.timed?;
        [since + HEAD_START, since + PATIENCE].into_iter().find(|alarm| *alarm > now)
    }

    /// Returns the configuration if it is new to the docket.
    fn update_docket(&mut self, saved: SaveId) -> Option<Config> {
        let config = self.case.to_remember()?;
        match &mut self.docket {
            Some(docket) if docket.in_force().id == config.id => return None,
            Some(docket) => {
                if self.save <= saved {
                    self.replaced = Some(docket.clone());
                }
                docket.enact(config.clone());
            }
            None => self.docket = Some(Docket::new(config.clone())),
        }
        Some(config.clone())
    }

    fn announce(&mut self, group: GroupId, sessions: &mut Sessions) {
        for node in self.case.audience() {
            let connected = &|node| sessions.is_up(Peer::Node(node));
            let ruling = self.case.ruling(node, connected).filter(|_| connected(node));
            let Some(ruling) = ruling.filter(|ruling| self.told.get(&node) != Some(ruling)) else {
                continue;
            };
            let voucher = self.docket.as_ref().and_then(|docket| docket.voucher(node));
            let vouched = Ruling { voucher, ..ruling.clone() };
            sessions.revoke(Peer::Node(node), group, Note::Ruling(Box::new(vouched)));
            self.told.insert(node, ruling);
        }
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
            Some(Heard::Note(Peer::Node(node), group, note)) => self.handle_note(node, group, note),
            Some(Heard::Tick) => self.handle_tick(now),
            Some(Heard::Local(input)) => self.handle_input(input),
            Some(Heard::Note(..)) | None => {}
        }
    }

    fn poll(&mut self, now: Instant, effects: &mut Vec<Effect<WitnessOutput>>) {
        while let Some(group) = self.stirred.pop_first() {
            self.advance(now, group);
        }
        effects.extend(self.outputs.drain(..).map(Effect::Local));
        self.sessions.flush(effects);
    }
}
