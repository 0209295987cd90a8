//! What a node tells the manager about one volume's fences.

use serde::{Deserialize, Serialize};

use super::{Client, FencePolicy, Fenced, GrantId, Owner, SEATS_MAX};
use crate::types::ids::GatewayId;
use crate::types::position::Index;
use crate::types::validate::{Validate, Validity, at_most, host_name, seat_name};
use crate::util::since_20;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FenceStatus {
    pub policy: FencePolicy,
    /// Those that have a holder or an heir.
    pub seats: Vec<SeatStatus>,
    /// The writer that was last refused, until the holder or the access changes.
    pub refused: Option<Refusal>,
    /// No takeover, release or detachment has ended a grant that is newer than this entry.
    pub last_fence: Index,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatStatus {
    pub name: Option<String>,
    pub holder: Option<Tenant>,
    /// The next in line: a migration's destination, or a guest that has yet to write.
    pub heir: Option<Tenant>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenant {
    pub grant: GrantId,
    /// A claimed grant has none until it is shown.
    pub client: Option<Client>,
    /// It stays set if the gateway dies.
    pub is_connected: bool,
    #[serde(default, with = "since_20")]
    pub owner: Owner,
    /// Whether it has been refused because it lost a split.
    #[serde(default, with = "since_20")]
    pub is_cut_off: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusal {
    pub gateway: GatewayId,
    pub reason: Fenced,
    /// Whether the writer has a grant, and is not known to have left.
    pub is_connected: bool,
}

impl Validate for FenceStatus {
    fn validate(&self) -> Validity {
        let FenceStatus { policy, seats, refused: _, last_fence } = self;
        at_most(seats.len(), SEATS_MAX + 1).and(policy.validate()).and(last_fence.validate())?;
        seats.iter().try_for_each(|SeatStatus { name, holder, heir }| {
            seat_name(name).and(holder.validate()).and(heir.validate())
        })
    }
}

impl Validate for Tenant {
    fn validate(&self) -> Validity {
        let Tenant { grant, client, is_connected: _, owner: _, is_cut_off: _ } = self;
        client.iter().try_for_each(|client| host_name(&client.host)).and(grant.number.validate())
    }
}
