//! Condenses the latest events for the console. A split causes one arbitration for each of
//! thousands of groups, so similar events are folded into one entry.

use serde::Serialize;
use twinsite_api::admin::{Event, EventKind};

const ENTRIES_MAX: usize = 50;

/// The length of the prefix of an RFC 3339 time that identifies its minute.
const UP_TO_THE_MINUTE: usize = "2000-01-01T00:00".len();

#[derive(Debug, Serialize)]
pub(crate) struct Entry {
    /// The latest of the folded events.
    #[serde(flatten)]
    event: Event,
    /// How many other events this entry stands for.
    others: usize,
}

pub(super) fn of<'a>(newest_first: impl Iterator<Item = &'a Event>) -> Vec<Entry> {
    let mut entries = Vec::<Entry>::new();
    for event in newest_first {
        if let Some(entry) = entries.iter_mut().rfind(|entry| are_alike(&entry.event, event)) {
            entry.others += 1;
        } else if entries.len() < ENTRIES_MAX {
            entries.push(Entry { event: event.clone(), others: 0 });
        } else {
            break;
        }
    }
    entries
}

fn are_alike(one: &Event, other: &Event) -> bool {
    (one.kind, one.rule, one.winner) == (other.kind, other.rule, other.winner)
        && matches!(one.kind, EventKind::Arbitration | EventKind::Placement)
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
            message: String::new(),
        };
        let split = (0..12_000).map(|it| event(it, EventKind::Arbitration, "2027-01-04T03:07:01Z"));
        let acts = [0, 2].map(|it| event(it, EventKind::Administration, "2027-01-04T03:07:00Z"));
        let earlier = event(2, EventKind::Arbitration, "2027-01-04T02:07:00Z");
        let entries = of(Vec::from_iter(split.chain(acts).chain([earlier])).iter());
        assert_eq!(Vec::from_iter(entries.iter().map(|it| it.others)), [5999, 5999, 0, 0, 0]);
    }
}
