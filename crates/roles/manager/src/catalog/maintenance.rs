//! The catalog's record of planned maintenance.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use twinsite_api::admin::RoleKind;
use twinsite_protocol::types::time::WallTime;

use crate::clock;

/// The window of each process, by name. One that has ended counts for nothing, so that a forgotten
/// maintenance does not keep a lost node's copies from being rebuilt.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Maintenance(pub BTreeMap<String, Window>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Window {
    pub role: RoleKind,
    pub until: WallTime,
}

impl Maintenance {
    pub(crate) fn covers(&self, process: &str) -> bool {
        self.0.get(process).is_some_and(|window| clock::wall_time() < window.until)
    }

    /// The record without the windows that have ended.
    pub(crate) fn current(&self) -> Maintenance {
        let mut current = self.clone();
        current.0.retain(|name, _| self.covers(name));
        current
    }
}
