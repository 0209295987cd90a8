//! The health check that comes before any removal of members.
//!
//! A copy answers a health check only after a write to its disk, so no group is left to a copy
//! whose disk has hung. The witness waits for every member that is connected, but only briefly for
//! one whose disk has a suspect. After a split, that short wait is the time that the preferred
//! site has to answer before the other site wins. A witness that has just started waits as briefly for a
//! member that has yet to connect, unless it is suspected and no split explains that.

use super::choice::{self, Choice};
use super::{Phase, Proposer, StepContext, Timeout};
use crate::membership::{Fitness, Report};
use crate::mutants::{self, Mutant};
use crate::types::config::Config;
use crate::types::ids::{NodeId, Site};
use crate::types::layout::Placement;
use crate::types::status::Rule;
use crate::util::tables::SmallVec;

impl Proposer {
    pub(super) fn start_health_check(&mut self) {
        self.health_check.0 += 1;
        if self.phase != Phase::Preparing {
            self.phase = Phase::Checking;
        }
    }

    /// Whether `report` is the first from a member's new incarnation, so that the health check must
    /// start again. A member that answered earlier may have been omitted since, and the restarted
    /// member may have been rolled back and forgotten that. Likewise, a log that is offered must be
    /// compared only with later answers, since the two may have committed more before the restart.
    pub(super) fn is_outdated_by(&self, report: &Report) -> bool {
        let Placement { node, shard, .. } = report.placement;
        let is_awaited = match &self.phase {
            Phase::Checking => true,
            Phase::Proposed(proposal, rule) => proposal.has(node) && *rule != Rule::Promotion,
            Phase::Preparing => self.rechecking.is_some(),
            Phase::Stable => false,
        };
        let config = self.active_config.as_ref().filter(|it| it.has(node));
        let last = self.replicas.get(node).map(|it| &it.report);
        let last = last.filter(|it| it.incarnation == report.incarnation);
        let is_new_run = last.is_none() && config.is_some_and(|it| it.has_two_a_site(shard));
        let is_new_offer =
            report.offered_log_end.is_some() && last.is_none_or(|it| it.offered_log_end.is_none());
        is_awaited && (is_new_run || is_new_offer) && !mutants::active(Mutant::PollAcrossRestart)
    }

    /// The connected members that have yet to answer the latest health check.
    pub(crate) fn unanswered(&self) -> impl Iterator<Item = NodeId> {
        let late = self.members_present().filter(|(_, it)| it.answered != self.health_check);
        late.map(|(node, _)| node)
    }

    pub(super) fn follow_health_check(&mut self, context: &StepContext) {
        let answered = |report: &Report| report.answered == self.health_check;
        let answers = self.members_present().filter(|(_, report)| answered(report));
        let suspects: SmallVec<_, 16> =
            answers.flat_map(|(_, report)| &report.suspects).copied().collect();
        let suspected = |node| suspects.iter().any(|it| it.shares_disk_with(node));
        let excused = |node| match context.timeout {
            Timeout::None => false,
            Timeout::Grace => suspected(node),
            Timeout::Expired => true,
        };
        let mut members = self.active_config.iter().flat_map(|config| &config.members);
        let is_cut_off = |site| {
            self.members_present().any(|(node, it)| it.placement.site == site && suspected(node))
        };
        let is_on_its_way = |&Placement { node, site, .. }: &Placement| {
            context.timeout == Timeout::None
                && self.replicas.get(node).is_none()
                && (!suspected(node) || is_cut_off(site))
        };
        let awaited =
            |it: &Placement| (context.connected)(it.node) && !excused(it.node) || is_on_its_way(it);
        if members.any(|it| !self.present(it.node).is_some_and(answered) && awaited(it)) {
            return;
        }
        let choice = self.choose(answered).filter(|choice| {
            self.is_troubled()
                && self.is_worth_proposing(choice)
                && self.promises_cover(&choice.members, answered)
                && (context.timeout != Timeout::None || !self.may_be_hasty(choice))
        });
        match (choice, &self.active_config) {
            (Some(choice), Some(base)) => {
                let mut kept = base.keeping(choice.members);
                // An image that was rolled back does not go with those of the other shards.
                let sharded =
                    base.members.iter().any(|placement| placement.shard != base.members[0].shard);
                let knows = |report: &Report| report.active_config_id() == Some(base.id);
                let unfit = |node| {
                    base.has(node) && self.promise(node).is_some_and(|it| knows(it) && it.is_out())
                };
                kept.fallback.retain(|node| !(sharded && unfit(*node)));
                kept.forget_complements(unfit);
                if kept.sole_site().is_some_and(|site| self.exits_cleanly(base, site.other())) {
                    kept.last_unclean_exit = base.last_unclean_exit;
                }
                self.propose(kept, choice.rule, context);
            }
            // If no change can help, wait for the timeout, or health checks would follow one
            // another without pause.
            _ if self.is_troubled() && context.timeout == Timeout::None => {}
            _ => self.phase = Phase::Stable,
        }
    }

