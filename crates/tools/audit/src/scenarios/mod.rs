//! The named scenarios. Each begins in sync and under load, and ends by comparing the copies.

mod catalog;
mod crossed;
mod disks;
mod fences;
mod network;
mod paths;
mod processes;
mod resync;
mod rollback;
mod rot;
mod runner;
mod scale;
mod snapshots;
mod soak;
mod two_faults;
mod witness;

use anyhow::Result;

use self::fences::Listener::{Socket, Tcp};
pub use self::runner::{Options, Report};
use crate::stage::{Fault, Plan, Stage};

const LINK: Fault = Fault::Cut("a", "b");
const NODES: [&str; 2] = ["a-node-0", "b-node-0"];

const MANUAL_RESUME: Plan = Plan { group_options: &["--resume", "manual"], ..Plan::USUAL };
const TWO_WITNESSES: Plan = Plan { lab_options: &["--witnesses", "2"], ..Plan::USUAL };
const TWO_COPIES: Plan = Plan {
    lab_options: &["--nodes-per-site", "2"],
    group_options: &["--copies-per-site", "2"],
    ..Plan::USUAL
};

const TWO_SHARDS: Plan = Plan { group_options: &["--shards", "2"], ..TWO_COPIES };

#[derive(Clone, Copy)]
pub struct Scenario {
    pub name: &'static str,
    script: fn(&mut Stage) -> Result<()>,
    plan: Plan,
    /// Whether the 2 s target applies, as it does to cuts and lost sites.
    timed: bool,
    /// Whether it keeps many cores busy.
    heavy: bool,
    /// Whether it destroys data for good, so that the copies cannot be compared at the end.
    ruinous: bool,
}

impl Scenario {
    pub fn named(name: &str) -> Option<&'static Scenario> {
        ALL.iter().find(|scenario| scenario.name == name)
    }

    /// The same faults, under the load of hosts that have four NVMe paths each.
    pub fn over_nvme(self) -> Scenario {
        self.on(self.plan.over_nvme())
    }

    const fn new(name: &'static str, script: fn(&mut Stage) -> Result<()>) -> Scenario {
        Scenario { name, script, plan: Plan::USUAL, timed: false, heavy: false, ruinous: false }
    }

    const fn on(self, plan: Plan) -> Scenario {
        Scenario { plan, ..self }
    }

    const fn timed(self) -> Scenario {
        Scenario { timed: true, ..self }
    }

    const fn heavy(self) -> Scenario {
        Scenario { heavy: true, ..self }
    }

    const fn ruinous(self) -> Scenario {
        Scenario { ruinous: true, ..self }
    }
}

macro_rules! scenario {
    ($module:ident::$script:ident) => {
        Scenario::new(stringify!($script), $module::$script)
    };
}

const fn stampede(name: &'static str, crowd: usize) -> Scenario {
    Scenario::new(name, scale::stampede).on(Plan { crowd, ..Plan::USUAL }).timed().heavy()
}

