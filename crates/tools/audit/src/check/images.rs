//! Checks whole images. Each must hold every acknowledged write (P1), must hold every write that
//! preceded a write it holds (P4), and must equal the other site's image.
//!
//! The first two checks both look for a missing write that was acknowledged before some time. For
//! P1 that time is when the image was read, and for P4 it is when the newest write in the image was
//! issued.

use std::collections::HashMap;

use super::{GroupHistory, Promise, Violation};
use crate::history::{Image, Op, Time, Value, Values, VolumeId};

type Writes<'h> = HashMap<Value, &'h Op>;

pub(super) fn check(record: &GroupHistory) -> Vec<Violation> {
    let stamped = record.ops.iter().filter_map(|&op| Some((op.written()?, op)));
    let writes: Writes = stamped.filter(|(value, _)| *value != Value::Zeros).collect();
    let mut found = Vec::new();
    for (index, image) in record.images.iter().enumerate() {
        let title = format!("the image at {} of {:.3?}", image.site, image.quiet_since);
        if let Some(gap) = missing(record, &writes, image, image.quiet_since) {
            found.push(Violation::of(Promise::Durable, format!("{title} lacks {gap}")));
        }
        let held = image.volumes.iter().flat_map(Values::iter).filter_map(|v| writes.get(&v));
        if let Some(newest) = held.max_by_key(|write| write.start)
            && let Some(gap) = missing(record, &writes, image, newest.start)
        {
            let evidence = format!("{title} holds {newest} but lacks {gap}");
            found.push(Violation::of(Promise::WriteOrder, evidence));
        }
        let twins = record.images[..index].iter().filter(|i| i.quiet_since == image.quiet_since);
        found.extend(twins.filter_map(|twin| difference(record, twin, image)));
    }
    found
}

/// Describes a write acknowledged before `horizon` whose sector in `image` holds something older.
fn missing(record: &GroupHistory, writes: &Writes, image: &Image, horizon: Time) -> Option<String> {
    record.group.volumes.iter().zip(&image.volumes).find_map(|(&volume, values)| {
        let values: Vec<_> = values.iter().collect();
        let written_by = written_by(record, writes, volume, &values, image.quiet_since);
        let mut required = record.ops_on(volume).filter(|op| {
            op.is_acknowledged_write() && op.end < horizon && !record.diverged(op, horizon)
        });
        required.find_map(|op| {
            let sector = op.sectors.clone().find(|&at| written_by[at as usize] < op.start)?;
            let held = values[sector as usize];
            Some(format!("{op}: {} sector {sector} holds {held:?}", record.name(volume)))
        })
    })
}

/// Returns, for each sector, the time by which its value had been written. Any write issued later
/// should have replaced that value.
fn written_by(
    record: &GroupHistory,
    writes: &Writes,
    volume: VolumeId,
    values: &[Value],
    read_at: Time,
) -> Vec<Time> {
    // A failed write may land at any time here. The linearizability check limits when it may.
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

fn difference(record: &GroupHistory, one: &Image, other: &Image) -> Option<Violation> {
    let mut volumes = record.group.volumes.iter().zip(one.volumes.iter().zip(&other.volumes));
    volumes.find_map(|(&volume, (ours, theirs))| {
        let (sector, (x, y)) =
            ours.iter().zip(theirs.iter()).enumerate().find(|(_, (x, y))| x != y)?;
        let (name, here, there) = (record.name(volume), one.site, other.site);
        let evidence = format!("{name} sector {sector} is {x:?} at {here} and {y:?} at {there}");
        Some(Violation::of(Promise::IdenticalCopies, evidence))
    })
}
