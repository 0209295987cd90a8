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
        let answer = |node| self.present(node).filter(current).filter(|report| counts(report));
        let is_witness = !self.term?.is_a_members();
        let is_allowed = |choice: &Choice| is_witness || in_force.member_may_keep(&choice.members);
        // If one member complains of the whole other site, a witness may keep the preferred site. A
        // member's term may not, so it removes the one that complains.
        let without = |gone| choice::choose(in_force, |node| answer(node).filter(|_| node != gone));
        let complainers =
            self.members_present().filter(|(_, it)| !is_witness && !it.suspects.is_empty());
        choice::choose(in_force, answer)
            .into_iter()
            .chain(complainers.filter_map(|(node, _)| without(node)))
            .find(is_allowed)
            .filter(|choice| choice.members.len() > 1 || self.may_leave_one_member(in_force))
            .filter(|choice| self.keeps_an_adopter(in_force, &choice.members))
    }

    /// A member's grant that this term took for void may be in force, and a later term may let a shard
    /// serve under it. So unless two of the shard's copies deny it, one that adopted it must stay. That
    /// copy cannot both serve under it and adopt the next grant.
    fn keeps_an_adopter(&self, in_force: &Config, kept: &[Seat]) -> bool {
        let report = |seat: &Seat| self.testimonies.get(seat.node).map(|it| &it.report);
        let adopted = in_force.members.iter().filter_map(|seat| report(seat)?.adopted.as_ref());
        let mut voided = adopted.filter(|grant| {
            let term = grant.id.term;
            grant.id > in_force.id && term.is_a_members() && Some(term) != self.term
        });
        let is_ruled_out = |grant: &Config, shard| {
            let holds = |seat: &Seat| report(seat).map(|it| it.adopted_id() == Some(grant.id));
            grant.members_of(shard).filter(|seat| holds(seat) == Some(false)).count() > 1
                || kept.iter().any(|seat| seat.shard == shard && holds(seat) == Some(true))
        };
        voided.all(|grant| kept.iter().all(|seat| is_ruled_out(grant, seat.shard)))
            || sabotage::active(Bug::DropEveryAdopter)
    }

    /// If only the survivor knew that a member's grant is in force, and its disk were rolled back, the
    /// members could void that grant and go on without ever asking the witness.
    fn may_leave_one_member(&self, in_force: &Config) -> bool {
        let reports = in_force.members.iter().filter_map(|seat| self.oath(seat.node));
        !in_force.id.term.is_a_members()
            || reports.filter(|report| report.in_force_id() == Some(in_force.id)).count() > 1
            || sabotage::active(Bug::LoneSurvivorOfMembersGrant)
    }
}
