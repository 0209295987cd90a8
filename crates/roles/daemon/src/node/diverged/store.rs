//! The folder `diverged`, which holds `GROUP/TIMELINE/VOLUME.extents` and the data beside each list.
//!
//! `GROUP/key` and `GROUP/key.copy` hold the group's key. The node may drop its copy of the group, and still has to show
//! the key when it tells the manager of these extents.
//!
//! The empty file `VOLUME.exported` says that an export has all of that set.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use twinsite_api::sync::{DivergedSetId, DivergedSetStatus};
use twinsite_cipher::{KeyId, MasterKeys};
use twinsite_extents::{
    LIST_SUFFIX, Place, SUMS_SUFFIX, Writer, create_private_folder, sync_folder,
};
use twinsite_protocol::types::config::{Term, Timeline};
use twinsite_protocol::types::extent::{Piece, SECTOR};
use twinsite_protocol::types::ids::{GroupId, GroupKey, VolumeId, WitnessId};
use twinsite_protocol::types::position::Index;

use super::encryption::{self, SetKeys};
use crate::checksummed::{self, decode};
use crate::format_12::DIVERGED_KEY;

const KEY_FILES: [&str; 2] = ["key", "key.copy"];

/// The diverged data on a node's disk, with a writer for each group, timeline and volume.
pub(super) struct DivergedStore {
    keys: BTreeMap<GroupId, GroupKey>,
    root: PathBuf,
    sets: BTreeMap<DivergedSetId, Writer>,
    /// The sets whose files were damaged or unreadable at the start, or went missing, and have not been opened since.
    unopened: BTreeSet<DivergedSetId>,
    exported: BTreeSet<DivergedSetId>,
    /// They are given if the node encrypts.
    masters: Option<MasterKeys>,
    set_keys: SetKeys,
}

impl DivergedStore {
    /// Loads the folder. A set that cannot be opened is left alone and is still listed, so that its
    /// export fails. An error that would hide a set is returned.
    pub(super) fn load_with(
        root: PathBuf,
        masters: Option<MasterKeys>,
    ) -> io::Result<DivergedStore> {
        let (keys, sets, unopened, exported, set_keys) = Default::default();
        let mut store = DivergedStore { root, keys, sets, unopened, exported, masters, set_keys };
        for set in sets_in(&store.root)? {
            if let Err(error) = store.load_set_key(set) {
                tracing::error!(%error, "cannot read or renew the key of diverged extents");
            }
            if let Err(error) = store.writer(set) {
                let path = place(&store.root, set).list();
                tracing::error!(path = %path.display(), %error, "cannot read diverged extents");
                store.unopened.insert(set);
            }
            if export_mark(&store.root, set).try_exists()? {
                store.exported.insert(set);
            }
            if store.key(set.group).is_none() {
                store.load_key(set.group)?;
            }
        }
        Ok(store)
    }

    #[cfg(test)]
    pub(super) fn load(root: PathBuf) -> io::Result<DivergedStore> {
        DivergedStore::load_with(root, None)
    }

    fn load_set_key(&self, set: DivergedSetId) -> io::Result<()> {
        let Some(masters) = &self.masters else { return Ok(()) };
        self.set_keys.load(set, &place(&self.root, set), masters)
    }

    /// Seals the key of every set under the current one of `masters`.
    pub(super) fn reseal(&mut self, masters: MasterKeys) -> io::Result<()> {
        self.masters = Some(masters);
        // One set that fails holds up no other.
        let sealed =
            Vec::from_iter(sets_in(&self.root)?.into_iter().map(|it| self.load_set_key(it)));
        sealed.into_iter().collect()
    }

    /// Returns a function by which any thread can [read](Place::read) a set.
    pub(super) fn reader(&self) -> impl Fn(DivergedSetId, u64, u64) -> Excerpt + Send + use<> {
        let (root, keys) =
            (self.root.clone(), self.masters.as_ref().map(|_| self.set_keys.clone()));
        move |set, from, budget| {
            let place = place(&root, set);
            let read = place.read(from, budget).and_then(|(mut pieces, next)| {
                keys.iter().try_for_each(|keys| keys.decrypt(set, &mut pieces))?;
                Ok((pieces, next))
            });
            read.map_err(|error| format!("{}: {error}", place.list().display()))
        }
    }

