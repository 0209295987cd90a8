//! How nodes, gateways and witnesses keep in step with the manager.
//!
//! Each role calls its function once: [`node`], [`gateway`] or [`witness`]. That starts a thread
//! which dials the manager for as long as the returned handle lives, and calls the role back, one
//! call at a time. The callbacks may block, for example on a channel to the role's own thread.
//! A role that blocks for long looks silent, as it should.

mod compass;
mod contact;
mod directory;
mod diverged;
mod exchange;
mod removals;
mod roles;
mod tracker;
mod vitals;
pub mod wire;

pub use contact::Contact;
pub use directory::{Directory, Listing};
pub use diverged::{Delivery, DivergedStatus, Errand, Excerpt, Parcel, ParcelStatus, Porter};
pub use exchange::SyncThread;
pub use removals::{KnownRemovals, Removal, Removals};
pub use roles::{NodeStatus, WitnessSync, gateway, node, witness};
pub use tracker::Update;
pub use vitals::{Chart, Reach, Requests, Vitals};
pub use wire::{DiskUse, NodeOrder, WitnessOrder};
