//! What an attempt leaves behind when it is cancelled. The simulator sees no harm in the first
//! case, and seldom reaches the others.

use super::source::Source;
use super::*;
use crate::dirty::dirty_log::DirtyLog;
use crate::dirty::{DirtyLogStep, blocks};
use crate::log::Entry;
use crate::membership::AcceptorStep;
use crate::node::replica::Purpose;
use crate::node::shared::{Cx, Shared};
use crate::node::{DurableState, NodeOptions, Record, Step};
use crate::types::config::{Config, Seal, Timeline};
use crate::types::extent::{BLOCK, Content};
use crate::types::ids::{GroupId, Lsn, NodeId, ShardIndex, Site, VolumeId};
use crate::types::layout::{Layout, Placement, Resume, WhenStale};
use crate::types::position::Index;
use crate::types::resync::{Attempt, Basis, ChunkId, ResumePoint, StagingId};
use crate::types::scrub::LostSectors;
use crate::types::snapshot::{SnapshotId, SnapshotMark, SnapshotOrder};
use crate::types::store::Answer;
use crate::types::time::Instant;
use crate::types::validate::Validate;
use crate::types::version::Version;
use crate::wire::message::{GroupMessage, ResyncMessage};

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
        birth: None,
        volumes: Vec::new(),
        deleted_volumes: Vec::new(),
        given_up_volumes: Vec::new(),
        snapshots: Default::default(),
        fences: Vec::new(),
        verify: 0,
        reads: Default::default(),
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
    let durable = durable_state.replica_mut(GROUP).unwrap();
    let cx = &mut Cx { now, group: GROUP, slot: Default::default(), durable, shared };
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
fn a_group_at_risk_goes_before_a_move_of_any_priority() {
    as_survivor(|cx, _| {
        let at_risk = crate::types::resync::Importance::of(cx.durable);
        cx.durable.acceptor.active_config = Some(Config::first(&cx.durable.layout));
        cx.durable.layout.resync.priority = i32::MAX;
        assert!(at_risk < crate::types::resync::Importance::of(cx.durable));
    });
}

/// Hosts go on writing, and chunks arrive, between the parts and the seal.
#[test]
fn the_last_writes_of_many_shared_volumes_reach_the_joiner_whole_in_valid_messages() {
    [Version::SAFEGUARDS, Version::NEWEST].into_iter().for_each(pass_last_writes);
}

fn pass_last_writes(version: Version) {
    as_survivor(|cx, _| {
        let (mut source, mut transfer) = (cx.durable.clone(), map_transfer::MapTransfer::default());
        source.log.note_shared_writes(VOLUME, 0, 4096, version);
        (1..600).for_each(|volume| source.log.copy_fences(VOLUME, VolumeId(volume)));
        let seal = |state| ResyncMessage::Seal(Seal(1), Box::new(state));
        assert!(seal(source.sealed_state(OTHER)).validate().is_err(), "they fit in a seal");

        transfer.plan_last_writes(&source.log);
        let mut messages = Vec::new();
        while let Some(part) = transfer.next_part() {
            messages.push(part);
            transfer.handle_stored();
        }
        for volume in (0..700_u64).step_by(25) {
            source.log.note_shared_writes(VolumeId(volume), 1 + volume, 1 + volume, version);
        }
        messages.extend(transfer.rest_of_last_writes(&source.log));
        messages.push(seal(source.sealed_state_after(OTHER, &transfer)));

        let mut stage = |step| cx.durable.stage(&step, &mut Vec::new());
        stage(StagingStep::Begin { id: StagingId(1), committed: Index(1) });
        for (nth, message) in (0..).zip(messages) {
            message.validate().unwrap();
            let at = ResumePoint { attempt: Attempt(1), chunk: ChunkId(nth) };
            stage(StagingStep::Chunk { source: OTHER, at, volume: VOLUME, pieces: Vec::new() });
            stage(match message {
                ResyncMessage::LastWrites(edits) => {
                    StagingStep::LastWrites { is_first: nth == 0, edits }
                }
                ResyncMessage::Seal(seal, state) => StagingStep::SealWithLastWrites(seal, state),
                _ => unreachable!("no other is sent"),
            });
        }
        cx.durable.admit_staged(&mut Vec::new());
        let [ours, theirs] = [&cx.durable.log, &source.log].map(crate::util::codec::to_vec);
        assert!(ours == theirs, "the logs differ");
    });
}

