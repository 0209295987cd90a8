//! One attempt to catch one joiner up.

use std::collections::{BTreeMap, VecDeque};

use super::dirty::Address;
use super::pace::Pace;
use super::{Missed, MissedStep, survey_query};
use crate::config::Seal;
use crate::extent::{BLOCK, Extent, Piece};
use crate::ids::{NodeId, VolumeId};
use crate::message::{Attempt, ChunkId, Note, PART_MAX, ResyncNote, StagingId, Ticket};
use crate::node::Step;
use crate::node::host::Cx;
use crate::node::replica::Purpose;
use crate::store::{Answer, Digests, Query};
use crate::time::Instant;
use crate::window::cost;

const CHUNK_BLOCKS: u64 = PART_MAX / BLOCK;

/// Chunks of zeros cost nothing to send, so they grow up to this.
const ZERO_CHUNK_BLOCKS: u64 = 1 << 18;

pub(in crate::node) enum SourceQuery {
    Chunk(ChunkId),
    Survey,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Greeting,
    Copying,
    Sealing(Seal),
    Sealed(Seal),
}

/// A chunk that is being read, or is on its way.
struct Flight {
    id: ChunkId,
    volume: VolumeId,
    extents: Vec<Extent>,
    cost: u64,
    began: Instant,
    pieces: Option<Vec<Piece>>,
}

struct Survey {
    volume: VolumeId,
    ours: Option<Digests>,
    theirs: Option<Digests>,
}

pub(super) struct Source {
    joiner: NodeId,
    /// The joiner's, when the attempt began. A new one means that it has given up.
    pub(super) ticket: Ticket,
    pub(super) attempt: Attempt,
    phase: Phase,
    last_chunk: ChunkId,
    cursor: Address,
    stride: u64,
    reading: VecDeque<Flight>,
    sent: VecDeque<Flight>,
    survey: Option<Survey>,
    pub(super) pace: Pace,
}

impl Source {
    pub(super) fn start(cx: &mut Cx, joiner: NodeId, ticket: Ticket) -> Source {
        let source = Source {
            joiner,
            ticket,
            attempt: Attempt(cx.host.dice.narrow()),
            phase: Phase::Greeting,
            last_chunk: ChunkId(0),
            cursor: Address::default(),
            stride: CHUNK_BLOCKS,
            reading: VecDeque::new(),
            sent: VecDeque::new(),
            survey: None,
            pace: Pace::default(),
        };
        let staging = StagingId(cx.host.dice.wide());
        let step = match cx.copy.missed.get(&joiner) {
            None => MissedStep::Compare(staging),
            Some(missed) if missed.staging.is_none() => MissedStep::Name(staging),
            Some(_) => MissedStep::Recall,
        };
        source.record(cx, step);
        source.greet(cx);
        source
    }

    pub(super) fn stop(self, cx: &mut Cx) {
        for flight in self.reading.iter().chain(&self.sent) {
            cx.host.resync_window.cancel(flight.cost);
        }
    }

    pub(super) fn seal(&self) -> Option<Seal> {
        match self.phase {
            Phase::Sealed(seal) => Some(seal),
            _ => None,
        }
    }

    /// Whether it counts on the shard standing still.
    pub(super) fn is_sealing(&self) -> bool {
        matches!(self.phase, Phase::Sealing(_) | Phase::Sealed(_))
    }

