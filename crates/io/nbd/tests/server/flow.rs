//! Requests in flight: their order, their bounds, and what becomes of them at the end.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::io::AsyncWriteExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use twinsite_nbd::rig::{Backend, Reply};
use twinsite_nbd::wire::command::*;
use twinsite_nbd::wire::{RequestHeader, command_flag, errno};
use twinsite_nbd::{
    Answer, Caller, Chunk, Command, ConnectionError, Export, Failure, Limits, Refusal, RequestInfo,
    Run,
};

use crate::client::*;

/// Leaves the answering to the test.
#[derive(Default)]
struct Holder {
    held: RefCell<Vec<Reply>>,
    payloads: RefCell<Vec<Bytes>>,
    /// None if there is always room.
    room: Option<Arc<Semaphore>>,
    /// Each open connection has a clone.
    handle: Rc<()>,
}

impl Backend for Holder {
    type Volume = Rc<()>;
    type Permit = Option<OwnedSemaphorePermit>;

    fn list(&self, _: Option<&str>) -> Vec<String> {
        Vec::new()
    }

    async fn find(&self, _: &str, _: Caller<'_>) -> Result<Export<Rc<()>>, Refusal> {
        Ok(Export::new(SIZE, self.handle.clone()))
    }

    async fn permit(&self, _: &Rc<()>, _: RequestInfo) -> Self::Permit {
        self.room.clone()?.acquire_owned().await.ok()
    }

    fn submit(&self, _: &Rc<()>, command: Command, reply: Reply, permit: Self::Permit) {
        permit.into_iter().for_each(OwnedSemaphorePermit::forget);
        if let Command::Write { data, .. } = command {
            self.payloads.borrow_mut().push(data);
        }
        self.held.borrow_mut().push(reply);
    }
}

impl Holder {
    async fn count(&self) -> usize {
        settle().await;
        self.held.borrow().len()
    }

    fn latest(&self) -> Reply {
        self.held.borrow_mut().pop().unwrap()
    }
}

/// A client that has sent `count` requests of 4 KiB, whose cookies are their offsets.
async fn busy(limits: Limits, command: u16, count: u64) -> (Rc<Holder>, Client) {
    let holder = Rc::new(Holder::default());
    let window = if command == WRITE { 1 << 20 } else { 1024 };
    let mut client = Client::raw(holder.clone(), limits, window).open(false).await;
    for index in 0..count {
        client.send(header(command, index * 4096, 4096), 1).await;
    }
    settle().await;
    (holder, client)
}

#[test]
fn replies_come_in_the_order_they_are_given() {
    run(async {
        let (holder, mut client) = busy(Limits::default(), WRITE, 3).await;
        holder.latest().send(Ok(Answer::Written));
        holder.latest().send(Err(Failure::Io("fenced")));
        drop(holder.latest());
        for expected in [(8192, 0), (4096, errno::EIO), (0, errno::EIO)] {
            let response = client.receive(header(WRITE, 0, 0)).await;
            assert_eq!((response.cookie, response.error), expected);
        }
    });
}

#[test]
fn each_limit_holds_requests_back_until_there_is_room() {
    let few = Limits { requests: 3, ..Limits::default() };
    let small = Limits { bytes: 8192, ..Limits::default() };
    let tiny = Limits { bytes: 512, ..Limits::default() };
    for (limits, admitted) in [(few, 3), (small, 2), (tiny, 1)] {
        run(async {
            let (holder, _client) = busy(limits, WRITE, 10).await;
            assert_eq!(holder.count().await, admitted);
            holder.latest().send(Ok(Answer::Written));
            assert_eq!(holder.count().await, admitted);
        });
    }
}

#[test]
fn a_client_that_does_not_read_is_not_served() {
    run(async {
        let (holder, mut client) = busy(Limits { requests: 1, ..Limits::default() }, READ, 5).await;
        holder.latest().send(Ok(Answer::Read(vec![Chunk::Zero(4096)])));
        assert_eq!(holder.count().await, 0);
        client.receive(header(READ, 0, 4096)).await;
        assert_eq!(holder.count().await, 1);
    });
}

