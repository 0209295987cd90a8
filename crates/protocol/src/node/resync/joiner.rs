//! The side of a resync that is being caught up.

use std::collections::VecDeque;

use super::{StagingStep, survey_query};
use crate::config::Seal;
use crate::ids::{Lsn, NodeId};
use crate::log::Index;
use crate::membership::Image;
use crate::message::{Attempt, Basis, ChunkId, Note, ResyncNote, StagingId};
use crate::node::Step;
use crate::node::host::Cx;
use crate::node::replica::Purpose;
use crate::store::Answer;

#[derive(Default)]
pub(in crate::node) struct Joiner {
    attempt: Option<(NodeId, Attempt)>,
    /// Answers that wait for a record to be durable. The source's window bounds them.
    answers: VecDeque<(Lsn, ResyncNote)>,
    sealed: Option<Seal>,
}

impl Joiner {
    pub(in crate::node) fn sealed_in_this_run(&self) -> Option<Seal> {
        self.sealed
    }

    pub(in crate::node) fn stop(&mut self) {
        self.attempt = None;
        self.answers.clear();
    }

    pub(in crate::node) fn advance(&mut self, cx: &mut Cx) {
        let Some((source, attempt)) = self.attempt else { return };
        while let Some((_, answer)) = self.answers.pop_front_if(|(lsn, _)| cx.is_synced(*lsn)) {
            cx.send(source, Note::Resync(attempt, Box::new(answer)));
        }
    }

    pub(in crate::node) fn handle_note(
        &mut self,
        cx: &mut Cx,
        from: NodeId,
        attempt: Attempt,
        note: ResyncNote,
    ) {
        let Some(in_force) = cx.copy.allegiance.in_force.as_ref().map(|config| config.id) else {
            return;
        };
        let (step, answer) = match note {
            _ if cx.membership().is_some() => return,
            // Knowing the source's configuration, we know whether our last seal was admitted.
            ResyncNote::Begin { config, staging, staged, basis } if config == in_force => {
                self.stop();
                let Some(begun) = begin(cx, staging, staged, basis) else {
                    return cx.send(from, Note::Resync(attempt, Box::new(ResyncNote::Unrelated)));
                };
                self.attempt = Some((from, attempt));
                begun
            }
            _ if self.attempt != Some((from, attempt)) => return,
            ResyncNote::Survey { volume, from: block } => {
                return cx.query(survey_query(volume, block), Purpose::Survey(from, attempt));
            }
            ResyncNote::Chunk { id, volume, pieces } => {
                (Step::Staging(StagingStep::Chunk { id, volume, pieces }), ResyncNote::Staged(id))
            }
            ResyncNote::Seal(seal, handover) => {
                self.sealed = Some(seal);
                (Step::Staging(StagingStep::Seal(seal, handover)), ResyncNote::Sealed(seal))
            }
            _ => return,
        };
        self.answers.push_back((cx.record_and_wait(step), answer));
    }

    pub(in crate::node) fn handle_survey(
        cx: &mut Cx,
        to: NodeId,
        attempt: Attempt,
        answer: Answer,
    ) {
        let Answer::Digest(digests) = answer else {
            unreachable!("the store answered another question");
        };
        cx.send(to, Note::Resync(attempt, Box::new(ResyncNote::Surveyed(digests))));
    }
}

/// The first step and its answer, if the source's map fits our layer or our image.
fn begin(
    cx: &Cx,
    id: StagingId,
    staged: ChunkId,
    basis: Option<Basis>,
) -> Option<(Step, ResyncNote)> {
    let copy = &*cx.copy;
    if let Some(staging) = copy.staging.as_ref().filter(|it| it.id == id && it.reached >= staged) {
        return Some((Step::Probe, ResyncNote::Begun(staging.reached)));
    }
    let committed = match basis? {
        Basis::Store => Index(0),
        Basis::Log(era, position) => {
            let related = copy.allegiance.image != Image::Blank && era == copy.era;
            (related && copy.log.contains(position)).then_some(position.index)?
        }
    };
    Some((Step::Staging(StagingStep::Begin { id, committed }), ResyncNote::Begun(ChunkId(0))))
}
