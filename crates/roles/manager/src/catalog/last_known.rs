//! The last known state of a group. It is saved in the catalog, so that `status` can show the
//! writes at risk even after the site that reported them has died (promise P2).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::config::{Config, ConfigId, Seal, TailLimit, Timeline};
use twinsite_protocol::types::ids::{NodeId, ShardIndex, Site};
use twinsite_protocol::types::position::Index;
use twinsite_protocol::types::status::{Exposure, GroupStatus, ReplicaStatus};
use twinsite_protocol::types::time::WallTime;

/// What the nodes and witnesses have reported of one group, merged over time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LastKnown {
    /// The newest configuration that any node or witness has reported.
    pub config: Config,
    /// The highest reported counts of writes at risk in the current exposure. An exposure is a
    /// period in which some shard is current at one site only.
    pub at_risk: Exposure,
    /// `at_risk`, split by the site that holds the writes. Only nodes report this split.
    #[serde(default)]
    pub at_risk_by_site: [Exposure; 2],
    /// The highest watermark that a witness has reported for each shard, in the timeline of `config`.
    /// It shows a survivor's old disk even if the witness's disk is old too.
    #[serde(default)]
    pub watermarks: Vec<(ShardIndex, Index)>,
    /// The limit that a witness last reported for each absent copy. A promotion needs it even if the
    /// members and the witness's disk are lost.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tail_limits: Vec<TailLimit>,
    /// The findings that are already in the event history, so that each is recorded once.
    #[serde(default)]
    pub findings: BTreeSet<(NodeId, Finding)>,
    /// The members that the serving copies last reported as left out. Each is already in the event
    /// history.
    #[serde(default)]
    pub omitted: BTreeSet<NodeId>,
    /// The nodes that kept diverged data when they last reported. A manager that has not heard one
    /// of them since it started has no other way to know.
    #[serde(default)]
    pub keep_diverged: BTreeSet<NodeId>,
    /// The nodes whose copies a promotion left out, and which may have yet to save their diverged
    /// data. The configuration forgets a copy that has been replaced.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub left_out: BTreeSet<NodeId>,
    /// When each copy that the configuration lists last left it. An admission forgets that, even if
    /// the copy has given up.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub departures: Vec<(NodeId, WallTime)>,
    /// Where the timeline of `config` left the one before, if a manager saw that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fork: Option<Box<Fork>>,
}

/// What a group's timeline had come to when a promotion ended it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fork {
    /// The last configuration that was known. No copy was admitted between it and the promotion.
    config: ConfigId,
    admissions: Vec<(NodeId, Seal)>,
    promoted_site: Site,
}

impl Fork {
    fn between(last: &Config, promoted: &Config) -> Option<Fork> {
        let promoted_site = promoted.sole_site()?;
        let admissions = last.admissions.to_vec();
        (last.admissions == promoted.admissions).then_some(Fork {
            config: last.id,
            admissions,
            promoted_site,
        })
    }

    pub(crate) fn admissions(&self) -> &[(NodeId, Seal)] {
        &self.admissions
    }

    /// Whether this shows what `config` inherited. It does not if an earlier promotion ended that timeline.
    pub(crate) fn can_judge(&self, config: &Config) -> bool {
        config.id.timeline >= self.config.timeline
    }

    /// Whether a copy at the promoted site has since been admitted to the timeline that was ended.
    /// A former survivor cannot do that by itself, and a copy that has the promotion would refuse.
    pub(crate) fn is_abandoned_by(&self, config: &Config) -> bool {
        let is_admitted = |node| {
            config.admission_of(node).is_some_and(|it| !self.admissions.contains(&(node, it)))
        };
        config.id > self.config
            && config.placements().any(|it| it.site == self.promoted_site && is_admitted(it.node))
    }
}

/// A problem that one copy has reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Finding {
    Unvouched,
    /// Blocks that none of the shard's copies can read.
    Lost(u64),
    /// Blocks that no member can read, while some copy is absent and may have them.
    Unreadable(u64),
    /// This variant and the next count the blocks that a scrub found in that state.
    Different(u64),
    Unrepaired(u64),
    Diverged(Timeline),
    /// The node keeps data of this image in place of which the members have only lost sectors.
    Salvaged(Timeline, Index),
}

impl Finding {
    pub(crate) fn of(copy: &ReplicaStatus) -> impl Iterator<Item = Finding> + use<> {
        let scrub = copy.scrub.and_then(|scrub| scrub.last_pass).unwrap_or_default();
        // Every member lacks the same blocks, so only the sequencer's count is used.
        let lost = if copy.scrub.is_some() { copy.lost_blocks } else { 0 };
        let is_member = |node| copy.config.as_ref().is_some_and(|config| config.has(node));
        let mut holders = copy.settings.placements.iter().chain(&copy.settings.vacating);
        let all_were_asked =
            holders.all(|it| it.shard != copy.placement.shard || is_member(it.node));
        let findings = [
            copy.unvouched.then_some(Finding::Unvouched),
            (lost > 0 && all_were_asked).then_some(Finding::Lost(lost)),
            (lost > 0 && !all_were_asked).then_some(Finding::Unreadable(lost)),
            (scrub.blocks_different > 0).then_some(Finding::Different(scrub.blocks_different)),
            (scrub.blocks_unrepaired > 0).then_some(Finding::Unrepaired(scrub.blocks_unrepaired)),
        ];
        findings.into_iter().flatten()
    }

    /// Adds another lane's finding to this one if it is of the same kind, and returns whether it is.
    pub(crate) fn absorb(&mut self, other: Finding) -> bool {
        use Finding::{Different, Lost, Unreadable, Unrepaired};
        match (self, other) {
            (Lost(sum), Lost(more))
            | (Unreadable(sum), Unreadable(more))
            | (Different(sum), Different(more))
            | (Unrepaired(sum), Unrepaired(more)) => {
                *sum = sum.saturating_add(more);
                true
            }
            (this, other) => *this == other,
        }
    }