#[test]
fn queued_chunks_are_dropped_when_their_attempt_ends() {
    as_survivor(|cx, _| {
        let view_nonce = cx.shared.new_view_nonce();
        cx.durable.dirty_logs.get_mut(&OTHER).unwrap().dirty.add(
            blocks::BlockKind::Data,
            VOLUME,
            Extent::of_blocks(0..1),
        );
        let mut source = Source::start(cx, OTHER, view_nonce);
        let begun = ResyncMessage::Begun {
            shared: Default::default(),
            new_clones: Default::default(),
            reached: ChunkId(0),
            room: u64::MAX,
            set_aside: 0,
            gives_up: false,
            store_at: None,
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
fn a_block_that_is_staged_and_then_rewritten_needs_no_more_room() {
    use crate::log::Applied;
    use crate::types::status::ResyncState;

    as_survivor(|cx, _| {
        cx.record(Step::Append(Entry::Version(Version::FACTS)));
        cx.record(Step::Commit(Index(2)));
        let write = |cx: &mut Cx, blocks| {
            let Extent { offset, len } = Extent::of_blocks(blocks);
            let piece = Piece { offset, content: Content::Data(vec![1; len as usize].into()) };
            let (logs, log) = (&mut cx.durable.dirty_logs, &cx.durable.log);
            DirtyLog::note_applied_in_all(logs, &Applied::Grown(VOLUME, piece.into()), log);
        };
        // Each time it is a new attempt that asks, and the joiner has no room.
        let needed = |cx: &mut Cx| {
            let view_nonce = cx.shared.new_view_nonce();
            let mut source = Source::start(cx, OTHER, view_nonce);
            let begun = ResyncMessage::Begun {
                shared: Default::default(),
                new_clones: Default::default(),
                reached: ChunkId(1),
                room: 0,
                set_aside: 0,
                gives_up: false,
                store_at: None,
            };
            source.handle_message(cx, begun);
            source.advance(cx, false);
            match source.state(cx.now, source.dirty_log(cx)) {
                ResyncState::NoRoom { needed, .. } => needed / BLOCK,
                other => panic!("{other:?}"),
            }
        };
        write(cx, 0..100);
        assert_eq!(needed(cx), 100);
        let (id, kind, volume) = (ChunkId(1), blocks::BlockKind::Data, VOLUME);
        let upto = ResumePoint { attempt: Attempt(1), chunk: id };
        for step in [
            DirtyLogStep::Sent { id, kind, volume, extents: vec![Extent::of_blocks(0..90)] },
            DirtyLogStep::Unsent { id, volume, extents: vec![Extent::of_blocks(80..90)] },
            DirtyLogStep::Staged { upto, payload: 80 * BLOCK },
        ] {
            cx.record(Step::DirtyLog(OTHER, step));
        }
        assert_eq!(needed(cx), 20);
        write(cx, 0..105);
        assert_eq!(needed(cx), 25);
        let extents = vec![Extent::of_blocks(0..8)];
        cx.record(Step::DirtyLog(
            OTHER,
            DirtyLogStep::Sent { id: ChunkId(2), kind, volume, extents },
        ));
        assert_eq!(needed(cx), 25);
    });
}

/// The store answers with a piece for each trim that the checkpoint in progress holds.
#[test]
fn a_range_that_was_trimmed_block_by_block_is_sent_in_valid_chunks() {
    as_survivor(|cx, _| {
        let (view_nonce, all) = (cx.shared.new_view_nonce(), Extent::of_blocks(0..100_000));
        let dirty = &mut cx.durable.dirty_logs.get_mut(&OTHER).unwrap().dirty;
        dirty.add(blocks::BlockKind::Zeros, VOLUME, all);
        let mut source = Source::start(cx, OTHER, view_nonce);
        let begun = ResyncMessage::Begun {
            shared: Default::default(),
            new_clones: Default::default(),
            reached: ChunkId(0),
            room: u64::MAX,
            set_aside: 0,
            gives_up: false,
            store_at: None,
        };
        source.handle_message(cx, begun);
        let (mut id, mut sent) = (ChunkId(0), 0);
        while sent < all.len {
            id.0 += 1;
            source.take_turn(cx);
            let trim = |offset| Piece { offset, content: Content::Zero(BLOCK) };
            let trims = (sent..all.len).step_by(BLOCK as usize).map(trim).collect();
            source.handle_answer(cx, SourceQuery::Chunk(id), Answer::Read(trims));
            let message = cx.shared.resync.path(OTHER).take_message();
            assert_eq!(message.validate(), Ok(()));
            sent += message_span(&message);
            assert_eq!(source.dirty_log(cx).dirty.bytes(), all.len - sent);
        }
    });
}

/// Such a range is one piece in the store's answer.
#[test]
fn a_lost_range_of_blocks_that_were_written_in_part_is_sent_in_valid_chunks() {
    as_survivor(|cx, _| {
        let (view_nonce, all) = (cx.shared.new_view_nonce(), Extent::of_blocks(0..70_000));
        let dirty = &mut cx.durable.dirty_logs.get_mut(&OTHER).unwrap().dirty;
        dirty.add(blocks::BlockKind::Zeros, VOLUME, all);
        for offset in all.blocks().map(|block| block * BLOCK + 512) {
            dirty.sectors.note_written(
                VOLUME,
                Extent { offset, len: 512 },
                |_, _| Some(Vec::new()),
            );
        }
        let mut source = Source::start(cx, OTHER, view_nonce);
        let begun = ResyncMessage::Begun {
            shared: Default::default(),
            new_clones: Default::default(),
            reached: ChunkId(0),
            room: u64::MAX,
            set_aside: 0,
            gives_up: false,
            store_at: None,
        };
        source.handle_message(cx, begun);
        let (mut id, mut sent) = (ChunkId(0), 0);
        while sent < all.len {
            id.0 += 1;
            source.take_turn(cx);
            let lost = Piece { offset: sent, content: Content::Lost(all.len - sent) };
            source.handle_answer(cx, SourceQuery::Chunk(id), Answer::Read(vec![lost]));
            let message = cx.shared.resync.path(OTHER).take_message();
            assert_eq!(message.validate(), Ok(()));
            sent += 8 * message_span(&message);
            assert_eq!(source.dirty_log(cx).dirty.bytes(), all.len - sent);
        }
    });
}

#[test]
fn a_chunk_that_follows_one_with_checksums_takes_no_more_blocks_than_one_of_data() {
    use crate::types::store::LostSum;
    use crate::types::validate::PART_MAX;

    as_survivor(|cx, _| {
        let (view_nonce, all) = (cx.shared.new_view_nonce(), Extent::of_blocks(0..70_000));
        let dirty = &mut cx.durable.dirty_logs.get_mut(&OTHER).unwrap().dirty;
        dirty.add(blocks::BlockKind::Zeros, VOLUME, all);
        let mut source = Source::start(cx, OTHER, view_nonce);
        let begun = ResyncMessage::Begun {
            shared: Default::default(),
            new_clones: Default::default(),
            reached: ChunkId(0),
            room: u64::MAX,
            set_aside: 0,
            gives_up: false,
            store_at: None,
        };
        source.handle_message(cx, begun);
        source.take_turn(cx);
        let lost = Piece { offset: 0, content: Content::Lost(BLOCK) };
        let sums = vec![LostSum { extent: lost.extent(), sum: 1, rotten: Default::default() }];
        source.handle_answer(
            cx,
            SourceQuery::Chunk(ChunkId(1)),
            Answer::ReadWithSums(vec![lost], sums),
        );
        source.take_turn(cx);
        let taken = all.len - BLOCK - source.dirty_log(cx).dirty.bytes();
        assert!((BLOCK..=PART_MAX).contains(&taken), "{taken} bytes");
    });
}

fn message_span(message: &GroupMessage) -> u64 {
    let GroupMessage::Resync(_, message) = message else { return 0 };
    let ResyncMessage::Chunk { pieces, .. } = &**message else { return 0 };
    pieces.iter().map(|piece| piece.content.len()).sum()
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
        let lost = LostSectors::Listed(Vec::new());
        let begin = ResyncMessage::Begin {
            config,
            staging,
            staged,
            basis,
            volumes,
            lost,
            snapshots: Default::default(),
            lineage: None,
        };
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
        cx.record(Step::Staging(StagingStep::Begin { id, committed: Index(0) }));
        for at in [at(1, 1), at(1, 2), at(1, 3), at(3, 4)] {
            let (source, volume, pieces) = (OTHER, VOLUME, Vec::new());
            cx.record(Step::Staging(StagingStep::Chunk { source, at, volume, pieces }));
        }
        let layer = cx.durable.staging.as_ref().unwrap();
        assert!(
            [None, Some(at(1, 2)), Some(at(3, 4))]
                .iter()
                .all(|it| layer.can_resume(OTHER, id, *it))
        );
        // Attempt 2 went to a disk that had only the first chunk.
        assert!([at(2, 2), at(1, 4), at(3, 5)].iter().all(|it| !layer.can_resume(
            OTHER,
            id,
            Some(*it)
        )));
    });
}

#[test]
fn lost_sectors_beyond_the_resume_point_keep_only_another_source_from_resuming() {
    as_survivor(|cx, _| {
        let at = |chunk| ResumePoint { attempt: Attempt(1), chunk: ChunkId(chunk) };
        let id = StagingId(1);
        cx.record(Step::Staging(StagingStep::Begin { id, committed: Index(0) }));
        for at in [at(1), at(2)] {
            let pieces = vec![Piece { offset: 0, content: Content::Lost(BLOCK) }];
            cx.record(Step::Staging(StagingStep::Chunk {
                source: OTHER,
                at,
                volume: VOLUME,
                pieces,
            }));
        }
        let layer = cx.durable.staging.as_ref().unwrap();
        assert!(layer.can_resume(OTHER, id, Some(at(1))));
        assert!(!layer.can_resume(NodeId(2), id, Some(at(1))));
    });
}

#[test]
fn a_source_does_not_resume_behind_another_of_the_same_configuration() {
    as_survivor(|cx, alone| {
        let at = |attempt, chunk| ResumePoint { attempt: Attempt(attempt), chunk: ChunkId(chunk) };
        let (id, omitted, sibling) = (StagingId(1), OTHER, NodeId(2));
        cx.record(Step::Staging(StagingStep::Begin { id, committed: Index(0) }));
        for (source, at) in [(omitted, at(1, 1)), (sibling, at(2, 2)), (sibling, at(2, 3))] {
            let (volume, pieces) = (VOLUME, Vec::new());
            cx.record(Step::Staging(StagingStep::Chunk { source, at, volume, pieces }));
        }
        let layer = cx.durable.staging.as_ref().unwrap();
        assert!(!layer.can_resume(omitted, id, Some(at(1, 1))));
        assert!(layer.can_resume(omitted, id, Some(at(2, 3))));
        assert!(layer.can_resume(sibling, id, Some(at(2, 2))));

        let mut next = alone.clone();
        next.id.epoch += 1;
        cx.record(Step::Acceptor(Box::new(AcceptorStep::Active(next))));
        assert!(cx.durable.staging.as_ref().unwrap().can_resume(omitted, id, Some(at(1, 1))));
    });
}

#[test]
fn a_repair_dirties_only_what_the_joiner_was_sent_as_lost() {
    as_survivor(|cx, _| {
        let repair =
            || Step::Repair(VOLUME, vec![Piece { offset: 0, content: Content::Zero(BLOCK) }]);
        cx.record(Step::DirtyLog(OTHER, DirtyLogStep::Name(StagingId(1))));
        cx.record(repair());
        assert_eq!(cx.durable.dirty_logs[&OTHER].remaining_bytes(), 0);
        cx.record(Step::DirtyLog(
            OTHER,
            DirtyLogStep::SentLost(VOLUME, vec![Extent::of_blocks(0..1)]),
        ));
        cx.record(repair());
        assert_eq!(cx.durable.dirty_logs[&OTHER].remaining_bytes(), BLOCK);
    });
}

#[test]
fn a_snapshots_repair_dirties_the_later_images_that_were_sent_its_sectors_as_lost() {
    as_survivor(|cx, _| {
        let mark = SnapshotMark { order: SnapshotOrder(1), id: SnapshotId(7) };
        cx.record(Step::Append(Entry::Snapshot(mark)));
        cx.record(Step::Commit(Index(2)));
        let sent = DirtyLogStep::SentLost(VOLUME, vec![Extent::of_blocks(0..1)]);
        cx.record(Step::DirtyLog(OTHER, sent));
        let zeros = Piece { offset: 0, content: Content::Zero(BLOCK) };
        cx.record(Step::Repair(mark.id.image_of(VOLUME), vec![zeros]));
        let dirty_log = &cx.durable.dirty_logs[&OTHER];
        assert_eq!((dirty_log.remaining_bytes(), dirty_log.bad_sectors.is_empty()), (BLOCK, true));
    });
}

#[test]
fn a_joiner_that_cannot_save_diverged_data_gives_the_window_back() {
    as_survivor(|cx, _| {
        let dirty = &mut cx.durable.dirty_logs.get_mut(&OTHER).unwrap().dirty;
        dirty.add(blocks::BlockKind::Data, VOLUME, Extent::of_blocks(0..1 << 20));
        let view_nonce = cx.shared.new_view_nonce();
        let mut source = Source::start(cx, OTHER, view_nonce);
        let begun = ResyncMessage::Begun {
            shared: Default::default(),
            new_clones: Default::default(),
            reached: ChunkId(0),
            room: u64::MAX,
            set_aside: 0,
            gives_up: true,
            store_at: None,
        };
        source.handle_message(cx, begun);
        let mut last = ChunkId(0);
        while cx.shared.resync.window.has_room() {
            last.0 += 1;
            source.take_turn(cx);
            source.handle_answer(cx, SourceQuery::Chunk(last), the_block());
        }
        source.handle_message(cx, ResyncMessage::Delayed);
        assert!(cx.shared.resync.window.has_room() && source.rank(cx).is_none());
        for id in (1..=last.0).map(ChunkId) {
            source.handle_message(cx, ResyncMessage::Staged { id, room: u64::MAX });
        }
        assert!(source.rank(cx).is_some());
    });
}

/// Begins an attempt, and sends the joiner its one block as lost.
fn send_as_lost(cx: &mut Cx, joiner: &mut Joiner, alone: &Config, attempt: Attempt) {
    let mut without = alone.keeping(alone.absent.to_vec());
    without.id.epoch += 1;
    let (config, staging, staged) = (without.id, StagingId(1), None);
    cx.record(Step::Acceptor(Box::new(AcceptorStep::Active(without))));
    let (basis, volumes) = (Some(Basis::Store), [VOLUME].into());
    let lost = LostSectors::Listed(Vec::new());
    let begin = ResyncMessage::Begin {
        config,
        staging,
        staged,
        basis,
        volumes,
        lost,
        snapshots: Default::default(),
        lineage: None,
    };
    let pieces = vec![Piece { offset: 0, content: Content::Lost(BLOCK) }];
    let chunk = ResyncMessage::Chunk {
        id: ChunkId(1),
        volume: VOLUME,
        pieces,
        sums: Vec::new(),
        needs: 0,
        unchanged: None,
    };
    [begin, chunk].into_iter().for_each(|it| joiner.handle_message(cx, OTHER, attempt, it));
    joiner.advance(cx);
}

fn answer_with_data(cx: &mut Cx, joiner: &mut Joiner) {
    for (_, (_, purpose)) in std::mem::take(&mut cx.shared.queries.pending) {
        let Purpose::DivergedExport(attempt) = purpose else { panic!("nothing else is read") };
        let content = Content::Data(vec![1; BLOCK as usize].into());
        joiner.handle_answer(cx, attempt, Answer::Read(vec![Piece { offset: 0, content }]));
    }
}

#[test]
fn new_attempts_add_nothing_to_a_save_that_is_stuck() {
    as_survivor(|cx, alone| {
        let mut joiner = Joiner::default();
        for attempt in (1..10).map(Attempt) {
            send_as_lost(cx, &mut joiner, &alone, attempt);
            answer_with_data(cx, &mut joiner);
        }
        assert_eq!(cx.shared.diverged_saves.pending.len(), 1);
        // The last attempt saves what is staged, and then what the image has.
        for _ in 0..2 {
            let (.., saved) = cx.shared.diverged_saves.pending[0];
            cx.shared.diverged_saves.pending.clear();
            joiner.handle_diverged_saved(saved);
            joiner.advance(cx);
            answer_with_data(cx, &mut joiner);
        }
        assert_eq!(cx.shared.diverged_saves.pending[0].2, Attempt(9));
    });
}

#[test]
fn a_source_that_begins_an_attempt_twice_does_not_crash_the_joiner() {
    as_survivor(|cx, alone| {
        let mut joiner = Joiner::default();
        (0..2).for_each(|_| send_as_lost(cx, &mut joiner, &alone, Attempt(1)));
        let first = std::mem::take(&mut cx.shared.queries.pending).into_iter();
        for _ in first {
            joiner.handle_answer(cx, Attempt(1), the_block());
            joiner.advance(cx);
        }
    });
}
