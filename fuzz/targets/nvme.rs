//! Nothing that a caller sends makes the NVMe/TCP target panic, say something malformed, or fail another host.
#![no_main]
#![allow(dead_code, reason = "the crate's own tests use the rest")]

#[path = "../../crates/io/nvme/tests/target/hostile.rs"]
mod hostile;
#[path = "../../crates/io/nvme/tests/target/memory.rs"]
mod memory;
#[path = "../../crates/io/nvme/tests/target/pipe.rs"]
mod pipe;

libfuzzer_sys::fuzz_target!(|input: &[u8]| hostile::play(input));
