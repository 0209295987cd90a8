//! The names of hosts and subsystems.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use crate::pages::padded;

const LEN_MAX: usize = 223;
const DISCOVERY: &str = "nqn.2014-08.org.nvmexpress.discovery";

/// An NVMe qualified name. It is safe to print, since it has no control character.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Nqn(Arc<str>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("an NQN begins with \"nqn.\", and has at most {LEN_MAX} bytes of printable text")]
pub struct BadNqn;

impl Nqn {
    /// The subsystem that lists the others.
    pub fn discovery() -> Nqn {
        Nqn(DISCOVERY.into())
    }

    pub fn is_discovery(&self) -> bool {
        *self.0 == *DISCOVERY
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Reads a field in which a zero byte ends the name.
    pub fn from_field(field: &[u8; 256]) -> Result<Nqn, BadNqn> {
        let name = field.split(|byte| *byte == 0).next().unwrap_or_default();
        str::from_utf8(name).map_err(|_| BadNqn)?.parse()
    }

    pub fn to_field(&self) -> [u8; 256] {
        padded(&self.0, 0)
    }
}

impl FromStr for Nqn {
    type Err = BadNqn;

    fn from_str(name: &str) -> Result<Nqn, BadNqn> {
        let is_valid =
            name.starts_with("nqn.") && name.len() <= LEN_MAX && !name.contains(char::is_control);
        is_valid.then(|| Nqn(name.into())).ok_or(BadNqn)
    }
}

impl fmt::Display for Nqn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}
