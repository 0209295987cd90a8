//! The engine, on real files.

use std::cell::Cell;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use twinsite_busy_poll::errands;
use twinsite_protocol::node::{DurableState, NodeInput, Record};
use twinsite_protocol::types::extent::{Extent, SECTOR};
use twinsite_protocol::types::ids::{Lsn, NodeId};
use twinsite_protocol::types::store::{Answer, Asker, Query, QueryId, StoreOp, Unencoded};
use twinsite_settings::DiskFaults;
use twinsite_storage::{DiskError, Engine, EngineOptions};

use crate::model::{Model, Op, Sector, image_id, sectors_of};
use crate::rig::rng;

const TIMEOUT: Duration = Duration::from_secs(120);
const IN_MEMORY: &str = "/dev/shm";
const VOLUME_SECTORS: u64 = 8192;

thread_local! {
    /// Whether an engine has delivered an input on this thread.
    static DELIVERED_HERE: Cell<bool> = const { Cell::new(false) };
}

/// Its changes are in no record, so they survive a restart only through a checkpoint.
struct Node {
    engine: Engine,
    inputs: Receiver<Result<NodeInput, DiskError>>,
    last: Lsn,
}

impl Node {
    fn open(dir: &Path) -> Node {
        let options = EngineOptions {
            dir: dir.join("node"),
            node: NodeId(1),
            journal_bytes: Some(64 << 10),
            disk_faults_file: Some(dir.join("faults")),
            master_keys: None,
        };
        let (sender, inputs) = channel();
        let deliver = move |input| {
            DELIVERED_HERE.set(true);
            sender.send(input).ok();
        };
        let (engine, _, last) = Engine::open(options, deliver).unwrap();
        Node { engine, inputs, last }
    }

    fn next(&self) -> Result<NodeInput, DiskError> {
        self.inputs.recv_timeout(TIMEOUT).expect("the engine has gone quiet")
    }

    fn append(&mut self) {
        self.last.0 += 1;
        self.engine.append([(self.last, Record::Damaged)]);
    }

    /// Appends one record after another, and skips everything but an error or what is `wanted`.
    fn append_until(&mut self, wanted: impl Fn(&NodeInput) -> bool) -> Result<(), DiskError> {
        self.append();
        loop {
            match self.next()? {
                input if wanted(&input) => return Ok(()),
                NodeInput::Synced(lsn) if lsn == self.last => self.append(),
                _ => {}
            }
        }
    }

    fn await_synced(&self) {
        while !matches!(self.next().unwrap(), NodeInput::Synced(lsn) if lsn == self.last) {}
    }

    /// Returns once a checkpoint has been saved, which the next being due proves.
    fn checkpoint(&mut self) {
        let is_due = |input: &NodeInput| matches!(input, NodeInput::CheckpointDue);
        self.append_until(is_due).unwrap();
        self.begin_checkpoint();
        self.append_until(is_due).unwrap();
    }

    fn begin_checkpoint(&mut self) {
        self.append();
        self.await_synced();
        self.checkpoint_at_last();
    }

    /// The last record must be durable.
    fn checkpoint_at_last(&self) {
        self.engine.perform([StoreOp::Checkpoint {
            lsn: self.last,
            state: Unencoded::new(|| DurableState::default().encode()),
        }]);
    }

    fn change(&self, op: &Op) {
        self.engine.perform([StoreOp::Change(op.change().unwrap())]);
    }

    fn check(&self, ops: &[Op]) {
        let extents = vec![Extent { offset: 0, len: VOLUME_SECTORS * SECTOR }];
        let query = Query::Read { volume: image_id(0), extents, budget: u64::MAX };
        self.engine.perform([StoreOp::Query(QueryId(1), query, Asker::Host)]);
        let mut found = loop {
            if let NodeInput::Answer(_, Answer::Read(pieces)) = self.next().unwrap() {
                break sectors_of(&pieces);
            }
        };
        found.retain(|(_, value)| *value != Sector::Zero);
        let expected = Model::of(ops).image.into_iter().map(|((_, sector), value)| (sector, value));
        assert!(found.into_iter().eq(expected));
    }
}

fn inject(dir: &Path, faults: DiskFaults) {
    std::fs::write(dir.join("faults"), serde_json::to_vec(&faults).unwrap()).unwrap();
}

fn random_writes(seed: u64) -> Vec<Op> {
    let mut random = rng(seed);
    let write = |_| {
        let start = random(VOLUME_SECTORS - 100);
        let value = if random(4) == 0 { Sector::Zero } else { Sector::Data(1 + random(255) as u8) };
        Op::Write { volume: 0, sectors: start..start + 1 + random(100), value }
    };
    (0..300).map(write).collect()
}

