//! An open export. Each call sends all its requests, and then waits for all their replies.

use std::io::Write;
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, BufMut};
use twinsite_nbd::PAYLOAD_MAX;
use twinsite_nbd::wire::{
    RequestHeader, allocation, chunk, command, dirty_bitmap, export_flag, info, magic, option,
    option_reply,
};

use crate::{Claimed, Connection, Gateway, NeedsTls};

const MALFORMED: &str = "the gateway's reply is malformed";

/// The most bytes that one request maps.
const MAP_MAX: u64 = (1 << 32) - (1 << 20);

/// The most bytes that one request reads. Under a limit, each request of a guest waits for two of these.
const READ_MAX: usize = 256 << 10;

pub struct Export {
    connection: Connection,
    pub size: u64,
    is_read_only: bool,
    /// The flag that [`Export::map`] looks for.
    flag: u32,
}

impl Gateway<'_> {
    /// Its map marks what reads as zeros.
    pub fn open(&self, export: &str) -> Result<Export> {
        self.open_with(export, allocation::NAME, allocation::ZERO)
    }

    /// Opens a shared volume for writing. It claims the `seat` only if the gateway wants a grant for that.
    pub fn open_shared(&self, volume: &str, seat: &str) -> Result<Export> {
        let export = self.open(volume)?;
        if !export.is_read_only {
            return Ok(export);
        }
        match self.claim(&format!("{volume}/{seat}").parse()?, Default::default())? {
            Claimed::Granted(name) => self.open(&name.to_string()),
            Claimed::Shared(reason) => bail!("cannot claim {volume}: {reason}"),
        }
    }

    /// Its map marks what has been written since the snapshot `older`.
    pub fn open_changes(&self, export: &str, older: &str) -> Result<Export> {
        self.open_with(export, &format!("{}{older}", dirty_bitmap::PREFIX), dirty_bitmap::DIRTY)
    }

    fn open_with(&self, export: &str, context: &str, flag: u32) -> Result<Export> {
        let counted = |text: &str| [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat();
        let open = || {
            let mut connection = self.connect()?;
            connection.negotiate(option::STRUCTURED_REPLY, &[])?;
            let query = [counted(export), 1_u32.to_be_bytes().into(), counted(context)].concat();
            let offered = connection.negotiate(option::SET_META_CONTEXT, &query)?;
            ensure!(offered.len() == 1, "it does not offer {context}");
            let facts =
                connection.negotiate(option::GO, &[counted(export), vec![0; 2]].concat())?;
            let size = facts.iter().find_map(|it| it.strip_prefix(&info::EXPORT.to_be_bytes()));
            let connection = self.make_patient(connection);
            let mut facts = size.context(MALFORMED)?;
            let (size, flags) = (facts.try_get_u64()?, facts.try_get_u16()?);
            Ok(Export { size, is_read_only: flags & export_flag::READ_ONLY != 0, connection, flag })
        };
        open().with_context(|| format!("cannot open {export} at {}", self.address))
    }
}

impl Connection {
    /// Returns the data of each reply before the acknowledgement.
    pub(crate) fn negotiate(&mut self, code: u32, data: &[u8]) -> Result<Vec<Vec<u8>>> {
        let (mut reply, mut replies) = (self.ask(code, data)?, Vec::new());
        loop {
            match reply {
                (option_reply::ACK, _) => return Ok(replies),
                (option_reply::TLS_REQUIRED, _) => bail!(NeedsTls),
                (option_reply::ERROR.., text) => bail!("{}", String::from_utf8_lossy(&text)),
                (_, data) => replies.push(data),
            }
            reply = self.next_reply(code)?;
        }
    }
}

impl Export {
    /// Consecutive runs from the start of `bytes`, at least one, each with whether it is marked.
    pub fn map(&mut self, bytes: Range<u64>) -> Result<Vec<(Range<u64>, bool)>> {
        let (mut start, end) = (bytes.start, bytes.end.min(bytes.start + MAP_MAX));
        let (mut runs, flag) = (Vec::new(), self.flag);
        self.exchange([(command::BLOCK_STATUS, start..end, &[][..])], |_, kind, mut body| {
            ensure!(kind == chunk::BLOCK_STATUS && body.try_get_u32().is_ok(), MALFORMED);
            while !body.is_empty() && start < end {
                let run = start..end.min(start + u64::from(body.try_get_u32()?));
                start = run.end;
                runs.push((run, body.try_get_u32()? & flag != 0));
            }
            Ok(())
        })?;
        ensure!(start > bytes.start, MALFORMED);
        Ok(runs)
    }

