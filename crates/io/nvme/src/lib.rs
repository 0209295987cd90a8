//! Both ends of NVMe over TCP, as state machines. Their driver owns the sockets, and gives them bytes,
//! the time and random seeds. A time is a `Duration` since any fixed instant.
//!
//! - [`target`] is the server. It answers the Fabrics and admin commands itself, and turns I/O commands
//!   into typed requests. It knows nothing of what it serves.
//! - [`initiator`] is a client, for tests and benchmarks.
//! - [`pdu`] has the framing that both use, [`command`] the entries of the queues, [`pages`] and
//!   [`reservation`] the data that commands carry, and [`auth`] the proof of a host's secret.
//!
//! The layouts follow what Linux's driver and nvme-cli send and expect.

pub mod auth;
pub mod command;
pub mod initiator;
mod nqn;
pub mod pages;
pub mod pdu;
pub mod reservation;
mod status;
pub mod target;

pub use nqn::{BadNqn, Nqn};
pub use status::Status;

/// The size of a logical block, in bytes.
pub const BLOCK: u64 = 512;

/// The most bytes of data in one command.
pub const TRANSFER_MAX: usize = 128 << 10;

/// The most bytes that one command deallocates. They must be contiguous, so that a driver can do all of it or none.
pub const DEALLOCATION_MAX: u64 = 64 << 30;

/// Declares structures that are sent just as they lie in memory. The size of each is checked, and so
/// is the offset of each field that states one.
macro_rules! layouts {
    ($($(#[$about:meta])* $seen:vis struct $name:ident: $size:literal {
        $($(#[$note:meta])* $shown:vis $field:ident $(@ $offset:literal)?: $kind:ty,)*
    })*) => {$(
        $(#[$about])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        #[derive(zerocopy_derive::FromBytes, zerocopy_derive::IntoBytes, zerocopy_derive::Immutable)]
        #[derive(zerocopy_derive::KnownLayout, zerocopy_derive::Unaligned)]
        #[repr(C)]
        $seen struct $name {
            $($(#[$note])* $shown $field: $kind,)*
        }

        impl Default for $name {
            fn default() -> Self {
                zerocopy::FromZeros::new_zeroed()
            }
        }

        const _: () = {
            assert!(size_of::<$name>() == $size);
            $($(assert!(std::mem::offset_of!($name, $field) == $offset);)?)*
        };
    )*};
}
use layouts;
