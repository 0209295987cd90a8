//! Comparing the members' images online, for `group verify` and for the background scrub.
//!
//! The sequencer logs each step, and every member computes the digests of the same blocks when it
//! applies that entry. All thus read at the same log index, and live writes cause no false
//! differences.
//!
//! A member that finds bad checksums answers only after it has tried to repair them, so a pass
//! never runs ahead of its repairs. The sequencer then has those blocks compared again, and counts
//! a block as repaired only if every replica can read it by then.
//!
//! Of an image that has a parent, each member reads only its layer. Resyncs and repairs can leave members
//! with different blocks there, so where their lists differ, the next step reads the whole image.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::OpenView;
use crate::log::scrub_order::ScrubStep;
use crate::log::{Entry, Log};
use crate::node::shared::Cx;
use crate::types::extent::BLOCK;
use crate::types::ids::{NodeId, VolumeId};
use crate::types::position::Index;
use crate::types::scrub::ScrubState;
use crate::types::store::{Digests, Query};
use crate::types::time::{Instant, LEASE};
use crate::wire::message::ViewMessage;
use crate::wire::version_19;

/// The most blocks of data that a step reads. They are few enough not to delay hosts' reads for long.
const STEP_BLOCKS: u32 = 256;

/// The steps that wait at one store share about this many blocks, because resyncs, repairs and
/// checkpoints wait for them. After damage, all of a node's groups take steps at once.
const QUEUED_BLOCKS: u32 = 4 * STEP_BLOCKS;
const STEP_BLOCKS_MIN: u32 = 8;

/// Members may read different amounts, since a step counts only as far as all have read.
pub(super) fn digest_query(
    cx: &Cx,
    volume: VolumeId,
    parent: Option<VolumeId>,
    from: u64,
) -> Query<VolumeId> {
    let share = QUEUED_BLOCKS / (cx.shared.queries.scrub_steps + 1);
    let limit = share.clamp(STEP_BLOCKS_MIN, STEP_BLOCKS);
    match parent {
        Some(since) => Query::DigestWritten { volume, since, from, limit },
        None => Query::Digest { volume, from, limit },
    }
}

/// A step whose answers the sequencer is collecting.
#[derive(Default)]
struct Comparison {
    index: Index,
    image: VolumeId,
    is_of_layer: bool,
    /// The version of the snapshots by which the step was chosen.
    snapshots: Index,
    scrubbed_before: u64,
    digests: BTreeMap<NodeId, Digests>,
    /// The members that have sent the [`DISCLAIMER`].
    uncounted: BTreeSet<NodeId>,
}

/// The pacing of a background pass. A step that covers some fraction of the shard is followed by a
/// pause of that fraction of the period.
#[derive(Clone, Copy)]
struct Schedule {
    period: Duration,
    shard_bytes: u64,
    due: Instant,
}

impl Schedule {
    fn pause_for(&self, bytes: u64) -> Duration {
        self.period.mul_f64((bytes as f64 / self.shard_bytes.max(1) as f64).min(1.0))
    }
}

/// The sequencer's side of the scrub, in one view.
pub(super) struct Verifier {
    /// The state in the log, with the changes that have yet to be committed.
    state: Box<ScrubState>,
    comparison: Option<Comparison>,
    /// Blocks at or after the cursor, each with the members that have tried to repair it. They are
    /// compared again.
    damaged: BTreeMap<(VolumeId, u64), BTreeSet<NodeId>>,
    /// Whether the members' layers differ at the cursor.
    needs_whole_image: bool,
    schedule: Option<Schedule>,
    is_in_lap: bool,
    /// No step is chosen until this entry has committed, since it may add a volume at the cursor.
    waits_for: Index,
    /// At every member, the last request for which it has taken a step.
    answered_request: u64,
}

impl Verifier {
    /// Whether its next step waits for the schedule.
    pub(super) fn is_idle(&self) -> bool {
        self.comparison.is_none()
            && self.damaged.is_empty()
            && !(self.state.is_urgent() || self.is_in_lap || self.needs_whole_image)
    }

    /// Starts from the state at the end of the log, whose tail may restart the pass or take it back.
    pub(super) fn resume(log: &Log) -> Verifier {
        let mut verifier = Verifier::new(log.scrub());
        for (position, entry) in log.unapplied() {
            match entry {
                Entry::Rescrub(_) => verifier.state.restart_after_damage(),
                Entry::Scrubbed(state) => verifier.state = state.clone(),
                Entry::Clone { .. } => verifier.waits_for = position.index,
                _ => {}
            }
        }
        verifier
    }

