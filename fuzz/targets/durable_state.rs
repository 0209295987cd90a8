//! What nodes and witnesses keep inside their checksums.
#![no_main]

mod round_trip;

use twinsite_protocol::node::{DurableState, Record};
use twinsite_protocol::witness::GroupRecord;

libfuzzer_sys::fuzz_target!(|input: &[u8]| match input {
    [0, bytes @ ..] => round_trip::check::<Record>(bytes),
    [1, bytes @ ..] => round_trip::check::<GroupRecord>(bytes),
    [_, bytes @ ..] => round_trip::check::<DurableState>(bytes),
    [] => {}
});
