//! What a witness keeps on disk about one group. All of it is a lower bound.

use serde::{Deserialize, Serialize};

use crate::config::{Config, Reach};
use crate::ids::{NodeId, ShardIndex};
use crate::log::Index;
use crate::membership::Case;
use crate::message::Progress;
use crate::status::Exposure;
use crate::tables::FewMap;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Docket {
    in_force: Config,
    /// Whether this witness has decided for the group, or has only been told about it.
    familiar: bool,
    shards: FewMap<ShardIndex, ShardProgress, 1>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct ShardProgress {
    committed: Option<Index>,
    at_risk: Exposure,
}

impl ShardProgress {
    fn raise(&mut self, committed: Option<Index>, at_risk: Exposure) {
        self.committed = self.committed.max(committed);
        self.at_risk.writes = self.at_risk.writes.max(at_risk.writes);
        self.at_risk.bytes = self.at_risk.bytes.max(at_risk.bytes);
    }
}

impl Docket {
    /// What the disk should hold before any ruling on `case` goes out, if that is not `old`.
    pub(super) fn updated(old: Option<&Docket>, case: &Case) -> Option<Docket> {
        let (in_force, familiar) = (case.in_force()?, case.to_remember().is_some());
        if old.is_some_and(|old| (old.in_force.id, old.familiar) == (in_force.id, familiar)) {
            return None;
        }
        let mut docket = Docket { in_force: in_force.clone(), familiar, shards: FewMap::default() };
        old.into_iter().for_each(|old| docket.inherit(old));
        Some(docket)
    }

    pub(super) fn reopen(&self) -> Case {
        let reopen = if self.familiar { Case::remembered } else { Case::overheard };
        reopen(self.in_force.clone())
    }

    pub fn in_force(&self) -> &Config {
        &self.in_force
    }

    /// Takes over as much of an older docket's progress as still holds.
    pub(super) fn inherit(&mut self, older: &Docket) {
        for (shard, old) in
            older.shards.iter().filter(|_| older.in_force.id.era == self.in_force.id.era)
        {
            let exposed = self.in_force.continues_exposure_of(&older.in_force, shard);
            let at_risk = if exposed { old.at_risk } else { Exposure::default() };
            self.shards.get_or_insert_with(shard, Default::default).raise(old.committed, at_risk);
        }
    }

    /// Takes a member's word on its shard's progress, and says whether it counted.
    pub(super) fn note(&mut self, node: NodeId, progress: Progress) -> bool {
        let current = progress.config == self.in_force.id && self.in_force.has(node);
        let Some(shard) = self.shard_of(node).filter(|_| current) else { return false };
        self.shards
            .get_or_insert_with(shard, Default::default)
            .raise(progress.committed, progress.at_risk);
        true
    }

    /// How far the log of `node` must reach if its disk has not been rolled back.
    pub fn voucher(&self, node: NodeId) -> Option<Index> {
        let progress = self.shard_of(node).and_then(|shard| self.shards.get(shard));
        progress?.committed
    }

    pub(super) fn reach(&self, node: NodeId) -> Option<Reach> {
        Some(Reach { era: self.in_force.id.era, index: self.voucher(node)? })
    }

    pub(super) fn at_risk(&self) -> Exposure {
        self.shards.values().fold(Exposure::default(), |sum, shard| Exposure {
            writes: sum.writes.saturating_add(shard.at_risk.writes),
            bytes: sum.bytes.saturating_add(shard.at_risk.bytes),
        })
    }

    fn shard_of(&self, node: NodeId) -> Option<ShardIndex> {
        self.in_force.seats().find(|seat| seat.node == node).map(|seat| seat.shard)
    }
}
