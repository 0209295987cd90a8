//! Creates a batch of groups, all or none.
//!
//! The groups are first recorded with `founded` unset, which sends their layouts to the nodes.
//! Reconciliation sets it once every copy has reported a configuration. If progress stalls before
//! each group has served, the whole batch is deleted again. While a site is down, only the other's copies
//! found the groups.

use std::collections::BTreeSet;
use std::sync::Mutex;

use twinsite_api::Name;
use twinsite_api::admin::{GroupOptions, Preference};
use twinsite_protocol::types::ids::{GroupId, NodeId, ShardIndex, Site};
use twinsite_protocol::types::layout::{Birth, SHARDS_MAX};

use crate::catalog::{Edit, Group};
use crate::clock;
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::health::GroupHealth;
use crate::rules::placement::lanes;
use crate::rules::placement::shape::VolumeTotals;
use crate::rules::{encryption, relocation, versions};
use crate::state::State;

/// The most missing processes that an error message names.
const NAMES_MAX: usize = 8;

const SMALL_BATCH: usize = 100;

/// A group that is to be created.
#[derive(Clone)]
pub(crate) struct NewGroup {
    pub name: Name,
    pub prefer: Preference,
    /// The volumes that the group is about to be given, which decide its number of shards.
    pub totals: VolumeTotals,
}

/// Creates the groups, and returns once the catalog records each as founded and it has served, so
/// that it can take volumes.
pub(crate) async fn create_groups(
    manager: &Manager,
    groups: Vec<NewGroup>,
    options: GroupOptions,
) -> Result<Vec<GroupId>, Error> {
    if groups.is_empty() {
        return Ok(Vec::new());
    }
    check(&manager.state(), &groups, options)?;
    let _fast_reports = manager.request_fast_reports();
    let mut has_lost_a_site = false;
    loop {
        // If processes are still missing after this wait, `plan` fails with their names.
        let all_present =
            |state: &State| missing_processes(state, options).is_empty().then_some(());
        manager.wait_until(manager.command_timeout() / 2, all_present).await;
        let groups = groups.clone();
        let (ids, down) = manager.edit(move |state| plan(state, groups, options)).await?;

        // A site that has just failed still counts as heard, and its copies would never report.
        let is_overtaken = |state: &State| down.is_none() && state.site_that_is_down().is_some();
        // A large batch can keep its nodes from reporting, and is given all its time.
        let gives_up = |state: &State| ids.len() <= SMALL_BATCH && is_overtaken(state);
        let left = |state: &State| if gives_up(state) { 0 } else { unfounded(state, &ids).count() };
        manager.wait_until_zero(left).await;
        let blocking = blocking_processes(&manager.state(), &ids);
        let missing = if unfounded(&manager.state(), &ids).next().is_some() {
            blocking
        } else if !await_first_service(manager, &ids).await {
            awaited_for_service(&manager.state(), down)
        } else {
            return Ok(ids);
        };
        undo(manager, ids).await?;
        if !is_overtaken(&manager.state()) || std::mem::replace(&mut has_lost_a_site, true) {
            return Err(cannot_create(missing));
        }
    }
}

/// Waits until each group has served. Nodes take their first configuration from the manager even if
/// they cannot reach each other, and such a group does not start until they can.
async fn await_first_service(manager: &Manager, ids: &[GroupId]) -> bool {
    let waiting = Mutex::new(ids.to_vec());
    let count = |state: &State| {
        let mut waiting = waiting.lock().expect("nothing panics while it holds the list");
        waiting.retain(|id| {
            state.wanted.get(*id).is_some_and(|it| !GroupHealth::of(state, it).serves())
        });
        waiting.len()
    };
    manager.wait_until_zero(count).await
}

/// Copies that are alone at their site serve only once they have heard every witness.
fn awaited_for_service(state: &State, down: Option<Site>) -> Vec<String> {
    let silent = Vec::from_iter(versions::silent_witnesses(state).filter(|_| down.is_some()));
    match silent.is_empty() {
        true => vec!["its nodes to reach each other and the witness".to_owned()],
        false => {
            vec![format!("{} (while a site is down, every witness is needed)", silent.join(", "))]
        }
    }
}

/// Rolls back the creation of these groups, except for any that has been given volumes meanwhile.
pub(crate) async fn undo(manager: &Manager, ids: Vec<GroupId>) -> Result<(), Error> {
    let delete_group = move |state: &State| {
        let groups = ids.iter().filter_map(|id| state.wanted.get(*id));
        let empty = groups.filter(|group| group.volumes.is_empty());
        Ok((empty.map(|group| group.tombstone().into()).collect(), ()))
    };
    manager.edit(delete_group).await
}

