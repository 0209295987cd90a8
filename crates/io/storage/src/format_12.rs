//! Reads the durable state and the records of format 12, which release 0.3 wrote.
//!
//! Today's code replays those records, and commits the entries that are still in a log's tail. Other
//! members may have applied the same entries under 0.3. So a converted entry must get the verdict
//! that 0.3 gave it, and a conversion may depend on nothing but the value.

use std::collections::BTreeMap;

use twinsite_formats::{Conversion, Upgrade, v0_3};
use twinsite_protocol::log::fence::Fences;
use twinsite_protocol::log::history::Runs;
use twinsite_protocol::log::rollback::Rollbacks;
use twinsite_protocol::log::snapshots::Snapshots;
use twinsite_protocol::log::{Entry, LogVersion, Place, format_12 as old};
use twinsite_protocol::node::StagedSnapshots;
use twinsite_protocol::types::config::ConfigId;
use twinsite_protocol::types::fence::{Era, FencePolicy, FencingToken};
use twinsite_protocol::types::ids::VolumeId;
use twinsite_protocol::types::position::Index;
use twinsite_protocol::types::snapshot::{Locks, SnapshotOrders};
use twinsite_protocol::types::status::Exposure;

use crate::store::Pins;

/// Every change since to a type that a node or a witness stores.
pub const CONVERSIONS: &[Conversion] = &[
    Conversion::new_field::<Era>("ConfigInner"),
    Conversion::new_field::<Option<(ConfigId, Exposure)>>("DurableReplica"),
    Conversion::new_field::<bool>("DurableReplica"),
    Conversion::new_field::<Index>("Log"),
    Conversion::new_field::<Locks>("Log"),
    Conversion::new_field::<LogVersion>("Log"),
    Conversion::new_field::<Snapshots>("Log"),
    Conversion::new_field::<Rollbacks>("Log"),
    Conversion::new_field::<SnapshotOrders>("Layout"),
    Conversion::new_field::<StagedSnapshots>("Staging"),
    Conversion::new_field::<BTreeMap<VolumeId, Index>>("DirtyLog"),
    Conversion::new_field::<Option<Index>>("ScrubState"),
    Conversion::of::<Index, Place>("Write > Index"),
    Conversion::of::<old::Entry, Entry>("Entry"),
    Conversion::of::<old::Fences, Fences>("Fences"),
    Conversion::of::<old::FencingToken, FencingToken>("FencingToken"),
    Conversion::of::<old::RequestHistory, Runs>("RequestHistory"),
    // In `Entry` and `Fences` it stays as it was, for the rules of 0.3.
    Conversion::of::<old::FencePolicy, FencePolicy>("Layout > FencePolicy"),
    Conversion::of::<old::FencePolicy, FencePolicy>("WantedFences > FencePolicy"),
];

pub(crate) static CHECKPOINT: Upgrade =
    Upgrade::new(v0_3::NODE_CHECKPOINT, &[Conversion::new_field::<Pins>("Stacks")]);
pub(crate) static STATE: Upgrade = Upgrade::new(v0_3::NODE_STATE, CONVERSIONS);
pub(crate) static RECORD: Upgrade = Upgrade::new(v0_3::NODE_RECORD, CONVERSIONS);
