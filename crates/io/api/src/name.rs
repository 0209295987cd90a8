//! The validated name of a group, volume, node or host.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

const LEN_MAX: usize = 128;

/// A name that needs no quoting in a URL, a shell or a CSV file.
#[derive(
    Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema,
)]
#[serde(try_from = "String")]
pub struct Name(#[schemars(regex(pattern = r"^[A-Za-z0-9_][A-Za-z0-9_.:-]{0,127}$"))] String);

/// The error for a string that is not a valid [`Name`].
#[derive(Debug, thiserror::Error)]
#[error(
    "{0:?} is not a valid name: use 1 to {LEN_MAX} letters, digits and _ - . : \
     and begin with a letter, a digit or _"
)]
pub struct BadName(String);

impl Name {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Whether it is the prefix, a hyphen and so many hexadecimal digits.
    pub fn is_made_from_id(&self, prefix: &str, digits: usize) -> bool {
        let id = self.0.strip_prefix(prefix).and_then(|it| it.strip_prefix('-'));
        id.is_some_and(|id| id.len() == digits && id.bytes().all(|it| it.is_ascii_hexdigit()))
    }
}

impl TryFrom<String> for Name {
    type Error = BadName;

    fn try_from(text: String) -> Result<Name, BadName> {
        let plain = |c: char| c.is_ascii_alphanumeric() || c == '_';
        let valid = text.len() <= LEN_MAX
            && text.starts_with(plain)
            && text.chars().all(|c| plain(c) || "-.:".contains(c));
        if valid { Ok(Name(text)) } else { Err(BadName(text)) }
    }
}

impl std::str::FromStr for Name {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Name, BadName> {
        text.to_owned().try_into()
    }
}

impl std::borrow::Borrow<str> for Name {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl std::fmt::Display for Name {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_plain_names_are_accepted() {
        for good in ["a", "0", "_x", "vm-17.disk:0", &"n".repeat(LEN_MAX)] {
            assert!(good.parse::<Name>().is_ok(), "{good}");
        }
        for bad in ["", "..", "-f", "a b", "a/b", "a,b", "é", &"n".repeat(LEN_MAX + 1)] {
            assert!(bad.parse::<Name>().is_err(), "{bad}");
        }
    }
}
