//! The joiner's side of a resync: it stages the chunks that the source sends.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::diverged_export::{DivergedExport, has_lost_volumes};
use super::{StagingStep, digest_compare};
use crate::membership::Image;
use crate::node::Step;
use crate::node::replica::Purpose;
use crate::node::shared::Cx;
use crate::types::config::Timeline;
use crate::types::ids::{Lsn, NodeId, VolumeId};
use crate::types::log::Index;
use crate::types::scrub::LostSectors;
use crate::types::store::Answer;
use crate::types::time::Instant;
use crate::wire::message::{
    Attempt, Basis, ChunkId, GroupMessage, ResumePoint, ResyncMessage, StagingId,
};

/// The most surveys that may wait for the store. A source asks for one at a time in each attempt.
const SURVEYS_MAX: usize = 256;

/// How long an answer may wait for an export before the source is told so.
const DELAY: Duration = Duration::from_secs(1);

/// The joiner's state for the current attempt.
struct CurrentAttempt {
    source: NodeId,
    attempt: Attempt,
    /// Answers to the source, each waiting for a record to be durable. The source's window bounds
    /// their number.
    answers: VecDeque<(Lsn, ResyncMessage)>,
    diverged_export: DivergedExport,
    /// Since when the first answer has waited for the export.
    waiting_since: Option<Instant>,
    has_told_of_delay: bool,
}

/// The state of a replica as the target of a resync.
#[derive(Default)]
pub(in crate::node) struct Joiner {
    current: Option<CurrentAttempt>,
    /// An export of the whole image, before the replica is dropped or its lost volumes are
    /// replaced. One can be cancelled and another begun while the disk is still busy with the
    /// first, so each has its own id.
    whole_export: Option<(Attempt, DivergedExport)>,
    /// An export of what the image has of the sectors that the members have lost, before the replica
    /// is dropped.
    salvage: Option<(Attempt, LostSectors, DivergedExport)>,
    /// A source's `Begin` message, which waits until an image of lost volumes has been exported.
    postponed: Option<(NodeId, Attempt, ResyncMessage)>,
    /// The timeline of the last image of lost volumes that this process has exported.
    exported_timeline: Option<Timeline>,
    /// The surveys that the store has yet to answer.
    surveys: usize,
}

fn send(cx: &mut Cx, to: NodeId, attempt: Attempt, message: ResyncMessage) {
    cx.send(to, GroupMessage::Resync(attempt, Box::new(message)));
}

impl Joiner {
    pub(in crate::node) fn stop(&mut self) {
        (self.current, self.postponed, self.salvage) = (None, None, None);
    }

    pub(in crate::node) fn is_current_attempt(&self, source: NodeId, attempt: Attempt) -> bool {
        self.current.as_ref().is_some_and(|it| (it.source, it.attempt) == (source, attempt))
    }

    /// Exports the whole image if it holds data that no other replica has. Returns whether that is
    /// finished, so that the image may be dropped.
    pub(in crate::node) fn export_whole_image(&mut self, cx: &mut Cx) -> bool {
        let (attempt, diverged_export) = self.whole_export.get_or_insert_with(|| {
            (Attempt(cx.shared.rng.next_u32()), DivergedExport::of_whole_image(cx))
        });
        diverged_export.advance(cx, *attempt);
        diverged_export.is_finished()
    }

    /// Exports what the image has of the `lost` sectors. Returns whether that is finished.
    pub(in crate::node) fn salvage(&mut self, cx: &mut Cx, lost: &LostSectors) -> bool {
        self.salvage.take_if(|(_, begun_for, _)| begun_for != lost);
        let (attempt, _, diverged_export) = self.salvage.get_or_insert_with(|| {
            (Attempt(cx.shared.rng.next_u32()), lost.clone(), DivergedExport::of_lost(cx, lost))
        });
        diverged_export.advance(cx, *attempt);
        diverged_export.is_finished()
    }

