//! What a witness keeps on disk about one group. All of it is a lower bound.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::config::Config;
use crate::ids::{NodeId, ShardIndex};
use crate::log::Index;
use crate::membership::Case;
use crate::message::Progress;
use crate::status::Exposure;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Docket {
    in_force: Config,
    /// Whether this witness has decided for the group, or has only been told about it.
    familiar: bool,
    shards: BTreeMap<ShardIndex, Reached>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Reached {
    committed: Index,
    at_risk: Exposure,
}

impl Docket {
    /// What the disk should hold before any ruling on `case` goes out, if that is not `old`.
    pub(super) fn updated(old: Option<&Docket>, case: &Case) -> Option<Docket> {
        let (in_force, familiar) = (case.in_force()?, case.to_remember().is_some());
        match old {
            Some(old) if (old.in_force.id, old.familiar) == (in_force.id, familiar) => None,
            Some(old) => Some(Docket { familiar, ..old.under(in_force) }),
            None => Some(Docket { in_force: in_force.clone(), familiar, shards: BTreeMap::new() }),
        }
    }

    pub(super) fn reopen(&self) -> Case {
        let reopen = if self.familiar { Case::remembered } else { Case::overheard };
        reopen(self.in_force.clone())
    }

    pub fn in_force(&self) -> &Config {
        &self.in_force
    }

    fn under(&self, config: &Config) -> Docket {
        let mut next = Docket { in_force: config.clone(), ..self.clone() };
        if config.id.era != self.in_force.id.era {
            next.shards.clear();
        }
        if !config.continues_exposure_of(&self.in_force) {
            next.shards.values_mut().for_each(|shard| shard.at_risk = Exposure::default());
        }
        next
    }

    /// Takes a member's word on its shard's progress, and says whether it counted.
    pub(super) fn note(&mut self, node: NodeId, progress: Progress) -> bool {
        let current = progress.config == self.in_force.id && self.in_force.has(node);
        let Some(shard) = self.shard_of(node).filter(|_| current) else { return false };
        let reached = self.shards.entry(shard).or_default();
        reached.committed = reached.committed.max(progress.committed);
        reached.at_risk.writes = reached.at_risk.writes.max(progress.at_risk.writes);
        reached.at_risk.bytes = reached.at_risk.bytes.max(progress.at_risk.bytes);
        true
    }

    /// How far the log of `node` must reach if its disk has not been rolled back.
    pub(super) fn voucher(&self, node: NodeId) -> Option<Index> {
        let reached = self.shard_of(node).and_then(|shard| self.shards.get(&shard));
        reached.map(|reached| reached.committed)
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
