//! One authority for all of a test binary.

use std::sync::LazyLock;

use twinsite_identity::{Authority, Credential, Identity, Role, Terms};
use twinsite_protocol::types::ids::{Peer, Site};

static AUTHORITY: LazyLock<Authority> = LazyLock::new(|| Authority::generate().unwrap());

pub(crate) fn credential_as(role: Role) -> Credential {
    AUTHORITY.issue(&Identity::new("somebody", role).unwrap(), &Terms::default()).unwrap()
}

/// In site a.
pub(crate) fn credential(peer: Peer) -> Credential {
    credential_as(match peer {
        Peer::Node(id) => Role::Node(Site::A, id),
        Peer::Gateway(id) => Role::Gateway(Site::A, id),
        Peer::Witness(id) => Role::Witness(id),
    })
}
