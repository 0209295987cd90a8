//! What libvirt's hook, its keeper and a cluster's agent ask the gateway of their own machine, as JSON. Unlike an
//! [`Announcement`](crate::Announcement), no question changes who may write.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Name;

/// A `guest` is named as by [`Announcement::guest_at`](crate::Announcement::guest_at).
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum KeeperCall {
    /// Says which guests are in trouble. The answer has each [`KnownGuest`] by its name.
    Survey(Vec<TroubledGuest>),
    /// Whether these exports serve this site. This and the next two are answered by a [`Verdict`].
    Serve(Vec<String>),
    /// Whether the guest with this uuid could start without displacing anybody, its former self included.
    MayStart { identity: String, written: Vec<String>, read: Vec<String> },
    /// Whether the guest still has to itself all the disks that it writes, and those and the others serve.
    MayResume { guest: String, written: Vec<String>, read: Vec<String> },
    /// Closes the guest's connections to an export if they are idle, so that it learns the size anew.
    Disconnect { guest: String, export: String },
    /// The answer is the gateway's site.
    Site,
    /// The answer has those of these volumes that do not serve this machine.
    Unserved(Vec<Name>),
}

impl KeeperCall {
    /// The most exports that one names.
    pub const EXPORTS_MAX: usize = 1024;
}

/// There is none if nothing is in the way.
pub type Verdict = Option<Obstacle>;

/// A guest that runs on the gateway's machine.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KnownGuest {
    pub pid: i32,
    /// Whether a fence has refused one of its requests since it was last found to have its disks.
    pub was_refused: bool,
    /// The sizes that the volumes of its exports have now, in bytes.
    pub sizes: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Obstacle {
    pub trouble: GuestTrouble,
    /// One of the volumes that it concerns.
    pub volume: Option<Name>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TroubledGuest {
    /// Its name in libvirt.
    pub name: String,
    pub obstacle: Obstacle,
}

impl TroubledGuest {
    /// The most that one gateway reports, and the most bytes in the name of each.
    pub const COUNT_MAX: usize = 1024;
    pub const NAME_MAX: usize = 255;

    pub fn are_within_limits(all: &[TroubledGuest]) -> bool {
        all.len() <= Self::COUNT_MAX && all.iter().all(|it| it.name.len() <= Self::NAME_MAX)
    }
}

/// Why a guest of libvirt does not work. Of several, the one that is listed last counts.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "kebab-case")]
pub enum GuestTrouble {
    /// Its start at boot has been put off, and is made once its volumes serve.
    Unstarted,
    /// It is paused, and is resumed once its volumes serve its site.
    Paused,
    /// It is paused by an error that no outage explains, or has a disk that its gateway cannot check.
    Failing,
    /// It is paused, and is left so because it shares a disk with others that may have taken it for dead.
    Shared,
    /// It has lost a disk to another writer, a detachment, a promotion or a rollback.
    Fenced,
}
