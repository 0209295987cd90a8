//! Phrases that the command line and the console share.

use std::collections::BTreeSet;

use bytesize::ByteSize;

use crate::admin::SpaceShortage;

/// Why a gateway refuses `VOLUME@SNAPSHOT` for good. `backup update` looks for these words.
pub const NOT_IN_SNAPSHOT: &str = "the volume is newer than the snapshot, or the snapshot has been \
    deleted or given up; see `twinsite snapshot list`";

/// Formats a number with a singular or plural noun, such as "3 groups".
pub fn count(number: u64, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// Joins the first three names in alphabetical order, and says how many others there are.
pub fn some_of<'a>(names: impl IntoIterator<Item = &'a str>) -> String {
    const SHOWN: usize = 3;
    let names = Vec::from_iter(BTreeSet::from_iter(names));
    match names.split_at_checked(SHOWN) {
        Some((shown, rest @ [_, ..])) => format!("{} and {} more", shown.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

/// Tells the operator how much space to free on a node, so that its resync can continue.
pub fn shortage(SpaceShortage { node, needed_bytes, free_bytes }: &SpaceShortage) -> String {
    // A node with no room at all must first make up its reserve.
    let more = if *free_bytes == 0 { "more than " } else { "" };
    format!(
        "{node} needs {} for staging and has {}, so free {more}{} there and it goes on by itself",
        size(*needed_bytes),
        size(*free_bytes),
        size(needed_bytes.saturating_sub(*free_bytes))
    )
}

pub fn size(bytes: u64) -> String {
    ByteSize(bytes).display().iec().to_string()
}
