//! Frames, each of which carries one or more messages.
//!
//! A frame is three little-endian `u32`s (the body's length, that length's complement, and the
//! body's checksum) and a body of encoded messages laid end to end. The complement exposes a
//! damaged length at once; without it the reader would wait for a body that never comes.
//! The length's top bit says that the body is compressed.
//!
//! TLS authenticates the bytes on their way, so the checksum guards only a frame that waits in memory outside
//! the cipher: one that is long, or lies behind a backlog. From version 20 on any other has none, which the
//! length's next bit says. A write's data has checksums of its own all the same.

use std::collections::VecDeque;

use bytes::{Buf, BufMut, BytesMut};
use twinsite_protocol::types::version::Version;
use twinsite_protocol::util::codec;
use twinsite_protocol::wire::message::{Channel, Message};
use twox_hash::XxHash3_64;

use super::Payload;
use super::compress::{Compressor, decompress};

const HEADER_LEN: usize = 12;

const COMPRESSED: u32 = 1 << 31;
const UNCHECKED: u32 = 1 << 30;

/// A longer frame waits at its receiver for the rest to arrive.
const UNCHECKED_LEN_MAX: usize = 2 * FRAME_FULL + (1 << 10);

/// A frame of this many bytes takes no more messages, because none can be delivered until the whole
/// frame has arrived.
const FRAME_FULL: usize = 32 << 10;

const BODY_LEN_MAX: usize = FRAME_FULL + Message::LEN_MAX;

/// A buffer that has grown beyond this is freed once it is empty.
const BUFFER_KEPT_MAX: usize = 4 << 20;

/// Why a received frame is invalid.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("a frame's header is damaged")]
    Header,
    #[error("a frame of {0} bytes is too long")]
    TooLong(usize),
    #[error("a message begins in a frame that is full")]
    Overfull,
    #[error("a frame failed its checksum")]
    Checksum,
    #[error("a frame cannot be decompressed")]
    Compression,
    #[error("a message is malformed: {0}")]
    Message(#[from] postcard::Error),
    #[error("a message came on the wrong channel")]
    WrongChannel,
}

/// Turns messages into bytes, and keeps them until a socket has taken them.
#[derive(Default)]
pub struct Outbox {
    /// Frames end to end, from the first byte that has not been taken. The last may still be open.
    bytes: BytesMut,
    /// The unsent length of each closed frame. `open` is the length of the frame that still takes
    /// messages.
    closed: VecDeque<usize>,
    open: usize,
    outgrown: bool,
    compressor: Option<Compressor>,
    /// The frames within so many bytes need no checksum.
    prompt: usize,
}

impl Outbox {
    /// One that compresses its frames while that pays.
    pub fn compressing() -> Outbox {
        Outbox { compressor: Some(Compressor::default()), ..Outbox::default() }
    }

    /// Says how many bytes the cipher will take at once, if the peer knows frames without a checksum.
    pub fn set_prompt(&mut self, len: usize) {
        self.prompt = len;
    }

    pub fn push(&mut self, message: &impl Payload) {
        let start = self.bytes.len() - self.open;
        if self.open == 0 {
            self.bytes.put_bytes(0, HEADER_LEN);
        }
        codec::append(message, &mut self.bytes);
        self.open = self.bytes.len() - start;
        if self.open >= FRAME_FULL || message.is_timed() {
            self.close_frame();
        }
    }

    /// The bytes not yet taken.
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Everything pushed and not yet taken, a frame at a time.
    pub fn chunks(&mut self) -> impl Iterator<Item = &[u8]> {
        self.close_frame();
        let mut rest = &self.bytes[..];
        self.closed.iter().map_while(move |len| rest.split_off(..*len))
    }

    /// Forgets the first `len` bytes of [`Outbox::chunks`].
    pub fn advance(&mut self, mut len: usize) {
        self.outgrown |= self.bytes.len() > BUFFER_KEPT_MAX;
        self.bytes.advance(len);
        while let Some(frame) = self.closed.pop_front_if(|frame| *frame <= len) {
            len -= frame;
        }
        if let Some(first) = self.closed.front_mut() {
            *first -= len;
        } else if self.bytes.is_empty() && std::mem::take(&mut self.outgrown) {
            self.bytes = BytesMut::new();
        }
        // Going back to the start of the buffer keeps to memory that is in the processor's cache.
        if self.bytes.is_empty() {
            _ = self.bytes.try_reclaim(self.bytes.capacity() + 1);
        }
    }

