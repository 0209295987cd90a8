//! Who is who.
//!
//! A cluster has one [`Authority`]. It gives each process, operator and host a [`Credential`]: a
//! key, a certificate that states an [`Identity`], and the authority's own certificate. TLS proves
//! that the other end holds such a credential, and [`Identity::of_peer`] says whose. Addresses
//! prove nothing, so processes can move without new certificates.

mod authority;
pub mod command;
mod credential;
mod error;
mod group_key;
mod group_patterns;
mod identity;
pub mod joining;
pub mod names;
mod renewal;
mod revoked;
mod rotation;
pub mod secret;
mod signature;
mod tls;
mod trust;
mod verifier;

pub use authority::{Authority, Terms};
pub use credential::Credential;
pub use error::Error;
pub use group_key::group_id_of;
pub use group_patterns::GroupPatterns;
pub use identity::{Identity, Role};
pub use revoked::Revoked;
pub use tls::{Anonymous, server_name};
pub use trust::PeerCertificate;
