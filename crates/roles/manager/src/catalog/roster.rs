//! The catalog's record of the processes that no other record or setting lists.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::WitnessId;

/// The names of the witnesses and managers that have been heard. An upgrade waits for them all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roster {
    pub witnesses: BTreeMap<WitnessId, String>,
    pub managers: BTreeSet<String>,
}
