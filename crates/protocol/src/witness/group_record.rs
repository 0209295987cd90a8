//! What a witness keeps on disk about one group. The disk may be old, so all of it is a lower
//! bound.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::runs::SavedRuns;
use crate::membership::Proposer;
use crate::types::claim::{Claim, Claims};
use crate::types::config::{Config, ConfigId, LogPoint, TailLimit, Timeline};
use crate::types::ids::{GroupId, GroupKey, NodeId, ShardIndex};
use crate::types::layout::Placement;
use crate::types::position::{Index, Position, View};
use crate::types::status::Exposure;
use crate::types::validate::Validate;
use crate::util::since_20;
use crate::util::tables::{SmallMap, SmallVec};
use crate::wire::message::{Progress, Raise, Watermark, WatermarkRequest};

/// A witness's durable record of one group: the active configuration and each shard's progress.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupRecord {
    pub(super) key: GroupKey,
    active_config: Config,
    /// Whether this witness has decided for the group, or has only been told about it.
    has_decided: bool,
    shards: SmallMap<ShardIndex, ShardProgress, 1>,
    /// At most one for each absent copy.
    tail_limits: Vec<TailLimit>,
    #[serde(default, with = "since_20")]
    pub(super) runs: SavedRuns,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct ShardProgress {
    committed: Option<Index>,
    /// The furthest position that a survivor has asked to have saved.
    position: Option<Position>,
    /// Each stale copy that may have saved a later position, with the member that may have asked it to.
    recorders: SmallVec<(NodeId, NodeId), 1>,
    /// The newest layout under which a member has listed those.
    layout_revision: u64,
    claims: Claims,
    at_risk: Exposure,
}

impl ShardProgress {
    fn raise(&mut self, committed: Option<Index>, at_risk: Exposure) {
        self.committed = self.committed.max(committed);
        self.at_risk.writes = self.at_risk.writes.max(at_risk.writes);
        self.at_risk.bytes = self.at_risk.bytes.max(at_risk.bytes);
    }

    fn raise_to(&mut self, position: Position, at_risk: Exposure) {
        self.raise(Some(position.index), at_risk);
        self.position = self.position.into_iter().chain([position]).max_by_key(|it| it.index);
    }
}

/// What a witness has its disk do to a group's record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecordChange {
    Put(Box<GroupRecord>),
    Remove,
    /// A member's new position and count, when the rest of the record is as it was last saved.
    Raise(NodeId, Position, Exposure),
    Shard(Box<ShardRecord>),
}

/// All that a [`GroupRecord`] has about one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardRecord {
    shard: ShardIndex,
    progress: Option<ShardProgress>,
    tail_limits: SmallVec<TailLimit>,
}

impl RecordChange {
    pub(super) fn put(record: &GroupRecord) -> RecordChange {
        RecordChange::Put(Box::new(record.clone()))
    }

    pub(super) fn shard(record: &GroupRecord, shard: ShardIndex) -> RecordChange {
        let limits = record.tail_limits.iter().filter(|it| record.shard_of(it.node) == Some(shard));
        let (progress, tail_limits) =
            (record.shards.get(shard).cloned(), limits.copied().collect());
        RecordChange::Shard(Box::new(ShardRecord { shard, progress, tail_limits }))
    }

    pub fn apply(self, group: GroupId, records: &mut BTreeMap<GroupId, GroupRecord>) {
        match self {
            RecordChange::Put(record) => _ = records.insert(group, *record),
            RecordChange::Remove => _ = records.remove(&group),
            RecordChange::Shard(part) => {
                let Some(record) = records.get_mut(&group) else { return };
                let ShardRecord { shard, progress, tail_limits } = *part;
                progress.into_iter().for_each(|it| record.shards.insert(shard, it));
                tail_limits.into_iter().for_each(|it| record.note_tail_limit(it));
            }
            RecordChange::Raise(node, position, at_risk) => {
                if let Some(record) = records.get_mut(&group)
                    && let Some(shard) = record.shard_of(node)
                {
                    let progress = record.shards.get_or_insert_with(shard, Default::default);
                    progress.raise_to(position, at_risk);
                }
            }
        }
    }
}

/// What a member's request can change, apart from the position and the count.
#[derive(Default, PartialEq, Eq)]
pub(super) struct Terms {
    claim: Option<Claim>,
    recorders: SmallVec<(NodeId, NodeId), 1>,
    layout_revision: u64,
}

impl Terms {
    /// Whether the claim has changed to one that must be durable before it is answered.
    pub(super) fn supersedes(&self, before: &Terms) -> bool {
        self.claim != before.claim && self.claim.is_some_and(Claim::supersedes_others)
    }
}

