//! The manager's changes to where a group's copies are.
//!
//! Each node has one possible seat in a group. A layout wants some of them, at least one for each
//! site of each shard that it has, and all of them once the storm is over.

use twinsite_protocol::config::Config;
use twinsite_protocol::ids::Site;
use twinsite_protocol::layout::{Layout, Seat};

use crate::dice::Dice;

/// The seats that a group is founded with. They may leave shards to be added later.
pub(crate) fn draw_first_seats(dice: &mut Dice, possible: &[Seat]) -> Vec<Seat> {
    let one_shard = dice.chance(0.5);
    let first = possible.iter().copied().filter(|seat| !one_shard || seat.shard.0 == 0);
    draw_seats(dice, &first.collect::<Vec<_>>())
}

pub(super) fn rearrange(dice: &mut Dice, layout: &mut Layout, possible: &[Seat]) {
    match dice.chance(0.25) {
        true => layout.prefer = dice.one_of(&Site::BOTH),
        false => want(layout, draw_seats(dice, possible)),
    }
}

pub(super) fn want(layout: &mut Layout, seats: Vec<Seat>) {
    layout.vacating.append(&mut layout.seats);
    layout.vacating.retain(|seat| !seats.contains(seat));
    layout.seats = seats;
}

/// Forgets the vacated seats that the group has no more use for. Says whether there were any.
pub(super) fn tidy(layout: &mut Layout, config: &Config) -> bool {
    let before = layout.vacating.len();
    layout.vacating.retain(|seat| {
        config.has(seat.node)
            || config.fallback.contains(&seat.node)
            || config.may_need_for_promotion(*seat)
    });
    layout.vacating.len() < before
}

fn draw_seats(dice: &mut Dice, possible: &[Seat]) -> Vec<Seat> {
    let mut seats = possible.to_vec();
    for _ in possible {
        let Some(seat) = dice.pick(seats.iter().copied()) else { break };
        let beside = seats.iter().filter(|it| (it.shard, it.site) == (seat.shard, seat.site));
        if beside.count() > 1 && dice.chance(0.7) {
            seats.retain(|it| *it != seat);
        }
    }
    seats
}
