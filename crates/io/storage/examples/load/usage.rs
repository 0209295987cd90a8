//! What the process has used, according to `/proc`.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use rustix::time::{ClockId, clock_gettime};

pub(crate) struct Usage {
    /// The CPU time of the engine's threads, by name.
    pub(crate) cpu: BTreeMap<String, Duration>,
    pub(crate) bytes_written: u64,
}

impl Usage {
    pub(crate) fn now() -> io::Result<Usage> {
        let mut cpu = BTreeMap::<String, Duration>::new();
        for thread in fs::read_dir("/proc/self/task")? {
            let thread = thread?;
            let read = |file| fs::read_to_string(thread.path().join(file));
            let is_main = thread.file_name() == *std::process::id().to_string();
            // A thread may have ended since it was listed.
            if let (false, Ok(name), Ok(times)) = (is_main, read("comm"), read("schedstat")) {
                *cpu.entry(name.trim().into()).or_default() += Duration::from_nanos(first(&times)?);
            }
        }
        // The first leaves out what is queued, and the second what goes to tmpfs.
        let [by_calls, to_devices] =
            ["wchar:", "\nwrite_bytes:"].map(|it| field("/proc/self/io", it));
        Ok(Usage { cpu, bytes_written: by_calls?.max(to_devices?) })
    }

    pub(crate) fn since(mut self, earlier: &Usage) -> Usage {
        for (name, time) in &mut self.cpu {
            *time = time.saturating_sub(earlier.cpu.get(name).copied().unwrap_or_default());
        }
        Usage { bytes_written: self.bytes_written - earlier.bytes_written, ..self }
    }
}

/// The CPU time of the calling thread.
pub(crate) fn thread_cpu() -> Duration {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

pub(crate) fn peak_memory() -> io::Result<u64> {
    Ok(field("/proc/self/status", "VmHWM:")? << 10)
}

/// The bytes that the files in a folder take.
pub(crate) fn space(dir: &Path) -> io::Result<u64> {
    let files = fs::read_dir(dir)?.filter_map(|file| file.ok()?.metadata().ok());
    Ok(files.map(|file| file.blocks() * 512).sum())
}

fn field(path: &str, name: &str) -> io::Result<u64> {
    first(fs::read_to_string(path)?.split_once(name).unwrap_or_default().1)
}

fn first(numbers: &str) -> io::Result<u64> {
    numbers.split_whitespace().next().unwrap_or_default().parse().map_err(io::Error::other)
}
