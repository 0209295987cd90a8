//! What `status` says of planned maintenance, in place of the faults that it would otherwise show.

use super::Advice;
use crate::admin::{GroupState, GroupView, Status};
use crate::words::some_of;

/// The headline of the only advice that is about no fault.
pub const UNDER_MAINTENANCE: &str = "Under maintenance";

pub(super) fn advise(status: &Status) -> Option<Advice> {
    let until = status.maintenance.iter().map(|it| &it.until).min()?;
    let text = format!(
        "Finish the maintenance of {} by {until}, and run `twinsite maintenance end`. Meanwhile stop \
         nothing else without `twinsite maintenance begin`, least of all the witness.",
        some_of(status.maintenance.iter().map(|it| &*it.name))
    );
    Some(Advice::non_urgent(UNDER_MAINTENANCE, text))
}

/// Whether there is maintenance, and nothing is amiss that it does not explain.
pub fn is_only_maintenance(status: &Status, advice: &[Advice]) -> bool {
    // A site's shards leave together, so one stopped node explains the others of its site.
    let is_explained = |group: &GroupView| {
        let planned = || group.copies.iter().filter(|it| status.is_under_maintenance(&it.node));
        group.state != GroupState::Unavailable
            && group
                .copies
                .iter()
                .all(|copy| copy.in_sync || planned().any(|it| it.site == copy.site))
    };
    matches!(advice, [only] if only.headline == UNDER_MAINTENANCE)
        && status.groups.iter().filter(|it| it.state != GroupState::InSync).all(is_explained)
}
