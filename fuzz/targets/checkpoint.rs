//! Recovery from a forged checkpoint. The harness is shared with the storage crate's tests.
#![no_main]

#[path = "../../crates/io/storage/tests/storage/forgery/checkpoint.rs"]
mod checkpoint;

libfuzzer_sys::fuzz_target!(|input: &[u8]| drop(checkpoint::recover_from(input)));
