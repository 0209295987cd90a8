//! Proposing a configuration, and waiting for all its members to accept it.

use super::{Phase, Proposer, Standing, StepContext, Timeout};
use crate::membership::{Fitness, Report};
use crate::types::config::{Config, ConfigId};
use crate::types::ids::NodeId;
use crate::types::status::Rule;

impl Proposer {
    pub(super) fn propose(&mut self, mut config: Config, rule: Rule, context: &StepContext) {
        self.epoch += 1;
        self.standing = Standing::Used;
        let term = self.term.expect("a proposal without a term");
        config.id = ConfigId { timeline: config.id.timeline, term, epoch: self.epoch };
        let incarnation = |node| Some((node, self.replicas.get(node)?.report.incarnation));
        config.proposed_to = config.members.iter().filter_map(|it| incarnation(it.node)).collect();
        config.note_exposure(context.wall);
        self.note_removed_replicas(&mut config, context);
        self.phase = Phase::Proposed(config, rule);
    }

    pub(super) fn follow_proposal(&mut self, context: &StepContext) -> Option<Rule> {
        let Phase::Proposed(proposal, rule) = &self.phase else { return None };
        let rule = *rule;
        if self.is_own_proposal_accepted(proposal) {
            self.active_config = Some(proposal.clone());
            (self.phase, self.has_decided) = (Phase::Stable, true);
            return Some(rule);
        }
        let gone = |node| match self.present(node) {
            Some(report) => self.has_backed_out(node, report, proposal),
            None => rule != Rule::Promotion || !(context.connected)(node),
        };
        if context.timeout == Timeout::Expired || proposal.members.iter().any(|s| gone(s.node)) {
            match rule {
                Rule::Promotion => self.phase = Phase::Preparing,
                _ => self.start_health_check(),
            }
        }
        None
    }

    /// Whether every member has accepted this term's `proposal`. A copy on which a promotion starts a
    /// shard again counts even if its promise does not, since a promotion relies on no promise.
    fn is_own_proposal_accepted(&self, proposal: &Config) -> bool {
        proposal.members.iter().all(|member| {
            let emptied = || {
                self.present(member.node).filter(|_| proposal.started_empty.contains(&member.node))
            };
            self.promise(member.node).or_else(emptied).and_then(Report::accepted_id)
                == Some(proposal.id)
        })
    }

    /// Whether the members wait only to hear that the active configuration is active, and may set it aside
    /// if they do not. If so, it says whether they all have. No rule of the proposer reads this.
    pub(crate) fn is_set_aside(&self) -> Option<bool> {
        let active = self.active_config.as_ref()?;
        let waits = |it: &&Report| {
            it.fitness == Fitness::Trusted
                && it.accepted_id() == Some(active.id)
                && it.active_config_id() < Some(active.id)
        };
        let first = active.members.iter().find_map(|it| self.live(it.node).filter(waits))?;
        let (base, mut all_have) = (first.active_config.as_ref()?, true);
        for member in &base.members {
            let report = self.live(member.node);
            let needs_witness = |it: &Report| !it.is_fully_connected() || it.shut_out.is_some();
            if !base.may_outlast(active, member.shard) || report.is_some_and(needs_witness) {
                return None;
            }
            if active.has(member.node) {
                all_have &= report.filter(waits)?.final_log_end.is_none();
            }
        }
        Some(all_have)
    }

    /// Whether a member will never accept `proposal`: it has restarted, its disk has turned out to
    /// be old, it knows of an omission, or it is a source whose log has grown since the seal.
    fn has_backed_out(&self, node: NodeId, report: &Report, proposal: &Config) -> bool {
        if report.accepted_id() == Some(proposal.id) {
            return false;
        }
        if !proposal.is_proposed_to(node, report.incarnation) {
            return true;
        }
        let Some(base) =
            self.active_config.as_ref().filter(|base| base.id.timeline == proposal.id.timeline)
        else {
            return false;
        };
        let mut joiners = proposal.joiners_of(node, base);
        (base.has(node) && report.is_out())
            || !report.omissions.allow(base, proposal, report.placement.shard)
            || !report.omissions.are_recorded_in(proposal)
            || joiners.any(|j| !report.joiners.contains(&(j, proposal.admission_of(j))))
    }
}
