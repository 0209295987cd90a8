//! Splitting a host's request into parts, and combining the results of the parts.

use std::time::Duration;

use smallvec::{SmallVec, smallvec};

use super::{Command, Cover, RouterOutput, Slot, Tag};
use crate::mutants::{self, Mutant};
use crate::types::class::BULK_PART;
use crate::types::config::Timeline;
use crate::types::extent::{Content, Extent, Piece};
use crate::types::fence::{Authority, WriterStamp};
use crate::types::outcome::{Failure, Outcome};
use crate::types::position::RequestId;
use crate::types::stages::WriteTimes;
use crate::types::time::Instant;
use crate::types::validate::{PART_MAX, SPAN_MAX};
use crate::util::series::Series;

/// A piece of a host's request that is small enough for one message.
pub(super) struct Part {
    pub(super) tag: Tag,
    pub(super) command: Command,
    /// Whether this is the first part, which lets statistics count the request once.
    pub(super) first: bool,
}

/// A write is checked because of other writes only until it has had so many checks. A client can
/// answer only a few before its next reply, and a change of the stamp or an outage may need the rest.
const RIVAL_CHECKS_MAX: u8 = 2;

/// The progress of one request of a host.
struct Job {
    parts_left: usize,
    result: Option<Result<Outcome, Failure>>,
    abandoned: bool,
    shard: Slot,
    /// The stamp that the driver has confirmed the write for, if it has had to.
    stamp: Option<WriterStamp>,
    /// When the request arrived, or the driver last checked its host.
    host_seen: Instant,
    host_checks: u8,
    /// Whether the driver wants to check the host, however lately it was seen.
    is_doubted: bool,
    /// Whether a part has been sent.
    has_begun: bool,
    /// When a part was last placed after other writes of its blocks.
    overtaken_at: Instant,
    /// The parts that wait for the driver to confirm the write or to check its host.
    unconfirmed: Vec<RequestId>,
    /// The longest that a part has waited for a lease check, a recorder or the gateway's disk.
    peer_wait: Duration,
    /// The timeline in which a part first committed.
    timeline: Option<Timeline>,
}

impl Job {
    /// The log refuses each part of a repeat once. So all must be sent, or the host's retry would be refused too.
    fn is_wanted(&self) -> bool {
        !self.abandoned && matches!(self.result, None | Some(Ok(_) | Err(Failure::InDoubt)))
    }
}

/// The requests that are not yet answered, and the answers that the driver has yet to take.
#[derive(Default)]
pub(super) struct Jobs {
    /// Those of the hosts, and the gateway's own.
    open: [Series<Tag, Job>; 2],
    answers: Vec<RouterOutput>,
}

fn series_of(tag: Tag) -> usize {
    (tag.0 >> 63) as usize
}

impl Jobs {
    fn get(&self, tag: Tag) -> Option<&Job> {
        self.open[series_of(tag)].get(&tag)
    }

    fn get_mut(&mut self, tag: Tag) -> Option<&mut Job> {
        self.open[series_of(tag)].get_mut(&tag)
    }

    fn update(&mut self, tag: Tag, change: impl FnMut(&mut Job)) {
        self.get_mut(tag).into_iter().for_each(change);
    }

    pub(super) fn start(
        &mut self,
        tag: Tag,
        shard: Slot,
        command: Command,
        arrived: Instant,
    ) -> impl Iterator<Item = Part> + use<> {
        let commands = split(command);
        let job = Job {
            parts_left: commands.len(),
            result: None,
            abandoned: false,
            shard,
            stamp: None,
            host_seen: arrived,
            host_checks: 0,
            is_doubted: false,
            has_begun: false,
            overtaken_at: arrived,
            unconfirmed: Vec::new(),
            peer_wait: Duration::ZERO,
            timeline: None,
        };
        assert!(self.open[series_of(tag)].insert(tag, job), "a tag is in use twice");
        let part = move |(n, command)| Part { tag, command, first: n == 0 };
        commands.into_iter().enumerate().map(part)
    }

    pub(super) fn abandon(&mut self, tag: Tag) {
        self.update(tag, |job| job.abandoned = true);
    }

    /// Holds a part that the log has refused because the volume has `stamp`, and asks the driver.
    pub(super) fn await_confirmation(&mut self, tag: Tag, part: RequestId, stamp: WriterStamp) {
        self.hold(tag, part, RouterOutput::Confirm(tag, stamp));
    }

