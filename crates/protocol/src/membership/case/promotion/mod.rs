//! The operator's way out when nobody can vouch for a group.

use serde::{Deserialize, Serialize};

use super::heirs::{Heir, shards_without};
use super::{Case, Circumstances};
use crate::config::{Era, Roster};
use crate::ids::{NodeId, ShardIndex, Site};
use crate::layout::Seat;
use crate::membership::Fitness;
use crate::status::{OlderImage, Rule};

/// The operator's word that a group is to go on at `site`, and that the survivor is off.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promotion {
    pub site: Site,
    /// The newest era that the manager has seen, of which the witness may not have heard.
    pub known: Era,
    /// Whether the word extends to an [`OlderImage`].
    pub accept_older: bool,
    /// Empty copies whose layout deletes every volume of their shard. A shard that has no image
    /// may start again on one of these. Any other empty copy would serve its volumes as zeros.
    pub emptied: Vec<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum PromotionRefused {
    #[error("the witness has not heard of this group")]
    UnknownGroup,
    #[error("a current copy is reachable, so there is no need to lose anything")]
    CurrentCopyReachable(NodeId),
    #[error("that site has no image of the group within the witness's reach")]
    NoImage,
    #[error("neither site has an image of some of the group's shards within the witness's reach")]
    ShardsWithoutImage(Vec<ShardIndex>),
    #[error("that site's best image lacks writes from while it was in sync")]
    OlderImages(Vec<OlderImage>),
}

impl Case {
    /// Grants the group to the images at a site, in a new era that outranks every term.
    pub fn promote(
        &mut self,
        Promotion { site, known, accept_older, emptied }: Promotion,
        circumstances: &Circumstances,
    ) -> Result<(), PromotionRefused> {
        let base = self.in_force.as_ref().ok_or(PromotionRefused::UnknownGroup)?;
        let fitness = |seat: Seat| self.live(seat.node).map(|report| report.fitness);
        let is_omitted = |node| {
            let mut reports = base.members.iter().filter_map(|seat| self.live(seat.node));
            reports.any(|report| report.omissions.omitted.contains(&node))
        };
        let trusted =
            |seat: Seat| fitness(seat) == Some(Fitness::Trusted) && !is_omitted(seat.node);
        let current = |seat| trusted(seat) || fitness(seat) == Some(Fitness::Unvouched);

        // A site that is whole still waits for a member whose last run never swore to this term.
        let can_go_on = |site| {
            let at_site = base.members.iter().copied().filter(|seat| seat.site == site);
            let winners: Vec<_> = at_site.filter(|seat| trusted(*seat)).collect();
            // Any other member that is present makes up the quorum, even if it is then removed.
            base.is_current_in(&winners, |node| self.live(node))
                && base.could_go_on_with(|node| self.present(node).is_some())
                && self.oaths_cover(&winners, |_| true)
        };
        let serves_crossed = |seat: Seat| {
            trusted(seat) && self.present(seat.node).is_some_and(|it| it.reaches_other_site)
        };
        let crossed: Vec<_> =
            base.members.iter().copied().filter(|it| serves_crossed(*it)).collect();
        let needless = self.decides()
            && (Site::BOTH.into_iter().any(can_go_on)
                || base.is_current_in(&crossed, |node| self.live(node)));
        let wrong_site = !base.has_site(site) && base.is_covered_by(&base.members, current);
        if let Some(seat) = base.members.iter().find(|s| current(**s) && (needless || wrong_site)) {
            return Err(PromotionRefused::CurrentCopyReachable(seat.node));
        }

        let heirs = self.heirs(base, site, circumstances.vouchers);
        if heirs.is_empty() {
            return Err(PromotionRefused::NoImage);
        }
        let lost = shards_without(base, &heirs);
        let restart = |shard| self.empty_copy(shard, site, &emptied);
        let Some(empty) = lost.iter().copied().map(restart).collect::<Option<Vec<_>>>() else {
            return Err(PromotionRefused::ShardsWithoutImage(lost));
        };
        let older: Vec<_> = heirs.iter().filter_map(Heir::as_older).collect();
        if !older.is_empty() && !accept_older {
            return Err(PromotionRefused::OlderImages(older));
        }

        let mut promoted =
            base.keeping(heirs.iter().map(|it| it.seat).chain(empty.clone()).collect());
        promoted.started_empty = empty.iter().map(|seat| seat.node).collect();
        self.note_leavers(&mut promoted, circumstances);
        let Roster { absent, leavers, .. } = &mut *promoted;
        for (seat, leaver) in absent.iter().zip(leavers) {
            let mut older = heirs.iter().filter(|heir| heir.as_older().is_some());
            leaver.passed_over |=
                older.any(|heir| heir.seat.shard == seat.shard && heir.may_be_behind(leaver));
        }
        // However the site left, its hosts may have seen writes that its images lack.
        for site in Site::BOTH {
            if promoted.has_site(site) && !base.has_site(site) {
                promoted.defeat(site);
            }
        }
        let promotions = base.id.era.max(known).promotions.saturating_add(1);
        self.start_term(circumstances);
        promoted.id.era = Era { promotions, term: self.term.expect("a term has just begun") };
        let era = promoted.id.era;
        promoted.restarts.retain(|(shard, _)| !lost.contains(shard));
        promoted.restarts.extend(lost.iter().map(|shard| (*shard, era)));
        self.grant(promoted, Rule::Promotion, circumstances);
        Ok(())
    }
}

#[cfg(test)]
mod tests;
