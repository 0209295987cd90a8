//! How a process and the manager agree on a version.
//!
//! It is said in headers, which every build can read, whatever the bodies hold.

use serde::{Deserialize, Serialize};
use twinsite_formats::InForce;
use twinsite_protocol::types::version::{Version, Versions};

use super::discovery::LeaderDiscovery;
use super::wire::NODE_PATH;
use super::{Contact, exchange};

/// The header of a call that has the caller's [`Build`], as JSON.
pub const BUILD_HEADER: &str = "twinsite-build";

/// The header of a call that has the caller's wall-clock time, in milliseconds since 1970.
pub const DATE_HEADER: &str = "twinsite-date";

/// The header of an answer or a refusal that has the version in force, once there is one.
pub const IN_FORCE_HEADER: &str = "twinsite-in-force";

/// What a process runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, schemars::JsonSchema)]
pub struct Build {
    pub release: String,
    pub versions: Versions,
    /// Builds that do not know this version refuse the process's folder.
    pub marked: Option<Version>,
}

impl Build {
    pub fn own(in_force: &InForce) -> Build {
        let release = env!("CARGO_PKG_VERSION").to_owned();
        Build { release, versions: in_force.versions(), marked: in_force.marked() }
    }

    /// Whether it is an earlier release that has yet to see [`Version::OLDEST`] in force.
    pub fn is_behind(&self) -> bool {
        self.versions.newest < Version::OLDEST
            || self.versions.oldest < Version::OLDEST && self.marked.is_some()
    }

    pub fn encode(&self) -> String {
        serde_json::to_string(self).expect("a build is plain data")
    }

    /// Returns `None` unless it is fit to keep and to show.
    pub fn decode(json: &[u8]) -> Option<Build> {
        const RELEASE_LEN_MAX: usize = 64;
        serde_json::from_slice(json).ok().filter(|Build { release, .. }| {
            release.len() <= RELEASE_LEN_MAX && release.bytes().all(|it| it.is_ascii_graphic())
        })
    }
}

/// Asks a manager which version is in force, for a process that may not use its folder until it knows.
pub struct VersionInquiry {
    agent: ureq::Agent,
    in_force: InForce,
    discovery: LeaderDiscovery,
}

impl VersionInquiry {
    pub fn new(manager: &Contact) -> VersionInquiry {
        let (agent, discovery) = (manager.agent(), LeaderDiscovery::new(manager));
        VersionInquiry { agent, in_force: manager.in_force.clone(), discovery }
    }

    /// Blocks until the manager has answered, or has failed to. The [`InForce`] hears the answer.
    pub fn ask(&self) {
        self.discovery.refresh();
        // A manager of any release refuses an empty call, but reads its headers and gives its own.
        let url = self.discovery.url(NODE_PATH);
        _ = exchange::post::<()>(&self.agent, &self.in_force, None, &url, Vec::new());
    }
}
