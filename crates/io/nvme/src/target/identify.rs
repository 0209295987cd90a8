//! What a controller says of itself and its namespaces.

use std::ops::Bound;

use ring::digest::{SHA256, digest};
use zerocopy::IntoBytes;
use zerocopy::little_endian::U32;

use super::controller::{Controller, KEEP_ALIVE_SLACK, VERSION};
use super::wire::Reply;
use super::{LAST_NAMESPACE, NAMESPACES_MAX, Namespace, QUEUE_SIZE_MAX, events};
use crate::command::{Command, identify};
use crate::pages::{CommandSetLimits, ControllerIdentity, IDENTITY_LEN, NamespaceIdentity, padded};
use crate::{BLOCK, DEALLOCATION_MAX, Status, TRANSFER_MAX};

pub(super) const FIRMWARE: &str = env!("CARGO_PKG_VERSION");
pub(super) const ACCESS_GROUP: u32 = 1;

impl Controller {
    pub(super) fn identify(&self, command: &Command) -> Result<Reply, Status> {
        let len = command.expect_transfer(IDENTITY_LEN as u64)?;
        let (id, namespaces) = (command.namespace.get(), &self.view.namespaces);
        let namespace = match id {
            1..=LAST_NAMESPACE => Ok(namespaces.get(&id)),
            _ => Err(Status::INVALID_NAMESPACE),
        };
        let is_nvm = command.word(11) >> 24 == 0;
        Ok(match command.word(10) as u8 {
            identify::CONTROLLER => Reply::with(self.identity().as_bytes(), len),
            _ if self.is_discovery() => return Err(Status::INVALID_FIELD),
            // Zeros tell a host that the namespace has gone.
            identify::NAMESPACE => {
                Reply::with(namespace?.map(namespace_identity).unwrap_or_default().as_bytes(), len)
            }
            identify::NAMESPACE_LIST if id > LAST_NAMESPACE => {
                return Err(Status::INVALID_NAMESPACE);
            }
            identify::NAMESPACE_LIST => {
                let later = namespaces.range((Bound::Excluded(id), Bound::Unbounded));
                let ids = Vec::from_iter(later.take(len / 4).map(|it| U32::new(*it.0)));
                Reply::with(ids.as_bytes(), len)
            }
            identify::NAMESPACE_NAMES => {
                const GUID_FOLLOWS: [u8; 4] = [2, 16, 0, 0];
                let guid = namespace?.ok_or(Status::INVALID_NAMESPACE)?.guid;
                Reply::with(&[&GUID_FOLLOWS[..], &guid].concat(), len)
            }
            // The command set has no formats of its own.
            identify::COMMAND_SET_NAMESPACE if is_nvm => {
                namespace.map(|_| Reply::with(&[], len))?
            }
            identify::COMMAND_SET_CONTROLLER if is_nvm => Reply::with(limits().as_bytes(), len),
            _ => return Err(Status::INVALID_FIELD),
        })
    }

    fn identity(&self) -> ControllerIdentity {
        let subsystem = &self.connect.subsystem;
        // Every server of a subsystem must give the same.
        let hash = digest(&SHA256, subsystem.as_str().as_bytes());
        let serial = String::from_iter(hash.as_ref().iter().map(|byte| format!("{byte:02x}")));
        let common = ControllerIdentity {
            serial: padded(&serial, b' '),
            model: padded("twinsite", b' '),
            firmware: padded(FIRMWARE, b' '),
            transfer_shift: (TRANSFER_MAX / 4096).ilog2() as u8,
            id: self.id.into(),
            version: VERSION.into(),
            events: self.notices().into(),
            // A host's id has 16 bytes.
            attributes: 1.into(),
            // Discovery.
            kind: 2,
            event_requests: events::REQUESTS_MAX as u8 - 1,
            // A page can be read from an offset.
            log_attributes: 1 << 2,
            keep_alive_step: (KEEP_ALIVE_SLACK.as_millis() as u16 / 100).into(),
            commands_max: QUEUE_SIZE_MAX.into(),
            // Data may lie at an offset in the capsule, or be left to the transport.
            descriptors: (1 | 1 << 20 | 1 << 21).into(),
            subsystem: subsystem.to_field(),
            descriptors_max: 1,
            ..Default::default()
        };
        if self.is_discovery() {
            return common;
        }
        ControllerIdentity {
            // Several ports, several controllers, and ANA.
            multipath: 0b1011,
            // I/O.
            kind: 1,
            // One, which cannot be changed.
            firmware_slots: 0b11,
            // There is the page of effects.
            log_attributes: common.log_attributes | 1 << 1,
            access_change_time: 10,
            // The three states of `Access`, and no namespace changes its group.
            access_states: 0b111 | 1 << 6,
            last_access_group: ACCESS_GROUP.into(),
            access_groups: 1.into(),
            entry_sizes: [0x66, 0x44],
            last_namespace: LAST_NAMESPACE.into(),
            // Deallocation and reservations. Write Zeroes has no data, which could show that its host still waits.
            optional_commands: (1 << 2 | 1 << 5).into(),
            namespaces_max: (NAMESPACES_MAX as u32).into(),
            // A capsule has room for nothing but its command.
            command_capsule: 4.into(),
            response_capsule: 1.into(),
            ..common
        }
    }
}

fn limits() -> CommandSetLimits {
    let blocks = DEALLOCATION_MAX / BLOCK;
    let (range_blocks, blocks) = ((blocks as u32).into(), blocks.into());
    CommandSetLimits { ranges: 1, range_blocks, blocks, ..Default::default() }
}

fn namespace_identity(namespace: &Namespace) -> NamespaceIdentity {
    let blocks = (namespace.size / BLOCK).into();
    let mut identity = NamespaceIdentity {
        size: blocks,
        capacity: blocks,
        used: blocks,
        // It has preferred sizes: 4 KiB for writes and deallocations.
        features: 1 << 4,
        preferred_sizes: [((4096 / BLOCK) as u16 - 1).into(); _],
        // Other controllers may have it too.
        sharing: 1,
        // All six kinds, which outlast a loss of power. Only a registration may leave its key out.
        reservations: 0xff,
        // What has been deallocated reads as zeros.
        deallocation: 1,
        access_group: ACCESS_GROUP.into(),
        is_read_only: namespace.is_read_only.into(),
        guid: namespace.guid,
        ..Default::default()
    };
    identity.formats[0].shift = BLOCK.ilog2() as u8;
    identity
}
