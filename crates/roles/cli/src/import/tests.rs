use twinsite_protocol::types::fence::Access;
use twinsite_protocol::types::ids::Site;

use super::*;

const HEADER: &str = "group,volume,size_bytes,prefer_site";
const CLEAN: &str = "group,volume,size_bytes,prefer_site\ndb,v1,512,b\ndb,v2,1024,b\n";

fn read_rows(file: &[u8]) -> anyhow::Result<Vec<ImportRow>> {
    super::read_rows(file, AccessArg::Auto)
}

fn clean_rows() -> Vec<ImportRow> {
    let row = |(volume, size_bytes): (&str, u64)| ImportRow {
        group: "db".parse().unwrap(),
        volume: volume.parse().unwrap(),
        size_bytes,
        prefer_site: Site::B.into(),
        access: Access::Auto,
    };
    [("v1", 512), ("v2", 1024)].map(row).to_vec()
}

#[track_caller]
fn assert_refused(file: &str, expected: &str) {
    let error = format!("{:#}", read_rows(file.as_bytes()).unwrap_err());
    assert!(error.contains(expected), "{file:?} gave: {error}");
}

#[test]
fn a_spreadsheet_export_is_read() {
    let with_notes = "\u{feff}volume,note,group,prefer_site,size_bytes\r\n\r\n\
                      v1,\"x, y\r\nz\", db ,b,512\r\nv2,19\" rack,db,B,1024";
    for file in [
        with_notes.to_owned(),
        CLEAN.replace(',', ";"),
        CLEAN.replace(',', "\t"),
        CLEAN.replace('\n', "\r"),
        CLEAN.replace('\n', ",,\n"),
        CLEAN.replace('\n', "\n,,,\n"),
        CLEAN.replace(HEADER, "Group,VOLUME,Size Bytes,Prefer-Site"),
        format!("sep=;\r\n{}", CLEAN.replace(',', ";")),
        format!("Volumes for March,,,\n\n{CLEAN}"),
    ] {
        assert_eq!(read_rows(file.as_bytes()).unwrap(), clean_rows(), "{file:?}");
    }
    let utf16 = Vec::from_iter(with_notes.encode_utf16().flat_map(u16::to_le_bytes));
    assert_eq!(read_rows(&utf16).unwrap(), clean_rows());
}

#[test]
fn errors_say_where() {
    assert_refused("", "no column group");
    assert_refused("db,v1,512,a\n", "no column group");
    assert_refused("group;volume;size;prefer_site\n", "no column size_bytes");
    for row in ["db,v0,512,b", "db,v0,512,", ",v0,512,b", "db,v0", "db,,512,"] {
        assert_refused(&format!("{row}\n{CLEAN}"), "line 1 is above the header");
    }
    for (rest, expected) in [
        ("\n", "no volumes"),
        ("\ndb,v1,512,a\nDB,v2,512,a\n", "line 3: DB and db would be two groups"),
        (",Volume\ndb,v1,512,a,v2\n", "line 1: two columns are called volume"),
        ("\ndb,v1,512,a\ndb,v2,big,a\n", "line 3: \"big\" is not a number"),
        ("\r\n\r\ndb,v1,512,a\r\ndb,v2,1.07E+09,a\r\n", "line 4: \"1.07E+09\" is not a number"),
        ("\ndb,v1,512,c\n", "line 2: \"c\" is not a site"),
        ("\ndb,v 1,512,a\n", "line 2: \"v 1\" is not a valid name"),
        ("\ndb,v1,512\n", "line 2: it has 3 cell(s)"),
        ("\ndb,v1,512,000,a\n", "line 2: it has 5 cell(s)"),
        ("\n,v1,512,a\n", "line 2: its cell in column group is empty"),
        (",access\ndb,v1,512,a,rw\n", "line 2: \"rw\" is not an access"),
        (",note\ndb,v1,512,a,\"old\ndb,v2,512,a,new\n", "line 2: a quote"),
    ] {
        assert_refused(&format!("{HEADER}{rest}"), expected);
    }
}

#[test]
fn stray_quotes_never_hide_a_row() {
    for note in 0..=COLUMNS.len() {
        let with_note = CLEAN.lines().map(|line| {
            let mut cells = Vec::from_iter(line.split(','));
            cells.insert(note, "x");
            cells.join(",") + "\n"
        });
        let file = String::from_iter(with_note);
        for first in 0..file.len() {
            for second in (first..file.len()).map(Some).chain([None]) {
                let mut file = file.clone();
                second.into_iter().chain([first]).for_each(|at| file.insert(at, '"'));
                if let Ok(rows) = read_rows(file.as_bytes()) {
                    assert_eq!(rows, clean_rows(), "{file:?}");
                }
            }
        }
    }
}

#[test]
fn a_row_s_access_outranks_the_flag() {
    let file = format!("{HEADER},Access\ndb,v1,512,a, Shared\ndb,v2,512,a,\ndb,v3,512,a,auto\n");
    let rows = super::read_rows(file.as_bytes(), AccessArg::Exclusive).unwrap();
    let found = Vec::from_iter(rows.iter().map(|row| row.access));
    assert_eq!(found, [Access::Shared, Access::Exclusive, Access::Auto]);
}
