//! Recovery from a forged journal. The harness is shared with the storage crate's tests.
#![no_main]

#[path = "../../crates/io/storage/tests/storage/forgery/journal.rs"]
mod journal;

libfuzzer_sys::fuzz_target!(|input: &[u8]| drop(journal::recover_from(input)));
