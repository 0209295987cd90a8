//! The folder `diverged`, which holds `GROUP/TIMELINE/VOLUME.extents` and the data beside each list.
//!
//! `GROUP/key` holds the group's key. The node may drop its copy of the group, and still has to show
//! the key when it tells the manager of these extents.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::path::{Path, PathBuf};
use std::{fs, io};

use twinsite_api::sync::{DivergedSetId, DivergedSetStatus};
use twinsite_extents::{LIST_SUFFIX, Place, Writer, sync_folder};
use twinsite_protocol::types::config::{Term, Timeline};
use twinsite_protocol::types::extent::Piece;
use twinsite_protocol::types::ids::{GroupId, GroupKey, VolumeId, WitnessId};
use twinsite_protocol::types::log::Index;

use crate::checksummed::{self, decode};

const KEY_FILE: &str = "key";

/// The diverged data on a node's disk, with a writer for each group, timeline and volume.
pub(super) struct DivergedStore {
    keys: BTreeMap<GroupId, GroupKey>,
    root: PathBuf,
    sets: BTreeMap<DivergedSetId, Writer>,
}

impl DivergedStore {
    /// Loads the folder. Unreadable files are logged and left alone, so that the node can still
    /// start.
    pub(super) fn load(root: PathBuf) -> DivergedStore {
        let mut store = DivergedStore { root, keys: BTreeMap::new(), sets: BTreeMap::new() };
        let lists = children(&store.root).flat_map(|it| children(&it)).flat_map(|it| children(&it));
        for path in lists.collect::<Vec<_>>() {
            let Some(set) = parcel_at(&path) else { continue };
            if let Err(error) = store.writer(set).map(drop).and(store.load_key(set.group)) {
                tracing::error!(path = %path.display(), %error, "cannot read diverged extents");
            }
        }
        store
    }

    pub(super) fn add<'a>(
        &mut self,
        set: DivergedSetId,
        key: GroupKey,
        pieces: impl IntoIterator<Item = &'a Piece>,
    ) -> io::Result<()> {
        self.save_key(set.group, key)?;
        self.writer(set)?.add(pieces)
    }

    pub(super) fn key(&self, group: GroupId) -> Option<GroupKey> {
        self.keys.get(&group).copied()
    }

    fn load_key(&mut self, group: GroupId) -> io::Result<()> {
        let bytes = fs::read(group_folder(&self.root, group).join(KEY_FILE))?;
        self.keys.insert(group, decode(&bytes).map_err(io::Error::other)?);
        Ok(())
    }

    fn save_key(&mut self, group: GroupId, key: GroupKey) -> io::Result<()> {
        if self.key(group) != Some(key) {
            let folder = group_folder(&self.root, group);
            fs::create_dir_all(&folder)?;
            checksummed::save(&folder.join(KEY_FILE), &key)?;
            self.keys.insert(group, key);
        }
        Ok(())
    }

    pub(super) fn discard(&mut self, group: GroupId) -> io::Result<()> {
        // Forget the writers first, so that none refers to deleted files if the removal fails
        // halfway.
        self.sets.retain(|set, _| set.group != group);
        self.keys.remove(&group);
        match fs::remove_dir_all(group_folder(&self.root, group)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| sync_folder(&self.root)),
        }
    }

    pub(super) fn status(&self) -> impl Iterator<Item = DivergedSetStatus> {
        let filled = self.sets.iter().filter(|(_, writer)| writer.totals().extents > 0);
        filled.map(|(set, writer)| DivergedSetStatus {
            set: *set,
            bytes: writer.totals().bytes,
            extents: writer.totals().extents,
            path: writer.place().list().display().to_string(),
        })
    }

    fn writer(&mut self, set: DivergedSetId) -> io::Result<&mut Writer> {
        match self.sets.entry(set) {
            Entry::Occupied(entry) => Ok(entry.into_mut()),
            Entry::Vacant(entry) => {
                let place = place(&self.root, set);
                fs::create_dir_all(&place.folder)?;
                // Sync the group's folder, the root and the node's folder, so that the new names
                // are durable.
                place.folder.ancestors().skip(1).take(3).try_for_each(sync_folder)?;
                Ok(entry.insert(Writer::open(place)?))
            }
        }
    }
}

pub(super) fn place(root: &Path, set: DivergedSetId) -> Place {
    let folder = group_folder(root, set.group).join(set.timeline_name().as_str());
    Place { folder, name: format!("{:016x}", set.volume.0) }
}

fn group_folder(root: &Path, group: GroupId) -> PathBuf {
    root.join(format!("{:016x}", group.0))
}

fn parcel_at(list: &Path) -> Option<DivergedSetId> {
    let mut names = list.iter().rev().map(|name| name.to_str());
    let volume = u64::from_str_radix(names.next()??.strip_suffix(LIST_SUFFIX)?, 16).ok()?;
    let mut words = names.next()??.strip_prefix("timeline-")?.split('-');
    let (promotions, counter) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
    let witness = WitnessId(words.next()?.parse().ok()?);
    let nonce = u32::from_str_radix(words.next()?, 16).ok()?;
    let timeline = Timeline { promotions, term: Term { counter, witness, nonce } };
    let salvaged_at = match (words.next(), words.next()) {
        (None, _) => None,
        (Some("at"), Some(index)) => Some(Index(u64::from_str_radix(index, 16).ok()?)),
        _ => return None,
    };
    let group = u64::from_str_radix(names.next()??, 16).ok()?;
    Some(DivergedSetId { group: GroupId(group), timeline, salvaged_at, volume: VolumeId(volume) })
}

fn children(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}
