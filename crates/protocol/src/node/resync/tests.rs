//! What an attempt leaves behind when it is cancelled. The simulator sees no harm in the first
//! case, and seldom reaches the others.

use super::source::Source;
use super::*;
use crate::membership::AcceptorStep;
use crate::node::replica::Purpose;
use crate::node::shared::{Cx, Shared};
use crate::node::{DurableState, NodeOptions, Record, Step};
use crate::types::config::{Config, Seal, Timeline};
use crate::types::extent::{BLOCK, Content};
use crate::types::ids::{GroupId, Lsn, NodeId, ShardIndex, Site, VolumeId};
use crate::types::layout::{Layout, Placement, Resume, WhenStale};
use crate::types::log::{Entry, Index, Log, Position};
use crate::types::resync::{Attempt, Basis, ChunkId, ReplicaSnapshot, ResumePoint, StagingId};
use crate::types::store::Answer;
use crate::types::time::Instant;
use crate::wire::message::ResyncMessage;

const GROUP: GroupId = GroupId(0);
const VOLUME: VolumeId = VolumeId(0);
const OTHER: NodeId = NodeId(1);

/// Gives `test` a replica with a volume of one block, which has gone on without the other site.
fn as_survivor(test: impl FnOnce(&mut Cx, Config)) {
    let (id, now) = (NodeId(0), Instant(0));
    let placement = |site, node| Placement { shard: ShardIndex(0), site, node };
    let layout = Layout {
        group: GROUP,
        key: Default::default(),
        revision: 1,
        prefer: Site::A,
        when_stale: WhenStale::Forward,
        resume: Resume::Auto,
        placements: vec![placement(Site::A, id), placement(Site::B, OTHER)],
        vacating: Vec::new(),
        founded: false,
        volumes: Vec::new(),
        deleted_volumes: Vec::new(),
        fences: Vec::new(),
        verify: 0,
        scrub_period: crate::types::scrub::DEFAULT_PERIOD,
        resync: Default::default(),
    };
    let mut alone = Config::first(&layout).keeping(vec![placement(Site::A, id)]);
    alone.id.epoch += 1;
    alone.note_exposure(Default::default());
    let mut durable_state = DurableState::default();
    durable_state.apply(&Record::Layout(id, Box::new(layout)), &mut Vec::new());
    let options = NodeOptions { id, witnesses: vec![], seed: 1 };
    let shared = &mut Shared::new(&options, Default::default(), Lsn(0), now);
    let cx =
        &mut Cx { now, group: GROUP, durable: durable_state.replica_mut(GROUP).unwrap(), shared };
    cx.record(Step::Acceptor(Box::new(AcceptorStep::Promise(alone.id.term))));
    cx.record(Step::Acceptor(Box::new(AcceptorStep::Accept(alone.clone()))));
    cx.record(Step::Acceptor(Box::new(AcceptorStep::Active(alone.clone()))));
    cx.record(Step::Append(Entry::Resize { volume: VOLUME, size: BLOCK }));
    cx.record(Step::Commit(Index(1)));
    test(cx, alone);
}

fn the_block() -> Answer {
    Answer::Read(vec![Piece { offset: 0, content: Content::Zero(BLOCK) }])
}

#[test]
fn queued_chunks_are_dropped_when_their_attempt_ends() {
    as_survivor(|cx, _| {
        let view_nonce = cx.shared.new_view_nonce();
        cx.durable.dirty_logs.get_mut(&OTHER).unwrap().dirty.add(
            crate::types::resync::BlockKind::Data,
            VOLUME,
            Extent::of_blocks(0..1),
        );
        let mut source = Source::start(cx, OTHER, view_nonce);
        let begun = ResyncMessage::Begun {
            reached: ChunkId(0),
            free_bytes: u64::MAX,
            exports_diverged: false,
        };
        source.handle_message(cx, begun);
        source.take_turn(cx);
        source.handle_answer(cx, SourceQuery::Chunk(ChunkId(1)), the_block());
        assert!(!cx.shared.resync.path(OTHER).is_empty());
        source.stop(cx);
        assert!(cx.shared.resync.path(OTHER).is_empty());
    });
}

#[test]
fn a_second_export_ignores_what_was_read_for_the_first() {
    as_survivor(|cx, alone| {
        let mut promoted = alone.keeping(alone.absent.to_vec());
        promoted.id.timeline = Timeline { promotions: 1, ..Timeline::default() };
        let (config, staging, staged) = (promoted.id, StagingId(1), None);
        cx.record(Step::Acceptor(Box::new(AcceptorStep::Active(promoted))));

        let mut joiner = Joiner::default();
        assert!(!joiner.export_whole_image(cx));
        let (basis, volumes) = (Some(Basis::Store), [VOLUME].into());
        let begin = ResyncMessage::Begin { config, staging, staged, basis, volumes };
        joiner.handle_message(cx, OTHER, Attempt(1), begin);
        assert!(!joiner.export_whole_image(cx));
        for (_, (_, purpose)) in std::mem::take(&mut cx.shared.queries.pending) {
            let Purpose::DivergedExport(attempt) = purpose else { panic!("nothing else is read") };
            joiner.handle_answer(cx, attempt, the_block());
        }
        assert_eq!(cx.shared.diverged_saves.pending.len(), 1);
    });
}

#[test]
fn a_layer_is_resumed_only_if_it_holds_the_very_chunks_that_the_source_counted() {
    as_survivor(|cx, _| {
        let at = |attempt, chunk| ResumePoint { attempt: Attempt(attempt), chunk: ChunkId(chunk) };
        let id = StagingId(1);
        cx.record(Step::Acceptor(Box::new(AcceptorStep::Resign)));
        cx.record(Step::Staging(StagingStep::Begin { id, committed: Index(0) }));
        for at in [at(1, 1), at(1, 2), at(1, 3), at(3, 4)] {
            cx.record(Step::Staging(StagingStep::Chunk { at, volume: VOLUME, pieces: Vec::new() }));
        }
        let layer = cx.durable.staging.as_ref().unwrap();
        assert!([None, Some(at(1, 2)), Some(at(3, 4))].iter().all(|it| layer.can_resume(id, *it)));
        // Attempt 2 went to a disk that had only the first chunk.
        assert!([at(2, 2), at(1, 4), at(3, 5)].iter().all(|it| !layer.can_resume(id, Some(*it))));
    });
}

#[test]
fn a_joiner_refuses_a_snapshot_whose_log_index_could_overflow() {
    as_survivor(|cx, alone| {
        cx.record(Step::Acceptor(Box::new(AcceptorStep::Resign)));
        let mut joiner = Joiner::default();
        let (config, staging, basis) = (alone.id, StagingId(1), Some(Basis::Store));
        let begin =
            ResyncMessage::Begin { config, staging, staged: None, basis, volumes: [].into() };
        joiner.handle_message(cx, OTHER, Attempt(1), begin);
        for (index, is_sealed) in [(u64::MAX, false), (7, true)] {
            // A log's encoding begins with its view and its committed position.
            let position = Position { index: Index(index), ..Position::default() };
            let mut bytes = postcard::to_stdvec(&Log::default()).unwrap();
            bytes.splice(..5, postcard::to_stdvec(&(position.view, position)).unwrap());
            let log = postcard::from_bytes(&bytes).unwrap();
            let snapshot = Box::new(ReplicaSnapshot { log, ..cx.durable.snapshot(OTHER) });
            joiner.handle_message(cx, OTHER, Attempt(1), ResyncMessage::Seal(Seal(1), snapshot));
            assert_eq!(cx.durable.acceptor.seal.is_some(), is_sealed);
        }
    });
}
