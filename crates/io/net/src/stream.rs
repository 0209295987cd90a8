//! One channel of an open connection.

use std::io::{self, Write};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};

use tokio::io::{AsyncReadExt, AsyncWrite};
use twinsite_identity::group_id_of;
use twinsite_protocol::types::ids::Site;
use twinsite_protocol::wire::message::Channel;

use crate::Error;
use crate::open::Socket;
use crate::wire::{Inbox, Outbox, Payload};

/// The most unsent bytes before the connection fails. This is far more than any window of the
/// protocol, so only a peer that has stopped reading reaches it.
const BACKLOG_MAX: usize = 256 << 20;

/// One `receive` delivers at most about this many times its budget after decompression. The rest
/// waits for the next call.
const EXPANSION_MAX: usize = 4;

/// The size of a stream's first read, in bytes. Most streams carry only small control messages.
const INITIAL_READ_SIZE: usize = 1 << 10;

/// One channel's socket and buffers. No method blocks, and each does a bounded amount of work. The
/// waker is woken whenever another call could do more.
pub(crate) struct Stream {
    socket: Socket,
    waker: Waker,
    inbox: Inbox,
    /// The most bytes that one read asks for. It doubles whenever a read returns that many.
    read_size: usize,
    outbox: Outbox,
    /// Reported by the next [`Stream::receive`].
    send_failure: Option<Error>,
    /// The bytes sent since the last [survey](crate::Network::survey).
    pub(crate) sent_bytes: u64,
}

impl Stream {
    pub(crate) fn new(socket: Socket, channel: Channel, compress: bool, waker: Waker) -> Stream {
        waker.wake_by_ref();
        let outbox = if compress { Outbox::compressing() } else { Outbox::default() };
        Stream {
            socket,
            waker,
            inbox: Inbox::new(channel),
            read_size: INITIAL_READ_SIZE,
            outbox,
            send_failure: None,
            sent_bytes: 0,
        }
    }

    /// Reads up to `budget` bytes, and delivers the messages that they complete. `site`
    /// is the one in the peer's certificate.
    pub(crate) fn receive<P: Payload>(
        &mut self,
        mut budget: usize,
        site: Option<Site>,
        mut deliver: impl FnMut(P),
    ) -> Result<(), Error> {
        if let Some(error) = self.send_failure.take() {
            return Err(error);
        }
        let mut allowance = budget * EXPANSION_MAX;
        while allowance > 0 {
            if let Some(len) = self.deliver_frame(site, &mut deliver)? {
                allowance = allowance.saturating_sub(len);
                continue;
            }
            if budget == 0 {
                break;
            }
            let Poll::Ready(read) = self.poll_read(budget.min(self.read_size)) else {
                return Ok(());
            };
            match read? {
                0 => return Err(Error::Closed),
                len => {
                    budget -= len;
                    self.read_size *= if len == self.read_size { 2 } else { 1 };
                }
            }
        }
        self.waker.wake_by_ref();
        Ok(())
    }

    /// Delivers one frame's messages. If one fails [`check_claims`], it and the later ones are
    /// dropped, and the error is returned.
    fn deliver_frame<P: Payload>(
        &mut self,
        site: Option<Site>,
        deliver: &mut impl FnMut(P),
    ) -> Result<Option<usize>, Error> {
        let mut false_claim = None;
        let len = self.inbox.deliver_frame(|message: P| {
            false_claim = false_claim.take().or_else(|| check_claims(&message, site).err());
            if false_claim.is_none() {
                deliver(message);
            }
        })?;
        false_claim.map_or(Ok(len), Err)
    }

    fn poll_read(&mut self, len: usize) -> Poll<io::Result<usize>> {
        let mut room = self.inbox.room(len);
        pin!(self.socket.read_buf(&mut room)).poll(&mut Context::from_waker(&self.waker))
    }

    pub(crate) fn queue(&mut self, message: &impl Payload) {
        if self.outbox.len() > BACKLOG_MAX {
            self.fail(Error::Backlog(self.outbox.len()));
        }
        // Nothing may follow a message that was dropped.
        if self.send_failure.is_none() {
            self.outbox.push(message);
        }
    }

    pub(crate) fn has_queued(&self) -> bool {
        !self.outbox.is_empty()
    }

    pub(crate) fn has_unsent(&self) -> bool {
        self.has_queued() || self.socket.get_ref().1.wants_write()
    }

    /// Writes about one system call's worth of queued bytes.
    pub(crate) fn flush(&mut self) {
        if !self.has_unsent() {
            return;
        }
        if let Err(error) = self.encrypt_frames() {
            return self.fail(error.into());
        }
        let mut cx = Context::from_waker(&self.waker);
        match Pin::new(&mut self.socket).poll_flush(&mut cx) {
            Poll::Ready(Err(error)) => self.fail(error.into()),
            Poll::Ready(Ok(())) if self.has_queued() => self.waker.wake_by_ref(),
            Poll::Ready(Ok(())) | Poll::Pending => {}
        }
    }

    /// Encrypts frames until the TLS buffer is full. A TLS record cannot be decrypted until all of
    /// it has arrived, so no record spans two frames.
    fn encrypt_frames(&mut self) -> io::Result<()> {
        let mut records = match &mut self.socket {
            Socket::Client(client) => client.get_mut().1.writer(),
            Socket::Server(server) => server.get_mut().1.writer(),
        };
        let mut encrypted = 0;
        for frame in self.outbox.chunks() {
            let len = records.write(frame)?;
            encrypted += len;
            if len < frame.len() {
                break;
            }
        }
        self.outbox.advance(encrypted);
        self.sent_bytes += encrypted as u64;
        Ok(())
    }

    fn fail(&mut self, error: Error) {
        self.outbox = Outbox::default();
        self.send_failure = Some(error);
        self.waker.wake_by_ref();
    }
}

/// Checks the site and the group that a message claims. `site` is the one in the sender's
/// certificate.
fn check_claims(message: &impl Payload, site: Option<Site>) -> Result<(), Error> {
    if let Some(claimed) = message.claimed_site().filter(|claimed| Some(*claimed) != site) {
        return Err(Error::FalseSite(claimed));
    }
    match message.claimed_group() {
        Some((group, key)) if group_id_of(key) != group => Err(Error::WrongGroupKey(group)),
        _ => Ok(()),
    }
}
