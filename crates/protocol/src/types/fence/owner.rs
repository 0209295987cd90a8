//! Whose a seat is, and on what terms it is claimed.

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::{GrantId, NameHash, Role};
use crate::util::since_21;

/// A guest's identity, which outlives its processes, its migrations and its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GuestId(pub u64);

impl GuestId {
    /// Logs store the results, so this must not change.
    pub fn of(uuid: &str) -> GuestId {
        GuestId(XxHash3_64::oneshot(uuid.to_ascii_lowercase().as_bytes()))
    }
}

impl std::fmt::Display for GuestId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// One run of a guest, which lasts as long as its process. Its mark has this, and so have the disks that it is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunId(pub u64);

impl RunId {
    /// Every gateway of a machine gets the same for one process.
    pub fn of(boot: &str, pid: i32, started: u64) -> RunId {
        RunId(XxHash3_64::oneshot(format!("{boot} {pid} {started}").as_bytes()))
    }

    /// Reads a word of a mark.
    pub fn parse(word: &str) -> Option<RunId> {
        u64::from_str_radix(word.strip_prefix("run-")?, 16).ok().map(RunId)
    }
}

impl std::fmt::Display for RunId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "run-{:016x}", self.0)
    }
}

/// What is known of a running guest when it is given a disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plug {
    /// A run that began before version 21 has none.
    pub run: Option<RunId>,
    /// Whether its other disks show that no later run has replaced it.
    pub is_latest: bool,
}

/// Who has a place in a seat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Owner {
    /// A process, or whoever shows a claimed name. Its grant is all that is known of it.
    #[default]
    Process,
    Guest(GuestId),
    /// A registered host, whose grant is bound to no gateway.
    Host(NameHash),
}

impl Owner {
    pub fn of(guest: Option<GuestId>) -> Owner {
        guest.map_or(Owner::Process, Owner::Guest)
    }

    pub fn guest(self) -> Option<GuestId> {
        if let Owner::Guest(guest) = self { Some(guest) } else { None }
    }
}

/// What a gateway knows of a local process, beside its grant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Profile {
    pub guest: Option<GuestId>,
    /// Its guest was given the disk to read. It takes no lock, and other writers do not fail its flushes.
    pub is_reader: bool,
    /// It is a migration's destination that reads a header early, and again when its turn comes. So its
    /// reads do not count as a use.
    pub rereads: bool,
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub plug: Plug,
}

impl Profile {
    pub const PLAIN: Profile = Profile {
        guest: None,
        is_reader: false,
        rereads: false,
        plug: Plug { run: None, is_latest: false },
    };

    /// Its guest, if a process in this `role` locks the disk by opening it.
    pub(crate) fn locking_guest(self, role: Role) -> Option<GuestId> {
        self.guest.filter(|_| role == Role::Guest && !self.is_reader)
    }

    pub(super) fn is_default(&self) -> bool {
        *self == Profile::PLAIN
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimTerms {
    pub kind: ClaimKind,
    pub guest: Option<GuestId>,
    /// Whether the grant keeps the seat while its gateway is away. A lock that nobody shows passes to the
    /// next process that takes the seat.
    pub locks: bool,
    /// Asks only for the verdict.
    pub is_trial: bool,
    pub memory: Memory,
    /// The run that the memory comes from, if its mark names that.
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub follows: Option<RunId>,
}

/// Where the memory of a guest that is migrated or restored has last had the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Memory {
    #[default]
    Unmarked,
    /// Under this grant, unless the disk has been plugged in again since.
    Of(GrantId),
    /// Its mark names only other disks, so this one has been plugged in.
    Plugged,
}

impl ClaimTerms {
    /// Those of an operator who names no guest.
    pub fn by_hand(is_handover: bool, locks: bool) -> ClaimTerms {
        let kind = if is_handover { ClaimKind::Handover } else { ClaimKind::Seize };
        ClaimTerms { kind, locks, ..ClaimTerms::default() }
    }
}

/// How a guest has ended that has not migrated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// In an image that does not say which run has saved it.
    Saved,
    SavedWithMark,
    Stopped,
}

/// Whom a claim may displace, and when.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClaimKind {
    /// Anybody, at once. It is the operator's word.
    #[default]
    Seize,
    /// The same guest at once, and others once they have left.
    Start,
    /// Nobody, and nobody else may have written since the guest's memory was saved. `saved_here` says
    /// whether the guest's last run at this gateway's machine has ended in a save, if that is known.
    Restore { saved_here: Option<bool> },
    /// Its first write waits until the migration's source has ended.
    Handover,
    /// A handover whose first write displaces the source.
    PostCopy,
    /// A start that nobody attends. It displaces even the same guest only once that has left, or has been
    /// lost at the claimant's own machine.
    Unattended,
}

impl ClaimKind {
    pub fn is_handover(self) -> bool {
        matches!(self, ClaimKind::Handover | ClaimKind::PostCopy)
    }
}
