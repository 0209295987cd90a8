//! One thread's connections, and which of them have something to do.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::io;
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use rustix::buffer::spare_capacity;
use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, Event, EventData, EventFlags};
use rustix::io::retry_on_intr;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::{Instant, Sleep, sleep_until};

use super::Budgets;
use super::client_socket::SocketsByExport;
use super::connection::Connection;
use super::inbox::READ_MAX;
use super::request::ReplyContext;
use super::turn::Turn;
use crate::{Answer, Backend, Client, ConnectionError, Failure, Proof};

/// The most connections that one poll advances, and that one flush writes to. Replies free memory, so
/// they must not fall behind.
const TURNS_MAX: usize = 32;
const WRITES_MAX: usize = 64;

/// A poll also ends after so many bytes, which the backend then finds in the processor's cache.
const POLL_BYTES_MAX: usize = 512 << 10;

const EVENTS_MAX: usize = 1024;

/// A timer takes a millisecond or two, so the table asks to be polled again for anything this close.
const TIMER_MIN: Duration = Duration::from_micros(200);

/// A Unix socket would report room after every reply, so that is asked for only while there is none.
const READING: EventFlags = EventFlags::IN.union(EventFlags::RDHUP).union(EventFlags::ET);

/// Names a connection in a [`Table`]. It does nothing once the connection has gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    place: usize,
    number: u64,
}

/// The right to answer one request, with [`Table::reply`].
#[derive(Debug)]
pub struct Ticket {
    pub(super) key: Key,
    pub(super) context: ReplyContext,
}

impl Ticket {
    /// Since when the request has waited for the server, including the known part of its time in the
    /// socket.
    pub fn waiting_since(&self) -> Instant {
        self.context.since
    }
}

/// The connections of one thread. Its owner calls [`poll`](Table::poll) in each turn of its loop, and
/// [`flush`](Table::flush) when it has replied. Only the former calls the backend, and the loop must not
/// sleep while the table [is busy](Table::is_busy).
pub struct Table<V> {
    budgets: Budgets,
    places: Vec<Option<Box<Entry<V>>>>,
    free_places: Vec<usize>,
    last_number: u64,
    sockets: SocketsByExport,
    /// The connections that are due a turn, and those that have replies to write. None is in a queue twice.
    due: VecDeque<Key>,
    answered: VecDeque<Key>,
    /// An alarm counts only if it is its connection's earliest.
    alarms: BinaryHeap<Reverse<(Instant, Key)>>,
    timer: Option<Pin<Box<Sleep>>>,
    /// It is made for the first socket.
    epoll: Option<AsyncFd<OwnedFd>>,
    events: Vec<Event>,
    expects_events: bool,
    /// The connections that have closed since the last poll, if some export has several.
    closed: Vec<Key>,
    buffer: Vec<u8>,
    /// The task that polls the table.
    owner: Waker,
}

#[repr(align(64))]
struct Entry<V> {
    connection: Connection<V>,
    is_due: bool,
    is_answered: bool,
    awaits_room: bool,
    alarm: Option<Instant>,
    /// It ends the connection at its next turn.
    error: Option<io::Error>,
}

fn find<V>(places: &mut [Option<Box<Entry<V>>>], key: Key) -> Option<&mut Entry<V>> {
    places[key.place].as_deref_mut().filter(|entry| entry.connection.key == key)
}

#[allow(unsafe_code)]
fn watch(epoll: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: it owns the descriptor, which is never taken out or replaced.
    Ok(unsafe { AsyncFd::register_with_interest(epoll, Interest::READABLE) }?)
}

/// Most connections have left the processor's cache by their next request. This fetches all the lines of
/// one together, which a turn would miss one after another.
#[allow(unsafe_code)]
fn prefetch<V>(_place: &Option<Box<Entry<V>>>) {
    #[cfg(target_arch = "x86_64")]
    if let Some(entry) = _place.as_deref() {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        for offset in (0..size_of_val(entry)).step_by(align_of_val(entry)) {
            let line = std::ptr::from_ref(entry).cast::<i8>().wrapping_add(offset);
            // SAFETY: every x86-64 processor has the instruction, and it changes no memory.
            unsafe { _mm_prefetch::<_MM_HINT_T0>(line) };
        }
    }
}

