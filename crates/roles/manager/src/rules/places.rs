//! Shares out a group's places for snapshots, so that those taken by hand stop no schedule, and
//! neither stops a backup or a rollback.

use std::collections::BTreeMap;

use twinsite_api::Name;
use twinsite_protocol::types::snapshot::snapshots_max;
use twinsite_protocol::types::time::WallTime;
use twinsite_protocol::types::version::Version;

use super::snapshots;
use crate::catalog::{Group, Snapshot};
use crate::error::Error;
use crate::state::State;

/// The most volumes, counted once for each snapshot, that a shard gets beyond the places of version 19.
/// A resync sends their list in one message.
const IMAGES_MAX: usize = 1 << 19;

/// What a group's schedules may keep between them, with more places than version 19 has and without.
const KEPT_MAX: usize = 100;
const KEPT_MAX_OF_FEW: usize = 60;

/// Beyond what it keeps, a schedule needs a place for its next snapshot, and one for an absent site's.
const PASSING: usize = 2;

/// The last places that each of these leaves to those after it.
const LEFT_BY_HAND: usize = 8;
const LEFT_BY_SCHEDULES: usize = 4;
const LEFT_BY_BACKUPS: usize = 2;

#[derive(Clone, Copy)]
pub(crate) enum Taker {
    Operator,
    Schedule,
    Backup,
    Rollback,
}

pub(crate) struct Places {
    pub most: usize,
    pub taken: usize,
    /// The sum of what the schedules keep.
    kept: usize,
    /// How many more the schedules may need. That includes all that they keep a second time, since one
    /// that comes from an old catalog deletes none of its earlier snapshots.
    owed: usize,
}

impl Places {
    pub(crate) fn of(state: &State, group: &Group) -> Places {
        let mut volumes = BTreeMap::<_, usize>::new();
        group.volumes.iter().for_each(|it| *volumes.entry(it.spec.shard).or_default() += 1);
        let by_size = IMAGES_MAX / volumes.into_values().max().unwrap_or(1);
        let most = snapshots_max(state.versions.in_force.get()).min(by_size.max(few()));
        // One that has been given up in every shard takes no place.
        let has_place =
            |it: &&Snapshot| !it.is_given_up || snapshots::first_mark(state, group, it).is_some();
        let holders = Vec::from_iter(group.kept_snapshots().filter(has_place));
        let kept: usize = group.schedules.values().map(|it| usize::from(it.rule.keep)).sum();
        let unfilled = group.schedules.iter().map(|(name, schedule)| {
            let own =
                holders.iter().filter(|it| it.schedule.as_ref() == Some(name) && !it.is_spared);
            (usize::from(schedule.rule.keep) + PASSING).saturating_sub(own.count())
        });
        let inherited = holders.iter().filter(|it| is_from_old_catalog(it)).count();
        let owed = unfilled.sum::<usize>() + kept.saturating_sub(inherited);
        Places { most, taken: holders.len() + group.deferred_snapshots().count(), kept, owed }
    }

    pub(crate) fn free(&self) -> usize {
        self.most.saturating_sub(self.taken)
    }

    /// A group that has only the places of version 19 has none to set aside.
    fn left_by(&self, taker: Taker) -> usize {
        match taker {
            _ if self.most == few() => 0,
            Taker::Operator => LEFT_BY_HAND + self.owed,
            Taker::Schedule => LEFT_BY_SCHEDULES,
            Taker::Backup => LEFT_BY_BACKUPS,
            Taker::Rollback => 0,
        }
    }

    pub(crate) fn require_one(&self, taker: Taker, group: &Name) -> Result<(), Error> {
        let kept = self.free();
        let refusal = || Error::TooManySnapshots { group: group.clone(), count: self.taken, kept };
        (kept > self.left_by(taker)).then_some(()).ok_or_else(refusal)
    }

    /// Fails if the schedules now ask for more than `before`, and than there is.
    pub(crate) fn require_for_schedules(&self, before: &Places, group: &Name) -> Result<(), Error> {
        let Places { kept, taken, .. } = *self;
        let kept_max = if self.most == few() { KEPT_MAX_OF_FEW } else { KEPT_MAX };
        let lacking = self.left_by(Taker::Operator).saturating_sub(self.free());
        if kept <= before.kept {
            Ok(())
        } else if kept > kept_max {
            Err(Error::Malformed(format!(
                "the schedules of group {group} would keep {kept} snapshots, and {kept_max} is the most"
            )))
        } else if lacking > 0 {
            Err(Error::Malformed(format!(
                "nothing was changed: the schedules of group {group} would lack {lacking} places beside \
                 its {taken} snapshots; delete some, or keep fewer"
            )))
        } else {
            Ok(())
        }
    }
}

fn few() -> usize {
    snapshots_max(Version::SAFEGUARDS)
}

pub(super) fn is_from_old_catalog(snapshot: &Snapshot) -> bool {
    snapshot.is_spared || snapshot.ordered_at == WallTime::default()
}

#[test]
fn each_kind_of_snapshot_leaves_places_to_the_next() {
    use twinsite_protocol::types::ids::Site;
    use twinsite_protocol::types::snapshot::SnapshotOrder;

    let filled_by_each = |version| {
        let (name, state): (Name, _) = ("g".parse().unwrap(), State::new(Vec::new(), Vec::new()));
        let mut group = Group::new(name.clone(), Site::A, Default::default(), Vec::new());
        state.versions.in_force.learn(version);
        [Taker::Operator, Taker::Schedule, Taker::Backup, Taker::Rollback].map(|taker| {
            while Places::of(&state, &group).require_one(taker, &name).is_ok() {
                group.snapshots.push(Snapshot::new(
                    name.clone(),
                    SnapshotOrder(0),
                    1,
                    Default::default(),
                ));
            }
            group.snapshots.len()
        })
    };
    assert_eq!(filled_by_each(Version::TAGGED), [248, 252, 254, 256]);
}
