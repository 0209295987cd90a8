//! One channel of an open connection.

use std::task::{Context, Poll, Waker};
use std::time::Duration;

use twinsite_identity::group_id_of;
use twinsite_protocol::types::ids::Site;
use twinsite_protocol::types::version::Version;
use twinsite_protocol::wire::message::Channel;

use crate::Error;
use crate::hush::{Hush, LOUD};
use crate::tls::Socket;
use crate::wire::{Inbox, Outbox, Payload};

/// The most unsent bytes before the connection fails. This is far more than any window of the
/// protocol, so only a peer that has stopped reading reaches it.
const BACKLOG_MAX: usize = 256 << 20;

/// One `receive` delivers at most about this many times its budget after decompression. The rest
/// waits for the next call.
const EXPANSION_MAX: usize = 4;

/// Nothing more is sealed while so many bytes of records wait. One system call writes about that.
const WRITE_BATCH: usize = 256 << 10;

/// One channel's socket and buffers. No method blocks, and each does a bounded amount of work. The
/// waker is woken whenever another call could do more.
pub(crate) struct Stream {
    socket: Socket,
    waker: Waker,
    inbox: Inbox,
    outbox: Outbox,
    hush: Option<Hush>,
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
            outbox,
            hush: None,
            send_failure: None,
            sent_bytes: 0,
        }
    }

    /// Lets messages that [may wait](Payload::may_wait) do so.
    pub(crate) fn hush(&mut self) {
        self.hush = Some(Hush::new(self.socket.tcp()));
    }

    /// Fetches the messages that wait, for the next [`Stream::receive`]. Returns how long the last has waited.
    pub(crate) fn fetch_hushed(&mut self) -> Duration {
        let is_hushed = self.hush.as_ref().is_some_and(Hush::is_on);
        is_hushed.then(|| self.socket.read_unreported(2 * LOUD)).flatten().unwrap_or_default()
    }

    /// Reads up to `budget` bytes, and delivers the messages that they complete. `site`
    /// is the one in the peer's certificate.
    pub(crate) fn receive<P: Payload>(
        &mut self,
        mut budget: usize,
        site: Option<Site>,
        newest: Version,
        mut deliver: impl FnMut(P),
    ) -> Result<(), Error> {
        if let Some(error) = self.send_failure.take() {
            return Err(error);
        }
        self.inbox.set_newest(newest);
        let mut allowance = budget * EXPANSION_MAX;
        while allowance > 0 {
            if let Some(len) = self.deliver_frame(site, newest, &mut deliver)? {
                allowance = allowance.saturating_sub(len);
                continue;
            }
            if self.socket.open_record()? {
                continue;
            }
            if budget == 0 {
                break;
            }
            match self.socket.poll_read(&mut Context::from_waker(&self.waker), budget)? {
                Poll::Ready(len) => budget -= len,
                Poll::Pending => {
                    let (tcp, may_hush) = (self.socket.tcp(), self.socket.expects_padding());
                    return Ok(self.hush.iter_mut().try_for_each(|it| it.follow(tcp, may_hush))?);
                }
            }
        }
        self.waker.wake_by_ref();
        Ok(())
    }

    /// Has the current runtime watch the socket. If that fails, the old one still does.
    pub(crate) fn move_here(&mut self) {
        _ = self.socket.move_here();
        self.waker.wake_by_ref();
    }

    /// The bytes that have arrived, and whose messages have not been delivered.
    pub(crate) fn undelivered(&self) -> usize {
        self.socket.data().len()
    }

    /// Delivers one frame's messages. If one fails [`check_claims`], it and the later ones are
    /// dropped, and the error is returned.
    fn deliver_frame<P: Payload>(
        &mut self,
        site: Option<Site>,
        newest: Version,
        deliver: &mut impl FnMut(P),
    ) -> Result<Option<usize>, Error> {
        let (mut data, mut false_claim) = (self.socket.data(), None);
        let len = self.inbox.deliver_frame(&mut data, |message: P| {
            let check = || check_claims(&message, site).and(check_version(&message, newest)).err();
            false_claim = false_claim.take().or_else(check);
            if false_claim.is_none() {
                deliver(message);
            }
        })?;
        self.socket.consume(self.socket.data().len() - data.len());
        false_claim.map_or(Ok(len), Err)
    }

    /// See [`PeerCertificate::is_trusted`](twinsite_identity::PeerCertificate::is_trusted).
    pub(crate) fn is_trusted(&mut self) -> bool {
        self.socket.certificate.is_trusted()
    }

    pub(crate) fn socket(&self) -> &Socket {
        &self.socket
    }

    pub(crate) fn queue(&mut self, message: &impl Payload, in_force: Version) {
        // Records that are still sealed show that the socket is full.
        let is_prompt = in_force >= Version::TAGGED && self.socket.sealed() == 0;
        self.outbox.set_prompt(if is_prompt { WRITE_BATCH } else { 0 });
        if self.outbox.len() > BACKLOG_MAX {
            self.fail(Error::Backlog(self.outbox.len()));
        }
        // Nothing may follow a message that was dropped.
        if self.send_failure.is_none() {
            self.outbox.push(message);
            self.hush.iter_mut().for_each(|it| it.has_urgent |= !message.may_wait());
        }
    }

    pub(crate) fn has_queued(&self) -> bool {
        !self.outbox.is_empty()
    }

    pub(crate) fn has_unsent(&self) -> bool {
        self.has_queued() || self.socket.sealed() > 0
    }

    /// Writes about one system call's worth of queued bytes.
    pub(crate) fn flush(&mut self) {
        if !self.has_unsent() {
            return;
        }
        if let Err(error) = self.seal_frames() {
            return self.fail(error);
        }
        let mut cx = Context::from_waker(&self.waker);
        match self.socket.poll_flush(&mut cx) {
            Poll::Ready(Err(error)) => self.fail(error),
            Poll::Ready(Ok(())) if self.has_queued() => self.waker.wake_by_ref(),
            Poll::Ready(Ok(())) | Poll::Pending => {}
        }
    }

    /// Seals frames up to [`WRITE_BATCH`]. A TLS record cannot be opened until all of it has arrived,
    /// so no record spans two frames.
    fn seal_frames(&mut self) -> Result<(), Error> {
        let mut sealed = 0;
        for frame in self.outbox.chunks() {
            let len = frame.len().min(WRITE_BATCH.saturating_sub(self.socket.sealed()));
            self.socket.seal(&frame[..len])?;
            sealed += len;
            if len < frame.len() {
                break;
            }
        }
        self.outbox.advance(sealed);
        self.sent_bytes += sealed as u64;
        if sealed > 0
            && self.outbox.is_empty()
            && self.hush.as_mut().is_some_and(|it| std::mem::take(&mut it.has_urgent))
        {
            self.socket.pad_to(LOUD)?;
        }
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

/// A build that is held back to `newest` refuses what an older build could not decode.
fn check_version(message: &impl Payload, newest: Version) -> Result<(), Error> {
    match newest == Version::NEWEST || Version::needed_by(message) <= newest {
        true => Ok(()),
        false => Err(Error::Frame(postcard::Error::DeserializeBadEnum.into())),
    }
}
