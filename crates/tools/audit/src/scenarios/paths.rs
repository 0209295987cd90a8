//! Hosts that share volumes over NVMe, each with paths through both sites.

use anyhow::Result;

use crate::history::Site;
use crate::stage::{At, Fault, Plan, Stage};

pub(super) const TWO_GROUPS: Plan =
    Plan { groups: &[(Site::A, "refuse"), (Site::B, "forward")], ..Plan::USUAL }.over_nvme();

/// Each fault catches writes in flight, which go again by other paths while rivals overwrite them.
/// The last sends hosts to paths that have stood idle through the cut.
pub(super) fn paths_break_under_shared_writes(stage: &mut Stage) -> Result<()> {
    for (fault, at) in [
        (Fault::Kill("a-gateway-0"), At::BothSites),
        (Fault::Pause("b-gateway-0"), At::BothSites),
        (Fault::Cut("a", "b"), At::PreferredSite),
        (Fault::PowerLoss("a"), At::Only(Site::B)),
    ] {
        stage.rides_out(stage.inject(fault)?, at)?;
        stage.rejoins(stage.undo(fault)?)?;
    }
    Ok(())
}
