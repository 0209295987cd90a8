//! Which states a run reached. A million seeds prove little about a state that none of them met.

mod variant;

use std::collections::BTreeMap;
use std::fmt;

use rustc_hash::FxHashMap;
use serde::Serialize;
use twinsite_protocol::types::status::{ReplicaStatus, ResyncState};

/// Names a kind of event: a topic, and the nested enum variants of what happened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Mark {
    topic: &'static str,
    path: variant::Path,
}

/// How often each mark was made in one run.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Coverage(FxHashMap<Mark, u64>);

/// For each mark, the seeds that made it and the times that they did.
#[derive(Debug, Default)]
pub struct Reach(BTreeMap<Mark, (u64, u64)>);

impl Mark {
    pub(crate) fn new(topic: &'static str, name: &'static str) -> Mark {
        let mut path = variant::Path::default();
        path[0] = Some(name);
        Mark { topic, path }
    }

    pub(crate) fn of(topic: &'static str, value: &impl Serialize) -> Mark {
        Mark { topic, path: variant::path(value) }
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names: Vec<_> = self.path.into_iter().flatten().collect();
        write!(f, "{} {}", self.topic, names.join("."))
    }
}

impl Coverage {
    /// Returns how often the mark has now been made.
    pub(crate) fn count(&mut self, mark: Mark) -> u64 {
        let times = self.0.entry(mark).or_default();
        *times += 1;
        *times
    }
}

impl Reach {
    pub(crate) fn add(&mut self, coverage: &Coverage) {
        for (mark, times) in &coverage.0 {
            let total = self.0.entry(*mark).or_default();
            *total = (total.0 + 1, total.1 + times);
        }
    }

    /// How many seeds made the mark that prints as `name`, such as `rule promotion`.
    pub fn seeds(&self, name: &str) -> u64 {
        let found = self.0.iter().find(|(mark, _)| mark.to_string() == name);
        found.map_or(0, |(_, (seeds, _))| *seeds)
    }
}

impl fmt::Display for Reach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:>9} {:>12}  reached", "seeds", "times")?;
        self.0
            .iter()
            .try_for_each(|(mark, (seeds, times))| writeln!(f, "{seeds:9} {times:12}  {mark}"))
    }
}

/// What has become true of a copy between two of its reports.
pub(crate) fn news(old: Option<&ReplicaStatus>, new: &ReplicaStatus) -> Vec<Mark> {
    let (old, mut new) = (old.map(facts).unwrap_or_default(), facts(new));
    new.retain(|fact| !old.contains(fact));
    new
}

fn facts(copy: &ReplicaStatus) -> Vec<Mark> {
    let verify = copy.verify.unwrap_or_default();
    let running = || copy.resyncs.iter().filter(|resync| resync.state != ResyncState::Away);
    let facts = [
        ("Resyncing", running().next().is_some()),
        ("ResyncingTwo", running().count() > 1),
        ("ResyncComparing", running().any(|resync| resync.state == ResyncState::Comparing)),
        ("ResyncPaused", running().any(|resync| resync.state == ResyncState::Paused)),
        ("ResyncNoRoom", running().any(|it| matches!(it.state, ResyncState::NoRoom { .. }))),
        ("ResyncNearlyDone", running().any(|it| it.copied_bytes > 0 && it.remaining_bytes == 0)),
        (
            "ResyncCutShort",
            copy.resyncs.iter().any(|it| it.state == ResyncState::Away && it.copied_bytes > 0),
        ),
        ("Exposed", copy.at_risk.writes > 0),
        ("Repaired", copy.repaired_bytes > 0),
        ("VerifyFoundDamage", verify.blocks_repaired > 0),
        ("VerifyFoundLoss", verify.blocks_lost > 0),
    ];
    let facts = facts.into_iter().filter(|(_, holds)| *holds);
    facts.map(|(name, _)| Mark::new("copy", name)).chain([Mark::of("copy", &copy.state)]).collect()
}
