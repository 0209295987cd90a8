//! Tampering with a stopped process's folder, knowing nothing of its formats.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use memchr::memmem;
use rustix::fs::{SeekFrom, seek};

use super::lab::run;

/// A copy of a folder as it once was.
pub(crate) struct OldDisk {
    folder: PathBuf,
    copy: PathBuf,
}

impl OldDisk {
    pub(crate) fn of(folder: PathBuf) -> Result<OldDisk> {
        let copy = folder.with_extension("old");
        run(Command::new("cp").args(["-a", "--sparse=always"]).arg(&folder).arg(&copy))?;
        Ok(OldDisk { folder, copy })
    }

    pub(crate) fn put_back(self) -> Result<()> {
        fs::remove_dir_all(&self.folder)?;
        Ok(fs::rename(&self.copy, &self.folder)?)
    }
}

/// Flips a bit in every stored sector that begins with one of `fingerprints`. Returns how many.
pub(crate) fn rot(folder: &Path, fingerprints: &[Vec<u8>]) -> Result<usize> {
    let mut flipped = 0;
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            flipped += rot(&entry.path(), fingerprints)?;
        } else if entry.file_type()?.is_file() {
            let file = File::options().read(true).write(true).open(entry.path())?;
            flipped += rot_file(&file, fingerprints)?;
        }
    }
    Ok(flipped)
}

fn rot_file(file: &File, fingerprints: &[Vec<u8>]) -> Result<usize> {
    const VICTIM_BYTE: usize = 100;
    let mut chunk = vec![0; 4 << 20];
    let (mut next, mut flipped) = (0, 0);
    // Thin volumes may be enormous sparse files, so skip the holes.
    while let Ok(offset) = seek(file, SeekFrom::Data(next)) {
        let length = file.read_at(&mut chunk, offset)?;
        let found = fingerprints.iter().flat_map(|mark| memmem::find_iter(&chunk[..length], mark));
        for at in found.map(|start| start + VICTIM_BYTE).filter(|&at| at < length) {
            file.write_all_at(&[chunk[at] ^ 1], offset + at as u64)?;
            flipped += 1;
        }
        next = offset + length as u64;
    }
    Ok(flipped)
}
