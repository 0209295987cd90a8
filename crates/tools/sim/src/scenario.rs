//! What one seed is about.
//!
//! Each seed leaves most kinds of fault out (swarm testing). With all of them on at once the
//! system is seldom well enough to reach its deep states.

use std::time::Duration;

use twinsite_protocol::types::ids::{GroupId, NodeId, ShardIndex, Site};
use twinsite_protocol::types::layout::{Birth, Layout, Placement, Resume, WhenStale};

use crate::actors::draw_first_placements;
use crate::agenda::{Time, ms};
use crate::evidence::sector::Pattern;
use crate::rng::Rng;
use crate::script::{Operator, Script, availability, restores, safety, slowness};
use crate::topology::Topology;
use crate::world::Medium;

/// A kind of scenario that a campaign can be limited to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Family {
    /// Any deployment under random faults, with a share of the five families about membership.
    #[default]
    Mixed,
    /// Data rots while copies move and resync.
    Decay,
    /// Two nodes lose touch for up to a second, which must split nothing.
    Blips,
    /// Single files are rolled back, lost or miswritten, among many restarts.
    BadFiles,
    /// Two or three faults that must cost only a stall, for as long as they last.
    Availability,
    /// With two copies a site, the witness comes and goes among other long faults.
    WitnessOutages,
    /// The same with short random faults, while copies move and a standby may be listed.
    WitnessStorms,
    /// The histories in which a weaker quorum would give a wrong answer.
    Counterexamples,
    /// Each site loses a different shard, and more is lost after that.
    CrossedShards,
    /// A path or a disk is up, but does too little.
    Slowness,
    /// Clocks stand still, among cuts and crashes.
    StoppedClocks,
    /// Hosts leave their writes behind and connect again, among cuts and pauses.
    Failovers,
    /// Disks lose their newest writes or go back further, often together with the witness's.
    Rollbacks,
    /// A storm is followed by lasting faults and repairs, one at a time.
    Aftershocks,
    /// Hosts take a volume from each other, while survivors are lost and the other site is promoted.
    LostTakeovers,
    /// Both sites rewrite a few sectors in volleys, among the faults that make writes fail or late.
    HotBlocks,
    /// Hosts take a volume from each other, and some of their claims lock it.
    Locks,
    /// Snapshots, rollbacks and clones are made while copies are out. The survivor then rots or is lost.
    Restores,
    /// Registered hosts give paths up, on which writes are still under way, among the faults that make those late.
    Paths,
    /// Groups are founded at one site, and get their other copies among random faults.
    Births,
}

