//! Which images a promotion would go on from, and which of them are older than they should be.
//!
//! The group's own figures say what is lost if the heirs have all that was written while their site
//! was in. Three kinds of image have less: that of a copy which left before the rest of its site, one
//! whose disk has been rolled back, and one that the other members omitted. The configuration's
//! [`Leaver`]s tell these from a sound one.
//!
//! Where the site has no image of a shard, the other site's is taken. The shards then stand at different
//! moments, so every image that is not current counts as an older one.

use std::cmp::Reverse;

use super::{Case, Circumstances, Vouchers};
use crate::config::{Config, Leaver, Reach};
use crate::ids::{NodeId, ShardIndex, Site};
use crate::layout::Seat;
use crate::membership::{Fitness, Report};
use crate::sabotage::{self, Bug};
use crate::status::{ImageAge, OlderImage, PromotedImage};
use crate::time::WallTime;

/// An image within the witness's reach.
pub(super) struct Heir {
    pub(super) seat: Seat,
    pub(super) reach: Reach,
    damaged: bool,
    /// Whether another image at its site is known to have writes that were committed without it.
    behind_sibling: bool,
    age: Age,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Age {
    /// As new as any at its site should be.
    Latest,
    LeftEarlier(WallTime),
    RolledBack,
    /// The other members committed without it, or may have.
    Omitted,
}

impl Heir {
    pub(super) fn as_older(&self) -> Option<OlderImage> {
        match self.age {
            Age::Latest => None,
            Age::LeftEarlier(at) => Some(OlderImage { seat: self.seat, left: Some(at) }),
            Age::RolledBack | Age::Omitted => Some(OlderImage { seat: self.seat, left: None }),
        }
    }

    /// Whether the copy that left as `leaver` may have writes that this image lacks.
    pub(super) fn may_be_behind(&self, leaver: &Leaver) -> bool {
        self.reach < leaver.reach || self.age == Age::Omitted
    }
}

/// The shards of `base` that none of `heirs` has an image of.
pub(super) fn shards_without(base: &Config, heirs: &[Heir]) -> Vec<ShardIndex> {
    let mut shards: Vec<_> = base.members.iter().map(|seat| seat.shard).collect();
    shards.dedup();
    shards.retain(|shard| heirs.iter().all(|heir| heir.seat.shard != *shard));
    shards
}

impl Case {
    /// The best images at `site`, and the other site's for the shards that it lacks. A shard may
    /// still be left without.
    pub(super) fn heirs(&self, base: &Config, site: Site, vouchers: Vouchers) -> Vec<Heir> {
        let mut heirs = self.best_images(base, site, vouchers);
        let mut borrowed = self.best_images(base, site.other(), vouchers);
        borrowed.retain(|it| heirs.iter().all(|heir| heir.seat.shard != it.seat.shard));
        if !heirs.is_empty() && !borrowed.is_empty() {
            heirs.append(&mut borrowed);
            for heir in heirs.iter_mut().filter(|heir| heir.age == Age::Latest) {
                heir.age =
                    base.leaver(heir.seat.node).map_or(heir.age, |it| Age::LeftEarlier(it.at));
            }
        }
        heirs
    }

    fn best_images(&self, base: &Config, site: Site, vouchers: Vouchers) -> Vec<Heir> {
        let at_site = base.seats().filter(|seat| seat.site == site);
        let mut heirs: Vec<_> = at_site.filter_map(|it| self.heir(base, it, vouchers)).collect();
        heirs.sort_by_key(|heir| {
            let older =
                (heir.age != Age::Latest).then_some((heir.behind_sibling, Reverse(heir.reach)));
            (heir.seat.shard, older, heir.damaged)
        });
        // An image that is older, or is known to have lost records, is taken alone or not at all.
        heirs.dedup_by(|heir, better| {
            heir.seat.shard == better.seat.shard && (heir.damaged || heir.age != Age::Latest)
        });
        heirs
    }

    /// An empty copy among `nodes` with which `shard` could start again, at `site` if there is one.
    pub(super) fn empty_copy(
        &self,
        shard: ShardIndex,
        site: Site,
        nodes: &[NodeId],
    ) -> Option<Seat> {
        let reports = nodes.iter().filter_map(|node| self.live(*node));
        let empty = reports.filter(|it| it.fitness == Fitness::Blank && it.seat.shard == shard);
        empty.map(|report| report.seat).min_by_key(|seat| seat.site != site)
    }

    /// The reports of the other members of `seat`'s shard.
    fn peer_reports(&self, base: &Config, seat: Seat) -> impl Iterator<Item = &Report> {
        let peers = base.members_of(seat.shard).filter(move |it| it.node != seat.node);
        peers.filter_map(|it| self.live(it.node))
    }