    /// Adds to `set`, or else to its first later part that can be opened and has no other data there.
    pub(super) fn add<'a>(
        &mut self,
        mut set: DivergedSetId,
        key: GroupKey,
        pieces: impl IntoIterator<Item = &'a Piece> + Clone,
    ) -> io::Result<()> {
        self.save_key(set.group, key)?;
        let stored = loop {
            if !self.unopened.contains(&set) || self.writer(set).is_ok() {
                self.writer(set)?;
                let mut stored = Vec::from_iter(pieces.clone().into_iter().cloned());
                if self.masters.is_some() {
                    self.set_keys.encrypt(set, &mut stored)?;
                }
                if !self.writer(set)?.contradicts(&stored) {
                    break stored;
                }
            }
            set.part += 1;
        };
        self.forget_export(set).and_then(|()| self.writer(set)?.add(&stored)).inspect_err(|error| {
            if error.kind() == io::ErrorKind::NotFound {
                self.sets.remove(&set);
                self.unopened.insert(set);
            }
        })
    }

    /// Marks all the sets of a group. A mark that a crash loses costs only another export.
    pub(super) fn note_exported(&mut self, group: GroupId) -> io::Result<()> {
        for set in self.sets.keys().chain(&self.unopened).filter(|set| set.group == group) {
            fs::File::options()
                .append(true)
                .create(true)
                .mode(0o600)
                .open(export_mark(&self.root, *set))?;
            self.exported.insert(*set);
        }
        Ok(())
    }

    fn forget_export(&mut self, set: DivergedSetId) -> io::Result<()> {
        if self.exported.contains(&set) {
            let mark = export_mark(&self.root, set);
            if mark.try_exists()? {
                fs::remove_file(mark)?;
            }
            sync_folder(&place(&self.root, set).folder)?;
            self.exported.remove(&set);
        }
        Ok(())
    }

    /// The space that the second copies of all sets take.
    pub(super) fn copy_bytes(&self) -> u64 {
        self.sets.values().map(Writer::copy_bytes).sum()
    }

    pub(super) fn drop_largest_copy(&mut self) -> io::Result<()> {
        self.sets.values_mut().max_by_key(|it| it.copy_bytes()).map_or(Ok(()), Writer::drop_copy)
    }

    pub(super) fn key(&self, group: GroupId) -> Option<GroupKey> {
        self.keys.get(&group).copied()
    }

    fn load_key(&mut self, group: GroupId) -> io::Result<()> {
        let folder = group_folder(&self.root, group);
        let copies = KEY_FILES.map(|name| fs::read(folder.join(name)));
        let decode = |bytes: &Vec<u8>| decode(bytes, &DIVERGED_KEY).transpose();
        if let Some(key) = copies.iter().flatten().find_map(decode) {
            self.keys.insert(group, key.map_err(|unknown| unknown.at(&folder))?);
            return Ok(());
        }
        tracing::error!(folder = %folder.display(), "the key of these diverged extents is lost");
        let mut errors = copies.into_iter().filter_map(Result::err);
        errors.find(|error| error.kind() != io::ErrorKind::NotFound).map_or(Ok(()), Err)
    }

    fn save_key(&mut self, group: GroupId, key: GroupKey) -> io::Result<()> {
        let folder = group_folder(&self.root, group);
        if self.key(group) != Some(key) || !KEY_FILES.iter().all(|it| folder.join(it).exists()) {
            create_private_folder(&folder)?;
            KEY_FILES.iter().try_for_each(|name| checksummed::save(&folder.join(name), &key))?;
            self.keys.insert(group, key);
        }
        Ok(())
    }

    /// Deletes a group's sets. If that fails, they are all still listed.
    pub(super) fn discard(&mut self, group: GroupId) -> io::Result<()> {
        // No writer may refer to deleted files if the removal fails halfway.
        let closed = self.sets.extract_if(.., |set, _| set.group == group);
        self.unopened.extend(closed.map(|(set, _)| set));
        if let Err(error) = self.remove_files(group) {
            for set in Vec::from_iter(self.unopened.iter().copied()) {
                if set.group == group && place(&self.root, set).list().exists() {
                    _ = self.writer(set);
                }
            }
            return Err(error);
        }
        self.unopened.retain(|set| set.group != group);
        self.exported.retain(|set| set.group != group);
        self.keys.remove(&group);
        self.set_keys.retain(|set| set.group != group);
        Ok(())
    }

    /// The key goes last, because no set can be listed without it.
    fn remove_files(&self, group: GroupId) -> io::Result<()> {
        let folder = group_folder(&self.root, group);
        if !folder.try_exists()? {
            return Ok(());
        }
        let entries = children(vec![folder.clone()])?;
        entries.iter().filter(|it| it.is_dir()).try_for_each(fs::remove_dir_all)?;
        sync_folder(&folder)?;
        fs::remove_dir_all(folder)?;
        sync_folder(&self.root)
    }

    pub(super) fn status(&self) -> impl Iterator<Item = DivergedSetStatus> {
        let filled = self.sets.iter().filter(|(_, writer)| writer.totals().extents > 0);
        let opened = filled.map(|(set, writer)| DivergedSetStatus {
            set: *set,
            exported: self.exported.contains(set),
            bytes: writer.totals().bytes,
            extents: writer.totals().extents,
            path: writer.place().list().display().to_string(),
        });
        // Nothing says how much these hold, but they must not count as empty.
        opened.chain(self.unopened.iter().map(|set| DivergedSetStatus {
            set: *set,
            exported: self.exported.contains(set),
            bytes: SECTOR,
            extents: 1,
            path: place(&self.root, *set).list().display().to_string(),
        }))
    }

    fn writer(&mut self, set: DivergedSetId) -> io::Result<&mut Writer> {
        match self.sets.entry(set) {
            Entry::Occupied(entry) => Ok(entry.into_mut()),
            Entry::Vacant(entry) => {
                let place = place(&self.root, set);
                create_private_folder(&place.folder)?;
                // Sync the group's folder, the root and the node's folder, so that the new names
                // are durable.
                place.folder.ancestors().skip(1).take(3).try_for_each(sync_folder)?;
                match &self.masters {
                    Some(masters) if place.is_new()? => {
                        self.set_keys.create(set, &place, masters)?
                    }
                    Some(masters) if !self.set_keys.has(set) => {
                        self.set_keys.load(set, &place, masters)?;
                        self.set_keys.key(set)?;
                    }
                    _ => {}
                }
                let writer = Writer::open_with_copy(place)?;
                self.unopened.remove(&set);
                Ok(entry.insert(writer))
            }
        }
    }
}

