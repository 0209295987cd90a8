//! How many lanes a node has, and their storage.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Context;
use tokio::sync::mpsc;
use twinsite_protocol::node::{DurableState, NodeInput};
use twinsite_protocol::types::ids::{Lane, Lsn};
use twinsite_settings::{LANES_MAX, NodeEntry, NodeSettings, lanes_for_cores};
use twinsite_storage::{
    DiskError, Engine, EngineOptions, FileId, Folder, Geometry, Owner, lane_folder,
};

use super::keys::Keys;
use crate::process;

/// By default each lane has at least this much of the disk, since it may keep 2 GiB for reuse.
const CAPACITY_PER_LANE: u64 = 4 << 30;

/// And this much of the journal, since a smaller one is slow.
const JOURNAL_PER_LANE: u64 = 4 << 20;

type Completion = Result<NodeInput, DiskError>;

/// One lane's storage, after recovery.
pub(super) struct Storage {
    pub engine: Engine,
    pub durable_state: DurableState,
    pub last: Lsn,
    /// Unbounded because the engine must not block. The lane's outstanding requests limit its length.
    pub completions: mpsc::UnboundedReceiver<Completion>,
}

/// The size of all the lanes' journals together.
pub(super) fn journal_bytes(settings: &NodeSettings) -> u64 {
    settings.journal_bytes.unwrap_or(Geometry::PRODUCTION.journal_bytes)
}

/// Opens the lanes' engines, and passes their completions on. Every lane is told that the disk has
/// stalled for as long as any engine finds so, because an idle lane would not notice.
#[derive(Clone, Default)]
pub(super) struct Engines(Arc<Mutex<Stalls>>, Keys);

#[derive(Default)]
struct Stalls {
    listeners: Vec<mpsc::UnboundedSender<Completion>>,
    stalled: BTreeSet<Lane>,
}

impl Engines {
    pub(super) fn new(keys: Keys) -> Engines {
        Engines(Arc::default(), keys)
    }

    pub(super) fn keys(&self) -> &Keys {
        &self.1
    }

    /// Claims the node's folder and recovers each lane, or makes it. It blocks.
    pub(super) fn recover(&self, settings: &NodeSettings) -> anyhow::Result<Vec<Storage>> {
        let unusable = || format!("cannot use the folder {}", settings.dir.display());
        let present = present(&settings.dir).with_context(unusable)?;
        if settings.lanes.is_some_and(|wanted| wanted < present) {
            tracing::warn!(
                "the node keeps the {present} lanes that its folder has, despite `lanes`"
            );
        }
        let default = || by_default(settings, process::cores(), capacity(&settings.dir));
        let count = settings.lanes.unwrap_or_else(default).max(present);
        check_room_for_journals(settings, present, available(&settings.dir))?;
        let open = |lane| self.open(settings, Lane(lane), count);
        // The first lane shows that the folder is this node's, and frees the space for new journals.
        // If neither is needed, the others do not wait while it loads its map.
        let owner = Owner::Node(settings.id.with_lane(Lane(0)));
        let is_ready = count == present && Folder::is_marked_for(&settings.dir, owner);
        let first = (!is_ready).then(|| open(0)).transpose()?;
        std::thread::scope(|scope| {
            let others = Vec::from_iter((1..count).map(|lane| scope.spawn(move || open(lane))));
            let first = first.map_or_else(|| open(0), Ok);
            let others = others.into_iter().map(|it| it.join().expect("a panic ends the process"));
            [first].into_iter().chain(others).collect()
        })
    }

    /// Makes a lane beside those that run. They have all of the journal's space, so it gets only a
    /// little until the next start divides that afresh.
    pub(super) fn add(&self, settings: &NodeSettings, lane: Lane) -> anyhow::Result<Storage> {
        self.open(settings, lane, LANES_MAX)
    }

