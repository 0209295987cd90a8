//! Checks that each sector is linearizable (P3), and the rules for failed and fenced writes.
//!
//! Values are unique, so no search is needed. In any valid order, a write and the reads that saw it
//! are adjacent, and together they form the value's *span*. A span had begun by the time that the
//! first of its requests ended, and was not over when the last of them started. One span must
//! precede another if it had begun before the other could be over. The history is linearizable
//! exactly when no two spans must each precede the other (Gibbons and Korach, "Testing shared
//! memories", 1997).
//!
//! Zeros are not unique. A read of zeros passes if some write of zeros explains it, taking each
//! read alone. That raises no false alarm, but can miss two such reads that contradict each other.
//!
//! A failed write that no read saw is ignored. One that was seen may have landed after its error,
//! but not after a write that was issued later than the error. A broken connection counts as an
//! error only for later writes through the same gateway, because the other gateway cannot know of
//! it.
//!
//! A fence (P10) is a deadline: each write of the fenced guest has taken effect by then, or never
//! does. If a history is linearizable only when the deadlines are ignored, a fenced write has
//! landed.

use std::collections::HashMap;

use super::{GroupHistory, Promise, Violation};
use crate::history::{Action, Op, Outcome, Time, Value, VolumeId};

pub(super) fn check(record: &GroupHistory) -> Vec<Violation> {
    // A promotion discards writes, so each timeline is checked separately, with only the requests
    // that still counted at its end.
    let timeline_ends = record.accepted_losses.iter().map(|loss| loss.end).chain([Time::MAX]);
    let timelines =
        timeline_ends.flat_map(|end| record.group.volumes.iter().map(move |&id| (id, end)));
    let check = |(volume, end)| {
        check_volume(record, volume, end, |_| Time::MAX)
            .or_else(|| check_fences(record, volume, end))
    };
    timelines.filter_map(check).collect()
}

fn check_fences(record: &GroupHistory, volume: VolumeId, timeline_end: Time) -> Option<Violation> {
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
    record: &GroupHistory,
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
    /// Whether the write must have taken effect: it was acknowledged, and no promotion discarded
    /// it.
    stands: bool,
    /// If it happens at all, it has done so by this time.
    deadline: Time,
}

#[derive(Clone, Copy)]
struct ValueSpan<'h> {
    write: &'h Op,
    /// The request that ended first, unless nothing shows that the write happened.
    first: Option<&'h Op>,
    /// The request that started last.
    last: &'h Op,
    deadline: Time,
}

impl<'h> ValueSpan<'h> {
    fn of(write: Write<'h>) -> Self {
        let Write { op, stands, deadline, .. } = write;
        ValueSpan { write: op, first: stands.then_some(op), last: op, deadline }
    }

    fn seen_by(self, read: &'h Op) -> Self {
        let first = self.first.filter(|first| first.end < read.end).or(Some(read));
        let last = if read.start > self.last.start { read } else { self.last };
        ValueSpan { first, last, ..self }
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
        let timeline = Timeline::new(self.spans()?);
        for (index, span) in timeline.spans.iter().enumerate() {
            timeline.admit(span, index)?;
        }
        let zeroings: Vec<_> = self.writes.iter().filter(|w| w.value == Value::Zeros).collect();
        for &(read, _) in self.reads.iter().filter(|(_, value)| *value == Value::Zeros) {
            // The volume's initial zeros are valid until the first span has begun.
            let Some(overwrite) = timeline.spans.first().filter(|r| r.begun_by() < read.start)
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

    /// Returns the spans of all the writes that are known to have taken effect.
    fn spans(&self) -> Result<Vec<ValueSpan<'h>>, Violation> {
        let mut spans: Vec<_> = self.writes.iter().copied().map(ValueSpan::of).collect();
        let by_value: HashMap<_, _> = self.writes.iter().map(|w| w.value).zip(0usize..).collect();
        for &(read, value) in self.reads.iter().filter(|(_, value)| *value != Value::Zeros) {
            let source = by_value.get(&value).filter(|&&at| spans[at].write.start <= read.end);
            let Some(&at) = source else {
                let evidence = format!("{read} saw {value:?}, which nobody had written there");
                return Err(Violation::of(Promise::NoWrongAnswer, evidence));
            };
            spans[at] = spans[at].seen_by(read);
        }
        spans.retain(|span| span.first.is_some());
        Ok(spans)
    }
}

/// One sector's spans, sorted by the time by which each is known to have begun.
struct Timeline<'h> {
    spans: Vec<ValueSpan<'h>>,
    /// For each prefix of `spans`, the index of the one that lasted longest.
    longest: Vec<usize>,
}

impl<'h> Timeline<'h> {
    fn new(mut spans: Vec<ValueSpan<'h>>) -> Self {
        spans.sort_by_key(ValueSpan::begun_by);
        let mut best = 0;
        let longest = (0..spans.len()).map(|index| {
            if spans[index].lasted_until() > spans[best].lasted_until() {
                best = index;
            }
            best
        });
        Timeline { longest: longest.collect(), spans }
    }

    /// Returns the span that lasted longest, of those among the first `among` that began before
    /// `time`.
    fn latest_before(&self, time: Time, among: usize) -> Option<&ValueSpan<'h>> {
        let begun = self.spans.partition_point(|span| span.begun_by() < time).min(among);
        Some(&self.spans[self.longest[begun.checked_sub(1)?]])
    }

    /// Checks that `span` can be ordered with each of the first `among` spans.
    fn admit(&self, span: &ValueSpan, among: usize) -> Result<(), Violation> {
        let (promise, rival) = match (self.rival(span, among), self.overtaker(span)) {
            (Some(rival), _) => (Promise::FreshReads, rival),
            (None, Some(rival)) => (Promise::FailedWriteStaysBehind, rival),
            (None, None) => return Ok(()),
        };
        let evidence = format!("no order fits {} and {}", rival.describe(), span.describe());
        Err(Violation::of(promise, evidence))
    }

    fn explains_zeros(&self, write: Write, read: &Op) -> bool {
        let span = ValueSpan::of(write).seen_by(read);
        // The write's own entry in the timeline cannot conflict with this span. It lasted only
        // until the write started, which is before this span had begun.
        self.rival(&span, usize::MAX).is_none() && self.overtaker(&span).is_none()
    }

    /// Returns a span that must come both before and after this one, if there is one.
    fn rival(&self, span: &ValueSpan, among: usize) -> Option<&ValueSpan<'h>> {
        let earlier = self.latest_before(span.lasted_until(), among)?;
        (span.begun_by() < earlier.lasted_until()).then_some(earlier)
    }

    /// If this span's write failed, returns a write that was issued after the failure and that the
    /// failed write overwrote.
    fn overtaker(&self, span: &ValueSpan) -> Option<&ValueSpan<'h>> {
        let failed = span.write;
        let only_at = match failed.outcome {
            Outcome::Done => return None,
            Outcome::Error(_) => None,
            Outcome::Disconnected(_) => Some(failed.site),
        };
        let later = &self.spans[self.spans.partition_point(|r| r.begun_by() <= failed.end)..];
        later.iter().take_while(|other| other.begun_by() < span.lasted_until()).find(|other| {
            other.write.start > failed.end && only_at.is_none_or(|site| site == other.write.site)
        })
    }
}
