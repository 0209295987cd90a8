//! The keys and ciphers of encryption at rest. `docs/security.md` says what they protect.
//!
//! | For | Algorithm | From |
//! |---|---|---|
//! | Blocks, which have no room for a tag | AES-256-XTS | AWS-LC |
//! | Everything else | AES-256-GCM, with a key that is used once | AWS-LC |
//! | Deriving keys | HKDF-Expand with SHA-256 | ring |
//!
//! Only [`Key::random`] asks the system for anything, so the simulator can run all the rest.

mod key;
mod master;
mod xts;

pub use self::key::{Entropy, Key, KeyId, OneTimeKey, TAG_LEN};
pub use self::master::{BadKeyText, Envelope, Locked, MasterKeys};
pub use self::xts::{BlockKey, Xts};
