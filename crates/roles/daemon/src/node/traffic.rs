//! Completes a lane's sample of traffic with the sizes that the manager needs to cost a move.

use twinsite_api::sync::LaneTraffic;
use twinsite_protocol::types::status::ReplicaStatus;
use twinsite_protocol::types::store::ImageId;
use twinsite_protocol::types::traffic::TrafficSample;
use twinsite_protocol::util::tables::Set;
use twinsite_storage::Usage;

/// `changed` must have been taken together with `sample`. It then has every group in the sample,
/// because a request marks its group as changed.
pub(super) fn with_sizes(
    sample: TrafficSample,
    changed: &[ReplicaStatus],
    usage: &Usage,
) -> LaneTraffic {
    let active: Set<_> = sample.volumes.iter().map(|(group, ..)| *group).collect();
    let size = |copy: &ReplicaStatus| {
        (
            copy.group,
            copy.volumes
                .iter()
                .map(|&(volume, _)| usage.estimate_bytes(ImageId { group: copy.group, volume }))
                .sum(),
        )
    };
    let used_bytes = changed.iter().filter(|copy| active.contains(&copy.group)).map(size).collect();
    LaneTraffic { sample, used_bytes }
}
