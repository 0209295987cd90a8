//! Reads a chain of images as the one volume that they add up to.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use super::damage;
use super::qcow2::{Extent, Reader};

/// Gives `take` each cluster that is not all zeros, in order and in the size of the last image's. The
/// oldest image comes first. Only the result says whether all that was right.
pub(super) fn read(
    chain: &[(PathBuf, Extent)],
    mut take: impl FnMut(u64, &mut [u8]) -> Result<()>,
) -> Result<()> {
    let cluster = chain.iter().map(|(_, extent)| extent.cluster()).max().unwrap_or_default();
    let damaged = |image: usize| damage::note(&chain[image].0);
    let place = |image, offset: u64| Reverse((offset / cluster * cluster, image));
    let (mut readers, mut next) = (Vec::new(), BinaryHeap::new());
    for (image, (path, extent)) in chain.iter().enumerate() {
        readers.push(Reader::open(open(path)?, *extent).with_context(|| damaged(image))?);
        next.push(place(image, 0));
    }
    let mut data = vec![0; cluster as usize];
    while let Some(Reverse((start, image))) = next.pop() {
        let mut lay_over = || loop {
            match readers[image].peek()? {
                Some(at) if at < start + cluster => {
                    readers[image].read(&mut data[(at - start) as usize..])?
                }
                beyond => return anyhow::Ok(beyond),
            }
        };
        next.extend(lay_over().with_context(|| damaged(image))?.map(|at| place(image, at)));
        let is_whole = next.peek().is_none_or(|Reverse((other, _))| *other > start);
        if is_whole && data.iter().any(|byte| *byte != 0) {
            take(start, &mut data)?;
            data.fill(0);
        }
    }
    Ok(())
}

/// A lack of permission or of descriptors is no damage.
pub(super) fn open(image: &Path) -> Result<File> {
    match File::open(image) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            Err(error).context(damage::note(image))
        }
        opened => opened.with_context(|| format!("cannot open {}", image.display())),
    }
}
