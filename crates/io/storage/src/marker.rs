//! The file that says whose folder this is, and in which format: `twinsite format 8 node 3`.
//!
//! Formatting writes a draft of it first and renames the draft last. So a folder with the draft
//! holds nothing of value, and a folder with neither is never formatted unless it is empty. A node
//! whose marker is lost writes it again, if a checkpoint shows that the folder is its own.

use std::fmt;

use twinsite_protocol::types::ids::{GatewayId, NodeId, WitnessId};

use crate::disk::{Disk, DiskError, FileId, Patience, salvage};
use crate::recovery::OpenError;

/// Raised with every release that changes what a folder holds.
pub(crate) const FORMAT: u64 = 8;

const LEN_MAX: u64 = 128;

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
    if let Some(found) = read(disk)? {
        return check(&String::from_utf8_lossy(&found), owner);
    }
    match disk.size(FileId::MarkerDraft)? {
        Some(_) => {}
        None => disk.any_name()?.map_or(Ok(()), |name| Err(OpenError::Foreign { name }))?,
    }
    write_draft(disk, owner)?;
    format(disk)?;
    Ok(install_draft(disk)?)
}

/// Whether the marker is missing, or is `owner`'s but truncated.
pub(crate) fn is_lost(disk: &mut impl Disk, owner: Owner) -> Result<bool, DiskError> {
    let (whole, found) = (text(owner), read(disk)?.unwrap_or_default());
    Ok(found.len() < whole.len() && whole.as_bytes().starts_with(&found))
}

/// Writes the marker of a folder that is known to be `owner`'s.
pub(crate) fn restore(disk: &mut impl Disk, owner: Owner) -> Result<(), DiskError> {
    write_draft(disk, owner)?;
    install_draft(disk)
}

fn read(disk: &mut impl Disk) -> Result<Option<Vec<u8>>, DiskError> {
    let Some(len) = disk.size(FileId::Marker)? else { return Ok(None) };
    let mut found = vec![0; len.min(LEN_MAX) as usize];
    if !salvage(disk, FileId::Marker, 0, &mut found, LEN_MAX as usize, Patience::Normal)?.is_empty()
    {
        return Err(DiskError::Unreadable(FileId::Marker));
    }
    Ok(Some(found))
}

/// The padding covers whatever an earlier draft said.
fn text(owner: Owner) -> String {
    format!("{:1$}\n", format!("{}{owner}", prefix()), LEN_MAX as usize / 2)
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
    format!("twinsite format {FORMAT} ")
}

fn check(text: &str, expected: Owner) -> Result<(), OpenError> {
    match text.trim_end().strip_prefix(&prefix()) {
        Some(found) if found == expected.to_string() => Ok(()),
        Some(found) => {
            Err(OpenError::WrongOwner { found: found.escape_debug().collect(), expected })
        }
        None => Err(OpenError::UnknownFormat { found: text.trim_end().into() }),
    }
}