    pub(super) fn await_host_check(&mut self, tag: Tag, part: RequestId) {
        self.hold(tag, part, RouterOutput::CheckHost(tag));
    }

    pub(super) fn await_seat(&mut self, tag: Tag, part: RequestId) {
        self.hold(tag, part, RouterOutput::TakeSeat(tag));
    }

    pub(super) fn check_cover(&mut self, tag: Tag, cover: Cover) {
        self.answers.push(RouterOutput::CheckCover(tag, Box::new(cover)));
    }

    /// A write has one question open at a time. A part that needed another comes back here.
    fn hold(&mut self, tag: Tag, part: RequestId, question: RouterOutput) {
        let job = &mut self.open[series_of(tag)][&tag];
        if job.unconfirmed.is_empty() {
            self.answers.push(question);
        }
        job.unconfirmed.push(part);
    }

    /// How long the host had been unseen when the write was `rerouted` or overtaken, whichever is longer.
    pub(super) fn host_unseen_for(&self, tag: Tag, rerouted: Instant) -> Duration {
        let job = self.get(tag).expect("a part without a job");
        if job.is_doubted {
            Duration::MAX
        } else {
            rerouted.max(job.overtaken_at).since(job.host_seen)
        }
    }

    pub(super) fn doubt(&mut self, tag: Tag) {
        self.update(tag, |job| job.is_doubted = true);
    }

    /// How long the write has waited, if it has been neither sent in part nor checked.
    pub(super) fn first_wait(&self, tag: Tag, now: Instant) -> Option<Duration> {
        let job = self.get(tag).expect("a part without a job");
        (!job.has_begun && job.host_checks == 0).then(|| now.since(job.host_seen))
    }

    pub(super) fn note_sent(&mut self, tag: Tag) {
        self.update(tag, |job| job.has_begun = true);
    }

    pub(super) fn note_host_seen(&mut self, tag: Tag, now: Instant) {
        self.update(tag, |job| {
            (job.host_seen, job.host_checks) = (now, job.host_checks.saturating_add(1));
            job.is_doubted = false;
        });
    }

    /// When the host was last seen, if the request is still wanted.
    pub(super) fn host_seen(&self, tag: Tag) -> Option<Instant> {
        self.get(tag).filter(|job| job.is_wanted()).map(|job| job.host_seen)
    }

    pub(super) fn has_checks_for_rivals(&self, tag: Tag) -> bool {
        self.get(tag).is_some_and(|job| job.host_checks < RIVAL_CHECKS_MAX)
    }

    pub(super) fn note_overtaken(&mut self, tag: Tag, now: Instant) {
        if self.has_checks_for_rivals(tag) {
            self.update(tag, |job| job.overtaken_at = now);
        }
    }

    pub(super) fn confirm(&mut self, tag: Tag, stamp: WriterStamp) {
        self.update(tag, |job| job.stamp = Some(stamp));
    }

    pub(super) fn take_unconfirmed(&mut self, tag: Tag) -> Option<(Slot, Vec<RequestId>)> {
        self.get_mut(tag).map(|job| (job.shard, std::mem::take(&mut job.unconfirmed)))
    }

    /// Gives a part of a write the stamp that the write was last confirmed for.
    pub(super) fn restamp(&self, part: &mut Part) {
        if let Command::Write(_, token) = &mut part.command
            && let Some(stamp) = self.get(part.tag).and_then(|job| job.stamp)
        {
            token.stamp = stamp;
        }
    }

    /// Whether parts of the request should still be sent: it has not been abandoned, and has failed at most
    /// as a repeat.
    pub(super) fn is_wanted(&self, tag: Tag) -> bool {
        self.get(tag).is_some_and(Job::is_wanted)
    }

    pub(super) fn note_peer_wait(&mut self, tag: Tag, wait: Duration) {
        self.update(tag, |job| job.peer_wait = job.peer_wait.max(wait));
    }

    pub(super) fn report_times(&mut self, times: WriteTimes) {
        self.answers.push(RouterOutput::Timed(Box::new(times)));
    }

