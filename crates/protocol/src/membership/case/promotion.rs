//! The operator's way out when nobody can vouch for a group.

use serde::{Deserialize, Serialize};

use super::{Case, Circumstances};
use crate::config::Era;
use crate::ids::{NodeId, Site};
use crate::layout::Seat;
use crate::membership::Fitness;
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
    /// Grants the group to the images at `site`, in a new era that outranks every term. It also
    /// outranks `known`, the newest era that the manager has seen, of which we may not have heard.
    pub fn promote(
        &mut self,
        site: Site,
        known: Era,
        circumstances: &Circumstances,
    ) -> Result<(), PromotionRefused> {
        let base = self.in_force.as_ref().ok_or(PromotionRefused::UnknownGroup)?;
        let fitness = |seat: Seat| {
            let testimony = self.testimonies.get(&seat.node).filter(|testimony| testimony.live);
            testimony.map(|testimony| testimony.report.fitness)
        };
        let trusted = |seat| fitness(seat) == Some(Fitness::Trusted);
        let current = |seat| trusted(seat) || fitness(seat) == Some(Fitness::Unvouched);

        // A site that is whole still waits for a member whose last run never swore to this term.
        let can_go_on = |site| {
            let at_site = base.members.iter().copied().filter(|seat| seat.site == site);
            let winners: Vec<_> = at_site.filter(|seat| trusted(*seat)).collect();
            base.is_covered_by(&winners, |_| true) && self.oaths_cover(&winners, |_| true)
        };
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
        // A copy that is known to have lost records is taken alone or not at all.
        let damaged = |seat: &Seat| self.testimonies[&seat.node].report.damaged;
        members.sort_by_key(|seat| (seat.shard, damaged(seat)));
        members.dedup_by(|seat, better| seat.shard == better.shard && damaged(seat));
        if !base.is_covered_by(&members, |_| true) {
            return Err(PromotionRefused::NoImage);
        }

        let mut promoted = base.keeping(members);
        // However the site left, its hosts may have seen writes that its images lack.
        if !base.has_site(site) {
            promoted.defeat(site);
        }
        let promotions = base.id.era.max(known).promotions.saturating_add(1);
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
    use crate::config::{Config, ConfigId, Term};
    use crate::ids::{Boot, ShardIndex, WitnessId};
    use crate::membership::{Allegiance, Image, Patience, Pledge, Poll, Report};
    use crate::tables::Few;

    fn seat(node: u32) -> Seat {
        let site = if node == 0 { Site::B } else { Site::A };
        Seat { shard: ShardIndex(0), site, node: NodeId(node) }
    }

    /// Node 0 is the survivor, and has gone.
    fn base() -> Config {
        Config {
            id: ConfigId { term: Term { counter: 1, ..Term::default() }, ..ConfigId::default() },
            prefer: Site::B,
            members: Few::from_slice(&[seat(0)]),
            absent: Few::from_slice(&[seat(1), seat(2)]),
            fallback: Few::from_slice(&[NodeId(1), NodeId(2)]),
            admissions: Few::new(),
            losses: [1, 0],
            last_defeat: [0; 2],
            exposed_since: None,
        }
    }

    fn left_behind(node: u32) -> Allegiance {
        Allegiance { image: Image::Stale, ..Allegiance::founder(NodeId(node), base()) }
    }

    /// A witness that hears only `copy` is told to promote it, and the copy adopts the grant.
    fn promote(copy: &mut Allegiance, witness: u8, nonce: u32, known: Era) -> Era {
        let (mut case, node) = (Case::remembered(base()), copy.node);
        let circumstances = Circumstances {
            witness: WitnessId(witness),
            nonce,
            wall: Default::default(),
            connected: &|other| other == node,
            patience: Patience::Fresh,
        };
        let report = Report {
            seat: seat(node.0),
            boot: Boot(1),
            sworn: copy.sworn,
            in_force: copy.in_force.clone(),
            adopted: copy.adopted.clone(),
            fitness: Fitness::Stale,
            damaged: false,
            answered: Poll(0),
            suspects: Few::new(),
            met: Few::new(),
            joiners: Vec::new(),
            departing: false,
            harmless: false,
            wish: None,
        };
        case.hear(node, report);
        case.promote(Site::A, known, &circumstances).unwrap();
        let ruling = case.ruling(node, circumstances.connected).unwrap();
        copy.apply(&copy.swear(&ruling).unwrap());
        let grant = copy.grant_to_adopt(&ruling).unwrap().clone();
        copy.apply(&Pledge::Adopt(grant.clone()));
        grant.id.era
    }

    #[test]
    fn of_two_promotions_of_one_copy_the_later_wins_whatever_the_nonces() {
        let mut copy = left_behind(1);
        let first = promote(&mut copy, 1, u32::MAX, Era::default());
        assert!(promote(&mut copy, 0, 0, Era::default()) > first);
    }

    #[test]
    fn a_promotion_outranks_one_that_only_the_manager_has_heard_of() {
        let first = promote(&mut left_behind(1), 1, u32::MAX, Era::default());
        assert!(promote(&mut left_behind(2), 0, 0, first) > first);
    }
}
