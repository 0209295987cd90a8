//! The files by which a lab stages faults in a running process.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant, UNIX_EPOCH};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::Peer;

/// What a `cuts_file` holds, as JSON. The lab uses it to cut two processes of one site apart,
/// because their traffic does not pass through its link. A missing file means no cuts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cuts {
    /// Nothing is sent to these peers.
    pub muted: Vec<Peer>,
}

/// What a `disk_faults_file` holds, as JSON. Tests use it to break a running node's disk without
/// root. A missing file means no faults.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DiskFaults {
    /// No operation returns.
    pub hang: bool,
    /// Every write fails with ENOSPC.
    pub full: bool,
    /// Only the reserve is left.
    pub nearly_full: bool,
    /// Every sync fails with EIO.
    pub fail_sync: bool,
    /// Staging is told of no more room than this.
    pub free_bytes: Option<u64>,
    /// The node takes its folder for a file system of this size.
    pub capacity_bytes: Option<u64>,
}

/// How old the contents of a [`FaultFile`] may be when they are used.
const AGE_MAX: Duration = Duration::from_millis(20);

/// A file of faults. It is read when it is consulted, so that an idle process does not wake for it. Each
/// clone reads for itself, and so never waits for another's thread.
#[derive(Default)]
pub struct FaultFile<T> {
    path: Option<PathBuf>,
    latest: Mutex<Reading<T>>,
}

#[derive(Default)]
struct Reading<T> {
    at: Option<Instant>,
    json: Vec<u8>,
    faults: T,
    /// The file that was read, and its version. To ask that costs a fifth of reading it again.
    source: Option<(File, FileVersion)>,
}

/// The time of the last change, and the number of names. A file that has been replaced has none.
type FileVersion = (i64, i64, u64);

fn version_of(file: &File) -> io::Result<FileVersion> {
    file.metadata().map(|it| (it.ctime(), it.ctime_nsec(), it.nlink()))
}

impl<T> Reading<T> {
    fn is_current(&self) -> bool {
        self.source
            .as_ref()
            .is_some_and(|(file, read)| version_of(file).is_ok_and(|it| it == *read))
    }

    fn read(&mut self, path: &Path) -> io::Result<Vec<u8>> {
        self.source = None;
        let (mut file, mut json) = (File::open(path)?, Vec::new());
        let version @ (changed, _, names) = version_of(&file)?;
        file.read_to_end(&mut json)?;
        // A file's times are coarse, so a change soon after another may not show in them.
        let age = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs().cast_signed() - changed;
        self.source = (age > 1 && names > 0).then_some((file, version));
        Ok(json)
    }
}

impl<T: Default> FaultFile<T> {
    pub fn new(path: Option<PathBuf>) -> FaultFile<T> {
        FaultFile { path, latest: Mutex::default() }
    }
}

impl<T: Default> Clone for FaultFile<T> {
    fn clone(&self) -> FaultFile<T> {
        FaultFile::new(self.path.clone())
    }
}

impl<T: Default + DeserializeOwned> FaultFile<T> {
    /// A file that is unreadable or half written leaves the faults as they were.
    pub fn consult<R>(&self, ask: impl FnOnce(&T) -> R) -> R {
        let Some(path) = &self.path else { return ask(&T::default()) };
        let (mut latest, now) = (self.latest.lock().expect("no holder panics"), Instant::now());
        if latest.at.is_none_or(|at| now - at >= AGE_MAX) {
            latest.at = Some(now);
            if latest.is_current() {
                return ask(&latest.faults);
            }
            match latest.read(path) {
                Ok(json) if json != latest.json => {
                    if let Ok(faults) = serde_json::from_slice(&json) {
                        (latest.json, latest.faults) = (json, faults);
                    }
                }
                Err(error) if error.kind() == ErrorKind::NotFound => {
                    (latest.json, latest.faults) = Default::default();
                }
                _ => {}
            }
        }
        ask(&latest.faults)
    }

    pub fn get(&self) -> T
    where
        T: Copy,
    {
        self.consult(|faults| *faults)
    }
}

#[test]
fn a_file_is_in_force_once_it_is_whole_and_until_it_is_gone() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("faults");
    let file = FaultFile::<DiskFaults>::new(Some(path.clone()));
    let hangs_after = |json: Option<&str>| {
        json.map_or_else(|| std::fs::remove_file(&path), |it| std::fs::write(&path, it)).unwrap();
        std::thread::sleep(AGE_MAX);
        file.get().hang
    };
    let hang = Some(r#"{"hang": true}"#);
    let steps = [hang, Some("{"), Some("{}"), hang, None, hang];
    assert_eq!(steps.map(hangs_after), [true, true, false, true, false, true]);
}

#[test]
fn a_file_that_has_stood_for_long_is_followed_however_it_changes() {
    let folder = tempfile::tempdir().unwrap();
    let paths = ["rewritten", "replaced", "removed", "new"].map(|it| folder.path().join(it));
    paths[..3].iter().for_each(|it| std::fs::write(it, r#"{"hang": true}"#).unwrap());
    std::thread::sleep(Duration::from_secs(2));
    let files = [0, 1, 2].map(|it| FaultFile::<DiskFaults>::new(Some(paths[it].clone())));
    assert!(files.iter().all(|it| it.get().hang && it.latest.lock().unwrap().is_current()));
    [0, 3].into_iter().for_each(|it| std::fs::write(&paths[it], "{}").unwrap());
    std::fs::rename(&paths[3], &paths[1]).unwrap();
    std::fs::remove_file(&paths[2]).unwrap();
    std::thread::sleep(AGE_MAX);
    assert!(files.iter().all(|it| !it.get().hang));
}
