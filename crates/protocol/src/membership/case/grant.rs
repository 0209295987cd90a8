//! A configuration between its grant and its coming into force.

use super::{Case, Circumstances, Patience, Phase};
use crate::config::{Config, ConfigId};
use crate::ids::NodeId;
use crate::membership::Report;
use crate::status::Rule;

impl Case {
    pub(super) fn grant(&mut self, mut config: Config, rule: Rule, circumstances: &Circumstances) {
        self.epoch += 1;
        let term = self.term.expect("a grant without a term");
        config.id = ConfigId { era: config.id.era, term, epoch: self.epoch };
        config.note_exposure(circumstances.wall);
        self.note_leavers(&mut config, circumstances);
        self.phase = Phase::Granted(config, rule);
    }

    pub(super) fn follow_grant(&mut self, circumstances: &Circumstances) -> Option<Rule> {
        let Phase::Granted(grant, rule) = &self.phase else { return None };
        let rule = *rule;
        if self.is_adopted_by_all(grant) {
            self.in_force = Some(grant.clone());
            (self.phase, self.familiar) = (Phase::Calm, true);
            return Some(rule);
        }
        let gone = |node| match self.present(node) {
            Some(report) => self.has_backed_out(node, report, grant),
            None => rule != Rule::Promotion || !(circumstances.connected)(node),
        };
        if circumstances.patience == Patience::Spent || grant.members.iter().any(|s| gone(s.node)) {
            match rule {
                Rule::Promotion => self.phase = Phase::Swearing,
                _ => self.start_poll(),
            }
        }
        None
    }

    /// Whether a member will never adopt `grant`: its disk has turned out to be old, it knows of an
    /// omission, or it is a source that has not stood still since the seal.
    fn has_backed_out(&self, node: NodeId, report: &Report, grant: &Config) -> bool {
        let Some(base) = self.in_force.as_ref().filter(|base| base.id.era == grant.id.era) else {
            return false;
        };
        let mut joiners = grant.joiners_of(node, base);
        report.adopted_id() != Some(grant.id)
            && ((base.has(node) && report.is_out())
                || !report.omissions.allow(base, grant, report.seat.shard)
                || !report.omissions.are_recorded_in(grant)
                || joiners.any(|j| !report.joiners.contains(&(j, grant.admission_of(j)))))
    }
}
