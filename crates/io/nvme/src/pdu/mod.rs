//! The protocol data units (PDUs) of NVMe/TCP, and one socket's streams of them.

mod inbox;
mod outbox;

use bytes::{Buf, Bytes};
use zerocopy::little_endian::{U16, U32};

use self::inbox::Inbox;
pub use self::outbox::Outbox;
use crate::command::{Command, Completion};
use crate::{TRANSFER_MAX, layouts};

/// The most bytes of data in a command's capsule.
pub const CAPSULE_DATA_MAX: usize = 8192;

/// The most bytes that a link keeps of what it has received. The largest PDU fits.
pub const INPUT_MAX: usize = TRANSFER_MAX + 512;

/// A termination quotes at most so many bytes of the header that has caused it.
const QUOTE_MAX: usize = 128;
const DIGEST_LEN: usize = 4;

const HAS_HEADER_DIGEST: u8 = 1;
const HAS_DATA_DIGEST: u8 = 2;
const IS_LAST: u8 = 4;
const IS_SUCCESS: u8 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Host,
    Controller,
}

/// Which parts of a PDU have a CRC-32C.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Digests {
    pub header: bool,
    pub data: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Pdu {
    /// ICReq or ICResp.
    Hello(Hello),
    Termination(Violation),
    Command(Command, Data),
    Response(Completion),
    /// H2CData or C2HData. A controller may let its last one stand for a successful response.
    Data {
        transfer: Transfer,
        data: Data,
        is_last: bool,
        is_success: bool,
    },
    /// R2T.
    Ready(Transfer),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Data {
    pub bytes: Bytes,
    /// Whether it has failed its digest. That harms only its command, since the header was right.
    pub is_damaged: bool,
}

layouts! {
    struct CommonHeader: 8 {
        kind: u8,
        flags: u8,
        header_len: u8,
        data_offset: u8,
        len: U32,
    }

    pub struct Hello: 120 {
        pub version: U16,
        /// The sender wants data to begin at a multiple of 4 times one more than this.
        pub alignment: u8,
        pub digests: u8,
        /// A controller's limit for the data in one PDU. A host has its limit for R2Ts here.
        pub limit: U32,
        _8: [u8; 112],
    }

    /// A range of one command's data.
    pub struct Transfer: 16 {
        pub command: U16,
        /// The controller's own name for an R2T.
        pub tag: U16,
        pub offset: U32,
        pub len: U32,
        _12: [u8; 4],
    }

    struct TerminationHeader: 16 {
        status: U16,
        information: U32,
        _6: [u8; 10],
    }
}

impl Hello {
    pub fn new(digests: Digests, limit: u32) -> Hello {
        let digests = u8::from(digests.header) | u8::from(digests.data) << 1;
        Hello { digests, limit: limit.into(), ..Hello::default() }
    }

    pub fn digests(&self) -> Digests {
        Digests { header: self.digests & 1 != 0, data: self.digests & 2 != 0 }
    }
}

impl Transfer {
    pub fn new(command: u16, tag: u16, offset: usize, len: usize) -> Transfer {
        let (offset, len) = ((offset as u32).into(), (len as u32).into());
        Transfer { command: command.into(), tag: tag.into(), offset, len, _12: [0; 4] }
    }
}

/// Where the fields that a [`Violation`] can name lie in their PDUs.
pub mod field {
    pub const KIND: u32 = 0;
    pub const FLAGS: u32 = 1;
    pub const HEADER_LEN: u32 = 2;
    pub const DATA_OFFSET: u32 = 3;
    pub const LEN: u32 = 4;
    pub const VERSION: u32 = 8;
    pub const ALIGNMENT: u32 = 10;
    pub const DIGESTS: u32 = 11;
    pub const LIMIT: u32 = 12;
    pub const COMMAND: u32 = 8;
    pub const TAG: u32 = 10;
    pub const TRANSFER_LEN: u32 = 16;
}

/// Why one side ends a connection. The other is told in a termination request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("the field at byte {0} of a PDU is invalid")]
    Field(u32),
    #[error("a PDU has come out of turn, or not in time")]
    Sequence,
    #[error("a header does not match its digest {0:#010x}")]
    HeaderDigest(u32),
    #[error("data lies outside the range that was asked for")]
    OutOfRange,
    #[error("a PDU has more data than is allowed")]
    TooLarge,
    #[error("the parameter at byte {0} of a PDU is not supported")]
    Unsupported(u32),
    #[error("fatal error {0}")]
    Other(u16),
}