impl GroupRecord {
    /// The record that must be durable before any announcement from `proposer` goes out, or `None`
    /// if `old` will do.
    pub(super) fn updated(
        old: Option<&GroupRecord>,
        key: GroupKey,
        proposer: &Proposer,
    ) -> Option<GroupRecord> {
        let (active_config, has_decided) =
            (proposer.active_config()?, proposer.to_remember().is_some());
        if old.is_some_and(|old| {
            (old.active_config.id, old.has_decided) == (active_config.id, has_decided)
        }) {
            return None;
        }
        let mut group_record = GroupRecord {
            key,
            active_config: active_config.clone(),
            has_decided,
            shards: SmallMap::default(),
            tail_limits: Vec::new(),
            runs: old.map(|it| it.runs.clone()).unwrap_or_default(),
        };
        old.into_iter().for_each(|old| group_record.inherit(old));
        // Another shard may acknowledge writes before this one's members have sent their own limits.
        for &Placement { node, shard, .. } in &active_config.absent {
            if let Some(Position { view, index }) = proposer.final_log_end(shard)
                && let view = (View { number: view.number + 1, ..View::default() })
                && group_record.tail_limit(node).is_none()
                && view.validate().is_ok()
            {
                let timeline = active_config.id.timeline;
                group_record.tail_limits.push(TailLimit { node, timeline, view, index });
            }
        }
        Some(group_record)
    }

    pub(super) fn reopen(&self) -> Proposer {
        let reopen = if self.has_decided { Proposer::restored } else { Proposer::learned };
        reopen(self.active_config.clone())
    }

    pub fn active_config(&self) -> &Config {
        &self.active_config
    }

    /// Takes over as much of an older group record's progress as still holds.
    pub(super) fn inherit(&mut self, older: &GroupRecord) {
        self.add_missing_tail_limits(&older.tail_limits);
        for (shard, old) in older
            .shards
            .iter()
            .filter(|_| older.active_config.id.timeline == self.active_config.id.timeline)
        {
            let exposed = self.active_config.continues_exposure_of(&older.active_config, shard);
            let at_risk = if exposed { old.at_risk } else { Exposure::default() };
            let progress = self.shards.get_or_insert_with(shard, Default::default);
            progress.raise(old.committed, at_risk);
            for (node, claim) in old.claims.iter().filter(|(it, _)| self.active_config.has(*it)) {
                progress.claims.insert(node, claim);
            }
            if exposed && progress.position.is_none() {
                (progress.position, progress.recorders) = (old.position, old.recorders.clone());
                progress.layout_revision = old.layout_revision;
            }
        }
    }

    /// Records a member's report of its shard's progress, and returns the shard. It is ignored unless it
    /// is of the active configuration. A stale copy that is a recorder is believed about the count.
    pub(super) fn note(&mut self, node: NodeId, progress: Progress) -> Option<ShardIndex> {
        let lists = |shard: &ShardProgress| shard.recorders.iter().any(|(copy, _)| *copy == node);
        let (shard, committed) = match self.active_config.has(node) {
            true => (self.shard_of(node), progress.committed),
            false => (self.shards.iter().find(|(_, it)| lists(it)).map(|(shard, _)| shard), None),
        };
        let current = progress.config == self.active_config.id;
        let shard = shard.filter(|_| current)?;
        self.shards.get_or_insert_with(shard, Default::default).raise(committed, progress.at_risk);
        Some(shard)
    }

    /// Carries out a member's request in memory. Its answer may go out once this record is durable.
    pub(super) fn answer(&mut self, node: NodeId, request: &WatermarkRequest) -> Watermark {
        let WatermarkRequest { id: _, config, claim, ref raise } = *request;
        let active_config = &self.active_config;
        let nothing = Watermark { knows_group: true, ..Watermark::empty_for(request) };
        if active_config.id > config {
            return Watermark { newer: Some(active_config.clone()), ..nothing };
        }
        let is_related = active_config.id.timeline == config.timeline;
        let Some(shard) = self.shard_of(node).filter(|_| is_related) else {
            return nothing;
        };
        let progress = self.shards.get_or_insert_with(shard, Default::default);
        if let Some(claim) = claim {
            if let rival @ Some(_) = progress.claims.rival_of(node, claim) {
                return Watermark { rival, ..Watermark::empty_for(request) };
            }
            progress.claims.insert(node, claim);
        }
        let raise =
            raise.as_ref().filter(|_| active_config.id == config && active_config.has(node));
        let is_raised = raise.is_some();
        if let Some(&Raise { position, ref recorders, layout_revision, at_risk }) = raise {
            progress.layout_revision = progress.layout_revision.max(layout_revision);
            progress.raise_to(position, at_risk);
            // The position covers whatever a former member has committed.
            progress.recorders.retain(|(_, member)| *member != node && active_config.has(*member));
            progress.recorders.extend(recorders.iter().map(|copy| (*copy, node)));
            progress.recorders.sort();
        }
        let mut recorders: SmallVec<_> = progress.recorders.iter().map(|(copy, _)| *copy).collect();
        recorders.sort();
        recorders.dedup();
        let ShardProgress { committed: index, position, layout_revision, .. } = *progress;
        Watermark { is_raised, index, position, recorders, layout_revision, ..nothing }
    }