impl<V> Table<V> {
    pub fn new(budgets: Budgets) -> Table<V> {
        Table {
            budgets,
            places: Vec::new(),
            free_places: Vec::new(),
            last_number: 0,
            sockets: SocketsByExport::default(),
            due: VecDeque::new(),
            answered: VecDeque::new(),
            alarms: BinaryHeap::new(),
            timer: None,
            epoll: None,
            events: Vec::with_capacity(EVENTS_MAX),
            expects_events: false,
            closed: Vec::new(),
            buffer: vec![0; READ_MAX],
            owner: Waker::noop().clone(),
        }
    }

    /// Takes a connection over. `volume` makes the backend's handle for it.
    pub fn insert(&mut self, client: Client, volume: impl FnOnce(Key) -> V) -> Key {
        let place = self.free_places.pop().unwrap_or_else(|| {
            self.places.push(None);
            self.places.len() - 1
        });
        self.last_number += 1;
        let key = Key { place, number: self.last_number };
        let connection =
            Connection::new(key, client, volume(key), &self.budgets, &mut self.sockets);
        let error = self.register(&connection).err();
        let (is_due, is_answered, awaits_room, alarm) = Default::default();
        self.places[place] =
            Some(Box::new(Entry { connection, is_due, is_answered, awaits_room, alarm, error }));
        self.wake(key);
        self.owner.wake_by_ref();
        key
    }

    fn register(&mut self, connection: &Connection<V>) -> io::Result<()> {
        let Some(socket) = connection.stream.socket.fd() else { return Ok(()) };
        let epoll = match &mut self.epoll {
            Some(epoll) => epoll,
            none => none.insert(watch(epoll::create(CreateFlags::CLOEXEC)?)?),
        };
        let data = EventData::new_u64(connection.key.place as u64);
        Ok(epoll::add(epoll.get_ref(), socket, data, READING)?)
    }

    /// Has the current runtime wake the table's owner, from the next poll on. If that fails, the old one still does.
    pub fn move_here(&mut self) {
        if let Some(epoll) = &mut self.epoll
            && let Ok(moved) = epoll.get_ref().try_clone().and_then(watch)
        {
            *epoll = moved;
        }
        (self.timer, self.expects_events) = (None, true);
    }

    /// Gives a connection a turn in a coming poll, because its announced request may have been admitted.
    pub fn wake(&mut self, key: Key) {
        if let Some(entry) = find(&mut self.places, key)
            && !std::mem::replace(&mut entry.is_due, true)
        {
            self.due.push_back(key);
        }
    }

    /// Stands in for epoll, for a connection that has no socket.
    pub(crate) fn assume_ready(&mut self, key: Key) {
        self.note_event(key.place, EventFlags::IN | EventFlags::OUT);
    }

    /// Queues a reply. Those that a connection gets before the next flush share one write.
    ///
    /// # Panics
    /// If the answer is not what the [`Command`](crate::Command) calls for.
    pub fn reply(&mut self, Ticket { key, context }: Ticket, result: Result<Answer, Failure>) {
        prefetch(&self.places[key.place]);
        let Some(entry) = find(&mut self.places, key) else { return };
        entry.connection.outbox.post(&context, result);
        entry.queue_replies(&mut self.answered);
    }

    /// Finds out whether a client is still there, and tells [`Backend::seen`]. Ask only while a request
    /// waits for its reply, because the client may get the start of that reply.
    pub fn check(&mut self, key: Key, check: u64, proof: Proof) {
        if let Some(entry) = find(&mut self.places, key) {
            entry.connection.probe.ask(check, proof);
            self.wake(key);
        }
    }

    pub fn drop_check(&mut self, key: Key, check: u64) {
        if let Some(entry) = find(&mut self.places, key) {
            entry.connection.probe.forget(check);
        }
    }

    /// How many checks have used up a byte of the connection's next reply.
    pub fn checks_since_reply(&mut self, key: Key) -> usize {
        find(&mut self.places, key).map_or(0, |entry| entry.connection.outbox.sent_ahead())
    }