    fn close_frame(&mut self) {
        let start = self.bytes.len() - std::mem::take(&mut self.open);
        let Some(plain) = self.bytes.get(start + HEADER_LEN..) else { return };
        assert!(plain.len() <= BODY_LEN_MAX, "a message is longer than Message::LEN_MAX");
        let mut len = plain.len() as u32;
        if let Some(body) = self.compressor.as_mut().and_then(|it| it.compress(plain)) {
            len = body.len() as u32 | COMPRESSED;
            self.bytes.truncate(start + HEADER_LEN);
            self.bytes.put_slice(body);
        }
        let is_prompt = self.bytes.len() <= self.prompt.min(start + UNCHECKED_LEN_MAX);
        len |= if is_prompt { UNCHECKED } else { 0 };
        let (mut header, body) = self.bytes[start..].split_at_mut(HEADER_LEN);
        header.put_u32_le(len);
        header.put_u32_le(!len);
        header.put_u32_le(if is_prompt { 0 } else { checksum(body) });
        self.closed.push_back(self.bytes.len() - start);
    }
}

/// Decodes received bytes into messages. It takes up to 1 MiB to decompress a frame.
pub struct Inbox {
    channel: Channel,
    decompressed: Vec<u8>,
    /// The bits of a length that are flags.
    flags: u32,
}

impl Inbox {
    pub fn new(channel: Channel) -> Inbox {
        Inbox { channel, decompressed: Vec::new(), flags: COMPRESSED | UNCHECKED }
    }

    /// Has it refuse what a build that knows no later version would.
    pub fn set_newest(&mut self, newest: Version) {
        self.flags = COMPRESSED | if newest >= Version::TAGGED { UNCHECKED } else { 0 };
    }

    /// Takes the first frame off `bytes`, if all of it is there. Delivers its messages, and returns
    /// their length. After an error the stream is useless.
    pub fn deliver_frame<P: Payload>(
        &mut self,
        bytes: &mut &[u8],
        mut deliver: impl FnMut(P),
    ) -> Result<Option<usize>, FrameError> {
        let Some(Frame { body, compressed }) = first_frame(bytes, self.flags)? else {
            return Ok(None);
        };
        let mut plain = if compressed { decompress(body, &mut self.decompressed)? } else { body };
        let (frame_len, plain_len) = (HEADER_LEN + body.len(), plain.len());
        while !plain.is_empty() {
            // A sender closes a frame once it is full, which bounds the messages of one turn.
            if plain_len - plain.len() >= FRAME_FULL {
                return Err(FrameError::Overfull);
            }
            let message: P;
            (message, plain) = codec::take_message(plain)?;
            if message.channel() != self.channel {
                return Err(FrameError::WrongChannel);
            }
            deliver(message);
        }
        bytes.advance(frame_len);
        Ok(Some(plain_len))
    }
}

struct Frame<'a> {
    body: &'a [u8],
    compressed: bool,
}

/// The frame at the start of `bytes`, if all of it is there.
fn first_frame(bytes: &[u8], known_flags: u32) -> Result<Option<Frame<'_>>, FrameError> {
    let Some((mut header, rest)) = bytes.split_at_checked(HEADER_LEN) else { return Ok(None) };
    let len = header.get_u32_le();
    if header.get_u32_le() != !len {
        return Err(FrameError::Header);
    }
    // No frame is empty, and none without a checksum is long. In any other the bit counts as length.
    let may_be_unchecked = (1..=UNCHECKED_LEN_MAX).contains(&((len & !known_flags) as usize));
    let flags = len & known_flags & if may_be_unchecked { u32::MAX } else { !UNCHECKED };
    let len = (len & !flags) as usize;
    let (compressed, is_checked) = (flags & COMPRESSED != 0, flags & UNCHECKED == 0);
    if len > BODY_LEN_MAX {
        return Err(FrameError::TooLong(len));
    }
    match rest.get(..len) {
        Some(body) if header.get_u32_le() != if is_checked { checksum(body) } else { 0 } => {
            Err(FrameError::Checksum)
        }
        body => Ok(body.map(|body| Frame { body, compressed })),
    }
}

/// The low half of XXH3. A CRC would be the same for all blocks that end in their own CRC.
fn checksum(body: &[u8]) -> u32 {
    XxHash3_64::oneshot(body) as u32
}
