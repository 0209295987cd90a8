//! The keys of an encrypted folder, which all lie in its checkpoint.
//!
//! The checkpoint is sealed as a whole under the master key, and begins with the keys of what it refers to.
//! So no key can be older or newer than its data, and a new master key takes only a checkpoint. A key that
//! the next checkpoint leaves out is gone from the folder.
//!
//! The file's checksum covers the ciphertext. Damage fails that and a wrong key passes it, so neither is
//! ever taken for the other.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::io;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use twinsite_cipher::{BlockKey, Entropy, Envelope, Key, KeyId, Locked, MasterKeys};
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::util::codec;

use crate::checkpoint::{intact, read_copy};
use crate::checksum;
use crate::disk::{FileDisk, FileId};
use crate::format::Format;

/// What recovery needs for an encrypted folder.
pub struct Encryption {
    pub masters: MasterKeys,
    /// It must be random, and new at each start. Every new key comes from it.
    pub seed: Key,
}

/// The keys of one root's blocks.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoreKeys {
    /// The index and its chain hold checksums of plaintext, which would confirm a guess.
    pub(crate) index: BlockKey,
    pub(crate) chain: BlockKey,
    groups: BTreeMap<GroupId, BlockKey>,
}

/// What precedes the checkpoint in its envelope.
#[derive(Serialize, Deserialize)]
pub(crate) struct Secrets {
    pub(crate) store: Arc<StoreKeys>,
    /// The key of the first batch that is replayed.
    pub(crate) journal: Key,
}

/// Makes keys, and seals checkpoints.
pub(crate) struct Sealer {
    pub(crate) master: Key,
    pub(crate) entropy: Entropy,
}

impl StoreKeys {
    pub(crate) fn new(fresh: &Key) -> StoreKeys {
        let [index, chain] = [b"index", b"chain"].map(|it| BlockKey::derive(fresh, it));
        StoreKeys { index, chain, groups: BTreeMap::new() }
    }

    pub(crate) fn of(&self, group: GroupId) -> Option<&BlockKey> {
        self.groups.get(&group)
    }

    /// The keys of a root that has just these groups.
    pub(crate) fn next(self: &Arc<Self>, groups: BTreeSet<GroupId>, fresh: &Key) -> Arc<StoreKeys> {
        if self.groups.keys().eq(&groups) {
            return self.clone();
        }
        let new = |group: GroupId| BlockKey::derive(fresh, &group.0.to_le_bytes());
        let entry = |group| (group, self.of(group).copied().unwrap_or_else(|| new(group)));
        Arc::new(StoreKeys { groups: groups.into_iter().map(entry).collect(), ..**self })
    }
}

impl Sealer {
    /// One that another thread can use.
    pub(crate) fn fork(&mut self) -> Sealer {
        Sealer { master: self.master, entropy: Entropy::new(self.entropy.draw()) }
    }

    /// The contents of a checkpoint's file, given those that it would have without encryption.
    pub(crate) fn seal(&mut self, secrets: &Secrets, plain: &[u8]) -> Vec<u8> {
        let contents = [&codec::to_vec(secrets), plain];
        let mut sealed = Envelope::seal(&self.master, &mut self.entropy, &contents);
        sealed.extend(checksum::of_bytes(Format::SEALED.0.into(), &sealed).to_le_bytes());
        sealed
    }
}

/// The reverse of [`Sealer::seal`], for the body of a file that has passed its checksum.
pub(crate) fn unseal(body: &[u8], masters: Option<&MasterKeys>) -> Option<(Secrets, Vec<u8>)> {
    let mut contents = Envelope::parse(body)?.open(masters).ok()??;
    let (secrets, plain) = codec::take(&contents).ok()?;
    contents.drain(..contents.len() - plain.len());
    Some((secrets, contents))
}

/// What a copy of the checkpoint is encrypted under.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protection {
    Plain,
    Under(KeyId),
}

