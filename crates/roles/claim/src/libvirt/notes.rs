//! What the hook and the keeper remember of a guest until the machine restarts: an empty file for each fact.

use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fs, io};

/// The keeper makes it, before libvirt starts.
const FOLDER: &str = "/run/twinsite-libvirt";

/// libvirt has a link here for each guest that it starts at boot.
const AUTOSTART_LINKS: &str = "/etc/libvirt/qemu/autostart";

/// It makes this file once in each boot, just before it starts those.
const AUTOSTART_BEGUN: &str = "/run/libvirt/qemu/autostarted";

#[derive(Clone, Copy)]
pub(super) enum Note {
    /// libvirt has made its one attempt to start the guest at boot, or has had the guest here since.
    Tried,
    /// That start has been put off, for the keeper to make.
    Due,
    /// The keeper has suspended the guest, and owes it a resumption.
    Suspended,
}

impl Note {
    fn suffix(self) -> &'static str {
        match self {
            Note::Tried => ".tried",
            Note::Due => ".due",
            Note::Suspended => ".suspended",
        }
    }

    fn path(self, guest: &str) -> PathBuf {
        Path::new(FOLDER).join(format!("{guest}{}", self.suffix()))
    }

    pub(super) fn is_set(self, guest: &str) -> bool {
        self.path(guest).exists()
    }

    pub(super) fn set(self, guest: &str) -> io::Result<()> {
        fs::write(self.path(guest), "")
    }

    pub(super) fn clear(self, guest: &str) {
        let _ = fs::remove_file(self.path(guest));
    }

    pub(super) fn guests(self) -> Vec<String> {
        let guest = |entry: io::Result<fs::DirEntry>| {
            Some(entry.ok()?.file_name().to_str()?.strip_suffix(self.suffix())?.to_owned())
        };
        fs::read_dir(FOLDER).into_iter().flatten().filter_map(guest).collect()
    }
}

pub(super) fn make_folder() -> io::Result<()> {
    fs::create_dir_all(FOLDER)
}

/// Whether there is a keeper to which a start can be left.
pub(super) fn have_keeper() -> bool {
    Path::new(FOLDER).exists()
}

/// Whether the guest was marked for autostart when libvirt first ran in this boot, and still is.
pub(super) fn starts_at_boot(guest: &str) -> bool {
    // A link from the future was made before the clock went back, as it may at a boot.
    let times = made(&link_of(guest)).zip(made(AUTOSTART_BEGUN.as_ref()));
    times.is_some_and(|(link, begun)| link <= begun || link > SystemTime::now())
}

pub(super) fn has_autostart(guest: &str) -> bool {
    made(&link_of(guest)).is_some()
}

fn link_of(guest: &str) -> PathBuf {
    Path::new(AUTOSTART_LINKS).join(format!("{guest}.xml"))
}

fn made(path: &Path) -> Option<SystemTime> {
    path.symlink_metadata().and_then(|it| it.modified()).ok()
}