    /// Whether the two differ at most in a count that changes with every read of a lost block.
    pub(crate) fn repeats(self, other: Finding) -> bool {
        use Finding::{Lost, Unreadable};
        self == other
            || matches!((self, other), (Lost(_), Lost(_)) | (Unreadable(_), Unreadable(_)))
    }
}

impl LastKnown {
    pub(crate) fn new(config: &Config) -> LastKnown {
        let left_out = config.removed_replicas.iter().filter(|it| it.deposed || it.passed_over);
        LastKnown {
            config: config.clone(),
            at_risk: Exposure::default(),
            at_risk_by_site: Default::default(),
            watermarks: Vec::new(),
            tail_limits: Vec::new(),
            findings: BTreeSet::new(),
            omitted: BTreeSet::new(),
            keep_diverged: BTreeSet::new(),
            left_out: left_out.map(|it| it.node).collect(),
            departures: config.removed_replicas.iter().map(|it| (it.node, it.at)).collect(),
            fork: None,
        }
    }

    pub(crate) fn see_config(&mut self, config: &Config) {
        if config.id > self.config.id {
            if !is_continued(&self.config, config) {
                (self.at_risk, self.at_risk_by_site) = Default::default();
            }
            if config.id.timeline != self.config.id.timeline {
                self.watermarks.clear();
                self.fork = Fork::between(&self.config, config).map(Box::new);
                self.left_out.extend(self.config.placements().map(|it| it.node));
                self.left_out.extend(config.absent.iter().map(|it| it.node));
                self.left_out.retain(|node| !config.has(*node));
            }
            self.tail_limits.retain(|it| is_absent(config, it.node));
            self.departures.retain(|(node, _)| config.has(*node));
            self.departures.extend(config.removed_replicas.iter().map(|it| (it.node, it.at)));
            self.config = config.clone();
        }
    }

    /// Whether this differs from `earlier` only in watermarks, and in counts of writes that were
    /// above zero already.
    pub(crate) fn only_counts_more_than(&self, earlier: &LastKnown) -> bool {
        let are_zero = |it: &LastKnown| {
            [it.at_risk, it.at_risk_by_site[0], it.at_risk_by_site[1]].map(|it| it.writes == 0)
        };
        let (at_risk, at_risk_by_site) = (self.at_risk, self.at_risk_by_site);
        let watermarks = self.watermarks.clone();
        are_zero(self) == are_zero(earlier)
            && *self == LastKnown { at_risk, at_risk_by_site, watermarks, ..earlier.clone() }
    }

    pub(crate) fn see_watermarks(&mut self, status: &GroupStatus) {
        self.raise_watermarks(status.config.id.timeline, &status.watermarks);
    }

    /// Takes in the watermarks of a backup's record, and the fork and tail limits that this one lacks.
    pub(crate) fn see_positions_of(&mut self, saved: &LastKnown) {
        if self.fork.is_none() && saved.config.id.timeline == self.config.id.timeline {
            self.fork.clone_from(&saved.fork);
        }
        self.raise_watermarks(saved.config.id.timeline, &saved.watermarks);
        for limit in saved.tail_limits.iter().filter(|_| saved.config.id == self.config.id) {
            if self.tail_limits.iter().all(|it| it.node != limit.node) {
                self.tail_limits.push(*limit);
            }
        }
    }

    fn raise_watermarks(&mut self, timeline: Timeline, watermarks: &[(ShardIndex, Index)]) {
        if timeline != self.config.id.timeline {
            return;
        }
        for &(shard, index) in watermarks.iter().filter(|it| self.config.has_shard(it.0)) {
            match self.watermarks.iter_mut().find(|(known, _)| *known == shard) {
                Some((_, known)) => *known = index.max(*known),
                None => self.watermarks.push((shard, index)),
            }
        }
    }

    pub(crate) fn see_tail_limits(&mut self, status: &GroupStatus) {
        if status.config.id != self.config.id {
            return;
        }
        for limit in status.tail_limits.iter().filter(|it| is_absent(&self.config, it.node)) {
            match self.tail_limits.iter_mut().find(|it| it.node == limit.node) {
                Some(known) => *known = *limit,
                None => self.tail_limits.push(*limit),
            }
        }
    }

    pub(crate) fn see_counts(&mut self, counts: Exposure) {
        self.at_risk = highest(self.at_risk, counts);
    }

    pub(crate) fn see_counts_by_site(&mut self, counts: [Exposure; 2]) {
        let [a, b] = [0, 1].map(|site| highest(self.at_risk_by_site[site], counts[site]));
        self.at_risk_by_site = [a, b];
        self.see_counts(Exposure {
            writes: a.writes.saturating_add(b.writes),
            bytes: a.bytes.saturating_add(b.bytes),
        });
    }

    /// Whether counts that were reported under `config` belong to the current exposure. One
    /// exposure may span several configurations.
    pub(crate) fn is_exposure_of(&self, config: &Config) -> bool {
        is_continued(config, &self.config)
    }
}

/// Whether some shard is exposed under `earlier`, and all such shards are still exposed under
/// `later`.
fn is_continued(earlier: &Config, later: &Config) -> bool {
    !earlier.exposed.is_empty() && earlier.exposed.iter().all(|it| later.exposed.contains(it))
}

fn is_absent(config: &Config, node: NodeId) -> bool {
    config.absent.iter().any(|placement| placement.node == node)
}

fn highest(one: Exposure, other: Exposure) -> Exposure {
    Exposure { writes: one.writes.max(other.writes), bytes: one.bytes.max(other.bytes) }
}
