//! Encodes a reply in the form that the client asked for.

use bytes::{BufMut, BytesMut};

use super::frames::Frames;
use super::request::{RUN_BYTES, ReplyContext};
use crate::wire::{allocation, chunk, command, command_flag, dirty_bitmap, errno, magic};
use crate::{Answer, Chunk, Failure, Run};

/// Appends the reply to one request.
///
/// # Panics
///
/// If the backend's answer does not match the request. Sending it would desynchronize the stream,
/// and the client could take one block's data for another's.
pub(super) fn reply(out: &mut Frames, context: &ReplyContext, result: Result<Answer, Failure>) {
    match (context.header.command, result) {
        (_, Err(failure)) => error(out.header(), context, failure),
        (command::READ, Ok(Answer::Read(chunks))) => read(out, context, chunks),
        (command::BLOCK_STATUS, Ok(Answer::Map(runs))) => map(out, context, runs),
        (command::READ | command::BLOCK_STATUS, _) | (_, Ok(Answer::Read(_) | Answer::Map(_))) => {
            panic!("the backend gave the wrong kind of answer to {:?}", context.header)
        }
        (_, Ok(Answer::Written)) => simple_header(out.header(), context, 0),
    }
}

/// The number of data bytes that the reply with this answer holds in memory, at most.
pub(super) fn data_len(context: &ReplyContext, answer: &Answer) -> u64 {
    match answer {
        Answer::Read(chunks) => {
            chunks.iter().filter(|chunk| matches!(chunk, Chunk::Data(_))).map(Chunk::len).sum()
        }
        Answer::Map(runs) => {
            context.data_bytes.min(RUN_BYTES * context.contexts.count() * runs.len() as u64)
        }
        Answer::Written => 0,
    }
}

/// How many bytes a chunk has up to the end of its flags, which say whether it is the reply's last.
const FLAGS_END: usize = 6;

/// The bytes with which [`rest_of_reply`] lets any reply begin: the magic number, and then the flags
/// of a reply that has one chunk, or the upper bytes of the error.
pub(super) fn common_start(structured: bool) -> impl Iterator<Item = u8> {
    const DONE: [u8; 2] = chunk::DONE.to_be_bytes();
    let (magic, rest): (u32, &[u8]) =
        if structured { (magic::STRUCTURED_REPLY, &DONE) } else { (magic::SIMPLE_REPLY, &[0; 3]) };
    magic.to_be_bytes().into_iter().chain(rest.iter().copied())
}

/// Appends a reply of which `sent` bytes of the [`common_start`] have been sent already.
pub(super) fn rest_of_reply(
    out: &mut Frames,
    context: &ReplyContext,
    result: Result<Answer, Failure>,
    sent: usize,
) {
    out.skipping(sent, |whole| match result {
        Ok(Answer::Written) if context.structured => {
            chunk_header(whole.header(), context, chunk::NONE, true, 0);
        }
        // These can have several chunks, and the client has been told that this is the last.
        Ok(Answer::Map(_)) if sent >= FLAGS_END && context.contexts.count() > 1 => {
            reply(whole, context, Err(Failure::Io("ask for the block status again")));
        }
        result @ Ok(Answer::Read(_)) if sent >= FLAGS_END => {
            let mut context = *context;
            context.header.flags |= command_flag::DONT_FRAGMENT;
            reply(whole, &context, result);
        }
        result => reply(whole, context, result),
    });
}

fn error(out: &mut Vec<u8>, context: &ReplyContext, failure: Failure) {
    let (code, message) = match failure {
        Failure::Io(message) | Failure::Fenced(message) => (errno::EIO, message),
        Failure::Invalid(message) => (errno::EINVAL, message),
        Failure::NoSpace(message) => (errno::ENOSPC, message),
        Failure::TooLong(message) => (errno::EOVERFLOW, message),
        Failure::ReadOnly => (errno::EPERM, "the export is read-only"),
    };
    if !context.structured {
        return simple_header(out, context, code);
    }
    chunk_header(out, context, chunk::ERROR, true, 6 + message.len() as u64);
    out.put_u32(code);
    out.put_u16(message.len() as u16);
    out.put_slice(message.as_bytes());
}

