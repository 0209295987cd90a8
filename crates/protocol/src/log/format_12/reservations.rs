//! The places that writes had reserved in a log's order, under release 0.3.
//!
//! Such a write counts as made at its [`Reservation`]: it leaves out the sectors of every write with a
//! later place. The log may have dropped the reservation, and the write is then refused.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::log::{Place, Write};
use crate::types::extent::Extent;
use crate::types::ids::VolumeId;
use crate::types::position::{Index, Origin};
use crate::types::validate::{self, SPAN_MAX, Validate, Validity, at_most};

/// The most reservations and runs of sectors that a log keeps. It can always drop a reservation,
/// because the write is then refused and reserves again.
const ITEMS_MAX: usize = 1 << 15;

/// After so many entries, the write of a reservation is presumed to have failed.
const AGE_MAX: u64 = 1 << 18;

/// Announces a write.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reservation {
    pub origin: Origin,
    pub volume: VolumeId,
    pub extent: Extent,
}

impl Reservation {
    fn of(write: &Write) -> Reservation {
        Reservation { origin: write.origin, volume: write.volume, extent: write.piece.extent() }
    }

    fn is_for(&self, write: &Write) -> bool {
        let name = |it: &Reservation| {
            (it.origin.gateway, it.origin.incarnation, it.origin.id, it.volume, it.extent)
        };
        name(self) == name(&Reservation::of(write))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Held {
    index: Index,
    reservation: Reservation,
    /// The sectors that no write with a later place has written.
    left: Vec<Extent>,
}

/// The reservations whose writes have not been applied, the oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reservations(VecDeque<Held>);

impl From<Index> for Place {
    fn from(index: Index) -> Place {
        Place::Reserved(index)
    }
}

fn place_of(write: &Write) -> Option<Index> {
    if let Some(Place::Reserved(index)) = write.place.as_deref() { Some(*index) } else { None }
}

impl Reservations {
    pub(super) fn add(&mut self, index: Index, reservation: Reservation) {
        self.drop_given_up(reservation.origin);
        self.0.push_back(Held { index, reservation, left: vec![reservation.extent] });
        self.drop_oldest(index);
    }

    /// Ends the reservation that `write` names, and returns the sectors that are left to it.
    pub(super) fn take(&mut self, write: &Write) -> Option<Vec<Extent>> {
        let at = self.0.binary_search_by_key(&place_of(write)?, |it| it.index).ok();
        let place = self.0.remove(at.filter(|at| self.0[*at].reservation.is_for(write))?)?;
        Some(place.left)
    }

    /// Takes the sectors of a write that is applied at `index` from all that have an earlier place.
    pub(super) fn note_write(&mut self, index: Index, write: &Write) {
        self.drop_given_up(write.origin);
        let (place, written) = (place_of(write).unwrap_or(index), write.piece.extent());
        for earlier in self.0.iter_mut().take_while(|it| it.index < place) {
            let Reservation { volume, extent, .. } = earlier.reservation;
            if volume == write.volume && extent.overlaps(written) && !earlier.left.is_empty() {
                earlier.left = earlier.left.iter().flat_map(|it| it.without(written)).collect();
            }
        }
        self.drop_oldest(index);
    }

    /// Drops those for which the gateway of `origin` no longer waits. Each adds to the cost of every
    /// write, and a host leaves some behind whenever it closes with writes under way.
    fn drop_given_up(&mut self, origin: Origin) {
        self.0.retain(|it| {
            let Origin { gateway, incarnation, id, .. } = it.reservation.origin;
            gateway != origin.gateway || incarnation == origin.incarnation && id >= origin.low_water
        });
    }

    fn items(&self) -> usize {
        self.0.iter().map(|it| 1 + it.left.len()).sum()
    }

    fn drop_oldest(&mut self, now: Index) {
        let mut items = self.items();
        while let Some(oldest) =
            self.0.pop_front_if(|it| items > ITEMS_MAX || now.0.abs_diff(it.index.0) > AGE_MAX)
        {
            items -= 1 + oldest.left.len();
        }
        if self.0.capacity() > 8 * self.0.len() {
            self.0.shrink_to(2 * self.0.len());
        }
    }
}

impl Validate for Reservations {
    fn validate(&self) -> Validity {
        at_most(self.items(), ITEMS_MAX)?;
        self.0.iter().try_for_each(|it| validate::extents(it.left.iter().copied(), SPAN_MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::format_12::{self, Connection, FencingToken};
    use crate::log::{Applied, Entry, Log};
    use crate::types::extent::{Content, Piece, SECTOR};
    use crate::types::ids::GatewayId;
    use crate::types::position::RequestId;

    /// A log with a volume, and the request that has last written each of its first sectors.
    struct Shard(Log, [u64; 4]);

    fn write(id: u64, sectors: std::ops::Range<u64>) -> Write {
        let (incarnation, low_water, fingerprint, volume, attachment, stamp) = Default::default();
        let token =
            FencingToken { attachment, host: None, connection: Connection::Session(1), stamp }
                .into();
        let (gateway, id) = (GatewayId(0), RequestId(id));
        let origin = Origin { gateway, incarnation, id, low_water, fingerprint };
        let content = Content::Zero((sectors.end - sectors.start) * SECTOR);
        let piece = Piece { offset: sectors.start * SECTOR, content };
        Write { origin, volume, token, piece: piece.into(), first: true, place: None }
    }

    impl Shard {
        fn new() -> Shard {
            let mut shard = Shard(Log::default(), [0; 4]);
            shard.log(Entry::Resize { volume: VolumeId(0), size: 1 << 30 });
            shard
        }

        fn log(&mut self, entry: Entry) -> Option<Applied> {
            self.0.append(entry);
            self.0.apply_next()
        }

        fn reserve(&mut self, write: Write) -> Write {
            self.log(format_12::Entry::Reserve(Reservation::of(&write)).into());
            Write { place: Some(Box::new(self.0.end().index.into())), ..write }
        }

        fn apply(&mut self, write: &Write) -> Option<[u64; 4]> {
            let applied = self.log(Entry::Write(write.clone().into()))?;
            for (_, piece) in applied.pieces() {
                let sectors = piece.offset / SECTOR..(piece.extent().end() / SECTOR).min(4);
                sectors.for_each(|it| self.1[it as usize] = write.origin.id.0);
            }
            Some(self.1)
        }
    }

    #[test]
    fn writes_take_effect_in_the_order_of_their_places_however_they_arrive() {
        for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            let mut shard = Shard::new();
            let writes = [shard.reserve(write(1, 0..4)), shard.reserve(write(2, 1..3))];
            let writes = [&writes[0], &writes[1], &write(3, 2..3)];
            assert_eq!(order.map(|it| shard.apply(writes[it]))[2], Some([1, 2, 3, 1]));
        }
    }

    #[test]
    fn a_write_gives_way_only_to_those_that_took_effect_after_its_reservation() {
        let mut shard = Shard::new();
        let earlier = write(1, 0..4);
        shard.apply(&earlier).unwrap();
        let reserved = shard.reserve(write(2, 0..4));
        shard.apply(&earlier).unwrap();
        shard
            .apply(&Write { place: Some(Box::new(Index(1).into())), ..write(3, 0..4) })
            .ok_or(())
            .unwrap_err();
        shard.reserve(write(4, 0..4));
        assert_eq!(shard.apply(&reserved), Some([2; 4]));
        shard.apply(&write(5, 0..1)).unwrap();
        assert_eq!(shard.apply(&reserved), Some([5, 2, 2, 2]));
    }

    #[test]
    fn a_write_without_its_own_reservation_is_refused_until_it_has_made_another() {
        let mut shard = Shard::new();
        let dropped = shard.reserve(write(1, 0..4));
        let other = Write { place: dropped.place.clone(), ..write(2, 0..4) };
        assert_eq!(shard.apply(&other), None);
        let mut elsewhere = write(0, 9..10);
        for id in 3..=3 + AGE_MAX {
            (elsewhere.origin.id, elsewhere.origin.low_water) = (RequestId(id), RequestId(id));
            elsewhere.origin.gateway = GatewayId(1);
            shard.apply(&elsewhere).unwrap();
        }
        let renewed = shard.reserve(dropped.clone());
        assert_eq!(shard.apply(&dropped), None);
        assert_eq!(shard.apply(&renewed), Some([1; 4]));
    }

    #[test]
    fn reservations_that_their_gateway_has_given_up_are_not_kept() {
        let mut table = Reservations::default();
        (0..600).for_each(|id| table.add(Index(id), Reservation::of(&write(id, 0..1))));
        let mut next = write(600, 9..10);
        (next.origin.gateway, next.origin.low_water) = (GatewayId(1), RequestId(590));
        table.note_write(Index(600), &next);
        assert_eq!(table.0.len(), 600);
        next.origin.gateway = GatewayId(0);
        table.note_write(Index(601), &next);
        assert_eq!(table.0.len(), 10);
        (next.origin.incarnation.0, next.origin.low_water) = (1, RequestId(0));
        table.add(Index(602), Reservation::of(&next));
        assert_eq!(table.0.len(), 1);
    }

    #[test]
    fn the_table_is_bounded() {
        let mut table = Reservations::default();
        (0..600).for_each(|id| table.add(Index(id), Reservation::of(&write(id, 0..1000))));
        (0..100).for_each(|id| table.note_write(Index(600 + id), &write(id, 2 * id..2 * id + 1)));
        assert!(table.validate().is_ok() && (1..600).contains(&table.0.len()));
    }
}
