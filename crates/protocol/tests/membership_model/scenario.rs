//! What is explored: a group, where it starts, and how much may happen to it.

use twinsite_protocol::config::ProposerId;
use twinsite_protocol::ids::{NodeId, ShardIndex, Site, WitnessId};
use twinsite_protocol::layout::Seat;
use twinsite_protocol::sabotage::Bug;

use crate::script::Script;

pub(crate) const NODES_MAX: usize = 8;
pub(crate) const PROPOSERS_MAX: usize = 4;

/// Overrides some of a scenario's bounds, as in `MODEL_BOUNDS="terms=3 delays=1"`.
const OVERRIDES: &str = "MODEL_BOUNDS";

#[derive(Clone, Copy, Debug)]
pub(crate) struct Scenario {
    /// The site of each node of a shard. The group prefers site a.
    pub(crate) sites: &'static [Site],
    pub(crate) shards: u8,
    pub(crate) witnesses: u8,
    /// The nodes that may act as the proposer.
    pub(crate) proposing_members: &'static [u32],
    /// If given, each pair is a node and a set that it may suspect, with a bit for each node. A node
    /// that is not listed suspects nobody. Otherwise anybody may suspect anybody.
    pub(crate) suspicions: Option<&'static [(u32, u8)]>,
    /// The nodes that may restart or be backed up, with a bit for each.
    pub(crate) failing: u8,
    /// Whether the witness's commit watermark is so far behind that every log meets it. That allows
    /// whatever a smaller lag would.
    pub(crate) watermark_lags: bool,
    pub(crate) start: Start,
    pub(crate) bounds: Bounds,
    /// Whether a node keeps its disk while it is, or may be about to be, the only member, and is
    /// never rolled back to such a time.
    pub(crate) spares_lone_member: bool,
    /// Whether the search goes on past a fork, to see what harm comes of it.
    pub(crate) overlooks_forks: bool,
    pub(crate) flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Start {
    /// Nobody has spoken to anybody.
    Founded,
    /// All are trusted members, sworn to the first witness.
    Serving,
    /// After that the last so many nodes have been removed. This took a poll and a grant.
    Without(usize),
    /// All are serving, and then the script runs. It spends nothing of the budget.
    After(fn(&mut Script)),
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
    /// If given, a node answers every ruling in the same step, except for this many.
    pub(crate) unanswered: Option<u8>,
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
    /// A bug that is planted in the real code. The others are in the model's node.
    Planted(Bug),
    FollowOlderTerm,
    ServeAfterAdopting,
    AdmitAfterThaw,
    ServeUnconfirmed,
    TrustOwnDisk,
    /// The model's counterpart of [`Bug::TrustLoneDisk`].
    TrustLoneDisk,
}

impl Scenario {
    pub(crate) fn new(sites: &'static [Site], witnesses: u8, start: Start, bounds: &str) -> Self {
        let bounds = Bounds::default().with(bounds);
        Scenario {
            sites,
            shards: 1,
            witnesses,
            proposing_members: &[],
            suspicions: None,
            failing: u8::MAX,
            watermark_lags: false,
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
        let shard =
            |shard: u8| self.sites.iter().map(move |site| (ShardIndex(shard.into()), *site));
        let places = (0..self.shards).flat_map(shard).zip((0..).map(NodeId));
        places.map(|((shard, site), node)| Seat { shard, site, node }).collect()
    }

    pub(crate) fn proposers(&self) -> Vec<ProposerId> {
        let witnesses = (0..self.witnesses).map(WitnessId).map(ProposerId::Witness);
        let members = self.proposing_members.iter().map(|node| ProposerId::Member(NodeId(*node)));
        witnesses.chain(members).collect()
    }

    /// Runs `work` on a thread of its own, to which the interned values and any planted bug belong.
    pub(crate) fn run<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        let planted = || {
            #[cfg(debug_assertions)]
            if let Some(Flaw::Planted(bug)) = self.flaw {
                twinsite_protocol::sabotage::plant(Some(bug));
            }
            work()
        };
        std::thread::scope(|scope| scope.spawn(planted).join().expect("the model panicked"))
    }
}

impl Bounds {
    pub(crate) fn with(mut self, settings: &str) -> Bounds {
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
            "unanswered" => self.budget.unanswered.insert(0),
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
