//! A node's disk, with the real journal, store and recovery on it.

use std::time::Duration;

use twinsite_cipher::{Key, MasterKeys};
use twinsite_protocol::log::Entry;
use twinsite_protocol::log::rollback::RollbackStep;
use twinsite_protocol::membership::AcceptorStep;
use twinsite_protocol::node::{
    Node, NodeInput, NodeOptions, NodeOutput, Record, StagingStep, Step,
};
use twinsite_protocol::types::extent::{Extent, Piece};
use twinsite_protocol::types::ids::{GroupId, Lsn, NodeId, Peer};
use twinsite_protocol::types::position::Index;
use twinsite_protocol::types::store::{Change, ImageId, StoreOp};
use twinsite_protocol::types::time::{DISK_TIMEOUT, Instant};
use twinsite_storage::{
    DiskError, Encryption, FileFault, FileId, FileKind, Geometry, OpenError, ReadDisk, ReadFault,
    Recovered, SimDisk, recover_with,
};

use super::engine::{Engine, WORKERS, Worker};
use super::salvage::{Salvage, has_lost_staged, read};
use super::{Death, DiskHealth, Happening, Input, JournalWatch, Notice, World};
use crate::agenda::{Time, ms};
use crate::coverage::Mark;
use crate::rng::Rng;
use crate::topology::Name;
use crate::trace::trace;

/// After this long without a record, a journal is sealed.
const IDLE: Time = ms(100);

pub(super) struct Drive {
    disk: SimDisk,
    setup: Setup,
    /// The next sync fails if it comes before this.
    sync_fails_until: Time,
    /// The last record that is not lazy, and since when the node has waited for the present sync.
    awaited: Option<(Lsn, Time)>,
    slow_syncs: Vec<(Time, Duration)>,
    /// Whether reads often fail in passing. That excuses no loss, and no error to a host.
    has_flaky_reads: bool,
    /// When a read of data that the node should save last failed.
    export_failed_at: Option<Time>,
    engine: Option<Engine>,
    watch: JournalWatch,
    /// Strikes a redundant file at the next start, unless another fault has struck the disk by then.
    damage_at_start: Option<FileDamage>,
}

/// How a disk is formatted.
#[derive(Clone, Copy)]
pub(super) struct Setup {
    geometry: Geometry,
    encrypts: bool,
}

/// A fault in one file, with the earlier disk that the file's old contents come from.
pub(crate) struct FileDamage {
    pub(crate) fault: FileFault,
    pub(crate) old: SimDisk,
    pub(crate) taken: Time,
}

impl Drive {
    /// A tiny journal takes only one part of a long write in each sync. A `roomy` one has batches
    /// of the real size.
    pub(super) fn new(rng: &mut Rng, roomy: bool) -> Drive {
        let ring = rng.one_of(&[16, 32, 64, 128]) << 10;
        let batch_bytes = Geometry::PRODUCTION.batch_bytes;
        let geometry = match roomy {
            true => Geometry { batch_bytes, ..Geometry::TINY }.with_journal_bytes(128 * ring),
            false => Geometry::TINY.with_journal_bytes(ring),
        };
        Drive {
            disk: SimDisk::new(),
            // The choice takes no number from the others.
            setup: Setup { geometry, encrypts: rng.clone().seed().is_multiple_of(4) },
            sync_fails_until: Time::ZERO,
            awaited: None,
            slow_syncs: Vec::new(),
            has_flaky_reads: rng.chance(0.2),
            export_failed_at: None,
            engine: None,
            watch: JournalWatch::new(Lsn(0), Time::ZERO),
            damage_at_start: None,
        }
    }
}

/// What a node does with its disk.
impl World {
    /// Gives every node a sound disk with the store's real shape. It must be called before they start.
    #[cfg(test)]
    pub(crate) fn use_real_disks(&mut self) {
        for node in self.topology.nodes() {
            let geometry = Geometry::PRODUCTION.with_journal_bytes(8 << 20);
            self.drives[node].setup = Setup { geometry, encrypts: false };
            self.drives[node].has_flaky_reads = false;
        }
    }

