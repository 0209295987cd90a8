//! Pins the formats of stored records and messages, and converts what the last release stored.
//!
//! The compact encoding writes fields by position and variants by number, so a type's **schema** decides its
//! bytes. `schemas/current` has the schema of every type that is stored or sent, and `schemas/0.3`
//! those of that release, which never change.
//!
//! - Tests call [`pin_stored`], [`pin_json`] and [`pin_message`], which fail when a format changes.
//! - An [`Upgrade`] reads a release's bytes by that release's schema. So whoever changes a stored
//!   type lists a [`Conversion`] for that type alone, and for none of those that contain it.
//! - [`InForce`] is what a running process knows of the version that it may use.

mod in_force;
mod pin;
mod schema;
#[cfg(test)]
mod tests;
mod trace;
mod upgrade;

pub use in_force::{InForce, MARK_PREFIX, Outdated};
pub use pin::{pin_json, pin_message, pin_stored};
pub use upgrade::{Conversion, Released, Upgrade};

/// The schemas of 0.3 that an [`Upgrade`] starts from.
pub mod v0_3 {
    use crate::Released;

    macro_rules! released {
        ($name:literal) => {
            Released { name: $name, text: include_str!(concat!("../schemas/0.3/", $name, ".json")) }
        };
    }

    pub const NODE_CHECKPOINT: Released = released!("node-checkpoint");
    pub const NODE_STATE: Released = released!("node-state");
    pub const NODE_RECORD: Released = released!("node-record");
    pub const DIVERGED_KEY: Released = released!("diverged-key");
    pub const REMOVED_NODES: Released = released!("removed-nodes");
    pub const WITNESS_RECORD: Released = released!("witness-record");
    pub const GATEWAY_DIRECTORY: Released = released!("gateway-directory");
    pub const GATEWAY_CUTS: Released = released!("gateway-cuts");
}
