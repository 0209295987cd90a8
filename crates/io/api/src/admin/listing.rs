//! The options with which a program goes through long lists.

use schemars::JsonSchema;
use serde::Deserialize;

use super::Label;
use crate::Name;

/// The query string of a list that can be read in pages.
#[derive(Clone, Debug, Deserialize, JsonSchema)]
pub struct Page {
    pub group: Option<Name>,
    /// List at most this many.
    pub limit: Option<usize>,
    /// Sort by group and then by name, and begin after this `GROUP/NAME`, or after this group in the list of
    /// groups. It need not exist any more. Leave it empty for the first page.
    pub after: Option<String>,
}

/// The query string of a list of groups or volumes.
#[derive(Clone, Debug, Deserialize, JsonSchema)]
pub struct WithLabel {
    /// List only those with this label: `KEY=VALUE`, or `KEY` for any value.
    pub label: Option<Label>,
}
