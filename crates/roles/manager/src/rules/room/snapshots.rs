//! Chooses the snapshots that are deleted for their space: the oldest of those whose schedules allow it, and
//! whose deletion frees some.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use twinsite_api::sync::Figure;
use twinsite_api::words::size;
use twinsite_protocol::types::snapshot::{SnapshotId, SnapshotOrder};

use super::Needed;
use super::shortage::{Copy, Disk, WORTHWHILE_BYTES, takes_orders};
use crate::catalog::Group;
use crate::rules::capacity::sum;
use crate::rules::schedules;
use crate::state::State;

/// `status` warns once less than one part in so many of a disk is free.
const WARNING_PARTS: u64 = 10;

/// A group's first round ends once one part in so many of the margin is in doubt. A round has helped
/// if it has freed one part in so many of what was expected.
const TRIAL_PARTS: u64 = 4;

/// A group's last round on a disk. A node reads only so much of its index for its estimates, and beyond that
/// takes a write between two blocks for an overwrite. Only a deletion shows whether the estimates hold.
#[derive(Clone, Copy)]
pub(super) struct Trial {
    newest: SnapshotId,
    /// The most that [`Figure::UpTo`] may say of `newest`, if the round has helped.
    bytes_left: u64,
}

/// What the members on one disk have of a snapshot.
#[derive(Clone, Copy)]
struct Holding {
    order: SnapshotOrder,
    id: SnapshotId,
    may_go: bool,
    /// The bytes that it is the last to have.
    held: u64,
    replaced: Option<u64>,
}

/// Snapshots that free space only together, and how much once the runs before have gone.
type Run = (Vec<SnapshotOrder>, u64);

/// The oldest runs of all groups go, until they add up to enough.
pub(super) fn choose(disk: &Disk, needed: &mut Needed) {
    let (state, mut wanted) = (disk.state, disk.wanted_of_snapshots());
    let members = Vec::from_iter(disk.copies.iter().filter(|it| it.is_member && wanted > 0));
    let groups = members.chunk_by(|one, other| one.group.id == other.group.id);
    let mut offers = Vec::from_iter(groups.filter_map(|copies| Offer::of(disk, copies)));
    // What goes for another disk's sake may be enough for this one.
    if offers.iter().any(|it| needed.snapshots.contains_key(&it.group.id)) {
        return;
    }
    let mut doubtful = 0_u64;
    let mut oldest = BinaryHeap::from_iter(offers.iter().map(Offer::age).zip(0..));
    while let Some((_, at)) = oldest.pop().filter(|(age, _)| age.is_some() && wanted > 0) {
        let offer: &mut Offer = &mut offers[at];
        let (orders, bytes) = offer.runs.remove(0);
        let doubts = orders.iter().map(|order| offer.doubts[order]);
        doubtful =
            doubtful.saturating_add(if offer.has_helped { 0 } else { sum(doubts).min(bytes) });
        let chosen = needed.snapshots.entry(offer.group.id).or_default();
        chosen.extend(orders.into_iter().map(|order| (order, disk.name())));
        (wanted, offer.taken) = (wanted.saturating_sub(bytes), offer.taken.saturating_add(bytes));
        needed.round.freeing_at.insert(disk.id, state.now);
        needed.round.trials.extend(offer.trial().map(|it| ((disk.id, offer.group.id), it)));
        if doubtful >= disk.margin() / TRIAL_PARTS {
            break;
        }
        oldest.push((offer.age(), at));
    }
}

/// What one group can free on a disk.
struct Offer<'a> {
    group: &'a Group,
    runs: Vec<Run>,
    /// Each snapshot's [`Figure::Doubtful`].
    doubts: BTreeMap<SnapshotOrder, u64>,
    has_helped: bool,
    /// Its newest snapshot, with [`Figure::UpTo`].
    newest: Option<(SnapshotId, u64)>,
    taken: u64,
}

