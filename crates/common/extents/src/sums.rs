//! The binary file that says which extents there are, with a checksum of each one's data.
//!
//! A header with the number of durable records is followed by the records, which have one size. The
//! header is written once they are durable. So whatever lies beyond that number was torn by a crash,
//! and a record within it that is missing or wrong has been damaged. Only the list can show that the
//! whole file has been rolled back.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::Path;

use twinsite_protocol::types::extent::Extent;
use twox_hash::XxHash3_64;

use crate::list::{self, Entry, Kind};
use crate::{Place, image, sync_folder};

/// The header has a block to itself, so that no write of records can tear it.
const RECORDS_START: u64 = 4096;
const RECORD_LEN: usize = 40;

/// The header is there twice, in different sectors, because it may be read while it is written.
const HEADER_OFFSETS: [u64; 2] = [0, 512];

#[derive(Clone, Copy)]
pub(crate) struct Record {
    pub entry: Entry,
    /// The [`checksum`] of the entry's data, which is empty unless its kind is [`Kind::Data`].
    pub sum: u64,
}

pub(crate) fn checksum(data: &[u8]) -> u64 {
    XxHash3_64::oneshot(data)
}

/// Creates the file with no records, atomically and durably.
pub(crate) fn create(place: &Place) -> io::Result<()> {
    let draft = place.sums().with_added_extension("draft");
    write_header(&image::open(&draft)?, 0)?;
    fs::rename(draft, place.sums())?;
    sync_folder(&place.folder)
}

/// Makes `records` durable after the first `count`.
pub(crate) fn append(place: &Place, count: u64, records: &[Record]) -> io::Result<()> {
    let file = File::options().write(true).open(place.sums())?;
    let bytes: Vec<_> = (count..).zip(records).map(|(index, it)| it.encode(index)).collect();
    file.write_all_at(bytes.as_flattened().as_flattened(), offset_of(count))?;
    file.sync_data()?;
    write_header(&file, count + records.len() as u64)
}

/// The records from the one numbered `from` on, each with the number of the next.
pub(crate) fn read(
    place: &Place,
    list: &Path,
    from: u64,
) -> io::Result<impl Iterator<Item = io::Result<(Record, u64)>> + use<>> {
    // The list is written after the header and read before it, so it is never the longer one.
    let listed = if from == 0 { list::count(list) } else { 0 };
    let mut file = File::open(place.sums())?;
    let [first, second] = HEADER_OFFSETS.map(|offset| read_header(&file, offset));
    let count = first?.or(second?).ok_or_else(|| damaged("its header"))?;
    if count < listed {
        return Err(damaged(&format!("its header, which counts {count} of {listed} extents")));
    }
    file.seek(SeekFrom::Start(offset_of(from.min(count))))?;
    let mut reader = BufReader::new(file);
    Ok((from..count).map(move |index| {
        let mut words = [[0; 8]; RECORD_LEN / 8];
        let record = match reader.read_exact(words.as_flattened_mut()) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => None,
            read => read.map(|()| Record::decode(words, index))?,
        };
        Ok((record.ok_or_else(|| damaged(&format!("record {index} of {count}")))?, index + 1))
    }))
}

fn offset_of(index: u64) -> u64 {
    RECORDS_START + index * RECORD_LEN as u64
}

fn encode_header(count: u64) -> [[u8; 8]; 2] {
    [count, checksum(&count.to_le_bytes())].map(u64::to_le_bytes)
}

fn write_header(file: &File, count: u64) -> io::Result<()> {
    for offset in HEADER_OFFSETS {
        file.write_all_at(encode_header(count).as_flattened(), offset)?;
    }
    file.sync_data()
}

fn read_header(file: &File, offset: u64) -> io::Result<Option<u64>> {
    let mut words = [[0; 8]; 2];
    file.read_at(words.as_flattened_mut(), offset)?;
    let count = u64::from_le_bytes(words[0]);
    Ok((encode_header(count) == words).then_some(count))
}

fn damaged(part: &str) -> io::Error {
    io::Error::new(
        io::ErrorKind::InvalidData,
        format!("the file of checksums is damaged in {part}"),
    )
}

impl Record {
    /// The record's own checksum depends on its number, in case it is written to the wrong place.
    fn encode(&self, index: u64) -> [[u8; 8]; RECORD_LEN / 8] {
        let Entry { extent, kind } = self.entry;
        let mut words =
            [extent.offset, extent.len, kind as u64, self.sum, index].map(u64::to_le_bytes);
        words[4] = checksum(words.as_flattened()).to_le_bytes();
        words
    }

    fn decode(words: [[u8; 8]; RECORD_LEN / 8], index: u64) -> Option<Record> {
        let [offset, len, kind, sum, _] = words.map(u64::from_le_bytes);
        let kind = Kind::ALL.into_iter().find(|it| *it as u64 == kind)?;
        let record = Record { entry: Entry { extent: Extent { offset, len }, kind }, sum };
        (record.encode(index) == words && record.entry.is_sane()).then_some(record)
    }
}
