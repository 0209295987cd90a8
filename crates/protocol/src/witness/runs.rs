//! Which run of each node a witness believes.
//!
//! A member's acceptance of a change stops the old configuration only if no other run of that node can
//! serve in it. A run may begin to serve once the witness has heard it. So the trust of every earlier
//! run ends then, and one that returns must earn it again, as if it had just started.
//!
//! A witness saves a run before it tells that run anything, so its own restart revives no earlier one. Its
//! disk may be old, but it also begins a new term. A promise is durable, so a run that lacks one which
//! another run has made did not start from that run's disk, and counts as an earlier one.

use crate::membership::{Fitness, Report};
use crate::types::config::{Config, Term};
use crate::types::ids::{Incarnation, NodeId};
use crate::util::tables::{SmallMap, SmallVec};

/// How many runs of one node are remembered.
const RUNS_MAX: usize = 8;

/// The runs that have reported on one group.
#[derive(Default)]
pub(super) struct Runs(SmallMap<NodeId, RunsOfNode>);

/// What a witness saves of [`Runs`]: those of each node that has a copy, the latest first.
pub(super) type SavedRuns = SmallMap<NodeId, SmallVec<Incarnation>>;

#[derive(Default)]
struct RunsOfNode {
    /// The latest first.
    runs: SmallVec<Incarnation>,
    /// What the latest has promised.
    promised: Option<Term>,
}

impl Runs {
    pub(super) fn reopen(saved: &SavedRuns) -> Runs {
        let mut all = Runs::default();
        for (node, runs) in saved.iter() {
            all.0.insert(node, RunsOfNode { runs: runs.clone(), promised: None });
        }
        all
    }

    pub(super) fn to_save(&self, config: &Config) -> SavedRuns {
        let mut saved = SavedRuns::default();
        for node in config.placements().map(|it| it.node) {
            self.0.get(node).into_iter().for_each(|it| saved.insert(node, it.runs.clone()));
        }
        saved
    }

    /// Whether a member has a run that `saved` lacks. Any other copy's is saved with its admission.
    pub(super) fn are_ahead_of(&self, saved: &SavedRuns, config: &Config) -> bool {
        let mut members = config.members.iter().map(|it| it.node);
        members.any(|node| self.0.get(node).is_some_and(|it| saved.get(node) != Some(&it.runs)))
    }

    /// Returns whether the report's run must be told that another has been heard since. Its word that
    /// it is trusted is struck out until it has once reported that it is not.
    pub(super) fn screen(&mut self, report: &mut Report) -> bool {
        let RunsOfNode { runs, promised } =
            self.0.get_or_insert_with(report.placement.node, RunsOfNode::default);
        let is_trusted = report.fitness == Fitness::Trusted;
        if is_trusted && report.promised < *promised && !runs.contains(&report.incarnation) {
            runs.truncate(RUNS_MAX - 1);
            runs.push(report.incarnation);
        }
        let was_replaced = runs.iter().skip(1).any(|run| *run == report.incarnation);
        if was_replaced && is_trusted {
            (report.fitness, report.final_log_end) = (Fitness::Unvouched, None);
        } else {
            runs.retain(|run| *run != report.incarnation);
            runs.truncate(RUNS_MAX - 1);
            runs.insert(0, report.incarnation);
            *promised = report.promised;
        }
        was_replaced
    }
}
