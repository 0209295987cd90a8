//! What a gateway says of itself with each call to the manager, and learns of its own past.
//!
//! It is said in headers, because it matters while an older version is in force, whose bodies cannot change.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use super::wire::RunId;

/// The header of a gateway's call that has its [`Introduction`], as JSON.
pub const INTRODUCTION_HEADER: &str = "twinsite-gateway";

/// The header of an answer to a gateway of which the deployment has heard an earlier run.
pub const RETURNING_HEADER: &str = "twinsite-returning";

/// Whether a gateway lets clients write over TCP by a volume's plain name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum AnonymousWrites {
    /// A gateway of the last release uses the other name while it has a writer from before version 20.
    #[default]
    #[serde(alias = "at-stake")]
    None,
    /// Its settings allow it.
    Allowed,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Introduction {
    pub run: RunId,
    pub anonymous_writes: AnonymousWrites,
}

/// The gateway's end of the introduction.
#[derive(Clone)]
pub struct Introducer {
    pub anonymous_writes: AnonymousWrites,
    /// What the manager's first answer has said. It is set before any order is applied.
    pub is_returning: Arc<OnceLock<bool>>,
}

impl Default for Introducer {
    fn default() -> Introducer {
        let anonymous_writes = AnonymousWrites::default();
        Introducer { anonymous_writes, is_returning: Arc::default() }
    }
}

impl Introducer {
    pub(super) fn header(&self, run: RunId) -> String {
        let introduction = Introduction { run, anonymous_writes: self.anonymous_writes };
        serde_json::to_string(&introduction).expect("it is plain data")
    }
}
