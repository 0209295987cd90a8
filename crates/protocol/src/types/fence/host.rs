//! What is said of a registered host, which reconnects by itself and may have several paths at once.

use serde::{Deserialize, Serialize};

use super::AttachmentEpoch;
use crate::types::ids::Site;
use crate::types::position::Era;

/// One run of `volume attach` for a registered host. It gets one grant, and never another. That is the
/// host's present one if it can still write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostAttachment {
    /// The host's own, whichever gateway it uses.
    pub site: Site,
    /// A later run has a greater one. Unlike the attachment's epoch, it outlasts a renaming.
    pub serial: AttachmentEpoch,
    /// The group's era at that run. A log that has been promoted may not know that the host has ever connected.
    pub era: Era,
}

/// Who may use a volume while a persistent reservation of this kind is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReservationKind {
    WriteExclusive,
    ExclusiveAccess,
    WriteExclusiveRegistrantsOnly,
    ExclusiveAccessRegistrantsOnly,
    WriteExclusiveAllRegistrants,
    ExclusiveAccessAllRegistrants,
}

/// `key` is the one with which the host believes that it is registered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReservationChange {
    Register { new_key: u64 },
    Unregister { key: Option<u64> },
    Replace { key: Option<u64>, new_key: u64 },
    Acquire { key: u64, kind: ReservationKind },
    Preempt { key: u64, victim: u64, kind: ReservationKind, aborts: bool },
    Release { key: u64, kind: ReservationKind },
    Clear { key: u64 },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReservationReport {
    pub generation: u32,
    pub kind: Option<ReservationKind>,
    pub registrants: Vec<Registrant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registrant {
    pub host_id: [u8; 16],
    pub key: u64,
    pub is_holder: bool,
}
