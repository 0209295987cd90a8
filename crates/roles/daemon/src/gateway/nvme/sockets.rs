//! A lane's sockets, and which of them are ready.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Buf;
use rustix::buffer::spare_capacity;
use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, Event, EventData, EventFlags};
use rustix::io::retry_on_intr;
use rustix::net::sockopt;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use twinsite_api::Name;
use twinsite_handshakes::Slot;
use twinsite_nvme::pdu::{Link, Outbox};
use twinsite_nvme::target::QueueId;

use super::ShardId;

/// A host that has been cut off for so long loses its controllers, whatever its keep-alive. Under
/// `--resume manual` it then needs new paths, which are held.
const SILENCE_MAX: Duration = Duration::from_secs(10);
const PROBE_PERIOD: Duration = Duration::from_secs(3);

const EVENTS_MAX: usize = 1024;

/// It is never reused.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct SocketId(pub(super) u64);

pub(super) struct Socket {
    pub(super) stream: TcpStream,
    pub(super) host: Name,
    pub(super) peer: SocketAddr,
    pub(super) shard: ShardId,
    pub(super) queue: QueueId,
    /// The admin queue of its controller, which may be itself.
    pub(super) admin: Option<SocketId>,
    /// Its place among the listener's callers, until it has been proven.
    pub(super) slot: Option<Arc<Slot>>,
    pub(super) is_readable: bool,
    pub(super) is_writable: bool,
    /// Whether the kernel has reported its end, which a short read then does not rule out.
    pub(super) has_hung_up: bool,
    pub(super) is_due: bool,
    /// The last round of checks that had begun when it was found empty.
    pub(super) empty_in: u64,
    /// The output for which the kernel had no room.
    pub(super) backlog: usize,
}

pub(super) fn tune(stream: &impl AsFd) -> io::Result<()> {
    twinsite_nbd::send_promptly(stream)?;
    sockopt::set_tcp_keepidle(stream, PROBE_PERIOD)?;
    sockopt::set_tcp_keepintvl(stream, PROBE_PERIOD / 3)?;
    sockopt::set_tcp_user_timeout(stream, SILENCE_MAX.as_millis() as u32)?;
    Ok(sockopt::set_socket_keepalive(stream, true)?)
}

impl Socket {
    /// Reads once, and returns whether anything has come.
    pub(super) fn receive(&mut self, link: &mut Link, buffer: &mut [u8]) -> io::Result<bool> {
        let room = link.room().min(buffer.len());
        if !self.is_readable || room == 0 {
            return Ok(false);
        }
        let len = match self.stream.read(&mut buffer[..room]) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            read => read?,
        };
        link.receive(&buffer[..len]);
        self.is_readable = len == room || len > 0 && self.has_hung_up;
        Ok(len > 0)
    }

    pub(super) fn send(&mut self, link: &mut Link) -> io::Result<()> {
        while self.is_writable && link.unsent() > 0 {
            let mut slices = [IoSlice::new(&[]); 64];
            let count = Outbox::chunks_vectored(link.output(), &mut slices);
            match self.stream.write_vectored(&slices[..count]) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
                written => link.output().advance(written?),
            }
        }
        Ok(())
    }
}

/// One registration with the runtime stands for all the sockets.
pub(super) struct Poller {
    epoll: AsyncFd<OwnedFd>,
    events: Vec<Event>,
}

#[allow(unsafe_code)]
fn watch(epoll: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: it owns the descriptor, which is never taken out or replaced.
    Ok(unsafe { AsyncFd::register_with_interest(epoll, Interest::READABLE) }?)
}

impl Poller {
    pub(super) fn new() -> io::Result<Poller> {
        Ok(Poller {
            epoll: watch(epoll::create(CreateFlags::CLOEXEC)?)?,
            events: Vec::with_capacity(EVENTS_MAX),
        })
    }

    /// Has the current runtime do the waking. If that fails, the old one still does.
    pub(super) fn move_here(&mut self) {
        if let Ok(moved) = self.epoll.get_ref().try_clone().and_then(watch) {
            self.epoll = moved;
        }
    }

    pub(super) fn add(&self, stream: &TcpStream, SocketId(id): SocketId) -> io::Result<()> {
        let flags = EventFlags::IN | EventFlags::OUT | EventFlags::RDHUP | EventFlags::ET;
        Ok(epoll::add(self.epoll.get_ref(), stream, EventData::new_u64(id), flags)?)
    }

    /// Reports what has happened since the last call. `cx` is woken when there is more.
    pub(super) fn poll(
        &mut self,
        cx: &mut Context<'_>,
        mut note: impl FnMut(SocketId, EventFlags),
    ) {
        while let Poll::Ready(Ok(mut ready)) = self.epoll.poll_read_ready(cx) {
            let (events, at_once) = (&mut self.events, Timespec::default());
            events.clear();
            retry_on_intr(|| {
                epoll::wait(self.epoll.get_ref(), spare_capacity(events), Some(&at_once))
            })
            .expect("the descriptor and the buffer are valid");
            if events.len() < events.capacity() {
                ready.clear_ready();
            }
            events.iter().for_each(|&Event { flags, data, .. }| note(SocketId(data.u64()), flags));
        }
    }
}
