//! What is said of a registered host, which reconnects by itself and may have several paths at once.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use super::{AttachmentEpoch, NameHash};
use crate::types::ids::Site;
use crate::types::position::{Era, Index};
use crate::util::since_21;

/// What a registered host shows when it opens a path: its registration, and its admission to the volume.
/// An admission gets it at most one grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostAttachment {
    /// The host's own, whichever gateway it uses.
    pub site: Site,
    /// A later admission has a greater one. Unlike the attachment's epoch, it outlasts a renaming.
    pub serial: AttachmentEpoch,
    /// The group's era at the admission. A log that has been promoted may not know that the host has ever connected.
    pub era: Era,
    /// Only `volume attach` sets it, to the [last fence](super::FenceStatus::last_fence) that the manager had heard
    /// of. The admission ends no later one.
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub lifts: Option<Index>,
    /// The revision of the registration under which the host has proved itself.
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub registration: u64,
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub machine: Option<Machine>,
}

/// What tells the machines apart that connect under one host's name. Each hash includes the NQN.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Machine {
    /// Of its host id.
    pub id: NameHash,
    /// Of the address from which it has connected.
    pub address: NameHash,
}

impl Machine {
    pub fn new(nqn: &str, host_id: [u8; 16], address: IpAddr) -> Machine {
        let id = NameHash::of(&format!("{nqn} {:032x}", u128::from_be_bytes(host_id)));
        Machine { id, address: NameHash::of(&format!("{nqn} {}", address.to_canonical())) }
    }
}

impl HostAttachment {
    /// It has only what version 20 knows.
    pub fn new(site: Site, serial: AttachmentEpoch, era: Era) -> HostAttachment {
        HostAttachment { site, serial, era, lifts: None, registration: 0, machine: None }
    }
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
