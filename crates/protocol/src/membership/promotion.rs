//! The operator's way out when nobody can vouch for a group.

use serde::{Deserialize, Serialize};

use super::{Case, Circumstances, Fitness};
use crate::config::Era;
use crate::ids::{NodeId, Site};
use crate::layout::Seat;
use crate::status::Rule;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum PromotionRefused {
    #[error("the witness has not heard of this group")]
    UnknownGroup,
    #[error("a current copy is reachable, so there is no need to lose anything")]
    CurrentCopyReachable(NodeId),
    #[error("that site has no complete image of the group within the witness's reach")]
    NoImage,
}

impl Case {
    /// Grants the group to the images at `site`, in a new era that outranks every term.
    pub fn promote(
        &mut self,
        site: Site,
        circumstances: &Circumstances,
    ) -> Result<(), PromotionRefused> {
        let base = self.in_force.as_ref().ok_or(PromotionRefused::UnknownGroup)?;
        let fitness = |seat: Seat| {
            let testimony = self.testimonies.get(&seat.node).filter(|testimony| testimony.live);
            testimony.map(|testimony| testimony.report.fitness)
        };
        let trusted = |seat| fitness(seat) == Some(Fitness::Trusted);
        let current = |seat| trusted(seat) || fitness(seat) == Some(Fitness::Unvouched);

        let can_go_on =
            |site| base.is_covered_by(&base.members, |it| it.site == site && trusted(it));
        let needless = self.decides() && Site::BOTH.into_iter().any(can_go_on);
        let wrong_site = !base.has_site(site) && base.is_covered_by(&base.members, current);
        if let Some(seat) = base.members.iter().find(|s| current(**s) && (needless || wrong_site)) {
            return Err(PromotionRefused::CurrentCopyReachable(seat.node));
        }

        let eligible = |seat: &Seat| match base.has_site(site) {
            true => base.has(seat.node),
            false => base.fallback.contains(&seat.node),
        };
        let has_image = |seat: &Seat| fitness(*seat).is_some_and(|f| f != Fitness::Blank);
        let at_site = base.seats().filter(|seat| seat.site == site);
        let mut members: Vec<_> = at_site.filter(eligible).filter(has_image).collect();
        // A view makes logs alike but not stores, so a damaged copy is taken alone or not at all.
        let damaged = |seat: &Seat| self.testimonies[&seat.node].report.damaged;
        members.sort_by_key(|seat| (seat.shard, damaged(seat)));
        members.dedup_by(|seat, better| seat.shard == better.shard && damaged(seat));
        if !base.is_covered_by(&members, |_| true) {
            return Err(PromotionRefused::NoImage);
        }

        let mut promoted = base.keeping(members);
        let promotions = base.id.era.promotions.saturating_add(1);
        // If the survivor's own site goes on, the other's image is no newer than it was.
        promoted.exposed_since = base.exposed_since.filter(|_| base.has_site(site));
        self.start_term(circumstances);
        promoted.id.era = Era { promotions, term: self.term.expect("a term has just begun") };
        self.grant(promoted, Rule::Promotion, circumstances);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Term;

    #[test]
    fn of_two_rival_promotions_the_later_term_wins_whatever_the_nonces() {
        let era = |counter, nonce| Era {
            promotions: 1,
            term: Term { counter, nonce, ..Term::default() },
        };
        assert!(era(4, 0) > era(3, u32::MAX));
    }
}
