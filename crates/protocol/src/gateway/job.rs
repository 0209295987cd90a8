//! Splitting a host's request into parts, and combining the results of the parts.

use rustc_hash::FxHashMap;

use super::write_barriers::{Serial, WriteBarriers};
use super::{Command, Failure, GatewayOutput, Outcome, Tag};
use crate::types::class::BULK_PART;
use crate::types::extent::{Content, Extent, PART_MAX, Piece};
use crate::types::ids::VolumeId;
use crate::types::stages::WriteTimes;
use crate::util::tables::SmallVec;

/// One request in this many has its times reported, if it is a write. The number is prime, so that
/// it does not keep step with a host's pattern of requests.
const SAMPLE_PERIOD: Serial = 17;

/// A piece of a host's request that is small enough for one message.
pub(super) struct Part {
    pub(super) tag: Tag,
    pub(super) command: Command,
    /// Whether this is the first part, which lets statistics count the request once.
    pub(super) first: bool,
    /// Whether the request is one of the sample whose times are reported.
    pub(super) sampled: bool,
}

/// The progress of one request of a host.
struct Job {
    serial: Serial,
    /// The volume that the request writes to, if it is a write.
    writes_to: Option<VolumeId>,
    started: bool,
    /// The unfinished parts. A request counts as one until it is started.
    parts_left: usize,
    result: Option<Result<Outcome, Failure>>,
    abandoned: bool,
}

/// The requests that are not yet answered, and the answers that the driver has yet to take.
#[derive(Default)]
pub(super) struct Jobs {
    open: FxHashMap<Tag, Job>,
    /// How many of the open requests have been abandoned.
    abandoned: usize,
    last_serial: Serial,
    barriers: WriteBarriers,
    answers: Vec<GatewayOutput>,
}

impl Jobs {
    pub(super) fn open(&mut self, tag: Tag, volume: VolumeId, command: &Command) -> Serial {
        self.last_serial += 1;
        let job = Job {
            serial: self.last_serial,
            writes_to: matches!(command, Command::Write(..)).then_some(volume),
            started: false,
            parts_left: 1,
            result: None,
            abandoned: false,
        };
        assert!(self.open.insert(tag, job).is_none(), "a tag is in use twice");
        self.last_serial
    }

    pub(super) fn may_start_write(&self, volume: VolumeId, serial: Serial) -> bool {
        self.barriers.may_start(volume, serial)
    }

    pub(super) fn start(
        &mut self,
        tag: Tag,
        command: Command,
    ) -> impl Iterator<Item = Part> + use<> {
        let (job, commands) = (self.open.get_mut(&tag).expect("the job is open"), split(command));
        (job.started, job.parts_left) = (true, commands.len());
        let sampled = job.writes_to.is_some() && job.serial.is_multiple_of(SAMPLE_PERIOD);
        let part = move |(n, command)| Part { tag, command, first: n == 0, sampled };
        commands.into_iter().enumerate().map(part)
    }

    pub(super) fn abandon(&mut self, tag: Tag) {
        let Some(job) = self.open.get_mut(&tag).filter(|job| !job.abandoned) else { return };
        job.abandoned = true;
        self.abandoned += 1;
        if let Some(volume) = job.writes_to.filter(|_| job.started) {
            self.barriers.add_abandoned(volume);
        }
    }

    pub(super) fn shed(&mut self, tag: Tag) {
        if self.open.get(&tag).is_some_and(|job| !job.started) {
            self.abandon(tag);
        }
    }

    pub(super) fn has_abandoned(&self) -> bool {
        self.abandoned > 0
    }

    pub(super) fn add_barrier(&mut self, volume: VolumeId) {
        let unanswered = self.open.values().filter(|job| job.writes_to == Some(volume)).count();
        self.barriers.add_barrier(volume, self.last_serial, unanswered);
    }

    /// Whether parts of the request should still be sent: it has neither failed nor been abandoned.
    pub(super) fn is_wanted(&self, tag: Tag) -> bool {
        self.open.get(&tag).is_some_and(|job| !job.abandoned && !matches!(job.result, Some(Err(_))))
    }

    /// Reports a part's times as those of its request, if it is the last to finish and no other
    /// has failed.
    pub(super) fn report_times(&mut self, tag: Tag, times: WriteTimes) {
        if self.is_wanted(tag) && self.open[&tag].parts_left == 1 {
            self.answers.push(GatewayOutput::Timed(times));
        }
    }

    /// Records the result of one part. The request is answered only when all its parts have
    /// finished, so that no part can still be ordered after the host has seen an error.
    pub(super) fn finish_part(&mut self, tag: Tag, result: Result<Outcome, Failure>) {
        let job = self.open.get_mut(&tag).expect("a part without a job");
        let mut result = match (job.result.take(), result) {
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
        if let Some(volume) = job.writes_to {
            self.barriers.answered(volume, job.serial, job.abandoned && job.started);
        }
        self.abandoned -= usize::from(job.abandoned);
        self.open.remove(&tag);
        self.answers.push(GatewayOutput::Done(tag, result));
    }

    pub(super) fn take_answers(&mut self) -> impl Iterator<Item = GatewayOutput> {
        self.answers.drain(..)
    }
}

fn split(command: Command) -> SmallVec<Command, 1> {
    match command {
        Command::Read(extent) if extent.len > PART_MAX => {
            cut(extent, PART_MAX).map(Command::Read).collect()
        }
        Command::Write(Piece { offset, content: Content::Data(data) }, token)
            if data.len() as u64 > BULK_PART =>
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
        whole => [whole].into(),
    }
}

/// Splits an extent at multiples of the part size, so that no block is shared by two parts.
fn cut(extent: Extent, part: u64) -> impl Iterator<Item = Extent> {
    (extent.offset / part..extent.end().div_ceil(part)).map(move |n| {
        let offset = extent.offset.max(n * part);
        Extent { offset, len: extent.end().min((n + 1).saturating_mul(part)) - offset }
    })
}
