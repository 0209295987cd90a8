//! The commands of an I/O queue, from their capsules to their responses.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use rustc_hash::FxHashMap;
use zerocopy::FromBytes;

use super::wire::{Reply, Wire};
use super::{Access, Answer, Extent, Payload, Request, TRANSFER_TIME, View};
use crate::command::{Command, io};
use crate::pages::BlockRange;
use crate::pdu::{Data, Transfer, Violation, field};
use crate::reservation::Change;
use crate::{BLOCK, DEALLOCATION_MAX, Status};

/// Linux sends a whole page for a list of ranges, however short that is.
const LIST_MAX: usize = 4096;

/// By their commands' ids. The size of the queue bounds their number.
#[derive(Default)]
pub(super) struct Requests {
    running: FxHashMap<u16, Running>,
    last_tag: u16,
    /// The commands that wait for their namespaces' present sizes, each with the size that the view had.
    measuring: FxHashMap<u16, (Command, u64)>,
    /// Those of them that the driver has yet to hear of.
    unasked: Vec<u16>,
}

struct Running {
    command: Command,
    request: Request,
    /// How many bytes it transfers, and how many its namespace has.
    len: usize,
    namespace_size: u64,
    stage: Stage,
}

enum Stage {
    /// The driver has it, but not its payload.
    New,
    Fetching(Fetch),
    Fetched,
}

struct Fetch {
    tag: u16,
    deadline: Duration,
    received: usize,
    /// What has come, or why the command has failed. It is answered only when the host has sent all.
    data: Result<BytesMut, Status>,
}

fn extent(first: u64, blocks: u64, size: u64) -> Result<Extent, Status> {
    match first.checked_add(blocks) {
        Some(end) if end <= size / BLOCK => {
            Ok(Extent { offset: first * BLOCK, len: blocks * BLOCK })
        }
        _ => Err(Status::OUT_OF_RANGE),
    }
}

/// A host is told to send one range. One that sends several is refused only if they leave a gap.
fn join(mut ranges: Vec<Extent>) -> Result<Extent, Status> {
    ranges.sort_by_key(|it| it.offset);
    let offset = ranges.first().map_or(0, |it| it.offset);
    let end = ranges
        .iter()
        .try_fold(offset, |end, it| (it.offset <= end).then_some(end.max(it.offset + it.len)));
    let whole = end.map(|end| Extent { offset, len: end - offset });
    whole.filter(|it| it.len <= DEALLOCATION_MAX).ok_or(Status::SIZE_LIMIT_EXCEEDED)
}

fn range_count(command: &Command) -> usize {
    usize::from(command.word(10) as u8) + 1
}

/// Returns nothing for a command that asks for nothing.
fn parse(command: &Command, view: &View) -> Result<Option<Running>, Status> {
    use io::*;
    if !matches!(
        command.opcode,
        FLUSH | WRITE | READ | MANAGE_DATASET | REGISTER | REPORT | ACQUIRE | RELEASE
    ) {
        return Err(Status::INVALID_OPCODE);
    }
    if command.is_fused() {
        return Err(Status::INVALID_FIELD);
    }
    // A path that has lost its way may not have heard of a namespace, or of its growth.
    if view.access == Access::Inaccessible {
        return Err(Status::PATH_INACCESSIBLE);
    }
    let namespace =
        view.namespaces.get(&command.namespace.get()).ok_or(Status::INVALID_NAMESPACE)?;
    let list = |needed: usize| {
        let len = command.transfer_len()?;
        (needed..=LIST_MAX).contains(&len).then_some(len).ok_or(Status::INVALID_DATA_LENGTH)
    };
    let (request, len) = match command.opcode {
        FLUSH => (Request::Flush, 0),
        READ | WRITE => {
            let blocks = u64::from(command.word(12) as u16) + 1;
            let len = command.expect_transfer(blocks * BLOCK)?;
            let extent = extent(command.long(10), blocks, namespace.size)?;
            (
                if command.opcode == READ { Request::Read(extent) } else { Request::Write(extent) },
                len,
            )
        }
        MANAGE_DATASET if command.word(11) & DEALLOCATE == 0 => return Ok(None),
        MANAGE_DATASET => {
            (Request::Deallocate, list(range_count(command) * size_of::<BlockRange>())?)
        }
        // The short form has no room for the ids that hosts have over a fabric.
        REPORT if command.word(11) & 1 == 0 => return Err(Status::HOST_ID_INCONSISTENT),
        REPORT => {
            let len = command.expect_transfer(4 * (u64::from(command.word(10)) + 1))?;
            (Request::ReportReservation, len)
        }
        _ => {
            Change::decode(command, &[])?;
            (Request::ChangeReservation, list(Change::data_len(command.opcode))?)
        }
    };
    if namespace.is_read_only && matches!(request, Request::Write(_) | Request::Deallocate) {
        return Err(Status::WRITE_PROTECTED);
    }
    let (command, namespace_size) = (*command, namespace.size);
    Ok(Some(Running { command, request, len, namespace_size, stage: Stage::New }))
}

