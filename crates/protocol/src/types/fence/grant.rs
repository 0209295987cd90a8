//! The name of a writer, which outlives its connections.

use serde::{Deserialize, Serialize};

use super::{GuestId, NameHash, Profile};
use crate::types::ids::{VolumeId, newtype};
use crate::types::position::{Era, Index};

/// The most named seats that a volume has at one time.
pub const SEATS_MAX: usize = 128;

/// How many of a grant's last writes to a shared volume the log recognises if they are sent again.
pub(crate) const KEPT_WRITES_MAX: usize = 128;

/// The most bytes in the name of a seat.
pub const SEAT_NAME_MAX: usize = 64;

newtype! {
    /// A place for one writer at a time. A shared volume may have several, and any other has one.
    SeatId(u64)
}

impl SeatId {
    /// That of a volume's plain name.
    pub const NONE: SeatId = SeatId(0);

    pub fn of(name: Option<&str>) -> SeatId {
        name.map_or(SeatId::NONE, |name| SeatId::of_hash(NameHash::of(name)))
    }

    pub(crate) fn of_hash(name: NameHash) -> SeatId {
        SeatId(name.0.max(1))
    }
}

/// Names a grant by the entry that issued it, so the newer of two in an era has the greater number.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct GrantId {
    pub era: Era,
    pub number: Index,
}

impl GrantId {
    /// This one, unless `other` is a later one of the same era.
    pub(crate) fn or_later(self, other: GrantId) -> GrantId {
        if other.era == self.era { self.max(other) } else { self }
    }
}

/// A grant as a host keeps it. It is no secret: attachments decide who may use a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Grant {
    pub volume: VolumeId,
    pub id: GrantId,
}

impl std::fmt::Display for Grant {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:016x}-{:x}-{:x}", self.volume.0, self.id.era.0, self.id.number.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this is not a grant that `twinsite claim` has printed")]
pub struct BadGrant;

impl std::str::FromStr for Grant {
    type Err = BadGrant;

    fn from_str(text: &str) -> Result<Grant, BadGrant> {
        let mut numbers = text.split('-').map(|part| u64::from_str_radix(part, 16).ok());
        let mut next = || numbers.next().flatten().ok_or(BadGrant);
        let (volume, era, number) = (VolumeId(next()?), next()?, Index(next()?));
        let grant = Grant { volume, id: GrantId { era: Era(era as u32), number } };
        if grant.to_string() == text { Ok(grant) } else { Err(BadGrant) }
    }
}

/// What a gateway must know of a local process for as long as that lives, across its own restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessRecord {
    pub grant: Grant,
    /// How far the log had got before the process first wrote, or read beyond sector 0.
    pub first_use: Option<Index>,
    /// Whether it may have used the volume under release 0.3, which had no grants.
    pub is_inherited: bool,
    /// An entry from before it connected, if the log was out of reach then. Its grant is issued late,
    /// and so would pass for newer than those that have replaced it. Until then `grant` has this id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub born: Option<GrantId>,
    #[serde(default, skip_serializing_if = "Role::is_plain")]
    pub role: Role,
    #[serde(default, skip_serializing_if = "Profile::is_default")]
    pub profile: Profile,
}

/// How a process comes by a seat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// As a [`Newcomer`](super::Newcomer).
    #[default]
    Plain,
    /// The same, with a lock.
    Guest,
    /// Its grant has been claimed for it.
    Claimed,
}

impl Role {
    fn is_plain(&self) -> bool {
        *self == Role::Plain
    }
}

impl ProcessRecord {
    pub fn new(grant: Grant, is_inherited: bool, role: Role) -> ProcessRecord {
        ProcessRecord {
            grant,
            first_use: None,
            is_inherited,
            born: None,
            role,
            profile: Profile::default(),
        }
    }

    /// Its guest, if that locks the disk by opening it.
    pub(crate) fn locking_guest(&self) -> Option<GuestId> {
        self.profile.locking_guest(self.role)
    }

    pub fn has_grant(&self) -> bool {
        self.born != Some(self.grant.id)
    }

    /// What to keep of this and a `new` record of the same process. The first grant and the first use
    /// stand. There is none if the two contradict each other.
    pub fn updated(self, new: ProcessRecord) -> Option<ProcessRecord> {
        let is_same_arrival = self.born.is_some() && self.born == new.born;
        match self.grant == new.grant {
            true => Some(ProcessRecord { first_use: self.first_use.or(new.first_use), ..self }),
            false => is_same_arrival.then_some(if self.has_grant() { self } else { new }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_grant_is_read_back_only_from_its_own_text() {
        let id = GrantId { era: Era(0xab), number: Index(0x1c) };
        let grant = Grant { volume: VolumeId(7), id };
        assert_eq!("0000000000000007-ab-1c".parse(), Ok(grant));
        for tail in ["", "ab", "ab-", "ab-1c-0", "ab-+1c", "1000000ab-1c", "ab-1c "] {
            assert_eq!(format!("0000000000000007-{tail}").parse::<Grant>(), Err(BadGrant));
        }
    }
}