    /// A write fails if a promotion falls between its parts, since that may have given up the first.
    pub(super) fn commit_part(&mut self, tag: Tag, timeline: Timeline) {
        let job = &mut self.open[series_of(tag)][&tag];
        let is_whole = *job.timeline.get_or_insert(timeline) == timeline;
        self.finish_part(tag, is_whole.then_some(Outcome::Written).ok_or(Failure::Unavailable));
    }

    /// Records the result of one part. The request is answered only when all its parts have
    /// finished, so that no part can still be ordered after the host has seen an error.
    pub(super) fn finish_part(&mut self, tag: Tag, result: Result<Outcome, Failure>) {
        let job = &mut self.open[series_of(tag)][&tag];
        let mut result = match (job.result.take(), result) {
            (Some(Err(Failure::InDoubt)), Err(failure)) => Err(failure),
            (Some(Err(failure)), _) => Err(failure),
            (Some(Ok(Outcome::Read(mut pieces))), Ok(Outcome::Read(more))) => {
                pieces.extend(more);
                Ok(Outcome::Read(pieces))
            }
            (_, result) => result,
        };
        job.parts_left -= 1;
        if job.parts_left > 0 {
            job.result = Some(result);
            return;
        }
        if let Ok(Outcome::Read(pieces)) = &mut result {
            pieces.sort_by_key(|piece| piece.offset);
        }
        self.answers.push(RouterOutput::Done(tag, result, job.peer_wait));
        self.open[series_of(tag)].remove(&tag);
    }

    pub(super) fn take_answers(&mut self) -> impl Iterator<Item = RouterOutput> {
        self.answers.drain(..)
    }
}

/// A registered host's write is bounced with no fault. It stays whole, so that nothing of it has then landed and
/// its repeat is in no doubt.
fn longest_part(authority: Authority) -> u64 {
    match authority {
        Authority::HostWrite { .. } if !mutants::active(Mutant::CutHostWrite) => PART_MAX,
        _ => BULK_PART,
    }
}

fn split(command: Command) -> SmallVec<[Command; 1]> {
    match command {
        Command::Read(extent, token) if extent.len > PART_MAX => {
            cut(extent, PART_MAX).map(|part| Command::Read(part, token)).collect()
        }
        Command::Write(Piece { offset, content: Content::Data(data) }, token)
            if data.len() as u64 > longest_part(token.authority) =>
        {
            let write = |part: Extent| {
                let bytes = (part.offset - offset) as usize..(part.end() - offset) as usize;
                Command::Write(
                    Piece { offset: part.offset, content: Content::Data(data.slice(bytes)) },
                    token,
                )
            };
            cut(Extent { offset, len: data.len() as u64 }, BULK_PART).map(write).collect()
        }
        Command::Write(Piece { offset, content: Content::Zero(len) }, token) if len > SPAN_MAX => {
            let zeros =
                |part: Extent| Piece { offset: part.offset, content: Content::Zero(part.len) };
            let parts = cut(Extent { offset, len }, SPAN_MAX);
            parts.map(|part| Command::Write(zeros(part), token)).collect()
        }
        whole => smallvec![whole],
    }
}

/// Splits an extent at multiples of the part size, so that no block is shared by two parts.
fn cut(extent: Extent, part: u64) -> impl Iterator<Item = Extent> {
    (extent.offset / part..extent.end().div_ceil(part)).map(move |n| {
        let offset = extent.offset.max(n * part);
        Extent { offset, len: extent.end().min((n + 1).saturating_mul(part)) - offset }
    })
}

#[test]
fn every_part_of_a_repeat_is_sent_although_the_first_has_been_refused() {
    for (failure, is_wanted) in [(Failure::InDoubt, true), (Failure::NoSpace, false)] {
        let (mut jobs, tag) = (Jobs::default(), Tag(0));
        let content = Content::Data(vec![1; 3 * BULK_PART as usize].into());
        let write = Command::Write(Piece { offset: 0, content }, Default::default());
        assert_eq!(jobs.start(tag, Slot::default(), write, Instant(0)).count(), 3);
        jobs.finish_part(tag, Err(failure));
        jobs.finish_part(tag, Ok(Outcome::Written));
        assert_eq!(jobs.is_wanted(tag), is_wanted);
        jobs.finish_part(tag, Ok(Outcome::Written));
        let answer = jobs.take_answers().next();
        assert!(matches!(answer, Some(RouterOutput::Done(_, Err(it), _)) if it == failure));
    }
}
