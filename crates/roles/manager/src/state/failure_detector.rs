//! Decides when a silent node counts as lost, so that its copies are rebuilt elsewhere. A short
//! restart does not count, and nor does a whole site that is unreachable.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Duration;

use twinsite_api::admin::AdminState;
use twinsite_protocol::types::ids::{NodeId, Site};

use super::{Fleet, Moment};

#[derive(Default)]
pub(crate) struct FailureDetector {
    /// For each silent node, the time since which it has been silent while its site was reachable.
    since: HashMap<NodeId, Moment>,
    lost: HashSet<NodeId>,
    /// The nodes that have counted as lost, and have not been heard since. `None` before the first update.
    once_lost: Option<BTreeSet<NodeId>>,
    /// For each silent node, the time since which only a small part of its site has been heard.
    held_back: HashMap<NodeId, Moment>,
    /// Those of them that would have counted as lost by now.
    overdue: HashSet<NodeId>,
}

impl FailureDetector {
    pub(crate) fn is_lost(&self, node: NodeId) -> bool {
        self.lost.contains(&node.disk())
    }

    pub(crate) fn once_lost(&self) -> Option<&BTreeSet<NodeId>> {
        self.once_lost.as_ref()
    }

    pub(crate) fn holds_back(&self, node: NodeId) -> bool {
        self.overdue.contains(&node.disk())
    }

    /// Takes over what an earlier manager has saved, unless it has been updated already.
    pub(super) fn recall(&mut self, once_lost: &BTreeSet<NodeId>) {
        self.once_lost.get_or_insert_with(|| once_lost.clone());
    }

    /// Updates the timers, and returns the nodes that have just come to count as lost.
    ///
    /// While most of a site's nodes and machines are silent, no node there counts as lost. When the site
    /// returns, each of its nodes again has the whole of `repair_after` to report.
    pub(super) fn detect_lost_nodes(
        &mut self,
        fleet: &Fleet,
        hears: impl Fn(NodeId) -> bool,
        now: Moment,
        repair_after: Duration,
    ) -> Vec<NodeId> {
        let (mut since, mut held_back) = (HashMap::new(), HashMap::new());
        let mut once_lost = self.once_lost.take().unwrap_or_default();
        once_lost.retain(|node| !hears(*node) && fleet.duty(*node) != AdminState::Removed);
        for site in Site::BOTH {
            let nodes = fleet.present().filter(|node| node.site == site).map(|node| node.id);
            let (heard, silent): (Vec<_>, Vec<_>) = nodes.partition(|node| hears(*node));
            // Nodes that were lost one by one do not add up to a lost site.
            let unexplained = silent.iter().filter(|node| !once_lost.contains(*node));
            let is_mostly_heard = heard.len() >= unexplained.clone().count()
                || machines(fleet, &heard) >= machines(fleet, unexplained);
            if !heard.is_empty() && is_mostly_heard {
                since.extend(
                    silent.iter().map(|node| (*node, *self.since.get(node).unwrap_or(&now))),
                );
            } else if !heard.is_empty() {
                held_back
                    .extend(silent.iter().map(|it| (*it, *self.held_back.get(it).unwrap_or(&now))));
            }
        }
        let [lost, overdue]: [HashSet<_>; 2] = [&since, &held_back].map(|timers| {
            timers
                .iter()
                .filter(|(_, since)| now - **since >= repair_after)
                .map(|it| *it.0)
                .collect()
        });
        let newly_lost = lost.difference(&self.lost).copied().collect();
        once_lost.extend(&lost);
        *self = FailureDetector { since, lost, once_lost: Some(once_lost), held_back, overdue };
        newly_lost
    }
}

/// A node that names no host counts as a machine of its own.
fn machines<'a>(fleet: &Fleet, nodes: impl IntoIterator<Item = &'a NodeId>) -> usize {
    let machine = |id: &NodeId| fleet.get(*id).and_then(|it| it.host.as_ref()).ok_or(*id);
    HashSet::<_>::from_iter(nodes.into_iter().map(machine)).len()
}

#[cfg(test)]
mod tests {
    use twinsite_settings::NodeEntry;

    use super::*;

    /// Five nodes in site a. Each step is a second and the nodes heard then; `repair_after` is 10 s.
    fn lost_after(steps: &[(u64, &[u64])]) -> Vec<u64> {
        lost_among(&[], steps)
    }

    fn lost_among(on_one_machine: &[u64], steps: &[(u64, &[u64])]) -> Vec<u64> {
        let node = |id| NodeEntry {
            id: NodeId(id),
            name: String::new(),
            site: Site::A,
            address: String::new(),
            rack: None,
            host: on_one_machine.contains(&id).then(|| "large".into()),
        };
        let (fleet, mut failure_detector) =
            (Fleet::new((0..5).map(node).collect()), FailureDetector::default());
        for (second, heard) in steps {
            let [now, repair_after] = [*second, 10].map(Duration::from_secs);
            failure_detector.detect_lost_nodes(
                &fleet,
                |node| heard.contains(&node.0),
                now,
                repair_after,
            );
        }
        (0..5).filter(|id| failure_detector.is_lost(NodeId(*id))).collect()
    }

    #[test]
    fn a_machine_with_most_of_the_nodes_is_not_most_of_the_site() {
        assert_eq!(lost_among(&[1, 2, 3, 4], &[(0, &[0]), (10, &[0])]), [1, 2, 3, 4]);
    }

    #[test]
    fn nodes_that_were_lost_one_by_one_are_lost_again_after_their_site_was_silent() {
        let (three, two): (&[u64], &[u64]) = (&[0, 1, 2], &[0, 1]);
        let steps =
            [(0, three), (10, three), (11, two), (21, two), (22, &[]), (23, two), (33, two)];
        assert_eq!(lost_after(&steps[..6]), [0; 0]);
        assert_eq!(lost_after(&steps), [2, 3, 4]);
    }

    #[test]
    fn a_node_is_lost_only_if_it_stays_away_while_its_site_is_heard() {
        let (all, four, three, two): (&[u64], &[u64], &[u64], &[u64]) =
            (&[0, 1, 2, 3, 4], &[0, 1, 2, 3], &[0, 1, 2], &[0, 1]);
        for (why, steps, lost) in [
            ("not for long enough", &[(0, four), (9, four)][..], &[][..]),
            ("for long enough", &[(0, four), (10, four)], &[4]),
            ("with a visit between", &[(0, four), (5, all), (6, four), (15, four)], &[]),
            ("back after all", &[(0, four), (10, four), (11, all)], &[]),
            ("the whole site", &[(0, &[]), (99, &[])], &[]),
            ("most of the site", &[(0, two), (99, two)], &[]),
            ("a straggler after the site's return", &[(0, &[]), (99, four), (108, four)], &[]),
            ("a site that falls silent", &[(0, four), (10, four), (11, &[])], &[]),
            ("one by one", &[(0, three), (10, three), (11, two), (21, two)], &[2, 3, 4]),
        ] {
            assert_eq!(lost_after(steps), lost, "{why}");
        }
    }
}