/// Some pieces of a set, and the extent to go on from.
pub(super) type Excerpt = Result<(Vec<Piece>, Option<u64>), String>;

fn sets_in(root: &Path) -> io::Result<BTreeSet<DivergedSetId>> {
    let files = children(children(children(vec![root.into()])?)?)?;
    Ok(files.iter().filter_map(|path| parcel_at(path)).collect())
}

/// For each set, the master key that each copy of its key needs.
pub(super) fn master_keys_in(root: &Path) -> io::Result<Vec<[io::Result<Option<KeyId>>; 2]>> {
    let file = |set, extension| place(root, set).list().with_extension(extension);
    let masters = |set| encryption::EXTENSIONS.map(|it| encryption::master_of(&file(set, it)));
    Ok(sets_in(root)?.into_iter().map(masters).collect())
}

pub(super) fn place(root: &Path, set: DivergedSetId) -> Place {
    let folder = group_folder(root, set.group).join(set.timeline_name().as_str());
    Place { folder, name: format!("{:016x}", set.volume.0) }
}

fn export_mark(root: &Path, set: DivergedSetId) -> PathBuf {
    place(root, set).list().with_extension("exported")
}

fn group_folder(root: &Path, group: GroupId) -> PathBuf {
    root.join(group.to_string())
}

