//! The event history and the audit trail, and how much of them the catalog has saved.
//!
//! They share one series of numbers. Each [`Class`] of event has a limit of its own, so no flood of one
//! pushes out another.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use twinsite_api::admin::{Call, Event, EventKind, Outcome};

use super::{Moment, State};
use crate::catalog::{Edit, Key, Record, Roster};
use crate::command::Unfinished;

/// The most events that are kept of a class. It is enough for two splits and heals of 12,000 groups.
const EVENTS_MAX: usize = 50_000;
const REFUSALS_MAX: usize = 5_000;

/// How long one entry of the audit trail stands for the same request by a machine.
const REPEAT_TIME: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
enum Class {
    /// What the deployment has done or found by itself.
    Happening,
    /// What a command has done, in words.
    Act,
    /// The requests that have changed or exported something.
    Change,
    /// Those that their callers had a right to, and that changed nothing.
    Void,
    Denial,
}

impl Class {
    fn of(event: &Event) -> Class {
        match event.call.as_ref().map(|it| it.outcome) {
            Some(Outcome::Void) => Class::Void,
            Some(Outcome::Denied) => Class::Denial,
            Some(_) => Class::Change,
            None if event.kind == EventKind::Administration => Class::Act,
            None => Class::Happening,
        }
    }

    fn limit(self) -> usize {
        match self {
            Class::Happening | Class::Act | Class::Change => EVENTS_MAX,
            Class::Void | Class::Denial => REFUSALS_MAX,
        }
    }
}

#[derive(Default)]
pub(crate) struct History {
    events: BTreeMap<u64, Event>,
    /// The numbers of each class, oldest first.
    classes: [VecDeque<u64>; 5],
    /// The catalog has no event with this number or a higher one.
    saved_end: u64,
    /// The events that have been pushed out, and that the catalog still has.
    expired: BTreeSet<u64>,
    /// The commands that have begun. Each holds its record until it ends.
    commands: Vec<Weak<Unfinished>>,
    repeats: BTreeMap<String, Moment>,
}

impl State {
    /// Called once, after the catalog has been loaded.
    pub(crate) fn record_cut_off_commands(&mut self) {
        self.versions.roster.unfinished.iter().for_each(|it| self.history.push(it.cut_off()));
    }

    /// Adds the commands that are under way to a commit, unless the catalog has exactly those. The
    /// new events go with them, so a command leaves the roster only as its last event is saved.
    pub(crate) fn save_commands_with(&self, edits: &mut Vec<Edit>) {
        let running = self.history.commands.iter().filter_map(Weak::upgrade);
        let unfinished = BTreeSet::from_iter(running.map(|it| (*it).clone()));
        let roster = self.roster_after(edits);
        if unfinished != roster.unfinished {
            let roster = Roster { unfinished, ..roster.clone() };
            edits.retain(|it| {
                !matches!(it, Edit::Put(Record::Event(..)) | Edit::Remove(Key::Event(_)))
            });
            edits.extend(self.history.edits().chain([Edit::Put(Record::Roster(roster))]));
        }
    }
}

impl History {
    pub(crate) fn begin(&mut self, command: &Arc<Unfinished>) {
        let command = Arc::downgrade(command);
        self.commands.retain(|it| it.strong_count() > 0 && !it.ptr_eq(&command));
        self.commands.push(command);
    }

    /// The events, oldest first. Of the audit trail it has the exports, and the commands that were cut off.
    pub(crate) fn events(&self) -> impl DoubleEndedIterator<Item = &Event> {
        self.events.values().filter(|event| {
            event.call.as_ref().is_none_or(|it| {
                (it.is_export && it.outcome == Outcome::Done) || it.outcome == Outcome::Interrupted
            })
        })
    }

    /// The audit trail from this number on.
    pub(crate) fn calls(&self, from: u64) -> impl Iterator<Item = (u64, &Event, &Call)> {
        let events = self.events.range(from..);
        events.filter_map(|(number, event)| Some((*number, event, event.call.as_deref()?)))
    }

    /// The events before this number keep their numbers, whatever becomes of this manager.
    pub(crate) fn saved_end(&self) -> u64 {
        self.saved_end
    }

    /// Whether the audit trail has got as far as `number`, and has every change since.
    pub(crate) fn has_changes_from(&self, number: u64) -> bool {
        let changes = &self.classes[Class::Change as usize];
        number <= self.saved_end && (changes.len() < EVENTS_MAX || changes[0] <= number)
    }

    /// Whether `what` has just been recorded. If not, it is taken to be recorded now.
    pub(crate) fn is_repeat(&mut self, now: Moment, what: String) -> bool {
        self.repeats.retain(|_, at| now < *at + REPEAT_TIME);
        let is_repeat = self.repeats.contains_key(&what);
        if !is_repeat && self.repeats.len() < REFUSALS_MAX {
            self.repeats.insert(what, now);
        }
        is_repeat
    }

