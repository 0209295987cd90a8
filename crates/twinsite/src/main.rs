//! The one binary: every role, the lab, the benchmark and the administration commands.

fn main() {}
