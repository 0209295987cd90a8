//! The side of a resync that is being caught up.

use std::collections::VecDeque;

use super::diverged_export::{DivergedExport, has_lost_volumes};
use super::{StagingStep, survey};
use crate::membership::Image;
use crate::node::Step;
use crate::node::replica::Purpose;
use crate::node::shared::Cx;
use crate::types::config::Timeline;
use crate::types::ids::{Lsn, NodeId};
use crate::types::log::Index;
use crate::types::store::Answer;
use crate::wire::message::{
    Attempt, Basis, ChunkId, GroupMessage, ResumePoint, ResyncMessage, StagingId,
};

/// The joiner's end of an attempt.
struct Intake {
    source: NodeId,
    attempt: Attempt,
    /// Answers that wait for a record to be durable. The source's window bounds them.
    answers: VecDeque<(Lsn, ResyncMessage)>,
    diverged_export: Option<DivergedExport>,
}

#[derive(Default)]
pub(in crate::node) struct Joiner {
    intake: Option<Intake>,
    /// Of a copy that is to be dropped instead. A parting may be called off and begun again while
    /// the disk is still busy with the first, so each has a name of its own.
    parting: Option<(Attempt, DivergedExport)>,
    /// A source's request to begin, which waits until an image of lost volumes has been handed over.
    postponed: Option<(NodeId, Attempt, ResyncMessage)>,
    /// The timeline of the last such image that this run has handed over.
    handed_over: Option<Timeline>,
}

fn send(cx: &mut Cx, to: NodeId, attempt: Attempt, message: ResyncMessage) {
    cx.send(to, GroupMessage::Resync(attempt, Box::new(message)));
}

impl Joiner {
    pub(in crate::node) fn stop(&mut self) {
        (self.intake, self.postponed) = (None, None);
    }

    pub(in crate::node) fn is_fed_by(&self, source: NodeId, attempt: Attempt) -> bool {
        self.intake.as_ref().is_some_and(|it| (it.source, it.attempt) == (source, attempt))
    }

    /// Hands over whatever only this copy has, and says whether it may now be dropped.
    pub(in crate::node) fn part(&mut self, cx: &mut Cx) -> bool {
        let (attempt, diverged_export) = self.parting.get_or_insert_with(|| {
            (Attempt(cx.shared.rng.narrow()), DivergedExport::of_whole_image(cx))
        });
        diverged_export.advance(cx, *attempt);
        diverged_export.is_over()
    }

    fn diverged_export(&mut self, attempt: Attempt) -> Option<&mut DivergedExport> {
        match (&mut self.parting, &mut self.intake) {
            (Some((ours, diverged_export)), _) if *ours == attempt => Some(diverged_export),
            (_, Some(intake)) if intake.attempt == attempt => intake.diverged_export.as_mut(),
            _ => None,
        }
    }