    fn open(
        &self,
        settings: &NodeSettings,
        lane: Lane,
        journal_parts: u8,
    ) -> anyhow::Result<Storage> {
        let options = EngineOptions {
            dir: lane_folder(&settings.dir, lane),
            node: settings.id.with_lane(lane),
            journal_bytes: Some(journal_bytes(settings) / u64::from(journal_parts)),
            disk_faults_file: settings.disk_faults_file.clone(),
            master_keys: self.keys().masters(),
        };
        let (deliver, completions) = self.channel(lane);
        let (engine, durable_state, last) = Engine::open(options, deliver)?;
        Ok(Storage { engine, durable_state, last, completions })
    }

    fn channel(
        &self,
        lane: Lane,
    ) -> (impl Fn(Completion) + use<>, mpsc::UnboundedReceiver<Completion>) {
        let ((sender, completions), all) = (mpsc::unbounded_channel(), self.clone());
        let mut stalls = self.stalls();
        if !stalls.stalled.is_empty() {
            _ = sender.send(Ok(NodeInput::DiskStalled(true)));
        }
        stalls.listeners.push(sender.clone());
        let deliver = move |completion| match completion {
            Ok(NodeInput::DiskStalled(is)) => all.note_stall(lane, is),
            _ => drop(sender.send(completion)),
        };
        (deliver, completions)
    }

    fn note_stall(&self, lane: Lane, is: bool) {
        let Stalls { listeners, stalled } = &mut *self.stalls();
        let was_well = stalled.is_empty();
        _ = if is { stalled.insert(lane) } else { stalled.remove(&lane) };
        if stalled.is_empty() != was_well {
            listeners.iter().for_each(|it| drop(it.send(Ok(NodeInput::DiskStalled(is)))));
        }
    }

    fn stalls(&self) -> MutexGuard<'_, Stalls> {
        self.0.lock().expect("nothing panics while it is held")
    }
}

/// Counts up to the last lane that has a folder, so that one which is missing before it starts blank.
fn present(dir: &Path) -> io::Result<u8> {
    for lane in (1..LANES_MAX).rev() {
        if lane_folder(dir, Lane(lane)).try_exists()? {
            return Ok(lane + 1);
        }
    }
    Ok(1)
}

fn by_default(settings: &NodeSettings, cores: usize, capacity: u64) -> u8 {
    let me = settings.nodes.iter().find(|node| node.id == settings.id);
    let beside = |me: &NodeEntry| {
        settings.nodes.iter().filter(|it| (&it.host, it.site) == (&me.host, me.site)).count()
    };
    let on_this_host = me.filter(|me| me.host.is_some()).map_or(1, beside);
    let limits = [capacity / CAPACITY_PER_LANE, journal_bytes(settings) / JOURNAL_PER_LANE];
    limits.into_iter().fold(lanes_for_cores(cores / on_this_host).into(), u64::min).max(1) as u8
}

/// Journals that grow must leave room for a checkpoint, or the node could not even shrink them again.
fn check_room_for_journals(
    settings: &NodeSettings,
    lanes: u8,
    available: u64,
) -> anyhow::Result<()> {
    let journal = |lane| lane_folder(&settings.dir, Lane(lane)).join(FileId::Ring.to_string());
    let had: u64 = (0..lanes).filter_map(|lane| Some(journal(lane).metadata().ok()?.len())).sum();
    let wanted = journal_bytes(settings);
    let growth = wanted.saturating_sub(had);
    let needed = growth.saturating_add(growth / 8);
    anyhow::ensure!(
        needed <= available,
        "a `journal_bytes` of {wanted} needs {needed} more bytes in {}, which has only {available} free; nothing has been changed",
        settings.dir.display()
    );
    Ok(())
}

/// The file system in which `dir` is, or will be made.
fn file_system(dir: &Path) -> Option<rustix::fs::StatVfs> {
    Path::new(".").join(dir).ancestors().find_map(|it| rustix::fs::statvfs(it).ok())
}

fn capacity(dir: &Path) -> u64 {
    file_system(dir).map_or(0, |stats| stats.f_blocks * stats.f_frsize)
}

