//! What a process knows of the version that is in force, and the **mark** by which its folder says so.
//!
//! A mark is an empty file, such as `version-19`. So it cannot be torn, and needs no free block.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tokio::sync::SetOnce;
use twinsite_protocol::types::version::{ROUTE, Version, Versions};

pub const MARK_PREFIX: &str = "version-";

/// Makes this build act as one that knows no version after the given one. It lets a test upgrade
/// between versions with one binary, and has no use in a deployment. See `journal/rolling-upgrades.md`.
const HOLD_BACK: &str = "TWINSITE_NEWEST_VERSION";

const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// The reason for which a process must stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Outdated {
    #[error(
        "the deployment has been upgraded to version {in_force}, and this build knows no version \
         after {newest}; install the release that the other processes run"
    )]
    Build { in_force: Version, newest: Version },
    #[error("the deployment still runs at version {0}, and {ROUTE}")]
    Deployment(Version),
}

/// Clones share their state, and no method blocks.
#[derive(Clone, Debug)]
pub struct InForce(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    folder: Option<PathBuf>,
    newest: Version,
    /// Zero until a version is known to be in force.
    known: AtomicU16,
    /// Zero until the folder has a mark.
    marked: AtomicU16,
    outdated: SetOnce<Outdated>,
}

impl Default for InForce {
    fn default() -> InForce {
        InForce::without_folder(Version::NEWEST)
    }
}

impl InForce {
    /// Reads the folder's mark, and fails if this build is too old for it. It changes nothing, so it
    /// comes before any other use of the folder.
    pub fn read(folder: &Path) -> io::Result<InForce> {
        let newest = match std::env::var(HOLD_BACK) {
            Err(_) => Version::NEWEST,
            Ok(text) => (text.parse().ok().map(Version))
                .filter(|it| (Version::OLDEST..=Version::NEWEST).contains(it))
                .ok_or_else(|| {
                    io::Error::other(format!("{HOLD_BACK} is no version of this build"))
                })?,
        };
        InForce::read_as(folder, newest).map_err(|error| {
            io::Error::other(format!("cannot use the folder {}: {error}", folder.display()))
        })
    }

    fn read_as(folder: &Path, newest: Version) -> io::Result<InForce> {
        match read_mark(folder)? {
            Some(in_force) if in_force > newest => {
                Err(io::Error::other(Outdated::Build { in_force, newest }))
            }
            marked => Ok(InForce::new(Some(folder.into()), newest, marked)),
        }
    }

    /// For a build that knows the versions up to `newest`, and stores nothing.
    pub fn without_folder(newest: Version) -> InForce {
        InForce::new(None, newest, None)
    }

    fn new(folder: Option<PathBuf>, newest: Version, marked: Option<Version>) -> InForce {
        let known = marked.filter(|it| *it >= Version::OLDEST);
        let [known, marked] = [known, marked].map(|it| AtomicU16::new(it.map_or(0, |it| it.0)));
        InForce(Arc::new(Shared { folder, newest, known, marked, outdated: SetOnce::new() }))
    }

    pub fn get(&self) -> Version {
        self.known().unwrap_or(Version::OLDEST)
    }

    /// `None` in a new deployment, and in one that has yet to reach [`Version::OLDEST`].
    pub fn known(&self) -> Option<Version> {
        load(&self.0.known)
    }

    /// The version with which the folder is durably marked, so that older builds refuse it.
    pub fn marked(&self) -> Option<Version> {
        load(&self.0.marked)
    }

    pub fn versions(&self) -> Versions {
        Versions { oldest: self.get(), newest: self.0.newest }
    }

    /// Notes that `version` is in force, and begins to mark the folder, which must have been claimed.
    pub fn learn(&self, version: Version) {
        let Shared { newest, known, outdated, .. } = &*self.0;
        if version > *newest {
            _ = outdated.set(Outdated::Build { in_force: version, newest: *newest });
        } else if version >= Version::OLDEST && known.fetch_max(version.0, SeqCst) < version.0 {
            tracing::info!("version {version} is in force");
            self.mark_in_background(version);
        }
    }

    /// Like [`InForce::learn`], for what a manager has said. One that runs at a version before this
    /// build's oldest is right, unless this process knows better.
    pub fn hear(&self, version: Version) {
        if version < Version::OLDEST && self.known().is_none() {
            _ = self.0.outdated.set(Outdated::Deployment(version));
        }
        self.learn(version);
    }