impl Running {
    fn payload(&self, data: Bytes) -> Result<Payload, Status> {
        match self.request {
            Request::Write(Extent { offset, .. }) => Ok(Payload::Write { offset, data }),
            Request::Deallocate => {
                let (ranges, _) =
                    <[BlockRange]>::ref_from_prefix_with_elems(&data, range_count(&self.command))
                        .expect("its length has been checked");
                let extents = ranges.iter().filter(|it| it.blocks != 0).map(|range| {
                    extent(range.first.get(), range.blocks.get().into(), self.namespace_size)
                });
                extents.collect::<Result<_, _>>().and_then(join).map(Payload::Deallocate)
            }
            _ => Change::decode(&self.command, &data).map(Payload::Reservation),
        }
    }

    fn reply(&self, answer: Answer) -> Reply {
        let is_fetched = matches!(self.stage, Stage::Fetched);
        assert_eq!(self.request.has_payload(), is_fetched, "it succeeds without its payload");
        match (self.request, answer) {
            (Request::Read(_), Answer::Data(data)) => {
                assert_eq!(data.iter().map(Bytes::len).sum::<usize>(), self.len);
                Reply { result: 0, data }
            }
            (Request::ReportReservation, Answer::Report(report)) => {
                Reply::with(&report.encode(), self.len)
            }
            (request, Answer::Done) if request.has_payload() || request == Request::Flush => {
                Reply::default()
            }
            (request, _) => panic!("{request:?} has got another request's answer"),
        }
    }
}

impl Requests {
    /// Every command of the queue must pass this, so that no two responses have the same id.
    pub(super) fn check_room(&self, command: &Command, wire: &Wire) -> Result<(), Violation> {
        let id = command.id.get();
        let is_full = self.running.len() + self.measuring.len() >= wire.size.into();
        let is_taken = self.running.contains_key(&id) || self.measuring.contains_key(&id);
        if is_full || is_taken { Err(Violation::Sequence) } else { Ok(()) }
    }

    /// Keeps the command until the driver has confirmed its namespace's size, if that may lag. Returns whether it has.
    pub(super) fn await_size(&mut self, command: &Command, view: &View) -> bool {
        let namespace = view.namespaces.get(&command.namespace.get());
        let Some(namespace) = namespace.filter(|_| view.sizes_may_lag) else { return false };
        self.measuring.insert(command.id.get(), (*command, namespace.size));
        self.unasked.push(command.id.get());
        true
    }

    /// A command that has begun to wait for a size, and its namespace.
    pub(super) fn next_size_needed(&mut self) -> Option<(u16, u32)> {
        self.unasked.pop().map(|id| (id, self.measuring[&id].0.namespace.get()))
    }

    pub(super) fn end_wait_for_size(&mut self, command: u16) -> Option<(Command, u64)> {
        self.measuring.remove(&command)
    }

