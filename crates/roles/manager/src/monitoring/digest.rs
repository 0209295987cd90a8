//! Condenses the latest events for the console. A split causes one arbitration for each of
//! thousands of groups, so similar events are folded into one entry.

use std::collections::{HashMap, HashSet};

use serde::Serialize;
use twinsite_api::Name;
use twinsite_api::admin::{Event, EventKind};

use super::overview::{PAGE, Page};

/// The length of the prefix of an RFC 3339 time that identifies its minute.
const UP_TO_THE_MINUTE: usize = "2000-01-01T00:00".len();

/// Of like acts or warnings for many groups, as from `group promote --all`, this many get an entry.
/// The last of those stands for the rest.
const LIKE_ACTS_MAX: usize = 3;

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Entry {
    /// The latest of the folded events.
    #[serde(flatten)]
    event: Event,
    /// How many other groups this entry stands for.
    others: usize,
}

/// `is_found` says whether an event's group, message or operator matches the search.
pub(super) fn page<'a>(
    newest_first: impl Iterator<Item = &'a Event>,
    is_found: impl Fn(&str) -> bool,
    offset: usize,
) -> Page<Entry> {
    let found = newest_first.filter(|Event { group, by, message, .. }| {
        let names = group.iter().map(Name::as_str).chain(by.as_deref());
        names.chain([message.as_str()]).any(&is_found)
    });
    // One entry more than the page has shows that there is another page.
    Page::of(fold(found, offset.saturating_add(PAGE + 1)), offset, entry)
}

/// An event, and the groups that it stands for.
type Folded<'a> = (&'a Event, HashSet<&'a Option<Name>>);

fn fold<'a>(newest_first: impl Iterator<Item = &'a Event>, entries_max: usize) -> Vec<Folded<'a>> {
    let mut entries = Vec::<Folded>::new();
    // For each likeness, the number of its entries and the index of the last.
    let mut alike = HashMap::<_, (usize, usize)>::new();
    for event in newest_first {
        let Event { kind, rule, winner, by, .. } = event;
        let (words, most) = match kind {
            EventKind::Arbitration => ("", 1),
            EventKind::Placement => (&*event.message, 1),
            _ => (event.message.split(' ').next().unwrap_or_default(), LIKE_ACTS_MAX),
        };
        let cause = (*kind as u8, rule.map(|it| it as u8), *winner);
        let likeness = (cause, by, words, event.at.get(..UP_TO_THE_MINUTE));
        let (count, last) = alike.entry(likeness).or_default();
        if *count >= most && event.group.is_some() && entries[*last].0.group != event.group {
            entries[*last].1.insert(&event.group);
        } else if entries.len() == entries_max {
            break;
        } else {
            if event.group.is_some() {
                (*count, *last) = (*count + 1, entries.len());
            }
            entries.push((event, [&event.group].into()));
        }
    }
    entries
}

fn entry((event, groups): Folded) -> Entry {
    let others = groups.len() - 1;
    let message = if others > 0 { event.message_for_many() } else { event.message.clone() };
    Entry { event: Event { message, ..event.clone() }, others }
}

#[cfg(test)]
fn of<'a>(newest_first: impl Iterator<Item = &'a Event>) -> Vec<Entry> {
    fold(newest_first, PAGE).into_iter().map(entry).collect()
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

        let promotions =
            (0..600).map(|it| event(2 * it, EventKind::Administration, "2027-01-04T03:07:01Z"));
        let cut = event(2, EventKind::Arbitration, "2027-01-04T03:07:00Z");
        let entries = of(Vec::from_iter(promotions.chain([cut])).iter());
        assert_eq!(Vec::from_iter(entries.iter().map(|it| it.others)), [0, 0, 597, 0]);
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
