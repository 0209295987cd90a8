//! Writes answers for people or for scripts.

use std::io::{ErrorKind, Write};

use comfy_table::Table;
use serde::Serialize;
use twinsite_protocol::ids::Site;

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
        write_line(&if self.json { serde_json::to_string(answer)? } else { in_words(answer) })
    }

    /// Something to read before the answer. It stays out of the way of JSON.
    pub(crate) fn remark(self, text: &str) -> anyhow::Result<()> {
        if self.json { Ok(writeln!(std::io::stderr(), "{text}")?) } else { write_line(text) }
    }
}

fn write_line(text: &str) -> anyhow::Result<()> {
    match writeln!(std::io::stdout(), "{text}") {
        // The reader, such as `head`, has had enough.
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        result => Ok(result?),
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

pub(crate) fn count(number: u64, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

pub(crate) fn sites(sites: &[Site]) -> String {
    let names: Vec<_> = sites.iter().map(Site::to_string).collect();
    if names.is_empty() { "-".to_owned() } else { names.join(",") }
}