    /// Whether the folder was last used before [`Version::OLDEST`] was in force, and still may be.
    pub fn is_behind(&self) -> bool {
        self.known().is_none() && self.marked().is_some()
    }

    /// Fails once a version has been learnt at which this build cannot run.
    pub fn check(&self) -> Result<(), Outdated> {
        self.0.outdated.get().map_or(Ok(()), |it| Err(*it))
    }

    /// Waits until [`InForce::check`] fails.
    pub async fn outdated(&self) -> Outdated {
        *self.0.outdated.wait().await
    }

    fn mark_in_background(&self, version: Version) {
        let (shared, mut has_warned) = (Arc::downgrade(&self.0), false);
        std::thread::spawn(move || {
            while let Some(shared) = shared.upgrade() {
                let Some(Err(error)) = shared.folder.as_ref().map(|it| write_mark(it, version))
                else {
                    shared.marked.fetch_max(version.0, SeqCst);
                    return;
                };
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(%error, "cannot mark the folder with version {version}");
                }
                drop(shared);
                std::thread::sleep(RETRY_PAUSE);
            }
        });
    }
}

fn load(number: &AtomicU16) -> Option<Version> {
    Some(Version(number.load(SeqCst))).filter(|it| it.0 > 0)
}

fn read_mark(folder: &Path) -> io::Result<Option<Version>> {
    // Whoever claims the folder makes it, or says why that cannot be done.
    if !folder.is_dir() {
        return Ok(None);
    }
    fs::read_dir(folder)?.try_fold(None, |latest, entry| {
        let name = entry?.file_name();
        let number = name.to_str().and_then(|it| it.strip_prefix(MARK_PREFIX)?.parse().ok());
        Ok(number.map(Version).filter(|it| *it >= Version::FIRST).max(latest))
    })
}

fn write_mark(folder: &Path, version: Version) -> io::Result<()> {
    File::create(folder.join(format!("{MARK_PREFIX}{version}")))?.sync_all()?;
    File::open(folder)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: Version = Version::OLDEST;
    const NEW: Version = Version(OLD.0 + 1);

    fn await_mark(in_force: &InForce, version: Version) {
        while in_force.marked() != Some(version) {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    #[test]
    fn an_older_build_can_use_a_folder_until_a_newer_version_is_in_force() {
        let folder = tempfile::tempdir().unwrap();
        let start = |newest| InForce::read_as(folder.path(), newest);
        let new = start(NEW).unwrap();
        new.learn(OLD);
        await_mark(&new, OLD);
        assert_eq!(start(OLD).unwrap().known(), Some(OLD));
        new.learn(NEW);
        new.learn(OLD);
        await_mark(&new, NEW);
        assert!(
            start(OLD).unwrap_err().to_string().contains(&format!("upgraded to version {NEW}"))
        );
        assert_eq!([new.versions(), start(NEW).unwrap().versions()], [Versions::only(NEW); 2]);
    }

    #[test]
    fn a_build_that_hears_of_a_later_version_is_outdated_and_marks_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let old = InForce::read_as(folder.path(), OLD).unwrap();
        old.learn(NEW);
        assert_eq!(old.check(), Err(Outdated::Build { in_force: NEW, newest: OLD }));
        assert_eq!((old.known(), folder.path().read_dir().unwrap().count()), (None, 0));
    }

    #[test]
    fn a_folder_of_0_4_0_stays_as_it_is_unless_the_manager_has_gone_on() {
        let folder = tempfile::tempdir().unwrap();
        write_mark(folder.path(), Version::SNAPSHOTS).unwrap();
        let start = || InForce::read_as(folder.path(), NEW).unwrap();
        let rolling = start();
        rolling.hear(Version::SNAPSHOTS);
        assert!(rolling.check().unwrap_err().to_string().contains(ROUTE));
        let stopped = start();
        assert!(stopped.is_behind());
        stopped.hear(OLD);
        stopped.hear(Version::SNAPSHOTS);
        await_mark(&stopped, OLD);
        assert!(stopped.check().is_ok() && !start().is_behind());
    }

    #[test]
    fn a_mark_that_fails_is_tried_again() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = scratch.path().join("missing");
        let new = InForce::read_as(&folder, NEW).unwrap();
        new.learn(NEW);
        std::thread::sleep(RETRY_PAUSE / 4);
        assert_eq!(new.marked(), None);
        fs::create_dir(folder).unwrap();
        await_mark(&new, NEW);
    }
}
