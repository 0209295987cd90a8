//! Reads the file of `volume import`.

use anyhow::{Context, ensure};
use csv::StringRecord;
use twinsite_api::admin::ImportRow;

const COLUMNS: [&str; 4] = ["group", "volume", "size_bytes", "prefer_site"];

/// Parses the CSV file. The required columns may come in any order, and other columns are ignored.
pub(crate) fn read_rows(file: impl std::io::Read) -> anyhow::Result<Vec<ImportRow>> {
    let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(file);
    let header = reader.headers()?;
    let mut indexes = [0; COLUMNS.len()];
    for (index, column) in indexes.iter_mut().zip(COLUMNS) {
        *index = header.iter().position(|title| title == column).with_context(|| {
            format!("there is no column {column}; begin with the line {}", COLUMNS.join(","))
        })?;
    }
    let mut rows = Vec::new();
    for record in reader.records() {
        let record = record?;
        let line = record.position().map_or(0, csv::Position::line);
        rows.push(parse_row(&record, indexes).with_context(|| format!("line {line}"))?);
    }
    ensure!(!rows.is_empty(), "it lists no volumes");
    Ok(rows)
}

fn parse_row(record: &StringRecord, indexes: [usize; 4]) -> anyhow::Result<ImportRow> {
    let [group, volume, size, site] = indexes.map(|index| &record[index]);
    Ok(ImportRow {
        group: group.parse()?,
        volume: volume.parse()?,
        size_bytes: size
            .parse()
            .ok()
            .with_context(|| format!("{size:?} is not a number of bytes"))?,
        prefer_site: site.parse().with_context(|| format!("{site:?} is not a site"))?,
    })
}

#[cfg(test)]
mod tests {
    use twinsite_protocol::types::ids::Site;

    use super::*;

    #[test]
    fn a_spreadsheet_export_is_read() {
        let file =
            "\u{feff}volume,note,group,prefer_site,size_bytes\r\n\r\nv1,\"x, y\", db ,b,512\r\n";
        let row = ImportRow {
            group: "db".parse().unwrap(),
            volume: "v1".parse().unwrap(),
            size_bytes: 512,
            prefer_site: Site::B,
        };
        assert_eq!(read_rows(file.as_bytes()).unwrap(), [row]);
    }

    #[test]
    fn errors_say_where() {
        let header = COLUMNS.join(",");
        for (file, expected) in [
            (String::new(), "no column group"),
            ("db,v1,512,a\n".to_owned(), "no column group"),
            (format!("{header}\n"), "no volumes"),
            (format!("{header}\ndb,v1,512,a\ndb,v2,big,a\n"), "line 3: \"big\" is not a number"),
            (format!("{header}\ndb,v1,512,c\n"), "line 2: \"c\" is not a site"),
            (format!("{header}\ndb,v 1,512,a\n"), "line 2: \"v 1\" is not a valid name"),
            (format!("{header}\ndb,v1,512\n"), "line: 2"),
        ] {
            let error = format!("{:#}", read_rows(file.as_bytes()).unwrap_err());
            assert!(error.contains(expected), "{error}");
        }
    }
}
