//! Remembers which images have been found damaged, so that no later point is built on one.
//!
//! The note is an empty file beside the image. Any reader can leave it, without the folder's lock.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use twinsite_extents::sync_folder;

fn note_of(image: &Path) -> PathBuf {
    image.with_extension("damaged")
}

pub(super) fn is_noted(image: &Path) -> bool {
    note_of(image).exists()
}

/// Returns the words for the operator. A missing image needs no note.
pub(super) fn note(image: &Path) -> String {
    let folder = image.parent().expect("it is in its point's folder");
    let noted =
        image.exists().then(|| File::create(note_of(image)).and_then(|_| sync_folder(folder)));
    match noted {
        Some(Err(why)) if !is_noted(image) => format!(
            "{} is damaged (updates will not know that, since it cannot be noted there: {why}; \
             delete the file, or begin a new folder)",
            image.display()
        ),
        _ => format!("{} is damaged", image.display()),
    }
}

pub(super) fn forget(image: &Path) -> io::Result<()> {
    match fs::remove_file(note_of(image)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}