fn writes_are_read_back_from_the_cache_and_after_restarts(parent: &Path) {
    let dir = tempfile::tempdir_in(parent).unwrap();
    let (mut ops, mut synced) = (Vec::new(), Lsn(0));
    for seed in 0..4 {
        let mut node = Node::open(dir.path());
        assert!(node.last >= synced);
        node.check(&ops);
        ops.extend(random_writes(seed).into_iter().inspect(|op| node.change(op)));
        node.check(&ops);
        node.checkpoint();
        node.check(&ops);
        node.append();
        node.await_synced();
        synced = node.last;
    }
}

fn dropping_a_volume_asks_for_a_checkpoint_which_frees_its_space(parent: &Path) {
    let dir = tempfile::tempdir_in(parent).unwrap();
    let used = || std::fs::metadata(dir.path().join("node/data.0")).unwrap().blocks() * 512;
    let mut node = Node::open(dir.path());
    node.change(&Op::Write { volume: 0, sectors: 0..VOLUME_SECTORS, value: Sector::Data(1) });
    node.checkpoint();
    assert!(used() >= VOLUME_SECTORS * SECTOR);
    drop(node);

    let mut node = Node::open(dir.path());
    node.change(&Op::Drop { volume: 0 });
    while !matches!(node.next().unwrap(), NodeInput::CheckpointDue) {}
    node.begin_checkpoint();
    let began = std::time::Instant::now();
    while used() > 64 << 10 {
        assert!(began.elapsed() < TIMEOUT, "the space was never freed");
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn a_dropped_volume_does_not_wait_for_other_changes_to_cease(parent: &Path) {
    let dir = tempfile::tempdir_in(parent).unwrap();
    let node = Node::open(dir.path());
    let write = |volume| Op::Write { volume, sectors: 0..1, value: Sector::Data(1) };
    node.change(&write(0));
    node.change(&Op::Drop { volume: 0 });
    // Other changes are saved after a minute, which is twice as many rounds.
    let is_due = (0..300).any(|_| {
        node.change(&write(1));
        std::thread::sleep(Duration::from_millis(100));
        node.inputs.try_iter().any(|input| matches!(input, Ok(NodeInput::CheckpointDue)))
    });
    assert!(is_due);
}

fn a_full_or_hung_disk_stalls_until_it_works_again(parent: &Path) {
    let healthy = DiskFaults::default();
    for faults in [DiskFaults { full: true, ..healthy }, DiskFaults { hang: true, ..healthy }] {
        let dir = tempfile::tempdir_in(parent).unwrap();
        let mut node = Node::open(dir.path());
        inject(dir.path(), faults);
        node.append_until(|input| matches!(input, NodeInput::DiskStalled(true))).unwrap();
        inject(dir.path(), healthy);
        node.append_until(|input| matches!(input, NodeInput::DiskStalled(false))).unwrap();
        node.append();
        node.await_synced();
    }
}

fn the_ballast_goes_when_the_disk_is_full_and_returns_with_a_restart_or_a_checkpoint(
    parent: &Path,
) {
    let dir = tempfile::tempdir_in(parent).unwrap();
    let ballast = || std::fs::metadata(dir.path().join("node/ballast")).map_or(0, |it| it.blocks());
    let wait_until = |present: bool| {
        let began = std::time::Instant::now();
        while (ballast() > 0) != present {
            assert!(began.elapsed() < TIMEOUT, "the ballast never became present: {present}");
            std::thread::sleep(Duration::from_millis(10));
        }
    };
    let mut node = Node::open(dir.path());
    assert!(ballast() > 0);
    inject(dir.path(), DiskFaults { full: true, ..DiskFaults::default() });
    node.append_until(|input| matches!(input, NodeInput::DiskStalled(true))).unwrap();
    wait_until(false);
    drop(node);
    inject(dir.path(), DiskFaults::default());
    let mut node = Node::open(dir.path());
    assert!(ballast() > 0);
    std::fs::remove_file(dir.path().join("node/ballast")).unwrap();
    node.checkpoint();
    wait_until(true);
}

fn with_both_checkpoints_corrupt_it_starts_empty_and_keeps_the_old_files(parent: &Path) {
    let dir = tempfile::tempdir_in(parent).unwrap();
    let file = |name: &str| dir.path().join("node").join(name);
    for quarantine in ["quarantine-1", "quarantine-2"] {
        let mut node = Node::open(dir.path());
        node.append_until(|input| matches!(input, NodeInput::Synced(_))).unwrap();
        drop(node);
        let journal = std::fs::read(file("journal")).unwrap();
        for copy in ["checkpoint.0", "checkpoint.1"] {
            std::fs::write(file(copy), "rot, and more rot").unwrap();
        }
        assert_eq!(Node::open(dir.path()).last, Lsn(0));
        assert!(std::fs::read(file(quarantine).join("journal")).unwrap() == journal);
    }
}

fn a_failed_sync_is_final(parent: &Path) {
    let dir = tempfile::tempdir_in(parent).unwrap();
    let mut node = Node::open(dir.path());
    inject(dir.path(), DiskFaults { fail_sync: true, ..DiskFaults::default() });
    assert!(matches!(node.append_until(|_| false), Err(DiskError::Failed { .. })));
    inject(dir.path(), DiskFaults::default());
    node.append();
    let Node { engine, inputs, .. } = node;
    drop(engine);
    assert!(inputs.iter().next().is_none());
}

fn an_engine_can_be_dropped_while_its_disk_is_full(parent: &Path) {
    let dir = tempfile::tempdir_in(parent).unwrap();
    let mut node = Node::open(dir.path());
    inject(dir.path(), DiskFaults { full: true, ..DiskFaults::default() });
    node.append_until(|input| matches!(input, NodeInput::DiskStalled(true))).unwrap();
    drop(node);
    inject(dir.path(), DiskFaults::default());
    Node::open(dir.path());
}

#[test]
fn in_memory_an_errand_makes_a_record_durable_and_a_read_is_answered_when_the_call_returns() {
    let dir = tempfile::tempdir_in(IN_MEMORY).unwrap();
    let mut node = Node::open(dir.path());
    node.change(&Op::Write { volume: 0, sectors: 0..8, value: Sector::Data(1) });
    node.checkpoint();
    // The journal's thread has the records until it has caught up and the disk has proved quick. It also
    // has all that overflow the ring, so the checkpoints must go on meanwhile.
    errands::accept();
    let (began, mut is_due) = (std::time::Instant::now(), true);
    loop {
        node.append();
        errands::take().inspect(|errand| errand.run());
        let mut inputs = Vec::from_iter(node.inputs.try_iter().map(Result::unwrap));
        let last = node.last;
        let is_synced = |it: &NodeInput| matches!(it, NodeInput::Synced(lsn) if *lsn == last);
        if DELIVERED_HERE.take() && inputs.iter().any(is_synced) {
            break;
        }
        assert!(began.elapsed() < TIMEOUT, "no errand has written a record");
        while !inputs.iter().any(is_synced) {
            inputs.push(node.next().unwrap());
        }
        is_due |= inputs.iter().any(|it| matches!(it, NodeInput::CheckpointDue));
        if std::mem::take(&mut is_due) {
            node.checkpoint_at_last();
        }
    }
    let extents = vec![Extent { offset: 0, len: SECTOR }];
    let query = Query::Read { volume: image_id(0), extents, budget: u64::MAX };
    node.engine.perform([StoreOp::Query(QueryId(1), query, Asker::Host)]);
    assert!(DELIVERED_HERE.take());
}

fn a_lone_record_after_a_quiet_spell_is_sealed(parent: &Path) {
    let dir = tempfile::tempdir_in(parent).unwrap();
    let journal = || std::fs::read(dir.path().join("node/journal")).unwrap();
    let mut node = Node::open(dir.path());
    std::thread::sleep(Duration::from_millis(500));
    let (before, began) = (journal(), std::time::Instant::now());
    node.append();
    // The record changes one sector, and its seal another.
    while journal().chunks(512).zip(before.chunks(512)).filter(|(is, was)| is != was).count() < 2 {
        assert!(began.elapsed() < TIMEOUT, "the journal was never sealed");
        std::thread::sleep(Duration::from_millis(10));
        node.engine.append([]);
    }
}

/// The engine takes other paths if its folder is in memory.
macro_rules! on_disk_and_in_memory {
    ($($test:ident),* $(,)?) => {$(
        mod $test {
            #[test]
            fn on_disk() {
                super::$test(env!("CARGO_TARGET_TMPDIR").as_ref());
            }

            #[test]
            fn in_memory() {
                super::$test(super::IN_MEMORY.as_ref());
            }
        }
    )*};
}

on_disk_and_in_memory!(
    writes_are_read_back_from_the_cache_and_after_restarts,
    dropping_a_volume_asks_for_a_checkpoint_which_frees_its_space,
    a_dropped_volume_does_not_wait_for_other_changes_to_cease,
    a_full_or_hung_disk_stalls_until_it_works_again,
    the_ballast_goes_when_the_disk_is_full_and_returns_with_a_restart_or_a_checkpoint,
    with_both_checkpoints_corrupt_it_starts_empty_and_keeps_the_old_files,
    a_failed_sync_is_final,
    a_lone_record_after_a_quiet_spell_is_sealed,
    an_engine_can_be_dropped_while_its_disk_is_full,
);
