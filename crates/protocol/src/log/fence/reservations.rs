//! A volume's persistent reservations, by the rules of NVMe. A registrant is known by its host's name.

use serde::{Deserialize, Serialize};

use crate::types::fence::ReservationKind::{self, *};
use crate::types::fence::{
    Fenced, NameHash, Registrant, ReservationChange, ReservationReport, SEATS_MAX,
};
use crate::types::outcome::Failure;
use crate::types::validate::{Validate, Validity, at_most};

const CONFLICT: Failure = Failure::Fenced(Fenced::Reserved);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Registration {
    host: NameHash,
    host_id: [u8; 16],
    key: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct PersistentReservations {
    generation: u32,
    registered: Vec<Registration>,
    /// With the host that has acquired it. That does not count if all registrants hold it.
    held: Option<(ReservationKind, NameHash)>,
}

fn is_held_by_all(kind: ReservationKind) -> bool {
    matches!(kind, WriteExclusiveAllRegistrants | ExclusiveAccessAllRegistrants)
}

impl PersistentReservations {
    /// Requires that a client may read, or write if it `writes`. Only a registered `host` can be a registrant.
    pub(super) fn check(&self, host: Option<NameHash>, writes: bool) -> Result<(), Failure> {
        let Some((kind, holder)) = self.held else { return Ok(()) };
        let is_let_in = match kind {
            WriteExclusive | WriteExclusiveRegistrantsOnly | WriteExclusiveAllRegistrants
                if !writes =>
            {
                true
            }
            WriteExclusive | ExclusiveAccess => host == Some(holder),
            _ => host.is_some_and(|it| self.key_of(it).is_some()),
        };
        if is_let_in { Ok(()) } else { Err(CONFLICT) }
    }

    fn key_of(&self, host: NameHash) -> Option<u64> {
        self.registered.iter().find(|it| it.host == host).map(|it| it.key)
    }

    /// The kind that `host` holds, if it is registered.
    fn held_by(&self, host: NameHash) -> Option<ReservationKind> {
        self.held.filter(|&(kind, holder)| holder == host || is_held_by_all(kind)).map(|it| it.0)
    }

    /// Returns the hosts whose writes are to be aborted. A change that fails changes nothing.
    pub(super) fn change(
        &mut self,
        (host, host_id): (NameHash, [u8; 16]),
        change: ReservationChange,
    ) -> Result<Vec<NameHash>, Failure> {
        use ReservationChange::*;
        let own = self.key_of(host);
        let is_entitled = match change {
            Register { new_key } => own.is_none_or(|it| it == new_key),
            Unregister { key } | Replace { key, .. } => own.is_some() && key.or(own) == own,
            Acquire { key, .. } | Preempt { key, .. } | Release { key, .. } | Clear { key } => {
                own == Some(key)
            }
        };
        if !is_entitled {
            return Err(CONFLICT);
        }
        let mut aborted = Vec::new();
        match change {
            Register { new_key: 0 } => return Err(Failure::BadReservation),
            // Linux unregisters so, as SCSI does.
            Unregister { .. } | Replace { new_key: 0, .. } => {
                _ = self.unregister(|it| it.host == host)
            }
            Register { new_key: key } | Replace { new_key: key, .. } => {
                let is_full = self.registered.len() == SEATS_MAX;
                match self.registered.iter_mut().find(|it| it.host == host) {
                    Some(known) => *known = Registration { host, host_id, key },
                    None if is_full => return Err(Failure::TooManySeats),
                    None => self.registered.push(Registration { host, host_id, key }),
                }
            }
            Acquire { kind, .. } if self.held.is_some() && self.held_by(host) != Some(kind) => {
                return Err(CONFLICT);
            }
            Acquire { kind, .. } => self.held = Some((kind, host)),
            Release { kind, .. } => match self.held_by(host) {
                Some(held) if held != kind => return Err(Failure::BadReservation),
                Some(_) => self.held = None,
                None => {}
            },
            Preempt { victim, kind, aborts, .. } => {
                aborted = self.preempt(host, victim, kind)?;
                aborted.retain(|_| aborts);
            }
            Clear { .. } => _ = self.unregister(|_| true),
        }
        if !matches!(change, Acquire { .. } | Release { .. }) {
            self.generation = self.generation.wrapping_add(1);
        }
        Ok(aborted)
    }

    /// Returns the victims.
    fn preempt(
        &mut self,
        host: NameHash,
        victim: u64,
        kind: ReservationKind,
    ) -> Result<Vec<NameHash>, Failure> {
        let holders_key =
            |(kind, holder)| if is_held_by_all(kind) { Some(0) } else { self.key_of(holder) };
        if self.held.and_then(holders_key) == Some(victim) {
            let victims =
                self.unregister(|it| it.host != host && (victim == 0 || it.key == victim));
            self.held = Some((kind, host));
            return Ok(victims);
        }
        match self.unregister(|it| it.key == victim) {
            _ if victim == 0 => Err(Failure::BadReservation),
            victims if victims.is_empty() => Err(CONFLICT),
            victims => Ok(victims),
        }
    }

    /// A reservation ends with its last holder.
    fn unregister(&mut self, is_meant: impl Fn(&Registration) -> bool) -> Vec<NameHash> {
        let gone = self.registered.extract_if(.., |it| is_meant(it)).map(|it| it.host).collect();
        if self.registered.iter().all(|it| self.held_by(it.host).is_none()) {
            self.held = None;
        }
        gone
    }

    pub(super) fn clear(&mut self) {
        if !self.unregister(|_| true).is_empty() {
            self.generation = self.generation.wrapping_add(1);
        }
    }

    pub(super) fn report(&self) -> ReservationReport {
        let registrant = |&Registration { host, host_id, key }: &Registration| Registrant {
            host_id,
            key,
            is_holder: self.held_by(host).is_some(),
        };
        ReservationReport {
            generation: self.generation,
            kind: self.held.map(|it| it.0),
            registrants: self.registered.iter().map(registrant).collect(),
        }
    }
}

impl Validate for PersistentReservations {
    fn validate(&self) -> Validity {
        at_most(self.registered.len(), SEATS_MAX)
    }
}
