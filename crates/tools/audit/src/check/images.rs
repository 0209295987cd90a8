//! Whole copies: each holds every acknowledged write (P1), is closed under write order (P4), and
//! equals the other site's. A snapshot must do the same as of when it was taken (P11).
//!
//! The first two ask the same question with different horizons: is any write missing that was
//! acknowledged before the image was read, or before the newest write in the image was issued?

use std::collections::HashMap;
use std::ops::Range;

use super::{GroupRecord, Promise, Violation};
use crate::history::{Image, Op, SnapshotImage, Time, Value, Values, VolumeId};

type Writes<'h> = HashMap<Value, &'h Op>;

pub(super) fn check(record: &GroupRecord) -> Vec<Violation> {
    let stamped = record.ops.iter().filter_map(|&op| Some((op.written()?, op)));
    let writes: Writes = stamped.filter(|(value, _)| *value != Value::Zeros).collect();
    let mut found = Vec::new();
    for (index, image) in record.images.iter().enumerate() {
        let title = format!("the image at {} of {:.3?}", image.site, image.quiet_since);
        if let Some(gap) = missing(record, &writes, image, image.quiet_since..image.quiet_since) {
            found.push(Violation::of(Promise::Durable, format!("{title} lacks {gap}")));
        }
        if let Some(newest) = newest(&writes, image)
            && let Some(gap) = missing(record, &writes, image, newest.start..image.quiet_since)
        {
            let evidence = format!("{title} holds {newest} but lacks {gap}");
            found.push(Violation::of(Promise::WriteOrder, evidence));
        }
        let twins = record.images[..index].iter().filter(|i| i.quiet_since == image.quiet_since);
        found.extend(twins.filter_map(|twin| difference(record, twin, image)));
    }
    for snapshot in &record.snapshots {
        let SnapshotImage { name, image: Image { site, .. }, .. } = snapshot;
        let evidence =
            flaw(record, &writes, snapshot).map(|it| format!("snapshot {name} at {site} {it}"));
        found.extend(evidence.map(|it| Violation::of(Promise::SnapshotsAreInstants, it)));
    }
    found
}

fn newest<'h>(writes: &Writes<'h>, image: &Image) -> Option<&'h Op> {
    let held = image.volumes.iter().flat_map(Values::iter).filter_map(|value| writes.get(&value));
    held.max_by_key(|write| write.start).copied()
}

fn flaw(record: &GroupRecord, writes: &Writes, snapshot: &SnapshotImage) -> Option<String> {
    let SnapshotImage { name, taken_by, image } = snapshot;
    if image.volumes.iter().flat_map(Values::iter).any(|value| value == Value::Garbage) {
        return Some("holds what was never written".into());
    }
    let newest = newest(writes, image);
    if let Some(late) = newest.filter(|write| write.start > *taken_by) {
        return Some(format!("holds {late}, which was sent after it had been taken"));
    }
    let horizon = newest.map_or(Time::ZERO, |write| write.start).max(image.quiet_since);
    if let Some(gap) = missing(record, writes, image, horizon..*taken_by) {
        return Some(format!("is no older than {horizon:.4?} but lacks {gap}"));
    }
    let first = record.snapshots.iter().find(|it| it.name == *name)?;
    difference(record, &first.image, image).map(|it| format!("has changed: {}", it.evidence))
}

/// `image` is of some instant in `age`. Describes a write acknowledged before that, whose sector in it
/// holds something older.
fn missing(
    record: &GroupRecord,
    writes: &Writes,
    image: &Image,
    age: Range<Time>,
) -> Option<String> {
    let horizon = age.start;
    record.group.volumes.iter().zip(&image.volumes).find_map(|(&volume, values)| {
        let values: Vec<_> = values.iter().collect();
        let written_by = written_by(record, writes, volume, &values, age.end);
        let mut owed = record.ops_on(volume).filter(|op| {
            op.is_acknowledged_write() && op.end < horizon && !record.diverged(op, horizon)
        });
        owed.find_map(|op| {
            let sector = op.sectors.clone().find(|&at| written_by[at as usize] < op.start)?;
            let held = values[sector as usize];
            Some(format!("{op}: {} sector {sector} holds {held:?}", record.name(volume)))
        })
    })
}

/// For each sector, a time after which any write that was issued would have replaced its value.
fn written_by(
    record: &GroupRecord,
    writes: &Writes,
    volume: VolumeId,
    values: &[Value],
    read_at: Time,
) -> Vec<Time> {
    // When a failed write may land is the business of the linearizability check.
    let settled = |op: &Op| if op.succeeded() { op.end } else { Time::MAX };
    let mut times: Vec<_> =
        values.iter().map(|value| writes.get(value).map_or(Time::ZERO, |op| settled(op))).collect();
    let zeroings = record.ops_on(volume).filter(|op| op.written() == Some(Value::Zeros));
    for op in zeroings.filter(|op| op.start < read_at) {
        for at in op.sectors.clone().map(|at| at as usize).filter(|&at| values[at] == Value::Zeros)
        {
            times[at] = times[at].max(settled(op));
        }
    }
    times
}

fn difference(record: &GroupRecord, one: &Image, other: &Image) -> Option<Violation> {
    let mut volumes = record.group.volumes.iter().zip(one.volumes.iter().zip(&other.volumes));
    volumes.find_map(|(&volume, (ours, theirs))| {
        let (sector, (x, y)) =
            ours.iter().zip(theirs.iter()).enumerate().find(|(_, (x, y))| x != y)?;
        let (name, here, there) = (record.name(volume), one.site, other.site);
        let evidence = format!("{name} sector {sector} is {x:?} at {here} and {y:?} at {there}");
        Some(Violation::of(Promise::IdenticalCopies, evidence))
    })
}
