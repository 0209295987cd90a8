//! One limit's account, which its connections share by what their requests cost.
//!
//! A request's price is the time that it takes at the limit's rate. It is due when it would be paid for
//! if all that are unpaid shared that rate equally, and the time that passes pays for the one that is due first.
//! So requests of one size take turns, a small one overtakes large ones, and none is put off for ever.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::gateway::interface::ConnectionId;
use crate::types::ids::VolumeId;
use crate::types::limit::IoLimit;
use crate::types::time::Instant;

/// How much unused time may be saved up. It is several ticks, since only a tick is sure to end a wait.
const BURST: Duration = Duration::from_millis(100);

/// A connection, and the volume whose limits apply to it. The pair is unique among all lanes.
pub(in crate::gateway::admission) type Payer = (VolumeId, ConnectionId);

#[derive(Default)]
pub(super) struct Bucket {
    limit: IoLimit,
    /// One for requests, and one for bytes.
    debts: [Debts; 2],
}

impl Bucket {
    /// A debt was run up at the old rate, so a new limit begins without it.
    pub(super) fn set(&mut self, limit: IoLimit) {
        if self.limit != limit {
            *self = Bucket { limit, ..Bucket::default() };
        }
    }

    /// Keeps the debts, for a limit that is often adjusted.
    pub(super) fn adjust(&mut self, limit: IoLimit) {
        self.limit = limit;
    }

    fn prices(&mut self, bytes: u64) -> impl Iterator<Item = (&mut Debts, u64)> {
        let prices = [(1, self.limit.requests_per_second), (bytes, self.limit.bytes_per_second)]
            .map(|(units, rate)| rate.map_or(0, |rate| units.saturating_mul(1_000_000_000) / rate));
        self.debts.iter_mut().zip(prices).filter(|(_, price)| *price > 0)
    }

    pub(super) fn charge(&mut self, now: Instant, payer: Payer, bytes: u64) {
        self.prices(bytes).for_each(|(debts, price)| debts.add(now, payer, price));
    }

    pub(super) fn refund(&mut self, payer: Payer, bytes: u64) {
        self.prices(bytes).for_each(|(debts, price)| debts.refund(payer, price));
    }

    /// When the payer's last request may go on, unless it is overtaken meanwhile.
    pub(super) fn turn(&mut self, now: Instant, payer: Payer) -> Instant {
        self.debts.iter_mut().filter_map(|it| it.turn(now, payer)).fold(now, Instant::max)
    }
}

/// When a request is due, and its number.
type Place = (u64, u64);

/// The requests that are not paid for yet. Times and prices are in nanoseconds.
#[derive(Default)]
struct Debts {
    /// A connection is charged for its next request only when the last has had its turn, which bounds it.
    queue: BTreeMap<Place, (Payer, u64)>,
    places: BTreeSet<(Payer, Place)>,
    total: u128,
    /// The time before this has been spent.
    spent_until: u64,
    last_number: u64,
}

impl Debts {
    fn pay(&mut self, now: Instant) {
        while let Some((&place, _)) = self.queue.first_key_value()
            && let time @ 1.. = (now.0 * 1000).saturating_sub(self.spent_until)
        {
            self.spent_until += self.reduce(place, time);
        }
        self.spent_until = self.spent_until.max(now.before(BURST).0 * 1000);
    }

    /// Returns how much of `amount` the request has needed.
    fn reduce(&mut self, place: Place, amount: u64) -> u64 {
        let (payer, owed) = self.queue.get_mut(&place).expect("the request is unpaid");
        let amount = amount.min(*owed);
        *owed -= amount;
        self.total -= u128::from(amount);
        if *owed == 0 {
            self.places.remove(&(*payer, place));
            self.queue.remove(&place);
        }
        amount
    }

    fn last_of(&self, payer: Payer) -> Option<Place> {
        let mut own = self.places.range((payer, (0, 0))..=(payer, (u64::MAX, u64::MAX)));
        own.next_back().map(|(_, place)| *place)
    }

    /// No request overtakes one of its own connection.
    fn add(&mut self, now: Instant, payer: Payer, price: u64) {
        self.pay(now);
        let due = price.saturating_mul(self.queue.len() as u64 + 1).saturating_add(now.0 * 1000);
        self.last_number += 1;
        let place = (self.last_of(payer).map_or(due, |last| due.max(last.0)), self.last_number);
        self.queue.insert(place, (payer, price));
        self.places.insert((payer, place));
        self.total += u128::from(price);
    }

    fn refund(&mut self, payer: Payer, price: u64) {
        let unpaid = self.last_of(payer).map_or(0, |place| self.reduce(place, price));
        self.spent_until = self.spent_until.saturating_sub(price - unpaid);
    }

    /// When all that precede the payer's last request will have been paid for, if there are any.
    fn turn(&mut self, now: Instant, payer: Payer) -> Option<Instant> {
        self.pay(now);
        let before = Some(self.owed_before(self.last_of(payer)?)).filter(|it| *it > 0)?;
        let end = u64::try_from(u128::from(self.spent_until) + before).unwrap_or(u64::MAX);
        Some(Instant(end.div_ceil(1000)))
    }

    /// It counts from both ends, since a request is near one of them when it arrives and when it is next.
    fn owed_before(&self, place: Place) -> u128 {
        let owed = |(_, &(_, owed)): (&Place, &(Payer, u64))| u128::from(owed);
        let (mut rest, mut before, mut after) = (self.queue.range(place..).map(owed), 0, 0);
        for earlier in self.queue.range(..place).map(owed) {
            let Some(later) = rest.next() else { return self.total - after };
            (before, after) = (before + earlier, after + later);
        }
        before
    }
}
