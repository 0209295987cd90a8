//! Linearizability of each sector (P3), and the rule for failed writes.
//!
//! Values are unique, so no search is needed. In any valid order, a write and the reads that saw
//! it are adjacent: call that the value's *reign*. A reign had begun by the time the first of its
//! requests ended, and was not over when the last of them started. One reign must precede another
//! if it had begun before the other could be over, and the history is linearizable exactly when no
//! two must each precede the other (Gibbons and Korach, "Testing shared memories", 1997).
//!
//! Zeros are not unique. A read of zeros passes if some write of zeros explains it, taking each
//! read alone. That raises no false alarm, but can miss two such reads that contradict each other.
//!
//! A failed write that nobody saw is ignored. One that was seen may have landed after its error,
//! but not after a write issued later than the error. A broken connection counts as an error only
//! towards later writes through the same gateway, as the other cannot know of it.
//!
//! A fence (P10) is a deadline: a guest's writes have taken effect by then, or never do. A history
//! that has an order only if the deadlines are ignored holds a fenced write that landed.

use std::collections::HashMap;

use super::{GroupRecord, Promise, Violation};
use crate::history::{Action, Op, Outcome, Time, Value, VolumeId};

pub(super) fn check(record: &GroupRecord) -> Vec<Violation> {
    // A promotion rewrites the past, so each timeline is judged with what was still true at its end.
    let timeline_ends = record.accepted_losses.iter().map(|loss| loss.end).chain([Time::MAX]);
    let timelines =
        timeline_ends.flat_map(|end| record.group.volumes.iter().map(move |&id| (id, end)));
    let check = |(volume, end)| {
        check_volume(record, volume, end, |_| Time::MAX)
            .or_else(|| check_fences(record, volume, end))
    };
    timelines.filter_map(check).collect()
}

fn check_fences(record: &GroupRecord, volume: VolumeId, timeline_end: Time) -> Option<Violation> {
    if record.history.fences.is_empty() {
        return None;
    }
    let deadline = |op: &Op| record.fenced_since(op);
    let mut writes = record.ops_on(volume).filter(|op| op.is_acknowledged_write());
    let evidence = match writes.find(|op| deadline(op) < op.start) {
        Some(late) => {
            format!("{}: {late} by a guest fenced at {:.4?}", record.name(volume), deadline(late))
        }
        None => check_volume(record, volume, timeline_end, deadline)?.evidence,
    };
    Some(Violation::of(Promise::FencedMeansFenced, evidence))
}

fn check_volume(
    record: &GroupRecord,
    volume: VolumeId,
    timeline_end: Time,
    deadline: impl Fn(&Op) -> Time,
) -> Option<Violation> {
    let mut sectors: Vec<Sector> = Vec::new();
    for op in record.ops_on(volume).filter(|op| op.start < timeline_end) {
        if sectors.len() < op.sectors.end as usize {
            sectors.resize_with(op.sectors.end as usize, Sector::default);
        }
        let touched = &mut sectors[op.sectors.start as usize..op.sectors.end as usize];
        let stands = op.succeeded() && !record.diverged(op, timeline_end - Time::from_nanos(1));
        let deadline = deadline(op);
        match &op.action {
            Action::Write(_) if deadline < op.start => {}
            &Action::Write(value) => {
                let write = Write { op, value, stands, deadline };
                touched.iter_mut().for_each(|sector| sector.writes.push(write));
            }
            Action::Read(values) if stands => {
                let seen = touched.iter_mut().zip(values.iter());
                seen.for_each(|(sector, value)| sector.reads.push((op, value)));
            }
            Action::Read(_) => {}
        }
    }
    sectors.iter().enumerate().find_map(|(number, sector)| {
        let Violation { promise, evidence } = sector.check().err()?;
        let evidence = format!("{} sector {number}: {evidence}", record.name(volume));
        Some(Violation { promise, evidence })
    })
}

#[derive(Default)]
struct Sector<'h> {
    writes: Vec<Write<'h>>,
    reads: Vec<(&'h Op, Value)>,
}

#[derive(Clone, Copy)]
struct Write<'h> {
    op: &'h Op,
    value: Value,
    /// Whether it must have happened.
    stands: bool,
    /// If it happens at all, it has done so by this time.
    deadline: Time,
}

#[derive(Clone, Copy)]
struct Reign<'h> {
    write: &'h Op,
    /// The request that ended first, unless nothing shows that the write happened.
    first: Option<&'h Op>,
    /// The request that started last.
    last: &'h Op,
    deadline: Time,
}

impl<'h> Reign<'h> {
    fn of(write: Write<'h>) -> Self {
        let Write { op, stands, deadline, .. } = write;
        Reign { write: op, first: stands.then_some(op), last: op, deadline }
    }

    fn seen_by(self, read: &'h Op) -> Self {
        let first = self.first.filter(|first| first.end < read.end).or(Some(read));
        let last = if read.start > self.last.start { read } else { self.last };
        Reign { first, last, ..self }
    }

    fn begun_by(&self) -> Time {
        self.first.map_or(Time::MAX, |first| first.end.min(self.deadline))
    }

    fn lasted_until(&self) -> Time {
        self.last.start
    }