    pub(super) fn boot_node(&mut self, id: NodeId, seed: u64, now: Instant) -> Node {
        let drive = &mut self.drives[id];
        if let Some(damage) = drive.damage_at_start.take().filter(|_| !drive.watch.harmed) {
            self.damage_redundant_file(id, &damage);
        }
        let (drive, rng) = (&mut self.drives[id], &mut self.rng);
        drive.disk.set_full(false);
        if drive.disk.names_of(FileKind::Checkpoint).contains(&FileId::Parts(0)) {
            self.coverage.count(Mark::new("disk", "DirtyMapFilesInRecovery"));
        }
        // An attempt that is cut short may record the damage, and then the next one finds none.
        let mut first_verdict = None;
        if rng.chance(0.15) {
            let whole = recover_or_format(&mut drive.disk.clone(), drive.setup, id, rng.seed());
            first_verdict = Some((whole.last, whole.damaged));
            drive.disk.fail_after(rng.within(0..=80));
            drop(recover(&mut drive.disk, drive.setup, id, rng.seed()));
            let death = rng.one_of(&[Death::Kill, Death::PowerLoss]);
            drive.awaited = None;
            drive.watch.lost_power |= death == Death::PowerLoss;
            crash(&mut drive.disk, death, rng);
        }
        if rng.chance(0.2) {
            drive.disk.fail_reads_after(rng.within(0..=30), draw_read_fault(rng));
        }
        let Recovered { durable_state, last, damaged, losses, journal, store } =
            recover_or_format(&mut drive.disk, drive.setup, id, rng.seed());
        if drive.disk.end_read_fault() {
            self.coverage.count(Mark::new("disk", "ReadFailedInRecovery"));
        }
        let damaged = damaged || first_verdict == Some((last, true));
        let mut before = std::mem::replace(&mut drive.watch, JournalWatch::new(last, self.now));
        // A node that starts empty hides nothing.
        if last == Lsn(0) && before.harmed {
            before.on_swap();
        }
        self.notices.push_back(Notice::Recovered { node: id, before, last, damaged });
        drive.engine = Some(Engine::new(journal, store, losses));
        trace!(self, "disk", "{} recovers to {last:?}, damaged: {damaged}", Name::from(id));
        if self.drives[id].setup.encrypts && last > Lsn(0) {
            self.coverage.count(Mark::new("disk", "EncryptedRecovery"));
        }
        if damaged {
            self.coverage.count(Mark::new("disk", "JournalDamaged"));
        }
        let witnesses = self.topology.witnesses().collect();
        Node::new(NodeOptions { id, witnesses, seed }, durable_state, last, now)
            .recording_at_siblings(self.records_at_siblings)
    }