    fn new(state: &ScrubState) -> Verifier {
        let state = Box::new(*state);
        Verifier {
            state,
            comparison: None,
            damaged: BTreeMap::new(),
            needs_whole_image: false,
            schedule: None,
            is_in_lap: false,
            waits_for: Index(0),
            answered_request: 0,
        }
    }

    /// Returns whether the step that has just been applied is this member's first for a request.
    pub(super) fn note_step(&mut self, log: &Log) -> bool {
        let request = log.scrub().findings.request;
        request != 0 && std::mem::replace(&mut self.answered_request, request) != request
    }

    /// Adds a step to the findings, as far as the first block that has to be compared again.
    fn tally(&mut self, Comparison { image: volume, is_of_layer, digests, .. }: Comparison) {
        let mut blocks = BTreeMap::<u64, Vec<_>>::new();
        for (block, fingerprint) in digests.values().flat_map(|digests| &digests.blocks) {
            blocks.entry(*block).or_default().push(*fingerprint);
        }
        let mut end = digests.values().map(|digests| digests.next).min().unwrap_or(0);
        for (member, digests) in &digests {
            for (block, _) in digests.blocks.iter().filter(|(_, it)| it.is_none()) {
                if self.damaged.entry((volume, *block)).or_default().insert(*member) {
                    end = end.min(*block);
                }
            }
        }
        let uneven = blocks.range(..end).find(|(_, it)| is_of_layer && it.len() < digests.len());
        self.needs_whole_image = uneven.is_some();
        let end = uneven.map_or(end, |(block, _)| *block);
        let findings = &mut self.state.findings;
        let mut still_damaged = 0;
        for (_, listed) in blocks.range(..end) {
            let good: Vec<_> = listed.iter().flatten().collect();
            // A replica that does not list a block holds zeros there.
            let zeros = digests.len() - listed.len();
            let differs = good.iter().any(|other| *other != good[0] || zeros > 0);
            let (damaged, lost) = (good.len() < listed.len(), good.is_empty() && zeros == 0);
            findings.blocks_compared += 1;
            findings.blocks_different += u64::from(differs);
            findings.blocks_lost += u64::from(lost);
            findings.blocks_unrepaired += u64::from(damaged && !lost);
            still_damaged += u64::from(damaged);
        }
        let compared_again =
            self.damaged.extract_if((volume, 0)..(volume, end), |_, _| true).count();
        findings.blocks_repaired += compared_again as u64 - still_damaged;
        self.state.cursor.1 = end;
    }
}

impl OpenView {
    /// Records a member's answer to a step.
    pub(super) fn handle_digests(
        &mut self,
        from: NodeId,
        index: Index,
        digests: Digests,
        has_lost_file: bool,
    ) {
        let Some(step) = &mut self.verifier.comparison else { return };
        if index == step.index && has_lost_file || version_19::tells_of_lost_file(index) {
            step.uncounted.insert(from);
        }
        if index == step.index {
            step.digests.insert(from, digests);
        }
    }

    fn answer_step(&mut self, cx: &mut Cx, index: Index, digests: Digests) {
        let has_lost_file = cx.shared.has_lost_file;
        if self.sequencer == cx.shared.id {
            return self.handle_digests(cx.shared.id, index, digests, has_lost_file);
        }
        let answer = ViewMessage::Digests(index, digests, has_lost_file);
        for message in version_19::digests(cx.shared.in_force, answer) {
            self.send(cx, self.sequencer, message);
        }
    }

    /// Answers the last step once its repairs have finished. At the sequencer, it also completes a
    /// step that all have answered, and starts the next if that is urgent or part of a lap.
    pub(in crate::node) fn verify(&mut self, cx: &mut Cx, may_serve: bool, in_lap: bool) {
        let repairing = self.has_background_repair();
        if let Some((index, digests)) = self.unsent_digests.take_if(|_| !repairing) {
            self.answer_step(cx, index, digests);
        }
        if self.sequencer != cx.shared.id {
            return;
        }
        self.verifier.is_in_lap = in_lap;
        let copies = self.others.len() + 1;
        if let Some(step) = self.verifier.comparison.take_if(|it| it.digests.len() == copies) {
            self.finish_step(cx, step);
        }
        let Verifier { state, comparison: None, damaged, waits_for, .. } = &mut self.verifier
        else {
            return;
        };
        if state.accept_request(cx.durable.layout.verify) {
            damaged.clear();
            *waits_for = cx.durable.log.end().index;
            // Every member must know of the request by its first step.
            let accepted = Entry::Scrubbed(state.clone());
            self.append(cx, accepted);
        }
        let Verifier { state, damaged, .. } = &self.verifier;
        if state.is_urgent() || in_lap || !damaged.is_empty() || self.verifier.needs_whole_image {
            match may_serve {
                true => self.begin_step(cx),
                false => cx.wake_at(cx.now + LEASE),
            }
        }
    }

