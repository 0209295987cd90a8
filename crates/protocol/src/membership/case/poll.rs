//! Removing members, after a roll call.
//!
//! A copy answers a poll only after a write to its disk, so no group is left to one whose disk has
//! hung. The poll waits for every member that is connected, but only briefly for one that is
//! complained of. That wait is the preferred site's head start.

use super::choice::{self, Choice};
use super::{Case, Circumstances, Patience, Phase};
use crate::config::Config;
use crate::ids::Site;
use crate::layout::Seat;
use crate::membership::Report;
use crate::sabotage::{self, Bug};
use crate::status::Rule;

impl Case {
    pub(super) fn start_poll(&mut self) {
        self.poll.0 += 1;
        self.phase = Phase::Polling;
    }

    /// Whether `report` is the first from a member's run, and the other members answered before it. One
    /// of them may have been omitted since, and this member may have been rolled back and forgotten that.
    pub(super) fn is_outdated_by(&self, report: &Report) -> bool {
        let Seat { node, shard, .. } = report.seat;
        let is_awaited = match &self.phase {
            Phase::Polling => true,
            Phase::Granted(grant, rule) => grant.has(node) && *rule != Rule::Promotion,
            Phase::Swearing | Phase::Calm => false,
        };
        is_awaited
            && self.in_force.as_ref().is_some_and(|it| it.has(node) && it.has_two_a_site(shard))
            && self.testimonies.get(node).is_none_or(|last| last.report.boot != report.boot)
            && !sabotage::active(Bug::PollAcrossRestart)
    }

    pub(super) fn follow_poll(&mut self, circumstances: &Circumstances) {
        let answered = |report: &Report| report.answered == self.poll;
        let suspected =
            |node| self.members_present().any(|(_, r)| answered(r) && r.suspects.contains(&node));
        let excused = |node| match circumstances.patience {
            Patience::Fresh => false,
            Patience::Thin => suspected(node),
            Patience::Spent => true,
        };
        let mut members = self.in_force.iter().flat_map(|config| &config.members).map(|s| s.node);
        let awaited = |node| (circumstances.connected)(node) && !excused(node);
        if members.any(|node| !self.present(node).is_some_and(answered) && awaited(node)) {
            return;
        }
        let choice = self.choose(answered).filter(|choice| {
            self.is_troubled()
                && self.is_worth_granting(choice)
                && self.oaths_cover(&choice.members, answered)
        });
        match (choice, &self.in_force) {
            (Some(choice), Some(base)) => {
                let mut kept = base.keeping(choice.members);
                // An image that was rolled back does not go with those of the other shards.
                let sharded = base.members.iter().any(|seat| seat.shard != base.members[0].shard);
                let knows = |report: &Report| report.in_force_id() == Some(base.id);
                let unfit = |node| {
                    base.has(node) && self.oath(node).is_some_and(|it| knows(it) && it.is_out())
                };
                kept.fallback.retain(|node| !(sharded && unfit(*node)));
                if kept.sole_site().is_some_and(|site| self.leaves_amicably(base, site.other())) {
                    kept.last_defeat = base.last_defeat;
                }
                self.grant(kept, choice.rule, circumstances);
            }
            // Waiting out the poll keeps a hopeless case from being polled without pause.
            _ if self.is_troubled() && circumstances.patience == Patience::Fresh => {}
            _ => self.phase = Phase::Calm,
        }
    }

    /// Whether nothing is wrong but that `site` is leaving, at no risk to its hosts.
    fn leaves_amicably(&self, base: &Config, site: Site) -> bool {
        let reports = || base.members.iter().map(|seat| self.present(seat.node));
        reports().all(|it| it.is_some_and(|it| it.answered == self.poll && it.suspects.is_empty()))
            && reports().flatten().any(|it| it.seat.site == site && it.harmless)
    }

    pub(super) fn is_troubled(&self) -> bool {
        let Some(in_force) = &self.in_force else { return false };
        self.members_present().any(|(_, report)| {
            report.in_force_id() == Some(in_force.id)
                && (report.is_out() || !report.is_sociable() || report.adopted.is_some())
        })
    }

    /// A member that adopted a dead grant is stuck until a newer one is in force.
    pub(super) fn is_worth_granting(&self, choice: &Choice) -> bool {
        choice.rule != Rule::Reissue || self.members_present().any(|(_, r)| r.adopted.is_some())
    }

    pub(super) fn choose(&self, counts: impl Fn(&Report) -> bool) -> Option<Choice> {
        let in_force = self.in_force.as_ref()?;
        let current = |report: &&Report| report.in_force_id() == Some(in_force.id);
        choice::choose(in_force, |node| self.present(node).filter(current).filter(|r| counts(r)))
    }
}
