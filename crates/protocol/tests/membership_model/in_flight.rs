//! The reports and announcements that have been delayed.

use twinsite_protocol::membership::{Announcement, Report};
use twinsite_protocol::types::ids::{NodeId, WitnessId};

use crate::scenario::{NODES_MAX, slot};
use crate::shared::Shared;

/// At most one message each way on each connection, by witness and node.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct InFlight {
    reports: [[Option<Shared<Report>>; NODES_MAX]; 2],
    announcements: [[Option<Shared<Announcement>>; NODES_MAX]; 2],
}

impl Shared<InFlight> {
    pub(crate) fn report(&self, witness: WitnessId, node: NodeId) -> Option<Shared<Report>> {
        self.reports[usize::from(witness.0)][slot(node)].clone()
    }

    pub(crate) fn announcement(
        &self,
        witness: WitnessId,
        node: NodeId,
    ) -> Option<Shared<Announcement>> {
        self.announcements[usize::from(witness.0)][slot(node)].clone()
    }

    pub(crate) fn with_report(
        &self,
        witness: WitnessId,
        node: NodeId,
        new: Option<Shared<Report>>,
    ) -> Self {
        self.with(|it| it.reports[usize::from(witness.0)][slot(node)] = new)
    }

    pub(crate) fn with_announcement(
        &self,
        witness: WitnessId,
        node: NodeId,
        new: Option<Shared<Announcement>>,
    ) -> Self {
        self.with(|it| it.announcements[usize::from(witness.0)][slot(node)] = new)
    }

    pub(crate) fn without_reports_to(&self, witness: WitnessId) -> Self {
        self.with(|it| it.reports[usize::from(witness.0)].fill(None))
    }
}
