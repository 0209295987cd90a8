//! The sequence of a group's active configurations, as nodes and witnesses reported them.

use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{NodeId, Site};
use twinsite_protocol::types::layout::Layout;

use crate::event_queue::Time;

pub(crate) struct Membership {
    /// Oldest first, and never empty.
    pub(crate) configs: Vec<ActiveConfig>,
}

pub(crate) struct ActiveConfig {
    /// When anybody first reported it.
    pub(crate) since: Time,
    pub(crate) config: Config,
}

impl Membership {
    pub(crate) fn new(layout: &Layout) -> Membership {
        Membership {
            configs: vec![ActiveConfig { since: Time::ZERO, config: Config::first(layout) }],
        }
    }

    pub(crate) fn newest(&self) -> &Config {
        &self.configs[self.configs.len() - 1].config
    }

    /// The configurations that were active at some moment since `time`.
    pub(crate) fn since(&self, time: Time) -> impl Iterator<Item = &Config> {
        let first = self.configs.iter().rposition(|active| active.since <= time).unwrap_or(0);
        self.configs[first..].iter().map(|active| &active.config)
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

    /// Returns when the group's current timeline began: at its last promotion, or else at time
    /// zero.
    pub(crate) fn timeline_began(&self) -> Time {
        self.unbroken_since(|config| config.id.timeline == self.newest().id.timeline)
            .unwrap_or_default()
    }

    /// Returns the time since when `holds` has been true of every configuration, or `None` if it is
    /// false of the newest.
    pub(crate) fn unbroken_since(&self, holds: impl Fn(&Config) -> bool) -> Option<Time> {
        let latest = self.configs.iter().rev().take_while(|active| holds(&active.config));
        latest.last().map(|active| active.since)
    }
}