    /// Whether the client has read every reply so far, and has no reason to send a write again. Only a
    /// Unix socket with no proxy can show that.
    pub fn has_read_all_replies(&mut self, key: Key) -> bool {
        find(&mut self.places, key).is_some_and(|entry| {
            let Connection { outbox, stream, .. } = &entry.connection;
            entry.connection.is_direct()
                && !(stream.socket.has_unacknowledged()
                    || stream.is_closed()
                    || outbox.has_unsent()
                    || outbox.has_last_write_failed())
        })
    }

    /// Ends a connection as if its client had closed it, provided that the client has read every reply and
    /// sent nothing since. A client that reconnects then learns the export's size anew.
    pub fn close_if_idle(&mut self, key: Key) {
        if self.has_read_all_replies(key)
            && let Some(entry) = find(&mut self.places, key).filter(|it| it.connection.is_idle())
        {
            entry.error = Some(io::ErrorKind::ConnectionReset.into());
            self.wake(key);
        }
    }

    /// How many of the last replies that were queued the client may not have read. A count of
    /// [`UNSEEN_REPLIES`](crate::UNSEEN_REPLIES) or more may be too low.
    pub fn unread_replies(&mut self, key: Key) -> Option<u64> {
        let connection = &find(&mut self.places, key)?.connection;
        Some(connection.outbox.unread_replies(&connection.stream, connection.is_direct()))
    }

    /// Writes a bounded batch of replies, and returns whether more are waiting.
    pub fn flush(&mut self) -> bool {
        for _ in 0..self.answered.len().min(WRITES_MAX) {
            let key = self.answered.pop_front().expect("they have been counted");
            let Some(entry) = find(&mut self.places, key) else { continue };
            entry.is_answered = false;
            let Connection { outbox, stream, .. } = &mut entry.connection;
            if let Err(error) = outbox.deliver(stream) {
                entry.error = Some(error);
            }
            if entry.error.is_some() || entry.connection.depends_on_replies() {
                self.wake(key);
            }
        }
        !self.answered.is_empty()
    }

    /// Whether a poll is known to have something to do.
    pub fn is_busy(&self) -> bool {
        !self.due.is_empty() || !self.answered.is_empty()
    }

    /// Makes the next poll ask the kernel, without waiting for the runtime to report the sockets.
    pub fn expect_events(&mut self) {
        self.expects_events = true;
    }

    /// Passes a bounded batch of requests to the backend. `cx` is woken when there may be more to do.
    pub fn poll(&mut self, cx: &mut Context<'_>, backend: &mut impl Backend<Volume = V>) {
        self.owner.clone_from(cx.waker());
        self.flush();
        self.ring_alarms();
        // Sending may have caused a reset, so the kernel is asked after that, and before any turn.
        self.collect_events(cx);
        let (turns, mut handled) = (self.due.len().min(TURNS_MAX), 0);
        for _ in 0..turns {
            let key = self.due.pop_front().expect("they have been counted");
            handled += self.advance(key, backend);
            if handled >= POLL_BYTES_MAX {
                break;
            }
        }
        if turns > 0 && self.sockets.has_several() {
            self.end_closed(cx, backend);
        }
        self.closed.clear();
        if self.is_busy() || self.poll_timer(cx).is_ready() {
            cx.waker().wake_by_ref();
        }
    }

    /// A client may close one connection and send its unanswered writes again by another. So the backend
    /// hears, within the same poll, of each close that has preceded a request.
    fn end_closed(&mut self, cx: &mut Context<'_>, backend: &mut impl Backend<Volume = V>) {
        self.expects_events = true;
        self.collect_events(cx);
        while let Some(key) = self.closed.pop() {
            self.due.retain(|it| *it != key);
            self.advance(key, backend);
        }
    }

    fn ring_alarms(&mut self) {
        while let Some(&Reverse((time, key))) = self.alarms.peek()
            && time <= Instant::now()
        {
            self.alarms.pop();
            if let Some(entry) = find(&mut self.places, key)
                && entry.alarm.take_if(|alarm| *alarm == time).is_some()
            {
                self.wake(key);
            }
        }
    }

