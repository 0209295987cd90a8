//! The writes that the first witness has had the time to save a watermark for.
//!
//! What it did save is not asked, so that a failure to tell it, or to save, shows as a rollback that
//! goes unnoticed. The times are those of `docs/dev/fault-model.md`, with room for ticks and latency.

use std::ops::Range;
use std::time::Duration;

use twinsite_protocol::types::config::ConfigId;
use twinsite_protocol::types::ids::{GroupId, Peer, ShardIndex, WitnessId};

use crate::agenda::{Time, ms};
use crate::evidence::{Evidence, Request};
use crate::world::{Route, World};

const WITNESS: WitnessId = WitnessId(0);

/// From an acknowledgement until the witness has saved it, for a survivor and for a mirror.
const SAVING_TIME_EXPOSED: Duration = ms(550);
const SAVING_TIME: Duration = ms(1450);

/// How long messages may still be held up after an obstacle has gone.
const AFTERMATH: Duration = ms(1200);

const WATCH_PERIOD: Duration = ms(100);

/// A time in which every write that was both issued and acknowledged is owed a watermark.
struct Spell {
    group: GroupId,
    config: ConfigId,
    times: Range<Time>,
}

#[derive(Default)]
pub(crate) struct Watermarks {
    spells: Vec<Spell>,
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
            let tells =
                |node| world.is_in_touch(route(node), times.start.saturating_sub(AFTERMATH));
            if membership.since(times.start).count() == 1
                && config.members.iter().all(|placement| tells(placement.node))
                && world.has_saved_promptly(WITNESS, times.start)
            {
                self.add(Spell { group, config: config.id, times });
            }
        }
    }

    fn add(&mut self, new: Spell) {
        let continued = |old: &&mut Spell| {
            (old.group, old.config, old.times.end) == (new.group, new.config, new.times.start)
        };
        match self.spells.iter_mut().rev().find(continued) {
            Some(old) => old.times.end = new.times.end,
            None => self.spells.push(new),
        }
    }

    /// The witness has been given another disk.
    pub(crate) fn forget(&mut self) {
        self.spells.clear();
    }

    /// The time before which a copy must have every write, unless the witness says that its disk is
    /// old. Only the writes that were acknowledged before `until` count.
    pub(crate) fn horizon(
        &self,
        evidence: &Evidence,
        group: GroupId,
        shard: ShardIndex,
        until: Time,
    ) -> Time {
        let mut writes = evidence.history.writes(group).rev();
        let last = writes.find(|write| {
            write.address.shard == shard
                && write.acknowledged_before(until)
                && self.is_owed_for(evidence, write)
        });
        last.map_or(Time::ZERO, |write| write.issued)
    }

    pub(crate) fn is_owed_for(&self, evidence: &Evidence, write: &Request) -> bool {
        let group = write.address.group;
        let timeline = evidence.membership(group).newest().id.timeline;
        self.spells.iter().filter(|it| (it.group, it.config.timeline) == (group, timeline)).any(
            |spell| spell.times.start <= write.issued && write.acknowledged_before(spell.times.end),
        )
    }
}