    pub(super) fn submit(&mut self, node: NodeId, output: NodeOutput) {
        match &output {
            NodeOutput::Journal(_, record) => self.check_readable(Peer::Node(node), record),
            NodeOutput::Store(StoreOp::Checkpoint { state, .. }) => self.check_state(node, state),
            _ => {}
        }
        let Drive { engine: Some(engine), watch, awaited, .. } = &mut self.drives[node] else {
            return;
        };
        match output {
            NodeOutput::Journal(lsn, record) => {
                if !record.is_lazy() {
                    *awaited = Some((lsn, awaited.map_or(self.now, |(_, since)| since)));
                }
                trace!(self, "record", "{} {} {record:?}", Name::from(node), lsn.0);
                self.notices.push_back(Notice::Did(Peer::Node(node), Mark::of("record", &record)));
                self.notices.extend(match &record {
                    Record::Step(
                        group,
                        Step::Staging(
                            StagingStep::Seal(seal, _) | StagingStep::SealWithLastWrites(seal, _),
                        ),
                    ) => Some(Notice::Sealed(node, *group, *seal)),
                    Record::Step(group, Step::Acceptor(step)) if **step == AcceptorStep::Unseal => {
                        Some(Notice::Unsealed(node, *group))
                    }
                    Record::Step(
                        group,
                        Step::Append(Entry::Rollback(RollbackStep::Commit(mark))),
                    ) => Some(Notice::RollsBack(node, *group, *mark)),
                    Record::Step(group, Step::Append(Entry::Cut(site))) => {
                        Some(Notice::LogsCut(*group, *site))
                    }
                    _ => None,
                });
                engine.journal.append(lsn, &record);
                engine.last_record = self.now;
                watch.appended = Some(lsn);
            }
            NodeOutput::Store(op) => {
                if let StoreOp::Checkpoint { lsn, .. } = &op {
                    trace!(self, "disk", "{} checkpoints {lsn:?}", Name::from(node));
                    watch.on_checkpoint_begun(self.now);
                    let mark = Mark::new("disk", "Checkpoint");
                    self.notices.push_back(Notice::Did(Peer::Node(node), mark));
                } else {
                    trace!(self, "store", "{} {op:?}", Name::from(node));
                }
                if let StoreOp::Change(Change::AdmitStaged { group }) = op {
                    self.notices.push_back(Notice::Admitted(node, group));
                }
                if let StoreOp::Change(Change::DiscardStaged { group }) = op {
                    self.notices.push_back(Notice::Discarded(node, group));
                }
                if let StoreOp::Change(
                    Change::Stage { volume, pieces } | Change::StageSnapshot { volume, pieces, .. },
                ) = &op
                {
                    self.notices.push_back(Notice::Staged(node, *volume, pieces.clone()));
                }
                engine.perform(op);
            }
            NodeOutput::GroupDeleted(_) | NodeOutput::Refused(..) | NodeOutput::WrittenBack(..) => {
                return;
            }
            NodeOutput::GiveUp(id, diverged) => {
                trace!(self, "disk", "{} keeps {diverged:?}", Name::from(node));
                self.notices
                    .push_back(Notice::Did(Peer::Node(node), Mark::new("disk", "Diverged")));
                engine.unsaved.push_back((id, diverged));
            }
        }
        self.rouse(node);
    }

    pub(super) fn work(&mut self, node: NodeId, worker: Worker) {
        let health = self.disk_health(Peer::Node(node));
        let drive = &mut self.drives[node];
        let Some(engine) = drive.engine.as_mut().filter(|_| health != DiskHealth::Hung) else {
            return self.schedule(node, worker);
        };
        drive.disk.set_full(health == DiskHealth::Full);
        drive.disk.revive();
        if self.now < drive.sync_fails_until {
            drive.disk.fail_next_sync();
        }
        let was_checkpointing = engine.is_checkpointing();
        if drive.has_flaky_reads && !matches!(worker, Worker::Journal) && self.rng.chance(0.3) {
            drive.disk.fail_reads_after(self.rng.within(0..=3), draw_read_fault(&mut self.rng));
        }
        let result = engine.step(worker, &mut drive.disk, &mut self.rng);
        if drive.disk.end_read_fault() {
            self.coverage.count(Mark::new("disk", "ReadFailed"));
        }
        if std::mem::take(&mut engine.has_failed_export) {
            drive.export_failed_at = Some(self.now);
        }
        self.notices.extend(engine.saved.drain(..).map(|it| Notice::Saved(node, it)));
        if was_checkpointing && !engine.is_checkpointing() {
            drive.watch.on_checkpoint_finished();
            if std::mem::take(&mut engine.has_rotted_in_checkpoint) {
                self.notices.push_back(Notice::RottenCheckpoint);
            }
        }
        engine.out_of_space[worker as usize] = matches!(result, Err(DiskError::Full));
        match result {
            Ok(()) => engine.busy_since[worker as usize] = None,
            Err(DiskError::Full) => self.schedule(node, worker),
            Err(error) => {
                assert!(self.now < drive.sync_fails_until, "storage failed by itself: {error}");
                (drive.sync_fails_until, drive.engine) = (Time::ZERO, None);
                trace!(self, "disk", "{} aborts: {error}", Name::from(node));
                self.stop(Peer::Node(node), Death::Kill);
                return self.notices.push_back(Notice::Aborted(node));
            }
        }
        self.reply(node);
    }

    pub(crate) fn export_failed_at(&self, node: NodeId) -> Option<Time> {
        self.drives[node].export_failed_at
    }

