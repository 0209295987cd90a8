//! The storage crate, from the outside.

mod bad_memory;
mod crashes;
mod dirty_maps;
mod encryption;
mod engine;
mod file_faults;
mod file_scrub;
mod folder;
mod forgery;
mod journal;
mod kept;
mod lone_copy;
mod model;
mod parts;
mod read_faults;
mod rig;
mod store;
mod upgrade;
