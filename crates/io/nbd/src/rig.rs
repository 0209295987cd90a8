//! Runs a [`Table`] for a backend that is written with futures, for tests of this server and of its
//! clients. It looks at every connection whenever anything happens, so it suits only a few.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, ErrorKind, Read, Write};
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::oneshot;

use crate::handshake::{Ending, Handshake, Security};
use crate::transmission::Transport;
use crate::{
    Answer, Budgets, Caller, Client, Command, ConnectionError, Export, Exports, Failure, Key,
    Limits, Listener, Origin, Proof, Refusal, RequestInfo, Table, Ticket, Tls, accept,
};

/// Both [`Exports`] and [`crate::Backend`], which explain the methods.
pub trait Backend {
    /// It is dropped as soon as its connection ends.
    type Volume;

    /// An admission. Dropping it, or the future that gives it, withdraws the request.
    type Permit;

    fn list(&self, host: Option<&str>) -> Vec<String>;

    fn find(
        &self,
        name: &str,
        caller: Caller<'_>,
    ) -> impl Future<Output = Result<Export<Self::Volume>, Refusal>>;

    /// Called when the handshake is complete, before the first request is read.
    fn connected(&self, _: &Self::Volume, _: ClientProbe) {}

    /// Called if a connection that has gone was answered.
    fn closed(&self, _: &Self::Volume) {}

    /// Called for each connection that has gone.
    fn ended(&self, _: &Result<(), ConnectionError>) {}

    fn permit(&self, _: &Self::Volume, _: RequestInfo) -> impl Future<Output = Self::Permit>;

    fn is_overdue(&self, _: &Self::Volume, _: RequestInfo) -> bool {
        false
    }

    fn submit(&self, volume: &Self::Volume, command: Command, reply: Reply, permit: Self::Permit);
}

/// Serves until it is dropped. It must run in a [`tokio::task::LocalSet`].
pub async fn serve<B: Backend + 'static>(
    listener: Listener,
    tls: Option<Tls>,
    backend: Rc<B>,
    limits: Limits,
) -> Infallible {
    let mut rig = Rig::new(&*backend, limits.into());
    let lobby = Rc::new(Lobby::new(backend.clone(), rig.calls.orders.clone()));
    let run = poll_fn(|cx| {
        lobby.clients.take().into_iter().for_each(|(volume, client)| _ = rig.add(volume, client));
        rig.poll(cx);
        Poll::Pending
    });
    tokio::select! {
        never = accept(listener, tls, lobby.clone(), limits) => never,
        never = run => never,
    }
}

/// Serves one client over any byte stream, until it disconnects or the connection fails. Unlike
/// [`serve`], it offers no TLS, and learns of a hang-up only by reading or writing.
pub async fn serve_connection<B: Backend>(
    mut reader: impl AsyncRead + Unpin + Send + 'static,
    mut writer: impl AsyncWrite + Unpin + Send + 'static,
    backend: &B,
    budgets: impl Into<Budgets>,
) -> Result<(), ConnectionError> {
    let budgets = budgets.into();
    let (lobby, timeout) = (Lobby::new(backend, Rc::default()), budgets.limits.handshake_timeout);
    let handshake = Handshake::begin(&mut reader, &mut writer, Origin::Stream, timeout).await?;
    let ending = handshake.negotiate(&mut reader, &mut writer, &lobby, Security::Unavailable);
    let Ending::Transmit(volume, session) = ending.await? else { return Ok(()) };
    let task = poll_fn(|cx| Poll::Ready(cx.waker().clone())).await;
    let bell = Arc::new(Bell { has_rung: AtomicBool::new(false), task });
    let pipe = Pipe { stream: tokio::io::join(reader, writer), bell: bell.clone().into() };
    let client = Client::new(Transport::Pipe(Box::new(pipe)), None, session, "stream".into(), None);
    let mut rig = Rig::new(backend, budgets);
    let key = rig.add(volume, client);
    poll_fn(|cx| {
        if bell.has_rung.swap(false, Ordering::Relaxed) {
            rig.table.assume_ready(key);
        }
        rig.poll(cx);
        rig.calls.last_ending.take().map_or(Poll::Pending, Poll::Ready)
    })
    .await
}

/// The handle through which the backend answers one request. Dropping it answers with `EIO`.
pub struct Reply {
    ticket: Option<Ticket>,
    orders: Rc<Orders>,
}

impl Reply {
    pub fn waited(&self) -> Duration {
        self.ticket.as_ref().map_or(Duration::ZERO, |it| it.waiting_since().elapsed())
    }