    /// The storage threads' own timers.
    pub(super) fn watch_drive(&mut self, node: NodeId) {
        let Some(engine) = &mut self.drives[node].engine else { return };
        if self.now > engine.last_record + IDLE {
            engine.journal.seal();
        }
        if (engine.store.has_cleanup_work() || engine.store.unsaved() > 0) && self.rng.chance(0.02)
        {
            engine.journal.want_checkpoint();
        }
        let hung = engine.busy_since.iter().flatten().any(|since| self.now > *since + DISK_TIMEOUT);
        let stalled = hung || engine.out_of_space.contains(&true);
        if std::mem::replace(&mut engine.stalled, stalled) != stalled {
            engine.replies.push(NodeInput::DiskStalled(stalled));
            self.coverage.count(Mark::new("disk", "Stalled"));
        }
        self.reply(node);
    }

    /// Often the end comes in the middle of a step.
    pub(super) fn crash_drive(&mut self, node: NodeId, death: Death) {
        let (drive, rng) = (&mut self.drives[node], &mut self.rng);
        if let Some(mut engine) = drive.engine.take()
            && let Some(worker) = rng.pick(WORKERS.into_iter().filter(|w| engine.has_work(*w)))
        {
            drive.disk.fail_after(rng.within(0..=12));
            if engine.step(worker, &mut drive.disk, rng).is_err() {
                self.coverage.count(Mark::new("disk", "CrashInsideStep"));
            }
        }
        drive.watch.lost_power |= death == Death::PowerLoss;
        crash(&mut drive.disk, death, rng);
    }

    fn reply(&mut self, node: NodeId) {
        let Some(engine) = &mut self.drives[node].engine else { return };
        if engine.journal.take_checkpoint_due() {
            engine.replies.push(NodeInput::CheckpointDue);
        }
        for input in std::mem::take(&mut engine.replies) {
            trace!(self, "disk", "{} {input:?}", Name::from(node));
            if matches!(input, NodeInput::BlocksLost(_)) {
                self.coverage.count(Mark::new("disk", "BlocksLost"));
            }
            if let NodeInput::Synced(lsn) = input {
                self.drives[node].watch.on_synced(lsn);
                self.time_sync(node, lsn);
            }
            self.tell(Peer::Node(node), Input::Node(input));
        }
        self.rouse(node);
    }

    /// A sync that has waited for room in the journal has taken that time too.
    fn time_sync(&mut self, node: NodeId, synced: Lsn) {
        let is_slow = matches!(self.disk_health(Peer::Node(node)), DiskHealth::Slow(_));
        let drive = &mut self.drives[node];
        let Some((awaited, since)) = drive.awaited else { return };
        drive.slow_syncs.extend(is_slow.then_some((self.now, self.now - since)));
        drive.awaited = (awaited > synced).then_some((awaited, self.now));
    }

    fn rouse(&mut self, node: NodeId) {
        for worker in WORKERS {
            let Some(engine) = &mut self.drives[node].engine else { return };
            if engine.busy_since[worker as usize].is_none() && engine.has_work(worker) {
                engine.busy_since[worker as usize] = Some(self.now);
                self.schedule(node, worker);
            }
        }
    }

    fn schedule(&mut self, node: NodeId, worker: Worker) {
        let peer = Peer::Node(node);
        let (run, delay) = (self.process(peer).run, self.disk_latency(peer));
        // A batch takes two steps.
        self.after(delay / 2, Happening::Disk(node, run, worker));
    }
}

/// What faults and checkers do with it.
impl World {
    pub(crate) fn fail_next_sync(&mut self, node: NodeId, until: Time) {
        self.drives[node].sync_fails_until = until;
    }

    /// When each sync of the journal on a slow disk ended, and how long it had taken.
    pub(crate) fn slow_syncs(&self, node: NodeId) -> &[(Time, Duration)] {
        &self.drives[node].slow_syncs
    }

    /// The disk as it would be after a power loss now.
    pub(crate) fn copy_disk(&mut self, node: NodeId) -> SimDisk {
        let mut disk = self.drives[node].disk.clone();
        disk.set_full(false);
        crash(&mut disk, Death::PowerLoss, &mut self.rng);
        disk
    }