    fn diverged_export(&mut self, attempt: Attempt) -> Option<&mut DivergedExport> {
        match (&mut self.whole_export, &mut self.salvage, &mut self.current) {
            (Some((ours, diverged_export)), ..) if *ours == attempt => Some(diverged_export),
            (_, Some((ours, _, diverged_export)), _) if *ours == attempt => Some(diverged_export),
            (.., Some(current)) if current.attempt == attempt => Some(&mut current.diverged_export),
            _ => None,
        }
    }

    pub(in crate::node) fn advance(&mut self, cx: &mut Cx) {
        if self.postponed.is_some() && self.export_whole_image(cx) {
            self.exported_timeline = Some(cx.durable.timeline);
            let (source, attempt, begin) = self.postponed.take().expect("it was just seen");
            self.handle_message(cx, source, attempt, begin);
        }
        let Some(CurrentAttempt {
            source,
            attempt,
            answers,
            diverged_export,
            waiting_since,
            has_told_of_delay,
        }) = &mut self.current
        else {
            return;
        };
        diverged_export.advance(cx, *attempt);
        let is_exported = |answer: &ResyncMessage| match answer {
            ResyncMessage::Begun { .. } => diverged_export.is_finished(),
            ResyncMessage::Staged { id, .. } => diverged_export.has_saved(*id),
            _ => true,
        };
        while let Some((_, it)) =
            answers.pop_front_if(|(lsn, it)| cx.is_synced(*lsn) && is_exported(it))
        {
            send(cx, *source, *attempt, it);
            (*waiting_since, *has_told_of_delay) = (None, false);
        }
        if answers.front().is_some_and(|(_, it)| !is_exported(it)) && !*has_told_of_delay {
            let since = *waiting_since.get_or_insert(cx.now);
            *has_told_of_delay = cx.has_passed(since + DELAY);
            if *has_told_of_delay {
                send(cx, *source, *attempt, ResyncMessage::Delayed);
            }
        }
    }

    pub(in crate::node) fn handle_message(
        &mut self,
        cx: &mut Cx,
        from: NodeId,
        attempt: Attempt,
        message: ResyncMessage,
    ) {
        if let ResyncMessage::Begin { config, staging, staged, basis, ref volumes } = message {
            // A joiner that knows the source's configuration also knows whether its last seal was
            // admitted, so only then may it change its layer.
            let known =
                cx.durable.acceptor.active_config.as_ref().is_some_and(|it| it.id == config);
            if known && has_lost_volumes(cx) && self.exported_timeline != Some(cx.durable.timeline)
            {
                // An export that began before the promotion was known was empty, and must be
                // redone.
                self.whole_export.take_if(|(_, diverged_export)| diverged_export.is_finished());
                self.postponed = Some((from, attempt, message));
            } else if known && cx.membership().is_none() {
                self.whole_export = None;
                self.current =
                    CurrentAttempt::begin(cx, from, attempt, staging, staged, basis, volumes);
                if self.current.is_none() {
                    send(cx, from, attempt, ResyncMessage::Unrelated);
                }
            }
            return;
        }
        let Some(current) =
            self.current.as_mut().filter(|it| (it.source, it.attempt) == (from, attempt))
        else {
            return;
        };
        let (step, answer) = match message {
            ResyncMessage::AskRoom => {
                let room = cx.shared.space.staging.available_to(cx.now, from);
                return send(cx, from, attempt, ResyncMessage::Room(room));
            }
            // The joiner deletes a volume when the source's log says so, but not when a layout
            // does. The members might never act on the layout, and the source would then not resend
            // the volume's blocks.
            ResyncMessage::Deleted(volumes) => {
                for volume in volumes {
                    if cx.durable.stores(volume) {
                        cx.record(Step::Staging(StagingStep::Delete(volume)));
                    }
                }
                return;
            }
            ResyncMessage::Survey { .. } if self.surveys == SURVEYS_MAX => return,
            ResyncMessage::Survey { volume, from } => {
                self.surveys += 1;
                return cx.query(digest_compare::query(volume, from), Purpose::Survey(attempt));
            }
            ResyncMessage::Chunk { id, volume, pieces, needs } => {
                current.diverged_export.add(id, volume, &pieces);
                cx.shared.space.staging.reserve(cx.now, from, needs);
                let room = cx.shared.space.staging.available_to(cx.now, from);
                let at = ResumePoint { attempt, chunk: id };
                let step = StagingStep::Chunk { source: from, at, volume, pieces };
                (step, ResyncMessage::Staged { id, room })
            }
            ResyncMessage::MapPart(part) => {
                (StagingStep::MapPart(part), ResyncMessage::MapPartStored)
            }
            ResyncMessage::Seal(seal, snapshot) => {
                (StagingStep::Seal(seal, snapshot), ResyncMessage::Sealed(seal))
            }
            _ => return,
        };
        current.answers.push_back((cx.record_and_wait(Step::Staging(step)), answer));
    }

