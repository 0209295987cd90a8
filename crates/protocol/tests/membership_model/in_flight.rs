//! The reports and rulings that have been delayed.

use std::collections::BTreeMap;

use twinsite_protocol::config::ProposerId;
use twinsite_protocol::ids::NodeId;
use twinsite_protocol::membership::{Report, Ruling};

use crate::shared::Shared;

/// At most one message each way on each connection.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct InFlight {
    pub(crate) reports: BTreeMap<(ProposerId, NodeId), Shared<Report>>,
    pub(crate) rulings: BTreeMap<(ProposerId, NodeId), Shared<Ruling>>,
}

impl Shared<InFlight> {
    pub(crate) fn take_report(&mut self, to: ProposerId, from: NodeId) -> Option<Shared<Report>> {
        let report = self.reports.get(&(to, from))?.clone();
        *self = self.with(|it| _ = it.reports.remove(&(to, from)));
        Some(report)
    }

    pub(crate) fn take_ruling(&mut self, from: ProposerId, to: NodeId) -> Option<Shared<Ruling>> {
        let ruling = self.rulings.get(&(from, to))?.clone();
        *self = self.with(|it| _ = it.rulings.remove(&(from, to)));
        Some(ruling)
    }

    pub(crate) fn drop_reports_to(&mut self, proposer: ProposerId) {
        *self = self.with(|it| it.reports.retain(|(to, _), _| *to != proposer));
    }
}
