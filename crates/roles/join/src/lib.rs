//! `twinsite init`, `twinsite token` and `twinsite join`.
//!
//! They write the same settings and credentials that an operator could write by hand, and start the
//! package's units. See `docs/deploying.md`.

pub mod init;
pub mod join;
mod machine;
