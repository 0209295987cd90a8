//! The manager's changes to where a group's copies are.
//!
//! Each node has one possible placement in a group. A layout wants some of them, at least one for each
//! site of each shard that it has, and all of them once the storm is over.

use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::Site;
use twinsite_protocol::types::layout::{Layout, Placement};

use crate::lanes;
use crate::rng::Rng;
use crate::scenario::Scenario;

/// The placements that a group is founded with. They may leave shards to be added later.
pub(crate) fn draw_first_placements(rng: &mut Rng, possible: &[Placement]) -> Vec<Placement> {
    let one_shard = rng.chance(0.5);
    let first = possible.iter().copied().filter(|placement| !one_shard || placement.shard.0 == 0);
    draw_placements(rng, &first.collect::<Vec<_>>())
}

pub(super) fn rearrange(rng: &mut Rng, layout: &mut Layout, scenario: &Scenario) {
    let possible = &scenario.placements[layout.group.0 as usize];
    match rng.chance(0.25) {
        true => layout.prefer = rng.one_of(&Site::BOTH),
        false if scenario.lone_lanes.is_some() && rng.chance(0.5) => {
            want(layout, draw_placements(rng, possible))
        }
        false => {
            let disks = draw_placements(rng, &lanes::one_for_each_disk(possible));
            want(layout, lanes::on_disks_of(&disks, possible))
        }
    }
}

pub(super) fn want(layout: &mut Layout, placements: Vec<Placement>) {
    layout.vacating.append(&mut layout.placements);
    layout.vacating.retain(|placement| !placements.contains(placement));
    layout.placements = placements;
}

/// Forgets the vacated placements that the group has no more use for. Says whether there were any.
pub(super) fn tidy(layout: &mut Layout, config: &Config) -> bool {
    let before = layout.vacating.len();
    layout.vacating.retain(|placement| {
        config.has(placement.node)
            || config.falls_back_on(placement.node)
            || config.may_need_for_promotion(*placement)
    });
    layout.vacating.len() < before
}

fn draw_placements(rng: &mut Rng, possible: &[Placement]) -> Vec<Placement> {
    let mut placements = possible.to_vec();
    for _ in possible {
        let Some(placement) = rng.pick(placements.iter().copied()) else { break };
        let beside =
            placements.iter().filter(|it| (it.shard, it.site) == (placement.shard, placement.site));
        if beside.count() > 1 && rng.chance(0.7) {
            placements.retain(|it| *it != placement);
        }
    }
    placements
}