fn parcel_at(list: &Path) -> Option<DivergedSetId> {
    let mut names = list.iter().rev().map(|name| name.to_str());
    let name = names.next()??;
    let volume = name.strip_suffix(LIST_SUFFIX).or(name.strip_suffix(SUMS_SUFFIX))?;
    let volume = u64::from_str_radix(volume, 16).ok()?;
    let folder = names.next()??;
    let (image, part) = folder.split_once("-part-").unwrap_or((folder, "0"));
    let mut words = image.strip_prefix("timeline-")?.split('-');
    let (promotions, counter) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
    let witness = WitnessId(words.next()?.parse().ok()?);
    let nonce = u32::from_str_radix(words.next()?, 16).ok()?;
    let timeline = Timeline { promotions, term: Term { counter, witness, nonce } };
    let salvaged_at = match (words.next(), words.next()) {
        (None, _) => None,
        (Some("at"), Some(index)) => Some(Index(u64::from_str_radix(index, 16).ok()?)),
        _ => return None,
    };
    let group = u128::from_str_radix(names.next()??, 16).ok()?;
    let (group, volume) = (GroupId(group), VolumeId(volume));
    Some(DivergedSetId { group, timeline, salvaged_at, volume, part: part.parse().ok()? })
}

/// The entries of those of `paths` that are folders.
fn children(paths: Vec<PathBuf>) -> io::Result<Vec<PathBuf>> {
    use io::ErrorKind::{NotADirectory, NotFound};
    let mut children = Vec::new();
    for path in paths {
        match fs::read_dir(path) {
            Err(error) if matches!(error.kind(), NotFound | NotADirectory) => {}
            entries => {
                for entry in entries? {
                    children.push(entry?.path());
                }
            }
        }
    }
    Ok(children)
}

#[cfg(test)]
mod tests {
    use twinsite_protocol::types::extent::Content;

    use super::*;

    #[test]
    fn other_data_for_a_sector_that_has_been_saved_goes_to_another_part() {
        let folder = tempfile::tempdir().unwrap();
        let set = parcel_at(Path::new("ab/timeline-1-2-0-feed-at-7/cd.extents")).unwrap();
        let piece = |byte| Piece { offset: 0, content: Content::Data(vec![byte; 4096].into()) };
        let mut store = DivergedStore::load(folder.path().into()).unwrap();
        for byte in [7, 7, 8, 8] {
            store.add(set, GroupKey([9; 16]), [&piece(byte)]).unwrap();
        }
        let read = |set| place(folder.path(), set).read(0, u64::MAX).unwrap().0;
        assert_eq!(Vec::from_iter(store.status().flat_map(|it| read(it.set))), [7, 8].map(piece));
    }

