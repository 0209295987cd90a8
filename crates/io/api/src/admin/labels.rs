//! Labels, which say what a group or a volume is for. They have no effect on it.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Name;

/// The most labels of one group or volume.
pub const LABELS_MAX: usize = 32;

const VALUE_LEN_MAX: usize = 256;

pub type Labels = BTreeMap<Name, LabelValue>;

/// A label's value: up to 256 characters, none of which is a control character.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(try_from = "String")]
pub struct LabelValue(#[schemars(regex(pattern = r"^[^\x00-\x1f\x7f-\x9f]{0,256}$"))] String);

#[derive(Debug, thiserror::Error)]
#[error("a label's value has at most {VALUE_LEN_MAX} characters, and no control character")]
pub struct BadLabelValue;

impl TryFrom<String> for LabelValue {
    type Error = BadLabelValue;

    fn try_from(text: String) -> Result<LabelValue, BadLabelValue> {
        let is_valid = text.chars().count() <= VALUE_LEN_MAX && !text.contains(char::is_control);
        is_valid.then_some(LabelValue(text)).ok_or(BadLabelValue)
    }
}

impl fmt::Display for LabelValue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// A request to change some labels. The others stay.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SetLabels {
    /// Null removes a label.
    pub labels: BTreeMap<Name, Option<LabelValue>>,
}

/// `KEY=VALUE`, or `KEY` alone.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(try_from = "String", into = "String")]
pub struct Label {
    pub key: Name,
    pub value: Option<LabelValue>,
}

impl Label {
    /// Without a value, any value will do.
    pub fn is_among(&self, labels: &Labels) -> bool {
        labels.get(&self.key).is_some_and(|it| self.value.as_ref().is_none_or(|own| own == it))
    }
}

impl FromStr for Label {
    type Err = Box<dyn std::error::Error + Send + Sync>;

    fn from_str(text: &str) -> Result<Label, Self::Err> {
        let (key, value) = text.split_once('=').map_or((text, None), |(key, it)| (key, Some(it)));
        let value = value.map(|it| it.to_owned().try_into()).transpose()?;
        Ok(Label { key: key.parse()?, value })
    }
}

impl TryFrom<String> for Label {
    type Error = <Label as FromStr>::Err;

    fn try_from(text: String) -> Result<Label, Self::Error> {
        text.parse()
    }
}

impl From<Label> for String {
    fn from(Label { key, value }: Label) -> String {
        value.map_or(key.to_string(), |value| format!("{key}={value}"))
    }
}
