//! A **muster** is the wait in which the members of a shard's shared volumes answer a site's loss.
//!
//! One entry begins it for every volume and one ends it, so they all judge the same silence.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::fence::{Fences, Now};
use super::{Applied, Log};
use crate::types::fence::{MUSTER, SLOW_MUSTER, SiteRoll};
use crate::types::ids::Site;
use crate::types::position::Index;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Musters {
    /// The entry that has begun the one that is under way.
    open: Option<Index>,
    /// Each site's last [`Entry::Cut`](super::Entry::Cut).
    cuts: [Index; 2],
}

impl Log {
    pub(crate) fn open_muster(&self) -> Option<Index> {
        self.musters.open
    }

    /// How long that lasts in all.
    pub(crate) fn length_of_muster(&self) -> Duration {
        if self.fences.values().any(Fences::has_slow_absentees) { SLOW_MUSTER } else { MUSTER }
    }

    /// Whether a cut of `site` that was noticed at the entry `noticed` has been allowed for.
    pub(crate) fn covers_cut(&self, site: Site, noticed: Index) -> bool {
        self.musters.cuts[site.index()] > noticed || self.splits.covers_cut(site, noticed)
    }

    pub(super) fn muster_for_sites(&mut self, roll: SiteRoll) -> Option<Applied> {
        let lost = self.splits.take_roll(roll);
        self.raise_fences();
        self.begin_muster(&lost, true)
    }

    pub(super) fn muster_for_cut(&mut self, site: Site) -> Option<Applied> {
        self.musters.cuts[site.index()] = self.tail.base.index;
        self.begin_muster(&[site], false)
    }

    fn begin_muster(&mut self, lost: &[Site], is_dated: bool) -> Option<Applied> {
        let now = Now { era: self.tail.base.view.era, index: self.tail.base.index };
        let mut calls = Vec::new();
        for (volume, fences) in self.fences.iter_mut().filter(|_| !lost.is_empty()) {
            let gateways = fences.begin_muster(now, lost, is_dated);
            calls.extend(gateways.into_iter().map(|it| (it, *volume)));
        }
        if self.fences.values().any(|it| it.check_muster().is_err()) {
            self.musters.open = Some(now.index);
        }
        (!calls.is_empty()).then_some(Applied::Muster(calls))
    }

    pub(super) fn end_muster(&mut self, loss: Index) {
        if self.musters.open.take_if(|it| *it == loss).is_some() {
            self.fences.values_mut().for_each(Fences::end_muster);
        }
    }
}
