//! Cuts a stream into PDUs. A length is refused as soon as it is read, before its data is waited for.

use bytes::{Buf, Bytes, BytesMut};
use crc_fast::crc32_iscsi;
use zerocopy::FromBytes;

use super::*;

pub(super) struct Inbox {
    side: Side,
    pub(super) digests: Digests,
    buffer: BytesMut,
    /// What had arrived of the last header that was looked at, and its length.
    last_header: ([u8; QUOTE_MAX], usize),
}

/// Where the parts of a PDU lie.
struct Frame {
    kind: Kind,
    flags: u8,
    digests: Digests,
    data: std::ops::Range<usize>,
    len: usize,
}

fn header<T: FromBytes>(pdu: &[u8]) -> T {
    T::read_from_prefix(&pdu[size_of::<CommonHeader>()..]).expect("its length is known").0
}

fn digest_at(pdu: &[u8], offset: usize) -> u32 {
    (&pdu[offset..]).get_u32_le()
}

impl Inbox {
    pub(super) fn new(side: Side) -> Inbox {
        let (digests, buffer) = Default::default();
        Inbox { side, digests, buffer, last_header: ([0; QUOTE_MAX], 0) }
    }

    pub(super) fn room(&self) -> usize {
        INPUT_MAX - self.buffer.len()
    }

    pub(super) fn receive(&mut self, bytes: &[u8]) {
        assert!(bytes.len() <= self.room(), "a link is given more than it has room for");
        self.buffer.extend_from_slice(bytes);
    }

    pub(super) fn last_header(&self) -> &[u8] {
        &self.last_header.0[..self.last_header.1]
    }

    pub(super) fn next(&mut self) -> Result<Option<Pdu>, Violation> {
        let Ok((common, _)) = CommonHeader::read_from_prefix(&self.buffer) else { return Ok(None) };
        let stated = usize::from(common.header_len).clamp(size_of_val(&common), QUOTE_MAX);
        let quoted = stated.min(self.buffer.len());
        self.last_header.0[..quoted].copy_from_slice(&self.buffer[..quoted]);
        self.last_header.1 = quoted;

        let frame = self.frame(common)?;
        let header_len = frame.kind.header_len();
        // A damaged length must not make it wait for data that will never come.
        if frame.digests.header && self.buffer.len() >= header_len + DIGEST_LEN {
            let digest = digest_at(&self.buffer, header_len);
            if digest != crc32_iscsi(&self.buffer[..header_len]) {
                return Err(Violation::HeaderDigest(digest));
            }
        }
        if self.buffer.len() < frame.len {
            return Ok(None);
        }
        let pdu = frame.decode(&self.buffer);
        self.buffer.advance(frame.len);
        pdu.map(Some)
    }

    fn frame(&self, common: CommonHeader) -> Result<Frame, Violation> {
        let mut known = Kind::ALL.into_iter();
        let (.., kind) = known
            .find(|(number, sender, _)| *number == common.kind && *sender != self.side)
            .ok_or(Violation::Field(field::KIND))?;
        if usize::from(common.header_len) != kind.header_len() {
            return Err(Violation::Field(field::HEADER_LEN));
        }
        let (flags, len, mut digests) =
            (common.flags, common.len.get() as usize, kind.digests(self.digests));
        let header_end = kind.header_len() + DIGEST_LEN * usize::from(digests.header);
        let has_data = len > header_end;
        digests.data &= has_data;
        if (flags & HAS_HEADER_DIGEST != 0) != digests.header
            || has_data && (flags & HAS_DATA_DIGEST != 0) != digests.data
        {
            return Err(Violation::Field(field::FLAGS));
        }
        if len < header_end || has_data && kind.data_max() == 0 || !has_data && kind == Kind::Data {
            return Err(Violation::Field(field::LEN));
        }
        let end = len - DIGEST_LEN * usize::from(digests.data);
        let start = match kind {
            Kind::Command | Kind::Data if has_data => usize::from(common.data_offset),
            _ => header_end,
        };
        if has_data && (start < header_end || start >= end || !start.is_multiple_of(4)) {
            return Err(Violation::Field(field::DATA_OFFSET));
        }
        if end - start > kind.data_max() {
            return Err(Violation::TooLarge);
        }
        Ok(Frame { kind, flags, digests, data: start..end, len })
    }
}

impl Frame {
    /// The data is copied, so that whoever keeps it keeps no other part of the stream.
    fn decode(&self, pdu: &[u8]) -> Result<Pdu, Violation> {
        let bytes = &pdu[self.data.clone()];
        let data = || Data {
            bytes: Bytes::copy_from_slice(bytes),
            is_damaged: self.digests.data && digest_at(pdu, self.data.end) != crc32_iscsi(bytes),
        };
        Ok(match self.kind {
            Kind::Hello => Pdu::Hello(header(pdu)),
            Kind::Termination => Pdu::Termination(header::<TerminationHeader>(pdu).into()),
            Kind::Command => Pdu::Command(header(pdu), data()),
            Kind::Response => Pdu::Response(header(pdu)),
            Kind::Ready => Pdu::Ready(header(pdu)),
            Kind::Data => {
                let transfer: Transfer = header(pdu);
                if transfer.len.get() as usize != bytes.len() {
                    return Err(Violation::Field(field::TRANSFER_LEN));
                }
                let (is_last, is_success) =
                    (self.flags & IS_LAST != 0, self.flags & IS_SUCCESS != 0);
                Pdu::Data { transfer, data: data(), is_last, is_success }
            }
        })
    }
}
