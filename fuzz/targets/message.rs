//! The body of a frame whose checksum is good.
#![no_main]

mod round_trip;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    round_trip::check::<twinsite_protocol::wire::message::Message>(bytes);
});
