//! The configurations that one group has had active, as nodes and witnesses reported them.

use std::collections::BTreeMap;

use twinsite_protocol::types::config::{Config, ConfigId};
use twinsite_protocol::types::ids::{NodeId, ShardIndex, Site};
use twinsite_protocol::types::layout::Layout;

use crate::agenda::Time;

#[derive(Clone)]
pub(crate) struct Membership {
    /// Oldest first, and never empty.
    pub(crate) reigns: Vec<Reign>,
    /// When a member of each shard first came under each configuration.
    pub(crate) entered: BTreeMap<(ShardIndex, ConfigId), Time>,
}

#[derive(Clone)]
pub(crate) struct Reign {
    /// When anybody first reported it.
    pub(crate) since: Time,
    pub(crate) config: Config,
}

/// Whether the members of `shard` may go on under `old` while `new` is active. That takes both sites in every
/// shard, before and after the change, and three members in common if the shard could omit one.
pub(crate) fn may_be_set_aside(old: &Config, new: &Config, shard: ShardIndex) -> bool {
    let kept = old.members_of(shard).filter(|it| new.has(it.node)).count();
    old.id.timeline == new.id.timeline
        && old.exposed.is_empty()
        && new.exposed.is_empty()
        && (kept >= 3 || !old.has_two_a_site(shard))
}

impl Membership {
    pub(crate) fn new(layout: &Layout) -> Membership {
        let reigns = vec![Reign { since: Time::ZERO, config: Config::first(layout) }];
        Membership { reigns, entered: BTreeMap::new() }
    }

    pub(crate) fn newest(&self) -> &Config {
        &self.reigns[self.reigns.len() - 1].config
    }

    /// The configurations that were active at some moment since `time`.
    pub(crate) fn since(&self, time: Time) -> impl Iterator<Item = &Config> {
        let first = self.reigns.iter().rposition(|reign| reign.since <= time).unwrap_or(0);
        self.reigns[first..].iter().map(|reign| &reign.config)
    }

    /// Whether `node` could still be in the view of `shard` at `time`, because its members had set aside the
    /// change that removes it.
    pub(crate) fn may_have_kept(&self, node: NodeId, shard: ShardIndex, time: Time) -> bool {
        self.reigns.windows(2).any(|pair| {
            let (old, new) = (&pair[0].config, &pair[1].config);
            let mut later =
                self.entered.iter().filter(|((it, id), _)| *it == shard && *id > old.id);
            old.members_of(shard).any(|it| it.node == node)
                && may_be_set_aside(old, new, shard)
                && later.all(|(_, entered)| *entered > time)
        })
    }

    /// This history without the promotions at its end that `promoted` has overtaken. No member has come
    /// under such a promotion, and each of its shards has a member that has accepted `promoted` instead.
    /// So nothing was served under it.
    pub(crate) fn without_overtaken(&self, promoted: &Config) -> Membership {
        let is_overtaken = |config: &Config| {
            let has_turned = |shard| config.members_of(shard).any(|it| promoted.has(it.node));
            self.entered.keys().all(|(_, id)| *id != config.id)
                && config.members.iter().all(|it| has_turned(it.shard))
        };
        let mut rest = self.clone();
        while let [.., before, last] = &rest.reigns[..]
            && last.config.id.timeline != before.config.id.timeline
            && is_overtaken(&last.config)
        {
            rest.reigns.pop();
        }
        rest
    }

    /// Since when a site has had no members, if it has none now.
    pub(crate) fn out_since(&self, site: Site) -> Option<Time> {
        self.unbroken_since(|config| !config.has_site(site))
    }

    /// Since when a node has been a member, if it is one now.
    pub(crate) fn member_since(&self, node: NodeId) -> Option<Time> {
        self.unbroken_since(|config| config.has(node))
    }

    /// Since when a node has been no member, if it is none now.
    pub(crate) fn absent_since(&self, node: NodeId) -> Option<Time> {
        self.unbroken_since(|config| !config.has(node))
    }

    /// When the group last began a new history: at its founding, or at a promotion.
    pub(crate) fn timeline_began(&self) -> Time {
        self.unbroken_since(|config| config.id.timeline == self.newest().id.timeline)
            .unwrap_or_default()
    }

    /// Since when every configuration has been one that `holds`, if the newest is.
    pub(crate) fn unbroken_since(&self, holds: impl Fn(&Config) -> bool) -> Option<Time> {
        let latest = self.reigns.iter().rev().take_while(|reign| holds(&reign.config));
        latest.last().map(|reign| reign.since)
    }
}
