//! The policies of all the layouts that a copy has had, merged.
//!
//! A copy that is out of sync has only its layouts to tell it of new fences. If it is promoted it
//! needs them all, although its latest layout may come from an old catalog that knows of none.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::mutants::{self, Mutant};
use crate::types::fence::FencePolicy;
use crate::types::ids::VolumeId;
use crate::types::layout::Layout;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WantedFences(BTreeMap<VolumeId, FencePolicy>);

impl WantedFences {
    pub(crate) fn of(layout: &Layout) -> WantedFences {
        WantedFences(layout.fences.iter().cloned().collect())
    }

    pub(crate) fn follow(&mut self, layout: &Layout) {
        if mutants::active(Mutant::ReviveAttachment) {
            self.0.clear();
        }
        // The manager may withdraw a deletion that no log has.
        self.0.values_mut().for_each(|policy| policy.presence = Default::default());
        for (volume, policy) in &layout.fences {
            self.0.entry(*volume).or_default().merge(policy);
        }
        for volume in &layout.deleted_volumes {
            self.0.remove(volume);
        }
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (VolumeId, &FencePolicy)> {
        self.0.iter().map(|(volume, policy)| (*volume, policy))
    }
}
