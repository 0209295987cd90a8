//! Condenses the latest events for the console. A split causes one arbitration for each of
//! thousands of groups, so similar events are folded into one entry.

use std::collections::HashSet;

use serde::Serialize;
use twinsite_api::Name;
use twinsite_api::admin::{Event, EventKind};

const ENTRIES_MAX: usize = 50;

/// The length of the prefix of an RFC 3339 time that identifies its minute.
const UP_TO_THE_MINUTE: usize = "2000-01-01T00:00".len();

#[derive(Debug, Serialize)]
pub(crate) struct Entry {
    /// The latest of the folded events.
    #[serde(flatten)]
    event: Event,
    /// How many other groups this entry stands for.
    others: usize,
    #[serde(skip)]
    groups: HashSet<Option<Name>>,
}

pub(super) fn of<'a>(newest_first: impl Iterator<Item = &'a Event>) -> Vec<Entry> {
    let mut entries = Vec::<Entry>::new();
    for event in newest_first {
        if let Some(entry) = entries.iter_mut().rfind(|entry| are_alike(&entry.event, event)) {
            entry.others += usize::from(entry.groups.insert(event.group.clone()));
        } else if entries.len() < ENTRIES_MAX {
            entries.push(Entry {
                event: event.clone(),
                others: 0,
                groups: [event.group.clone()].into(),
            });
        } else {
            break;
        }
    }
    for entry in entries.iter_mut().filter(|entry| entry.others > 0) {
        entry.event.message = entry.event.message_for_many();
    }
    entries
}

fn are_alike(one: &Event, other: &Event) -> bool {
    (one.kind, one.rule, one.winner) == (other.kind, other.rule, other.winner)
        && (one.kind == EventKind::Arbitration
            || one.kind == EventKind::Placement && one.message == other.message)
        && one.group != other.group
        && one.at.get(..UP_TO_THE_MINUTE) == other.at.get(..UP_TO_THE_MINUTE)
}

#[cfg(test)]
mod tests {
    use twinsite_protocol::types::ids::Site;

    use super::*;

    #[test]
    fn a_stampede_takes_a_line_for_each_winner_and_hides_nothing_earlier() {
        let event = |index: usize, kind, at: &str| Event {
            at: at.into(),
            kind,
            group: Some(format!("g{index}").parse().unwrap()),
            rule: None,
            winner: Some(Site::BOTH[index % 2]),
            by: None,
            call: None,
            message: String::new(),
        };
        let split = (0..12_000).map(|it| event(it, EventKind::Arbitration, "2027-01-04T03:07:01Z"));
        let acts = [0, 2].map(|it| event(it, EventKind::Administration, "2027-01-04T03:07:00Z"));
        let earlier = event(2, EventKind::Arbitration, "2027-01-04T02:07:00Z");
        let entries = of(Vec::from_iter(split.chain(acts).chain([earlier])).iter());
        assert_eq!(Vec::from_iter(entries.iter().map(|it| it.others)), [5999, 5999, 0, 0, 0]);
    }
}

#[test]
fn an_entry_counts_each_group_once_and_names_the_nodes_of_none() {
    let events = ["x", "y", "z", "y"].map(|group| Event {
        at: "2020-01-01T00:00:00.000Z".into(),
        kind: EventKind::Arbitration,
        group: group.parse().ok(),
        rule: Some(twinsite_protocol::types::status::Rule::Admission),
        winner: None,
        by: None,
        call: None,
        message: format!("both sites are current, on {group}-0, {group}-1: they caught up"),
    });
    let [entry] = &of(events.iter())[..] else { panic!() };
    assert_eq!(
        (entry.others, &*entry.event.message),
        (2, "both sites are current: they caught up")
    );
}
