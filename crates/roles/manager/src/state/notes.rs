//! The [`SnapshotNote`]s that the nodes have handed back.

use std::collections::HashMap;
use std::sync::Arc;

use twinsite_api::sync::{NodeOrder, SnapshotNote};
use twinsite_identity::Credential;
use twinsite_protocol::types::ids::{GroupId, NodeId};
use twinsite_protocol::types::validate::Validate;
use twinsite_protocol::types::version::Version;

use super::State;
use crate::catalog::{Group, Recalled};

#[derive(Default)]
pub(super) struct Notes {
    /// From each node, those of its latest call.
    heard: HashMap<NodeId, HashMap<GroupId, Arc<SnapshotNote>>>,
    credential: Option<Credential>,
}

impl State {
    pub(crate) fn sign_notes_with(&mut self, credential: Credential) {
        self.notes.credential = Some(credential);
    }

    /// The order as it is sent, if it is.
    pub(super) fn with_signature(&self, mut order: NodeOrder) -> Option<NodeOrder> {
        if let NodeOrder::SnapshotNote(note) = &mut order {
            let has_notes = self.versions.in_force.get() >= Version::SAFEGUARDS;
            note.sign(self.notes.credential.as_ref().filter(|_| has_notes)?);
        }
        Some(order)
    }

    pub(crate) fn hear_notes(&mut self, node: NodeId, notes: Vec<SnapshotNote>) {
        let valid = notes.into_iter().filter(|it| it.validate().is_ok());
        self.notes.heard.insert(node, valid.map(|it| (it.group, it.into())).collect());
    }

    /// The newest note that one of the group's nodes has kept, unless the layout has changed since.
    ///
    /// One node could show an old layout with its old note. So a schedule from a backup needs every member's report.
    pub(crate) fn recall(&self, group: &Group, is_from_backup: bool) -> Option<Recalled> {
        let notes =
            group.holders().filter_map(|it| self.notes.heard.get(&it.node.disk())?.get(&group.id));
        let credential = self.notes.credential.as_ref()?;
        let notes = notes.filter(|it| it.revision >= group.revision && it.is_genuine(credential));
        let note = notes.max_by_key(|it| it.revision)?.clone();
        let mut members = self.config(group.id)?.members.iter();
        let is_latest = !is_from_backup || members.all(|it| self.reports.has_heard(it.node));
        Some(Recalled { note, at: self.time().counted, is_latest })
    }
}
