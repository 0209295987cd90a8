//! `volume limit` and `group limit`. Only gateways enforce a limit, so it raises no revision, and can be
//! changed while its group is unavailable.

use std::collections::{BTreeMap, BTreeSet};

use twinsite_api::Name;
use twinsite_api::admin::{BANDWIDTH_LIMIT_MIN, Bulk, Outcomes, SetLimit};
use twinsite_api::words::some_of;

use super::bulk::{each, groups, outcomes};
use super::record;
use super::volumes::await_gateways;
use crate::catalog::Group;
use crate::error::Error;
use crate::manager::Manager;
use crate::state::State;

pub(crate) async fn of_groups(manager: Manager, bulk: Bulk<SetLimit>) -> Result<Outcomes, Error> {
    let request = checked(bulk.request)?;
    let set = |name: Name| async {
        let edit = move |group: &mut Group| request.apply_to(&mut group.limit);
        let event = format!("limit set to {}", request.describe());
        let outcome = change(&manager, &name, edit, event).await;
        (name, outcome)
    };
    let results = each(groups(&manager, bulk.names)?, set).await;
    await_gateways(&manager).await;
    Ok(outcomes(results, |name| [name]))
}

pub(crate) async fn of_volumes(manager: Manager, bulk: Bulk<SetLimit>) -> Result<Outcomes, Error> {
    let request = checked(bulk.request)?;
    let mut by_group = BTreeMap::<_, BTreeSet<_>>::new();
    for name in bulk.names {
        let group = manager.state().wanted.volume(&name)?.0.name.clone();
        by_group.entry(group).or_default().insert(name);
    }
    let set = |(group, names): (Name, BTreeSet<Name>)| async {
        let (chosen, listed) = (names.clone(), some_of(names.iter().map(Name::as_str)));
        let edit = move |group: &mut Group| {
            let volumes = group.volumes.iter_mut().filter(|it| chosen.contains(&it.name));
            volumes.for_each(|it| request.apply_to(&mut it.limit));
        };
        let event = format!("limit of {listed} set to {}", request.describe());
        let outcome = change(&manager, &group, edit, event).await;
        ((group, names), outcome)
    };
    let results = each(by_group.into_iter().collect(), set).await;
    await_gateways(&manager).await;
    Ok(outcomes(results, |(_, names)| names))
}

fn checked(request: SetLimit) -> Result<SetLimit, Error> {
    match request.bytes_per_second {
        Some(1..BANDWIDTH_LIMIT_MIN) => Err(Error::LimitTooLow),
        None if request.requests_per_second.is_none() => Err(Error::NoRateNamed),
        _ => Ok(request),
    }
}

async fn change(
    manager: &Manager,
    name: &Name,
    edit: impl FnOnce(&mut Group) + Send + 'static,
    event: String,
) -> Result<(), Error> {
    let planned = name.clone();
    let plan = move |state: &State| {
        let mut group = state.wanted.founded_group(&planned)?.clone();
        edit(&mut group);
        Ok((vec![group.into()], ()))
    };
    manager.edit(plan).await?;
    record(manager, Some(name), event);
    Ok(())
}
