//! The file that says whose folder this is, and in which format: `twinsite format 12 node 3`.
//!
//! Formatting writes a draft of it first and renames the draft last. So a folder with the draft
//! holds nothing of value, and a folder with neither is never formatted unless it is empty.
//!
//! The line is there twice, since one flipped bit could otherwise name another owner or format. A
//! marker that is missing, unreadable or garbled is written again if another file shows whose
//! folder this is. For a node that is a checkpoint, and for the other roles a copy of the marker.

use std::fmt;

use twinsite_protocol::types::ids::{GatewayId, NodeId, WitnessId};

use crate::disk::{Disk, DiskError, FileId, read_in_steps};
use crate::recovery::OpenError;

/// Raised with every release that changes what a folder holds.
pub(crate) const FORMAT: u64 = 12;

/// The length of each of the marker's two lines. Their padding covers whatever an earlier draft said.
const LINE_LEN: usize = 64;

/// How the marker of every format and owner begins.
const START: &str = "twinsite format ";

/// The process that a folder belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Owner {
    Node(NodeId),
    Gateway(GatewayId),
    Witness(WitnessId),
    Manager,
}

impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Owner::Node(id) => write!(f, "node {}", id.0),
            Owner::Gateway(id) => write!(f, "gateway {}", id.0),
            Owner::Witness(id) => write!(f, "witness {}", id.0),
            Owner::Manager => f.write_str("the manager"),
        }
    }
}

/// Checks that the folder is `owner`'s, or makes it so, calling `format` to fill it.
pub(crate) fn check_or_format<D: Disk>(
    disk: &mut D,
    owner: Owner,
    format: impl FnOnce(&mut D) -> Result<(), DiskError>,
) -> Result<(), OpenError> {
    if disk.size(FileId::Marker)?.is_some() {
        let found = read(disk, FileId::Marker)?.ok_or(DiskError::Unreadable(FileId::Marker))?;
        return match names(&found, owner) {
            true if found == text(owner).as_bytes() => Ok(()),
            true => Ok(restore(disk, owner)?),
            false => Err(refusal(&String::from_utf8_lossy(&found), owner)),
        };
    }
    match disk.size(FileId::MarkerDraft)? {
        Some(_) => {}
        None => disk.any_name()?.map_or(Ok(()), |name| Err(OpenError::Foreign { name }))?,
    }
    write_draft(disk, owner)?;
    format(disk)?;
    Ok(install_draft(disk)?)
}

/// Whether the marker is missing, unreadable or garbled, so that it names no other owner or format.
pub(crate) fn is_lost(disk: &mut impl Disk, owner: Owner) -> Result<bool, DiskError> {
    let found = read(disk, FileId::Marker)?.unwrap_or_default();
    let is_text = found.iter().all(|byte| byte.is_ascii_graphic() || b" \n".contains(byte));
    let is_truncated = found.len() < LINE_LEN && text(owner).as_bytes().starts_with(&found);
    Ok(!names(&found, owner) && (is_truncated || !is_text || !found.starts_with(START.as_bytes())))
}

/// Whether the folder has a copy of the marker that names `owner`.
pub(crate) fn has_copy(disk: &mut impl Disk, owner: Owner) -> Result<bool, DiskError> {
    Ok(read(disk, FileId::MarkerCopy)?.is_some_and(|found| names(&found, owner)))
}

pub(crate) fn write_copy(disk: &mut impl Disk, owner: Owner) -> Result<(), DiskError> {
    disk.remove(FileId::MarkerCopy)?;
    disk.write_at(FileId::MarkerCopy, 0, text(owner).as_bytes())?;
    disk.sync(FileId::MarkerCopy)?;
    disk.sync_folder()
}

/// Writes the marker of a folder that is known to be `owner`'s.
pub(crate) fn restore(disk: &mut impl Disk, owner: Owner) -> Result<(), DiskError> {
    write_draft(disk, owner)?;
    install_draft(disk)
}

/// A file that is missing comes back empty, and one that is unreadable as `None`.
fn read(disk: &mut impl Disk, file: FileId) -> Result<Option<Vec<u8>>, DiskError> {
    let len = disk.size(file)?.unwrap_or(0);
    read_in_steps(disk, file, len.min(2 * LINE_LEN as u64))
}

fn text(owner: Owner) -> String {
    format!("{:1$}\n", format!("{}{owner}", prefix()), LINE_LEN - 1).repeat(2)
}

/// Whether either line is `owner`'s, in this format.
fn names(found: &[u8], owner: Owner) -> bool {
    found.chunks(LINE_LEN).any(|line| line == &text(owner).as_bytes()[..LINE_LEN])
}

fn write_draft(disk: &mut impl Disk, owner: Owner) -> Result<(), DiskError> {
    disk.write_at(FileId::MarkerDraft, 0, text(owner).as_bytes())?;
    disk.sync(FileId::MarkerDraft)?;
    disk.sync_folder()
}

fn install_draft(disk: &mut impl Disk) -> Result<(), DiskError> {
    disk.rename(FileId::MarkerDraft, FileId::Marker)?;
    disk.sync_folder()
}

fn prefix() -> String {
    format!("{START}{FORMAT} ")
}

fn refusal(text: &str, expected: Owner) -> OpenError {
    let line = text.lines().next().unwrap_or_default().trim_end();
    match line.strip_prefix(&prefix()).filter(|found| *found != expected.to_string()) {
        Some(found) => OpenError::WrongOwner { found: found.escape_debug().collect(), expected },
        None => OpenError::UnknownFormat { found: line.into() },
    }
}