    pub(crate) fn salvage(&mut self, node: NodeId) -> Salvage {
        Salvage::new(self.copy_disk(node), self.drives[node].setup, node)
    }

    /// The same, as a promotion would find it if the node had heard what others have said of its
    /// tail. It need not hear that before it is promoted.
    pub(crate) fn salvage_for_promotion(&mut self, node: NodeId) -> Salvage {
        let mut salvage = self.salvage(node);
        self.tail_limits.iter().for_each(|(group, limit)| salvage.limit_tail(*group, *limit));
        salvage
    }

    /// The disk with all that has been written to it, as a node finds it that was only killed.
    pub(crate) fn salvage_unsynced(&self, node: NodeId) -> Salvage {
        let Drive { disk, setup, .. } = &self.drives[node];
        let mut disk = disk.clone();
        disk.set_full(false);
        disk.revive();
        Salvage::new(disk, *setup, node)
    }

    pub(crate) fn log_end_on(&self, disk: &SimDisk, node: NodeId, group: GroupId) -> Option<Index> {
        Salvage::new(disk.clone(), self.drives[node].setup, node).log_end(group)
    }

    pub(crate) fn groups_on(&self, disk: &SimDisk, node: NodeId) -> Vec<GroupId> {
        Salvage::new(disk.clone(), self.drives[node].setup, node).into_groups()
    }

    /// Says whether any node's disk has been harmed since the last call.
    pub(crate) fn take_disk_harm(&mut self) -> bool {
        std::mem::take(&mut self.has_harmed_a_disk)
    }

    /// Gives a stopped node an old disk, or an empty one.
    pub(crate) fn swap_disk(&mut self, node: NodeId, disk: Option<&SimDisk>) {
        self.drives[node].disk = disk.cloned().unwrap_or_default();
        self.drives[node].watch.on_swap();
        self.has_harmed_a_disk = true;
    }

    pub(crate) fn pick_file(&mut self, node: NodeId, kind: FileKind) -> Option<FileId> {
        self.rng.pick(self.drives[node].disk.names_of(kind))
    }

    pub(crate) fn damage_file(&mut self, node: NodeId, file: FileId, damage: &FileDamage) {
        self.drives[node].watch.on_file_fault(file, damage.fault, damage.taken);
        self.has_harmed_a_disk = true;
        self.inject(node, file, damage);
    }

    pub(crate) fn damage_redundant_file_at_start(&mut self, node: NodeId, damage: FileDamage) {
        self.drives[node].damage_at_start = Some(damage);
    }

    fn damage_redundant_file(&mut self, node: NodeId, damage: &FileDamage) {
        let marker = self.rng.chance(0.2);
        let other = if self.rng.chance(0.1) { FileKind::JournalEnd } else { FileKind::Checkpoint };
        let kind = if marker { FileKind::Marker } else { other };
        if let Some(file) = self.pick_file(node, kind) {
            self.inject(node, file, damage);
        }
    }

    fn inject(
        &mut self,
        node: NodeId,
        file: FileId,
        FileDamage { fault, old, taken }: &FileDamage,
    ) {
        trace!(self, "fault", "{} {file} is {fault:?}, as of {taken:?}", Name::from(node));
        self.coverage.count(Mark::of("file", fault));
        self.drives[node].disk.inject(file, *fault, old, |bound| self.rng.below(bound));
    }

    pub(crate) fn rot(&mut self, node: NodeId, kind: FileKind) {
        self.drives[node].watch.on_rot(kind);
        self.has_harmed_a_disk = true;
        if let Some(engine) = &mut self.drives[node].engine {
            let is_store = matches!(kind, FileKind::Data | FileKind::Index);
            engine.has_rotted_in_checkpoint |= is_store && engine.is_checkpointing();
        }
        let unreadable = kind != FileKind::Journal && self.rng.chance(0.3);
        let (disk, rng) = (&mut self.drives[node].disk, &mut self.rng);
        let random = |bound| rng.below(bound);
        let file = if unreadable { disk.ruin(kind, random) } else { disk.rot(kind, random) };
        trace!(self, "fault", "{} rots in {file:?}, unreadable: {unreadable}", Name::from(node));
    }

