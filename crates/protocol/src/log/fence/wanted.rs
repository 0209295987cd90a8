//! The policies of all the layouts that a copy has had, merged.
//!
//! A copy that is out of sync has only its layouts to tell it of new fences. If it is promoted it
//! needs them all, although its latest layout may come from an old catalog that knows of none.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::mutants::{self, Mutant};
use crate::types::fence::FencePolicy;
use crate::types::ids::VolumeId;
use crate::types::layout::Layout;

/// A copy of the replica that a checkpoint causes shares them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WantedFences(Arc<BTreeMap<VolumeId, FencePolicy>>);

impl WantedFences {
    pub(crate) fn of(layout: &Layout) -> WantedFences {
        WantedFences(Arc::new(layout.fences.iter().cloned().collect()))
    }

    pub(crate) fn follow(&mut self, layout: &Layout) {
        let all = Arc::make_mut(&mut self.0);
        if mutants::active(Mutant::ReviveAttachment) {
            all.clear();
        }
        // The manager may withdraw a deletion that no log has.
        all.values_mut().for_each(|policy| policy.presence = Default::default());
        for (volume, policy) in &layout.fences {
            all.entry(*volume).or_default().merge(policy);
        }
        for volume in &layout.deleted_volumes {
            all.remove(volume);
        }
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (VolumeId, &FencePolicy)> {
        self.0.iter().map(|(volume, policy)| (*volume, policy))
    }
}