#[test]
fn a_disconnect_finishes_what_is_in_flight() {
    run(async {
        let (holder, mut client) = busy(Limits::default(), WRITE, 1).await;
        client.send(header(DISCONNECT, 0, 0), 0).await;
        client.stream.shutdown().await.unwrap();
        settle().await;
        assert_eq!(Rc::strong_count(&holder.handle), 2);
        holder.latest().send(Ok(Answer::Written));
        assert_eq!(client.receive(header(WRITE, 0, 0)).await.error, 0);
        client.ending().await.unwrap();
    });
}

#[test]
fn the_backend_hears_of_a_client_that_vanishes() {
    run(async {
        let (holder, mut client) = busy(Limits::default(), WRITE, 1).await;
        let mut half = Vec::new();
        header(WRITE, 0, 4096).encode(&mut half);
        client.put(&[half, vec![1; 2048]].concat()).await;
        drop(client);

        assert_eq!(holder.count().await, 1, "half a write must not be submitted");
        let reply = holder.latest();
        assert_eq!(Rc::strong_count(&holder.handle), 1);
        reply.send(Ok(Answer::Written));
    });
}

#[test]
fn a_client_that_stalls_in_a_payload_lets_another_have_its_room() {
    run(async {
        let room = Arc::new(Semaphore::new(1));
        let holder = Rc::new(Holder { room: Some(room.clone()), ..Holder::default() });
        let mut stalled = Client::new(holder.clone()).open(false).await;
        let mut half = Vec::new();
        header(WRITE, 0, 4096).encode(&mut half);
        stalled.put(&[half, vec![1; 2048]].concat()).await;
        let mut other = Client::new(holder.clone()).open(false).await;
        other.send(header(WRITE, 0, 512), 2).await;
        assert_eq!(holder.count().await, 0);

        tokio::time::sleep(Duration::from_secs(3)).await;
        stalled.put(&[1; 2048]).await;
        assert_eq!(holder.count().await, 1);
        room.add_permits(1);
        assert_eq!(holder.count().await, 2);
        assert_eq!(holder.payloads.take(), [vec![2; 512], vec![1; 4096]]);
    });
}

#[test]
fn replies_that_are_not_taken_do_not_pile_up() {
    run(async {
        let (holder, mut client) = busy(Limits::default(), READ, 0).await;
        let read = header(READ, 0, 8 << 20);
        client.send(read, 0).await;
        settle().await;
        holder.latest().send(Ok(Answer::Read(vec![Chunk::Zero(8 << 20)])));
        client.send(read, 0).await;
        assert_eq!(holder.count().await, 0);
        client.receive(read).await;
        assert_eq!(holder.count().await, 1);
    });
}

const STATUS: RequestHeader =
    RequestHeader { flags: 0, command: BLOCK_STATUS, cookie: 0, offset: 0, len: 1 << 30 };

fn fragmented() -> Answer {
    Answer::Map((0..4096).map(|n| Run { len: 4096, hole: n % 2 == 0, written: 0 }).collect())
}

/// Sends `request` 1,000 times and reads no reply. Returns how many the server has taken.
async fn leave_status_unread(limits: Limits, request: RequestHeader) -> (usize, Client) {
    let holder = Rc::new(Holder::default());
    let mut client = Client::raw(holder.clone(), limits, 32 << 10).open(true).await;
    let mut taken = 0;
    for _ in 0..1000 {
        client.send(request, 0).await;
        if holder.count().await == 1 {
            holder.latest().send(Ok(fragmented()));
            taken += 1;
        }
    }
    (taken, client)
}

#[test]
fn block_status_replies_that_are_not_taken_do_not_pile_up() {
    run(async {
        let (taken, mut client) = leave_status_unread(Limits::default(), STATUS).await;
        let bytes = taken * 8 * client.receive(STATUS).await.runs.len();
        assert!(bytes < 5 << 20, "the server holds {bytes} bytes of replies");
    });
}

#[test]
fn block_status_replies_count_towards_the_slow_client_buffer_by_their_size() {
    for (flags, is_cut_off) in [(0, true), (command_flag::ONE_RUN, false)] {
        run(async {
            let limits = Limits { slow_client_bytes: 1 << 20, ..Limits::default() };
            let (taken, client) =
                leave_status_unread(limits, RequestHeader { flags, ..STATUS }).await;
            assert_eq!(taken < 100, is_cut_off, "{taken} requests were taken");
            tokio::time::sleep(Duration::from_secs(3600)).await;
            assert_eq!(client.server.is_finished(), is_cut_off);
        });
    }
}

