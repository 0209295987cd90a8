//! Some extents of a volume, kept in files that ordinary tools can read. A node keeps what it gave
//! up in this form, and an export is a copy of it.
//!
//! - `NAME.raw` is sparse, and holds each extent at its offset in the volume. ext4 has no files
//!   above 16 TiB, so the volume goes on in `NAME+8TiB.raw`, `NAME+16TiB.raw` and so forth.
//! - `NAME.extents` has a line `OFFSET LENGTH data|zero|lost` for each extent, in bytes, in the
//!   order that they came, until [`Writer::finish`] sorts it. Lines may overlap, and then they agree,
//!   except that `lost` counts only where no other line says more. A finished list has no such overlap.
//! - `NAME.sums` has the same extents, with checksums. This crate relies on it and not on the list,
//!   which it writes again if the two differ. A finished export has none.
//! - `copy/NAME/` may hold all but the list a second time. It is written first, so it never has less.
//!
//! An extent is recorded only once its data is durable, so the record is true after any crash.

mod image;
mod list;
mod sums;
mod writer;

use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use twinsite_protocol::types::extent::{Content, Extent, Piece};

use self::list::{Entry, Kind};
use self::sums::Record;
pub use self::writer::{Totals, Writer};

/// What follows the name of a list.
pub const LIST_SUFFIX: &str = ".extents";

/// What follows the name of a file of checksums.
pub const SUMS_SUFFIX: &str = ".sums";

/// The folder and base name of one volume's files.
#[derive(Clone, Debug)]
pub struct Place {
    pub folder: PathBuf,
    pub name: String,
}

impl Place {
    pub fn list(&self) -> PathBuf {
        self.folder.join(format!("{}{LIST_SUFFIX}", self.name))
    }

    /// Whether no [`Writer`] has opened it yet.
    pub fn is_new(&self) -> io::Result<bool> {
        Ok(!(self.sums().try_exists()?
            || self.list().try_exists()?
            || self.copy().sums().try_exists()?))
    }

    fn sums(&self) -> PathBuf {
        self.folder.join(format!("{}{SUMS_SUFFIX}", self.name))
    }

    fn copy(&self) -> Place {
        Place { folder: self.folder.join("copy").join(&self.name), name: self.name.clone() }
    }

    fn read_data(&self, extent: Extent, sum: u64) -> io::Result<Content> {
        let data = image::read(self, extent)?;
        if sums::checksum(&data) != sum {
            let Extent { offset, len } = extent;
            let message = format!("the {len} bytes at {offset} fail their checksum");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(Content::Data(data.into()))
    }

    /// Reads the copy if the original fails. If both do, the error is the original's.
    fn or_copy<T>(&self, read: impl Fn(&Place) -> io::Result<T>) -> io::Result<T> {
        read(self).or_else(|error| read(&self.copy()).map_err(|_| error))
    }

    /// Reads about `budget` bytes, from the extent numbered `from` on. The first is 0. Returns the
    /// number to go on from, unless the extents have ended. It fails if any is damaged in every copy.
    pub fn read(&self, from: u64, budget: u64) -> io::Result<(Vec<Piece>, Option<u64>)> {
        self.or_copy(|records| self.read_by(records, from, budget))
    }

    fn read_by(
        &self,
        records: &Place,
        from: u64,
        budget: u64,
    ) -> io::Result<(Vec<Piece>, Option<u64>)> {
        /// The bytes that each extent is charged against `budget`, in addition to its data.
        const OVERHEAD: u64 = 64;
        let (mut pieces, mut spent) = (Vec::new(), 0);
        for record in sums::read(records, &self.list(), from)? {
            let (Record { entry: Entry { extent, kind }, sum }, next) = record?;
            let content = match kind {
                Kind::Data => self.or_copy(|place| place.read_data(extent, sum))?,
                Kind::Zero => Content::Zero(extent.len),
                Kind::Lost => Content::Lost(extent.len),
            };
            let piece = Piece { offset: extent.offset, content };
            spent += piece.payload() + OVERHEAD;
            pieces.push(piece);
            if spent >= budget {
                return Ok((pieces, Some(next)));
            }
        }
        Ok((pieces, None))
    }
}

/// Creates a folder and any missing parents, which only their owner may enter.
pub fn create_private_folder(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)
}

/// Makes the names in a folder durable.
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

#[cfg(test)]
mod tests;
