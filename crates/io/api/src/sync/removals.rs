//! The removed nodes and the revoked names, which every process uses to refuse their credentials.
//! What the gateways may reach is passed on and kept with them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::{fmt, io};

use serde::{Deserialize, Serialize};
use twinsite_identity::{Credential, Role};
use twinsite_protocol::types::ids::NodeId;
use twinsite_protocol::types::scope::Scopes;
use twinsite_protocol::util::{codec, since_20, since_21};

/// The most names that can be revoked.
pub const REVOKED_MAX: usize = 1 << 13;

/// The latest [`Removal`] of each node that has ever been removed. Lists are merged and never
/// replaced, so a manager with a stale or empty catalog cannot let a removed node back in.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removals(BTreeMap<NodeId, Removal>);

/// Whether one node is removed, as of some revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Removal {
    /// This number rises whenever the node is removed or added again. The higher revision wins a
    /// merge.
    pub revision: u64,
    /// False if the node has been added again.
    pub removed: bool,
}

impl Removals {
    pub fn get(&self, node: NodeId) -> Option<Removal> {
        self.0.get(&node).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, Removal)> {
        self.0.iter().map(|(node, removal)| (*node, *removal))
    }

    pub fn removed_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.iter().filter(|(_, removal)| removal.removed).map(|(node, _)| node)
    }

    /// Records a removal, unless a later revision is already known.
    pub fn insert(&mut self, node: NodeId, removal: Removal) {
        let known = self.0.entry(node).or_insert(removal);
        *known = removal.max(*known);
    }

    pub fn merge(&mut self, other: &Removals) {
        other.iter().for_each(|(node, removal)| self.insert(node, removal));
    }

    /// Whether merging `other` would change nothing.
    pub fn includes(&self, other: &Removals) -> bool {
        other.iter().all(|(node, removal)| self.get(node) >= Some(removal))
    }
}

/// A list with a manager's signature. Processes keep it, to show a manager that has lost its catalog
/// that they have not made the entries up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedRemovals {
    pub removals: Removals,
    pub certificate: Vec<u8>,
    signature: Vec<u8>,
    /// The names whose certificates have been revoked.
    #[serde(default, with = "since_20")]
    pub revoked: BTreeSet<String>,
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub scopes: Scopes,
}

impl SignedRemovals {
    /// It has the names that `signer` refuses.
    pub fn new(removals: Removals, signer: &Credential) -> SignedRemovals {
        SignedRemovals::with_scopes(removals, Scopes::default(), signer)
    }

    pub fn with_scopes(removals: Removals, scopes: Scopes, signer: &Credential) -> SignedRemovals {
        let revoked = signer.revoked().names();
        let (certificate, signature) = signer.sign(&statement(&removals, &revoked, &scopes));
        SignedRemovals { removals, certificate, signature, revoked, scopes }
    }

    /// Whether a manager has signed the list, under an authority that `reader` trusts.
    pub fn is_genuine(&self, reader: &Credential) -> bool {
        let SignedRemovals { removals, certificate, signature, revoked, scopes } = self;
        let signer =
            reader.signer_of(&statement(removals, revoked, scopes), certificate, signature);
        signer.is_some_and(|it| it.role() == Role::Manager)
    }
}

/// Without revoked names and scopes it is what 0.4.1 signs.
fn statement(removals: &Removals, revoked: &BTreeSet<String>, scopes: &Scopes) -> Vec<u8> {
    let mut statement = codec::to_vec(&("removals", removals));
    if !revoked.is_empty() || !scopes.is_empty() {
        codec::append(revoked, &mut statement);
    }
    if !scopes.is_empty() {
        codec::append(scopes, &mut statement);
    }
    statement
}

/// What a process keeps on its disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedRemovals {
    /// The merge of every list that the process has been given.
    pub enforced: Removals,
    /// The latest of those lists.
    pub signed: Option<SignedRemovals>,
    /// Every name that any of them has revoked.
    #[serde(default, with = "since_20")]
    pub revoked: BTreeSet<String>,
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub scopes: Scopes,
}

type Enforce = dyn Fn(&SavedRemovals) -> io::Result<()> + Send + Sync;

/// A process's own copy of the [`Removals`], with the callback that enforces and saves it.
#[derive(Clone)]
pub struct KnownRemovals {
    durable: SavedRemovals,
    enforce: Arc<Enforce>,
    failing: bool,
}

impl KnownRemovals {
    /// `durable` is what the role had on disk. After each change `enforce` gets the whole list, and
    /// must put it into effect and make it durable. If it fails, it is called again later.
    pub fn new(
        durable: SavedRemovals,
        enforce: impl Fn(&SavedRemovals) -> io::Result<()> + Send + Sync + 'static,
    ) -> KnownRemovals {
        KnownRemovals { durable, enforce: Arc::new(enforce), failing: false }
    }

    pub(super) fn durable(&self) -> &SavedRemovals {
        &self.durable
    }

    /// Merges, enforces and saves the manager's list. A failure needs no retry here, because the
    /// manager repeats its list for as long as the durable one lacks any of it.
    pub fn learn(&mut self, signed: SignedRemovals) {
        let mut enforced = self.durable.enforced.clone();
        enforced.merge(&signed.removals);
        let revoked = &self.durable.revoked | &signed.revoked;
        let mut scopes = self.durable.scopes.clone();
        scopes.merge(&signed.scopes);
        let removals = SavedRemovals { enforced, signed: Some(signed), revoked, scopes };
        let outcome = (self.enforce)(&removals);
        let was_failing = std::mem::replace(&mut self.failing, outcome.is_err());
        match outcome {
            Ok(()) => self.durable = removals,
            Err(_) if was_failing => {}
            Err(error) => tracing::warn!(%error, "cannot save the list of removed nodes"),
        }
    }
}

/// An empty list that enforces nothing, for a process that has no connections to nodes.
impl Default for KnownRemovals {
    fn default() -> KnownRemovals {
        KnownRemovals::new(SavedRemovals::default(), |_| Ok(()))
    }
}

impl fmt::Debug for KnownRemovals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.durable.enforced.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_later_revision_wins_in_either_order() {
        let list =
            |revision, removed| Removals([(NodeId(1), Removal { revision, removed })].into());
        for (old, new) in [
            (Removals::default(), list(1, true)),
            (list(1, true), list(2, false)),
            (list(2, false), list(3, true)),
        ] {
            assert!(new.includes(&old) && !old.includes(&new));
            for (mut first, second) in [(old.clone(), &new), (new.clone(), &old)] {
                first.merge(second);
                assert_eq!(first, new);
            }
        }
    }
}