impl Family {
    pub(crate) fn draw(self, rng: &mut Rng) -> Scenario {
        use Family::*;
        let of_membership =
            [Availability, WitnessOutages, WitnessStorms, Counterexamples, CrossedShards];
        match self {
            Mixed if rng.chance(0.15) => rng.one_of(&of_membership).draw(rng),
            Mixed => Scenario::draw(rng),
            Decay => Scenario::decay(rng),
            Blips => Scenario::blip(rng),
            BadFiles => Scenario::bad_files(rng),
            Availability => availability::draw(rng),
            WitnessOutages => safety::witness_outages(rng),
            WitnessStorms => Scenario::witness_storm(rng),
            Counterexamples => safety::counterexample(rng),
            CrossedShards => safety::crossed_shards(rng),
            Slowness => slowness::draw(rng),
            StoppedClocks if rng.chance(0.2) => safety::stopped_clock(rng),
            StoppedClocks if rng.chance(0.2) => safety::stopped_site_is_promoted(rng),
            StoppedClocks if rng.chance(0.2) => safety::writes_outlive_their_errors(rng),
            StoppedClocks => Scenario::stopped_clocks(rng),
            Rollbacks if rng.chance(0.2) => safety::rollback(rng),
            Rollbacks => Scenario::rollbacks(rng),
            Failovers => Scenario::failovers(rng),
            HotBlocks => {
                let family =
                    rng.one_of(&[Mixed, StoppedClocks, StoppedClocks, Failovers, LostTakeovers]);
                Scenario { hot_blocks: true, ..family.draw(rng) }
            }
            Locks => {
                let faults = vec![Fault::LinkCut, Fault::SurvivorLoss];
                let scenario = Some(Scenario::draw(rng)).filter(|it| it.fenced_volume);
                let scenario = scenario.unwrap_or_else(|| Scenario::under(rng, faults));
                Scenario { fenced_volume: true, locks: true, ..scenario }
            }
            Restores => restores::draw(rng),
            Paths => {
                use Fault::{Blackout, LinkCut, NodeKill, PowerLoss, SurvivorLoss};
                let scenario = match rng.within(0..=4) {
                    0 => Scenario::stopped_clocks(rng),
                    1 => Scenario { failovers: false, ..Scenario::failovers(rng) },
                    2 => Scenario::under(rng, vec![LinkCut, SurvivorLoss]),
                    3 => Scenario::under(rng, vec![LinkCut, NodeKill]),
                    _ => {
                        Scenario { moves: true, ..Scenario::under(rng, vec![PowerLoss, Blackout]) }
                    }
                };
                Scenario { registered_hosts: true, hot_blocks: rng.chance(0.5), ..scenario }
            }
            Births => Scenario::births(rng),
            Aftershocks => Scenario::with_aftershocks(rng),
            LostTakeovers => {
                let faults = vec![Fault::LinkCut, Fault::SurvivorLoss];
                Scenario { fenced_volume: true, ..Scenario::under(rng, faults) }
            }
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Scenario {
    pub(crate) topology: Topology,
    /// As each group is founded.
    pub(crate) layouts: Vec<Layout>,
    /// For each group, the one placement that each node may have in it.
    pub(crate) placements: Vec<Vec<Placement>>,
    /// Whether the manager moves copies, adds shards and changes the preferred site.
    pub(crate) moves: bool,
    /// Set to a seed if a fault or a move may take one lane of a node, and spare the others.
    pub(crate) lone_lanes: Option<u64>,
    /// Whether there is one more volume, whose hosts move between gateways and are detached.
    pub(crate) fenced_volume: bool,
    /// Whether their claims may lock it.
    pub(crate) locks: bool,
    /// Whether two hosts also write the first volume, by several paths each.
    pub(crate) registered_hosts: bool,
    /// Whether hosts leave writes unanswered, and change the stamp for a new connection.
    pub(crate) failovers: bool,
    /// Whether a request may set off a volley of others for the same sectors.
    pub(crate) hot_blocks: bool,
    /// Whether the manager tells a witness that starts of the newest configurations. Only then may the
    /// disks of a witness and a node be harmed together.
    pub(crate) recalls: bool,
    pub(crate) weather: Weather,
    /// When faults may begin, and when they all end.
    pub(crate) storm: std::ops::Range<Time>,
    /// How many lasting faults and repairs follow once all is well again.
    pub(crate) aftershocks: u32,
    pub(crate) load: Load,
    /// What all the hosts' sectors look like. With `None`, each write draws its own.
    pub(crate) pattern: Option<Pattern>,
    pub(crate) medium: Medium,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Load {
    Small,
    /// One volume is big enough for writes that the gateway splits.
    Large,
    /// Each group has a volume of many megabytes, so that windows fill and a resync takes passes.
    Bulk,
}

#[derive(Clone, Debug)]
pub(crate) enum Weather {
    /// One fault, which lasts for seconds. The winner must hardly notice.
    Clean(Fault),
    /// Faults that must not cause a split.
    Benign(Fault),
    /// Faults at set times, and what the group must do while they last.
    Scripted(Script),
    Stormy {
        faults: Vec<Fault>,
        /// The mean pause between two faults that come at random times.
        gap: Duration,
        /// How readily a fault strikes just as a process does something that it seldom does.
        ambush: f64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub(crate) enum Fault {
    LinkCut,
    OneWayCut,
    PairCut,
    /// Two nodes lose touch for up to a second, once.
    Blip,
    WitnessCut,
    Isolation,
    Flapping,
    Reset,
    Lag,
    StuckDataChannel,
    /// Writes are held up between the sites, and arrive after their hosts have been given errors.
    Stragglers,
    WallClockJump,
    NodeKill,
    /// A node is shut down cleanly.
    Departure,
    WitnessKill,
    GatewayKill,
    PowerLoss,
    SiteLoss,
    Blackout,
    Pause,
    /// A pause that the process's clock does not count.
    StoppedClock,
    SlowDisk,
    HungDisk,
    FullDisk,
    FailedSync,
    BitRot,
    /// Much of a running node's data rots.
    Decay,
    /// One of a node's files is rolled back, lost or truncated, or a write to it goes astray.
    BadFile,
    /// The same for the marker or one copy of the checkpoint or map, which must lose nothing.
    BadRedundantFile,
    OldNodeDisk,
    EmptyNodeDisk,
    /// A node, or a whole survivor, loses up to a second of what it had made durable.
    ShortRollback,
    /// The same, but one bit rots in what was last written to the journal.
    LastBatchRot,
    OldWitnessDisk,
    EmptyWitnessDisk,
    /// A site goes off until the operator has promoted the other.
    SurvivorLoss,
    /// Several disks are harmed at once, perhaps all.
    Calamity,
}

impl Fault {
    const CLEAN: [Fault; 5] =
        [Fault::LinkCut, Fault::OneWayCut, Fault::SiteLoss, Fault::NodeKill, Fault::Departure];
    const BENIGN: [Fault; 3] = [Fault::Lag, Fault::SlowDisk, Fault::WitnessKill];
    const OTHERS: [Fault; 27] = [
        Fault::PairCut,
        Fault::WitnessCut,
        Fault::Isolation,
        Fault::Flapping,
        Fault::Reset,
        Fault::StuckDataChannel,
        Fault::Stragglers,
        Fault::WallClockJump,
        Fault::GatewayKill,
        Fault::PowerLoss,
        Fault::Blackout,
        Fault::Pause,
        Fault::StoppedClock,
        Fault::HungDisk,
        Fault::FullDisk,
        Fault::FailedSync,
        Fault::BitRot,
        Fault::BadFile,
        Fault::BadRedundantFile,
        Fault::OldNodeDisk,
        Fault::EmptyNodeDisk,
        Fault::ShortRollback,
        Fault::LastBatchRot,
        Fault::OldWitnessDisk,
        Fault::EmptyWitnessDisk,
        Fault::SurvivorLoss,
        Fault::Calamity,
    ];
}

impl Scenario {
    /// Whether stalls are timed under bulk on a slow disk, or against a handover's short limit. The
    /// journal must then be able to take what is offered.
    pub(crate) fn times_bulk(&self) -> bool {
        self.load == Load::Bulk
            && matches!(
                self.weather,
                Weather::Benign(Fault::SlowDisk) | Weather::Clean(Fault::Departure)
            )
    }

    pub(crate) fn draw(rng: &mut Rng) -> Scenario {
        let mut one_or_two = |chance_of_two| 1 + u32::from(rng.chance(chance_of_two));
        let (groups, shards, copies) = (one_or_two(0.2), one_or_two(0.2), one_or_two(0.2));
        let topology = Topology {
            nodes: 2 * shards * copies,
            lanes: 1,
            gateways: 2 * one_or_two(0.3),
            witnesses: one_or_two(0.15) as u8,
        };
        let mut layouts: Vec<_> =
            (0..groups).map(|group| draw_layout(rng, group, topology, shards)).collect();
        let weather = Weather::draw(rng);
        let stormy = matches!(weather, Weather::Stormy { .. });
        let start = if stormy && rng.chance(0.1) { ms(0) } else { ms(3000) };
        let end = if stormy { rng.within(ms(12_000)..=ms(32_000)) } else { ms(14_000) };
        let (load, medium) = match rng.within(0..=999) {
            // Where stalls are timed, the link must be able to carry what the hosts offer.
            0..8 if !stormy => (Load::Bulk, Medium::Narrow(250 << 20)),
            0..8 => (Load::Bulk, Medium::Narrow(rng.one_of(&[4, 12, 40]) << 20)),
            8..130 => (Load::Large, Medium::Values),
            130..230 => (Load::Small, Medium::Bytes),
            _ => (Load::Small, Medium::Values),
        };
        let placements = layouts.iter().map(|layout| layout.placements.clone()).collect();
        let moves = stormy && rng.chance(if topology.nodes > 2 { 0.35 } else { 0.05 });
        for layout in layouts.iter_mut().filter(|_| moves) {
            layout.placements = draw_first_placements(rng, &layout.placements);
        }
        let pattern = rng.chance(0.7).then(|| rng.one_of(&Pattern::ALL));
        let storm = start..end;
        let fenced_volume = stormy && rng.chance(0.3);
        Scenario {
            topology,
            layouts,
            placements,
            moves,
            fenced_volume,
            failovers: false,
            hot_blocks: false,
            locks: false,
            registered_hosts: false,
            lone_lanes: None,
            recalls: rng.chance(0.5),
            aftershocks: 0,
            weather,
            storm,
            load,
            pattern,
            medium,
        }
    }

    fn births(rng: &mut Rng) -> Scenario {
        let mut drawn = std::iter::repeat_with(|| Scenario::draw(rng));
        let scenario = drawn.find(|it| matches!(it.weather, Weather::Stormy { .. }));
        let mut scenario = scenario.expect("the draws never end");
        scenario.storm.start = ms(0);
        for layout in &mut scenario.layouts {
            layout.birth = Some(Birth { site: rng.one_of(&Site::BOTH), at: Default::default() });
        }
        scenario
    }

    /// Rot is repaired at the first read, so it meets a resync only if there is much of both.
    pub(crate) fn decay(rng: &mut Rng) -> Scenario {
        let topology =
            Topology { nodes: rng.one_of(&[4, 4, 6]), lanes: 1, gateways: 2, witnesses: 1 };
        let mut layout = draw_layout(rng, 0, topology, 1);
        let placements = vec![layout.placements.clone()];
        layout.placements = draw_first_placements(rng, &layout.placements);
        let breaks = [Fault::Reset, Fault::PairCut, Fault::Lag, Fault::SlowDisk, Fault::PowerLoss];
        let all = Fault::CLEAN.into_iter().chain(breaks);
        let faults = all.filter(|_| rng.chance(0.3)).chain([Fault::Decay]).collect();
        let (gap, ambush) = (rng.spread(ms(600)..=ms(5000)), rng.one_of(&[0.06, 0.15, 0.4]));
        Scenario {
            topology,
            layouts: vec![layout],
            placements,
            moves: true,
            fenced_volume: false,
            failovers: false,
            hot_blocks: false,
            locks: false,
            registered_hosts: false,
            lone_lanes: None,
            recalls: false,
            aftershocks: 0,
            weather: Weather::Stormy { faults, gap, ambush },
            storm: ms(3000)..rng.within(ms(8000)..=ms(20_000)),
            load: rng.one_of(&[Load::Small, Load::Large]),
            pattern: None,
            medium: Medium::Values,
        }
    }

    /// Files go bad again and again, among many restarts, and mostly under data that has its own CRC.
    pub(crate) fn bad_files(rng: &mut Rng) -> Scenario {
        let topology =
            Topology { nodes: rng.one_of(&[2, 2, 4]), lanes: 1, gateways: 2, witnesses: 1 };
        let layout = draw_layout(rng, 0, topology, 1);
        let others = [
            Fault::BadRedundantFile,
            Fault::OldNodeDisk,
            Fault::EmptyNodeDisk,
            Fault::Blackout,
            Fault::Calamity,
        ];
        let others = Fault::CLEAN.into_iter().chain(others).filter(|_| rng.chance(0.2));
        let faults = others.chain([Fault::BadFile, Fault::BadFile, Fault::PowerLoss]).collect();
        let (gap, ambush) = (rng.spread(ms(1500)..=ms(4000)), rng.one_of(&[0.0, 0.02, 0.06]));
        Scenario {
            fenced_volume: false,
            failovers: false,
            hot_blocks: false,
            locks: false,
            registered_hosts: false,
            lone_lanes: None,
            recalls: false,
            aftershocks: 0,
            topology,
            placements: vec![layout.placements.clone()],
            layouts: vec![layout],
            moves: false,
            weather: Weather::Stormy { faults, gap, ambush },
            storm: ms(3000)..rng.within(ms(20_000)..=ms(45_000)),
            load: rng.one_of(&[Load::Small, Load::Large]),
            pattern: rng.chance(0.6).then_some(Pattern::OwnCrc),
            medium: Medium::Values,
        }
    }

    fn stopped_clocks(rng: &mut Rng) -> Scenario {
        use Fault::*;
        let others =
            [LinkCut, Isolation, PairCut, WitnessKill, NodeKill, GatewayKill, Stragglers, Lag];
        let others = others.into_iter().filter(|_| rng.chance(0.3));
        let faults = others.chain([StoppedClock, StoppedClock]).collect();
        Scenario::under(rng, faults)
    }

    /// No fault here calls for a promotion, which would take the stamp back.
    fn failovers(rng: &mut Rng) -> Scenario {
        use Fault::*;
        let others = [LinkCut, PairCut, NodeKill, GatewayKill, Stragglers, Lag, StuckDataChannel];
        let faults = others.into_iter().filter(|_| rng.chance(0.4)).chain([Pause]).collect();
        Scenario { failovers: true, ..Scenario::under(rng, faults) }
    }

    fn rollbacks(rng: &mut Rng) -> Scenario {
        use Fault::*;
        let outages =
            [NodeKill, PowerLoss, Pause, PairCut, WitnessCut, WitnessKill, SiteLoss, Blackout];
        let mut faults: Vec<_> = outages.into_iter().filter(|_| rng.chance(0.2)).collect();
        let harms =
            [ShortRollback, LastBatchRot, OldNodeDisk, EmptyNodeDisk, OldWitnessDisk, SurvivorLoss];
        faults.extend([LinkCut, rng.one_of(&harms), rng.one_of(&harms)]);
        Scenario { recalls: rng.chance(0.8), ..Scenario::under(rng, faults) }
    }

    fn with_aftershocks(rng: &mut Rng) -> Scenario {
        let all = Fault::CLEAN.into_iter().chain(Fault::BENIGN).chain(Fault::OTHERS);
        let faults = all.filter(|_| rng.chance(0.15)).chain([Fault::WitnessCut]).collect();
        let mut scenario = Scenario::under(rng, faults);
        scenario.topology.witnesses = rng.one_of(&[1, 2]);
        Scenario { recalls: rng.chance(0.5), aftershocks: 8, ..scenario }
    }

    /// One group of any shape, under these faults.
    fn under(rng: &mut Rng, faults: Vec<Fault>) -> Scenario {
        let (shards, copies) = rng.one_of(&[(1, 1), (1, 1), (1, 2), (1, 2), (2, 1)]);
        let witnesses = rng.one_of(&[1, 1, 1, 2]);
        let topology = Topology { nodes: 2 * shards * copies, lanes: 1, gateways: 2, witnesses };
        let layout = draw_layout(rng, 0, topology, shards);
        let (gap, ambush) = (rng.spread(ms(600)..=ms(3000)), rng.one_of(&[0.02, 0.06, 0.15]));
        let storm = ms(3000)..rng.within(ms(12_000)..=ms(22_000));
        Scenario::of_one_group(topology, layout, Weather::Stormy { faults, gap, ambush }, storm)
    }

    /// With two nodes a site, each can tell that the other site is still there.
    pub(crate) fn blip(rng: &mut Rng) -> Scenario {
        let topology = Topology { nodes: 4, lanes: 1, gateways: 2, witnesses: 1 };
        let layout = draw_layout(rng, 0, topology, 1);
        Scenario::of_one_group(topology, layout, Weather::Benign(Fault::Blip), ms(3000)..ms(7000))
    }

    /// The witness is away for much of the time, so that views often omit a member.
    fn witness_storm(rng: &mut Rng) -> Scenario {
        use Fault::*;
        let shards = rng.one_of(&[1, 1, 2]);
        let topology = Topology {
            nodes: 4 * shards,
            lanes: 1,
            gateways: 2,
            witnesses: rng.one_of(&[1, 1, 1, 2]),
        };
        let layout = draw_layout(rng, 0, topology, shards);
        let outages = [NodeKill, PowerLoss, Departure, Pause, PairCut, LinkCut, SiteLoss, Blackout];
        let disks = [OldNodeDisk, EmptyNodeDisk, OldWitnessDisk, EmptyWitnessDisk, SlowDisk];
        let others = outages.into_iter().chain(disks).filter(|_| rng.chance(0.3));
        let faults = others.chain([WitnessKill, WitnessKill, WitnessCut, NodeKill]).collect();
        let (gap, ambush) = (rng.spread(ms(600)..=ms(2500)), rng.one_of(&[0.02, 0.15, 0.4]));
        let storm = ms(3000)..rng.within(ms(12_000)..=ms(25_000));
        let weather = Weather::Stormy { faults, gap, ambush };
        Scenario {
            moves: rng.chance(0.2),
            ..Scenario::of_one_group(topology, layout, weather, storm)
        }
    }

    /// A small load on one group, whose copies stay where they are.
    pub(crate) fn of_one_group(
        topology: Topology,
        layout: Layout,
        weather: Weather,
        storm: std::ops::Range<Time>,
    ) -> Scenario {
        Scenario {
            topology,
            placements: vec![layout.placements.clone()],
            layouts: vec![layout],
            moves: false,
            fenced_volume: false,
            failovers: false,
            hot_blocks: false,
            locks: false,
            registered_hosts: false,
            lone_lanes: None,
            recalls: false,
            aftershocks: 0,
            weather,
            storm,
            load: Load::Small,
            pattern: None,
            medium: Medium::Values,
        }
    }

    pub(crate) fn operator(&self) -> Operator {
        if let Weather::Scripted(script) = &self.weather {
            script.operator
        } else {
            Operator::Rests
        }
    }

    pub(crate) fn is_stormy(&self) -> bool {
        matches!(self.weather, Weather::Stormy { .. })
    }
}

impl Weather {
    fn draw(rng: &mut Rng) -> Weather {
        match rng.within(0..=99) {
            0..10 => Weather::Clean(rng.one_of(&Fault::CLEAN)),
            10..14 => Weather::Benign(rng.one_of(&Fault::BENIGN)),
            _ => {
                let share = rng.one_of(&[0.08, 0.15, 0.3, 0.6]);
                let all = Fault::CLEAN.into_iter().chain(Fault::BENIGN).chain(Fault::OTHERS);
                let mut faults: Vec<Fault> = all.filter(|_| rng.chance(share)).collect();
                // Most of what is worth testing lies on the far side of a split.
                faults.push(rng.one_of(&Fault::CLEAN));
                let gap = rng.spread(ms(600)..=ms(5000));
                Weather::Stormy { faults, gap, ambush: rng.one_of(&[0.0, 0.02, 0.06, 0.15]) }
            }
        }
    }
}

/// Every node may have a placement in every group, but the groups deal the shards out differently.
pub(crate) fn draw_layout(rng: &mut Rng, group: u32, topology: Topology, shards: u32) -> Layout {
    let placement = |node: NodeId| Placement {
        shard: ShardIndex(((node.number() / 2 + group * (node.number() % 2)) % shards) as u16),
        site: Site::BOTH[node.0 as usize % 2],
        node,
    };
    let manual = Resume::Manual { acknowledged: [0; 2] };
    Layout {
        prefer: rng.one_of(&Site::BOTH),
        when_stale: if rng.chance(0.25) { WhenStale::Refuse } else { WhenStale::Forward },
        resume: if rng.chance(0.12) { manual } else { Resume::Auto },
        placements: topology.nodes().map(placement).collect(),
        reads: Default::default(),
        scrub_period: rng.one_of(&[ms(2000), ms(12_000), ms(3_600_000)]),
        ..plain_layout(GroupId(group.into()))
    }
}

/// It has no placements yet.
pub(crate) fn plain_layout(group: GroupId) -> Layout {
    Layout {
        group,
        key: Default::default(),
        revision: 1,
        prefer: Site::A,
        when_stale: WhenStale::Forward,
        resume: Resume::Auto,
        placements: Vec::new(),
        founded: false,
        birth: None,
        volumes: Vec::new(),
        deleted_volumes: Vec::new(),
        given_up_volumes: Vec::new(),
        snapshots: Default::default(),
        fences: Vec::new(),
        verify: 0,
        reads: Default::default(),
        scrub_period: twinsite_protocol::types::scrub::DEFAULT_PERIOD,
        vacating: Vec::new(),
        resync: Default::default(),
    }
}
