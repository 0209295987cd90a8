//! What may begin when nothing is under way: a poll, or else an admission, or else a rearrangement.

use std::collections::BTreeSet;

use super::{Case, Circumstances, Phase, choice};
use crate::config::{Config, Seal};
use crate::ids::NodeId;
use crate::layout::Seat;
use crate::membership::{Convoy, Fitness, Report};
use crate::sabotage::{self, Bug};
use crate::status::Rule;

impl Case {
    pub(super) fn look_for_change(&mut self, circumstances: &Circumstances) {
        if self.is_troubled() {
            // A poll costs every member a disk write, so none is held that could not help.
            if self.choose(|_| true).is_some_and(|choice| self.is_worth_granting(&choice)) {
                self.start_poll();
            }
            return;
        }
        let sealed = self.sealing().into_iter().map(|(seat, seal)| Some((seat, seal?)));
        let (Some(base), Some(sealed)) = (&self.in_force, sealed.collect::<Option<Vec<_>>>())
        else {
            return;
        };
        let next = match sealed.is_empty() {
            false => Some((base.admitting(&sealed), Rule::Admission)),
            true => self.rearrangement(base),
        };
        if let Some((config, rule)) = next {
            self.grant(config, rule, circumstances);
        }
    }

    /// The joiners that could be admitted together, with the seals that they have so far.
    pub(super) fn sealing(&self) -> Vec<(Seat, Option<Seal>)> {
        let Some(in_force) = self.in_force.as_ref() else {
            return Vec::new();
        };
        let open = matches!(self.phase, Phase::Calm | Phase::Granted(_, Rule::Admission))
            && !self.admissions_held
            && !(self.phase == Phase::Calm && self.is_troubled());
        let current = |(_, report): &(NodeId, &Report)| report.in_force_id() == Some(in_force.id);
        if !open || self.members_present().filter(current).count() < in_force.members.len() {
            return Vec::new();
        }
        let offers = self.members_present().flat_map(|(source, report)| {
            report.joiners.iter().filter_map(move |(joiner, seal)| {
                let seat = self.present(*joiner).filter(|it| it.is_sociable())?.seat;
                let fed = !in_force.has(*joiner) && in_force.source_of(seat) == Some(source);
                fed.then_some((seat, *seal))
            })
        });
        choice::admissible(in_force, offers.collect(), self.has_ordered_image(in_force))
    }

    /// Whether the site that is out may still have an image of every shard from the moment when it
    /// left. Once one of those is known to be gone, the other shards need not wait for it.
    ///
    /// A copy that was empty when it joined may not have reported since. So its report shows that
    /// an image is gone only if it was made under `config`.
    pub(super) fn has_ordered_image(&self, config: &Config) -> bool {
        let current = |node| self.live(node).filter(|it| it.in_force_id() == Some(config.id));
        let is_empty = |node| current(node).is_some_and(|it| it.fitness == Fitness::Blank);
        let has_image = |seat: Seat| config.fallback.contains(&seat.node) && !is_empty(seat.node);
        config.is_covered_by(&config.absent, has_image) && !sabotage::active(Bug::AdmitPartOfSite)
    }

    /// A shard needs only one copy at the absent site, so its best counts.
    pub(super) fn convoy(&self, member: NodeId) -> Option<Convoy> {
        let in_force =
            self.in_force.as_ref().filter(|it| it.has(member) && self.has_ordered_image(it))?;
        let backlog = |seat: Seat| self.present(seat.node)?.backlog;
        in_force.members.iter().copied().find_map(backlog)?;
        let shards: BTreeSet<_> = in_force.members.iter().map(|seat| seat.shard).collect();
        let best = |shard| in_force.members_of(shard).filter_map(backlog).min();
        Some(Convoy::of(shards.into_iter().map(best)))
    }

    /// A step towards the layout, if every member is well and has the same one.
    fn rearrangement(&self, base: &Config) -> Option<(Config, Rule)> {
        let wish = self.present(base.members.first()?.node)?.wish.as_ref()?;
        let current = |node| self.present(node).filter(|it| it.in_force_id() == Some(base.id));
        let agrees = |it: &Report| {
            it.fitness == Fitness::Trusted
                && !it.omissions.may_be_omitted
                && it.wish.as_ref() == Some(wish)
        };
        let agreed = base.members.iter().all(|seat| current(seat.node).is_some_and(agrees));
        let founds = |seat, it: &Report| it.seat == seat && it.fitness == Fitness::Blank;
        let founder =
            |seat: Seat| current(seat.node).is_some_and(|it| founds(seat, it) && it.is_sociable());
        wish.next_step(base, founder).filter(|_| agreed && !self.admissions_held)
    }
}
