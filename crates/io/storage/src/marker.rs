//! The file that says whose folder this is, and in which format: `twinsite format 7 node 3`.
//!
//! Formatting writes a draft of it first and renames the draft last. So a folder with the draft
//! holds nothing of value, and a folder with neither is never touched unless it is empty.

use std::fmt;

use twinsite_protocol::ids::{GatewayId, NodeId, WitnessId};

use crate::disk::{Disk, DiskError, FileId};
use crate::recovery::OpenError;

const PREFIX: &str = "twinsite format 7 ";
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
    if let Some(len) = disk.size(FileId::Marker)? {
        let mut text = vec![0; len.min(LEN_MAX) as usize];
        disk.read_at(FileId::Marker, 0, &mut text)?;
        return check(&String::from_utf8_lossy(&text), owner);
    }
    match disk.size(FileId::MarkerDraft)? {
        Some(_) => {}
        None => disk.any_name()?.map_or(Ok(()), |name| Err(OpenError::Foreign { name }))?,
    }
    // The padding covers whatever an earlier draft said.
    let text = format!("{:1$}\n", format!("{PREFIX}{owner}"), LEN_MAX as usize / 2);
    disk.write_at(FileId::MarkerDraft, 0, text.as_bytes())?;
    disk.sync(FileId::MarkerDraft)?;
    disk.sync_folder()?;
    format(disk)?;
    disk.rename(FileId::MarkerDraft, FileId::Marker)?;
    Ok(disk.sync_folder()?)
}

fn check(text: &str, expected: Owner) -> Result<(), OpenError> {
    match text.trim_end().strip_prefix(PREFIX) {
        Some(found) if found == expected.to_string() => Ok(()),
        Some(found) => {
            Err(OpenError::WrongOwner { found: found.escape_debug().collect(), expected })
        }
        None => Err(OpenError::UnknownFormat { found: text.trim_end().into() }),
    }
}