    pub(super) fn missed<'a>(&self, cx: &'a Cx) -> &'a Missed {
        &cx.copy.missed[&self.joiner]
    }

    fn record(&self, cx: &mut Cx, step: MissedStep) {
        cx.record(Step::Missed(self.joiner, step));
    }

    fn send(&self, cx: &mut Cx, note: ResyncNote) {
        cx.send(self.joiner, Note::Resync(self.attempt, Box::new(note)));
    }

    fn query(&self, cx: &mut Cx, query: Query, why: SourceQuery) {
        cx.query(query, Purpose::Source(self.joiner, self.attempt, why));
    }

    fn greet(&self, cx: &mut Cx) {
        let &Missed { staging, staged, basis, .. } = self.missed(cx);
        if let (Some(config), Some(staging)) = (cx.membership(), staging) {
            self.send(cx, ResyncNote::Begin { config: config.id, staging, staged, basis });
        }
    }

    pub(super) fn advance(&mut self, cx: &mut Cx, frozen: bool) {
        if self.phase != Phase::Copying {
            return;
        }
        let comparing = self.compare(cx);
        while self.read_chunk(cx, comparing) {}
        let remaining = self.missed(cx).remaining_bytes();
        self.pace.update(remaining, comparing);
        if frozen && !comparing && remaining == 0 && self.reading.is_empty() {
            let seal = Seal(cx.host.dice.wide());
            self.phase = Phase::Sealing(seal);
            self.send(cx, ResyncNote::Seal(seal, Box::new(cx.copy.handover(self.joiner))));
        }
    }

    /// Moves the comparison on, and says whether there is more of it.
    fn compare(&mut self, cx: &mut Cx) -> bool {
        if let Some(Survey { volume, ours: Some(ours), theirs: Some(theirs) }) = &self.survey {
            let next = ours.next.min(theirs.next);
            let differing = differences(ours, theirs, next);
            self.record(cx, MissedStep::Compared { volume: *volume, differing, next });
            self.survey = None;
        }
        if self.survey.is_none()
            && let Some((volume, from)) = self.missed(cx).next_to_compare()
        {
            self.survey = Some(Survey { volume, ours: None, theirs: None });
            self.send(cx, ResyncNote::Survey { volume, from });
            self.query(cx, survey_query(volume, from), SourceQuery::Survey);
        }
        self.survey.is_some()
    }

    /// Starts on the next chunk, if there is one and room for it.
    fn read_chunk(&mut self, cx: &mut Cx, comparing: bool) -> bool {
        let missed = self.missed(cx);
        if missed.dirty.bytes() > 0 && !cx.host.resync_window.has_room() {
            cx.host.resyncers.insert(cx.group);
            return false;
        }
        let Some((volume, extents)) = missed.dirty.next(self.cursor, self.stride) else {
            if !comparing {
                self.pace.end_pass(missed.remaining_bytes());
            }
            self.cursor = Address::default();
            return missed.dirty.bytes() > 0;
        };
        self.last_chunk.0 += 1;
        self.cursor = (volume, extents.last().map_or(0, |extent| extent.blocks().end));
        let id = self.last_chunk;
        let cost = cost(extents.iter().map(|extent| extent.len).sum::<u64>().min(PART_MAX));
        cx.host.resync_window.take(cost);
        self.record(cx, MissedStep::Sent { id, volume, extents: extents.clone() });
        let read = Query::Read { volume, extents: extents.clone(), budget: PART_MAX };
        self.query(cx, read, SourceQuery::Chunk(id));
        self.reading.push_back(Flight { id, volume, extents, cost, began: cx.now, pieces: None });
        true
    }

    pub(super) fn handle_answer(&mut self, cx: &mut Cx, query: SourceQuery, answer: Answer) {
        match (query, answer, &mut self.survey) {
            (SourceQuery::Survey, Answer::Digest(ours), Some(survey)) => survey.ours = Some(ours),
            (SourceQuery::Chunk(id), Answer::Read(pieces), _) => {
                let flight = self.reading.iter_mut().find(|flight| flight.id == id);
                flight.expect("a chunk that nobody reads").pieces = Some(pieces);
            }
            _ => unreachable!("the store answered another question"),
        }
        // In the order read, because a block may be in two chunks.
        while let Some(mut flight) = self.reading.pop_front_if(|flight| flight.pieces.is_some()) {
            let (id, volume, pieces) =
                (flight.id, flight.volume, flight.pieces.take().unwrap_or_default());
            let extents =
                beyond(&flight.extents, pieces.last().map_or(0, |last| last.extent().end()));
            if !extents.is_empty() {
                self.record(cx, MissedStep::Unsent { id, volume, extents });
            }
            self.stride = match pieces.iter().all(|piece| piece.payload() == 0) {
                true => ZERO_CHUNK_BLOCKS.min(self.stride * 2),
                false => CHUNK_BLOCKS,
            };
            self.send(cx, ResyncNote::Chunk { id, volume, pieces });
            self.sent.push_back(flight);
        }
    }

    pub(super) fn handle_note(&mut self, cx: &mut Cx, note: ResyncNote) {
        match (self.phase, note) {
            (Phase::Greeting, ResyncNote::Begun(reached)) => {
                (self.phase, self.last_chunk) = (Phase::Copying, reached);
                self.pace = Pace::begin(self.missed(cx).remaining_bytes());
            }
            (Phase::Greeting, ResyncNote::Unrelated) => {
                let staging = StagingId(cx.host.dice.wide());
                self.record(cx, MissedStep::Compare(staging));
                self.greet(cx);
            }
            (Phase::Copying, ResyncNote::Surveyed(theirs)) => {
                self.survey.iter_mut().for_each(|survey| survey.theirs = Some(theirs.clone()));
            }
            (Phase::Copying, ResyncNote::Staged(id)) => {
                let Some(flight) = self.sent.pop_front_if(|flight| flight.id == id) else { return };
                cx.host.resync_window.complete(flight.cost, cx.now.since(flight.began));
                self.pace.note_staged(cx.now, flight.cost);
                self.record(cx, MissedStep::Staged(id));
            }
            (Phase::Sealing(ours), ResyncNote::Sealed(seal)) if seal == ours => {
                self.phase = Phase::Sealed(seal);
            }
            _ => {}
        }
    }
}

/// The blocks before `end` that are not known to be the same at both.
fn differences(ours: &Digests, theirs: &Digests, end: u64) -> Vec<Extent> {
    let mut blocks: BTreeMap<_, _> = ours.blocks.iter().copied().collect();
    for (block, fingerprint) in &theirs.blocks {
        if blocks.insert(*block, None) == Some(*fingerprint) && fingerprint.is_some() {
            blocks.remove(block);
        }
    }
    let mut extents: Vec<Extent> = Vec::new();
    for block in blocks.range(..end).map(|(block, _)| Extent::of_blocks(*block..block + 1)) {
        match extents.last_mut() {
            Some(run) if run.end() == block.offset => run.len += BLOCK,
            _ => extents.push(block),
        }
    }
    extents
}

/// The parts of `extents` at or after `offset`.
fn beyond(extents: &[Extent], offset: u64) -> Vec<Extent> {
    let later = extents.iter().filter(|extent| extent.end() > offset);
    let trimmed = |extent: &Extent| {
        let offset = offset.max(extent.offset);
        Extent { offset, len: extent.end() - offset }
    };
    later.map(trimmed).collect()
}