    fn poll_timer(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let Some(&Reverse((time, _))) = self.alarms.peek() else { return Poll::Pending };
        if self.epoll.is_some() && time <= Instant::now() + TIMER_MIN {
            return Poll::Ready(());
        }
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(time)));
        if timer.deadline() != time {
            timer.as_mut().reset(time);
        }
        timer.as_mut().poll(cx)
    }

    fn collect_events(&mut self, cx: &mut Context<'_>) {
        // The runtime may not have noticed a hang-up yet.
        let mut must_ask = std::mem::take(&mut self.expects_events) || !self.due.is_empty();
        while let Some(epoll) = &self.epoll {
            match epoll.poll_read_ready(cx) {
                Poll::Ready(Ok(mut ready)) => ready.clear_ready(),
                _ if must_ask => {}
                _ => return,
            }
            let (events, at_once) = (&mut self.events, Timespec::default());
            events.clear();
            retry_on_intr(|| epoll::wait(epoll.get_ref(), spare_capacity(events), Some(&at_once)))
                .expect("the descriptor and the buffer are valid");
            must_ask = events.len() == events.capacity();
            events.iter().for_each(|event| prefetch(&self.places[event.data.u64() as usize]));
            for index in 0..events.len() {
                let Event { flags, data, .. } = self.events[index];
                self.note_event(data.u64() as usize, flags);
            }
        }
    }

    fn note_event(&mut self, place: usize, flags: EventFlags) {
        let Some(entry) = &mut self.places[place] else { return };
        entry.connection.stream.note_event(flags);
        entry.queue_replies(&mut self.answered);
        let key = entry.connection.key;
        if flags.contains(EventFlags::HUP) && self.sockets.has_several() {
            self.closed.push(key);
        }
        self.wake(key);
    }

    /// Returns the bytes that it has handled.
    fn advance(&mut self, key: Key, backend: &mut impl Backend<Volume = V>) -> usize {
        let Some(entry) = find(&mut self.places, key) else { return 0 };
        entry.is_due = false;
        if let Some(error) = entry.error.take() {
            self.remove(key, Err(error.into()), backend);
            return 0;
        }
        let mut turn = Turn::new(&mut self.buffer);
        if let Poll::Ready(ending) = entry.connection.advance(&mut turn, backend) {
            self.remove(key, ending, backend);
            return 0;
        }
        entry.queue_replies(&mut self.answered);
        if let Some(time) = turn.next()
            && entry.alarm.is_none_or(|alarm| time < alarm)
        {
            entry.alarm = Some(time);
            self.alarms.push(Reverse((time, key)));
        }
        entry.error = entry.watch_for_room(self.epoll.as_ref()).err();
        let handled = turn.handled();
        if turn.is_used_up() || entry.error.is_some() {
            self.wake(key);
        }
        handled
    }

    fn remove(
        &mut self,
        key: Key,
        ending: Result<(), ConnectionError>,
        backend: &mut impl Backend<Volume = V>,
    ) {
        let connection = self.places[key.place].take().expect("it has just had a turn").connection;
        self.free_places.push(key.place);
        // A child process that has a copy of the descriptor would keep it registered.
        if let Some((epoll, socket)) = self.epoll.as_ref().zip(connection.stream.socket.fd()) {
            _ = epoll::delete(epoll.get_ref(), socket);
        }
        connection.close(ending, &mut self.sockets, backend);
    }
}

impl<V> Entry<V> {
    fn queue_replies(&mut self, answered: &mut VecDeque<Key>) {
        let Connection { key, outbox, stream, .. } = &self.connection;
        if outbox.has_unsent()
            && stream.is_writable()
            && !std::mem::replace(&mut self.is_answered, true)
        {
            answered.push_back(*key);
        }
    }

    fn watch_for_room(&mut self, epoll: Option<&AsyncFd<OwnedFd>>) -> io::Result<()> {
        let Connection { key, outbox, stream, .. } = &self.connection;
        if self.awaits_room != outbox.is_send_blocked()
            && let Some((epoll, socket)) = epoll.zip(stream.socket.fd())
        {
            self.awaits_room = !self.awaits_room;
            let flags = if self.awaits_room { READING | EventFlags::OUT } else { READING };
            epoll::modify(epoll.get_ref(), socket, EventData::new_u64(key.place as u64), flags)?;
        }
        Ok(())
    }
}
