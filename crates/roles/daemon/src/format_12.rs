//! Reads what release 0.3 stored outside a node's journal and store. A value is converted whenever
//! it is read, and gets today's format when it is next saved.

use std::collections::BTreeMap;

use twinsite_api::sync::SnapshotNames;
use twinsite_formats::{Conversion, Upgrade, v0_3};
use twinsite_protocol::types::fence::NameHash;
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::types::limit::VolumeLimits;
use twinsite_storage::format_12::CONVERSIONS;

pub(crate) static GROUP_RECORD: Upgrade = Upgrade::new(v0_3::WITNESS_RECORD, CONVERSIONS);
pub(crate) static REMOVALS: Upgrade = Upgrade::new(v0_3::REMOVED_NODES, &[]);
pub(crate) static DIVERGED_KEY: Upgrade = Upgrade::new(v0_3::DIVERGED_KEY, &[]);
pub(crate) static DIRECTORY: Upgrade = Upgrade::new(
    v0_3::GATEWAY_DIRECTORY,
    &[
        Conversion::dropped_field("Listing", "size"),
        Conversion::dropped_field("Listing", "access"),
        Conversion::dropped_field("Listing", "growth"),
        Conversion::new_field::<VolumeLimits>("Listing"),
        Conversion::new_field::<Option<NameHash>>("Listing"),
        Conversion::new_field::<BTreeMap<GroupId, SnapshotNames>>("Directory"),
    ],
);
pub(crate) static CUTS: Upgrade = Upgrade::new(v0_3::GATEWAY_CUTS, &[]);

#[cfg(test)]
mod tests {
    use twinsite_api::sync::{Directory, SavedRemovals};
    use twinsite_protocol::gateway::Cuts;
    use twinsite_protocol::types::ids::GroupKey;
    use twinsite_protocol::witness::GroupRecord;

    use super::*;

    #[test]
    fn the_format_is_pinned() {
        GROUP_RECORD.pin::<(GroupId, GroupRecord)>();
        REMOVALS.pin::<(Vec<Vec<u8>>, SavedRemovals)>();
        DIVERGED_KEY.pin::<GroupKey>();
        DIRECTORY.pin::<Directory>();
        CUTS.pin::<Cuts>();
    }
}
