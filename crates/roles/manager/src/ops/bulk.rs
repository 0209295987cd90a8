//! Runs the command for one group on many at once, so that their waits overlap.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, stream};
use twinsite_api::Name;
use twinsite_api::admin::{
    Bulk, ChangeSnapshots, Failure, GroupLoss, Outcomes, Promote, Promotions, ResumeSite, Serving,
    SetGroup, SetVolume, SnapshotAct, Switchover,
};

use super::recovery::await_verdict;
use super::{hosts, inspect, preference, recovery, resync, snapshots};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::health::GroupHealth;
use crate::state::State;

const AT_ONCE: usize = 1024;
/// Fewer, since each is work on the nodes' write paths.
const SNAPSHOTS_AT_ONCE: usize = 32;

/// What a promotion would give up, for each group that does not serve.
pub(crate) fn losses(state: &State) -> Vec<GroupLoss> {
    let stopped =
        state.wanted.groups().filter(|it| it.founded && !GroupHealth::of(state, it).serves());
    stopped
        .map(|it| GroupLoss { name: it.name.clone(), loss: inspect::loss_of(state, it) })
        .collect()
}

pub(crate) async fn promote(manager: Manager, bulk: Bulk<Promote>) -> Result<Promotions, Error> {
    if !bulk.request.accept_data_loss {
        return Err(Error::LossNotAccepted);
    }
    let (_fast_reports, began) = (manager.request_fast_reports(), manager.now());
    let promote = |name: Name| async {
        if await_verdict(&manager, &name, began).await {
            return (name, Ok(None));
        }
        let outcome = match recovery::promote_with_loss(&manager, &name, &bulk.request).await {
            Ok((_, loss)) => Ok(Some(loss)),
            // It has failed over by itself.
            Err(Error::PromotionRefused { .. } | Error::PlanChanged { .. })
                if await_verdict(&manager, &name, began).await =>
            {
                Ok(None)
            }
            Err(error) => Err(error),
        };
        (name, outcome)
    };
    let mut all = Promotions::default();
    for (name, outcome) in each(groups(&manager, bulk.names)?, promote).await {
        match outcome {
            Ok(Some(loss)) => all.promoted.push(GroupLoss { name, loss }),
            Ok(None) => {
                let serving_sites =
                    inspect::group(&manager.state(), &name).map(|it| it.serving_sites);
                all.serving
                    .push(Serving { name, serving_sites: serving_sites.unwrap_or_default() });
            }
            Err(error) => all.failed.push(Failure { name, error: error.to_string() }),
        }
    }
    Ok(all)
}

pub(crate) async fn resume(manager: Manager, bulk: Bulk<ResumeSite>) -> Result<Outcomes, Error> {
    let resume = |name: Name| async {
        let outcome = recovery::resume(manager.clone(), name.clone(), bulk.request.site).await;
        (name, outcome.map(drop))
    };
    Ok(outcomes(each(groups(&manager, bulk.names)?, resume).await, |name| [name]))
}

pub(crate) async fn switch_over(
    manager: Manager,
    bulk: Bulk<Switchover>,
) -> Result<Outcomes, Error> {
    let (_fast_reports, began) = (manager.request_fast_reports(), manager.now());
    let switch = |name: Name| async {
        let outcome =
            preference::switch_over(&manager, name.clone(), bulk.request.site, began).await;
        (name, outcome)
    };
    Ok(outcomes(each(groups(&manager, bulk.names)?, switch).await, |name| [name]))
}

pub(crate) async fn set_groups(manager: Manager, bulk: Bulk<SetGroup>) -> Result<Outcomes, Error> {
    let set = |name: Name| async {
        let outcome = resync::set_group(manager.clone(), name.clone(), bulk.request).await;
        (name, outcome.map(drop))
    };
    Ok(outcomes(each(groups(&manager, bulk.names)?, set).await, |name| [name]))
}

pub(crate) async fn set_volumes(
    manager: Manager,
    bulk: Bulk<SetVolume>,
) -> Result<Outcomes, Error> {
    let mut by_group = BTreeMap::<_, hosts::Names>::new();
    for name in bulk.names {
        let group = manager.state().wanted.volume(&name)?.0.id;
        by_group.entry(group).or_default().insert(name);
    }
    let set = |names: hosts::Names| async {
        let outcome = hosts::set_all(&manager, names.clone(), bulk.request.access).await;
        (names, outcome)
    };
    Ok(outcomes(each(by_group.into_values().collect(), set).await, |names| names))
}

pub(crate) async fn snapshots(
    manager: Manager,
    bulk: Bulk<ChangeSnapshots>,
) -> Result<Outcomes, Error> {
    let act = |group: Name| async {
        let (manager, of) = (manager.clone(), group.clone());
        let outcome = match bulk.request.act.clone() {
            SnapshotAct::Create(request) => snapshots::create(manager, of, request).await.map(drop),
            SnapshotAct::Lock { name, until } => {
                snapshots::lock(manager, of, name, until).await.map(drop)
            }
            SnapshotAct::Delete { name } => snapshots::delete(manager, of, name).await,
        };
        (group, outcome)
    };
    let acts = stream::iter(groups(&manager, bulk.names)?).map(act);
    Ok(outcomes(acts.buffer_unordered(SNAPSHOTS_AT_ONCE).collect().await, |name| [name]))
}

pub(super) fn groups(manager: &Manager, names: Vec<Name>) -> Result<BTreeSet<Name>, Error> {
    let state = manager.state();
    names.into_iter().map(|name| state.wanted.group(&name).map(|_| name)).collect()
}

pub(super) async fn each<Subject: Ord, T, Act: Future<Output = (Subject, T)>>(
    subjects: BTreeSet<Subject>,
    act: impl Fn(Subject) -> Act,
) -> BTreeMap<Subject, T> {
    stream::iter(subjects).map(act).buffer_unordered(AT_ONCE).collect().await
}

pub(super) fn outcomes<Subject, Names: IntoIterator<Item = Name>>(
    results: BTreeMap<Subject, Result<(), Error>>,
    names: impl Fn(Subject) -> Names,
) -> Outcomes {
    let mut all = Outcomes::default();
    for (subject, result) in results {
        for name in names(subject) {
            match &result {
                Ok(()) => all.done.push(name),
                Err(error) => all.failed.push(Failure { name, error: error.to_string() }),
            }
        }
    }
    all
}
