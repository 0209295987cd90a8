//! A backup's folder: `backup.json`, and `POINT/VOLUME.qcow2` for each image.

use std::collections::BTreeMap;
use std::fs;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use twinsite_api::Name;
use twinsite_api::admin::VolumeView;
use twinsite_extents::sync_folder;
use twinsite_protocol::types::fence::Access;
use twox_hash::XxHash3_64;

use super::qcow2::{self, Extent};
use super::{chain, damage};

const INDEX: &str = "backup.json";
const FORMAT: u64 = 1;
/// It is a format of its own so that no earlier release restores ciphertext.
const ENCRYPTED_FORMAT: u64 = 2;

#[derive(Serialize, Deserialize)]
pub(super) struct Folder {
    #[serde(skip)]
    pub path: PathBuf,
    pub group: Name,
    /// The oldest first.
    pub points: Vec<Point>,
    pub unfinished: Option<Point>,
    /// Snapshots that it no longer needs, and may not have deleted yet.
    pub obsolete: Vec<Name>,
    /// The key of its data, in an envelope for the operator's key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sealed_key: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_plain_by_choice: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Point {
    /// From one.
    pub number: usize,
    pub created: String,
    /// It is random, so that it never names any other state.
    pub snapshot: Name,
    pub volumes: BTreeMap<Name, Image>,
    /// The volume that had each name, since a name can pass from one to another.
    #[serde(default)]
    pub ids: BTreeMap<Name, String>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Image {
    pub access: Access,
    /// Whether it has only what has changed since the point before.
    pub is_increment: bool,
    pub is_finished: bool,
    /// Whether earlier points have been merged into it. Its file may not have been renamed yet.
    #[serde(default)]
    pub is_merged: bool,
    #[serde(flatten)]
    pub extent: Extent,
}

fn checksum(backup: &Value) -> String {
    format!("{:016x}", XxHash3_64::oneshot(backup.to_string().as_bytes()))
}

pub(super) fn image_name(point: usize, volume: &Name) -> String {
    format!("{point}/{volume}.qcow2")
}

pub(super) fn merged_name(point: usize, volume: &Name) -> String {
    format!("{point}/{volume}.merged")
}

impl Image {
    pub(super) fn empty(access: Access, size_bytes: u64) -> Image {
        let extent = Extent::empty(size_bytes);
        Image { access, is_increment: false, is_finished: false, is_merged: false, extent }
    }

    /// The name by which its header refers to the image beneath it.
    pub(super) fn backing(&self, point: usize, volume: &Name) -> Option<String> {
        self.is_increment.then(|| format!("../{}", image_name(point - 1, volume)))
    }
}

impl Point {
    /// Whether it has this very volume, under its present name.
    pub(super) fn has(&self, volume: &VolumeView) -> bool {
        self.ids.get(&volume.name) == Some(&volume.id)
    }
}

impl Folder {
    pub(super) fn new(path: &Path, group: Name) -> Folder {
        Folder {
            path: path.into(),
            group,
            points: Vec::new(),
            unfinished: None,
            obsolete: Vec::new(),
            sealed_key: None,
            is_plain_by_choice: false,
        }
    }

    pub(super) fn open(path: &Path) -> Result<Folder> {
        Folder::find(path)?.with_context(|| format!("{} holds no backup", path.display()))
    }

    pub(super) fn find(path: &Path) -> Result<Option<Folder>> {
        let load = || {
            let mut index: Value = match fs::read(path.join(INDEX)) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                bytes => serde_json::from_slice(&bytes?).context("it is damaged")?,
            };
            let format =
                if index["backup"]["sealed_key"].is_null() { FORMAT } else { ENCRYPTED_FORMAT };
            ensure!(index["format"] == format, "it is damaged, or from a later release");
            ensure!(index["checksum"] == checksum(&index["backup"]), "it is damaged");
            Ok(Some(Folder {
                path: path.into(),
                ..serde_json::from_value(index["backup"].take())?
            }))
        };
        load().with_context(|| format!("cannot read {}", path.join(INDEX).display()))
    }

    /// Whether the folder has anything but what a first save has left behind.
    pub(super) fn has_files(path: &Path) -> Result<bool> {
        let draft = Folder::draft(path);
        Ok(fs::read_dir(path)?.any(|entry| !entry.is_ok_and(|it| it.path() == draft)))
    }

    fn draft(path: &Path) -> PathBuf {
        path.join(INDEX).with_extension("new")
    }

    pub(super) fn save(&self) -> Result<()> {
        let (backup, draft) = (serde_json::to_value(self)?, Folder::draft(&self.path));
        let format = if self.is_encrypted() { ENCRYPTED_FORMAT } else { FORMAT };
        let index = json!({"format": format, "checksum": checksum(&backup), "backup": backup});
        let save = || {
            let mut file = fs::File::create(&draft)?;
            file.write_all(format!("{index:#}\n").as_bytes())?;
            file.sync_all()?;
            fs::rename(&draft, self.path.join(INDEX))?;
            sync_folder(&self.path)
        };
        save().with_context(|| format!("cannot save {}", self.path.join(INDEX).display()))
    }

    pub(super) fn is_encrypted(&self) -> bool {
        self.sealed_key.is_some()
    }

    pub(super) fn newest_number(&self) -> usize {
        self.points.last().map_or(0, |point| point.number)
    }

    pub(super) fn file(&self, point: &Point, volume: &Name) -> PathBuf {
        let merged = self.path.join(merged_name(point.number, volume));
        match point.volumes[volume].is_merged && merged.exists() {
            true => merged,
            false => self.path.join(image_name(point.number, volume)),
        }
    }

    /// The files that make up a volume at a point, the oldest first. There are none if that lacks it.
    pub(super) fn chain(&self, point: usize, volume: &Name) -> Vec<(PathBuf, Extent)> {
        let mut chain = Vec::new();
        for point in self.points.iter().rev().skip_while(|it| it.number > point) {
            let Some(image) = point.volumes.get(volume) else { break };
            chain.insert(0, (self.file(point, volume), image.extent));
            if !image.is_increment {
                break;
            }
        }
        chain
    }

    /// Whether an increment may be built on the volume's newest point. It reads no data.
    pub(super) fn is_sound(&self, volume: &Name) -> bool {
        let is_sound = |(path, extent): &(PathBuf, Extent)| {
            let found = fs::File::open(path).and_then(|file| file.metadata());
            found.is_ok_and(|it| it.len() == extent.file_bytes) && !damage::is_noted(path)
        };
        let chain = self.chain(self.newest_number(), volume);
        !chain.is_empty() && chain.iter().all(is_sound)
    }

    /// Checks every byte of a finished image, and notes what it finds.
    pub(super) fn verify(&self, point: &Point, volume: &Name) -> Result<()> {
        let (path, image) = (self.file(point, volume), point.volumes[volume]);
        verify_data(&path, image.extent)?;
        let backing = image.backing(point.number, volume);
        qcow2::check_layout(
            &chain::open(&path)?,
            image.extent,
            backing.as_deref(),
            self.is_encrypted(),
        )
        .with_context(|| damage::note(&path))?;
        // A note that stays only costs a whole copy.
        _ = damage::forget(&path);
        Ok(())
    }
}

/// Checks what a restore needs of an image.
pub(super) fn verify_data(path: &Path, extent: Extent) -> Result<()> {
    chain::read(&[(path.into(), extent)], |_, _| Ok(()))
}
