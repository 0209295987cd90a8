//! What the driver lets one controller see.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use crate::Nqn;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct View {
    /// By their ids, which lie in `1..=LAST_NAMESPACE`.
    pub namespaces: BTreeMap<u32, Namespace>,
    /// All the namespaces are one ANA group.
    pub access: Access,
    /// Whether a namespace may have grown unknown to the driver, which is then [asked](super::Event::SizeNeeded).
    pub sizes_may_lag: bool,
    /// Only the discovery subsystem has any.
    pub portals: Vec<Portal>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Namespace {
    /// In bytes. A last block that is not whole is left out.
    pub size: u64,
    /// A host joins the paths of a namespace by this, so it must be unique, and not zero.
    pub guid: [u8; 16],
    pub is_read_only: bool,
}

/// How good a path the controller is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Access {
    #[default]
    Optimized = 1,
    NonOptimized = 2,
    /// New I/O commands fail without reaching the driver.
    Inaccessible = 3,
}

/// Where a host can connect to a subsystem.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Portal {
    pub subsystem: Nqn,
    pub address: SocketAddr,
    /// It tells this address from the subsystem's others.
    pub id: u16,
}