    /// Flips so many bits that hardly a sector of a small store is spared.
    pub(crate) fn spoil_data(&mut self, node: NodeId) {
        self.has_harmed_a_disk = true;
        let Drive { disk, engine, .. } = &mut self.drives[node];
        if let Some(engine) = engine {
            engine.has_rotted_in_checkpoint |= engine.is_checkpointing();
        }
        (0..4000).for_each(|_| _ = disk.rot(FileKind::Data, |bound| self.rng.below(bound)));
    }

    /// Flips a bit that the journal has been given since the disk was `old`, and often one of the last.
    /// Says whether there was any.
    pub(crate) fn rot_newest_batches(&mut self, node: NodeId, old: &SimDisk) -> bool {
        let Drive { disk, setup, watch, .. } = &mut self.drives[node];
        disk.set_full(false);
        let [old, new] = [&mut old.clone(), &mut *disk].map(|disk| {
            let mut ring = vec![0; setup.geometry.journal_bytes as usize];
            disk.read_at(FileId::Ring, 0, &mut ring).expect("no sector of a journal is unreadable");
            ring
        });
        let changed = (0..new.len()).rev().filter(|at| old[*at] != new[*at]);
        let count = self.rng.one_of(&[200, usize::MAX]);
        let Some(at) = self.rng.pick(changed.take(count)) else { return false };
        disk.flip(FileId::Ring, at as u64, self.rng.within(0..=7));
        watch.on_rot(FileKind::Journal);
        self.has_harmed_a_disk = true;
        trace!(self, "fault", "{} rots at byte {at} of its journal", Name::from(node));
        true
    }

    /// Whether a running node could read all of an extent. Recovery can hide rot, by writing again.
    pub(crate) fn is_readable(&mut self, node: NodeId, volume: ImageId, extent: Extent) -> bool {
        let Drive { disk, engine: Some(engine), .. } = &mut self.drives[node] else {
            return false;
        };
        read(&engine.store, disk, volume, extent).is_ok_and(|all| !all.iter().any(Piece::is_lost))
    }

    /// Whether a running node has staged some of an extent, and cannot read it.
    pub(crate) fn has_lost_staged(
        &mut self,
        node: NodeId,
        volume: ImageId,
        extent: Extent,
    ) -> bool {
        let Drive { disk, engine, .. } = &mut self.drives[node];
        engine.as_ref().is_some_and(|it| has_lost_staged(&it.store, disk, volume, extent))
    }
}

/// A fault that passes before even a host's read gives up.
fn draw_read_fault(rng: &mut Rng) -> ReadFault {
    match rng.chance(0.7) {
        true => ReadFault::Sector { times: rng.within(1..=5) },
        false => ReadFault::Outage(Duration::from_millis(rng.within(1..=3000))),
    }
}

/// As a real node does, it starts with an empty disk if it has no usable checkpoint. If that is
/// because of bad sectors, the operator empties the folder.
pub(super) fn recover_or_format(
    disk: &mut SimDisk,
    setup: Setup,
    node: NodeId,
    seed: u64,
) -> Recovered {
    let recovered = match recover(disk, setup, node, seed) {
        Err(OpenError::CorruptCheckpoints | OpenError::UnreadableCheckpoint) => {
            *disk = SimDisk::new();
            recover(disk, setup, node, seed)
        }
        other => other,
    };
    recovered.expect("recovery failed")
}

/// An encrypted disk has two master keys, and a start rotates to either.
fn recover(
    disk: &mut SimDisk,
    setup: Setup,
    node: NodeId,
    seed: u64,
) -> Result<Recovered, OpenError> {
    let encryption = setup.encrypts.then(|| {
        let mut masters = MasterKeys::new(Key::from_seed(seed % 2));
        masters.begin_rotation(Key::from_seed(1 - seed % 2));
        Encryption { masters, seed: Key::from_seed(seed).derive("run", &[]) }
    });
    recover_with(disk, setup.geometry, node, seed, encryption.as_ref())
}

fn crash(disk: &mut SimDisk, death: Death, rng: &mut Rng) {
    match death {
        Death::Kill => disk.revive(),
        Death::PowerLoss => disk.power_loss(|bound| rng.below(bound)),
    }
}