impl Protection {
    /// Returns `None` for a copy that is damaged, or from a later release.
    pub(crate) fn of(encoded: &[u8]) -> Option<Protection> {
        match intact(encoded)? {
            (Format::SEALED, body) => Some(Protection::Under(Envelope::parse(body)?.master)),
            (format, _) => format.is_known().then_some(Protection::Plain),
        }
    }

    /// That of each copy in a lane's folder, unless it is missing or damaged. It takes no lock, and changes nothing.
    pub fn in_folder(path: &Path) -> [io::Result<Option<Protection>>; 2] {
        [0, 1].map(|copy| {
            let file = path.join(FileId::Checkpoint(copy).to_string());
            let failed = |why: &dyn Display| io::Error::other(format!("{}: {why}", file.display()));
            if !file.try_exists().map_err(|it| failed(&it))? {
                return Ok(None);
            }
            let read = read_copy(&mut FileDisk::new(path), copy).map_err(|it| failed(&it))?;
            Ok(Protection::of(&read.ok_or_else(|| failed(&"its reads fail"))?))
        })
    }

    pub fn check(self, masters: Option<&MasterKeys>) -> Result<(), Locked> {
        match self {
            Protection::Plain => masters.map_or(Ok(()), |_| Err(Locked::Plain)),
            Protection::Under(id) => MasterKeys::find(masters, id).map(drop),
        }
    }
}

#[test]
fn the_secrets_keep_their_order() {
    let [lane, fresh, journal] = [1, 2, 3].map(Key::from_seed);
    let store = Arc::new(StoreKeys::new(&lane)).next([GroupId(5)].into(), &fresh);
    let groups = vec![(GroupId(5), store.groups[&GroupId(5)])];
    let expected = postcard::to_stdvec(&(store.index, store.chain, groups, journal)).unwrap();
    assert_eq!(codec::to_vec(&Secrets { store, journal }), expected);
}

#[test]
fn a_group_keeps_its_key_for_as_long_as_it_has_layers_and_never_gets_it_again() {
    use twinsite_protocol::types::extent::{Content, Piece};
    use twinsite_protocol::types::ids::{Lsn, NodeId, VolumeId};
    use twinsite_protocol::types::store::{Change, ImageId};

    use crate::{Checkpoint, Geometry, Recovered, SimDisk, recover_with};

    let (disk, masters) = (&mut SimDisk::new(), MasterKeys::new(Key::from_seed(1)));
    let encryption = Encryption { masters, seed: Key::from_seed(2) };
    let Recovered { mut journal, mut store, .. }: Recovered =
        recover_with(disk, Geometry::TINY, NodeId(0), 0, Some(&encryption)).unwrap();
    let mut keys_after = |changes: &[Change]| {
        changes.iter().for_each(|change| store.apply(change.clone()));
        let mut checkpoint = Checkpoint::begin(&mut journal, &mut store, Lsn(0), Vec::new().into());
        checkpoint
            .save(disk)
            .and_then(|()| checkpoint.finish(&mut journal, &mut store, disk))
            .unwrap();
        let file = read_copy(disk, 0).unwrap().unwrap();
        let (secrets, _) = unseal(intact(&file).unwrap().1, Some(&encryption.masters)).unwrap();
        [0, 1].map(|group| secrets.store.of(GroupId(group)).map(codec::to_vec))
    };
    let image = |group| ImageId { group: GroupId(group), volume: VolumeId(0) };
    let piece = Piece { offset: 0, content: Content::Data(vec![1; 4096].into()) };
    let write = |group| Change::Write { volume: image(group), piece: piece.clone().into() };
    let [first, second] = keys_after(&[write(0), write(1)]);
    assert!(first.is_some() && second.is_some() && first != second);
    assert_eq!(keys_after(&[Change::DropVolume { volume: image(0) }]), [None, second.clone()]);
    let [again, kept] = keys_after(&[write(0)]);
    assert!(again.is_some() && again != first && kept == second);
}
