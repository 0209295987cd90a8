//! Reads the file of `volume import`.
//!
//! Text is passed over only if it is too little to be a volume's row. Everything else becomes a row
//! or an error, so an import never succeeds with a part of its file.

#[cfg(test)]
mod tests;

use std::collections::HashMap;

use anyhow::{Context, bail, ensure};
use clap::ValueEnum;
use csv::StringRecord;
use twinsite_api::Name;
use twinsite_api::admin::ImportRow;
use twinsite_protocol::types::ids::Site;

use crate::volume::AccessArg;

const COLUMNS: [&str; 4] = ["group", "volume", "size_bytes", "prefer_site"];
const SEPARATORS: [u8; 4] = *b",;\t|";

/// Parses the CSV file. The required columns may come in any order, and other columns are ignored,
/// except one for the access. A row that has nothing there gets `access`.
pub(crate) fn read_rows(file: &[u8], access: AccessArg) -> anyhow::Result<Vec<ImportRow>> {
    let (text, ..) = encoding_rs::UTF_8.decode(file);
    let sheets = SEPARATORS.iter().map(|separator| Sheet::split(&text, *separator));
    let sheets = sheets.collect::<csv::Result<Vec<_>>>()?;
    let sheet = sheets.iter().min_by_key(|sheet| sheet.missing_columns().len());
    sheet.expect("there is a sheet for each separator").rows(access)
}

/// The file's cells, if `separator` is what separates them.
struct Sheet<'a> {
    text: &'a str,
    separator: char,
    /// The records that are not empty.
    records: Vec<StringRecord>,
    /// The index of the first record among those that name the most columns.
    header: usize,
}

impl Sheet<'_> {
    fn split(text: &str, separator: u8) -> csv::Result<Sheet<'_>> {
        let mut builder = csv::ReaderBuilder::new();
        builder.delimiter(separator).has_headers(false).flexible(true);
        let mut records: Vec<_> =
            builder.from_reader(text.as_bytes()).records().collect::<Result<_, _>>()?;
        records.retain(|record| filled_cells(record) > 0);
        let header = (0..records.len()).min_by_key(|at| missing_columns(&records[*at]).len());
        Ok(Sheet { text, separator: separator.into(), records, header: header.unwrap_or(0) })
    }

    fn missing_columns(&self) -> Vec<&'static str> {
        self.records.get(self.header).map_or(COLUMNS.to_vec(), missing_columns)
    }

    fn rows(&self, access: AccessArg) -> anyhow::Result<Vec<ImportRow>> {
        for record in &self.records {
            self.require_no_hidden_row(record).with_context(|| self.line_of(record))?;
        }
        if let Some(column) = self.missing_columns().first() {
            bail!("there is no column {column}; begin with the line {}", COLUMNS.join(","));
        }
        let (titles, header) = (&self.records[..self.header], &self.records[self.header]);
        let columns = Columns::of(header).with_context(|| self.line_of(header))?;
        if let Some(row) = titles.iter().find(|title| columns.may_be_a_row(title)) {
            let (row, header) = (self.line_of(row), self.line_of(header));
            bail!("{row} is above the header, which is in {header}; move it below, or delete it");
        }
        let records = &self.records[self.header + 1..];
        ensure!(!records.is_empty(), "it lists no volumes");
        let mut spellings = HashMap::new();
        let mut parse = |record| {
            let row = columns.parse(record, access)?;
            let group = &row.group;
            let plain = group.as_str().trim_end_matches('.').to_lowercase();
            let first = spellings.entry(plain).or_insert_with(|| group.clone());
            ensure!(
                first == group,
                "{group} and {first} would be two groups, which fail over apart; spell them alike"
            );
            Ok(row)
        };
        records.iter().map(|it| parse(it).with_context(|| self.line_of(it))).collect()
    }

    /// A stray quote makes one cell of all that follows it, up to the next quote. The result may
    /// even be valid CSV, so a stricter parser would not do.
    fn require_no_hidden_row(&self, record: &StringRecord) -> anyhow::Result<()> {
        let may_hide_a_row = |cell: &str| {
            cell.contains(['\r', '\n']) && cell.split(self.separator).count() >= COLUMNS.len()
        };
        ensure!(
            !record.iter().any(may_hide_a_row),
            "a quote (\") is not closed on this line, and may hide the rows after it; remove the \
             quote, or put its cell on one line"
        );
        Ok(())
    }

    /// The parser's own count is of the lines before the line breaks that precede a record.
    fn line_of(&self, record: &StringRecord) -> String {
        let offset = record.position().map_or(0, |position| position.byte() as usize);
        let rest = self.text[offset..].trim_start_matches(['\r', '\n']);
        let before = self.text[..self.text.len() - rest.len()].replace("\r\n", "\n");
        format!("line {}", before.split(['\r', '\n']).count())
    }
}

