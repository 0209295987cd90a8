//! Faults of the catalog in etcd, and of the managers that share it.

use anyhow::Result;

use super::LINK;
use crate::history::{Rule, Site};
use crate::stage::{At, Fault, Plan, Stage};

pub(super) const ETCD: Plan = Plan { lab_options: &["--catalog", "etcd"], ..Plan::USUAL };

/// I/O, failover, restarts and resync carry on, first with a manager and then with none.
pub(super) fn catalog_down(stage: &mut Stage) -> Result<()> {
    let down = stage.inject(Fault::Kill("catalog"))?;
    stage.rides_out(down, At::BothSites)?;
    stage.owed(Rule::NoErrors, down.before);
    stage.rides_out(stage.inject(LINK)?, At::PreferredSite)?;
    stage.rejoins(stage.undo(LINK)?)?;

    stage.inject(Fault::Kill("manager"))?;
    // The site's two members of etcd start with it, but are no majority.
    stage.rides_out(stage.inject(Fault::PowerLoss("a"))?, At::Only(Site::B))?;
    stage.undo(Fault::PowerLoss("a"))?;
    stage.await_writes(At::BothSites)?;
    stage.undo(Fault::Kill("catalog"))?;
    stage.undo(Fault::Kill("manager")).map(drop)
}

/// Each manager is the last one left in turn, and hosts notice nothing.
pub(super) fn managers_succeed_one_another(stage: &mut Stage) -> Result<()> {
    let (managers, began) = (stage.lab.named("manager")?, stage.now());
    for last in managers.iter().rev() {
        let others = managers.iter().filter(|other| *other != last);
        let faults = Vec::from_iter(others.zip([Fault::Kill, Fault::Pause]).map(|(it, to)| to(it)));
        faults.iter().try_for_each(|fault| stage.inject(*fault).map(drop))?;
        stage.converges()?;
        faults.iter().try_for_each(|fault| stage.undo(*fault).map(drop))?;
    }
    stage.converges()?;
    stage.owed(Rule::NoErrors, began);
    Ok(())
}
