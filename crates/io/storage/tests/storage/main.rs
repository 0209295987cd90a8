//! The storage crate, from the outside.

mod crashes;
mod engine;
mod file_faults;
mod folder;
mod forgery;
mod journal;
mod model;
mod read_faults;
mod rig;
mod store;
