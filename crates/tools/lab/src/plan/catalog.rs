//! What `--catalog etcd` adds: five members of etcd, and a manager in each data site.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use twinsite_link::Place;
use twinsite_protocol::types::ids::Site;

use super::{MANAGER_IP, Member, Plan, Role};

/// The host in the URLs of etcd's peers. It cannot be a loopback address, because etcd bypasses its
/// proxy for those.
pub(crate) const PEER_HOST: &str = "0.0.0.0";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Catalog {
    /// In the folder of the one manager, which is in the witness's site.
    #[default]
    Embedded,
    /// In five members of etcd, with a manager in each site.
    Etcd,
}

impl Catalog {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Catalog::Embedded => "embedded",
            Catalog::Etcd => "etcd",
        }
    }
}

impl Member {
    /// Where a member of etcd listens for the others.
    pub(crate) fn peer_address(&self) -> SocketAddr {
        (MANAGER_IP, self.address.port()).into()
    }

    pub(super) fn listener_for(&self, caller: &Member) -> SocketAddr {
        if caller.role == Role::Catalog { self.peer_address() } else { self.address }
    }
}

impl Plan {
    pub(super) fn add_etcd(&mut self) {
        self.add(Role::Catalog, 0, Some(Place::Witness), None);
        for site in Site::BOTH {
            self.add(Role::Catalog, 0, Some(site.into()), None);
            self.add(Role::Catalog, 1, Some(site.into()), None);
            self.add(Role::Manager, 0, Some(site.into()), None);
        }
    }

    pub(crate) fn managers(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.role == Role::Manager)
    }

    pub(crate) fn catalog(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.role == Role::Catalog)
    }

    /// Returns a member's peer URL. It is only a name that the proxy looks up, so etcd stores none
    /// of the lab's ports.
    pub(crate) fn peer_url(&self, member: &Member) -> String {
        let index = self.catalog().position(|it| it == member).expect("it is a member of etcd");
        format!("https://{PEER_HOST}:{}", index + 1)
    }
}