    /// Whether a member may lack writes that its shard committed. Each of the other three would have
    /// recorded that. One of them may have been rolled back since, so it takes one trusted log to rule
    /// it out, or two whole ones.
    fn may_have_been_omitted(&self, base: &Config, report: &Report) -> bool {
        let peers = || self.peer_reports(base, report.seat);
        let is_ruled_out = peers().any(|it| it.fitness == Fitness::Trusted)
            || peers().filter(|it| !it.is_out() && !it.damaged).count() >= 2;
        peers().any(|it| it.omissions.omitted.contains(&report.seat.node))
            || (report.omissions.may_be_omitted && !is_ruled_out)
    }

    fn heir(&self, base: &Config, seat: Seat, vouchers: Vouchers) -> Option<Heir> {
        let report = self.live(seat.node).filter(|report| report.fitness != Fitness::Blank)?;
        let leaver = base.leaver(seat.node);
        let owed = leaver.map(|it| it.reach).or_else(|| vouchers(seat.node)).unwrap_or_default();
        let reach = match report.sealed {
            Some((seal, reach)) if base.admission_of(seat.node) == Some(seal) => reach,
            _ if report.fitness == Fitness::Trusted => owed,
            _ => report.reach,
        };
        let among_last = !base.has_site(seat.site) && base.fallback.contains(&seat.node);
        let age = match leaver {
            Some(leaver) if leaver.omitted && !sabotage::active(Bug::PromoteOmitted) => {
                Age::Omitted
            }
            None if self.may_have_been_omitted(base, report) => Age::Omitted,
            _ if reach < owed && !sabotage::active(Bug::TrustOldHeir) => Age::RolledBack,
            // Nothing says how much a member should have beyond its voucher.
            None if report.damaged => Age::RolledBack,
            Some(leaver) if !among_last => Age::LeftEarlier(leaver.at),
            _ => Age::Latest,
        };
        // An omitted log may end in entries that never committed, so its length proves nothing.
        let mut siblings = self.peer_reports(base, seat).filter(|it| it.seat.site == seat.site);
        let behind_sibling = siblings.any(|it| it.omissions.omitted.contains(&seat.node));
        Some(Heir { seat, reach, damaged: report.damaged, behind_sibling, age })
    }

    /// The images that a promotion of each site would take now. There are none while every member
    /// is well, unless the group needs both sites and so may be stopped by a cut link.
    pub fn promoted_images(&self, vouchers: Vouchers) -> [Vec<PromotedImage>; 2] {
        let is_well = |node| self.live(node).is_some_and(|it| it.fitness == Fitness::Trusted);
        let is_troubled = |config: &&Config| {
            config.is_crossed() || !config.members.iter().all(|it| is_well(it.node))
        };
        let Some(base) = self.in_force.as_ref().filter(is_troubled) else {
            return Default::default();
        };
        let describe = |heir: Heir| {
            let age = match (heir.age, base.leaver(heir.seat.node)) {
                (Age::Latest, None) => ImageAge::Current,
                (Age::Latest, Some(leaver)) => ImageAge::LeftWithSite(leaver.at),
                (Age::LeftEarlier(at), _) => ImageAge::LeftEarlier(at),
                (Age::RolledBack | Age::Omitted, _) => ImageAge::Unknown,
            };
            PromotedImage { seat: heir.seat, age }
        };
        Site::BOTH.map(|site| self.heirs(base, site, vouchers).into_iter().map(describe).collect())
    }

    /// Brings the leavers of `next` into line with its absent copies. Whatever any member has
    /// committed is durable at those who now leave, unless they were omitted. A member that learns of an
    /// omission after its report refuses the grant.
    pub(super) fn note_leavers(&self, next: &mut Config, circumstances: &Circumstances) {
        let leaver = |seat: &Seat| {
            next.leaver(seat.node).copied().unwrap_or_else(|| {
                let knows =
                    |it: &Report| it.seat.shard == seat.shard && it.fitness == Fitness::Trusted;
                let told =
                    self.members_present().filter(|(_, it)| knows(it)).map(|(_, it)| it.reach);
                let reach =
                    told.chain((circumstances.vouchers)(seat.node)).max().unwrap_or_default();
                let mut kept = next.members_of(seat.shard).filter_map(|it| self.live(it.node));
                let omitted = kept.any(|it| it.omissions.omitted.contains(&seat.node));
                Leaver {
                    node: seat.node,
                    at: circumstances.wall,
                    reach,
                    omitted,
                    passed_over: false,
                }
            })
        };
        next.leavers = next.absent.iter().map(leaver).collect();
    }

    /// The report of a copy that is connected now, whomever it is sworn to.
    pub(super) fn live(&self, node: NodeId) -> Option<&Report> {
        self.testimonies.get(node).filter(|it| it.live).map(|testimony| &testimony.report)
    }
}