impl<'a> Offer<'a> {
    fn of(disk: &Disk, copies: &[&Copy<'a>]) -> Option<Offer<'a>> {
        let (state, group) = (disk.state, copies[0].group);
        let lanes = || copies.iter().map(|it| it.placement.node);
        let figure = |figure| {
            let parts = lanes().filter_map(|lane| state.usage.figure(lane, group.id, figure));
            parts.reduce(u64::saturating_add)
        };
        let allowed = BTreeSet::from_iter(schedules::giving_way(state, group).map(|it| it.order));
        let holdings = Vec::from_iter(group.snapshots.iter().filter_map(|snapshot| {
            let statuses = lanes().filter_map(|lane| state.reports.copy_at(lane, group.id));
            let id = statuses
                .flat_map(|it| &it.status.snapshots)
                .find(|it| it.order == snapshot.order)?
                .id;
            Some(Holding {
                order: snapshot.order,
                id,
                may_go: allowed.contains(&snapshot.order),
                held: sum(lanes().map(|lane| state.usage.of_snapshot(lane, group.id, id))),
                replaced: figure(Figure::Replaced(id)),
            })
        }));
        let trial = state.room.trials.get(&(disk.id, group.id));
        let has_helped =
            trial.and_then(|it| Some(figure(Figure::UpTo(it.newest))? <= it.bytes_left));
        let newest =
            holdings.iter().rev().find_map(|it| Some((it.id, figure(Figure::UpTo(it.id))?)));
        let doubt = |it: &Holding| (it.order, figure(Figure::Doubtful(it.id)).unwrap_or(0));
        let offer = Offer {
            group,
            runs: runs(&holdings),
            doubts: holdings.iter().map(doubt).collect(),
            has_helped: has_helped == Some(true),
            newest,
            taken: 0,
        };
        let is_worthwhile = offer.bytes() >= WORTHWHILE_BYTES && has_helped != Some(false);
        let is_idle = || copies.iter().all(|it| disk.ordered(it).is_none());
        (is_worthwhile && is_idle() && takes_orders(state, group)).then_some(offer)
    }

    fn bytes(&self) -> u64 {
        sum(self.runs.iter().map(|(_, bytes)| *bytes))
    }

    /// It is the greater, the older its next run is.
    fn age(&self) -> Option<Reverse<u64>> {
        let order = self.runs.first()?.0.last()?;
        Some(Reverse(self.group.snapshots.iter().find(|it| it.order == *order)?.ordered_in))
    }

    fn trial(&self) -> Option<Trial> {
        let (newest, bytes) = self.newest?;
        Some(Trial { newest, bytes_left: bytes.saturating_sub(self.taken / TRIAL_PARTS) })
    }
}

/// A block is freed once every snapshot that has it has gone, unless a rollback has given it back to its volume.
/// So no more is freed than was written after the last that stays, and has been replaced since. A snapshot that
/// has nothing of that stays too.
fn runs(oldest_first: &[Holding]) -> Vec<Run> {
    let (mut runs, mut orders, mut freeable, mut has_any_stayed) =
        (Vec::new(), Vec::new(), 0_u64, false);
    let mut sure = u64::MAX;
    for (at, &Holding { order, may_go, held, replaced, .. }) in oldest_first.iter().enumerate() {
        if !may_go {
            sure = sure_to_free(oldest_first.split_at(at + 1));
        }
        let unknown = if has_any_stayed { 0 } else { u64::MAX };
        freeable = freeable.saturating_add(replaced.unwrap_or(unknown));
        let freed = held.min(freeable).min(sure);
        if !may_go || freeable == 0 {
            (orders, freeable, has_any_stayed) = (Vec::new(), 0, true);
            continue;
        }
        orders.push(order);
        (freeable, sure) = (freeable.saturating_sub(freed), sure.saturating_sub(freed));
        runs.extend((freed > 0).then(|| (std::mem::take(&mut orders), freed)));
    }
    runs
}

/// A bound on what those after the `earlier` ones free, if a later one stays too. The blocks that were replaced
/// among them may be those of the earlier ones, while their own were replaced only after the later one.
fn sure_to_free((earlier, later): (&[Holding], &[Holding])) -> u64 {
    let Some(end) = later.iter().position(|it| !it.may_go) else { return u64::MAX };
    let held = |some: &[Holding]| sum(some.iter().map(|it| it.held));
    let inherited = sum(earlier.iter().filter_map(|it| it.replaced)).saturating_sub(held(earlier));
    held(&later[..end]).saturating_sub(inherited)
}

pub(crate) fn warnings(state: &State, group: &Group) -> impl Iterator<Item = String> {
    let config = state.config(group.id).filter(|_| !group.snapshots.is_empty());
    let mut short_disks = BTreeMap::<_, u64>::new();
    for node in config.into_iter().flat_map(|config| &config.members).map(|it| it.node) {
        let disk = state.reports.disk(node.disk()).filter(|_| state.reports.hears(node, state.now));
        if disk.is_some_and(|it| it.free_bytes < it.capacity_bytes / WARNING_PARTS) {
            let marks = group.snapshots.iter().filter_map(|it| it.mark());
            let held = short_disks.entry(node.disk()).or_default();
            *held =
                sum(marks.map(|it| state.usage.of_snapshot(node, group.id, it.id)).chain([*held]));
        }
    }
    let outlook = match group.schedules.values().any(|it| it.rule.gives_way) {
        true => "the oldest that their schedules let give way are deleted if that frees some",
        false => "writes fail or its copy leaves, since no snapshot gives way",
    };
    short_disks.into_iter().filter(|(_, held)| *held > 0).map(move |(node, held)| {
        format!(
            "{} is short of space, and the group's snapshots hold {} there; once it has none free, \
             {outlook}, so make room, or choose from `twinsite snapshot list`",
            state.fleet.name(node),
            size(held)
        )
    })
}

#[test]
fn only_snapshots_whose_deletion_frees_space_are_offered() {
    let offered = |all: &[(bool, u64, Option<u64>)]| {
        let holdings =
            Vec::from_iter(all.iter().zip(0..).map(|(&(may_go, held, replaced), number)| {
                Holding {
                    order: SnapshotOrder(number),
                    id: SnapshotId(number),
                    may_go,
                    held,
                    replaced,
                }
            }));
        let plain = |(orders, bytes): Run| (Vec::from_iter(orders.iter().map(|it| it.0)), bytes);
        Vec::from_iter(runs(&holdings).into_iter().map(plain))
    };
    let (locked, idle) = ((false, 0, Some(64)), (true, 0, Some(0)));
    assert_eq!(offered(&[(true, 0, Some(64)), idle, (true, 64, Some(0))]), [(vec![0, 1, 2], 64)]);
    assert_eq!(offered(&[locked, idle, (true, 64, Some(0))]), []);
    assert_eq!(
        offered(&[locked, idle, (true, 0, Some(8)), (true, 72, Some(0))]),
        [(vec![2, 3], 8)]
    );
    assert_eq!(offered(&[(true, 0, Some(8)), locked, (true, 8, Some(0))]), []);
    // A rollback has given the volume the blocks again that the kept snapshot had replaced.
    let rolled_back = [(true, 0, Some(1)), (true, 64, Some(1)), locked];
    assert_eq!(offered(&rolled_back), [(vec![0, 1], 2)]);
    // The first that stays has the blocks that they hold, and the last has their own.
    let between =
        |held| [locked, (true, 0, Some(64)), (true, held, Some(0)), (false, 128 - held, Some(0))];
    assert_eq!(offered(&between(64)), []);
    assert_eq!(offered(&between(72)), [(vec![1, 2], 8)]);
    let at_version_20 = [(true, 0, None), (true, 8, None), (false, 0, None), (true, 8, None)];
    assert_eq!(offered(&at_version_20), [(vec![0, 1], 8)]);
}