fn read(out: &mut Frames, context: &ReplyContext, mut chunks: Vec<Chunk>) {
    let len = u64::from(context.header.len);
    assert_eq!(chunks.iter().map(Chunk::len).sum::<u64>(), len, "a read must cover its range");
    chunks.retain(|chunk| chunk.len() > 0);
    if !context.structured {
        simple_header(out.header(), context, 0);
    } else if context.header.flags & command_flag::DONT_FRAGMENT != 0 {
        chunk_header(out.header(), context, chunk::DATA, true, 8 + len);
        out.header().put_u64(context.header.offset);
    } else {
        return sparse_read(out, context, chunks);
    }
    for chunk in chunks {
        match chunk {
            Chunk::Data(data) => out.data(data),
            Chunk::Zero(len) => out.zeros(len as usize),
        }
    }
}

fn sparse_read(out: &mut Frames, context: &ReplyContext, chunks: Vec<Chunk>) {
    let mut offset = context.header.offset;
    let end = offset + u64::from(context.header.len);
    for piece in chunks {
        let len = piece.len();
        let last = offset + len == end;
        match piece {
            Chunk::Data(data) => {
                chunk_header(out.header(), context, chunk::DATA, last, 8 + len);
                out.header().put_u64(offset);
                out.data(data);
            }
            Chunk::Zero(_) => {
                chunk_header(out.header(), context, chunk::HOLE, last, 12);
                out.header().put_u64(offset);
                out.header().put_u32(len as u32);
            }
        }
        offset += len;
    }
}

fn map(frames: &mut Frames, context: &ReplyContext, mut runs: Vec<Run>) {
    runs.retain(|run| run.len > 0);
    let covered: u64 = runs.iter().map(|run| run.len).sum();
    assert!((1..=context.header.len.into()).contains(&covered), "a map must cover a prefix");
    runs.dedup_by(|next, run| {
        let alike = (next.hole, next.written) == (run.hole, run.written);
        run.len += if alike { next.len } else { 0 };
        alike
    });
    let selected = context.contexts;
    runs.truncate((context.data_bytes / RUN_BYTES / selected.count()) as usize);
    let mut add = |id, is_last, flags: &dyn Fn(&Run) -> u32| {
        let len = RUN_BYTES * runs.len() as u64;
        chunk_header(frames.header(), context, chunk::BLOCK_STATUS, is_last, 4 + len);
        frames.header().put_u32(id);
        // The buffer for headers never shrinks, so the runs get one that is freed when they are sent.
        let mut out = BytesMut::with_capacity(len as usize);
        for run in &runs {
            out.put_u32(run.len as u32);
            out.put_u32(flags(run));
        }
        frames.data(out.freeze());
    };
    if selected.allocation {
        let flags = |run: &Run| if run.hole { allocation::HOLE | allocation::ZERO } else { 0 };
        add(allocation::ID, selected.bitmaps == 0, &flags);
    }
    for bit in 0..selected.bitmaps {
        let flags = |run: &Run| if run.written >> bit & 1 == 1 { dirty_bitmap::DIRTY } else { 0 };
        add(dirty_bitmap::FIRST_ID + u32::from(bit), bit + 1 == selected.bitmaps, &flags);
    }
}

fn simple_header(out: &mut Vec<u8>, context: &ReplyContext, error: u32) {
    out.put_u32(magic::SIMPLE_REPLY);
    out.put_u32(error);
    out.put_u64(context.header.cookie);
}

fn chunk_header(out: &mut Vec<u8>, context: &ReplyContext, kind: u16, last: bool, len: u64) {
    out.put_u32(magic::STRUCTURED_REPLY);
    out.put_u16(if last { chunk::DONE } else { 0 });
    out.put_u16(kind);
    out.put_u64(context.header.cookie);
    out.put_u32(len as u32);
}