    /// The gateways may not yet have reached the copy that has just made a site whole. An omitted lane
    /// is often about to catch up.
    fn may_be_hasty(&self, choice: &Choice) -> bool {
        choice.rule == Rule::Uncrossed || self.parts_a_sound_lane(&choice.members)
    }

    /// Whether nothing is wrong except that `site` is leaving, and its hosts will have no stale
    /// caches.
    fn exits_cleanly(&self, base: &Config, site: Site) -> bool {
        let reports = || base.members.iter().map(|placement| self.present(placement.node));
        reports().all(|it| {
            it.is_some_and(|it| it.answered == self.health_check && it.suspects.is_empty())
        }) && reports().flatten().any(|it| it.placement.site == site && it.clean_exit)
    }

    pub(super) fn is_troubled(&self) -> bool {
        let Some(active_config) = &self.active_config else { return false };
        self.members_present().any(|(_, report)| {
            report.active_config_id() == Some(active_config.id)
                && (report.is_out() || !report.is_fully_connected() || report.accepted.is_some())
        }) || self.has_site_to_release(active_config)
    }

    /// Whether one site has every shard again, so that the other can leave with its ordered image
    /// and let the writes go on. If that image turns out to be gone, the site stays.
    fn has_site_to_release(&self, config: &Config) -> bool {
        config.holds_writes()
            && !config.is_crossed()
            && !self.admissions_held
            && self.without_lost_complements().is_none()
    }

    /// Whether `choice` needs a proposal. The same members are proposed again only if one of them
    /// has accepted a dropped proposal, since it commits nothing until a newer one is active.
    pub(super) fn is_worth_proposing(&self, choice: &Choice) -> bool {
        choice.rule != Rule::Reissue || self.members_present().any(|(_, r)| r.accepted.is_some())
    }

    pub(super) fn choose(&self, counts: impl Fn(&Report) -> bool) -> Option<Choice> {
        let active_config = self.active_config.as_ref()?;
        let current = |report: &&Report| report.active_config_id() == Some(active_config.id);
        let answer = |node| self.present(node).filter(current).filter(|r| counts(r));
        choice::choose(active_config, answer).or_else(|| {
            let corroborated = corroborated(active_config, answer);
            let find = |node| corroborated.iter().find(|it| it.placement.node == node);
            choice::choose(active_config, |node| find(node).or_else(|| answer(node)))
        })
    }
}

/// The reports of the members whose offered log is as new as one at the other site, each marked as
/// trusted. Such a log has every acknowledged write unless both sites' disks are old. Even then a newer
/// log may have the rest, so none is marked while a member reports a newer one.
fn corroborated<'a>(config: &Config, answer: impl Fn(NodeId) -> Option<&'a Report>) -> Vec<Report> {
    let end = |placement: Placement| answer(placement.node)?.offered_log_end;
    let is_corroborated = |ours: &&Placement| {
        let Some(our_end) = end(**ours) else { return false };
        let is_newer = |theirs: &Report| match theirs.offered_log_end {
            Some(their_end) => their_end > our_end,
            None => !theirs.is_out() && theirs.log_point.index > our_end.index,
        };
        let members = || config.members_of(ours.shard);
        members().any(|it| it.site != ours.site && end(it).is_some())
            && !members().filter_map(|it| answer(it.node)).any(is_newer)
    };
    let reports = config.members.iter().filter(is_corroborated).filter_map(|it| answer(it.node));
    reports.map(|report| Report { fitness: Fitness::Trusted, ..report.clone() }).collect()
}
