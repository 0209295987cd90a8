//! The changes that the manager asks for while all members are healthy: moving copies, adding
//! shards and changing the preferred site. A copy that replaces another is resynced like any
//! joiner.

use serde::{Deserialize, Serialize};

use crate::types::config::Config;
use crate::types::ids::Site;
use crate::types::layout::{Layout, Placement};
use crate::types::status::Rule;
use crate::types::validate::{self, Validate, Validity};

/// The parts of a layout that affect membership.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TargetLayout {
    prefer: Site,
    placements: Vec<Placement>,
}

impl TargetLayout {
    /// What `layout` asks for, unless admissions alone can turn `config` into it.
    pub fn unmet(layout: &Layout, config: &Config) -> Option<TargetLayout> {
        let met = layout.prefer == config.prefer
            && config.members.iter().all(|placement| layout.placements.contains(placement))
            && layout.placements.iter().all(|placement| config.has_shard(placement.shard));
        (!met)
            .then(|| TargetLayout { prefer: layout.prefer, placements: layout.placements.clone() })
    }

    /// The next step from `base`, if one can be taken. `founder` says whether the copy in a
    /// placement is connected and empty.
    pub(super) fn next_step(
        &self,
        base: &Config,
        founder: impl Fn(Placement) -> bool,
    ) -> Option<(Config, Rule)> {
        let kept: Vec<_> =
            base.members.iter().copied().filter(|it| !self.spares(base, *it)).collect();
        if kept.len() < base.members.len() || self.prefer != base.prefer {
            let mut next = base.keeping(kept);
            next.prefer = self.prefer;
            next.absent.retain(|placement| {
                self.placements.contains(placement) || base.falls_back_on(placement.node)
            });
            return Some((next, Rule::Rearranged));
        }

        // An absent site could not be promoted if it lacked a shard, so shards are added only while
        // both sites are in sync.
        let new: Vec<_> =
            self.placements.iter().copied().filter(|it| !base.has_shard(it.shard)).collect();
        let twinned = |placement: &Placement| {
            new.iter().any(|it| it.shard == placement.shard && it.site != placement.site)
        };
        let ready = |placement: &Placement| {
            twinned(placement) && !base.has(placement.node) && founder(*placement)
        };
        (!new.is_empty() && base.exposed.is_empty() && new.iter().all(ready))
            .then(|| (base.keeping([&base.members[..], &new].concat()), Rule::NewShard))
    }

    /// Whether `member` can be removed: the layout no longer wants it, and all its replacements are
    /// members.
    fn spares(&self, base: &Config, member: Placement) -> bool {
        let beside = |placement: &&Placement| {
            (placement.shard, placement.site) == (member.shard, member.site)
        };
        let mut candidates = self.placements.iter().filter(beside).peekable();
        !self.placements.contains(&member)
            && candidates.peek().is_some()
            && candidates.all(|candidate| base.members.contains(candidate))
    }
}

impl Validate for TargetLayout {
    fn validate(&self) -> Validity {
        let TargetLayout { prefer: _, placements } = self;
        validate::per_copy(placements).and(validate::placements(placements.iter().copied()))
    }
}
