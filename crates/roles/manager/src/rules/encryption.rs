//! Which nodes encrypt, and what that means for the copies and backups of a group.
//!
//! Once [`Version::FACTS`] is in force, the catalog has what each node last said.

use twinsite_api::admin::AdminState;
use twinsite_protocol::types::ids::{NodeId, Site};
use twinsite_protocol::types::version::Version;

use crate::catalog::{Edit, Group, Node, Record};
use crate::state::State;

/// `None` if nobody knows, as after the loss of the catalog.
pub(crate) fn encrypts(state: &State, node: NodeId) -> Option<bool> {
    let reported = state.reports.disk(node.disk()).map(|disk| disk.master_key.is_some());
    reported.or_else(|| state.encrypts.get(&node.disk()).copied())
}

pub(crate) fn surely_encrypts(state: &State, node: NodeId) -> bool {
    encrypts(state, node) == Some(true)
}

/// Whether no copy of the group may lie on a plain node. A copy of which nobody knows counts as encrypted
/// if the others are.
pub(crate) fn is_required(state: &State, group: &Group) -> bool {
    let known = || group.holders().filter_map(|it| encrypts(state, it.node));
    group.is_encrypted || known().next().is_some() && known().all(|it| it)
}

/// The group's next record, once all its copies are known to be encrypted.
pub(super) fn follow(state: &State, group: &Group) -> Option<Group> {
    let is_due = !group.is_encrypted
        && state.versions.recorded >= Some(Version::FACTS)
        && group.holders().all(|it| surely_encrypts(state, it.node));
    is_due.then(|| Group { is_encrypted: true, ..group.clone() })
}

/// Whether new shards go only to the site's nodes that encrypt.
pub(crate) fn is_used_at(state: &State, site: Site) -> bool {
    state.fleet.present().any(|it| it.site == site && surely_encrypts(state, it.id))
}

pub(crate) fn nodes_for_new_shards(state: &State, site: Site) -> impl Iterator<Item = &Node> {
    let is_used = is_used_at(state, site);
    state.fleet.in_service(site).filter(move |it| !is_used || surely_encrypts(state, it.id))
}

/// Whether a copy that is on `node` can move only to a node that encrypts.
fn binds(state: &State, node: NodeId) -> bool {
    let requires = |it: &Group| it.is_placed_on(node) && is_required(state, it);
    surely_encrypts(state, node) || state.wanted.groups().any(requires)
}

/// The other nodes in service that are not lost, and may have the copies of `node`.
pub(crate) fn successors<'a>(state: &'a State, node: &'a Node) -> impl Iterator<Item = &'a Node> {
    others(state, node, binds(state, node.id))
}

fn others<'a>(
    state: &'a State,
    node: &'a Node,
    must_encrypt: bool,
) -> impl Iterator<Item = &'a Node> {
    state.fleet.in_service(node.site).filter(move |it| {
        it.id != node.id
            && !state.failure_detector.is_lost(it.id)
            && (!must_encrypt || surely_encrypts(state, it.id))
    })
}

/// Names each node that is refused its copy, and each lost or leaving one whose copy could move only to a
/// node that does not encrypt.
pub(crate) fn warnings(state: &State, group: &Group) -> impl Iterator<Item = String> {
    let (is_free, is_required) =
        (|node: &Node| !group.is_placed_on(node.id), is_required(state, group));
    let nodes = group.first_placements().filter_map(|it| state.fleet.get(it.node));
    nodes.filter_map(move |node @ Node { id, name, site, duty, .. }| {
        let is_stranded = (*duty != AdminState::InService || state.failure_detector.is_lost(*id))
            && (is_required || surely_encrypts(state, *id))
            && !others(state, node, true).any(is_free);
        if is_stranded {
            Some(format!(
                "its copy on {name} is encrypted, and can move only to another node of site {site} that \
                 encrypts; give one a master key and an empty folder"
            ))
        } else {
            (group.is_encrypted && encrypts(state, *id) == Some(false)).then(|| {
                format!(
                    "it is encrypted, so {name} gets no copy while it does not encrypt; give that a \
                     master key and an empty folder"
                )
            })
        }
    })
}

/// Saves what the nodes have said, if that is new.
pub(crate) fn edit(state: &State) -> Option<Edit> {
    let is_new = |node: &Node| encrypts(state, node.id) != state.encrypts.get(&node.id).copied();
    (state.versions.recorded >= Some(Version::FACTS) && state.fleet.nodes().iter().any(is_new))
        .then(|| Edit::Put(record(state)))
}

pub(super) fn record(state: &State) -> Record {
    let mut known = state.encrypts.clone();
    known
        .extend(state.fleet.nodes().iter().filter_map(|it| Some((it.id, encrypts(state, it.id)?))));
    Record::Encrypts(known)
}

/// Words that follow "node" in a refusal to move or double a copy that is on `node`.
pub(crate) fn kind_needed(state: &State, node: NodeId) -> &'static str {
    if binds(state, node) { ", among those that encrypt" } else { "" }
}
