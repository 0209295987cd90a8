//! Encodes PDUs, and keeps them until they have been sent. Their data is not copied.

use std::collections::VecDeque;
use std::io::IoSlice;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use crc_fast::{CrcAlgorithm, Digest, crc32_iscsi};
use zerocopy::IntoBytes;

use super::*;

/// The driver takes the bytes through [`Buf`].
pub struct Outbox {
    side: Side,
    pub(super) digests: Digests,
    /// In bytes.
    pub(super) alignment: usize,
    /// None is empty.
    parts: VecDeque<Bytes>,
    parts_len: usize,
    /// The headers and digests since the last data.
    tail: BytesMut,
}

impl Outbox {
    pub(super) fn new(side: Side) -> Outbox {
        let (digests, parts, parts_len, tail) = Default::default();
        Outbox { side, digests, alignment: 4, parts, parts_len, tail }
    }

    pub fn hello(&mut self, hello: &Hello) {
        self.put(Kind::Hello, 0, hello.as_bytes(), &[]);
    }

    pub(super) fn termination(&mut self, violation: Violation, quote: &[u8]) {
        let header = TerminationHeader::from(violation);
        self.put(Kind::Termination, 0, header.as_bytes(), &[Bytes::copy_from_slice(quote)]);
    }

    pub fn command(&mut self, command: &Command, data: Bytes) {
        self.put(Kind::Command, 0, command.as_bytes(), &[data]);
    }

    pub fn response(&mut self, completion: &Completion) {
        self.put(Kind::Response, 0, completion.as_bytes(), &[]);
    }

    pub fn ready(&mut self, transfer: &Transfer) {
        self.put(Kind::Ready, 0, transfer.as_bytes(), &[]);
    }

    /// One PDU with all the parts.
    pub fn data(&mut self, transfer: &Transfer, parts: &[Bytes], is_last: bool) {
        self.put(Kind::Data, if is_last { IS_LAST } else { 0 }, transfer.as_bytes(), parts);
    }

    fn put(&mut self, kind: Kind, flags: u8, header: &[u8], data: &[Bytes]) {
        let mut known = Kind::ALL.into_iter();
        let (number, ..) =
            known.find(|it| it.1 == self.side && it.2 == kind).expect("it may send that");
        let (data_len, mut digests) =
            (data.iter().map(Bytes::len).sum(), kind.digests(self.digests));
        assert!(kind.data_max() >= data_len, "{data_len} bytes are too many for the PDU");
        digests.data &= data_len > 0;
        let header_end = kind.header_len() + DIGEST_LEN * usize::from(digests.header);
        let is_aligned = data_len > 0 && kind != Kind::Termination;
        let start =
            if is_aligned { header_end.next_multiple_of(self.alignment) } else { header_end };
        let common = CommonHeader {
            kind: number,
            flags: flags
                | (HAS_HEADER_DIGEST * u8::from(digests.header))
                | (HAS_DATA_DIGEST * u8::from(digests.data)),
            header_len: kind.header_len() as u8,
            data_offset: if is_aligned { start as u8 } else { 0 },
            len: ((start + data_len + DIGEST_LEN * usize::from(digests.data)) as u32).into(),
        };
        let begun = self.tail.len();
        self.tail.put_slice(common.as_bytes());
        self.tail.put_slice(header);
        if digests.header {
            self.tail.put_u32_le(crc32_iscsi(&self.tail[begun..]));
        }
        self.tail.put_bytes(0, start - header_end);
        if data_len > 0 {
            self.parts_len += self.tail.len() + data_len;
            self.parts.push_back(self.tail.split().freeze());
            self.parts.extend(data.iter().filter(|it| !it.is_empty()).cloned());
        }
        if digests.data {
            let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
            data.iter().for_each(|part| digest.update(part));
            self.tail.put_u32_le(digest.finalize() as u32);
        }
    }
}

impl Buf for Outbox {
    fn remaining(&self) -> usize {
        self.parts_len + self.tail.len()
    }

    fn chunk(&self) -> &[u8] {
        self.parts.front().map_or(&self.tail, |part| part)
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        let parts = self.parts.iter().map(|it| &it[..]).chain([&self.tail[..]]);
        let pairs = slices.iter_mut().zip(parts.filter(|it| !it.is_empty()));
        pairs.fold(0, |count, (slice, part)| {
            *slice = IoSlice::new(part);
            count + 1
        })
    }

    fn advance(&mut self, mut len: usize) {
        while len > 0
            && let Some(part) = self.parts.front_mut()
        {
            let taken = len.min(part.len());
            part.advance(taken);
            (len, self.parts_len) = (len - taken, self.parts_len - taken);
            self.parts.pop_front_if(|it| it.is_empty());
        }
        self.tail.advance(len);
    }
}
