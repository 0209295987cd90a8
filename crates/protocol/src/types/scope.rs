//! What a gateway may reach. The nodes enforce it (`node/shared/passes.rs`).
//!
//! A gateway shows a [`Pass`] for each volume, which the manager has sealed with the group's key. So a node needs
//! no list of attachments, and judges rightly with an old disk and with no manager. A pass ends with the
//! attachments that it names, which the shard's log knows. An admin gives some gateways a wider [`Scope`].

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::types::fence::{AttachmentEpoch, Detachment, NameHash, Revocations};
use crate::types::ids::{GatewayId, GroupKey, ShardIndex, VolumeId};
use crate::types::validate::{
    FENCE_ITEMS_MAX, HOST_NAME_MAX, Validate, Validity, at_most, counters,
};
use crate::util::codec;

/// The most gateways and patterns of hosts that are listed in all. Every process shows the list in each call to the manager.
pub const SCOPE_ITEMS_MAX: usize = 4096;

/// What a gateway reaches beside the volumes that are attached to its own name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Scope {
    /// Those of the hosts with these names. A name that ends in `*` stands for all that begin so.
    Hosts(BTreeSet<String>),
    Everything,
}

impl Scope {
    pub const OWN: &Scope = &Scope::Hosts(BTreeSet::new());

    pub fn serves(&self, host: &str) -> bool {
        let matches =
            |it: &String| it.strip_suffix('*').map_or(it == host, |it| host.starts_with(it));
        match self {
            Scope::Hosts(patterns) => patterns.iter().any(matches),
            Scope::Everything => true,
        }
    }

    fn patterns(&self) -> impl Iterator<Item = &String> {
        if let Scope::Hosts(all) = self { Some(all) } else { None }.into_iter().flatten()
    }
}

impl std::fmt::Display for Scope {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match (self, Vec::from_iter(self.patterns().map(String::as_str)).join(", ")) {
            (Scope::Everything, _) => f.write_str("every volume"),
            (_, hosts) if hosts.is_empty() => f.write_str("its own volumes"),
            (_, hosts) => write!(f, "its own volumes, and those of {hosts}"),
        }
    }
}

/// Which gateways the nodes hold to their scopes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Enforcement {
    /// None, as until the gateways have been given their passes.
    #[default]
    Off,
    /// Those that are listed, as in a lab.
    Listed,
    All,
}

/// Each part comes with a revision, and the higher one holds. So lists are merged, and an old one takes nothing back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scopes {
    pub enforcement: (u64, Enforcement),
    pub gateways: BTreeMap<GatewayId, (u64, Scope)>,
}

impl Scopes {
    pub fn is_empty(&self) -> bool {
        *self == Scopes::default()
    }

    /// That to which the nodes hold a gateway.
    pub fn enforced(&self, gateway: GatewayId) -> &Scope {
        self.under(self.enforcement.1, gateway)
    }

    pub fn under(&self, enforcement: Enforcement, gateway: GatewayId) -> &Scope {
        let listed = || self.gateways.get(&gateway.process()).map(|it| &it.1);
        match enforcement {
            Enforcement::Off => &Scope::Everything,
            Enforcement::Listed => listed().unwrap_or(&Scope::Everything),
            Enforcement::All => listed().unwrap_or(Scope::OWN),
        }
    }

    pub fn merge(&mut self, other: &Scopes) {
        self.enforcement = self.enforcement.max(other.enforcement);
        for (gateway, theirs) in &other.gateways {
            if self.gateways.get(gateway) < Some(theirs) {
                self.gateways.insert(*gateway, theirs.clone());
            }
        }
    }

    /// Whether merging `other` would change nothing.
    pub fn includes(&self, other: &Scopes) -> bool {
        self.enforcement >= other.enforcement
            && other.gateways.iter().all(|(id, theirs)| self.gateways.get(id) >= Some(theirs))
    }
}

impl Validate for Scopes {
    fn validate(&self) -> Validity {
        let patterns = || self.gateways.values().flat_map(|it| it.1.patterns());
        at_most(self.gateways.len() + patterns().count(), SCOPE_ITEMS_MAX)?;
        patterns().try_for_each(|it| at_most(it.len(), HOST_NAME_MAX))?;
        counters([self.gateways.values().map(|it| it.0).fold(self.enforcement.0, Ord::max)])
    }
}

/// An attachment by which a gateway reaches a volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warrant {
    pub name: String,
    /// Whether the name is the gateway's own, and not that of a host which it serves.
    pub is_own: bool,
    pub epoch: AttachmentEpoch,
    /// The last detachment of that name before it.
    pub follows: Detachment,
}

impl Warrant {
    pub(crate) fn has_ended(&self, revoked: &Revocations) -> bool {
        self.follows < revoked.last_detachment(NameHash::of(&self.name))
            || revoked.contains(revoked.renewed(self.epoch))
    }
}

/// The manager's word that a volume is attached to one gateway, or to hosts that it serves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    pub shard: ShardIndex,
    pub volume: VolumeId,
    pub warrants: Vec<Warrant>,
    seal: [u8; 32],
}

impl Pass {
    pub fn new(
        key: GroupKey,
        gateway: GatewayId,
        (shard, volume): (ShardIndex, VolumeId),
        warrants: Vec<Warrant>,
    ) -> Pass {
        let unsealed = Pass { shard, volume, warrants, seal: [0; _] };
        Pass { seal: unsealed.seal_for(key, gateway).into(), ..unsealed }
    }

    /// Whether it has been sealed for this gateway by somebody who has the group's key, which no gateway has.
    pub fn is_genuine(&self, key: GroupKey, gateway: GatewayId) -> bool {
        // This comparison takes the same time wherever the two differ.
        self.seal_for(key, gateway) == self.seal
    }

    /// Gateways store passes, so what is sealed must not change.
    fn seal_for(&self, key: GroupKey, gateway: GatewayId) -> blake3::Hash {
        let statement =
            codec::to_vec(&(gateway.process(), self.shard, self.volume, &self.warrants));
        blake3::keyed_hash(&blake3::derive_key("twinsite: a gateway's pass", &key.0), &statement)
    }
}

impl Validate for Pass {
    fn validate(&self) -> Validity {
        at_most(self.warrants.len(), FENCE_ITEMS_MAX)?;
        self.warrants.iter().try_for_each(|it| at_most(it.name.len(), HOST_NAME_MAX))
    }
}
