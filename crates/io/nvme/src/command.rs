//! The entries of submission and completion queues, and the numbers in them.

use zerocopy::little_endian::{U16, U32, U64};

use crate::{BLOCK, Status, TRANSFER_MAX, layouts};

/// The opcode of all Fabrics commands, and their types.
pub mod fabrics {
    pub const OPCODE: u8 = 0x7f;
    pub const SET_PROPERTY: u8 = 0;
    pub const CONNECT: u8 = 1;
    pub const GET_PROPERTY: u8 = 4;
    pub const AUTH_SEND: u8 = 5;
    pub const AUTH_RECEIVE: u8 = 6;

    /// In the result of a Connect.
    pub const MUST_AUTHENTICATE: u64 = 1 << 17;
    /// The controller that a Connect names to get a new one.
    pub const ANY_CONTROLLER: u16 = 0xffff;
    /// Word 10 of both commands that carry DH-HMAC-CHAP.
    pub const CHAP: u32 = 0xe901_0100;
}

/// Offsets of a controller's properties, and bits in them.
pub mod property {
    pub const CAPABILITIES: u32 = 0x00;
    pub const VERSION: u32 = 0x08;
    pub const CONFIGURATION: u32 = 0x14;
    pub const STATUS: u32 = 0x1c;

    pub const ENABLE: u32 = 1;
    pub const SHUT_DOWN: u32 = 3 << 14;
    /// Entries of 64 and 16 bytes.
    pub const ENTRY_SIZES: u32 = 6 << 16 | 4 << 20;
    pub const READY: u32 = 1;
    pub const HAS_SHUT_DOWN: u32 = 2 << 2;
}

/// The opcodes of an admin queue.
pub mod admin {
    pub const GET_LOG: u8 = 0x02;
    pub const IDENTIFY: u8 = 0x06;
    pub const ABORT: u8 = 0x08;
    pub const SET_FEATURE: u8 = 0x09;
    pub const GET_FEATURE: u8 = 0x0a;
    pub const AWAIT_EVENT: u8 = 0x0c;
    pub const KEEP_ALIVE: u8 = 0x18;
}

/// The opcodes of an I/O queue.
pub mod io {
    pub const FLUSH: u8 = 0x00;
    pub const WRITE: u8 = 0x01;
    pub const READ: u8 = 0x02;
    pub const MANAGE_DATASET: u8 = 0x09;
    pub const REGISTER: u8 = 0x0d;
    pub const REPORT: u8 = 0x0e;
    pub const ACQUIRE: u8 = 0x11;
    pub const RELEASE: u8 = 0x15;

    /// In word 11 of `MANAGE_DATASET`. Its other attributes are hints.
    pub const DEALLOCATE: u32 = 1 << 2;
}

/// What Identify can be asked for.
pub mod identify {
    pub const NAMESPACE: u8 = 0;
    pub const CONTROLLER: u8 = 1;
    pub const NAMESPACE_LIST: u8 = 2;
    pub const NAMESPACE_NAMES: u8 = 3;
    pub const COMMAND_SET_NAMESPACE: u8 = 5;
    pub const COMMAND_SET_CONTROLLER: u8 = 6;
}

pub mod log {
    pub const ERRORS: u8 = 0x01;
    pub const HEALTH: u8 = 0x02;
    pub const FIRMWARE: u8 = 0x03;
    pub const CHANGED_NAMESPACES: u8 = 0x04;
    pub const EFFECTS: u8 = 0x05;
    pub const ACCESS: u8 = 0x0c;
    pub const DISCOVERY: u8 = 0x70;

    /// In word 10. The page's event stays masked.
    pub const RETAIN_EVENT: u32 = 1 << 15;
}

pub mod feature {
    pub const WRITE_CACHE: u8 = 0x06;
    pub const QUEUES: u8 = 0x07;
    pub const EVENTS: u8 = 0x0b;
    pub const KEEP_ALIVE: u8 = 0x0f;
    pub const HOST_ID: u8 = 0x81;
    pub const RESERVATION_PERSISTENCE: u8 = 0x83;
}

/// The data is in the command's own capsule.
const IN_CAPSULE: u8 = 0x01;
/// The data has PDUs of its own.
const BY_TRANSPORT: u8 = 0x5a;
const USES_DESCRIPTOR: u8 = 0x40;
const FUSED: u8 = 0x03;

