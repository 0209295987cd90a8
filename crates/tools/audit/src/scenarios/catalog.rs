//! Faults of the catalog in etcd, and of the managers that share it.

use anyhow::Result;

use super::LINK;
use crate::harness::{At, Fault, Harness, Plan};
use crate::history::{Rule, Site};

pub(super) const ETCD: Plan = Plan { lab_options: &["--catalog", "etcd"], ..Plan::USUAL };

/// While etcd is down, I/O, failover, restarts and resync must carry on, first with a manager
/// running and then with none.
pub(super) fn catalog_down(harness: &mut Harness) -> Result<()> {
    let down = harness.inject(Fault::Kill("catalog"))?;
    harness.keeps_serving(down, At::BothSites)?;
    harness.expect_since(Rule::NoErrors, down.before);
    harness.keeps_serving(harness.inject(LINK)?, At::PreferredSite)?;
    harness.rejoins(harness.undo(LINK)?)?;

    harness.inject(Fault::Kill("manager"))?;
    // Site a's two members of etcd restart with the site, but are not a majority, so the catalog
    // stays down.
    harness.keeps_serving(harness.inject(Fault::PowerLoss("a"))?, At::Only(Site::B))?;
    harness.undo(Fault::PowerLoss("a"))?;
    harness.await_writes(At::BothSites)?;
    harness.undo(Fault::Kill("catalog"))?;
    harness.undo(Fault::Kill("manager")).map(drop)
}

/// For each manager in turn, the others are killed or paused. Hosts must get no errors.
pub(super) fn managers_succeed_one_another(harness: &mut Harness) -> Result<()> {
    let (managers, began) = (harness.lab.named("manager")?, harness.now());
    for last in managers.iter().rev() {
        let others = managers.iter().filter(|other| *other != last);
        let faults = Vec::from_iter(others.zip([Fault::Kill, Fault::Pause]).map(|(it, to)| to(it)));
        faults.iter().try_for_each(|fault| harness.inject(*fault).map(drop))?;
        harness.converges()?;
        faults.iter().try_for_each(|fault| harness.undo(*fault).map(drop))?;
    }
    harness.converges()?;
    harness.expect_since(Rule::NoErrors, began);
    Ok(())
}