    /// Answers the command, or else returns it for the driver.
    pub(super) fn begin(
        &mut self,
        command: &Command,
        view: &View,
        wire: &mut Wire,
    ) -> Option<Request> {
        match parse(command, view) {
            Ok(Some(running)) => {
                let request = running.request;
                self.running.insert(command.id.get(), running);
                return Some(request);
            }
            Err(Status::OUT_OF_RANGE) if self.await_size(command, view) => {}
            answered => wire.reply(command, answered.map(|_| Reply::default())),
        }
        None
    }

    pub(super) fn fetch(&mut self, now: Duration, command: u16, wire: &mut Wire) {
        let running = self.running.get_mut(&command).expect("a ticket is used after its end");
        assert!(running.request.has_payload() && matches!(running.stage, Stage::New));
        self.last_tag = self.last_tag.wrapping_add(1);
        let (tag, deadline) = (self.last_tag, now + TRANSFER_TIME);
        running.stage =
            Stage::Fetching(Fetch { tag, deadline, received: 0, data: Ok(BytesMut::new()) });
        wire.link.output().ready(&Transfer::new(command, tag, 0, running.len));
    }

    /// Returns something if the driver has news: the whole payload, or that there will be none.
    pub(super) fn take_data(
        &mut self,
        (transfer, data, is_last): (Transfer, Data, bool),
        view: &View,
        wire: &mut Wire,
    ) -> Result<Option<Option<Payload>>, Violation> {
        let command = transfer.command.get();
        let running = self.running.get_mut(&command).ok_or(Violation::Field(field::COMMAND))?;
        let Stage::Fetching(fetch) = &mut running.stage else { return Err(Violation::Sequence) };
        if transfer.tag != fetch.tag {
            return Err(Violation::Field(field::TAG));
        }
        let end = fetch.received + data.bytes.len();
        if transfer.offset.get() as usize != fetch.received || end > running.len {
            return Err(Violation::OutOfRange);
        }
        if is_last != (end == running.len) {
            return Err(Violation::Field(field::FLAGS));
        }
        fetch.received = end;
        let is_awaited = fetch.data.is_ok();
        match &mut fetch.data {
            Ok(_) if data.is_damaged => fetch.data = Err(Status::TRANSIENT_TRANSPORT_ERROR),
            Ok(whole) if data.bytes.len() == running.len => *whole = data.bytes.into(),
            Ok(so_far) => {
                so_far.reserve(running.len - so_far.len());
                so_far.extend_from_slice(&data.bytes);
            }
            Err(_) => {}
        }
        if !is_last {
            return Ok((is_awaited && fetch.data.is_err()).then_some(None));
        }
        let data = std::mem::replace(&mut fetch.data, Ok(BytesMut::new()));
        running.stage = Stage::Fetched;
        let payload = data.and_then(|data| running.payload(data.freeze()));
        if let Err(status) = payload {
            let (failed, judged_by) = (running.command, running.namespace_size);
            self.running.remove(&command);
            if is_awaited && status == Status::OUT_OF_RANGE && self.await_size(&failed, view) {
                self.measuring.insert(command, (failed, judged_by));
            } else {
                wire.reply_to(command, Err(status));
            }
        }
        Ok(is_awaited.then(|| payload.ok()))
    }

    pub(super) fn complete(
        &mut self,
        command: u16,
        result: Result<Answer, Status>,
        wire: &mut Wire,
    ) {
        let running = self.running.get_mut(&command).expect("a ticket is used after its end");
        assert!(!matches!(result, Err(Status::SUCCESS)), "a success is given as an error");
        if let (Stage::Fetching(fetch), Err(status)) = (&mut running.stage, &result) {
            assert!(fetch.data.is_ok(), "a ticket is used after its end");
            fetch.data = Err(*status);
            return;
        }
        wire.reply_to(command, result.map(|answer| running.reply(answer)));
        self.running.remove(&command);
    }

    pub(super) fn is_overdue(&self, now: Duration) -> bool {
        let is_late = |it: &Running| matches!(&it.stage, Stage::Fetching(it) if now >= it.deadline);
        self.running.values().any(is_late)
    }
}
