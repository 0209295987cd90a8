//! Encrypts diverged data before it reaches the files, so that their checksums are of ciphertext too.
//!
//! Each set has a key of its own, which `VOLUME.sealed-key` and `VOLUME.sealed-key-copy` hold under the master
//! key. A sector is encrypted with its number as the tweak, so the same data always compares equal.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fs, io};

use twinsite_api::sync::DivergedSetId;
use twinsite_cipher::{BlockKey, Entropy, Envelope, Key, KeyId, Locked, MasterKeys, Xts};
use twinsite_extents::Place;
use twinsite_protocol::types::extent::{Content, Piece, SECTOR};
use twinsite_protocol::util::codec;

use crate::checksummed::{self, with_retries};

pub(super) const EXTENSIONS: [&str; 2] = ["sealed-key", "sealed-key-copy"];

/// The keys of the sets that can be read. Clones share them.
#[derive(Clone, Default)]
pub(super) struct SetKeys(Arc<Mutex<BTreeMap<DivergedSetId, BlockKey>>>);

impl SetKeys {
    /// Loads a set's key unless that is lost or retired, and seals it anew if either file needs that.
    pub(super) fn load(
        &self,
        set: DivergedSetId,
        place: &Place,
        masters: &MasterKeys,
    ) -> io::Result<()> {
        let [first, second] = EXTENSIONS.map(|it| read(&place.list().with_extension(it)));
        let (mut found, mut current, mut refusal) = (self.all().get(&set).copied(), 0, Ok(()));
        for bytes in [&first, &second].into_iter().flatten().flatten() {
            let Some(envelope) = Envelope::parse(bytes) else { continue };
            let key = match envelope.open(Some(masters)) {
                Err(Locked::Retired(_)) => None,
                Err(locked) => {
                    refusal = Err(io::Error::other(locked));
                    None
                }
                Ok(opened) => opened.and_then(|it| codec::from_bytes(&it).ok()),
            };
            current += usize::from(key.is_some() && envelope.master == masters.current().id());
            found = found.or(key);
        }
        let Some(key) = found else { return first.and(second).and(refusal) };
        self.all().insert(set, key);
        if current < EXTENSIONS.len() { save(place, &key, masters) } else { Ok(()) }
    }

    /// Gives a set that has no files yet a key, durably.
    pub(super) fn create(
        &self,
        set: DivergedSetId,
        place: &Place,
        masters: &MasterKeys,
    ) -> io::Result<()> {
        let key = BlockKey::derive(&Key::random(), b"diverged");
        save(place, &key, masters)?;
        self.all().insert(set, key);
        Ok(())
    }

    pub(super) fn has(&self, set: DivergedSetId) -> bool {
        self.all().contains_key(&set)
    }

    pub(super) fn retain(&self, is_kept: impl Fn(&DivergedSetId) -> bool) {
        self.all().retain(|set, _| is_kept(set));
    }

    pub(super) fn encrypt(&self, set: DivergedSetId, pieces: &mut [Piece]) -> io::Result<()> {
        self.key(set).map(|key| apply(key.encryptor(), pieces))
    }

    pub(super) fn decrypt(&self, set: DivergedSetId, pieces: &mut [Piece]) -> io::Result<()> {
        self.key(set).map(|key| apply(key.decryptor(), pieces))
    }

    pub(super) fn key(&self, set: DivergedSetId) -> io::Result<BlockKey> {
        let lost =
            || io::Error::other("its key is lost, or needs a master key that has been retired");
        self.all().get(&set).copied().ok_or_else(lost)
    }

    fn all(&self) -> MutexGuard<'_, BTreeMap<DivergedSetId, BlockKey>> {
        self.0.lock().expect("a panic ends the process")
    }
}

/// The master key that one of those files needs, unless it is missing or damaged.
pub(super) fn master_of(file: &Path) -> io::Result<Option<KeyId>> {
    let named = |error| io::Error::other(format!("{}: {error}", file.display()));
    Ok(read(file).map_err(named)?.and_then(|bytes| Some(Envelope::parse(&bytes)?.master)))
}

/// Returns `None` if the file is missing or damaged.
fn read(file: &Path) -> io::Result<Option<Vec<u8>>> {
    let bytes = match with_retries(|| fs::read(file)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let body = checksummed::intact(&bytes).map_err(|unknown| unknown.at(file))?;
    Ok(body.and_then(|(_, body)| codec::from_bytes(body).ok()))
}

fn save(place: &Place, key: &BlockKey, masters: &MasterKeys) -> io::Result<()> {
    let entropy = &mut Entropy::new(Key::random());
    let sealed = Envelope::seal(&masters.current(), entropy, &[&codec::to_vec(key)]);
    EXTENSIONS
        .iter()
        .try_for_each(|it| checksummed::save(&place.list().with_extension(it), &sealed))
}

fn apply(mut cipher: Xts, pieces: &mut [Piece]) {
    for Piece { offset, content } in pieces {
        if let Content::Data(data) = content {
            assert!(
                (*offset | data.len() as u64).is_multiple_of(SECTOR),
                "pieces are whole sectors"
            );
            let mut bytes = data.to_vec();
            cipher.apply((*offset / SECTOR).into(), SECTOR as usize, &mut bytes);
            *data = bytes.into();
        }
    }
}
