//! Encodes a reply in the form that the client asked for.

use bytes::{BufMut, BytesMut};

use super::frames::Frames;
use super::request::Ticket;
use crate::wire::{allocation, chunk, command, command_flag, errno, magic};
use crate::{Answer, Chunk, Failure, Run};

/// Panics if the backend's answer does not fit the request, since sending it would put the
/// client out of step, and have it take one block's data for another's.
pub(super) fn reply(out: &mut Frames, ticket: &Ticket, result: Result<Answer, Failure>) {
    match (ticket.header.command, result) {
        (_, Err(failure)) => error(out.header(), ticket, failure),
        (command::READ, Ok(Answer::Read(chunks))) => read(out, ticket, chunks),
        (command::BLOCK_STATUS, Ok(Answer::Map(runs))) => map(out.header(), ticket, runs),
        (command::READ | command::BLOCK_STATUS, _) | (_, Ok(Answer::Read(_) | Answer::Map(_))) => {
            panic!("the backend gave the wrong kind of answer to {:?}", ticket.header)
        }
        (_, Ok(Answer::Written)) => simple_header(out.header(), ticket, 0),
    }
}

fn error(out: &mut BytesMut, ticket: &Ticket, failure: Failure) {
    let (code, message) = match failure {
        Failure::Io(message) => (errno::EIO, message),
        Failure::Invalid(message) => (errno::EINVAL, message),
        Failure::NoSpace(message) => (errno::ENOSPC, message),
        Failure::TooLong(message) => (errno::EOVERFLOW, message),
    };
    if !ticket.structured {
        return simple_header(out, ticket, code);
    }
    chunk_header(out, ticket, chunk::ERROR, true, 6 + message.len() as u64);
    out.put_u32(code);
    out.put_u16(message.len() as u16);
    out.put_slice(message.as_bytes());
}

fn read(out: &mut Frames, ticket: &Ticket, mut chunks: Vec<Chunk>) {
    let len = u64::from(ticket.header.len);
    assert_eq!(chunks.iter().map(Chunk::len).sum::<u64>(), len, "a read must cover its range");
    chunks.retain(|chunk| chunk.len() > 0);
    if !ticket.structured {
        simple_header(out.header(), ticket, 0);
    } else if ticket.header.flags & command_flag::DONT_FRAGMENT != 0 {
        chunk_header(out.header(), ticket, chunk::DATA, true, 8 + len);
        out.header().put_u64(ticket.header.offset);
    } else {
        return sparse_read(out, ticket, chunks);
    }
    for chunk in chunks {
        match chunk {
            Chunk::Data(data) => out.data(data),
            Chunk::Zero(len) => out.zeros(len as usize),
        }
    }
}

fn sparse_read(out: &mut Frames, ticket: &Ticket, chunks: Vec<Chunk>) {
    let mut offset = ticket.header.offset;
    let end = offset + u64::from(ticket.header.len);
    for piece in chunks {
        let len = piece.len();
        let last = offset + len == end;
        match piece {
            Chunk::Data(data) => {
                chunk_header(out.header(), ticket, chunk::DATA, last, 8 + len);
                out.header().put_u64(offset);
                out.data(data);
            }
            Chunk::Zero(_) => {
                chunk_header(out.header(), ticket, chunk::HOLE, last, 12);
                out.header().put_u64(offset);
                out.header().put_u32(len as u32);
            }
        }
        offset += len;
    }
}

fn map(out: &mut BytesMut, ticket: &Ticket, mut runs: Vec<Run>) {
    runs.retain(|run| run.len > 0);
    let covered: u64 = runs.iter().map(|run| run.len).sum();
    assert!((1..=ticket.header.len.into()).contains(&covered), "a map must cover a prefix");
    runs.dedup_by(|next, run| {
        let alike = next.hole == run.hole;
        run.len += if alike { next.len } else { 0 };
        alike
    });
    if ticket.header.flags & command_flag::ONE_RUN != 0 {
        runs.truncate(1);
    }
    chunk_header(out, ticket, chunk::BLOCK_STATUS, true, 4 + 8 * runs.len() as u64);
    out.put_u32(allocation::ID);
    for run in runs {
        out.put_u32(run.len as u32);
        out.put_u32(if run.hole { allocation::HOLE | allocation::ZERO } else { 0 });
    }
}

fn simple_header(out: &mut BytesMut, ticket: &Ticket, error: u32) {
    out.put_u32(magic::SIMPLE_REPLY);
    out.put_u32(error);
    out.put_u64(ticket.header.cookie);
}

fn chunk_header(out: &mut BytesMut, ticket: &Ticket, kind: u16, last: bool, len: u64) {
    out.put_u32(magic::STRUCTURED_REPLY);
    out.put_u16(if last { chunk::DONE } else { 0 });
    out.put_u16(kind);
    out.put_u64(ticket.header.cookie);
    out.put_u32(len as u32);
}
