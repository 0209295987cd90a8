//! The manager's random changes to the placement of a group's replicas.
//!
//! Each node has one possible placement in a group. A layout contains a subset of these, with at
//! least one in each site for each of its shards. After the fault window it contains all of them.

use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::Site;
use twinsite_protocol::types::layout::{Layout, Placement};

use crate::rng::Rng;

/// The placements that a group is founded with. They may leave shards to be added later.
pub(crate) fn draw_first_placements(rng: &mut Rng, possible: &[Placement]) -> Vec<Placement> {
    let one_shard = rng.chance(0.5);
    let first = possible.iter().copied().filter(|placement| !one_shard || placement.shard.0 == 0);
    draw_placements(rng, &first.collect::<Vec<_>>())
}

pub(super) fn rearrange(rng: &mut Rng, layout: &mut Layout, possible: &[Placement]) {
    match rng.chance(0.25) {
        true => layout.prefer = rng.one_of(&Site::BOTH),
        false => set_target(layout, draw_placements(rng, possible)),
    }
}

pub(super) fn set_target(layout: &mut Layout, placements: Vec<Placement>) {
    layout.vacating.append(&mut layout.placements);
    layout.vacating.retain(|placement| !placements.contains(placement));
    layout.placements = placements;
}

/// Removes the vacated placements that the group no longer needs. Returns whether there were any.
pub(super) fn drop_vacated(layout: &mut Layout, config: &Config) -> bool {
    let before = layout.vacating.len();
    layout.vacating.retain(|placement| {
        config.has(placement.node)
            || config.fallback.contains(&placement.node)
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
