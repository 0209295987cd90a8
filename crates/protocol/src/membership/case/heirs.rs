//! Which images a promotion would go on from, and which of them are older than they should be.
//!
//! The group's own figures say what is lost if the heirs have all that was written while their site
//! was in. Two kinds of image have less: that of a copy which left before the rest of its site, and
//! one whose disk has been rolled back. The configuration's [`Leaver`]s tell both from a sound one.

use std::cmp::Reverse;

use super::{Case, Circumstances, Vouchers};
use crate::config::{Config, Leaver, Reach};
use crate::ids::{NodeId, Site};
use crate::layout::Seat;
use crate::membership::{Fitness, Report};
use crate::sabotage::{self, Bug};
use crate::status::OlderImage;
use crate::time::WallTime;

/// An image within the witness's reach.
pub(super) struct Heir {
    pub(super) seat: Seat,
    pub(super) reach: Reach,
    damaged: bool,
    age: Age,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Age {
    /// As new as any at its site should be.
    Latest,
    LeftEarlier(WallTime),
    RolledBack,
}

impl Heir {
    pub(super) fn as_older(&self) -> Option<OlderImage> {
        match self.age {
            Age::Latest => None,
            Age::LeftEarlier(at) => Some(OlderImage { seat: self.seat, left: Some(at) }),
            Age::RolledBack => Some(OlderImage { seat: self.seat, left: None }),
        }
    }
}

impl Case {
    /// The best images at `site`, if it has one for every shard.
    pub(super) fn heirs(&self, site: Site, vouchers: Vouchers) -> Option<Vec<Heir>> {
        let base = self.in_force.as_ref()?;
        let at_site = base.seats().filter(|seat| seat.site == site);
        let mut heirs: Vec<_> = at_site.filter_map(|it| self.heir(base, it, vouchers)).collect();
        heirs.sort_by_key(|heir| {
            let older = (heir.age != Age::Latest).then_some(Reverse(heir.reach));
            (heir.seat.shard, older, heir.damaged)
        });
        // An image that is older, or is known to have lost records, is taken alone or not at all.
        heirs.dedup_by(|heir, better| {
            heir.seat.shard == better.seat.shard && (heir.damaged || heir.age != Age::Latest)
        });
        let inherited = |member: &Seat| heirs.iter().any(|heir| heir.seat.shard == member.shard);
        base.members.iter().all(inherited).then_some(heirs)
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
            _ if reach < owed && !sabotage::active(Bug::TrustOldHeir) => Age::RolledBack,
            // Nothing says how much a member should have beyond its voucher.
            None if report.damaged => Age::RolledBack,
            Some(leaver) if !among_last => Age::LeftEarlier(leaver.at),
            _ => Age::Latest,
        };
        Some(Heir { seat, reach, damaged: report.damaged, age })
    }

    /// The older images that a promotion of either site would take. With every member well, there
    /// can be no promotion.
    pub fn older_images(&self, vouchers: Vouchers) -> Vec<OlderImage> {
        let is_well = |node| self.live(node).is_some_and(|it| it.fitness == Fitness::Trusted);
        if self.in_force.iter().flat_map(|config| &config.members).all(|it| is_well(it.node)) {
            return Vec::new();
        }
        let heirs = Site::BOTH.into_iter().filter_map(|site| self.heirs(site, vouchers));
        heirs.flatten().filter_map(|heir| heir.as_older()).collect()
    }

    /// Brings the leavers of `next` into line with its absent copies. Whatever any member has
    /// committed is durable at those who now leave.
    pub(super) fn note_leavers(&self, next: &mut Config, circumstances: &Circumstances) {
        let leaver = |seat: &Seat| {
            next.leaver(seat.node).copied().unwrap_or_else(|| {
                let knows =
                    |it: &Report| it.seat.shard == seat.shard && it.fitness == Fitness::Trusted;
                let told =
                    self.members_present().filter(|(_, it)| knows(it)).map(|(_, it)| it.reach);
                let reach =
                    told.chain((circumstances.vouchers)(seat.node)).max().unwrap_or_default();
                Leaver { node: seat.node, at: circumstances.wall, reach, passed_over: false }
            })
        };
        next.leavers = next.absent.iter().map(leaver).collect();
    }

    /// The report of a copy that is connected now, whomever it is sworn to.
    pub(super) fn live(&self, node: NodeId) -> Option<&Report> {
        self.testimonies.get(node).filter(|it| it.live).map(|testimony| &testimony.report)
    }
}