pub const ALL: &[Scenario] = &[
    scenario!(network::link_cut).timed(),
    scenario!(network::one_way_cut).timed(),
    scenario!(network::partial_cut).timed(),
    scenario!(network::flapping_link),
    scenario!(network::site_isolation).timed(),
    scenario!(network::events_name_winner_and_rule).timed(),
    scenario!(network::manual_resume).on(MANUAL_RESUME).timed(),
    scenario!(processes::site_loss).timed(),
    scenario!(processes::long_pause).timed(),
    scenario!(processes::node_power_loss).timed(),
    scenario!(processes::quick_restarts),
    scenario!(processes::total_power_loss),
    scenario!(processes::gateway_restart).timed(),
    scenario!(processes::manager_down).timed(),
    scenario!(catalog::catalog_down).on(catalog::ETCD).timed(),
    scenario!(catalog::managers_succeed_one_another).on(catalog::ETCD).timed(),
    scenario!(processes::two_copies_lose_each_node).on(TWO_COPIES).timed(),
    scenario!(processes::two_copies_split).on(TWO_COPIES).timed(),
    scenario!(processes::two_shards_move_together).on(TWO_SHARDS).timed(),
    scenario!(witness::witness_down).timed(),
    scenario!(witness::witness_and_link_down_link_returns),
    scenario!(witness::witness_and_link_down_witness_returns),
    scenario!(witness::survivor_loses_witness),
    scenario!(witness::witness_old_disk),
    scenario!(witness::witness_empty_disk),
    scenario!(witness::standby_witness).on(TWO_WITNESSES).timed(),
    scenario!(witness::a_witness_for_each_site).on(TWO_WITNESSES),
    scenario!(disks::node_old_disk),
    scenario!(disks::node_empty_disk),
    scenario!(disks::node_old_disk_alone),
    scenario!(disks::node_empty_disk_alone),
    scenario!(rollback::every_node_old_disk),
    scenario!(rollback::survivor_old_disk),
    scenario!(rollback::frozen_loser_and_old_witness),
    scenario!(disks::every_disk_is_waited_for).on(TWO_COPIES),
    scenario!(disks::hung_disk),
    scenario!(disks::slow_disk),
    scenario!(disks::full_disk),
    scenario!(disks::failed_sync),
    scenario!(rot::bit_rot_in_recent_writes),
    scenario!(rot::bit_rot_in_settled_data),
    scenario!(rot::bit_rot_in_every_copy).ruinous(),
    scenario!(rot::bit_rot_in_every_settled_copy).ruinous(),
    scenario!(rot::bit_rot_on_a_survivor).ruinous(),
    scenario!(rot::verify_repairs_bit_rot),
    scenario!(rot::verify_raises_no_false_alarm),
    scenario!(resync::resync_copies_only_changes).on(resync::ROOMY),
    scenario!(resync::exposure_outlives_restarts).on(resync::ROOMY),
    scenario!(resync::resync_interrupted).on(resync::SLOW_LINK),
    scenario!(resync::survivor_lost_mid_resync).on(resync::SLOW_LINK),
    Scenario::new("survivor_lost_mid_resync_two_shards", resync::survivor_lost_mid_resync)
        .on(resync::SLOW_LINK_TWO_SHARDS),
    scenario!(resync::ex_survivor_returns).on(resync::ROOMY),
    scenario!(resync::site_destroyed_once_in_sync).on(TWO_COPIES),
    scenario!(resync::each_site_loses_a_shard).on(resync::TWO_LONE_SHARDS),
    scenario!(resync::each_site_loses_a_shard_and_goes_on).on(resync::TWO_LONE_SHARDS),
    scenario!(crossed::crossed_shards_at_once).on(crossed::TWO_SHARDS).timed(),
    scenario!(crossed::crossed_shards_on_empty_disks).on(crossed::TWO_SHARDS),
    scenario!(crossed::crossed_shards_apart).on(crossed::TWO_SHARDS).timed(),
    scenario!(crossed::crossed_shards_link_cut).on(crossed::TWO_SHARDS),
    scenario!(crossed::crossed_shards_are_rebuilt).on(crossed::WITH_SPARE_NODES),
    scenario!(two_faults::witness_restarts_as_node_fails).on(TWO_COPIES),
    scenario!(two_faults::witness_down_node_restart).on(TWO_COPIES).timed(),
    scenario!(two_faults::witness_then_node_lost).on(TWO_COPIES).timed(),
    scenario!(two_faults::node_then_witness_lost).on(TWO_COPIES).timed(),
    scenario!(two_faults::witness_and_node_lost_node_returns).on(TWO_COPIES),
    scenario!(two_faults::both_sites_dip_one_returns).on(TWO_COPIES),
    scenario!(two_faults::both_sites_dip_one_returns_on_an_old_disk).on(TWO_COPIES),
    Scenario::new("fenced_writers_socket", |it| fences::fenced_writers(it, Socket)),
    Scenario::new("fenced_writers_tcp", |it| fences::fenced_writers(it, Tcp)),
    Scenario::new("fenced_writers_two_copies_socket", |it| fences::fenced_writers(it, Socket))
        .on(TWO_COPIES),
    Scenario::new("fenced_writers_two_copies_tcp", |it| fences::fenced_writers(it, Tcp))
        .on(TWO_COPIES),
    Scenario::new("fences_outlive_promotion_socket", |it| {
        fences::fences_outlive_promotion(it, Socket)
    }),
    Scenario::new("fences_outlive_promotion_tcp", |it| fences::fences_outlive_promotion(it, Tcp)),
    scenario!(paths::paths_break_under_shared_writes).on(paths::TWO_GROUPS),
    scenario!(snapshots::snapshots_outlive_each_site).on(TWO_SHARDS),
    scenario!(snapshots::soak_with_snapshots).on(TWO_SHARDS),
    scenario!(soak::soak),
    Scenario::new("soak_two_copies", soak::soak).on(TWO_COPIES),
    Scenario::new("soak_two_witnesses", soak::soak).on(TWO_WITNESSES),
    Scenario::new("soak_two_shards", soak::soak).on(TWO_SHARDS),
    scenario!(soak::soak_with_amnesia),
    scenario!(scale::overload).on(scale::NARROW_LINK).heavy(),
    stampede("stampede_600_groups", 600),
    stampede("stampede_12000_groups", 12_000),
];
