//! A witness's disk.

use std::collections::{BTreeMap, VecDeque};

use twinsite_protocol::types::ids::{GroupId, Peer, WitnessId};
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::witness::{
    GroupRecord, RecordChange, SaveId, Witness, WitnessInput, WitnessOutput,
};

use super::witness::WitnessProcess;
use super::{DiskHealth, Happening, Input, Notice, World};
use crate::agenda::Time;
use crate::coverage::Mark;
use crate::topology::Name;
use crate::trace::trace;

pub(crate) type GroupRecords = BTreeMap<GroupId, GroupRecord>;

#[derive(Default)]
pub(super) struct Cabinet {
    durable: GroupRecords,
    unsaved: VecDeque<(SaveId, GroupId, RecordChange)>,
    /// The end of the last save that a sick disk had a part in.
    sluggish_until: Time,
}

impl Cabinet {
    /// Makes the oldest `count` saves durable, and names the last of them.
    fn save(&mut self, count: usize) -> Option<SaveId> {
        let mut last = None;
        for (id, group, change) in self.unsaved.drain(..count) {
            change.apply(group, &mut self.durable);
            last = Some(id);
        }
        last
    }
}

impl World {
    pub(crate) fn group_records(&mut self, witness: WitnessId) -> &mut GroupRecords {
        &mut self.cabinets[usize::from(witness.0)].durable
    }

    pub(crate) fn saved_group_record(
        &self,
        witness: WitnessId,
        group: GroupId,
    ) -> Option<&GroupRecord> {
        self.cabinets[usize::from(witness.0)].durable.get(&group)
    }

    /// The last whole group record that the witness has written, whether or not it is durable yet.
    pub(crate) fn latest_group_record(
        &self,
        witness: WitnessId,
        group: GroupId,
    ) -> Option<&GroupRecord> {
        let mut unsaved = self.cabinets[usize::from(witness.0)].unsaved.iter();
        match unsaved.rfind(|(_, of, it)| {
            *of == group && !matches!(it, RecordChange::Raise(..) | RecordChange::Shard(_))
        }) {
            Some((.., RecordChange::Put(group_record))) => Some(group_record),
            Some(_) => None,
            None => self.saved_group_record(witness, group),
        }
    }

    pub(crate) fn has_saved_all(&self, witness: WitnessId) -> bool {
        self.cabinets[usize::from(witness.0)].unsaved.is_empty()
    }

    /// Whether no save has been held up since `time`.
    pub(crate) fn has_saved_promptly(&self, witness: WitnessId, time: Time) -> bool {
        self.cabinets[usize::from(witness.0)].sluggish_until <= time
    }

    pub(super) fn boot_witness(
        &mut self,
        id: WitnessId,
        seed: u64,
        now: Instant,
    ) -> WitnessProcess {
        let (lanes, records) = (self.witness_lanes, Vec::from_iter(self.group_records(id).clone()));
        WitnessProcess::new(lanes, seed, |lane| {
            let witness =
                Witness::on_lane(lane, lanes, id, seed ^ u64::from(lane.0), &records, now)
                    .with_version(self.in_force());
            if self.witnesses_await_recall { witness.awaiting_recall(now) } else { witness }
        })
    }

    pub(super) fn file(&mut self, witness: WitnessId, output: WitnessOutput) {
        let peer = Peer::Witness(witness);
        trace!(self, "witness", "{} {output:?}", Name(peer));
        match output {
            WitnessOutput::Save(id, group, change) => {
                self.check_readable(peer, &change);
                if self.has_saved_all(witness) {
                    self.schedule_save(witness);
                }
                self.cabinets[usize::from(witness.0)].unsaved.push_back((id, group, change));
                self.notices.push_back(Notice::Did(peer, Mark::new("witness", "Save")));
            }
            WitnessOutput::Post(_) => unreachable!("mail stays inside the process"),
            WitnessOutput::Arbitration(arbitration) => {
                self.notices.push_back(Notice::Arbitration(witness, arbitration));
            }
            WitnessOutput::Promotion(group, result) => {
                self.notices.push_back(Notice::Promotion(witness, group, result));
            }
        }
    }

    pub(super) fn save(&mut self, witness: WitnessId) {
        let peer = Peer::Witness(witness);
        if self.disk_health(peer).is_stuck() {
            return self.schedule_save(witness);
        }
        let cabinet = &mut self.cabinets[usize::from(witness.0)];
        let last = cabinet.save(self.rng.within(1..=cabinet.unsaved.len()));
        self.note_saved_tail_limits(witness);
        if !self.has_saved_all(witness) {
            self.schedule_save(witness);
        }
        if let Some(last) = last {
            trace!(self, "witness", "{} saved {last:?}", Name(peer));
            self.tell(peer, Input::Witness(WitnessInput::Saved(last)));
        }
    }

    pub(super) fn crash_cabinet(&mut self, witness: WitnessId) {
        let cabinet = &mut self.cabinets[usize::from(witness.0)];
        cabinet.save(self.rng.within(0..=cabinet.unsaved.len()));
        cabinet.unsaved.clear();
        self.note_saved_tail_limits(witness);
    }

    fn note_saved_tail_limits(&mut self, witness: WitnessId) {
        let records = self.group_records(witness).iter();
        let limits =
            records.flat_map(|(group, it)| it.tail_limits().iter().map(|it| (*group, *it)));
        for (group, limit) in Vec::from_iter(limits) {
            self.note_tail_limit(group, limit);
        }
    }

    fn schedule_save(&mut self, witness: WitnessId) {
        let peer = Peer::Witness(witness);
        let (run, delay) = (self.process(peer).run, self.disk_latency(peer));
        if self.disk_health(peer) != DiskHealth::Good {
            self.cabinets[usize::from(witness.0)].sluggish_until = self.now + delay;
        }
        self.after(delay, Happening::Save(witness, run));
    }
}