    fn describe(&self) -> String {
        let first = self.first.unwrap_or(self.write);
        let fence = match self.deadline {
            Time::MAX => String::new(),
            since => format!(", fenced at {since:.4?}"),
        };
        format!("{{{}{fence}; in place by {first}; still there for {}}}", self.write, self.last)
    }
}

impl<'h> Sector<'h> {
    fn check(&self) -> Result<(), Violation> {
        let timeline = Timeline::new(self.reigns()?);
        for (index, reign) in timeline.reigns.iter().enumerate() {
            timeline.admit(reign, index)?;
        }
        let zeroings: Vec<_> = self.writes.iter().filter(|w| w.value == Value::Zeros).collect();
        for &(read, _) in self.reads.iter().filter(|(_, value)| *value == Value::Zeros) {
            // The first reign to begin ends the zeros that the volume started with.
            let Some(overwrite) = timeline.reigns.first().filter(|r| r.begun_by() < read.start)
            else {
                continue;
            };
            let mut candidates = zeroings.iter().rev().filter(|write| write.op.start <= read.end);
            if !candidates.any(|&&write| timeline.explains_zeros(write, read)) {
                let latest = timeline.latest_before(read.start, usize::MAX).unwrap_or(overwrite);
                let evidence = format!("{read} saw zeros after {}", latest.describe());
                return Err(Violation::of(Promise::FreshReads, evidence));
            }
        }
        Ok(())
    }

    /// The reigns of all writes known to have happened.
    fn reigns(&self) -> Result<Vec<Reign<'h>>, Violation> {
        let mut reigns: Vec<_> = self.writes.iter().copied().map(Reign::of).collect();
        let by_value: HashMap<_, _> = self.writes.iter().map(|w| w.value).zip(0usize..).collect();
        for &(read, value) in self.reads.iter().filter(|(_, value)| *value != Value::Zeros) {
            let source = by_value.get(&value).filter(|&&at| reigns[at].write.start <= read.end);
            let Some(&at) = source else {
                let evidence = format!("{read} saw {value:?}, which nobody had written there");
                return Err(Violation::of(Promise::NoWrongAnswer, evidence));
            };
            reigns[at] = reigns[at].seen_by(read);
        }
        reigns.retain(|reign| reign.first.is_some());
        Ok(reigns)
    }
}

/// Reigns in the order they are known to have begun.
struct Timeline<'h> {
    reigns: Vec<Reign<'h>>,
    /// For each prefix of `reigns`, the index of the one that lasted longest.
    longest: Vec<usize>,
}

impl<'h> Timeline<'h> {
    fn new(mut reigns: Vec<Reign<'h>>) -> Self {
        reigns.sort_by_key(Reign::begun_by);
        let mut best = 0;
        let longest = (0..reigns.len()).map(|index| {
            if reigns[index].lasted_until() > reigns[best].lasted_until() {
                best = index;
            }
            best
        });
        Timeline { longest: longest.collect(), reigns }
    }

    /// Of the first `among` reigns, those begun before `time`: the one that lasted longest.
    fn latest_before(&self, time: Time, among: usize) -> Option<&Reign<'h>> {
        let begun = self.reigns.partition_point(|reign| reign.begun_by() < time).min(among);
        Some(&self.reigns[self.longest[begun.checked_sub(1)?]])
    }

    /// Checks that `reign` can be ordered with each of the first `among` reigns.
    fn admit(&self, reign: &Reign, among: usize) -> Result<(), Violation> {
        let (promise, rival) = match (self.rival(reign, among), self.overtaker(reign)) {
            (Some(rival), _) => (Promise::FreshReads, rival),
            (None, Some(rival)) => (Promise::FailedWriteStaysBehind, rival),
            (None, None) => return Ok(()),
        };
        let evidence = format!("no order fits {} and {}", rival.describe(), reign.describe());
        Err(Violation::of(promise, evidence))
    }

    fn explains_zeros(&self, write: Write, read: &Op) -> bool {
        let reign = Reign::of(write).seen_by(read);
        // The write's own entry in the timeline is no rival: it lasted only until the write
        // started, which is before this reign had begun.
        self.rival(&reign, usize::MAX).is_none() && self.overtaker(&reign).is_none()
    }

    /// A reign that must come both before and after this one.
    fn rival(&self, reign: &Reign, among: usize) -> Option<&Reign<'h>> {
        let earlier = self.latest_before(reign.lasted_until(), among)?;
        (reign.begun_by() < earlier.lasted_until()).then_some(earlier)
    }

    /// A write issued after this one failed, which this one nevertheless outlasted.
    fn overtaker(&self, reign: &Reign) -> Option<&Reign<'h>> {
        let failed = reign.write;
        let only_at = match failed.outcome {
            Outcome::Done => return None,
            Outcome::Error(_) => None,
            Outcome::Disconnected(_) => Some(failed.site),
        };
        let later = &self.reigns[self.reigns.partition_point(|r| r.begun_by() <= failed.end)..];
        later.iter().take_while(|other| other.begun_by() < reign.lasted_until()).find(|other| {
            other.write.start > failed.end && only_at.is_none_or(|site| site == other.write.site)
        })
    }
}
