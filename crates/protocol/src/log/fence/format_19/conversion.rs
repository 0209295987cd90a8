//! Makes a table of owners of the seats. Every grant keeps its place, its path and its lock.
//!
//! A lock gets its guest when that one's gateway answers a roll call, of which the first follows at once.

use super::seats::{Occupant, Seat, Seats};
use crate::log::fence::occupant::{self, Errand};
use crate::log::fence::seat;
use crate::log::fence::table::Table;
use crate::types::fence::GrantId;

impl From<Seats> for Table {
    fn from(Seats { plain, named, unlisted }: Seats) -> Table {
        let named = named.into_iter().map(|(id, seat)| (id, seat.into())).collect();
        Table { plain: plain.into(), named, unlisted: unlisted.into(), ..Table::default() }
    }
}

impl From<Seat> for seat::Seat {
    fn from(Seat { name, floor, last_write, mut holder, heir, marks }: Seat) -> seat::Seat {
        let handover = |has_source, waits_since| Errand::Handover { has_source, waits_since };
        let heir = heir.map(|it| it.convert(handover(holder.is_some(), marks.heir_waits_since)));
        // One whose handover was only presumed goes back into the line, behind its source if that returns.
        let presumed = holder.take_if(|it| it.number() > floor);
        let source = presumed.as_ref().filter(|_| floor.0 > 0).map(|it| {
            let grant = GrantId { number: floor, ..it.tenant.grant };
            Occupant::new(grant, floor, None, it.locks)
        });
        let presumed = presumed.map(|it| it.convert(handover(true, None)));
        let holder = holder.or(source).map(|it| it.convert(Errand::Seated));
        let line = presumed.into_iter().chain(heir).collect();
        let given_up = Some(floor).filter(|it| it.0 > 0);
        seat::Seat {
            name,
            floor,
            last_write,
            given_up,
            unmarked_save: None,
            saved: None,
            holder,
            line,
            absent_with: None,
        }
    }
}

impl Occupant {
    fn convert(self, errand: Errand) -> occupant::Occupant {
        let Occupant { tenant, path, newest, locks } = self;
        let (seen, cleared, is_plugged) = (newest, tenant.grant.number, false);
        occupant::Occupant {
            tenant,
            path,
            newest,
            locks,
            errand,
            seen,
            site: None,
            cleared,
            is_plugged,
            ending: None,
            run: None,
        }
    }
}