    pub(in crate::node) fn handle_answer(&mut self, cx: &mut Cx, attempt: Attempt, answer: Answer) {
        match answer {
            Answer::Digest(ours) => {
                self.surveys = self.surveys.saturating_sub(1);
                if let Some(current) = self.current.as_ref().filter(|it| it.attempt == attempt) {
                    send(cx, current.source, attempt, ResyncMessage::Surveyed(ours));
                }
            }
            Answer::Read(pieces) => {
                if let Some(diverged_export) = self.diverged_export(attempt) {
                    diverged_export.handle_read(cx, attempt, pieces);
                }
            }
            Answer::Map(_) => unreachable!("the answer does not match the query"),
        }
    }

    pub(in crate::node) fn handle_diverged_saved(&mut self, attempt: Attempt) {
        if let Some(diverged_export) = self.diverged_export(attempt) {
            diverged_export.handle_saved();
        }
    }
}

impl CurrentAttempt {
    /// Resumes the staged layer, or starts a new one. Returns `None` if the source's dirty log is
    /// relative neither to that layer nor to this replica's image.
    fn begin(
        cx: &mut Cx,
        source: NodeId,
        attempt: Attempt,
        id: StagingId,
        staged: Option<ResumePoint>,
        basis: Option<Basis>,
        volumes: &BTreeSet<VolumeId>,
    ) -> Option<CurrentAttempt> {
        let (durable, mut diverged_export) = (&*cx.durable, DivergedExport::if_needed(cx));
        let resumable = durable.staging.as_ref().filter(|it| it.can_resume(source, id, staged));
        let start = |committed| (Step::Staging(StagingStep::Begin { id, committed }), ChunkId(0));
        let (step, reached) = match (resumable, basis) {
            (Some(staging), _) => (Step::Probe, staging.reached()),
            // The log's tail may hold acknowledged writes. They are applied first, because the
            // export reads only the store.
            (None, Some(Basis::Store)) if diverged_export.is_some() => {
                start(durable.log.end().index)
            }
            (None, Some(Basis::Store)) => start(Index(0)),
            (None, Some(Basis::Log(timeline, position))) => {
                let related =
                    durable.acceptor.image != Image::Blank && timeline == durable.timeline;
                (related && durable.log.contains(position)).then(|| start(position.index))?
            }
            (None, None) => return None,
        };
        let room = cx.shared.space.staging.available_to(cx.now, source);
        let begun = ResyncMessage::Begun { reached, room, gives_up: diverged_export.is_some() };
        let answers = VecDeque::from([(cx.record_and_wait(step), begun)]);
        if let Some(diverged_export) = &mut diverged_export {
            diverged_export.add_volumes_other_than(cx, volumes);
        }
        let diverged_export = diverged_export.unwrap_or_else(DivergedExport::salvage);
        Some(CurrentAttempt {
            source,
            attempt,
            answers,
            diverged_export,
            waiting_since: None,
            has_told_of_delay: false,
        })
    }
}
