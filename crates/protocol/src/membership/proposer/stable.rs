//! What a proposer starts when no change is under way: a health check, or else an admission, or
//! else a rearrangement.

use std::collections::BTreeSet;

use super::{Phase, Proposer, StepContext, choice};
use crate::membership::{Fitness, GroupBacklog, LapId, Report};
use crate::mutants::{self, Mutant};
use crate::types::config::{Config, Seal};
use crate::types::ids::NodeId;
use crate::types::layout::{PLACEMENTS_MAX, Placement};
use crate::types::scrub::{Completeness, LostSectors};
use crate::types::status::Rule;
use crate::util::tables::SmallVec;

impl Proposer {
    pub(super) fn look_for_change(&mut self, context: &StepContext) {
        if self.is_troubled() {
            // A health check costs every member a disk write, so start one only if a change could
            // follow.
            if self.choose(|_| true).is_some_and(|choice| self.is_worth_proposing(&choice)) {
                self.start_health_check();
            }
            return;
        }
        if let Some(config) = self.hold() {
            return self.propose(config, Rule::Reissue, context);
        }
        if let Some(config) = self.without_lost_complements() {
            return self.propose(config, Rule::Unfit, context);
        }
        let sealed = self.sealing().into_iter().map(|(placement, seal)| Some((placement, seal?)));
        let (Some(base), Some(sealed)) = (&self.active_config, sealed.collect::<Option<Vec<_>>>())
        else {
            return;
        };
        let next = match sealed.is_empty() {
            false => Some((base.admitting(&sealed), Rule::Admission)),
            true => self.rearrangement(base),
        };
        if let Some((config, rule)) = next {
            self.propose(config, rule, context);
        }
    }

    /// The configuration that holds a site whose hosts a member has seen cut off, if every member is
    /// there to accept it.
    fn hold(&self) -> Option<Config> {
        let base = self.active_config.as_ref()?;
        let reports = self.reports_if_all_are_sound(base)?;
        reports.iter().find_map(|report| report.shut_out).map(|site| base.holding(site))
    }

    /// The same members with fewer complements, if some have come back with empty disks and every
    /// member is there to accept that.
    pub(super) fn without_lost_complements(&self) -> Option<Config> {
        let base = self.active_config.as_ref()?;
        let is_lost = |node| self.is_known_to_be_empty(base, node);
        if !base.complements.iter().copied().any(is_lost) {
            return None;
        }
        self.reports_if_all_are_sound(base)?;
        let mut next = base.keeping(base.members.to_vec());
        next.forget_complements(is_lost);
        Some(next)
    }

    /// The members' reports, if a change that keeps them all may be proposed. They would stop until it
    /// had been saved, so it may not while the witness's disk is slow.
    fn reports_if_all_are_sound(&self, base: &Config) -> Option<Vec<&Report>> {
        let is_sound =
            |it: &&Report| it.active_config_id() == Some(base.id) && it.fitness == Fitness::Trusted;
        let reports = base.members.iter().map(|it| self.present(it.node).filter(is_sound));
        reports.collect::<Option<_>>().filter(|_| !self.admissions_held)
    }

    /// A copy that was empty when it joined may not have reported since. So its report shows that
    /// an image is gone only if it was made under `config`.
    fn is_known_to_be_empty(&self, config: &Config, node: NodeId) -> bool {
        self.live(node).is_some_and(|it| {
            it.active_config_id() == Some(config.id) && it.fitness == Fitness::Blank
        })
    }

    /// The joiners that could be admitted together, with the seals that they have so far.
    pub(super) fn sealing(&self) -> Vec<(Placement, Option<Seal>)> {
        let has_offers = self.replicas.values().any(|it| !it.report.joiners.is_empty());
        let Some(active_config) = self.active_config.as_ref().filter(|_| has_offers) else {
            return Vec::new();
        };
        let open = matches!(self.phase, Phase::Stable | Phase::Proposed(_, Rule::Admission))
            && !self.admissions_held
            && !(self.phase == Phase::Stable && self.is_troubled());
        let current =
            |(_, report): &(NodeId, &Report)| report.active_config_id() == Some(active_config.id);
        if !open || self.members_present().filter(current).count() < active_config.members.len() {
            return Vec::new();
        }
        let offers = self.members_present().flat_map(|(source, report)| {
            report.joiners.iter().filter_map(move |(joiner, seal)| {
                // A report from before its removal does not say whom a joiner cannot work with.
                let is_fit = |it: &&Report| current(&(*joiner, it)) && it.is_fully_connected();
                let placement = self.present(*joiner).filter(is_fit)?.placement;
                let fed = !active_config.has(*joiner)
                    && active_config.source_of(placement) == Some(source);
                fed.then_some((placement, *seal))
            })
        });
        let offers = self.of_whole_disks(active_config, offers);
        choice::admissible(active_config, offers, self.has_ordered_image(active_config))
    }