    /// The edits that save the new events and remove the expired ones.
    pub(crate) fn edits(&self) -> impl Iterator<Item = Edit> {
        let unsaved = self.unsaved().map(|(number, event)| Edit::Put(Record::Event(number, event)));
        self.expired.iter().map(|number| Edit::Remove(Key::Event(*number))).chain(unsaved)
    }

    fn unsaved(&self) -> impl Iterator<Item = (u64, Event)> {
        self.events.range(self.saved_end..).map(|(number, event)| (*number, event.clone()))
    }

    /// The administrative events that may not be in the catalog. Other events need no such care,
    /// because the next leader learns of them from the reports.
    pub(crate) fn unsaved_admin_events(&self) -> impl Iterator<Item = (u64, Event)> {
        self.unsaved().filter(|(_, event)| event.kind == EventKind::Administration)
    }

    /// Appends the previous leader's [`History::unsaved_admin_events`], except those that were
    /// saved after all.
    pub(crate) fn inherit(&mut self, mut acts: Vec<(u64, Event)>) {
        acts.retain(|(number, event)| self.events.get(number) != Some(event));
        acts.into_iter().for_each(|(_, event)| self.push(event));
    }

    pub(crate) fn push(&mut self, event: Event) {
        self.insert(self.events.last_key_value().map_or(0, |(last, _)| last + 1), event);
    }

    /// Appends an event that was loaded from the catalog. The calls must come in order of number.
    pub(super) fn restore(&mut self, number: u64, event: Event) {
        self.insert(number, event);
        self.mark_saved(number);
    }

    fn insert(&mut self, number: u64, event: Event) {
        let class = Class::of(&event);
        let numbers = &mut self.classes[class as usize];
        self.events.insert(number, event);
        numbers.push_back(number);
        if numbers.len() > class.limit() {
            let oldest = numbers.pop_front().expect("there are many");
            self.events.remove(&oldest);
            self.expired.extend((oldest < self.saved_end).then_some(oldest));
        }
    }

    pub(super) fn mark_saved(&mut self, number: u64) {
        self.saved_end = number + 1;
        // It may have been pushed out during its commit.
        self.expired.extend((!self.events.contains_key(&number)).then_some(number));
    }

    pub(super) fn mark_removed(&mut self, number: u64) {
        self.expired.remove(&number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_successor_has_each_act_once_whether_or_not_a_failed_write_went_through() {
        let mut state = State::new(Vec::new(), Vec::new());
        state.record(None, None, "first".into());
        state.record(None, None, "second".into());
        for went_through in 0..=2 {
            let records = state.history.unsaved().map(|(at, it)| Record::Event(at, it));
            let mut successor = State::new(Vec::new(), records.take(went_through).collect());
            successor.history.inherit(state.history.unsaved_admin_events().collect());
            assert!(successor.history.events().eq(state.history.events()));
            assert_eq!(successor.history.edits().count(), 2 - went_through);
        }
    }

    #[test]
    fn no_flood_pushes_out_an_event_of_another_class() {
        let event = |kind, outcome: Option<Outcome>| {
            let call = outcome.map(|outcome| {
                let (address, request) = Default::default();
                Call { command: None, address, request, outcome, error: None, is_export: false }
            });
            let (at, message, call) = (String::new(), String::new(), call.map(Box::new));
            Event { at, kind, group: None, rule: None, winner: None, by: None, message, call }
        };
        let acts = [None, Some(Outcome::Done), Some(Outcome::Void), Some(Outcome::Denied)];
        let acts = acts.map(|outcome| event(EventKind::Administration, outcome));
        let all = [&acts[..], &[event(EventKind::Arbitration, None)]].concat();
        for flood in &all {
            let mut history = History::default();
            all.iter().for_each(|it| history.push(it.clone()));
            (0..2 * EVENTS_MAX).for_each(|_| history.push(flood.clone()));
            let kept = Vec::from_iter(history.events.range(..all.len() as u64).map(|it| it.1));
            assert_eq!(kept, Vec::from_iter(all.iter().filter(|it| *it != flood)));
            assert!(history.events.len() < EVENTS_MAX + all.len());
            assert_eq!(history.has_changes_from(0), *flood != acts[1]);
        }
    }

    #[test]
    fn the_catalog_keeps_exactly_the_latest_events() {
        let mut state = State::new(Vec::new(), Vec::new());
        let mut catalog = BTreeSet::new();
        let mut total = 0;
        for burst in [3, EVENTS_MAX - 1, 2 * EVENTS_MAX, 1] {
            (0..burst).for_each(|_| state.record(None, None, String::new()));
            total += burst;
            for edit in state.history.edits().collect::<Vec<_>>() {
                match &edit {
                    Edit::Put(Record::Event(number, _)) => assert!(catalog.insert(*number)),
                    Edit::Remove(Key::Event(number)) => assert!(catalog.remove(number)),
                    other => panic!("{other:?}"),
                }
                state.apply(edit);
            }
            let latest = total.saturating_sub(EVENTS_MAX) as u64..total as u64;
            assert!(catalog.iter().copied().eq(latest));
            assert_eq!(state.history.edits().count(), 0);
        }
    }
}
