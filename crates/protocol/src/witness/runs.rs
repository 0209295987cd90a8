//! Which run of each node a witness believes.
//!
//! A member's acceptance of a change stops the old configuration only if no other run of that node can
//! serve in it. A run may begin to serve once the witness has heard it. So the trust of every earlier
//! run ends then, and one that returns must earn it again, as if it had just started.
//!
//! A witness that restarts forgets the runs, but begins a new term. A promise is durable, so a run that
//! lacks one which another run has made did not start from that run's disk, and counts as an earlier one.

use crate::membership::{Fitness, Report};
use crate::types::config::Term;
use crate::types::ids::{Incarnation, NodeId};
use crate::util::tables::{SmallMap, SmallVec};

/// How many runs of one node are remembered.
const RUNS_MAX: usize = 8;

/// The runs that have reported on one group.
#[derive(Default)]
pub(super) struct Runs(SmallMap<NodeId, RunsOfNode>);

#[derive(Default)]
struct RunsOfNode {
    /// The latest first.
    runs: SmallVec<Incarnation>,
    /// What the latest has promised.
    promised: Option<Term>,
}

impl Runs {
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
