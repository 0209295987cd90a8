//! Which machine has a registered host's grant.
//!
//! A machine is known by its NQN and its host id. But Linux before 6.5 makes up an id for each controller unless it
//! has been given one. So a machine that shows two ids on its first paths, from one address, is known by that address.

use serde::{Deserialize, Serialize};

use crate::types::fence::{Machine, NameHash};
use crate::types::ids::GatewayId;
use crate::types::validate::{Validate, Validity, at_most};

/// So many of the machines that have lost the grant are remembered.
const FORMER_MAX: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Machines {
    /// There is none until it connects under version 21.
    present: Option<(Machine, HostId)>,
    /// The newest registration that it has shown.
    registration: u64,
    /// The latest comes first.
    former: Vec<NameHash>,
}

/// What is known of a machine's host id.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum HostId {
    /// It has had only one path, at this gateway, and has not written.
    Untried(GatewayId),
    Steady,
    MayChange,
    /// It has had paths under version 20, with any ids, and has since shown its id only at this gateway.
    Upgraded(GatewayId),
}

impl Machines {
    pub(super) fn is_present(&self, gateway: GatewayId, machine: Machine) -> bool {
        self.present.is_none_or(|(present, id)| {
            let may_change = match id {
                HostId::Untried(first) => first != gateway,
                HostId::Steady => false,
                HostId::MayChange | HostId::Upgraded(_) => true,
            };
            machine.id == present.id || may_change && machine.address == present.address
        })
    }

    /// A new registration passes the grant to a machine that has never had it, and so has no old caches.
    pub(super) fn lets_in(
        &self,
        gateway: GatewayId,
        machine: Option<Machine>,
        registration: u64,
    ) -> bool {
        machine.map_or(self.present.is_none(), |it| {
            self.is_present(gateway, it)
                || registration > self.registration && !self.former.contains(&it.id)
        })
    }

    /// Takes in a path that has been let in, and returns whether its machine has replaced another. One that
    /// `has_older_paths` may have opened those with any ids.
    pub(super) fn note(
        &mut self,
        gateway: GatewayId,
        machine: Machine,
        registration: u64,
        has_older_paths: bool,
    ) -> bool {
        self.registration = self.registration.max(registration);
        let is_present = self.is_present(gateway, machine);
        match &mut self.present {
            Some((present, id)) if is_present => match *id {
                HostId::Untried(_) | HostId::Upgraded(_) if machine.id != present.id => {
                    *id = HostId::MayChange
                }
                HostId::Untried(first) | HostId::Upgraded(first) if first != gateway => {
                    *id = HostId::Steady
                }
                _ => {}
            },
            None if has_older_paths => self.present = Some((machine, HostId::Upgraded(gateway))),
            present => {
                let replaced = present.replace((machine, HostId::Untried(gateway)));
                self.former.retain(|it| *it != machine.id);
                self.former.splice(..0, replaced.map(|it| it.0.id));
                self.former.truncate(FORMER_MAX);
            }
        }
        !is_present
    }

    pub(super) fn note_write(&mut self) {
        if let Some((_, id @ HostId::Untried(_))) = &mut self.present {
            *id = HostId::Steady;
        }
    }
}

impl Validate for Machines {
    fn validate(&self) -> Validity {
        at_most(self.former.len(), FORMER_MAX)
    }
}
