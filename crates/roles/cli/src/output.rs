//! Prints results as text for people, or as JSON for scripts.

use std::io::{self, BufWriter, ErrorKind, Write};
use std::time::Duration;

use comfy_table::Table;
use serde::Serialize;
pub(crate) use twinsite_api::words::{count, some_of};
use twinsite_protocol::types::ids::Site;

const JSON_BUFFER: usize = 64 << 10;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Format {
    /// Print JSON.
    #[arg(long, global = true)]
    json: bool,
}

impl Format {
    pub(crate) fn is_json(self) -> bool {
        self.json
    }

    pub(crate) fn print<T: Serialize>(
        self,
        answer: &T,
        in_words: impl FnOnce(&T) -> String,
    ) -> anyhow::Result<()> {
        if !self.json {
            return write_line(&in_words(answer));
        }
        // The JSON may be megabytes long, so it is streamed.
        let mut out = BufWriter::with_capacity(JSON_BUFFER, io::stdout().lock());
        let written = serde_json::to_writer(&mut out, answer).map_err(io::Error::from);
        ignore_broken_pipe(written.and_then(|()| writeln!(out)).and_then(|()| out.flush()))
            .map(drop)
    }

    /// Prints a note before the result. With `--json` it goes to stderr, so that stdout stays valid
    /// JSON.
    pub(crate) fn remark(self, text: &str) -> anyhow::Result<()> {
        if self.json { Ok(writeln!(io::stderr(), "{text}")?) } else { write_line(text) }
    }
}

fn write_line(text: &str) -> anyhow::Result<()> {
    write_stdout(&format!("{text}\n")).map(drop)
}

/// Writes to stdout. Returns false if the reader, such as `head`, has closed the pipe.
pub(crate) fn write_stdout(text: &str) -> anyhow::Result<bool> {
    let mut out = io::stdout().lock();
    ignore_broken_pipe(out.write_all(text.as_bytes()).and_then(|()| out.flush()))
}

fn ignore_broken_pipe(written: io::Result<()>) -> anyhow::Result<bool> {
    match written {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(false),
        result => Ok(result.map(|()| true)?),
    }
}

pub(crate) fn table<const COLUMNS: usize>(
    header: [&str; COLUMNS],
    rows: impl IntoIterator<Item = [String; COLUMNS]>,
) -> String {
    let mut table = Table::new();
    table.load_preset(comfy_table::presets::NOTHING).set_header(header).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

/// Formats an estimated duration with at most two units, such as "1h 5m".
pub(crate) fn roughly(seconds: u64) -> String {
    let exact = humantime::format_duration(Duration::from_secs(seconds)).to_string();
    exact.split(' ').take(2).collect::<Vec<_>>().join(" ")
}

/// Formats a time from the manager, with how long ago it was by this machine's clock.
pub(crate) fn moment(rfc3339: &str) -> String {
    let Ok(time) = humantime::parse_rfc3339(rfc3339) else { return rfc3339.to_owned() };
    let age = time.elapsed().unwrap_or_default().as_secs();
    let full = humantime::format_rfc3339_seconds(time).to_string();
    let time_of_day = full.split_once('T').filter(|_| age < 24 * 3600).map(|(_, time)| time);
    format!("{} ({} ago)", time_of_day.unwrap_or(&full), roughly(age))
}

/// Formats a time from the manager that may lie ahead, to the second.
pub(crate) fn date(rfc3339: &str) -> String {
    let time = humantime::parse_rfc3339(rfc3339);
    time.map_or(rfc3339.to_owned(), |it| humantime::format_rfc3339_seconds(it).to_string())
}

pub(crate) fn milliseconds(seconds: f64) -> String {
    format!("{:.1} ms", seconds * 1e3)
}

pub(crate) fn sites(sites: &[Site]) -> String {
    let names: Vec<_> = sites.iter().map(Site::to_string).collect();
    if names.is_empty() { "-".to_owned() } else { names.join(",") }
}
