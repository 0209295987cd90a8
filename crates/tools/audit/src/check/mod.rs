//! Judges a [`History`] against the promises. Every check is a pure function of the record.

mod duties;
mod exposure;
mod images;
mod linearizable;
mod paths;
#[cfg(test)]
mod tests;
mod timing;

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use crate::history::{Duty, Group, History, Image, Op, Sample, SnapshotImage, Time, VolumeId};

/// No request may wait longer, and no arbitration may stall writes longer (P6).
pub const PROMISED_STALL: Duration = Duration::from_secs(10);

/// What a cut or a lost site should cost on a machine that is not overloaded.
pub const TARGET_STALL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    Durable,
    ExposureReported,
    FreshReads,
    WriteOrder,
    OneWinner,
    ShortStall,
    Isolation,
    StaleSiteIsFenced,
    NoWrongAnswer,
    FencedMeansFenced,
    SnapshotsAreInstants,
    PathsCostOnlyTime,
    FailedWriteStaysBehind,
    EveryRequestAnswered,
    IdenticalCopies,
    Undisturbed,
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Promise::Durable => "P1 durable",
            Promise::ExposureReported => "P2 exposure is reported",
            Promise::FreshReads => "P3 fresh reads",
            Promise::WriteOrder => "P4 write order",
            Promise::OneWinner => "P5 one winner",
            Promise::ShortStall => "P6 short stall",
            Promise::Isolation => "P7 isolation",
            Promise::StaleSiteIsFenced => "P8 a stale site serves nothing",
            Promise::NoWrongAnswer => "P9 no wrong answer",
            Promise::FencedMeansFenced => "P10 fenced means fenced",
            Promise::SnapshotsAreInstants => "P11 snapshots are instants",
            Promise::PathsCostOnlyTime => "P13 paths cost time, never answers",
            Promise::FailedWriteStaysBehind => "a failed write never lands on a later one",
            Promise::EveryRequestAnswered => "every request is answered within 10 s",
            Promise::IdenticalCopies => "the copies end up identical",
            Promise::Undisturbed => "in-sync groups do not notice",
        })
    }
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub promise: Promise,
    pub evidence: String,
}

impl Violation {
    fn of(promise: Promise, evidence: String) -> Violation {
        Violation { promise, evidence }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Verdict {
    /// A few examples for each group, not every consequence of one mistake.
    pub violations: Vec<Violation>,
    /// The longest that any volume went without an acknowledged write while it owed service.
    pub longest_stall: Duration,
    pub requests: usize,
    pub failed_requests: usize,
    /// How many a host sent again because their path broke or fell silent.
    pub resent_requests: usize,
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const EXAMPLES: usize = 3;
        let Verdict { requests, failed_requests, longest_stall, .. } = self;
        write!(f, "{requests} requests ({failed_requests} failed)")?;
        if self.resent_requests > 0 {
            write!(f, ", {} resent after losing a path", self.resent_requests)?;
        }
        if !longest_stall.is_zero() {
            write!(f, ", stall {longest_stall:.2?}")?;
        }
        for alike in self.violations.chunk_by(|x, y| x.promise == y.promise) {
            write!(f, "\n  BROKEN {} times: {}", alike.len(), alike[0].promise)?;
            for violation in alike.iter().take(EXAMPLES) {
                write!(f, "\n    {}", violation.evidence)?;
            }
        }
        Ok(())
    }
}

pub fn check(history: &History) -> Verdict {
    let lost_a_path = |op: &&Op| op.paths.is_some_and(|paths| paths.lost > 0);
    let mut verdict = Verdict {
        resent_requests: history.ops.iter().filter(lost_a_path).count(),
        requests: history.ops.len(),
        failed_requests: history.ops.iter().filter(|op| !op.succeeded()).count(),
        ..Verdict::default()
    };
    for record in GroupRecord::split(history) {
        let mut found = linearizable::check(&record);
        found.extend(images::check(&record));
        found.extend(paths::check(&record));
        found.extend(timing::check_answers(&record));
        found.extend(record.duties.iter().filter_map(|duty| duties::check(&record, duty)));
        for Violation { promise, evidence } in found {
            let evidence = format!("group {}: {evidence}", record.group.name);
            verdict.violations.push(Violation { promise, evidence });
        }
        verdict.longest_stall = verdict.longest_stall.max(timing::longest_stall(&record));
    }
    verdict.violations.sort_by_key(|violation| violation.promise);
    verdict
}

/// One group's share of a history. No promise spans groups.
struct GroupRecord<'h> {
    history: &'h History,
    group: &'h Group,
    /// In the order they ended.
    ops: Vec<&'h Op>,
    images: Vec<&'h Image>,
    snapshots: Vec<&'h SnapshotImage>,
    samples: Vec<&'h Sample>,
    duties: Vec<&'h Duty>,
    accepted_losses: Vec<&'h Range<Time>>,
}

impl<'h> GroupRecord<'h> {
    fn split(history: &'h History) -> Vec<Self> {
        let empty = |group| GroupRecord {
            history,
            group,
            ops: Vec::new(),
            images: Vec::new(),
            snapshots: Vec::new(),
            samples: Vec::new(),
            duties: Vec::new(),
            accepted_losses: Vec::new(),
        };
        let mut records: Vec<_> = history.groups.iter().map(empty).collect();
        for op in &history.ops {
            records[history.volumes[op.volume.0].group.0].ops.push(op);
        }
        history.images.iter().for_each(|image| records[image.group.0].images.push(image));
        history.snapshots.iter().for_each(|it| records[it.image.group.0].snapshots.push(it));
        history.samples.iter().for_each(|sample| records[sample.group.0].samples.push(sample));
        history.duties.iter().for_each(|duty| records[duty.group.0].duties.push(duty));
        for loss in &history.accepted_losses {
            records[loss.group.0].accepted_losses.push(&loss.during);
        }
        records.iter_mut().for_each(|record| record.ops.sort_by_key(|op| op.end));
        records
    }

    fn name(&self, volume: VolumeId) -> &str {
        &self.history.volumes[volume.0].name
    }

    fn ops_on(&self, volume: VolumeId) -> impl Iterator<Item = &'h Op> {
        self.ops.iter().copied().filter(move |op| op.volume == volume)
    }

    fn ops_within(&self, span: &Range<Time>) -> impl Iterator<Item = &'h Op> {
        self.ops.iter().copied().filter(|op| op.within(span))
    }

    fn samples_within(&self, span: &Range<Time>) -> impl Iterator<Item = &'h Sample> {
        let inside = |s: &&Sample| span.start <= s.during.start && s.during.end <= span.end;
        self.samples.iter().copied().filter(inside)
    }

    /// Since when the guest that sent `op` has been fenced, or else [`Time::MAX`].
    fn fenced_since(&self, op: &Op) -> Time {
        let fences = self.history.fences.iter().filter(|fence| Some(fence.guest) == op.guest);
        fences.map(|fence| fence.since).min().unwrap_or(Time::MAX)
    }

    /// Whether a promotion made by `time` was allowed to undo `op`.
    fn diverged(&self, op: &Op, time: Time) -> bool {
        self.accepted_losses.iter().any(|loss| loss.contains(&op.end) && loss.end <= time)
    }
}