fn available(dir: &Path) -> u64 {
    file_system(dir).map_or(u64::MAX, |stats| stats.f_bavail * stats.f_frsize)
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use twinsite_protocol::types::ids::Site;

    use super::*;

    fn settings(dir: &Path, hosts: &[Option<&str>]) -> NodeSettings {
        let entry = |(id, host)| json!({"id": id, "name": "", "site": Site::A, "address": "", "host": host});
        let nodes = Vec::from_iter(hosts.iter().enumerate().map(entry));
        let settings = json!({
            "id": 0, "dir": dir, "credential": "", "listen": "", "manager": "",
            "journal_bytes": 16 << 20, "nodes": nodes, "witnesses": [],
        });
        serde_json::from_value(settings).unwrap()
    }

    #[test]
    fn the_default_follows_the_cores_the_disk_and_the_fleet() {
        let lanes = |hosts: &[_], cores, gib: u64| {
            by_default(&settings("".as_ref(), hosts), cores, gib << 30)
        };
        assert_eq!([1, 4, 32].map(|cores| lanes(&[None; 2], cores, 1000)), [1, 2, 4]);
        assert_eq!([1, 9].map(|gib| lanes(&[None; 2], 32, gib)), [1, 2]);
        assert_eq!(lanes(&[Some("one"); 8], 32, 1000), 2);
        assert_eq!(lanes(&[None; 1000], 32, 1000), lanes(&[None; 2], 32, 1000));
    }

    #[test]
    fn a_folder_gains_lanes_within_one_journals_space_and_never_loses_any() {
        let scratch = tempfile::tempdir().unwrap();
        let dir = scratch.path();
        let open = |lanes| {
            let settings = NodeSettings { lanes: Some(lanes), ..settings(dir, &[None]) };
            let count = Engines::default().recover(&settings).unwrap().len() as u8;
            let len = |name| {
                let files = (0..count).map(|lane| lane_folder(dir, Lane(lane)).join(name));
                files.map(|file| file.metadata().unwrap().len()).sum::<u64>()
            };
            (count, (len("journal") + len("ballast")) >> 20)
        };
        assert_eq!([1, 4, 2].map(open), [(1, 18), (4, 18), (4, 18)]);
        std::fs::remove_dir_all(lane_folder(dir, Lane(2))).unwrap();
        let files = dir.read_dir().unwrap().map(|it| it.unwrap().path()).filter(|it| it.is_file());
        files.for_each(|file| std::fs::remove_file(file).unwrap());
        assert_eq!(open(1), (4, 18));
    }

    #[test]
    fn journals_do_not_grow_beyond_the_free_space_and_need_none_to_stay_or_shrink() {
        let scratch = tempfile::tempdir().unwrap();
        let with = |mib: u64| NodeSettings {
            lanes: Some(2),
            journal_bytes: Some(mib << 20),
            ..settings(scratch.path(), &[None])
        };
        Engines::default().recover(&with(16)).unwrap();
        let fits =
            |(mib, free): (u64, u64)| check_room_for_journals(&with(mib), 2, free << 20).is_ok();
        assert_eq!([(8, 0), (16, 0), (32, 16), (32, 18)].map(fits), [true, true, false, true]);
    }

    #[test]
    fn no_lane_is_made_in_a_folder_that_is_not_the_nodes() {
        let scratch = tempfile::tempdir().unwrap();
        std::fs::write(scratch.path().join("thesis"), "").unwrap();
        let settings = NodeSettings { lanes: Some(4), ..settings(scratch.path(), &[None]) };
        assert!(Engines::default().recover(&settings).is_err());
        assert_eq!(scratch.path().read_dir().unwrap().count(), 1);
    }

    #[test]
    fn every_lane_is_out_until_the_last_stall_has_ended() {
        let engines = Engines::default();
        let (senders, receivers): (Vec<_>, Vec<_>) =
            (0..3).map(|lane| engines.channel(Lane(lane))).unzip();
        for (lane, is, told) in [(1, true, 1), (2, true, 1), (1, false, 1), (2, false, 2)] {
            senders[lane](Ok(NodeInput::DiskStalled(is)));
            assert!(receivers.iter().all(|it| it.len() == told));
        }
        for mut lane in receivers {
            assert!(matches!(lane.try_recv(), Ok(Ok(NodeInput::DiskStalled(true)))));
            assert!(matches!(lane.try_recv(), Ok(Ok(NodeInput::DiskStalled(false)))));
        }
    }
}
