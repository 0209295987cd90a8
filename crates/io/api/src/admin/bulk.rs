//! Acts on many groups or volumes at once.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::Site;

use super::Loss;
use crate::Name;

/// One request for each of `names`. If a name is unknown, nothing is done.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "Bulk{Request}")]
pub struct Bulk<Request> {
    pub names: Vec<Name>,
    #[serde(flatten)]
    pub request: Request,
}

/// What became of each name of a [`Bulk`]. One that fails does not stop the others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Outcomes {
    pub done: Vec<Name>,
    pub failed: Vec<Failure>,
}

/// Why the act failed for one name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Failure {
    pub name: Name,
    pub error: String,
}

/// What became of each group of a promotion in bulk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Promotions {
    /// Each with what it gave up.
    pub promoted: Vec<GroupLoss>,
    /// The groups that were left alone, because they serve.
    pub serving: Vec<Serving>,
    pub failed: Vec<Failure>,
}

/// What a promotion of one group gives up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct GroupLoss {
    pub name: Name,
    #[serde(flatten)]
    pub loss: Loss,
}

/// Where a group serves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Serving {
    pub name: Name,
    pub serving_sites: Vec<Site>,
}
