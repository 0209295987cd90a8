//! What is explored: a group, where it starts, and how much may happen to it.

use twinsite_protocol::ids::{NodeId, ShardIndex, Site};
use twinsite_protocol::layout::Seat;

pub(crate) const NODES_MAX: usize = 3;

/// Overrides some of a scenario's bounds, as in `MODEL_BOUNDS="terms=3 delays=1"`.
const OVERRIDES: &str = "MODEL_BOUNDS";

#[derive(Clone, Copy, Debug)]
pub(crate) struct Scenario {
    /// The site of each node. The group has one shard, and prefers site a.
    pub(crate) sites: &'static [Site],
    pub(crate) witnesses: u8,
    pub(crate) start: Start,
    pub(crate) bounds: Bounds,
    /// Whether a node keeps its disk while it is, or may be about to be, the only member, and is
    /// never rolled back to such a time.
    pub(crate) spares_lone_member: bool,
    /// Whether the search goes on past a fork, to see what harm comes of it.
    pub(crate) overlooks_forks: bool,
    pub(crate) flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Start {
    /// Nobody has spoken to anybody.
    Founded,
    /// All are trusted members, sworn to the first witness.
    Serving,
    /// After that the last so many nodes have been removed. This took a poll and a grant.
    Without(usize),
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Bounds {
    /// The highest counter of a term.
    pub(crate) terms: u8,
    /// In each term.
    pub(crate) polls: u8,
    /// In each term.
    pub(crate) grants: u8,
    pub(crate) budget: Budget,
}

/// How often each thing may still happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Budget {
    pub(crate) seals: u8,
    /// Reports and rulings that are overtaken by events, and reports that are heard in a batch.
    pub(crate) delays: u8,
    /// Connections that close between a running node and a running witness.
    pub(crate) cuts: u8,
    /// With the witness's own disk.
    pub(crate) reboots: u8,
    /// Restarts of a witness with its own disk, any older one, or none.
    pub(crate) amnesias: u8,
    /// Of a node, with its own disk.
    pub(crate) restarts: u8,
    pub(crate) departures: u8,
    pub(crate) wipes: u8,
    pub(crate) rollbacks: u8,
}

/// A rule that is dropped, to show that it is needed and that the checks notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Flaw {
    /// The one that is planted in the real code. The others are in the model's node.
    #[cfg(debug_assertions)]
    SkipOaths,
    FollowOlderTerm,
    ServeAfterAdopting,
    AdmitAfterThaw,
    ServeUnconfirmed,
    TrustOwnDisk,
}

impl Scenario {
    pub(crate) fn new(sites: &'static [Site], witnesses: u8, start: Start, bounds: &str) -> Self {
        let bounds = Bounds::default().with(bounds);
        Scenario {
            sites,
            witnesses,
            start,
            bounds,
            spares_lone_member: false,
            overlooks_forks: false,
            flaw: None,
        }
    }

    pub(crate) fn overridden(self) -> Scenario {
        Scenario { bounds: self.bounds.with(&std::env::var(OVERRIDES).unwrap_or_default()), ..self }
    }

    pub(crate) fn seats(&self) -> Vec<Seat> {
        let seat = |(site, node): (&Site, _)| Seat { shard: ShardIndex(0), site: *site, node };
        self.sites.iter().zip((0..).map(NodeId)).map(seat).collect()
    }
}

impl Bounds {
    fn with(mut self, settings: &str) -> Bounds {
        for setting in settings.split_whitespace() {
            let (name, value) = setting.split_once('=').expect("a bound is written name=number");
            *self.named(name) = value.parse().expect("a bound is a small number");
        }
        self
    }

    fn named(&mut self, name: &str) -> &mut u8 {
        match name {
            "terms" => &mut self.terms,
            "polls" => &mut self.polls,
            "grants" => &mut self.grants,
            "seals" => &mut self.budget.seals,
            "delays" => &mut self.budget.delays,
            "cuts" => &mut self.budget.cuts,
            "reboots" => &mut self.budget.reboots,
            "amnesias" => &mut self.budget.amnesias,
            "restarts" => &mut self.budget.restarts,
            "departures" => &mut self.budget.departures,
            "wipes" => &mut self.budget.wipes,
            "rollbacks" => &mut self.budget.rollbacks,
            _ => panic!("there is no bound called {name}"),
        }
    }
}
