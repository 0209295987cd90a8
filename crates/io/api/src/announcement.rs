//! What libvirt's hook tells the gateway of its own machine about a guest. Both directions use JSON.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Announcement {
    /// It is the same at each step. See [`Announcement::guest_at`].
    pub guest: String,
    /// What the guest's process will have after `-uuid`. Without one, each disk goes to the next process
    /// that asks for it.
    pub uuid: Option<String>,
    pub step: GuestStep,
    /// The names of the exports that the guest alone writes, as it will ask for them.
    pub written: Vec<String>,
    /// Those of its other exports.
    pub others: Vec<String>,
}

impl Announcement {
    /// What the guest that libvirt knows by `name` is announced as. One gateway may have several sockets.
    pub fn guest_at(name: &str, socket: &str) -> String {
        format!("{name} at {socket}")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum GuestStep {
    /// A migration is on its way. It may be an offline one, which starts nothing.
    Expect,
    /// The guest's process is about to start, so its disks are to be claimed.
    Prepare,
    /// Its next start is from saved memory, which comes in as a migration does but has no source.
    Restore,
    /// Its process has ended, or has failed to start. The next migration may be expected already.
    Release,
}

/// The gateway's answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Announced {
    /// Whether a migration's destination must have its handovers in its names. That is so for as long as
    /// the gateway may go back to a release that cannot keep them.
    pub needs_names: bool,
}