    pub fn send(mut self, result: Result<Answer, Failure>) {
        self.finish(result);
    }

    fn finish(&mut self, result: Result<Answer, Failure>) {
        if let Some(ticket) = self.ticket.take() {
            self.orders.give(Order::Reply(ticket, result));
        }
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        self.finish(Err(Failure::Io("the server gave up on the request")));
    }
}

/// A handle with which to [check](Table::check) that a connection's client is still there.
#[derive(Clone)]
pub struct ClientProbe(Rc<Checks>);

struct Checks {
    key: Key,
    orders: Rc<Orders>,
    last_number: Cell<u64>,
    /// It is `None` once the connection has gone.
    waiting: RefCell<Option<HashMap<u64, oneshot::Sender<bool>>>>,
    since_reply: Cell<usize>,
}

impl ClientProbe {
    pub async fn is_present(&self) -> bool {
        self.check(Proof::Fresh).await
    }

    pub async fn is_still_there(&self) -> bool {
        self.check(Proof::Recent).await
    }

    pub fn checks_since_reply(&self) -> usize {
        self.0.since_reply.get()
    }

    async fn check(&self, proof: Proof) -> bool {
        struct Asked<'a>(&'a Checks, u64);
        impl Drop for Asked<'_> {
            fn drop(&mut self) {
                self.0.orders.give(Order::DropCheck(self.0.key, self.1));
            }
        }
        self.0.last_number.update(|last| last + 1);
        let (asked, (answer, answered)) =
            (Asked(&self.0, self.0.last_number.get()), oneshot::channel());
        match &mut *self.0.waiting.borrow_mut() {
            Some(waiting) => waiting.insert(asked.1, answer),
            None => return false,
        };
        self.0.orders.give(Order::Check(self.0.key, asked.1, proof));
        answered.await.unwrap_or(false)
    }
}

enum Order {
    Reply(Ticket, Result<Answer, Failure>),
    Check(Key, u64, Proof),
    DropCheck(Key, u64),
}

/// What other tasks want of the table.
#[derive(Default)]
struct Orders {
    given: RefCell<Vec<Order>>,
    task: Cell<Option<Waker>>,
}

impl Orders {
    fn give(&self, order: Order) {
        self.given.borrow_mut().push(order);
        self.wake();
    }

    fn wake(&self) {
        self.task.take().into_iter().for_each(Waker::wake);
    }
}

/// Keeps the clients that have finished their handshakes.
struct Lobby<R, B: Backend> {
    backend: R,
    clients: RefCell<Vec<(B::Volume, Client)>>,
    orders: Rc<Orders>,
}

impl<R: std::ops::Deref<Target = B>, B: Backend> Lobby<R, B> {
    fn new(backend: R, orders: Rc<Orders>) -> Self {
        Lobby { backend, clients: RefCell::default(), orders }
    }
}

impl<R: std::ops::Deref<Target = B>, B: Backend> Exports for Lobby<R, B> {
    type Volume = B::Volume;

    fn list(&self, host: Option<&str>) -> Vec<String> {
        self.backend.list(host)
    }

    async fn find(&self, name: &str, caller: Caller<'_>) -> Result<Export<B::Volume>, Refusal> {
        self.backend.find(name, caller).await
    }

    fn hand_over(&self, volume: B::Volume, client: Client) {
        self.clients.borrow_mut().push((volume, client));
        self.orders.wake();
    }
}

struct Rig<'a, B: Backend> {
    table: Table<Rc<Open<'a, B>>>,
    calls: Calls<'a, B>,
}

/// Takes the table's calls to the backend.
struct Calls<'a, B: Backend> {
    backend: &'a B,
    orders: Rc<Orders>,
    task: Waker,
    open: Vec<Rc<Open<'a, B>>>,
    last_ending: Option<Result<(), ConnectionError>>,
}

type Asking<'a, Permit> = Pin<Box<dyn Future<Output = Permit> + 'a>>;

struct Open<'a, B: Backend> {
    volume: Rc<B::Volume>,
    asking: RefCell<Option<Asking<'a, B::Permit>>>,
    permit: RefCell<Option<B::Permit>>,
    checks: Rc<Checks>,
}

impl<B: Backend> Open<'_, B> {
    /// Returns whether the permit has come just now.
    fn poll_permit(&self, task: &Waker) -> bool {
        let (mut asking, cx) = (self.asking.borrow_mut(), &mut Context::from_waker(task));
        let Some(Poll::Ready(permit)) = asking.as_mut().map(|it| it.as_mut().poll(cx)) else {
            return false;
        };
        (*asking, *self.permit.borrow_mut()) = (None, Some(permit));
        true
    }
}

