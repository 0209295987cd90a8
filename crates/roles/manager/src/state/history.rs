//! The event history, and which of its events the catalog has saved.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Weak};

use twinsite_api::admin::{Event, EventKind};

use super::State;
use crate::catalog::{Edit, Key, Record, Roster};
use crate::request::Unfinished;

/// The most events that are kept. It is enough for two splits and heals of 12,000 groups.
const EVENTS_MAX: usize = 50_000;

#[derive(Default)]
pub(crate) struct History {
    events: VecDeque<(u64, Event)>,
    /// The catalog has no event whose number is outside this range.
    saved: Range<u64>,
    /// The commands that have begun. Each holds its record until it ends.
    commands: Vec<Weak<Unfinished>>,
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
        self.commands.retain(|it| it.strong_count() > 0);
        self.commands.push(Arc::downgrade(command));
    }

    /// The events, oldest first.
    pub(crate) fn events(&self) -> impl DoubleEndedIterator<Item = &Event> {
        self.events.iter().map(|(_, event)| event)
    }

    /// The edits that save the new events and remove the expired ones.
    pub(crate) fn edits(&self) -> impl Iterator<Item = Edit> {
        let oldest = self.events.front().map_or(0, |(number, _)| *number);
        let dropped = self.saved.start..oldest.min(self.saved.end);
        let unsaved = self.unsaved().cloned();
        dropped
            .map(|number| Edit::Remove(Key::Event(number)))
            .chain(unsaved.map(|(number, event)| Edit::Put(Record::Event(number, event))))
    }

    fn unsaved(&self) -> impl Iterator<Item = &(u64, Event)> {
        self.events.range(self.events.partition_point(|(number, _)| *number < self.saved.end)..)
    }

    /// The administrative events that may not be in the catalog. Other events need no such care,
    /// because the next leader learns of them from the reports.
    pub(crate) fn unsaved_admin_events(&self) -> impl Iterator<Item = (u64, Event)> {
        self.unsaved().filter(|(_, event)| event.kind == EventKind::Administration).cloned()
    }

    /// Appends the previous leader's [`History::unsaved_admin_events`], except those that were
    /// saved after all.
    pub(crate) fn inherit(&mut self, mut acts: Vec<(u64, Event)>) {
        acts.retain(|act| {
            let place = self.events.partition_point(|(number, _)| *number < act.0);
            self.events.get(place) != Some(act)
        });
        acts.into_iter().for_each(|(_, event)| self.push(event));
    }

    pub(super) fn push(&mut self, event: Event) {
        let number = self.events.back().map_or(0, |(last, _)| last + 1);
        self.events.push_back((number, event));
        if self.events.len() > EVENTS_MAX {
            self.events.pop_front();
        }
    }

    /// Appends an event that was loaded from the catalog. The calls must come in order of number.
    pub(super) fn restore(&mut self, number: u64, event: Event) {
        self.events.push_back((number, event));
        self.mark_saved(number);
    }

    pub(super) fn mark_saved(&mut self, number: u64) {
        if self.saved.is_empty() {
            self.saved.start = number;
        }
        self.saved.end = number + 1;
    }

    pub(super) fn mark_removed(&mut self, number: u64) {
        self.saved.start = number + 1;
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
            let records = state.history.unsaved().cloned().map(|(at, it)| Record::Event(at, it));
            let mut successor = State::new(Vec::new(), records.take(went_through).collect());
            successor.history.inherit(state.history.unsaved_admin_events().collect());
            assert!(successor.history.events().eq(state.history.events()));
            assert_eq!(successor.history.edits().count(), 2 - went_through);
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