impl From<Violation> for TerminationHeader {
    fn from(violation: Violation) -> Self {
        let (status, information) = match violation {
            Violation::Field(offset) => (1, offset),
            Violation::Sequence => (2, 0),
            Violation::HeaderDigest(digest) => (3, digest),
            Violation::OutOfRange => (4, 0),
            Violation::TooLarge => (5, 0),
            Violation::Unsupported(offset) => (6, offset),
            Violation::Other(status) => (status, 0),
        };
        TerminationHeader { status: status.into(), information: information.into(), _6: [0; 10] }
    }
}

impl From<TerminationHeader> for Violation {
    fn from(header: TerminationHeader) -> Self {
        match (header.status.get(), header.information.get()) {
            (1, offset) => Violation::Field(offset),
            (2, _) => Violation::Sequence,
            (3, digest) => Violation::HeaderDigest(digest),
            (4, _) => Violation::OutOfRange,
            (5, _) => Violation::TooLarge,
            (6, offset) => Violation::Unsupported(offset),
            (other, _) => Violation::Other(other),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Hello,
    Termination,
    Command,
    Response,
    Data,
    Ready,
}

impl Kind {
    /// The number of each kind, and who sends it.
    const ALL: [(u8, Side, Kind); 9] = [
        (0, Side::Host, Kind::Hello),
        (1, Side::Controller, Kind::Hello),
        (2, Side::Host, Kind::Termination),
        (3, Side::Controller, Kind::Termination),
        (4, Side::Host, Kind::Command),
        (5, Side::Controller, Kind::Response),
        (6, Side::Host, Kind::Data),
        (7, Side::Controller, Kind::Data),
        (9, Side::Controller, Kind::Ready),
    ];

    fn header_len(self) -> usize {
        size_of::<CommonHeader>()
            + match self {
                Kind::Hello => size_of::<Hello>(),
                Kind::Termination => size_of::<TerminationHeader>(),
                Kind::Command => size_of::<Command>(),
                Kind::Response => size_of::<Completion>(),
                Kind::Data | Kind::Ready => size_of::<Transfer>(),
            }
    }

    fn data_max(self) -> usize {
        match self {
            Kind::Termination => QUOTE_MAX,
            Kind::Command => CAPSULE_DATA_MAX,
            Kind::Data => TRANSFER_MAX,
            Kind::Hello | Kind::Response | Kind::Ready => 0,
        }
    }

    fn digests(self, agreed: Digests) -> Digests {
        if matches!(self, Kind::Hello | Kind::Termination) { Digests::default() } else { agreed }
    }
}

/// One side of a connection. Its driver copies bytes between it and the socket.
pub struct Link {
    inbox: Inbox,
    outbox: Outbox,
}

impl Link {
    pub fn new(side: Side) -> Link {
        Link { inbox: Inbox::new(side), outbox: Outbox::new(side) }
    }

    /// How many bytes it can receive now. There is room again once it has been polled.
    pub fn room(&self) -> usize {
        self.inbox.room()
    }

    /// # Panics
    /// If there is no [room](Link::room) for them.
    pub fn receive(&mut self, bytes: &[u8]) {
        self.inbox.receive(bytes);
    }

    /// What is to be sent.
    pub fn output(&mut self) -> &mut Outbox {
        &mut self.outbox
    }

    pub fn unsent(&self) -> usize {
        self.outbox.remaining()
    }

    /// Returns the next PDU, if all of it has arrived. Nothing can be read after an error.
    pub fn next_pdu(&mut self) -> Result<Option<Pdu>, Violation> {
        self.inbox.next()
    }

    /// Takes on the terms in the other side's hello. Both sides have the same digests.
    pub fn agree(&mut self, theirs: &Hello) -> Result<(), Violation> {
        if theirs.version != 0 {
            return Err(Violation::Unsupported(field::VERSION));
        }
        if theirs.alignment > 31 {
            return Err(Violation::Field(field::ALIGNMENT));
        }
        (self.inbox.digests, self.outbox.digests) = (theirs.digests(), theirs.digests());
        self.outbox.alignment = 4 * (usize::from(theirs.alignment) + 1);
        Ok(())
    }

    /// Tells the other side what was wrong with the last PDU. The driver closes the socket after that.
    pub fn terminate(&mut self, violation: Violation) {
        self.outbox.termination(violation, self.inbox.last_header());
    }
}
