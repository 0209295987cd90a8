//! Tracks the writes for which the first witness has had time to save a watermark.
//!
//! This does not ask what the witness saved. So a bug that fails to tell the witness, or to save,
//! shows up as an undetected rollback. The times are those of `docs/promises.md`, with a margin for
//! ticks and latency.

use std::ops::Range;
use std::time::Duration;

use twinsite_protocol::types::config::ConfigId;
use twinsite_protocol::types::ids::{GroupId, Peer, WitnessId};

use crate::event_queue::{Time, ms};
use crate::evidence::{Evidence, Request};
use crate::world::{Route, World};

const WITNESS: WitnessId = WitnessId(0);

/// The time from a write's acknowledgement until the witness has saved its watermark, for a group
/// in one site and for a group in both.
const SAVING_TIME_EXPOSED: Duration = ms(550);
const SAVING_TIME: Duration = ms(1450);

/// How long messages may still be held up after an obstacle has gone.
const DRAIN_TIME: Duration = ms(1200);

const WATCH_PERIOD: Duration = ms(100);

/// A period in which the witness must have a watermark for every write that was both issued and
/// acknowledged.
struct Period {
    group: GroupId,
    config: ConfigId,
    times: Range<Time>,
}

#[derive(Default)]
pub(super) struct Watermarks {
    periods: Vec<Period>,
    watched: Time,
}

impl Watermarks {
    pub(super) fn watch(&mut self, world: &World, evidence: &Evidence) {
        if world.now < self.watched + WATCH_PERIOD {
            return;
        }
        let last = std::mem::replace(&mut self.watched, world.now);
        for group in evidence.groups() {
            let membership = evidence.membership(group);
            let config = membership.newest();
            let saving = config.sole_site().map_or(SAVING_TIME, |_| SAVING_TIME_EXPOSED);
            let times = last.saturating_sub(saving)..world.now.saturating_sub(saving);
            let route = |node| Route { from: Peer::Node(node), to: Peer::Witness(WITNESS) };
            let tells = |node| {
                world.is_connected_since(route(node), times.start.saturating_sub(DRAIN_TIME))
            };
            if membership.since(times.start).count() == 1
                && config.members.iter().all(|placement| tells(placement.node))
                && world.has_saved_promptly(WITNESS, times.start)
            {
                self.add(Period { group, config: config.id, times });
            }
        }
    }

    fn add(&mut self, new: Period) {
        let continued = |old: &&mut Period| {
            (old.group, old.config, old.times.end) == (new.group, new.config, new.times.start)
        };
        match self.periods.iter_mut().rev().find(continued) {
            Some(old) => old.times.end = new.times.end,
            None => self.periods.push(new),
        }
    }

    /// Forgets all periods, because the witness's disk has been replaced.
    pub(super) fn forget(&mut self) {
        self.periods.clear();
    }

    /// Whether the witness's watermark must cover `write`, which it must if the write was issued
    /// and acknowledged within one of the recorded periods.
    pub(super) fn must_cover(&self, evidence: &Evidence, write: &Request) -> bool {
        let group = write.address.group;
        let timeline = evidence.membership(group).newest().id.timeline;
        self.periods.iter().filter(|it| (it.group, it.config.timeline) == (group, timeline)).any(
            |period| {
                period.times.start <= write.issued && write.acknowledged_before(period.times.end)
            },
        )
    }
}