    pub fn read(&mut self, ranges: &[Range<u64>]) -> Result<Vec<Vec<u8>>> {
        let mut buffers =
            Vec::from_iter(ranges.iter().map(|it| vec![0; (it.end - it.start) as usize]));
        let (mut parts, mut received) = (Vec::new(), 0);
        for (bytes, buffer) in ranges.iter().zip(&mut buffers) {
            parts.extend(bytes.clone().step_by(READ_MAX).zip(buffer.chunks_mut(READ_MAX)));
        }
        let requests = Vec::from_iter(
            parts.iter().map(|(at, part)| (command::READ, *at..at + part.len() as u64, &[][..])),
        );
        self.exchange(requests, |request, kind, mut body| {
            let (start, buffer) = &mut parts[request];
            let at = body.try_get_u64()?.wrapping_sub(*start) as usize;
            let len = if kind == chunk::HOLE { body.try_get_u32()? as usize } else { body.len() };
            match (kind, buffer.get_mut(at..at.saturating_add(len))) {
                (chunk::DATA, Some(part)) => part.copy_from_slice(body),
                (chunk::HOLE, Some(_)) => {}
                _ => bail!(MALFORMED),
            }
            received += len;
            Ok(())
        })?;
        ensure!(received == buffers.iter().map(Vec::len).sum::<usize>(), MALFORMED);
        Ok(buffers)
    }

    /// They must not overlap. Once it returns they are durable.
    pub fn write(&mut self, writes: &[(u64, Vec<u8>)]) -> Result<()> {
        let requests = writes
            .iter()
            .map(|(at, data)| (command::WRITE, *at..at + data.len() as u64, &data[..]));
        self.exchange(requests, |_, _, _| bail!(MALFORMED))
    }

    /// Gives `take` each chunk of a reply that says anything, with the index of its request and its kind.
    fn exchange<'a>(
        &mut self,
        requests: impl IntoIterator<Item = (u16, Range<u64>, &'a [u8])>,
        mut take: impl FnMut(usize, u16, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let (mut out, mut awaited) = (Vec::new(), Vec::new());
        for (command, Range { start: offset, end }, payload) in requests {
            let (cookie, len) = (awaited.len() as u64, u32::try_from(end - offset)?);
            RequestHeader { flags: 0, command, cookie, offset, len }.encode(&mut out);
            out.put_slice(payload);
            awaited.push(Some(offset));
        }
        let stream = &mut self.connection.0;
        stream
            .write_all(&out)
            .and_then(|()| stream.flush())
            .context("cannot send to the gateway")?;
        while awaited.iter().any(Option::is_some) {
            let mut head = &self.connection.take(16)?[..];
            let (magic, word, request) = (head.get_u32(), head.get_u32(), head.get_u64() as usize);
            let offset = awaited.get(request).copied().flatten().context(MALFORMED)?;
            let (flags, kind, body) = if magic == magic::SIMPLE_REPLY {
                (chunk::DONE, if word == 0 { chunk::NONE } else { chunk::ERROR }, Vec::new())
            } else {
                let len = self.connection.take(4)?.as_slice().get_u32();
                ensure!(magic == magic::STRUCTURED_REPLY && len <= 8 + PAYLOAD_MAX, MALFORMED);
                ((word >> 16) as u16, word as u16, self.connection.take(len as usize)?)
            };
            match kind {
                chunk::NONE => {}
                chunk::ERROR.. => {
                    let why = body.get(6..).map_or("an I/O error".into(), String::from_utf8_lossy);
                    bail!("the request at byte {offset} has failed: {why}")
                }
                _ => take(request, kind, &body)?,
            }
            awaited[request].take_if(|_| flags & chunk::DONE != 0);
        }
        Ok(())
    }
}