    /// As the sequencer, restarts the pass at full speed for a damaged member.
    pub(super) fn rescrub(&mut self, cx: &mut Cx, member: NodeId) {
        let Verifier { state, comparison, damaged, .. } = &mut self.verifier;
        state.restart_after_damage();
        *comparison = None;
        damaged.clear();
        self.append(cx, Entry::Rescrub(member));
    }

    /// As the sequencer, takes a pass on which somebody relies back as far as `entry` requires. That is
    /// logged first, so that no later view has the entry without it. A background pass goes on, since
    /// it might otherwise never end.
    pub(super) fn rewind_scrub_for(&mut self, cx: &mut Cx, entry: &Entry) {
        let verifier = &mut self.verifier;
        if self.sequencer == cx.shared.id
            && (verifier.state.is_urgent() || verifier.is_in_lap)
            && let Some(volume) = cx.durable.log.scrub_setback(&verifier.state, entry)
        {
            (verifier.state.cursor, verifier.state.level) = ((volume, 0), None);
            verifier.comparison = None;
            verifier.damaged.clear();
            let rewound = Entry::Scrubbed(verifier.state.clone());
            self.verifier.waits_for = self.append(cx, rewound);
        }
    }

    /// As the sequencer, reschedules the background pass if the period or the shard's size has
    /// changed.
    pub(super) fn schedule_scrub(&mut self, cx: &mut Cx) {
        let wanted =
            cx.durable.layout.volumes.iter().filter(|it| it.shard == cx.durable.placement.shard);
        let wanted_bytes = wanted.fold(0, |sum, volume| volume.size.saturating_add(sum));
        let shard_bytes = wanted_bytes.max(cx.durable.log.size());
        let period = cx.durable.layout.scrub_period;
        let is_current = |it: Schedule| (it.period, it.shard_bytes) == (period, shard_bytes);
        if self.verifier.schedule.is_some_and(is_current) {
            return;
        }
        // The time of the last step is not stored. Waiting a random fraction of a pause gives the
        // right average rate however often views end, and keeps a node's groups from starting
        // together.
        let mut schedule = Schedule { period, shard_bytes, due: cx.now };
        let share = f64::from(cx.shared.rng.next_u32()) / f64::from(u32::MAX);
        schedule.due = cx.now + schedule.pause_for(u64::from(STEP_BLOCKS) * BLOCK).mul_f64(share);
        self.set_schedule(cx, schedule);
    }

    /// Takes the step of the background pass that has come due.
    pub(in crate::node) fn scrub(&mut self, cx: &mut Cx, may_serve: bool) {
        if !may_serve {
            cx.shared.scrubs.set(cx.group, cx.now + LEASE);
        } else if self.verifier.comparison.is_none() {
            self.begin_step(cx);
        }
    }

    /// How far the background pass is behind its schedule.
    pub(in crate::node) fn scrub_lag(&self, now: Instant) -> Duration {
        self.verifier.schedule.map_or(Duration::ZERO, |schedule| now.since(schedule.due))
    }

    fn set_schedule(&mut self, cx: &mut Cx, schedule: Schedule) {
        self.verifier.schedule = Some(schedule);
        cx.shared.scrubs.cancel(cx.group);
        cx.shared.scrubs.set(cx.group, schedule.due);
    }

    fn begin_step(&mut self, cx: &mut Cx) {
        if cx.durable.log.committed().index < self.verifier.waits_for {
            return cx.shared.scrubs.set(cx.group, cx.now + LEASE);
        }
        let Verifier { state, damaged, .. } = &mut self.verifier;
        let scrubbed_before = cx.durable.log.scrubbed_bytes(state);
        let copies = self.others.len() as u32 + 1;
        let fewest = &mut state.findings.copies;
        *fewest = if *fewest == 0 { copies } else { copies.min(*fewest) };
        let next = cx.durable.log.next_scrub_step(state);
        // Blocks of any other volume were in one that has been deleted since.
        damaged.retain(|(volume, _), _| next.is_some_and(|next| next.link.image == *volume));
        let Some(ScrubStep { volume, link, from }) = next else {
            // The volumes that were left have been deleted, or there never were any.
            let is_empty = cx.durable.log.volumes().is_empty();
            return self.save_progress(cx, if is_empty { u64::MAX } else { 0 });
        };
        (state.cursor, state.level) = ((volume, from), Some(link.level));
        let (image, parent) =
            (link.image, link.parent.filter(|_| !self.verifier.needs_whole_image));
        let entry = match parent {
            Some(parent) => Entry::CompareLayer { image, parent, from },
            None => Entry::Compare { volume: image, from },
        };
        self.verifier.comparison = Some(Comparison {
            index: self.append(cx, entry),
            image,
            is_of_layer: parent.is_some(),
            snapshots: cx.durable.log.snapshots().version(),
            scrubbed_before,
            digests: BTreeMap::new(),
            uncounted: BTreeSet::new(),
        });
    }

