//! The removed nodes and revoked names on disk, so that a process refuses them while the manager is down.

use std::io;
use std::path::Path;

use tokio::sync::watch;
use twinsite_api::sync::{KnownRemovals, SavedRemovals};
use twinsite_identity::Credential;
use twinsite_net::Revocations;
use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::types::scope::Scopes;

use crate::{checksummed, format_12};

const FILE: &str = "removed-nodes";

/// Replaces the file.
type Save = Box<dyn FnOnce() -> io::Result<()> + Send>;

/// Returns the list for the exchange with the manager, and the set for the network, which follows
/// it. The folder must be claimed before that exchange begins.
pub(crate) fn load(
    dir: &Path,
    credential: &Credential,
) -> io::Result<(KnownRemovals, Revocations)> {
    load_with(dir, credential, |save| save())
}

/// The same for a node, which also follows what the gateways may reach.
pub(crate) fn load_with_scopes(
    dir: &Path,
    credential: &Credential,
) -> io::Result<(KnownRemovals, Revocations, watch::Receiver<Scopes>)> {
    let (scopes, followed) = watch::channel(Scopes::default());
    open(dir, credential, scopes, |save| save())
        .map(|(known, revocations)| (known, revocations, followed))
}

/// Like [`load`], but each save is carried out by `run`.
pub(crate) fn load_with(
    dir: &Path,
    credential: &Credential,
    run: impl Fn(Save) -> io::Result<()> + Send + Sync + 'static,
) -> io::Result<(KnownRemovals, Revocations)> {
    open(dir, credential, watch::Sender::default(), run)
}

fn open(
    dir: &Path,
    credential: &Credential,
    scopes: watch::Sender<Scopes>,
    run: impl Fn(Save) -> io::Result<()> + Send + Sync + 'static,
) -> io::Result<(KnownRemovals, Revocations)> {
    let (path, revocations) = (dir.join(FILE), Revocations::default());
    let (authorities, mut durable): (Vec<Vec<u8>>, SavedRemovals) =
        checksummed::load(&path, &format_12::REMOVALS)?;
    // The list names the nodes of the authorities that were trusted when it was saved. The folder
    // may be left from another cluster, whose nodes had the same ids.
    let is_ours = credential.authorities().iter().any(|ours| authorities.contains(ours));
    if !is_ours && std::mem::take(&mut durable) != SavedRemovals::default() {
        tracing::warn!("ignored {}, which was saved under another authority", path.display());
    }
    credential.revoked().add(&durable.revoked);
    scopes.send_replace(durable.scopes.clone());
    revocations.set(durable.enforced.removed_nodes().map(Peer::Node));
    let (enforced, credential) = (revocations.clone(), credential.clone());
    let known = KnownRemovals::new(durable, move |removals| {
        credential.revoked().add(&removals.revoked);
        scopes.send_replace(removals.scopes.clone());
        enforced.set(removals.enforced.removed_nodes().map(Peer::Node));
        let (path, credential, removals) = (path.clone(), credential.clone(), removals.clone());
        run(Box::new(move || checksummed::save(&path, &(credential.authorities(), removals))))
    });
    Ok((known, revocations))
}

#[cfg(test)]
mod tests {
    use twinsite_api::sync::{Removal, Removals, SignedRemovals};
    use twinsite_identity::{Authority, Identity, Role, Terms};
    use twinsite_protocol::types::ids::{NodeId, WitnessId};

    use super::*;

    #[test]
    fn a_list_from_another_cluster_removes_nobody() {
        let identity = Identity::new("witness", Role::Witness(WitnessId(0))).unwrap();
        let issue = || Authority::generate().unwrap().issue(&identity, &Terms::default()).unwrap();
        let (dir, trial, live) = (tempfile::tempdir().unwrap(), issue(), issue());
        let mut removals = Removals::default();
        removals.insert(NodeId(1), Removal { revision: 1, removed: true });
        load(dir.path(), &trial).unwrap().0.learn(SignedRemovals::new(removals, &trial));
        let refuses =
            |credential| load(dir.path(), credential).unwrap().1.contains(Peer::Node(NodeId(1)));
        assert_eq!([&trial, &live].map(refuses), [true, false]);
    }

    /// See `journal/bugs/X9-suspected-holes.md`.
    #[test]
    #[should_panic(expected = "a removed node is accepted")]
    fn known_issue_an_old_disk_forgets_a_removal_until_a_manager_is_reached() {
        let identity = Identity::new("witness", Role::Witness(WitnessId(0))).unwrap();
        let credential =
            Authority::generate().unwrap().issue(&identity, &Terms::default()).unwrap();
        let (dir, mut removals) = (tempfile::tempdir().unwrap(), Removals::default());
        removals.insert(NodeId(2), Removal { revision: 1, removed: true });
        load(dir.path(), &credential)
            .unwrap()
            .0
            .learn(SignedRemovals::new(removals.clone(), &credential));
        let old = std::fs::read(dir.path().join(FILE)).unwrap();
        removals.insert(NodeId(1), Removal { revision: 2, removed: true });
        load(dir.path(), &credential).unwrap().0.learn(SignedRemovals::new(removals, &credential));
        std::fs::write(dir.path().join(FILE), old).unwrap();
        let refuses = load(dir.path(), &credential).unwrap().1.contains(Peer::Node(NodeId(1)));
        assert!(refuses, "a removed node is accepted");
    }
}