    pub(in crate::node) fn advance(&mut self, cx: &mut Cx) {
        if self.postponed.is_some() && self.part(cx) {
            self.handed_over = Some(cx.durable.timeline);
            let (source, attempt, begin) = self.postponed.take().expect("it was just seen");
            self.handle_message(cx, source, attempt, begin);
        }
        let Some(Intake { source, attempt, answers, diverged_export }) = &mut self.intake else {
            return;
        };
        if let Some(diverged_export) = diverged_export {
            diverged_export.advance(cx, *attempt);
        }
        let kept = |answer: &ResyncMessage| match (answer, &diverged_export) {
            (ResyncMessage::Begun { .. }, Some(diverged_export)) => diverged_export.is_over(),
            (ResyncMessage::Staged { id, .. }, Some(diverged_export)) => {
                diverged_export.has_kept(*id)
            }
            _ => true,
        };
        while let Some((_, it)) = answers.pop_front_if(|(lsn, it)| cx.is_synced(*lsn) && kept(it)) {
            send(cx, *source, *attempt, it);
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
            // Knowing the source's configuration, we know whether our last seal was admitted.
            let known =
                cx.durable.acceptor.active_config.as_ref().is_some_and(|it| it.id == config);
            if known && has_lost_volumes(cx) && self.handed_over != Some(cx.durable.timeline) {
                // A parting from before the promotion was known has nothing to hand over.
                self.parting.take_if(|(_, diverged_export)| diverged_export.is_over());
                self.postponed = Some((from, attempt, message));
            } else if known && cx.membership().is_none() {
                self.parting = None;
                self.intake = Intake::begin(cx, from, attempt, staging, staged, basis);
                if let Some(diverged_export) = self.diverged_export(attempt) {
                    diverged_export.add_volumes_other_than(cx, volumes);
                }
                if self.intake.is_none() {
                    send(cx, from, attempt, ResyncMessage::Unrelated);
                }
            }
            return;
        }
        let Some(intake) =
            self.intake.as_mut().filter(|it| (it.source, it.attempt) == (from, attempt))
        else {
            return;
        };
        let (step, answer) = match message {
            ResyncMessage::AskRoom => {
                let room = cx.shared.room.offer(cx.now, from);
                return send(cx, from, attempt, ResyncMessage::Room(room));
            }
            // The source's log is believed where a layout is not: the members may never act on an
            // order from the catalog, and the source would then not send the volume's blocks again.
            ResyncMessage::Deleted(volumes) => {
                for volume in volumes {
                    if cx.durable.stores(volume) {
                        cx.record(Step::Staging(StagingStep::Delete(volume)));
                    }
                }
                return;
            }
            ResyncMessage::Survey { volume, from } => {
                return cx.query(survey::query(volume, from), Purpose::Survey(attempt));
            }
            ResyncMessage::Chunk { id, volume, pieces, needs } => {
                if let Some(diverged_export) = &mut intake.diverged_export {
                    diverged_export.add(id, volume, &pieces);
                }
                cx.shared.room.claim(cx.now, from, needs);
                let room = cx.shared.room.offer(cx.now, from);
                let at = ResumePoint { attempt, chunk: id };
                (StagingStep::Chunk { at, volume, pieces }, ResyncMessage::Staged { id, room })
            }
            ResyncMessage::Seal(seal, snapshot) => {
                (StagingStep::Seal(seal, snapshot), ResyncMessage::Sealed(seal))
            }
            _ => return,
        };
        intake.answers.push_back((cx.record_and_wait(Step::Staging(step)), answer));
    }

    pub(in crate::node) fn handle_answer(&mut self, cx: &mut Cx, attempt: Attempt, answer: Answer) {
        match answer {
            Answer::Digest(ours) => {
                if let Some(intake) = self.intake.as_ref().filter(|it| it.attempt == attempt) {
                    send(cx, intake.source, attempt, ResyncMessage::Surveyed(ours));
                }
            }
            Answer::Read(pieces) => {
                if let Some(diverged_export) = self.diverged_export(attempt) {
                    diverged_export.handle_read(cx, attempt, pieces);
                }
            }
            Answer::Map(_) => unreachable!("the store answered another question"),
        }
    }

    pub(in crate::node) fn handle_diverged_saved(&mut self, attempt: Attempt) {
        if let Some(diverged_export) = self.diverged_export(attempt) {
            diverged_export.handle_saved();
        }
    }
}

impl Intake {
    /// Goes on with our layer, or starts one, if the source's map fits it or our image.
    fn begin(
        cx: &mut Cx,
        source: NodeId,
        attempt: Attempt,
        id: StagingId,
        staged: Option<ResumePoint>,
        basis: Option<Basis>,
    ) -> Option<Intake> {
        let (durable, diverged_export) = (&*cx.durable, DivergedExport::if_due(cx));
        let resumable = durable.staging.as_ref().filter(|it| it.can_resume(id, staged));
        let start = |committed| (Step::Staging(StagingStep::Begin { id, committed }), ChunkId(0));
        let (step, reached) = match (resumable, basis) {
            (Some(staging), _) => (Step::Probe, staging.reached()),
            // The tail may hold acknowledged writes, and only what is in the store is handed over.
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
        let room = cx.shared.room.offer(cx.now, source);
        let begun = ResyncMessage::Begun { reached, room, gives_up: diverged_export.is_some() };
        let answers = VecDeque::from([(cx.record_and_wait(step), begun)]);
        Some(Intake { source, attempt, answers, diverged_export })
    }
}