/// Leaves a client stalled with 1 MiB, of a reply or of a payload, for an hour.
async fn stall(command: u16, slow_client_bytes: u64) -> Client {
    let (holder, mut client) =
        busy(Limits { slow_client_bytes, ..Limits::default() }, READ, 0).await;
    let mut request = Vec::new();
    header(command, 0, 1 << 20).encode(&mut request);
    client.put(&request).await;
    if holder.count().await == 1 {
        holder.latest().send(Ok(Answer::Read(vec![Chunk::Data(vec![1; 1 << 20].into())])));
    }
    tokio::time::sleep(Duration::from_secs(3600)).await;
    client
}

#[test]
fn a_client_that_stalls_is_cut_off_only_if_the_slow_client_buffer_is_full() {
    for command in [READ, WRITE] {
        run(async {
            assert!(!stall(command, 2 << 20).await.server.is_finished());
            let ending = stall(command, 1 << 20).await.ending().await;
            assert!(matches!(ending, Err(ConnectionError::SlowClient)), "{ending:?}");
        });
    }
}

#[test]
fn a_slow_client_that_fills_the_slow_client_buffer_waits_but_is_not_cut_off() {
    run(async {
        let (holder, mut client) =
            busy(Limits { slow_client_bytes: 1 << 20, ..Limits::default() }, READ, 0).await;
        let read = header(READ, 0, 1 << 20);
        client.send(read, 0).await;
        settle().await;
        holder.latest().send(Ok(Answer::Read(vec![Chunk::Data(vec![1; 1 << 20].into())])));
        client.send(read, 0).await;
        for _ in 0..16 {
            assert_eq!(holder.count().await, 0);
            tokio::time::sleep(Duration::from_secs(1)).await;
            client.take(64 << 10).await;
        }
        assert_eq!(holder.count().await, 1);
    });
}

#[test]
fn a_small_payload_keeps_no_buffer_alive() {
    run(async {
        let (holder, _client) = busy(Limits::default(), WRITE, 3).await;
        assert_eq!(holder.count().await, 3);
        assert!(holder.payloads.borrow().iter().all(Bytes::is_unique));
    });
}

