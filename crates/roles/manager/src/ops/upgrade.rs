//! Ends an upgrade.

use twinsite_api::admin::{Finalize, UpgradeStatus};

use super::record;
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::versions;
use crate::state::{Moment, REPORT_TTL, State};

pub(crate) fn status(state: &State) -> UpgradeStatus {
    versions::status(state, Moment::ZERO)
}

/// Puts the newest version in force, if every process says after the call that it knows it. The
/// answer shows any folders and logs that have not followed in time.
pub(crate) async fn finalize(manager: Manager, request: Finalize) -> Result<UpgradeStatus, Error> {
    let (began, _fast_reports) = (manager.now(), manager.request_fast_reports());
    let all_heard = |state: &State| {
        versions::processes(state, began).iter().all(|it| it.reachable).then_some(())
    };
    manager.wait_until(REPORT_TTL, all_heard).await;
    let plan = move |state: &State| versions::finalize(state, began, &request.without);
    if let Some(version) = manager.edit(plan).await? {
        record(&manager, None, format!("finalised the upgrade to version {version}"));
    }
    let remaining = |state: &State| {
        let status = status(state);
        status.unmarked().count() + status.groups_behind
    };
    manager.wait_until_zero(remaining).await;
    Ok(status(&manager.state()))
}