    /// Whether the site that is out may still have an image of every shard from the moment when it
    /// left. Once one of those is known to be gone, the other shards need not wait for it.
    pub(super) fn has_ordered_image(&self, config: &Config) -> bool {
        let is_empty = |node| self.is_known_to_be_empty(config, node);
        let has_image = |placement: Placement| {
            config.fallback.contains(&placement.node) && !is_empty(placement.node)
        };
        config.is_covered_by(&config.absent, has_image) && !mutants::active(Mutant::AdmitPartOfSite)
    }

    /// The backlog of the whole group, to send to its members. A shard needs only one copy at the
    /// absent site, so its smallest backlog counts.
    pub(super) fn group_backlog(&self) -> Option<GroupBacklog> {
        let active_config = self.active_config.as_ref()?;
        let backlog = |placement: Placement| self.present(placement.node)?.backlog;
        active_config.members.iter().copied().find_map(backlog)?;
        if !self.has_ordered_image(active_config) && !self.awaits_a_whole_disk(active_config) {
            return None;
        }
        let shards: BTreeSet<_> =
            active_config.members.iter().map(|placement| placement.shard).collect();
        let best = |shard| active_config.members_of(shard).filter_map(backlog).min();
        Some(GroupBacklog::of(shards.into_iter().map(best)))
    }

    /// What the members of its shard cannot read, to send to a copy that has been `replaced`. It is
    /// known once they have completed its lap, and none has a repair under way that could still succeed.
    pub(super) fn lost_sectors_for(&self, replaced: NodeId) -> Option<LostSectors> {
        let Report { placement: Placement { shard, .. }, ref laps, .. } =
            *self.live(replaced).filter(|it| it.is_replaced)?;
        let config = self.active_config.as_ref().filter(|it| !it.has(replaced))?;
        let least = match config.members_of(shard).count() {
            1 => Completeness::Repairing,
            _ => Completeness::Whole,
        };
        let is_settled = |it: &&Report| {
            it.active_config_id() == Some(config.id) && !it.is_out() && it.completeness >= least
        };
        let report = |member: Placement| self.live(member.node).filter(is_settled);
        let members = config.members_of(shard).map(report).collect::<Option<Vec<_>>>()?;
        let is_complete = |lap| members.iter().any(|it| it.laps.contains(lap));
        (members.is_empty() || laps.iter().all(is_complete))
            .then(|| LostSectors::union(members.iter().map(|it| &it.lost)))
    }

    pub(super) fn laps_for(&self, member: NodeId) -> SmallVec<LapId> {
        let shard = self.live(member).filter(|it| !it.is_out()).map(|it| it.placement.shard);
        let reports = self.replicas.keys().filter_map(|node| self.live(node));
        let replaced = reports.filter(|it| it.is_replaced && Some(it.placement.shard) == shard);
        replaced.filter_map(|it| it.laps.first().copied()).take(PLACEMENTS_MAX).collect()
    }

    /// The next step towards the target layout, if every member is trusted and reports the same
    /// target.
    fn rearrangement(&self, base: &Config) -> Option<(Config, Rule)> {
        let target = self.present(base.members.first()?.node)?.target.as_ref()?;
        let current = |node| self.present(node).filter(|it| it.active_config_id() == Some(base.id));
        let agrees = |it: &Report| {
            it.fitness == Fitness::Trusted
                && !it.omissions.may_be_omitted
                && it.target.as_ref() == Some(target)
        };
        let agreed =
            base.members.iter().all(|placement| current(placement.node).is_some_and(agrees));
        let founds =
            |placement, it: &Report| it.placement == placement && it.fitness == Fitness::Blank;
        let founder = |placement: Placement| {
            current(placement.node)
                .is_some_and(|it| founds(placement, it) && it.is_fully_connected())
        };
        target.next_step(base, founder).filter(|_| agreed && !self.admissions_held)
    }
}