/// Where each column is in a record.
struct Columns {
    required: [usize; COLUMNS.len()],
    access: Option<usize>,
    count: usize,
}

impl Columns {
    fn of(header: &StringRecord) -> anyhow::Result<Columns> {
        let find = |column| {
            let mut found = (0..header.len()).filter(|at| is_title_of(&header[*at], column));
            let first = found.next();
            ensure!(found.next().is_none(), "two columns are called {column}; delete one");
            Ok(first)
        };
        let mut required = [0; COLUMNS.len()];
        for (index, column) in required.iter_mut().zip(COLUMNS) {
            *index = find(column)?.expect("a header has every required column");
        }
        Ok(Columns { required, access: find("access")?, count: header.len() })
    }

    /// A title has few cells, and at most one that would do for its column.
    fn may_be_a_row(&self, record: &StringRecord) -> bool {
        let [group, volume, size, site] =
            self.required.map(|at| record.get(at).unwrap_or("").trim());
        let fits = [
            group.parse::<Name>().is_ok(),
            volume.parse::<Name>().is_ok(),
            size.parse::<u64>().is_ok(),
            site.to_lowercase().parse::<Site>().is_ok(),
        ];
        filled_cells(record) >= COLUMNS.len() || fits.into_iter().filter(|it| *it).count() > 1
    }

    fn parse(&self, record: &StringRecord, access: AccessArg) -> anyhow::Result<ImportRow> {
        let (cells, count) = (record.len(), self.count);
        ensure!(cells == count, "it has {cells} cell(s), but the header has {count}");
        let [group, volume, size, site] = self.required.map(|index| record[index].trim());
        for (column, cell) in COLUMNS.into_iter().zip([group, volume, size, site]) {
            ensure!(!cell.is_empty(), "its cell in column {column} is empty");
        }
        let access = match self.access.map_or("", |index| record[index].trim()) {
            "" => access,
            cell => AccessArg::from_str(cell, true).ok().with_context(|| {
                format!("{cell:?} is not an access; write auto, shared or exclusive")
            })?,
        };
        Ok(ImportRow {
            group: group.parse()?,
            volume: volume.parse()?,
            size_bytes: size.parse().ok().with_context(|| {
                format!("{size:?} is not a number of bytes; write all its digits, and nothing else")
            })?,
            prefer_site: (site.to_lowercase().parse())
                .with_context(|| format!("{site:?} is not a site"))?,
            access: access.into(),
        })
    }
}

fn filled_cells(record: &StringRecord) -> usize {
    record.iter().filter(|cell| !cell.trim().is_empty()).count()
}

fn is_title_of(cell: &str, column: &str) -> bool {
    cell.trim().replace([' ', '-'], "_").eq_ignore_ascii_case(column)
}

fn missing_columns(record: &StringRecord) -> Vec<&'static str> {
    let is_missing = |column: &&str| !record.iter().any(|cell| is_title_of(cell, column));
    COLUMNS.into_iter().filter(is_missing).collect()
}
