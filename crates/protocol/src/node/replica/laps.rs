//! Reading a whole shard before one of its copies is dropped.
//!
//! A copy that has been replaced saves what the members have lost, but they know only of the rot that
//! they have read. So it first asks, through the witness, for a **lap**: the scrub runs at full speed
//! until it is back where it was. Each member times a lap by its own log, so the restart of one does
//! not make it begin again.

use crate::membership::LapId;
use crate::node::durable_state::DurableReplica;
use crate::node::shared::Cx;
use crate::types::config::Timeline;
use crate::types::scrub::ScrubPoint;
use crate::util::tables::SmallVec;

struct Lap {
    id: LapId,
    timeline: Timeline,
    /// With the number of passes that the scrub has completed by then.
    end: (u64, ScrubPoint),
    is_wanted: bool,
    is_complete: bool,
}

#[derive(Default)]
pub(super) struct Laps {
    /// As a replaced copy, the lap that it waits for.
    awaited: Option<LapId>,
    /// As a member, those that the witness has asked for.
    begun: Vec<Lap>,
}

impl Laps {
    /// Follows the copy's position, and the laps that the witness now wants.
    pub(super) fn follow(&mut self, cx: &mut Cx, wanted: &[LapId]) {
        if cx.membership().is_none() {
            let has_data = !cx.durable.log.volumes().is_empty() || cx.durable.staging.is_some();
            self.awaited = (cx.durable.is_replaced() && has_data)
                .then(|| self.awaited.unwrap_or_else(|| LapId(cx.shared.rng.next_u32())));
            return self.begun.clear();
        }
        self.awaited = None;
        let (timeline, scrub) = (cx.durable.timeline, cx.durable.log.scrub());
        self.begun.retain(|lap| lap.timeline == timeline);
        self.begun.iter_mut().for_each(|lap| lap.is_wanted = wanted.contains(&lap.id));
        for &id in wanted {
            if self.begun.iter().all(|lap| lap.id != id) {
                // Those have stayed until now in case a witness had only lost sight of their copies.
                self.begun.retain(|lap| lap.is_wanted);
                let end = (scrub.passes + 1, scrub.point());
                self.begun.push(Lap { id, timeline, end, is_wanted: true, is_complete: false });
            }
        }
    }

    /// Returns whether a lap has just been completed.
    pub(super) fn advance(&mut self, durable: &DurableReplica) -> bool {
        let scrub = durable.log.scrub();
        let has_ended =
            |lap: &&mut Lap| !lap.is_complete && lap.end <= (scrub.passes, scrub.point());
        let mut is_news = false;
        for lap in self.begun.iter_mut().filter(has_ended) {
            (lap.is_complete, is_news) = (true, true);
        }
        is_news
    }

    pub(super) fn is_idle(&self) -> bool {
        self.begun.iter().all(|lap| lap.is_complete)
    }

    pub(super) fn is_running(&self) -> bool {
        self.begun.iter().any(|lap| lap.is_wanted && !lap.is_complete)
    }

    /// See [`Report::laps`](crate::membership::Report::laps).
    pub(super) fn to_report(&self) -> SmallVec<LapId> {
        let complete = self.begun.iter().filter(|lap| lap.is_complete).map(|lap| lap.id);
        self.awaited.into_iter().chain(complete).collect()
    }
}
