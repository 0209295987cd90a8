//! What is explored: a group, where it starts, and how much may happen to it.

use twinsite_protocol::mutants::Mutant;
use twinsite_protocol::types::ids::{Lane, NodeId, ShardIndex, Site};
use twinsite_protocol::types::layout::Placement;

use crate::script::Script;

pub(crate) const NODES_MAX: usize = 4;

/// A copy's place among the [placements](Scenario::placements). Only a pair of nodes has lanes.
pub(crate) fn slot(node: NodeId) -> usize {
    node.number() as usize + 2 * usize::from(node.lane().0)
}

/// Overrides some of a scenario's bounds, as in `MODEL_BOUNDS="terms=3 delays=1"`.
const OVERRIDES: &str = "MODEL_BOUNDS";

#[derive(Clone, Copy, Debug)]
pub(crate) struct Scenario {
    /// The site of each node. The group prefers site a.
    pub(crate) sites: &'static [Site],
    /// Of each node. The group has a shard for each.
    pub(crate) lanes: u8,
    pub(crate) witnesses: u8,
    pub(crate) start: Start,
    pub(crate) bounds: Bounds,
    /// Whether a node keeps its disk while it is, or may be about to be, the only member, and is
    /// never rolled back to such a time.
    pub(crate) spares_lone_member: bool,
    /// Whether the search goes on past a fork, to see what harm comes of it.
    pub(crate) overlooks_forks: bool,
    /// Whether every log meets the witness's watermark. Otherwise an informed witness's is exact.
    pub(crate) watermark_lags: bool,
    /// Whether a member lists the witnesses that it turns from, and may ask any witness what is active.
    /// Otherwise no term waits for that, which allows more than the real code does.
    pub(crate) asks_witnesses: bool,
    /// Whether writes are counted, so that a member that has restarted can offer its log to the witness.
    /// Each write then leads to a new state, so only scripts and walks can do this.
    pub(crate) counts_writes: bool,
    /// If this is `None`, the operator vouches for every witness as soon as it starts.
    pub(crate) waiting: Option<Waiting>,
    pub(crate) restriction: Option<Restriction>,
    pub(crate) flaw: Option<Flaw>,
    /// Turns off a rule that would hide the flaw, also in the run without that.
    pub(crate) also_planted: Option<Mutant>,
}

/// Which histories to include when witnesses wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Waiting {
    /// A witness may lose its disk while a member that has been removed still takes itself for trusted.
    pub(crate) loser_runs_on: bool,
    /// A member may restart on its own disk. Otherwise only a removed node does, which makes a search much smaller.
    pub(crate) members_restart: bool,
}

/// What makes a search of four nodes small enough. Each node also answers an announcement in the same step,
/// and the quorum stays as it is at the start.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Restriction {
    /// Whom each node suspects at all times, with a bit for each.
    pub(crate) suspects: [u8; NODES_MAX],
    /// The only member that the others may omit.
    pub(crate) omittable: NodeId,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Start {
    /// Nobody has spoken to anybody.
    Founded,
    /// All are trusted members, promised the first witness.
    Serving,
    /// After that the last so many nodes have been removed. This took a health check and a proposal.
    Without(usize),
    /// After `Serving`, this history has taken place.
    After(fn(&mut Script)),
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Bounds {
    /// The highest counter of a term.
    pub(crate) terms: u8,
    /// In each term.
    pub(crate) health_checks: u8,
    /// In each term.
    pub(crate) proposals: u8,
    pub(crate) budget: Budget,
}

/// How often each thing may still happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Budget {
    pub(crate) seals: u8,
    /// Reports and announcements that are overtaken by events, and reports that are heard in a batch.
    pub(crate) delays: u8,
    /// Connections that close between a running node and a running witness.
    pub(crate) cuts: u8,
    /// With the witness's own disk.
    pub(crate) reboots: u8,
    /// Restarts of a witness with its own disk, any older one, or none.
    pub(crate) amnesias: u8,
    /// Of a node, with its own disk.
    pub(crate) restarts: u8,
    pub(crate) shutdowns: u8,
    pub(crate) wipes: u8,
    pub(crate) rollbacks: u8,
}

/// A rule that is dropped, to show that it is needed and that the checks notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Flaw {
    /// One that the real code knows of. The model's node has it too, where it stands in for that code.
    Planted(Mutant),
    FollowOlderTerm,
    ServeAfterAccepting,
    AdmitAfterThaw,
    ServeUnconfirmed,
    TrustOwnDisk,
}

impl Scenario {
    pub(crate) fn new(sites: &'static [Site], witnesses: u8, start: Start, bounds: &str) -> Self {
        let bounds = Bounds::default().with(bounds);
        Scenario {
            sites,
            lanes: 1,
            witnesses,
            start,
            bounds,
            spares_lone_member: false,
            overlooks_forks: false,
            watermark_lags: false,
            asks_witnesses: false,
            counts_writes: false,
            waiting: None,
            restriction: None,
            flaw: None,
            also_planted: None,
        }
    }

    pub(crate) fn overridden(self) -> Scenario {
        Scenario { bounds: self.bounds.with(&std::env::var(OVERRIDES).unwrap_or_default()), ..self }
    }

    /// Runs `explore` on a thread of its own, to which the interned values and any planted bug belong.
    pub(crate) fn run<T: Send>(&self, explore: impl FnOnce() -> T + Send) -> T {
        let run = || {
            #[cfg(debug_assertions)]
            {
                let mut bugs = Vec::from_iter(self.also_planted);
                if let Some(Flaw::Planted(bug)) = self.flaw {
                    bugs.push(bug);
                }
                twinsite_protocol::mutants::plant_all(&bugs);
            }
            explore()
        };
        std::thread::scope(|scope| scope.spawn(run).join()).expect("the model panicked")
    }

    /// The history is safe, and gives a wrong answer if `bug` is planted.
    #[track_caller]
    pub(crate) fn is_safe_but_for(self, bug: Mutant, history: fn(&mut Script)) {
        let violation = |flaw| {
            let scenario = Scenario { flaw, start: Start::After(history), ..self };
            scenario.run(|| Script::start(&scenario).violation)
        };
        assert_eq!(violation(None), None);
        let is_caught = violation(Some(Flaw::Planted(bug))).is_some();
        assert!(is_caught || !cfg!(debug_assertions), "the history does not show {bug:?}");
    }

    pub(crate) fn placements(&self) -> Vec<Placement> {
        let of_lane = |lane: u8| {
            self.sites.iter().zip(0..).map(move |(site, number)| Placement {
                shard: ShardIndex(lane.into()),
                site: *site,
                node: NodeId::new(number, Lane(lane)),
            })
        };
        (0..self.lanes).flat_map(of_lane).collect()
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
            "health_checks" => &mut self.health_checks,
            "proposals" => &mut self.proposals,
            "seals" => &mut self.budget.seals,
            "delays" => &mut self.budget.delays,
            "cuts" => &mut self.budget.cuts,
            "reboots" => &mut self.budget.reboots,
            "amnesias" => &mut self.budget.amnesias,
            "restarts" => &mut self.budget.restarts,
            "shutdowns" => &mut self.budget.shutdowns,
            "wipes" => &mut self.budget.wipes,
            "rollbacks" => &mut self.budget.rollbacks,
            _ => panic!("there is no bound called {name}"),
        }
    }
}