    fn finish_step(&mut self, cx: &mut Cx, step: Comparison) {
        let before = step.scrubbed_before;
        // A count of zero would mean that the pass has yet to take a step.
        let counted = step.digests.keys().filter(|it| !step.uncounted.contains(it)).count().max(1);
        let fewest = &mut self.verifier.state.findings.copies;
        *fewest = (counted as u32).min(*fewest);
        // The image may have had another layer by the time that it was read.
        match step.snapshots == cx.durable.log.snapshots().version() {
            true => self.verifier.tally(step),
            false => self.verifier.damaged.clear(),
        }
        let after = cx.durable.log.scrubbed_bytes(&self.verifier.state);
        self.save_progress(cx, after.saturating_sub(before));
    }

    /// Logs the state after a step that covered `bytes` of the shard, and schedules the next step.
    fn save_progress(&mut self, cx: &mut Cx, bytes: u64) {
        let Verifier { state, schedule, .. } = &mut self.verifier;
        let schedule = schedule.map(|schedule| {
            let start = if state.is_urgent() { cx.now } else { schedule.due };
            Schedule { due: start + schedule.pause_for(bytes), ..schedule }
        });
        if cx.durable.log.next_scrub_step(state).is_none() {
            state.finish_pass();
        }
        let entry = Entry::Scrubbed(state.clone());
        self.append(cx, entry);
        if let Some(schedule) = schedule {
            self.set_schedule(cx, schedule);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VOLUME: VolumeId = VolumeId(1);
    const GOOD: Option<[u8; 16]> = Some([1; 16]);

    /// Gives the verifier each replica's digests of the volume's blocks from its cursor on.
    fn compare(verifier: &mut Verifier, copies: [[Option<[u8; 16]>; 4]; 2]) {
        let from = verifier.state.cursor.1 as usize;
        let digests =
            |all: [_; 4]| Digests { blocks: (0..).zip(all).skip(from).collect(), next: 4 };
        let digests = (0..).map(NodeId).zip(copies.map(digests)).collect();
        verifier.tally(Comparison { image: VOLUME, digests, ..Comparison::default() });
    }

    #[test]
    fn a_block_counts_as_repaired_only_if_a_second_comparison_finds_it_good() {
        let mut verifier = Verifier::new(&ScrubState::default());
        compare(&mut verifier, [[GOOD, GOOD, GOOD, None], [GOOD, None, None, None]]);
        assert_eq!(verifier.state.cursor.1, 1);
        assert_eq!(verifier.state.findings.blocks_repaired, 0);

        compare(&mut verifier, [[GOOD, GOOD, GOOD, None], [GOOD, GOOD, None, None]]);
        let found = verifier.state.findings;
        assert_eq!(verifier.state.cursor.1, 4);
        assert_eq!(found.blocks_compared, 4);
        assert_eq!((found.blocks_repaired, found.blocks_unrepaired, found.blocks_lost), (1, 1, 1));
    }

    #[test]
    fn a_block_is_compared_again_for_each_member_that_finds_it_damaged() {
        let mut verifier = Verifier::new(&ScrubState::default());
        let ahead = Digests { blocks: vec![(0, GOOD), (1, None)], next: 2 };
        let behind = Digests { blocks: vec![(0, GOOD)], next: 1 };
        let digests = [(NodeId(0), ahead), (NodeId(1), behind)].into();
        verifier.tally(Comparison { image: VOLUME, digests, ..Comparison::default() });
        compare(&mut verifier, [[GOOD; 4], [GOOD, None, GOOD, GOOD]]);
        compare(&mut verifier, [[GOOD; 4]; 2]);
        let found = verifier.state.findings;
        assert_eq!((found.blocks_repaired, found.blocks_unrepaired), (1, 0));
    }
}
