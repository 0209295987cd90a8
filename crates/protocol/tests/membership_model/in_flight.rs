//! The reports and rulings that have been delayed.

use twinsite_protocol::ids::{NodeId, WitnessId};
use twinsite_protocol::membership::{Report, Ruling};

use crate::scenario::NODES_MAX;
use crate::shared::Shared;

/// At most one message each way on each connection, by witness and node.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct InFlight {
    reports: [[Option<Shared<Report>>; NODES_MAX]; 2],
    rulings: [[Option<Shared<Ruling>>; NODES_MAX]; 2],
}

impl Shared<InFlight> {
    pub(crate) fn report(&self, witness: WitnessId, node: NodeId) -> Option<Shared<Report>> {
        self.reports[usize::from(witness.0)][node.0 as usize].clone()
    }

    pub(crate) fn ruling(&self, witness: WitnessId, node: NodeId) -> Option<Shared<Ruling>> {
        self.rulings[usize::from(witness.0)][node.0 as usize].clone()
    }

    pub(crate) fn with_report(
        &self,
        witness: WitnessId,
        node: NodeId,
        new: Option<Shared<Report>>,
    ) -> Self {
        self.with(|it| it.reports[usize::from(witness.0)][node.0 as usize] = new)
    }

    pub(crate) fn with_ruling(
        &self,
        witness: WitnessId,
        node: NodeId,
        new: Option<Shared<Ruling>>,
    ) -> Self {
        self.with(|it| it.rulings[usize::from(witness.0)][node.0 as usize] = new)
    }

    pub(crate) fn without_reports_to(&self, witness: WitnessId) -> Self {
        self.with(|it| it.reports[usize::from(witness.0)].fill(None))
    }
}