    #[test]
    fn an_encrypted_set_outlives_a_rotation_and_either_file_of_its_key_but_never_gives_garbage() {
        let folder = tempfile::tempdir().unwrap();
        let set = parcel_at(Path::new("ab/timeline-1-2-0-feed/cd.extents")).unwrap();
        let piece = |byte| Piece { offset: 512, content: Content::Data(vec![byte; 1024].into()) };
        let [old, new] = [1, 2].map(|seed| MasterKeys::new(twinsite_cipher::Key::from_seed(seed)));
        let load =
            |keys: &MasterKeys| DivergedStore::load_with(folder.path().into(), Some(keys.clone()));
        let read = |store: &DivergedStore| {
            let read = store.reader();
            Vec::from_iter(store.status().map(|it| read(it.set, 0, u64::MAX).ok().map(|it| it.0)))
        };
        let mut store = load(&old).unwrap();
        for byte in [7, 7, 8] {
            store.add(set, GroupKey([9; 16]), [&piece(byte)]).unwrap();
        }
        let whole = [7, 8].map(|byte| Some(vec![piece(byte)]));
        assert_ne!(place(folder.path(), set).read(0, u64::MAX).unwrap().0, [piece(7)]);
        let files =
            encryption::EXTENSIONS.map(|it| place(folder.path(), set).list().with_extension(it));
        let under_old = fs::read(&files[0]).unwrap();
        let mut both = old.clone();
        both.begin_rotation(new.current());
        store.reseal(both).unwrap();
        let needed = || {
            let all = master_keys_in(folder.path()).unwrap().into_iter().flatten();
            BTreeSet::from_iter(all.map(Result::unwrap))
        };
        for (file, bytes) in files.iter().flat_map(|it| [(it, &b"rot"[..]), (it, &under_old)]) {
            assert_eq!(needed(), [Some(new.current().id())].into());
            fs::write(file, bytes).unwrap();
            assert_eq!(read(&load(&new).unwrap()), whole);
        }
        files.iter().for_each(|file| fs::remove_file(file).unwrap());
        let mut store = load(&new).unwrap();
        store.add(set, GroupKey([9; 16]), [&piece(8)]).unwrap();
        assert_eq!(read(&store), [whole[1].clone(), None]);
    }

    #[test]
    fn sets_that_could_not_be_deleted_are_still_listed() {
        let folder = tempfile::tempdir().unwrap();
        let set = parcel_at(Path::new("ab/timeline-1-2-0-feed/cd.extents")).unwrap();
        let piece = Piece { offset: 0, content: Content::Data(vec![7; 4096].into()) };
        let mut store = DivergedStore::load(folder.path().into()).unwrap();
        store.add(set, GroupKey([9; 16]), [&piece]).unwrap();
        // A file in place of the folder makes the removal fail for root too.
        let group = group_folder(folder.path(), set.group);
        fs::remove_dir_all(&group).unwrap();
        fs::write(&group, "").unwrap();
        store.discard(set.group).unwrap_err();
        assert_eq!(Vec::from_iter(store.status().map(|it| it.set)), [set]);
        assert!(store.key(set.group).is_some());

        // What is saved next has its key on the disk, although the discard has deleted that.
        fs::remove_file(&group).unwrap();
        store.add(set, GroupKey([9; 16]), [&piece]).unwrap();
        assert!(DivergedStore::load(folder.path().into()).unwrap().key(set.group).is_some());
        store.discard(set.group).unwrap();
        assert_eq!((store.status().count(), group.exists()), (0, false));
    }

    #[test]
    fn a_set_is_still_listed_whichever_file_is_damaged_or_lost() {
        let folder = tempfile::tempdir().unwrap();
        let root = folder.path().join("diverged");
        let set = parcel_at(Path::new("ab/timeline-1-2-0-feed/cd.extents")).unwrap();
        let piece = Piece { offset: 0, content: Content::Data(vec![7; 4096].into()) };
        DivergedStore::load(root.clone()).unwrap().add(set, GroupKey([9; 16]), [&piece]).unwrap();
        let group = children(vec![root.clone()]).unwrap();
        let keys = children(group).unwrap();
        let files = [children(keys.clone()).unwrap(), keys].concat();
        for file in files.iter().filter(|it| it.is_file()) {
            let good = fs::read(file).unwrap();
            for is_lost in [false, true] {
                let harmed = if is_lost { fs::remove_file(file) } else { fs::write(file, "rot") };
                harmed.unwrap();
                let store = DivergedStore::load(root.clone()).unwrap();
                assert_eq!(Vec::from_iter(store.status().map(|it| it.set)), [set], "{file:?}");
                assert!(store.status().all(|it| it.bytes > 0), "{file:?}");
                assert_eq!(store.key(set.group), Some(GroupKey([9; 16])), "{file:?}");
                fs::write(file, &good).unwrap();
            }
        }
    }
}
