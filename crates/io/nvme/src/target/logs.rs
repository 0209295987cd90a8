//! A controller's log pages.

use zerocopy::IntoBytes;
use zerocopy::little_endian::U32;

use super::controller::{CHANGES_MAX, Controller};
use super::identify::{ACCESS_GROUP, FIRMWARE};
use super::wire::Reply;
use super::{Portal, QUEUE_SIZE_MAX};
use crate::Status;
use crate::command::{Command, admin, fabrics, io, log};
use crate::pages::{AccessLog, DiscoveryEntry, DiscoveryLog, padded};

impl Controller {
    pub(super) fn get_log(&mut self, command: &Command) -> Result<Reply, Status> {
        const ONLY_GROUPS: u32 = 1 << 8;
        let last_word = u64::from(command.word(10) >> 16 | command.word(11) << 16);
        let len = command.expect_transfer(4 * (last_word + 1))?;
        let offset = usize::try_from(command.long(12)).ok().filter(|it| it.is_multiple_of(4));
        let (page, offset) = (command.word(10) as u8, offset.ok_or(Status::INVALID_FIELD)?);
        // How many bytes of the page have been left out at its start, and the rest.
        let (skipped, bytes) = match (page, self.is_discovery()) {
            (log::DISCOVERY, true) => self.discovery_log(offset, len),
            (log::ERRORS, false) => (0, vec![0; 64]),
            (log::HEALTH, false) => (0, health_log()),
            (log::FIRMWARE, false) => (0, firmware_log()),
            (log::CHANGED_NAMESPACES, false) => (0, self.changes_log()),
            (log::EFFECTS, false) => (0, effects_log()),
            (log::ACCESS, false) => (0, self.access_log(command.word(10) & ONLY_GROUPS == 0)),
            _ => return Err(Status::INVALID_LOG_PAGE),
        };
        let wanted = bytes.get(offset - skipped..).ok_or(Status::INVALID_FIELD)?;
        if command.word(10) & log::RETAIN_EVENT == 0 {
            let is_whole = offset == 0 && len >= bytes.len() && page != log::DISCOVERY;
            self.events.note_read(page, is_whole);
            if page == log::CHANGED_NAMESPACES {
                self.changed_namespaces.clear();
            }
        }
        Ok(Reply::with(wanted, len))
    }

    fn changes_log(&self) -> Vec<u8> {
        let mut ids = match self.changed_namespaces.len() {
            ..=CHANGES_MAX => {
                Vec::from_iter(self.changed_namespaces.iter().map(|it| U32::new(*it)))
            }
            _ => vec![U32::MAX_VALUE],
        };
        ids.resize(CHANGES_MAX, U32::ZERO);
        ids.as_bytes().to_vec()
    }

    fn access_log(&self, lists_namespaces: bool) -> Vec<u8> {
        let listed = self.view.namespaces.keys().take_while(|_| lists_namespaces);
        let ids = Vec::from_iter(listed.map(|it| U32::new(*it)));
        let header = AccessLog {
            changes: self.generation.into(),
            groups: 1.into(),
            group: ACCESS_GROUP.into(),
            namespaces: (ids.len() as u32).into(),
            group_changes: self.generation.into(),
            state: self.view.access as u8,
            ..Default::default()
        };
        [header.as_bytes(), ids.as_bytes()].concat()
    }

    /// It can be long, and is read in small pieces. So this makes only the entries that overlap the range.
    fn discovery_log(&self, offset: usize, len: usize) -> (usize, Vec<u8>) {
        const UNIT: usize = size_of::<DiscoveryEntry>();
        let portals = &self.view.portals;
        let (generation, entries) = (self.generation.into(), (portals.len() as u64).into());
        let header = DiscoveryLog { generation, entries, ..Default::default() };
        let first = (offset / UNIT).min(portals.len());
        let mut bytes = Vec::new();
        for unit in (first..=portals.len()).take(len / UNIT + 2) {
            match unit.checked_sub(1) {
                None => bytes.extend(header.as_bytes()),
                Some(index) => bytes.extend(discovery_entry(&portals[index]).as_bytes()),
            }
        }
        (first * UNIT, bytes)
    }
}

fn discovery_entry(Portal { subsystem, address, id }: &Portal) -> DiscoveryEntry {
    const TCP: u8 = 3;
    DiscoveryEntry {
        transport: TCP,
        address_family: if address.is_ipv4() { 1 } else { 2 },
        // It either refers the host to another discovery controller, or has namespaces.
        subsystem_kind: if subsystem.is_discovery() { 1 } else { 2 },
        port_id: (*id).into(),
        controller: fabrics::ANY_CONTROLLER.into(),
        admin_queue_size: QUEUE_SIZE_MAX.into(),
        service: padded(&address.port().to_string(), b' '),
        subsystem: subsystem.to_field(),
        address: padded(&address.ip().to_string(), b' '),
        ..Default::default()
    }
}

/// Nothing wears out, and nothing is measured here.
fn health_log() -> Vec<u8> {
    const SPARE_PERCENT_AT: usize = 3;
    let mut page = vec![0; 512];
    page[SPARE_PERCENT_AT] = 100;
    page
}

/// The first slot is the active one.
fn firmware_log() -> Vec<u8> {
    [&1u64.to_le_bytes()[..], &padded::<8>(FIRMWARE, b' '), &[0; 496]].concat()
}

/// One word for each admin opcode, and then one for each I/O opcode.
fn effects_log() -> Vec<u8> {
    const IS_SUPPORTED: u32 = 1;
    const CHANGES_BLOCKS: u32 = 2;
    let mut words = [U32::ZERO; 1024];
    use admin::*;
    for opcode in [GET_LOG, IDENTIFY, ABORT, SET_FEATURE, GET_FEATURE, AWAIT_EVENT, KEEP_ALIVE] {
        words[usize::from(opcode)].set(IS_SUPPORTED);
    }
    for opcode in [io::FLUSH, io::READ, io::REGISTER, io::REPORT, io::ACQUIRE, io::RELEASE] {
        words[256 + usize::from(opcode)].set(IS_SUPPORTED);
    }
    for opcode in [io::WRITE, io::MANAGE_DATASET] {
        words[256 + usize::from(opcode)].set(IS_SUPPORTED | CHANGES_BLOCKS);
    }
    words.as_bytes().to_vec()
}
