//! The key of an encrypted backup, which has nothing to do with any node's.
//!
//! Data is encrypted before it reaches an image, and a block's tweak is its place in its volume. So checksums
//! are of ciphertext, images merge as they are, and only an update and a restore need the key.

use std::env::var_os;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use twinsite_api::Name;
use twinsite_api::admin::GroupView;
use twinsite_api::words::some_of;
use twinsite_cipher::{BlockKey, Entropy, Envelope, Key, KeyId, MasterKeys, Xts};
use twinsite_extents::{create_private_folder, sync_folder};
use twinsite_identity::secret;
use twinsite_protocol::types::extent::BLOCK;
use twinsite_protocol::util::codec;

use super::folder::Folder;

#[derive(Debug, clap::Args)]
pub(super) struct KeyFile {
    /// The backup's key, from `twinsite key create`. Without it, keys are kept in ~/.config/twinsite/backup-keys.
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
#[group(id = "encryption")]
pub(super) struct Choice {
    #[command(flatten)]
    key: KeyFile,
    /// Do not encrypt the backup, although the deployment is encrypted. The folder remembers this.
    #[arg(long, conflicts_with = "key_file")]
    plain: bool,
}

/// It is empty for a backup that is not encrypted.
#[derive(Clone, Copy, Default)]
pub(super) struct DataKey(Option<Key>);

/// Encrypts or decrypts one volume's blocks.
pub(super) struct Cipher(Option<Xts>);

impl Choice {
    /// Opens a folder's key, or gives one to a new folder that is to have one. The folder is not saved.
    pub(super) fn apply(&self, folder: &mut Folder, source: &GroupView) -> Result<DataKey> {
        let name = folder.path.display().to_string();
        if folder.sealed_key.is_some() {
            ensure!(!self.plain, "{name} is encrypted; begin a new folder for a plain backup");
            return self.key.open(folder);
        }
        folder.is_plain_by_choice |= self.plain;
        if self.key.key_file.is_none() && (folder.is_plain_by_choice || !source.encrypted) {
            let unknown = &source.encryption_unknown_at;
            ensure!(
                unknown.is_empty() || folder.is_plain_by_choice || !folder.points.is_empty(),
                "the manager does not know whether {} encrypts; wait until it is heard, or give --key-file or --plain",
                some_of(unknown.iter().map(String::as_str))
            );
            return Ok(DataKey(None));
        }
        ensure!(
            folder.points.is_empty() && folder.unfinished.is_none(),
            "{name} is not encrypted; begin a new folder for an encrypted backup, or go on with --plain"
        );
        let master = match &self.key.key_file {
            Some(file) => read(file)?.current(),
            None => make_kept_key()?,
        };
        let (key, entropy) = (Key::random(), &mut Entropy::new(Key::random()));
        let sealed = Envelope::seal(&master, entropy, &[&codec::to_vec(&key)]);
        folder.sealed_key = Some(hex::encode(sealed));
        Ok(DataKey(Some(key)))
    }
}

impl KeyFile {
    pub(super) fn open(&self, folder: &Folder) -> Result<DataKey> {
        let Some(sealed) = &folder.sealed_key else { return Ok(DataKey(None)) };
        let open = || {
            let sealed = hex::decode(sealed)?;
            let envelope = Envelope::parse(&sealed).context("its key is damaged")?;
            let kept = || kept_file(envelope.master).filter(|file| file.exists());
            let Some(file) = self.key_file.clone().or_else(kept) else {
                bail!(
                    "it is encrypted under the key {}; give that with --key-file",
                    envelope.master
                );
            };
            let key = envelope.open(Some(&read(&file)?))?.context("its key has been altered")?;
            Ok(DataKey(Some(codec::from_bytes(&key)?)))
        };
        open().with_context(|| format!("cannot open the backup in {}", folder.path.display()))
    }
}

impl DataKey {
    pub(super) fn encryptor(&self, volume: &Name) -> Cipher {
        Cipher(self.of(volume).map(|key| key.encryptor()))
    }

    pub(super) fn decryptor(&self, volume: &Name) -> Cipher {
        Cipher(self.of(volume).map(|key| key.decryptor()))
    }

    /// A chain of images never outlasts its volume's name.
    fn of(&self, volume: &Name) -> Option<BlockKey> {
        self.0.map(|key| BlockKey::derive(&key, volume.as_str().as_bytes()))
    }
}

impl Cipher {
    /// A block of zeros stays, since a cluster may be made of smaller ones and the holes between them.
    pub(super) fn apply(&mut self, offset: u64, blocks: &mut [u8]) {
        let Some(xts) = &mut self.0 else { return };
        assert!((offset | blocks.len() as u64).is_multiple_of(BLOCK), "clusters are whole blocks");
        for (block, number) in blocks.chunks_mut(BLOCK as usize).zip(offset / BLOCK..) {
            if block.iter().any(|byte| *byte != 0) {
                xts.apply(number.into(), BLOCK as usize, block);
            }
        }
    }
}

fn read(file: &Path) -> Result<MasterKeys> {
    secret::read(file)?.parse().with_context(|| format!("{} is not valid", file.display()))
}

fn kept_file(id: KeyId) -> Option<PathBuf> {
    let absolute = |name| var_os(name).map(PathBuf::from).filter(|it| it.is_absolute());
    let config =
        absolute("XDG_CONFIG_HOME").or_else(|| Some(std::env::home_dir()?.join(".config")))?;
    Some(config.join(format!("twinsite/backup-keys/{id}.key")))
}

fn make_kept_key() -> Result<Key> {
    let key = Key::random();
    let file = kept_file(key.id()).context("this user has no home, so give --key-file")?;
    let save = || {
        let folder = file.parent().expect("it is in a folder");
        create_private_folder(folder)?;
        folder.ancestors().skip(1).take(3).try_for_each(sync_folder)?;
        anyhow::Ok(secret::write(&file, &MasterKeys::new(key).secret_text())?)
    };
    save()
        .with_context(|| format!("cannot keep a key in {}, so give --key-file", file.display()))?;
    eprintln!(
        "This backup is encrypted, with a new key: {}\nCopy that file to a safe place now. Without it, nothing can be restored.",
        file.display()
    );
    Ok(key)
}