layouts! {
    pub struct Command: 64 {
        pub opcode: u8,
        pub flags: u8,
        pub id: U16,
        /// A Fabrics command has its type in the first byte.
        pub namespace: U32,
        _reserved: [u8; 16],
        pub data_offset @ 24: U64,
        pub data_len: U32,
        _reserved_in_descriptor: [u8; 3],
        pub data_kind: u8,
        /// Words 10 to 15, whose meanings depend on the opcode.
        words @ 40: [U32; 6],
    }

    pub struct Completion: 16 {
        pub result: U64,
        pub queue_head: U16,
        pub queue: U16,
        pub command: U16,
        /// The lowest bit is not used over a fabric.
        pub shifted_status: U16,
    }
}

impl Completion {
    pub fn status(&self) -> Status {
        Status(self.shifted_status.get() >> 1)
    }
}

impl Command {
    /// `words` begin with word 10.
    pub fn new(opcode: u8, namespace: u32, words: &[u32]) -> Command {
        let (flags, data_kind, namespace) = (USES_DESCRIPTOR, BY_TRANSPORT, namespace.into());
        let mut command = Command { opcode, flags, namespace, data_kind, ..Command::default() };
        words.iter().enumerate().for_each(|(at, word)| command.words[at].set(*word));
        command
    }

    pub fn fabrics(kind: u8, words: &[u32]) -> Command {
        Command::new(fabrics::OPCODE, kind.into(), words)
    }

    /// A read or a write. `offset` and `len` are in bytes, and must be whole blocks.
    pub fn blocks(opcode: u8, namespace: u32, offset: u64, len: usize) -> Command {
        let (first, count) = (offset / BLOCK, len as u64 / BLOCK);
        assert!(first * BLOCK == offset && count * BLOCK == len as u64, "a block is cut");
        assert!((1..=1 << 16).contains(&count), "{count} blocks fit no command");
        Command::new(opcode, namespace, &[first as u32, (first >> 32) as u32, count as u32 - 1])
            .with_transfer(len)
    }

    /// So many bytes go either way in PDUs of their own.
    pub fn with_transfer(self, len: usize) -> Command {
        Command { data_len: (len as u32).into(), data_kind: BY_TRANSPORT, ..self }
    }

    /// So many bytes follow in its capsule.
    pub fn with_capsule(self, len: usize) -> Command {
        Command { data_len: (len as u32).into(), data_kind: IN_CAPSULE, ..self }
    }

    pub fn word(&self, number: usize) -> u32 {
        self.words[number - 10].get()
    }

    /// That word and the next.
    pub fn long(&self, number: usize) -> u64 {
        u64::from(self.word(number)) | u64::from(self.word(number + 1)) << 32
    }

    pub fn fabrics_kind(&self) -> Option<u8> {
        (self.opcode == fabrics::OPCODE).then_some(self.namespace.get() as u8)
    }

    pub(crate) fn is_fused(&self) -> bool {
        self.flags & FUSED != 0
    }

    pub(crate) fn is_in_capsule(&self) -> bool {
        self.data_kind == IN_CAPSULE
    }

    /// How many bytes it transfers outside its capsule.
    pub(crate) fn transfer_len(&self) -> Result<usize, Status> {
        match self.data_len.get() as usize {
            _ if self.data_kind != BY_TRANSPORT => Err(Status::INVALID_DESCRIPTOR),
            len if len > TRANSFER_MAX => Err(Status::INVALID_FIELD),
            len => Ok(len),
        }
    }

    /// The same, which must be the length that its other fields call for.
    pub(crate) fn expect_transfer(&self, len: u64) -> Result<usize, Status> {
        let stated = self.transfer_len()?;
        (stated as u64 == len).then_some(stated).ok_or(Status::INVALID_DATA_LENGTH)
    }

    /// Its data, which must be all that its `capsule` has.
    pub(crate) fn data_in<'a>(&self, capsule: &'a [u8]) -> Result<&'a [u8], Status> {
        if !self.is_in_capsule() || self.data_offset != 0 {
            return Err(Status::INVALID_DESCRIPTOR);
        }
        let is_whole = self.data_len.get() as usize == capsule.len();
        is_whole.then_some(capsule).ok_or(Status::INVALID_DATA_LENGTH)
    }
}
