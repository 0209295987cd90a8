//! One process of a lab, and whom it talks to.

use std::net::{Ipv4Addr, SocketAddr};

use serde::Serialize;
use twinsite_link::{End, Place};
use twinsite_protocol::types::ids::Peer;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Role {
    Link,
    Catalog,
    Manager,
    Witness,
    Node,
    Gateway,
}

impl Role {
    /// Also the subcommand that plays the role.
    pub(crate) fn name(self) -> &'static str {
        match self {
            Role::Link => "link",
            Role::Catalog => "catalog",
            Role::Manager => "manager",
            Role::Witness => "witness",
            Role::Node => "node",
            Role::Gateway => "gateway",
        }
    }
}

/// It may be running or not.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Member {
    pub(crate) name: String,
    pub(crate) role: Role,
    /// The link is in no site.
    pub(crate) place: Option<Place>,
    /// Its name in the protocol, if it takes part.
    pub(crate) peer: Option<Peer>,
    pub(crate) address: SocketAddr,
}

/// A manager's TLS listener has this address, so that its plain one can have the same port.
pub(super) const MANAGER_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

/// Likewise for every process's metrics.
const METRICS_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 9);

impl Member {
    pub(crate) fn metrics(&self) -> Option<SocketAddr> {
        let has_any = self.peer.is_some() || self.role == Role::Manager;
        has_any.then(|| (METRICS_IP, self.address.port()).into())
    }

    /// Where a manager serves plain HTTP.
    pub(crate) fn local_api(&self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.address.port()).into()
    }

    pub(super) fn dials(&self, other: &Member) -> bool {
        use Role::*;
        match self.role {
            Node => matches!(other.role, Node | Witness | Manager) && self != other,
            Gateway => matches!(other.role, Node | Manager),
            Witness => other.role == Manager,
            Manager => matches!(other.role, Node | Catalog),
            Catalog => other.role == Catalog && self != other,
            Link => false,
        }
    }

    /// Inside a data site traffic is direct. Inside the witness's site speed is of no account, so
    /// it passes through the link, with no delay, where it can be cut. So does a manager's and etcd's.
    pub(super) fn is_direct_to(&self, other: &Member) -> bool {
        let carries_data = |member: &Member| matches!(member.role, Role::Node | Role::Gateway);
        self.place == other.place && carries_data(self) && carries_data(other)
    }

    pub(super) fn end(&self, number: u16) -> End {
        End {
            number,
            name: self.name.clone(),
            place: self.place.expect("the link is no end of a route"),
        }
    }
}

pub(crate) fn names<'a>(members: impl IntoIterator<Item = &'a Member>) -> String {
    members.into_iter().map(|member| member.name.as_str()).collect::<Vec<_>>().join(", ")
}
