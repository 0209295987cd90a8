//! Tells the state machine which nodes hold the groups that hosts have used, and what limits
//! operators have set.

use std::collections::{HashMap, HashSet};

use parking_lot::Mutex;
use twinsite_api::sync::{Directory, Listing};
use twinsite_protocol::flow::IoLimit;
use twinsite_protocol::gateway::{GatewayInput, LimitScope};
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::types::layout::Placement;

/// The newest placements of each group that has been looked up. All threads share it.
#[derive(Default)]
pub(super) struct Placements(Mutex<State>);

#[derive(Default)]
struct State {
    /// Each group's placements, and the revision of the listing that they came from.
    known: HashMap<GroupId, (u64, Vec<Placement>)>,
    limits: HashMap<LimitScope, IoLimit>,
    /// The changes that the state machine has yet to be given, in order.
    changes: Vec<GatewayInput>,
}

impl Placements {
    pub(super) fn learn(&self, listing: &Listing) {
        self.0.lock().learn(listing);
    }

    /// Updates every known group. Otherwise the state machine would keep dialling nodes that those
    /// groups have left.
    pub(super) fn follow(&self, directory: &Directory) {
        // A turn of the state machine takes this lock, so it is never held for the whole scan.
        let known: HashSet<_> = self.0.lock().known.keys().copied().collect();
        let mut newest = HashMap::<GroupId, &Listing>::new();
        for listing in directory.volumes.values().filter(|it| known.contains(&it.address.group)) {
            let entry = newest.entry(listing.address.group).or_insert(listing);
            *entry = std::cmp::max_by_key(*entry, listing, |it| it.revision);
        }
        for group in known {
            let mut state = self.0.lock();
            if let Some(listing) = newest.get(&group) {
                state.learn(listing);
            } else {
                state.known.remove(&group);
                state.changes.push(GatewayInput::Placements(group, Vec::new()));
            }
        }
    }

    pub(super) fn follow_limits(&self, directory: &Directory) {
        let limits = directory.volumes.values().flat_map(|it| {
            let (volume, group) = (it.address.volume, it.address.group);
            [(LimitScope::Volume(volume), it.limit), (LimitScope::Group(group), it.group_limit)]
        });
        let wanted = HashMap::from_iter(limits.filter(|(_, limit)| !limit.is_unlimited()));
        let State { limits, changes, .. } = &mut *self.0.lock();
        let removed = limits.keys().filter(|scope| !wanted.contains_key(scope));
        changes.extend(removed.map(|scope| GatewayInput::Limit(*scope, IoLimit::default())));
        let changed = wanted.iter().filter(|(scope, limit)| limits.get(scope) != Some(limit));
        changes.extend(changed.map(|(scope, limit)| GatewayInput::Limit(*scope, *limit)));
        *limits = wanted;
    }

    pub(super) fn take_changes(&self) -> Vec<GatewayInput> {
        std::mem::take(&mut self.0.lock().changes)
    }
}

impl State {
    /// Takes a listing's placements, unless newer ones are known. A volume that the catalog has
    /// forgotten keeps its old listing while the group's placements change.
    fn learn(&mut self, Listing { address, placements, revision, .. }: &Listing) {
        if self.known.get(&address.group).is_some_and(|(newest, _)| newest > revision) {
            return;
        }
        let before = self.known.insert(address.group, (*revision, placements.clone()));
        if before.is_none_or(|(_, before)| before != *placements) {
            self.changes.push(GatewayInput::Placements(address.group, placements.clone()));
        }
    }
}
