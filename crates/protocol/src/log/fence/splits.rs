//! The rules of version 20 for a shared volume's member that has lost a split. They judge only the losses of that time.
//!
//! It stays out once another member has written. The log knows when each site dropped out.
//! Only the member's gateway knows whether it kept a serving path all the same, and says so in its [`Reach`].
//! A site that has no members cannot drop out, so the nodes log each cut of its gateways instead.

use serde::{Deserialize, Serialize};

use super::occupant::Occupant;
use super::seat::LastWrite;
use crate::mutants::{self, Mutant};
use crate::types::fence::{Fenced, Reach, SiteRoll};
use crate::types::ids::Site;
use crate::types::position::Index;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Splits {
    /// There is none before the first entry that names one.
    pub(crate) roll: Option<SiteRoll>,
    /// When each site last dropped out other than by a handover, or was found to have been cut off.
    lost: [Index; 2],
    /// Up to this entry, the site has had losses whose beginning is not known here: those before its last,
    /// and the cuts that it has had without members.
    undated: [Index; 2],
}

impl Splits {
    /// Says whether a site has been lost.
    pub(crate) fn follow(&mut self, now: Index, roll: SiteRoll) -> bool {
        let before = self.roll.replace(roll).unwrap_or(roll);
        for site in Site::BOTH.map(Site::index) {
            if roll.unclean_exits[site] != before.unclean_exits[site] {
                self.undated[site] = std::mem::replace(&mut self.lost[site], now);
            }
        }
        self.lost.contains(&now)
    }

    /// Returns the sites that have been lost, and leaves it to a muster to judge that.
    pub(crate) fn take_roll(&mut self, roll: SiteRoll) -> Vec<Site> {
        let before = self.roll.replace(roll).unwrap_or(roll).unclean_exits;
        let is_lost = |it: &Site| roll.unclean_exits[it.index()] != before[it.index()];
        Site::BOTH.into_iter().filter(is_lost).collect()
    }

    /// A gateway of `site` has been cut off, at some time before `now`.
    pub(crate) fn note_cut(&mut self, now: Index, site: Site) {
        (self.lost[site.index()], self.undated[site.index()]) = (now, now);
    }

    /// Whether a cut of `site` that was noticed at the entry `noticed` has been allowed for.
    pub(crate) fn covers_cut(&self, site: Site, noticed: Index) -> bool {
        self.undated[site.index()] > noticed
    }

    /// Whether it must ask for its seat again before it writes.
    pub(super) fn is_in_doubt(&self, member: &Occupant) -> bool {
        self.doubted_since(member).is_some()
    }

    /// Whether its memory must not move to another grant, which no split would count against.
    pub(super) fn keep_out(&self, member: &Occupant, last: Option<LastWrite>) -> bool {
        let last = last.filter(|it| it.grant != Some(member.number()));
        let has_missed =
            self.doubted_since(member).zip(last).is_some_and(|(since, it)| it.index > since);
        member.tenant.is_cut_off || has_missed
    }

    fn doubted_since(&self, member: &Occupant) -> Option<Index> {
        let sites = Site::BOTH.into_iter().filter(|it| member.site.is_none_or(|own| own == *it));
        let losses = sites.filter_map(|it| self.first_loss(it, member.cleared));
        losses.min().filter(|_| !mutants::active(Mutant::IgnoreSplit))
    }

    /// The earliest entry from which `site` may have been lost since the entry `cleared`.
    fn first_loss(&self, site: Site, cleared: Index) -> Option<Index> {
        let (lost, undated) = (self.lost[site.index()], self.undated[site.index()]);
        if mutants::active(Mutant::DoubtWinner) && self.lost[site.other().index()] > cleared {
            return Some(cleared);
        }
        (lost > cleared).then_some(if undated > cleared { cleared } else { lost })
    }

    /// The same for a member with this `reach`, unless it has had a serving path all along.
    fn out_since(&self, member: &Occupant, reach: Reach) -> Option<Index> {
        let lost = self.first_loss(reach.site, member.cleared);
        lost.filter(|lost| reach.served_since.is_none_or(|since| since > *lost))
    }

    /// Clears a member that has kept a serving path.
    pub(super) fn note_presence(&self, now: Index, member: &mut Occupant, reach: Reach) {
        member.site = Some(reach.site);
        if !member.tenant.is_cut_off && self.out_since(member, reach).is_none() {
            member.cleared = now;
        }
    }

    /// Whether it has been out since before the volume's `last` write.
    pub(super) fn has_missed(
        &self,
        member: &Occupant,
        reach: Option<Reach>,
        last: Option<LastWrite>,
    ) -> bool {
        let last = last.filter(|it| it.grant != Some(member.number()));
        let out_since = reach.and_then(|it| self.out_since(member, it));
        last.zip(out_since).is_some_and(|(it, since)| it.index > since)
            && !mutants::active(Mutant::IgnoreSplit)
    }

    /// Clears a member that is about to write, unless the volume's `last` write shuts it out.
    pub(super) fn admit(
        &self,
        now: Index,
        member: &mut Occupant,
        reach: Option<Reach>,
        last: Option<LastWrite>,
    ) -> Result<(), Fenced> {
        member.tenant.is_cut_off |= self.has_missed(member, reach, last);
        member.site = reach.map(|it| it.site);
        if member.tenant.is_cut_off {
            return Err(Fenced::CutOff);
        }
        member.cleared = now;
        Ok(())
    }
}