fn check(state: &State, groups: &[NewGroup], options: GroupOptions) -> Result<(), Error> {
    groups
        .iter()
        .try_for_each(|it| crate::rules::names::require_not_reserved(&it.name, "group", 32))?;
    if let Some(group) = groups.iter().find(|group| state.wanted.find(&group.name).is_some()) {
        return Err(Error::GroupExists(group.name.clone()));
    }
    if !(1..=2).contains(&options.copies_per_site) || !(1..=SHARDS_MAX).contains(&options.shards) {
        return Err(Error::BadShape);
    }
    let needed = nodes_per_site(options);
    for site in Site::BOTH {
        let configured = state.fleet.in_service(site).count();
        if configured < needed {
            return Err(Error::TooFewNodes { site, needed, configured });
        }
        let encrypting = encryption::nodes_for_new_shards(state, site).count();
        if encrypting < needed {
            return Err(Error::TooFewEncrypt { site, needed, encrypting });
        }
    }
    Ok(())
}

/// The new groups, and the site without which they are founded.
type Planned = (Vec<GroupId>, Option<Site>);

fn plan(
    state: &State,
    mut groups: Vec<NewGroup>,
    options: GroupOptions,
) -> Result<(Vec<Edit>, Planned), Error> {
    check(state, &groups, options)?;
    let missing = missing_processes(state, options);
    if !missing.is_empty() {
        return Err(cannot_create(missing));
    }
    let down = state.site_that_is_down();
    let (mut placer, nodes) = (relocation::placer_without(state, down), state.open_nodes(down));
    let copies = options.copies_per_site;
    let shards = |totals: VolumeTotals| totals.bundles(copies, nodes).max(options.shards);
    let weight = |totals: VolumeTotals| totals.weight_per(shards(totals));
    // Place the heaviest groups first, so that the lighter ones can even out the load.
    groups.sort_by(|one, other| weight(other.totals).total_cmp(&weight(one.totals)));
    let placed = groups.into_iter().map(|NewGroup { name, prefer, totals }| {
        let options = GroupOptions { shards: shards(totals), ..options };
        let placements =
            placer.place((0..options.shards).map(ShardIndex), copies, weight(totals), &[]);
        assert_eq!(
            placements.len(),
            2 * nodes_per_site(options),
            "enough nodes are open in each site"
        );
        let mut group = Group::new(name, Site::A, options, placements);
        group.set_preference(prefer);
        group.birth = down.map(|site| Birth { site: site.other(), at: clock::wall_time() });
        let wanted = match (totals.volumes, options.shards) {
            (0, 1) => lanes::shards_in_advance(state.wanted.groups()),
            (volumes, _) => volumes,
        };
        lanes::spread(&mut group, wanted, |node| state.lanes_for_new_groups(node, down), &[]);
        group.options.shards = group.shards_placed();
        let id = group.id;
        (Edit::from(group), id)
    });
    let (edits, ids) = placed.unzip();
    Ok((edits, (ids, down)))
}

fn nodes_per_site(options: GroupOptions) -> usize {
    usize::from(options.copies_per_site) * usize::from(options.shards)
}

/// Names the processes whose silence prevents the creation of a group with these options.
fn missing_processes(state: &State, options: GroupOptions) -> Vec<String> {
    let (mut missing, down) = (Vec::new(), state.site_that_is_down());
    for site in Site::BOTH.into_iter().filter(|site| down != Some(*site)) {
        let (heard, silent): (Vec<_>, Vec<_>) =
            encryption::nodes_for_new_shards(state, site).partition(|node| state.is_open(node.id));
        if heard.len() < nodes_per_site(options) {
            missing.extend(silent.iter().map(|node| match state.is_under_maintenance(node.id) {
                true => format!("{} (under maintenance)", node.name),
                false => node.name.clone(),
            }));
        }
    }
    if !state.reports.hears_a_witness(state.now) {
        missing.push("the witness".to_owned());
    }
    missing
}

fn unfounded<'a>(state: &'a State, ids: &'a [GroupId]) -> impl Iterator<Item = &'a Group> {
    ids.iter().filter_map(|id| state.wanted.get(*id)).filter(|group| !group.founded)
}

/// Names the processes that a stalled creation is waiting for. One silent process stalls all the
/// others, so nodes that are reporting are named only if no process is silent.
fn blocking_processes(state: &State, ids: &[GroupId]) -> Vec<String> {
    let mut nodes: BTreeSet<NodeId> = BTreeSet::new();
    for group in unfounded(state, ids) {
        let configured = |node: &NodeId| {
            let mut copies = state.reports.copies(group).map(|copy| copy.status);
            copies.any(|copy| copy.placement.node == *node && copy.config.is_some())
        };
        nodes.extend(
            group
                .layout()
                .founders()
                .map(|placement| placement.node)
                .filter(|node| !configured(node))
                .map(NodeId::disk),
        );
    }
    let silent = nodes.iter().filter(|node| !state.reports.hears(**node, state.now));
    let mut missing: Vec<_> = silent.map(|node| state.fleet.name(*node)).collect();
    if !state.reports.hears_a_witness(state.now) {
        missing.push("the witness".to_owned());
    }
    if missing.is_empty() {
        missing.extend(nodes.iter().map(|node| state.fleet.name(*node)));
    }
    missing
}

fn cannot_create(mut missing: Vec<String>) -> Error {
    if missing.len() > NAMES_MAX {
        let others = missing.split_off(NAMES_MAX).len();
        missing.push(format!("{others} more"));
    }
    Error::CannotCreate { missing: missing.join(", ") }
}
