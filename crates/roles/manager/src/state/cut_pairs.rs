//! The pairs of nodes that cannot connect although the link works, and so keep a site out of some group.
//!
//! The current copy then moves to another node of its own site. That takes nothing of the link, and the
//! copy that is out keeps its image and needs only what it has missed.

use std::collections::BTreeSet;
use std::time::Duration;

use twinsite_protocol::types::ids::{NodeId, Peer};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::util::tables::Map;

use super::{Moment, State};
use crate::catalog::Group;
use crate::rules::health::GroupHealth;

/// A pair has this long to connect.
const PATIENCE: Duration = Duration::from_secs(15);

/// For this long no copy moves back, so none goes round in a circle.
const MEMORY: Duration = Duration::from_secs(3600);

/// More pairs than this, and one for so many nodes, are taken for a link that is still coming back.
const PAIRS_MAX: usize = 4;
const NODES_FOR_A_PAIR: usize = 20;

/// Each pair is the disk of a source and that of its joiner.
#[derive(Default)]
pub(crate) struct CutPairs {
    since: Map<(NodeId, NodeId), Moment>,
    /// When each was last known to be cut for longer than the [`PATIENCE`].
    known: Map<(NodeId, NodeId), Moment>,
}

impl CutPairs {
    fn note(&mut self, now: Moment, pairs: BTreeSet<(NodeId, NodeId)>, nodes: usize) {
        let are_few = pairs.len() <= PAIRS_MAX + nodes / NODES_FOR_A_PAIR;
        let since = |pair| (pair, self.since.get(&pair).copied().unwrap_or(now));
        self.since = pairs.into_iter().filter(|_| are_few).map(since).collect();
        self.known.retain(|_, at| now - *at < MEMORY);
        let lasting = self.since.iter().filter(|(_, since)| now - **since >= PATIENCE);
        self.known.extend(lasting.map(|(pair, _)| (*pair, now)));
    }

    /// Whether the node is a source that has to give way for some group.
    pub(crate) fn has_source(&self, node: NodeId) -> bool {
        self.since.keys().any(|pair| pair.0 == node.disk() && self.known.contains_key(pair))
    }

    /// The nodes that have lately failed to reach `joiner`.
    pub(crate) fn cut_from(&self, joiner: NodeId) -> impl Iterator<Item = NodeId> {
        self.known.keys().filter(move |pair| pair.1 == joiner.disk()).map(|pair| pair.0)
    }
}

impl State {
    /// It must be called regularly.
    pub(crate) fn review_cut_pairs(&mut self) {
        let pairs = self.wanted.groups().flat_map(|group| self.cut_copies(group));
        let pairs = pairs.map(|(source, joiner)| (source.disk(), joiner.disk())).collect();
        self.cut_pairs.note(self.now, pairs, self.fleet.nodes().len());
    }

    /// The copy that `source` has been keeping out for too long, if any.
    pub(crate) fn kept_out_by(&self, group: &Group, source: NodeId) -> Option<NodeId> {
        let pairs = Some(group).filter(|_| self.cut_pairs.has_source(source));
        let mut pairs = pairs.into_iter().flat_map(|group| self.cut_copies(group));
        let is_known = |joiner| self.cut_pairs.cut_from(joiner).any(|it| it == source.disk());
        pairs.find(|it| it.0.shares_disk_with(source) && is_known(it.1)).map(|it| it.1)
    }

    /// Each source that does not reach the other site's only copy of its shard, with that copy.
    fn cut_copies(&self, group: &Group) -> Vec<(NodeId, NodeId)> {
        let config = self.config(group.id).filter(|_| group.options.copies_per_site == 1);
        let Some(config) = config.filter(|it| !it.exposed.is_empty()) else { return Vec::new() };
        let reaches_other_site = |copy: Placement| {
            let metrics = self.metrics.of(Peer::Node(copy.node.disk()));
            self.reports.hears(copy.node, self.now)
                && metrics.is_some_and(|it| it.latest.nodes[copy.site.other().index()].up > 0)
        };
        let pair = |joiner: &Placement| {
            let is_out = config.site_leader(joiner.shard, joiner.site).is_none();
            let node = config.source_of(*joiner).filter(|_| is_out)?;
            let source = Placement { node, site: joiner.site.other(), ..*joiner };
            let is_cut = reaches_other_site(source)
                && reaches_other_site(*joiner)
                && GroupHealth::of(self, group).is_cut_off(joiner.node);
            is_cut.then_some((node, joiner.node))
        };
        group.placements.iter().filter_map(pair).collect()
    }
}

#[test]
fn a_source_gives_way_only_if_its_pair_stays_cut_and_few_others_are() {
    let gives_way = |steps: &[(u64, u64)]| {
        let mut cut_pairs = CutPairs::default();
        for &(second, pairs) in steps {
            let pairs = (0..pairs).map(|it| (NodeId(it), NodeId(100 + it))).collect();
            cut_pairs.note(Duration::from_secs(second), pairs, 20);
        }
        (cut_pairs.has_source(NodeId(0)), cut_pairs.cut_from(NodeId(100)).count())
    };
    assert_eq!(gives_way(&[(0, 1), (14, 1)]), (false, 0));
    assert_eq!(gives_way(&[(0, 1), (15, 1)]), (true, 1));
    assert_eq!(gives_way(&[(0, 1), (5, 0), (15, 1)]), (false, 0));
    assert_eq!(gives_way(&[(0, 10), (15, 10), (16, 1)]), (false, 0));
    assert_eq!(gives_way(&[(0, 1), (15, 1), (16, 0)]), (false, 1));
}
