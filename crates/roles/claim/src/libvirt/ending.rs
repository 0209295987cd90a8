//! Finds out how a guest's latest run at this machine has ended.
//!
//! libvirt tells its hooks that only at `release`, and only from version 10.5. But every version notes it
//! in the guest's log before it calls them.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::Path;

use twinsite_api::GuestEnding;

/// How many bytes at the end of a log are read.
const TAIL: u64 = 256 << 10;

const STARTED: &str = ": starting up libvirt version";
const ENDED: &str = ": shutting down, reason=";

/// The reason of a start that has come to nothing.
const FAILED: &str = "failed";

pub(super) fn of_reason(reason: &str) -> Option<GuestEnding> {
    match reason {
        "migrated" => Some(GuestEnding::Migrated),
        "saved" => Some(GuestEnding::Saved),
        "shutdown" | "destroyed" | "crashed" => Some(GuestEnding::Stopped),
        _ => None,
    }
}

/// The log is empty if it cannot be read.
pub(super) fn read_log(folder: &Path, guest: &str) -> String {
    let mut bytes = Vec::new();
    let _ = File::open(folder.join(format!("{guest}.log"))).and_then(|mut file| {
        file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(TAIL)))?;
        file.take(TAIL).read_to_end(&mut bytes)
    });
    String::from_utf8_lossy(&bytes).into()
}

/// How the process that libvirt has just let go of has ended.
pub(super) fn of_last_process(log: &str) -> Option<GuestEnding> {
    let line = log.lines().rfind(|it| it.contains(ENDED) || it.contains(STARTED))?;
    of_reason(line.split_once(ENDED)?.1)
}

/// The same for the last one in which the guest has run. One without an end has gone with its machine.
pub(super) fn of_last_run(log: &str) -> Option<GuestEnding> {
    let mut has_failed = false;
    for line in log.lines().rev() {
        match line.split_once(ENDED) {
            Some((_, FAILED)) => has_failed = true,
            Some((_, reason)) => return of_reason(reason),
            None if line.contains(STARTED) && !std::mem::take(&mut has_failed) => {
                return Some(GuestEnding::Stopped);
            }
            None => {}
        }
    }
    None
}

#[test]
fn starts_that_have_failed_do_not_hide_how_the_last_run_has_ended() {
    use GuestEnding::{Saved, Stopped};
    let log = |events: &str| {
        let line =
            |it| if it == "start" { format!("0{STARTED}: 9\n") } else { format!("0{ENDED}{it}\n") };
        String::from_iter(events.split_whitespace().map(line))
    };
    for (events, process, run) in [
        ("", None, None),
        ("start saved", Some(Saved), Some(Saved)),
        ("start saved failed start failed", None, Some(Saved)),
        ("start saved start destroyed", Some(Stopped), Some(Stopped)),
        ("start saved start", None, Some(Stopped)),
        ("start saved start start failed", None, Some(Stopped)),
    ] {
        assert_eq!(
            (of_last_process(&log(events)), of_last_run(&log(events))),
            (process, run),
            "{events}"
        );
    }
}
