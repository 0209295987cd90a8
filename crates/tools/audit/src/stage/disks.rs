//! Tampering with a stopped process's folder, knowing nothing of its formats.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use memchr::memmem;
use rand::Rng;
use rustix::fs::{CWD, RenameFlags, SeekFrom, renameat_with, seek};

use super::lab::run;

const VICTIM_BYTE: usize = 100;

/// A copy of a folder as it once was.
pub(crate) struct OldDisk {
    folder: PathBuf,
    copy: PathBuf,
}

impl OldDisk {
    pub(crate) fn of(folder: PathBuf) -> Result<OldDisk> {
        let copy = folder.with_extension(format!("old-{:08x}", rand::random::<u32>()));
        run(Command::new("cp").args(["-a", "--sparse=always"]).arg(&folder).arg(&copy))?;
        Ok(OldDisk { folder, copy })
    }

    pub(crate) fn put_back(self) -> Result<()> {
        fs::remove_dir_all(&self.folder)?;
        Ok(fs::rename(&self.copy, &self.folder)?)
    }
}

/// Gives a folder what it held when this was last done to it. The first time, nothing changes.
pub(crate) fn swap_with_past(folder: &Path) -> Result<()> {
    let past = folder.with_extension("past");
    if !past.exists() {
        return Ok(fs::rename(OldDisk::of(folder.into())?.copy, past)?);
    }
    Ok(renameat_with(CWD, folder, CWD, &past, RenameFlags::EXCHANGE)?)
}

/// Flips bits at random in what is stored under `folder`, be it data or not. Returns how many.
pub(crate) fn rot_anywhere(folder: &Path, rng: &mut impl Rng) -> Result<usize> {
    const BLOCK: u64 = 4096;
    let mut flipped = 0;
    for entry in fs::read_dir(folder)? {
        let (path, metadata) = entry.and_then(|entry| Ok((entry.path(), entry.metadata()?)))?;
        if metadata.is_dir() {
            flipped += rot_anywhere(&path, rng)?;
        // A process rightly refuses a folder whose label it cannot read.
        } else if metadata.len() >= BLOCK && rng.random_bool(0.5) {
            let file = File::options().read(true).write(true).open(path)?;
            for _ in 0..1 << rng.random_range(0..8) {
                // Small offsets are likelier, as that is where headers are.
                let from = rng.random_range(0..metadata.len()) >> rng.random_range(0..12);
                let Ok(at) = seek(&file, SeekFrom::Data(from)) else { continue };
                let mut byte = [0];
                file.read_exact_at(&mut byte, at)?;
                file.write_all_at(&[byte[0] ^ 1 << rng.random_range(0..8)], at)?;
                flipped += 1;
            }
        }
    }
    Ok(flipped)
}

/// Flips a bit in one of every few hundred stored blocks of the large files, for a folder in which no
/// sector can be recognised. Returns how many.
pub(crate) fn rot_blindly(folder: &Path) -> Result<usize> {
    const BLOCK: usize = 4096;
    const SPACING: usize = 251;
    let mut flipped = 0;
    for entry in fs::read_dir(folder)? {
        let (path, metadata) = entry.and_then(|entry| Ok((entry.path(), entry.metadata()?)))?;
        if metadata.is_dir() {
            flipped += rot_blindly(&path)?;
        } else if metadata.len() >= 1 << 20 {
            let (bytes, file) = (fs::read(&path)?, File::options().write(true).open(&path)?);
            let blocks = bytes.chunks_exact(BLOCK).enumerate();
            let stored = blocks.filter(|(_, block)| block[VICTIM_BYTE..][..16] != [0; 16]);
            for (index, block) in stored.skip(SPACING / 2).step_by(SPACING) {
                file.write_all_at(&[block[VICTIM_BYTE] ^ 1], (index * BLOCK + VICTIM_BYTE) as u64)?;
                flipped += 1;
            }
        }
    }
    Ok(flipped)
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
