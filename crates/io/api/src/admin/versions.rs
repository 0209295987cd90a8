//! The versions that the processes run, and the end of an upgrade.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::version::Version;

use crate::sync::Build;

/// How far an upgrade has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct UpgradeStatus {
    /// The version of the formats and rules that are in use.
    pub in_force: Version,
    /// The newest version that any process knows. It exceeds `in_force` during an upgrade.
    pub newest: Version,
    /// Why `newest` cannot be put in force now.
    pub obstacle: Option<String>,
    pub processes: Vec<ProcessBuild>,
    /// How many groups have a copy in service whose log has yet to switch to `in_force`.
    pub groups_behind: usize,
}

/// What one node, gateway, witness or manager runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ProcessBuild {
    pub name: String,
    pub reachable: bool,
    /// As of its last call to this manager, if it has made one.
    pub build: Option<Build>,
}

/// The request to put the newest version in force, which cannot be undone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Finalize {
    /// Unheard processes that need not be waited for.
    #[serde(default)]
    pub without: Vec<String>,
}

impl UpgradeStatus {
    /// The name and the build of each process in reach.
    pub fn builds(&self) -> impl Iterator<Item = (&str, &Build)> {
        let heard = self.processes.iter().filter(|it| it.reachable);
        heard.filter_map(|it| Some((&*it.name, it.build.as_ref()?)))
    }

    /// Those that know the version in force, and whose folders an older build would still accept.
    pub fn unmarked(&self) -> impl Iterator<Item = &str> {
        let able = self.builds().filter(|(_, it)| it.versions.newest >= self.in_force);
        able.filter(|(_, it)| it.marked.unwrap_or_default() < self.in_force).map(|(name, _)| name)
    }
}