    pub(super) fn terms_of(&self, node: NodeId) -> Terms {
        let progress = self.shard_of(node).and_then(|shard| self.shards.get(shard));
        progress.map_or_else(Terms::default, |it| Terms {
            claim: it.claims.get(node),
            recorders: it.recorders.clone(),
            layout_revision: it.layout_revision,
        })
    }

    /// Records a member's limits for its shard, and returns the shard. They are ignored unless they are of the
    /// active configuration.
    pub(super) fn note_tail_limits(
        &mut self,
        node: NodeId,
        config: ConfigId,
        limits: &[TailLimit],
    ) -> Option<ShardIndex> {
        let is_current = config == self.active_config.id && self.active_config.has(node);
        for limit in limits {
            if is_current && self.shard_of(limit.node) == self.shard_of(node) {
                self.note_tail_limit(*limit);
            }
        }
        self.shard_of(node).filter(|_| is_current)
    }

    pub(super) fn add_missing_tail_limits(&mut self, limits: &[TailLimit]) {
        for limit in limits {
            if self.tail_limit(limit.node).is_none() {
                self.note_tail_limit(*limit);
            }
        }
    }

    fn note_tail_limit(&mut self, limit: TailLimit) {
        if self.active_config.absent.iter().any(|placement| placement.node == limit.node) {
            self.tail_limits.retain(|it| it.node != limit.node);
            self.tail_limits.push(limit);
        }
    }

    pub fn tail_limits(&self) -> &[TailLimit] {
        &self.tail_limits
    }

    fn tail_limit(&self, node: NodeId) -> Option<TailLimit> {
        self.tail_limits.iter().find(|it| it.node == node).copied()
    }

    /// The limit to announce to `node`. The members may have set aside the removal of a copy that left before
    /// its site, and then committed beyond the end that they had reported. Such a copy is given its limit only
    /// when it is promoted, as an image that lacks the writes from after its removal was proposed.
    pub(super) fn tail_limit_for(
        &self,
        node: NodeId,
        proposal: Option<&Config>,
    ) -> Option<TailLimit> {
        let is_promoted = proposal
            .is_some_and(|it| it.has(node) && it.id.timeline != self.active_config.id.timeline);
        self.tail_limit(node).filter(|_| is_promoted || self.active_config.falls_back_on(node))
    }

    /// How far the log of `node` must reach if its disk has not been rolled back.
    pub fn watermark(&self, node: NodeId) -> Option<Index> {
        let progress = self.shard_of(node).and_then(|shard| self.shards.get(shard));
        progress?.committed
    }

    pub(super) fn log_point(&self, node: NodeId) -> Option<LogPoint> {
        Some(LogPoint { timeline: self.active_config.id.timeline, index: self.watermark(node)? })
    }

    pub(super) fn exposed_watermarks(&self) -> Vec<(ShardIndex, Index)> {
        let shards = self.active_config.exposed.iter().map(|it| it.shard);
        shards.filter_map(|shard| Some((shard, self.shards.get(shard)?.committed?))).collect()
    }

    /// Takes in watermarks that a witness once had in `timeline`.
    pub(super) fn recall(&mut self, timeline: Timeline, watermarks: &[(ShardIndex, Index)]) {
        for (shard, index) in watermarks {
            if timeline == self.active_config.id.timeline && self.active_config.has_shard(*shard) {
                let progress = self.shards.get_or_insert_with(*shard, Default::default);
                progress.raise(Some(*index), Exposure::default());
            }
        }
    }

    pub(super) fn at_risk(&self) -> Exposure {
        self.shards.values().fold(Exposure::default(), |sum, shard| Exposure {
            writes: sum.writes.saturating_add(shard.at_risk.writes),
            bytes: sum.bytes.saturating_add(shard.at_risk.bytes),
        })
    }

    pub(super) fn shard_of(&self, node: NodeId) -> Option<ShardIndex> {
        self.active_config
            .placements()
            .find(|placement| placement.node == node)
            .map(|placement| placement.shard)
    }
}
