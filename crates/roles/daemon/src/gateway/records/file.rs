//! The file of records: a header and then one record a line, as JSON. A later line replaces an earlier.
//!
//! Nothing is synced, because no process outlives a loss of power.

use std::fs::{self, File};
use std::io::{self, BufWriter, ErrorKind, Write};
use std::path::Path;

use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use twinsite_nbd::Process;
use twinsite_protocol::types::fence::ProcessRecord;

use super::{Guests, Key};

const FORMAT: u32 = 1;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Header {
    format: u32,
    pub(super) boot: String,
    /// When the records began, by [`Process::clock`].
    pub(super) since: u64,
    pub(super) past: Past,
    /// Whether the gateway's own folder was empty too, and the manager has yet to say if it has run before.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) awaits_manager: bool,
    /// A release that does not know them drops them, and its guests go on with their records.
    #[serde(default, skip_serializing_if = "Guests::is_empty")]
    pub(super) guests: Guests,
}

/// What the gateway had done in this boot before the records began.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Past {
    Nothing,
    /// It had kept other records, or may have run as release 0.3, which kept none.
    #[serde(alias = "without-grants")]
    Lost,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Line {
    pub(super) pid: i32,
    pub(super) started: u64,
    pub(super) export: String,
    pub(super) record: ProcessRecord,
}

impl Header {
    pub(super) fn new(boot: &str, past: Past, awaits_manager: bool) -> Header {
        Header {
            format: FORMAT,
            boot: boot.into(),
            since: Process::clock(),
            past,
            awaits_manager,
            guests: Guests::default(),
        }
    }
}

impl Line {
    pub(super) fn new((Process { pid, started }, export): Key, record: ProcessRecord) -> Line {
        Line { pid, started, export, record }
    }
}

/// Returns nothing if the file is missing or damaged.
pub(super) fn read(path: &Path) -> io::Result<Option<(Header, Vec<Line>)>> {
    #[derive(Deserialize)]
    struct Version {
        format: u32,
    }

    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    // No client has been served on the strength of an unfinished line.
    let mut lines = bytes.split_inclusive(|&byte| byte == b'\n').filter(|it| it.ends_with(b"\n"));
    let header = lines.next().unwrap_or_default();
    if let Ok(Version { format }) = serde_json::from_slice(header)
        && format != FORMAT
    {
        return Err(io::Error::other(format!(
            "it has format {format}, and this release knows only {FORMAT}"
        )));
    }
    let lines = lines.map(|line| serde_json::from_slice(line).ok()).collect();
    Ok(serde_json::from_slice(header).ok().zip(lines))
}

/// Fails if the file has been removed.
pub(super) fn append(path: &Path, line: &Line) -> io::Result<()> {
    write_line(File::options().append(true).open(path)?, line)
}

pub(super) fn replace(
    path: &Path,
    header: &Header,
    lines: impl IntoIterator<Item = Line>,
) -> io::Result<()> {
    let folder = path.parent().expect("a socket's path is absolute");
    let mut draft = BufWriter::new(NamedTempFile::new_in(folder)?);
    write_line(&mut draft, header)?;
    lines.into_iter().try_for_each(|line| write_line(&mut draft, &line))?;
    draft.into_inner()?.persist(path)?;
    Ok(())
}

fn write_line(mut file: impl Write, value: &impl Serialize) -> io::Result<()> {
    file.write_all((serde_json::to_string(value)? + "\n").as_bytes())
}
