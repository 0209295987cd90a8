//! The numbers of the NBD protocol, and its request header. Everything is big-endian.

use bytes::{Buf, BufMut};

use crate::ConnectionError;

pub mod magic {
    pub const GREETING: u64 = u64::from_be_bytes(*b"NBDMAGIC");
    pub const OPTION: u64 = u64::from_be_bytes(*b"IHAVEOPT");
    pub const OPTION_REPLY: u64 = 0x0003_e889_0455_65a9;
    pub const REQUEST: u32 = 0x2560_9513;
    pub const SIMPLE_REPLY: u32 = 0x6744_6698;
    pub const STRUCTURED_REPLY: u32 = 0x668e_33ef;
}

/// The server sends these in 16 bits, and the client answers in 32.
pub mod handshake_flag {
    pub const FIXED_NEWSTYLE: u16 = 1 << 0;
    pub const NO_ZEROES: u16 = 1 << 1;
}

pub mod option {
    pub const EXPORT_NAME: u32 = 1;
    pub const ABORT: u32 = 2;
    pub const LIST: u32 = 3;
    pub const STARTTLS: u32 = 5;
    pub const INFO: u32 = 6;
    pub const GO: u32 = 7;
    pub const STRUCTURED_REPLY: u32 = 8;
    pub const LIST_META_CONTEXT: u32 = 9;
    pub const SET_META_CONTEXT: u32 = 10;
    /// twinsite's own. The data is the name of an export. The answer is that of `LIST`, with the one
    /// name that carries the new grant, or `POLICY` if the export cannot have a holder.
    pub const CLAIM: u32 = u32::from_be_bytes(*b"TWCL");
    /// The same, for a grant that leaves the holder alone until its own first write.
    pub const CLAIM_HANDOVER: u32 = u32::from_be_bytes(*b"TWHO");
    /// The same two, for a guest whose disk only another claim may take.
    pub const LOCK: u32 = u32::from_be_bytes(*b"TWLC");
    pub const LOCK_HANDOVER: u32 = u32::from_be_bytes(*b"TWLH");
    /// A handover whose first write does not wait for the holder to end, without a lock and with one.
    pub const CLAIM_POST_COPY: u32 = u32::from_be_bytes(*b"TWPC");
    pub const LOCK_POST_COPY: u32 = u32::from_be_bytes(*b"TWLP");
    /// Announces a guest of the server's machine. The answer is that of `LIST`, with one text in place of
    /// a name. The backend defines that and the data.
    pub const GUEST: u32 = u32::from_be_bytes(*b"TWGU");
}

pub mod option_reply {
    pub const ACK: u32 = 1;
    pub const SERVER: u32 = 2;
    pub const INFO: u32 = 3;
    pub const META_CONTEXT: u32 = 4;
    /// Set in every error.
    pub const ERROR: u32 = 1 << 31;
    pub const UNSUPPORTED: u32 = ERROR | 1;
    pub const POLICY: u32 = ERROR | 2;
    pub const INVALID: u32 = ERROR | 3;
    pub const TLS_REQUIRED: u32 = ERROR | 5;
    pub const UNKNOWN: u32 = ERROR | 6;
    pub const TOO_BIG: u32 = ERROR | 9;
    /// It answers only a claim, and is no part of NBD.
    pub const OVERDUE: u32 = ERROR | 0x7477_0001;
}

pub mod info {
    pub const EXPORT: u16 = 0;
    pub const NAME: u16 = 1;
    pub const BLOCK_SIZE: u16 = 3;
}

pub mod export_flag {
    pub const HAS_FLAGS: u16 = 1 << 0;
    pub const READ_ONLY: u16 = 1 << 1;
    pub const FLUSH: u16 = 1 << 2;
    pub const FUA: u16 = 1 << 3;
    pub const TRIM: u16 = 1 << 5;
    pub const WRITE_ZEROES: u16 = 1 << 6;
    pub const DONT_FRAGMENT: u16 = 1 << 7;
    pub const MULTI_CONN: u16 = 1 << 8;
    pub const FAST_ZERO: u16 = 1 << 11;
}

pub mod command {
    pub const READ: u16 = 0;
    pub const WRITE: u16 = 1;
    pub const DISCONNECT: u16 = 2;
    pub const FLUSH: u16 = 3;
    pub const TRIM: u16 = 4;
    pub const WRITE_ZEROES: u16 = 6;
    pub const BLOCK_STATUS: u16 = 7;
}

pub mod command_flag {
    pub const FUA: u16 = 1 << 0;
    pub const NO_HOLE: u16 = 1 << 1;
    pub const DONT_FRAGMENT: u16 = 1 << 2;
    pub const ONE_RUN: u16 = 1 << 3;
    pub const FAST_ZERO: u16 = 1 << 4;
}

/// The parts of a structured reply.
pub mod chunk {
    /// The flag on the last one.
    pub const DONE: u16 = 1;

    pub const NONE: u16 = 0;
    pub const DATA: u16 = 1;
    pub const HOLE: u16 = 2;
    pub const BLOCK_STATUS: u16 = 5;
    pub const ERROR: u16 = (1 << 15) | 1;
}

/// The metadata context that every export has.
pub mod allocation {
    pub const NAME: &str = "base:allocation";
    pub const NAMESPACE: &str = "base:";
    /// The server's own choice.
    pub const ID: u32 = 1;
    pub const HOLE: u32 = 1 << 0;
    pub const ZERO: u32 = 1 << 1;
}

/// The metadata contexts that say what has been written since some earlier state.
pub mod dirty_bitmap {
    pub const NAMESPACE: &str = "qemu:";
    pub const PREFIX: &str = "qemu:dirty-bitmap:";
    /// That of the first which a client has selected. The others follow it.
    pub const FIRST_ID: u32 = 2;
    pub const DIRTY: u32 = 1 << 0;
}

pub mod errno {
    pub const EPERM: u32 = 1;
    pub const EIO: u32 = 5;
    pub const EINVAL: u32 = 22;
    pub const ENOSPC: u32 = 28;
    pub const EOVERFLOW: u32 = 75;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestHeader {
    pub flags: u16,
    pub command: u16,
    pub cookie: u64,
    pub offset: u64,
    pub len: u32,
}

impl RequestHeader {
    pub const SIZE: usize = 28;

    pub fn decode(bytes: &[u8; Self::SIZE]) -> Result<RequestHeader, ConnectionError> {
        let mut bytes = &bytes[..];
        match bytes.get_u32() {
            magic::REQUEST => Ok(RequestHeader {
                flags: bytes.get_u16(),
                command: bytes.get_u16(),
                cookie: bytes.get_u64(),
                offset: bytes.get_u64(),
                len: bytes.get_u32(),
            }),
            other => Err(ConnectionError::RequestMagic(other)),
        }
    }

    pub fn encode(&self, out: &mut impl BufMut) {
        out.put_u32(magic::REQUEST);
        out.put_u16(self.flags);
        out.put_u16(self.command);
        out.put_u64(self.cookie);
        out.put_u64(self.offset);
        out.put_u32(self.len);
    }

    /// How many bytes follow the header, whether or not the request is valid.
    pub fn payload(&self) -> usize {
        if self.command == command::WRITE { self.len as usize } else { 0 }
    }
}
