//! What hosts say and hear about persistent reservations. Their rules are the driver's.

use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, IntoBytes};

use crate::command::{Command, fabrics, io};
use crate::{Status, layouts};

const IGNORE_KEY: u32 = 1 << 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    WriteExclusive = 1,
    ExclusiveAccess,
    WriteExclusiveRegistrantsOnly,
    ExclusiveAccessRegistrantsOnly,
    WriteExclusiveAllRegistrants,
    ExclusiveAccessAllRegistrants,
}

impl Kind {
    pub const ALL: [Kind; 6] = [
        Kind::WriteExclusive,
        Kind::ExclusiveAccess,
        Kind::WriteExclusiveRegistrantsOnly,
        Kind::ExclusiveAccessRegistrantsOnly,
        Kind::WriteExclusiveAllRegistrants,
        Kind::ExclusiveAccessAllRegistrants,
    ];

    fn from_byte(byte: u8) -> Result<Kind, Status> {
        Kind::ALL.into_iter().find(|it| *it as u8 == byte).ok_or(Status::INVALID_FIELD)
    }
}

/// `key` is the one with which the host believes that it is registered. A host may leave it out only to
/// change its own registration. A wish that a reservation should end at a loss of power is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Register { new_key: u64 },
    Unregister { key: Option<u64> },
    Replace { key: Option<u64>, new_key: u64 },
    Acquire { key: u64, kind: Kind },
    Preempt { key: u64, victim: u64, kind: Kind, aborts: bool },
    Release { key: u64, kind: Kind },
    Clear { key: u64 },
}

impl Change {
    /// How many bytes of keys a command has.
    pub(crate) fn data_len(opcode: u8) -> usize {
        if opcode == io::RELEASE { 8 } else { 16 }
    }

    /// Keys that are missing from `data` count as zero, so a command can be checked before they are there.
    pub(crate) fn decode(command: &Command, data: &[u8]) -> Result<Change, Status> {
        let mut keys = data.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it));
        let (key, other) = (keys.next().unwrap_or(0), keys.next().unwrap_or(0));
        let word = command.word(10);
        let (kind, shown) = (Kind::from_byte((word >> 8) as u8), word & IGNORE_KEY == 0);
        Ok(match (command.opcode, word & 7) {
            (io::REGISTER, 0) => Change::Register { new_key: other },
            (io::REGISTER, 1) => Change::Unregister { key: shown.then_some(key) },
            (io::REGISTER, 2) => Change::Replace { key: shown.then_some(key), new_key: other },
            _ if !shown => return Err(Status::INVALID_FIELD),
            (io::ACQUIRE, 0) => Change::Acquire { key, kind: kind? },
            (io::ACQUIRE, action @ (1 | 2)) => {
                Change::Preempt { key, victim: other, kind: kind?, aborts: action == 2 }
            }
            (io::RELEASE, 0) => Change::Release { key, kind: kind? },
            (io::RELEASE, 1) => Change::Clear { key },
            _ => return Err(Status::INVALID_FIELD),
        })
    }

    /// Returns the command and its data.
    pub fn encode(self, namespace: u32) -> (Command, Vec<u8>) {
        let (opcode, action, kind, key, other) = match self {
            Change::Register { new_key } => (io::REGISTER, 0, 0, Some(0), new_key),
            Change::Unregister { key } => (io::REGISTER, 1, 0, key, 0),
            Change::Replace { key, new_key } => (io::REGISTER, 2, 0, key, new_key),
            Change::Acquire { key, kind } => (io::ACQUIRE, 0, kind as u32, Some(key), 0),
            Change::Preempt { key, victim, kind, aborts } => {
                (io::ACQUIRE, 1 + u32::from(aborts), kind as u32, Some(key), victim)
            }
            Change::Release { key, kind } => (io::RELEASE, 0, kind as u32, Some(key), 0),
            Change::Clear { key } => (io::RELEASE, 1, 0, Some(key), 0),
        };
        let word = action | kind << 8 | if key.is_none() { IGNORE_KEY } else { 0 };
        let keys = [key.unwrap_or(0), other].map(U64::new);
        let data = keys.as_bytes()[..Change::data_len(opcode)].to_vec();
        (Command::new(opcode, namespace, &[word]).with_transfer(data.len()), data)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub generation: u32,
    pub kind: Option<Kind>,
    pub registrants: Vec<Registrant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Registrant {
    pub host_id: [u8; 16],
    pub key: u64,
    pub is_holder: bool,
}

layouts! {
    struct ReportHeader: 64 {
        generation: U32,
        kind: u8,
        registrants @ 5: U16,
        _7: [u8; 2],
        persists @ 9: u8,
        _10: [u8; 54],
    }

    struct ReportEntry: 64 {
        controller: U16,
        is_holder: u8,
        _3: [u8; 5],
        key @ 8: U64,
        host_id @ 16: [u8; 16],
        _32: [u8; 32],
    }
}

impl Report {
    /// In the form that has host ids of 16 bytes.
    pub(crate) fn encode(&self) -> Vec<u8> {
        let header = ReportHeader {
            generation: self.generation.into(),
            kind: self.kind.map_or(0, |it| it as u8),
            registrants: (self.registrants.len() as u16).into(),
            persists: 1,
            ..Default::default()
        };
        let entries = Vec::from_iter(self.registrants.iter().map(|it| ReportEntry {
            controller: fabrics::ANY_CONTROLLER.into(),
            is_holder: it.is_holder.into(),
            key: it.key.into(),
            host_id: it.host_id,
            ..Default::default()
        }));
        [header.as_bytes(), entries.as_bytes()].concat()
    }

    /// Fails if the data is cut short.
    pub fn decode(data: &[u8]) -> Option<Report> {
        let (header, rest) = ReportHeader::ref_from_prefix(data).ok()?;
        let count = header.registrants.get().into();
        let (entries, _) = <[ReportEntry]>::ref_from_prefix_with_elems(rest, count).ok()?;
        let registrant = |it: &ReportEntry| Registrant {
            host_id: it.host_id,
            key: it.key.get(),
            is_holder: it.is_holder & 1 == 1,
        };
        Some(Report {
            generation: header.generation.get(),
            kind: Kind::from_byte(header.kind).ok(),
            registrants: entries.iter().map(registrant).collect(),
        })
    }
}
