//! What libvirt's hook tells the gateway of its own machine about a guest, as JSON.
//!
//! The hook is replaced before the gateway is restarted, so each reads what the other's last release says.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Announcement {
    /// It is the same at each step. See [`Announcement::guest_at`].
    pub guest: String,
    /// What the guest's process will have after `-uuid`. Without one, the disks are claimed before that
    /// starts, and each goes to the next process that asks for it.
    pub uuid: Option<String>,
    /// What it will have after `-name`.
    #[serde(default)]
    pub name: Option<String>,
    /// libvirt's `<uuid>`, by which the logs know the guest at every machine.
    #[serde(default)]
    pub identity: Option<String>,
    pub step: GuestStep,
    /// The names of the exports that the guest alone writes, as it will ask for them.
    pub written: Vec<String>,
    /// Those of its other exports.
    pub others: Vec<String>,
    /// Those of `others` that it writes beside other guests.
    #[serde(default)]
    pub shareable: Vec<String>,
    /// Whether it may run here while its migration's source still does.
    #[serde(default)]
    pub is_post_copy: bool,
    /// How its latest run at this machine has ended, if that is known.
    #[serde(default)]
    pub ending: Option<GuestEnding>,
    /// The grants and the id in its mark: those of the run that its memory comes from, or at its release its own.
    #[serde(default)]
    pub mark: Vec<String>,
}

/// What a gateway answers.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct AnnouncementAnswer {
    /// It is never set, and the hook of 0.4.1 reads it.
    needs_names: bool,
    /// The grants that have been claimed for a guest which has started, and the id of its run.
    #[serde(default)]
    pub mark: Vec<String>,
}

impl AnnouncementAnswer {
    pub fn new(mark: Vec<String>) -> AnnouncementAnswer {
        AnnouncementAnswer { needs_names: false, mark }
    }
}

impl Announcement {
    /// How a gateway refuses a step that it does not know.
    pub const MALFORMED: &str = "the announcement is malformed";

    /// Whether the step has disks to claim or to check. Any other must succeed without the gateway.
    pub fn needs_gateway(&self) -> bool {
        self.step != GuestStep::Release && !(self.written.is_empty() && self.shareable.is_empty())
    }

    /// What the guest that libvirt knows by `name` is announced as. One gateway may have several sockets.
    pub fn guest_at(name: &str, socket: &str) -> String {
        format!("{name} at {socket}")
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum GuestStep {
    /// A migration is on its way. It may be an offline one, which starts nothing.
    Expect,
    /// The guest's process is about to start, unless libvirt yet refuses that.
    #[default]
    Prepare,
    /// Its next start is from saved memory, which comes in as a migration does but has no source.
    Restore,
    /// Its process has ended, or has failed to start. The next migration may be expected already.
    Release,
    /// libvirt has started it.
    Started,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum GuestEnding {
    Migrated,
    Saved,
    /// It was shut down, or has been killed or has crashed.
    Stopped,
}
