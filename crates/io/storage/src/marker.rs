//! The file that says whose folder this is, and in which format: `twinsite format 13 node 3`.
//!
//! Formatting writes a draft of it first and renames the draft last. So a folder with the draft
//! holds nothing of value, and a folder with neither is never formatted unless it is empty.
//!
//! The line is there twice, since one flipped bit could otherwise name another owner or format. A
//! marker that is missing, unreadable or garbled is written again if another file shows whose
//! folder this is. For a node that is a checkpoint, and for the other roles a copy of the marker.

use crate::disk::{Disk, DiskError, FileId, read_in_steps};
use crate::error::OpenError;
use crate::format::Format;
use crate::owner::Owner;

/// The length of each of the marker's two lines. Their padding covers whatever an earlier draft said.
const LINE_LEN: usize = 64;

/// How the marker of every format and owner begins.
const START: &str = "twinsite format ";

/// Checks that the folder is `owner`'s, or makes it so, calling `format` to fill it. Returns
/// the marker's format. An older one must be [raised](write) before anything else is written, so
/// that the older release refuses the folder.
pub(crate) fn check_or_format<D: Disk>(
    disk: &mut D,
    owner: Owner,
    format: impl FnOnce(&mut D) -> Result<(), DiskError>,
) -> Result<Format, OpenError> {
    if disk.size(FileId::Marker)?.is_some() {
        let found = read(disk, FileId::Marker)?.ok_or(DiskError::Unreadable(FileId::Marker))?;
        return match format_of(&found, owner) {
            Some(Format::CURRENT) if found != text(Format::CURRENT, owner).as_bytes() => {
                write(disk, owner)?;
                Ok(Format::CURRENT)
            }
            Some(known) => Ok(known),
            None => Err(refusal(&String::from_utf8_lossy(&found), owner)),
        };
    }
    match disk.size(FileId::MarkerDraft)? {
        Some(_) => {}
        None => disk.any_name()?.map_or(Ok(()), |name| Err(OpenError::Foreign { name }))?,
    }
    write_draft(disk, owner)?;
    format(disk)?;
    install_draft(disk)?;
    Ok(Format::CURRENT)
}

/// Whether the marker names `owner` and the current format. It changes nothing.
pub(crate) fn is_current(disk: &mut impl Disk, owner: Owner) -> Result<bool, DiskError> {
    Ok(read(disk, FileId::Marker)?.and_then(|it| format_of(&it, owner)) == Some(Format::CURRENT))
}

/// Whether the marker is missing, unreadable or garbled, so that it names no other owner or format.
pub(crate) fn is_lost(disk: &mut impl Disk, owner: Owner) -> Result<bool, DiskError> {
    let found = read(disk, FileId::Marker)?.unwrap_or_default();
    let is_text = found.iter().all(|byte| byte.is_ascii_graphic() || b" \n".contains(byte));
    let begins = |format| text(format, owner).as_bytes().starts_with(&found);
    let is_truncated = found.len() < LINE_LEN && Format::KNOWN.into_iter().any(begins);
    Ok(format_of(&found, owner).is_none()
        && (is_truncated || !is_text || !found.starts_with(START.as_bytes())))
}

/// The format of the marker's copy, if there is one that names `owner` in a known format.
pub(crate) fn read_copy(disk: &mut impl Disk, owner: Owner) -> Result<Option<Format>, DiskError> {
    Ok(read(disk, FileId::MarkerCopy)?.and_then(|found| format_of(&found, owner)))
}

pub(crate) fn write_copy(disk: &mut impl Disk, owner: Owner) -> Result<(), DiskError> {
    disk.remove(FileId::MarkerCopy)?;
    disk.write_at(FileId::MarkerCopy, 0, text(Format::CURRENT, owner).as_bytes())?;
    disk.sync(FileId::MarkerCopy)?;
    disk.sync_folder()
}

/// Writes the marker of a folder that is known to be `owner`'s, in the current format.
pub(crate) fn write(disk: &mut impl Disk, owner: Owner) -> Result<(), DiskError> {
    write_draft(disk, owner)?;
    install_draft(disk)
}

/// A file that is missing comes back empty, and one that is unreadable as `None`.
fn read(disk: &mut impl Disk, file: FileId) -> Result<Option<Vec<u8>>, DiskError> {
    let len = disk.size(file)?.unwrap_or(0);
    read_in_steps(disk, file, len.min(2 * LINE_LEN as u64))
}

fn text(format: Format, owner: Owner) -> String {
    format!("{:1$}\n", format!("{}{owner}", prefix(format)), LINE_LEN - 1).repeat(2)
}

/// The latest known format in which either line is `owner`'s.
fn format_of(found: &[u8], owner: Owner) -> Option<Format> {
    Format::KNOWN.into_iter().find(|format| {
        found.chunks(LINE_LEN).any(|line| line == &text(*format, owner).as_bytes()[..LINE_LEN])
    })
}

fn write_draft(disk: &mut impl Disk, owner: Owner) -> Result<(), DiskError> {
    disk.write_at(FileId::MarkerDraft, 0, text(Format::CURRENT, owner).as_bytes())?;
    disk.sync(FileId::MarkerDraft)?;
    disk.sync_folder()
}

fn install_draft(disk: &mut impl Disk) -> Result<(), DiskError> {
    disk.rename(FileId::MarkerDraft, FileId::Marker)?;
    disk.sync_folder()
}

fn prefix(Format(number): Format) -> String {
    format!("{START}{number} ")
}

fn refusal(text: &str, expected: Owner) -> OpenError {
    let line = text.lines().next().unwrap_or_default().trim_end();
    let owner = Format::KNOWN.into_iter().find_map(|format| line.strip_prefix(&prefix(format)));
    match owner.filter(|found| *found != expected.to_string()) {
        Some(found) => OpenError::WrongOwner { found: found.escape_debug().collect(), expected },
        None => OpenError::UnknownFormat { found: line.into() },
    }
}
