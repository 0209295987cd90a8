//! Turns a status into advice for the operator. Thousands of groups usually share a few causes, so
//! groups with the same problem share one piece of advice.

mod groups;
mod guests;
mod maintenance;
mod processes;
mod volumes;

use std::collections::BTreeMap;

pub use self::groups::ClusterContext;
use self::groups::{Problem, advise, problems};
pub use self::maintenance::{UNDER_MAINTENANCE, is_only_maintenance};
use self::processes::{full_nodes, silent_processes};
pub use self::volumes::ONE_SITE_REMEDY;
use crate::admin::{CatalogState, FaultKind, Status};

/// The headline for a witness that reports but could not decide, whatever the cause.
pub const WITNESS_NOT_READY: &str = "The witness is not ready";

const NO_NODE_HEARD: &str = "No node reports to this manager. If hosts still have I/O, it is the \
    manager's site that is cut off: mend the network to it, and restart nothing meanwhile. If not, \
    start the nodes of both sites.";

const CATALOG_DOWN: &str = "The catalog is down: check the manager's disk, or see that a majority of \
    etcd's members are within reach and have room. The manager's log says which. \
    I/O, failover, resync and `group promote` work, but nothing can be created or changed.";

const ALL_PAUSED: &str =
    "Resync is paused, so no group regains its second site: `twinsite resync resume`.";

/// One problem and its remedy.
#[derive(Clone, Debug)]
pub struct Advice {
    /// The cause, in a few words.
    pub headline: String,
    /// The remedy, which makes sense without the headline. Commands are between backticks.
    pub text: String,
    /// Whether the problem needs attention at once.
    pub urgent: bool,
}

impl Advice {
    pub fn urgent(headline: impl Into<String>, text: impl Into<String>) -> Advice {
        Advice { headline: headline.into(), text: text.into(), urgent: true }
    }

    pub fn non_urgent(headline: impl Into<String>, text: impl Into<String>) -> Advice {
        Advice { urgent: false, ..Advice::urgent(headline, text) }
    }
}

/// Returns the advice for a status, with the most urgent first.
pub fn of(status: &Status, context: ClusterContext) -> Vec<Advice> {
    if hears_no_node(status) {
        return vec![Advice::urgent("The manager hears from neither site", NO_NODE_HEARD)];
    }
    let mut by_problem = BTreeMap::<_, Vec<_>>::new();
    for group in &status.groups {
        problems(group, context).for_each(|it| by_problem.entry(it).or_default().push(group));
    }
    let non_urgent = by_problem.split_off(&Problem::NoRoom);
    let advise = |(problem, groups): (_, Vec<_>)| advise(problem, &groups);
    let mut advice: Vec<_> = by_problem.into_iter().map(advise).collect();
    advice.extend(full_nodes(status));
    advice.extend(processes::faults(status));
    advice.extend(silent_processes(status));
    if status.roles.catalog == CatalogState::Down {
        advice.push(Advice::non_urgent("The catalog is down", CATALOG_DOWN));
    }
    advice.extend(status.resync.paused.then(|| Advice::non_urgent("Resync is paused", ALL_PAUSED)));
    advice.extend(non_urgent.into_iter().map(advise));
    advice.extend(maintenance::advise(status));
    // Most other problems break paths too.
    if advice.is_empty() {
        advice.extend(processes::advise(status, [FaultKind::PeerUnreachable]));
    }
    advice.extend(guests::advise(status));
    advice.extend(processes::filling_nodes(status));
    advice.extend(volumes::advise(status));
    advice.extend(processes::lack_of_redundancy(status));
    advice
}

/// Whether no node is reporting. Every group then looks unavailable, whether or not it is.
pub fn hears_no_node(status: &Status) -> bool {
    status.roles.nodes.iter().all(|node| !node.reachable)
}