/// Begins a write of 1 MiB, and sends `step` bytes of it ten times a second.
async fn trickle(mut client: Client, step: usize) -> Result<(), ConnectionError> {
    let mut bytes = Vec::new();
    header(WRITE, 0, 1 << 20).encode(&mut bytes);
    client.put(&bytes).await;
    for _ in 0..(1 << 20) / step {
        if client.stream.write_all(&vec![1; step]).await.is_err() {
            return client.ending().await;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}

#[test]
fn a_client_that_sends_a_payload_slowly_lets_another_have_its_room() {
    for step in [1, 16 << 10] {
        run(async {
            let holder =
                Rc::new(Holder { room: Some(Arc::new(Semaphore::new(1))), ..Holder::default() });
            tokio::task::spawn_local(trickle(Client::new(holder.clone()).open(false).await, step));
            settle().await;
            let mut other = Client::new(holder.clone()).open(false).await;
            other.send(header(WRITE, 0, 4096), 1).await;
            tokio::time::sleep(Duration::from_millis(1100)).await;
            assert_eq!(holder.count().await, 1);
        });
    }
}

#[test]
fn a_client_cannot_keep_the_slow_client_buffer_full_by_sending_a_little() {
    run(async {
        let limits = Limits { slow_client_bytes: 1 << 20, ..Limits::default() };
        let client = Client::raw(Rc::new(Holder::default()), limits, 64 << 10).open(false).await;
        assert!(matches!(trickle(client, 1024).await, Err(ConnectionError::SlowClient)));
    });
}

/// Queues a write behind those of 64 clients that each send `step` bytes ten times a second.
fn write_behind_slow_payloads(limits: Limits, step: usize) {
    run(async {
        let holder =
            Rc::new(Holder { room: Some(Arc::new(Semaphore::new(1))), ..Holder::default() });
        let budgets = twinsite_nbd::Budgets::from(limits);
        for _ in 0..64 {
            let client = Client::raw(holder.clone(), budgets.clone(), 64 << 10).open(false).await;
            tokio::task::spawn_local(trickle(client, step));
        }
        settle().await;
        let mut other = Client::new(holder.clone()).open(false).await;
        other.send(header(WRITE, 0, 4096), 1).await;
        tokio::time::sleep(Duration::from_secs(5)).await;
        assert!(holder.count().await == 1, "the write waits behind slow payloads");
    });
}

#[test]
fn the_delays_of_many_slow_payloads_do_not_add_up() {
    for step in [1, 16 << 10] {
        write_behind_slow_payloads(Limits::default(), step);
    }
}

#[test]
fn slow_payloads_do_not_add_up_while_nothing_can_be_read_ahead() {
    for step in [1, 16 << 10] {
        write_behind_slow_payloads(Limits { read_ahead_bytes: 0, ..Limits::default() }, step);
    }
}

#[test]
fn slow_payloads_that_never_pause_do_not_add_up() {
    run(async {
        let holder =
            Rc::new(Holder { room: Some(Arc::new(Semaphore::new(1))), ..Holder::default() });
        let budgets = twinsite_nbd::Budgets::from(Limits::default());
        let (mut slow, mut bytes) = (Vec::new(), Vec::new());
        header(WRITE, 0, 1 << 20).encode(&mut bytes);
        for _ in 0..4 {
            let mut client =
                Client::raw(holder.clone(), budgets.clone(), 1 << 20).open(false).await;
            client.put(&bytes).await;
            slow.push(client);
        }
        settle().await;
        let mut other = Client::new(holder.clone()).open(false).await;
        other.send(header(WRITE, 0, 4096), 1).await;
        // As on a busy lane, every turn finds a little more.
        for _ in 0..3000 {
            for client in &mut slow {
                client.stream.write_all(&[1; 100]).await.unwrap();
            }
            tokio::time::advance(Duration::from_millis(1)).await;
        }
        assert!(holder.held.borrow().len() == 1, "the write waits behind slow payloads");
    });
}

#[test]
fn a_client_whose_payload_flows_keeps_its_room_after_another_was_slow() {
    run(async {
        let room = Arc::new(Semaphore::new(1));
        let holder = Rc::new(Holder { room: Some(room.clone()), ..Holder::default() });
        let budgets =
            twinsite_nbd::Budgets::from(Limits { read_ahead_bytes: 0, ..Limits::default() });
        let connect = || Client::raw(holder.clone(), budgets.clone(), 1 << 20).open(false);
        tokio::task::spawn_local(trickle(connect().await, 1));
        settle().await;
        let (mut quick, mut bytes) = (connect().await, Vec::new());
        header(WRITE, 0, 8 << 20).encode(&mut bytes);
        quick.put(&bytes).await;
        for _ in 0..32 {
            tokio::time::sleep(Duration::from_millis(3)).await;
            assert_eq!(room.available_permits(), 0, "its payload is read without room");
            quick.put(&[1; 256 << 10]).await;
        }
        assert_eq!(holder.count().await, 1);
    });
}

#[test]
fn a_client_that_reads_slowly_but_steadily_gives_way_to_another() {
    use tokio::io::AsyncReadExt;
    run(async {
        let limits = Limits { slow_client_bytes: 1 << 20, ..Limits::default() };
        let (holder, budgets) = (Rc::new(Holder::default()), twinsite_nbd::Budgets::from(limits));
        let mut slow = Client::raw(holder.clone(), budgets.clone(), 1024).open(false).await;
        let mut other = Client::raw(holder.clone(), budgets, 1024).open(false).await;
        slow.send(header(READ, 0, 1 << 20), 0).await;
        settle().await;
        holder.latest().send(Ok(Answer::Read(vec![Chunk::Data(vec![1; 1 << 20].into())])));
        settle().await;
        other.send(header(READ, 0, 1 << 20), 0).await;
        assert_eq!(holder.count().await, 0);
        for _ in 0..8 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            _ = slow.stream.read_exact(&mut [0; 1024]).await;
        }
        assert_eq!(holder.count().await, 1, "a slow reader keeps another client's request waiting");
    });
}