impl<'a, B: Backend> Rig<'a, B> {
    fn new(backend: &'a B, budgets: Budgets) -> Self {
        let (orders, open, last_ending) = Default::default();
        let calls = Calls { backend, orders, task: Waker::noop().clone(), open, last_ending };
        Rig { table: Table::new(budgets), calls }
    }

    fn add(&mut self, volume: B::Volume, client: Client) -> Key {
        self.table.insert(client, |key| {
            let (last_number, since_reply, asking, permit) = Default::default();
            let (orders, waiting) = (self.calls.orders.clone(), Some(HashMap::new()).into());
            let checks = Rc::new(Checks { key, orders, last_number, waiting, since_reply });
            self.calls.backend.connected(&volume, ClientProbe(checks.clone()));
            let open = Rc::new(Open { volume: Rc::new(volume), asking, permit, checks });
            self.calls.open.push(open.clone());
            open
        })
    }

    fn poll(&mut self, cx: &mut Context<'_>) {
        let Rig { table, calls } = self;
        calls.task = cx.waker().clone();
        calls.orders.task.set(Some(cx.waker().clone()));
        for order in calls.orders.given.take() {
            match order {
                Order::Reply(ticket, result) => table.reply(ticket, result),
                Order::Check(key, check, proof) => table.check(key, check, proof),
                Order::DropCheck(key, check) => table.drop_check(key, check),
            }
        }
        for open in calls.open.iter().filter(|open| open.poll_permit(cx.waker())) {
            table.wake(open.checks.key);
        }
        table.poll(cx, calls);
        for checks in calls.open.iter().map(|open| &open.checks) {
            checks.since_reply.set(table.checks_since_reply(checks.key));
        }
    }
}

impl<'a, B: Backend> crate::Backend for Calls<'a, B> {
    type Volume = Rc<Open<'a, B>>;

    fn announce(&mut self, open: &Self::Volume, info: RequestInfo, _: usize) {
        let (backend, volume) = (self.backend, open.volume.clone());
        open.asking.replace(Some(Box::pin(async move { backend.permit(&volume, info).await })));
        open.poll_permit(&self.task);
    }

    fn is_admitted(&self, open: &Self::Volume) -> bool {
        open.permit.borrow().is_some()
    }

    fn withdraw(&mut self, open: &Self::Volume) {
        drop((open.asking.take(), open.permit.take()));
    }

    fn is_overdue(&self, open: &Self::Volume, info: RequestInfo) -> bool {
        self.backend.is_overdue(&open.volume, info)
    }

    fn submit(&mut self, open: &Self::Volume, command: Command, ticket: Ticket) {
        let reply = Reply { ticket: Some(ticket), orders: self.orders.clone() };
        let permit = open.permit.take().expect("only an admitted request is submitted");
        self.backend.submit(&open.volume, command, reply, permit);
    }

    fn seen(&mut self, open: &Self::Volume, check: u64, is_there: bool, _: usize) {
        let mut waiting = open.checks.waiting.borrow_mut();
        let answer = waiting.as_mut().and_then(|waiting| waiting.remove(&check));
        _ = answer.expect("a check is answered once").send(is_there);
    }

    fn gone(&mut self, open: Self::Volume, is_answered: bool, ending: Result<(), ConnectionError>) {
        if is_answered {
            self.backend.closed(&open.volume);
        }
        self.backend.ended(&ending);
        open.checks.waiting.take();
        self.open.retain(|other| !Rc::ptr_eq(other, &open));
        self.last_ending = Some(ending);
    }
}

/// Notes that a stream may be ready, as epoll does for a socket.
struct Bell {
    has_rung: AtomicBool,
    task: Waker,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.has_rung.store(true, Ordering::Relaxed);
        self.task.wake_by_ref();
    }
}

struct Pipe<S> {
    stream: S,
    bell: Waker,
}

fn at_once<T>(poll: Poll<io::Result<T>>) -> io::Result<T> {
    if let Poll::Ready(result) = poll { result } else { Err(ErrorKind::WouldBlock.into()) }
}

impl<S: AsyncRead + Unpin> Read for Pipe<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (mut buffer, cx) = (ReadBuf::new(buffer), &mut Context::from_waker(&self.bell));
        at_once(Pin::new(&mut self.stream).poll_read(cx, &mut buffer))?;
        Ok(buffer.filled().len())
    }
}

impl<S: AsyncWrite + Unpin> Write for Pipe<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        at_once(Pin::new(&mut self.stream).poll_write(&mut Context::from_waker(&self.bell), bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
