//! Clients that leave while the server is not reading from them. Only real sockets show this.

mod unread;
mod waits;

use std::cell::{Cell, RefCell};
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use tokio::task::{LocalSet, spawn_local};
use twinsite_nbd::rig::{Backend, ClientProbe, Reply, serve};
use twinsite_nbd::wire::command::*;
use twinsite_nbd::wire::{chunk, magic};
use twinsite_nbd::{
    Answer, Caller, Chunk, Command, ConnectionError, Export, Limits, Listener, Refusal, RequestInfo,
};

use crate::client::{SIZE, header, settle};

const OLD: u8 = 1;
const NEW: u8 = 2;

#[derive(Default)]
struct Recorder {
    /// The first byte of each write, in the order they were submitted.
    writes: RefCell<Vec<u8>>,
    held: RefCell<Vec<Reply>>,
    /// Each open connection has a clone.
    handle: Rc<()>,
    was_closed: Cell<bool>,
    /// Whether the last connection to end has counted as closed by its client.
    has_left: Cell<Option<bool>>,
    has_given_permit: Cell<bool>,
    holds_reads: Cell<bool>,
    fences_late_writes: Cell<bool>,
    has_deadline: Cell<bool>,
    /// No request is admitted until it has found its client.
    admission_probe: RefCell<Option<ClientProbe>>,
    /// For the newest connection.
    probe: Cell<Option<ClientProbe>>,
}

impl Backend for Recorder {
    type Volume = Rc<()>;
    type Permit = ();

    fn list(&self, _: Option<&str>) -> Vec<String> {
        Vec::new()
    }

    async fn find(&self, _: &str, _: Caller<'_>) -> Result<Export<Rc<()>>, Refusal> {
        let fences_late_writes = self.fences_late_writes.get();
        Ok(Export { fences_late_writes, ..Export::new(SIZE, self.handle.clone()) })
    }

    fn connected(&self, _: &Rc<()>, probe: ClientProbe) {
        self.probe.set(Some(probe));
    }

    fn closed(&self, _: &Rc<()>) {
        self.was_closed.set(true);
    }

    fn ended(&self, ending: &Result<(), ConnectionError>) {
        self.has_left.set(Some(matches!(ending, Ok(()) | Err(ConnectionError::Gone))));
    }

    fn is_overdue(&self, _: &Rc<()>, _: RequestInfo) -> bool {
        self.has_deadline.get()
    }

    async fn permit(&self, _: &Rc<()>, _: RequestInfo) {
        let probe = self.admission_probe.borrow().clone();
        if let Some(probe) = probe
            && !probe.is_present().await
        {
            return std::future::pending().await;
        }
        self.has_given_permit.set(true);
    }

    fn submit(&self, _: &Rc<()>, command: Command, reply: Reply, (): ()) {
        let data = match command {
            Command::Write { data, .. } => data,
            Command::Read { .. } if self.holds_reads.get() => {
                return self.held.borrow_mut().push(reply);
            }
            Command::Read { len, .. } => {
                return reply.send(Ok(Answer::Read(vec![Chunk::Zero(len)])));
            }
            _ => panic!("{command:?}"),
        };
        self.writes.borrow_mut().push(data[0]);
        self.held.borrow_mut().push(reply);
    }
}

impl Recorder {
    fn has_no_connection(&self) -> bool {
        Rc::strong_count(&self.handle) == 1
    }

    async fn next_probe(&self) -> ClientProbe {
        loop {
            match self.probe.take() {
                Some(probe) => return probe,
                None => settle().await,
            }
        }
    }

    async fn until(&self, holds: impl Fn(&[u8]) -> bool) {
        while !holds(&self.writes.borrow()) {
            settle().await;
        }
    }

    async fn answer_until(&self, holds: impl Fn(&[u8]) -> bool) {
        loop {
            self.held.take().into_iter().for_each(|reply| reply.send(Ok(Answer::Written)));
            if holds(&self.writes.borrow()) {
                return;
            }
            tokio::task::yield_now().await;
        }
    }
}

/// The server takes one request at a time from each connection.
fn run_server(listen: impl AsyncFnOnce() -> Listener, test: impl AsyncFnOnce(&Recorder)) {
    run_within(Limits { requests: 1, ..Limits::default() }, listen, test);
}

fn run_within(
    limits: Limits,
    listen: impl AsyncFnOnce() -> Listener,
    test: impl AsyncFnOnce(&Recorder),
) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    LocalSet::new().block_on(&runtime, async {
        let recorder = Rc::new(Recorder::default());
        spawn_local(serve(listen().await, None, recorder.clone(), limits));
        let test = tokio::time::timeout(Duration::from_secs(30), test(&recorder));
        test.await.expect("the test hung");
    });
}

fn with_server(test: impl AsyncFnOnce(&Recorder, SocketAddr)) {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let address = listener.local_addr().unwrap();
    run_server(
        async || TcpListener::from_std(listener).unwrap().into(),
        async |recorder| test(recorder, address).await,
    );
}

fn with_local_client(test: impl AsyncFnOnce(&Recorder, UnixStream)) {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("nbd");
    run_server(
        async || Listener::Unix(UnixListener::bind(&path).unwrap()),
        async |recorder| {
            test(recorder, greet(UnixStream::connect(&path).await.unwrap()).await).await
        },
    );
}

async fn connect(address: SocketAddr) -> TcpStream {
    let stream = TcpStream::connect(address).await.unwrap();
    stream.set_nodelay(true).unwrap();
    greet(stream).await
}

async fn greet<S: AsyncRead + AsyncWrite + Unpin>(mut stream: S) -> S {
    stream.read_exact(&mut [0; 18]).await.unwrap();
    stream.write_all(b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x01v").await.unwrap();
    stream.read_exact(&mut [0; 10]).await.unwrap();
    stream
}

fn request(command: u16, fill: u8) -> Vec<u8> {
    let header = header(command, 0, if command == WRITE { 4096 } else { 0 });
    let mut bytes = Vec::new();
    header.encode(&mut bytes);
    bytes.resize(bytes.len() + header.payload(), fill);
    bytes
}

/// Fills the buffers at both ends, so that a close is stuck behind the data.
async fn flood(stream: &TcpStream) {
    let writes = request(WRITE, OLD).repeat(16);
    let mut at = 0;
    stream.writable().await.unwrap();
    while let Ok(sent) = stream.try_write(&writes[at..]) {
        at = (at + sent) % writes.len();
    }
}

#[test]
fn a_reset_does_not_show_that_the_client_has_left() {
    for is_reset in [false, true] {
        with_server(async |recorder, address| {
            let client = connect(address).await;
            recorder.next_probe().await;
            if is_reset {
                client.set_zero_linger().unwrap();
            }
            drop(client);
            while recorder.has_left.get().is_none() {
                settle().await;
            }
            assert_eq!(recorder.has_left.get(), Some(!is_reset));
        });
    }
}

#[test]
fn a_client_that_dies_while_held_back_is_noticed_at_once() {
    with_server(async |recorder, address| {
        let mut old = connect(address).await;
        old.write_all(&request(WRITE, OLD).repeat(3)).await.unwrap();
        recorder.until(|writes| writes == [OLD]).await;
        drop(old);
        recorder.until(|_| recorder.has_no_connection()).await;
        assert_eq!(recorder.writes.take(), [OLD]);
    });
}

#[test]
fn writes_left_in_a_dead_socket_never_follow_those_of_the_next_connection() {
    with_server(async |recorder, address| {
        let old = connect(address).await;
        flood(&old).await;
        recorder.until(|writes| writes == [OLD]).await;
        drop(old);

        let mut new = connect(address).await;
        new.write_all(&request(WRITE, NEW).repeat(3)).await.unwrap();
        settle().await;
        recorder.answer_until(|writes| writes.iter().filter(|&&by| by == NEW).count() == 3).await;
        assert!(recorder.writes.borrow().is_sorted(), "{:?}", recorder.writes);
    });
}

/// Its socket is empty, as if it were idle, but it may be dead with its close lost.
#[test]
fn writes_that_were_read_ahead_hold_the_next_connection_up_too() {
    with_server(async |recorder, address| {
        let mut old = connect(address).await;
        old.write_all(&request(WRITE, OLD).repeat(4096)).await.unwrap();
        tokio::time::sleep(Duration::from_millis(300)).await;
        let mut new = connect(address).await;
        new.write_all(&request(WRITE, NEW)).await.unwrap();
        tokio::time::sleep(Duration::from_millis(100)).await;
        assert_eq!(*recorder.writes.borrow(), [OLD]);
        recorder.answer_until(|writes| writes.contains(&NEW)).await;
    });
}

/// Its machine answers no reply with a reset, as if the close and the reset were lost.
#[test]
fn the_whole_backlog_of_a_connection_that_seems_alive_precedes_the_next_connection() {
    with_server(async |recorder, address| {
        let mut old = connect(address).await;
        old.write_all(&request(WRITE, OLD).repeat(12)).await.unwrap();
        recorder.until(|writes| writes == [OLD]).await;
        let mut new = connect(address).await;
        new.write_all(&request(WRITE, NEW)).await.unwrap();
        // Each pause gives the new write time to overtake.
        while recorder.writes.borrow().len() < 13 {
            recorder.held.take().into_iter().for_each(|reply| reply.send(Ok(Answer::Written)));
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        assert!(recorder.writes.borrow().is_sorted(), "{:?}", recorder.writes);
    });
}

#[test]
fn a_connection_that_was_idle_when_the_next_one_opened_does_not_hold_it_up() {
    with_server(async |recorder, address| {
        let (mut old, mut new) = (connect(address).await, connect(address).await);
        old.write_all(&request(WRITE, OLD).repeat(12)).await.unwrap();
        recorder.until(|writes| writes == [OLD]).await;
        new.write_all(&request(WRITE, NEW)).await.unwrap();
        recorder.until(|writes| writes == [OLD, NEW]).await;
    });
}

/// Its requests are short, as reads are, and it sends another for each reply.
#[test]
fn requests_that_a_connection_sends_later_do_not_hold_the_next_one_up() {
    with_server(async |recorder, address| {
        let mut short = Vec::new();
        header(WRITE, 0, 512).encode(&mut short);
        short.extend([OLD; 512]);
        let mut old = connect(address).await;
        old.write_all(&short.repeat(4)).await.unwrap();
        recorder.until(|writes| writes == [OLD]).await;
        let mut new = connect(address).await;
        new.write_all(&request(WRITE, NEW)).await.unwrap();
        while !recorder.writes.borrow().contains(&NEW) {
            assert!(recorder.writes.borrow().len() < 200, "the new write is still waiting");
            for reply in recorder.held.take() {
                old.write_all(&short).await.unwrap();
                reply.send(Ok(Answer::Written));
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    });
}

#[test]
fn a_busy_client_does_not_keep_a_second_from_writing() {
    with_server(async |recorder, address| {
        let mut busy = connect(address).await;
        flood(&busy).await;
        spawn_local(async move { tokio::io::copy(&mut busy, &mut tokio::io::sink()).await });
        let mut second = connect(address).await;
        second.write_all(&request(WRITE, NEW)).await.unwrap();
        recorder.answer_until(|writes| writes.contains(&NEW)).await;
        let seen = recorder.writes.borrow().len();
        recorder.answer_until(|writes| writes.len() > seen).await;
    });
}

/// Sends writes and `NBD_CMD_DISC`, and waits until the server has taken the first write.
async fn say_last_words(
    recorder: &Recorder,
    stream: &mut (impl AsyncWrite + Unpin),
    writes: usize,
) {
    let last_words = [request(WRITE, OLD).repeat(writes), request(DISCONNECT, 0)].concat();
    stream.write_all(&last_words).await.unwrap();
    recorder.until(|writes| writes == [OLD]).await;
}

#[test]
fn a_close_abandons_the_writes_before_it_even_after_a_disconnect() {
    for writes in [1, 8] {
        with_server(async |recorder, address| {
            let mut old = connect(address).await;
            say_last_words(recorder, &mut old, writes).await;
            drop(old);
            recorder.until(|_| recorder.has_no_connection()).await;
            assert_eq!(recorder.writes.take(), [OLD]);
        });
        with_local_client(async |recorder, mut old| {
            say_last_words(recorder, &mut old, writes).await;
            drop(old);
            recorder.until(|_| recorder.has_no_connection()).await;
            assert_eq!(recorder.writes.take(), [OLD]);
        });
    }
}

/// The client does as libnbd's `nbd_shutdown` does.
async fn disconnect_and_wait(recorder: &Recorder, mut stream: impl AsyncRead + AsyncWrite + Unpin) {
    say_last_words(recorder, &mut stream, 8).await;
    stream.shutdown().await.unwrap();
    settle().await;
    assert!(!recorder.has_no_connection());
    recorder.answer_until(|writes| writes.len() == 8).await;
    let mut replies = Vec::new();
    stream.read_to_end(&mut replies).await.unwrap();
    assert_eq!(replies, [&magic::SIMPLE_REPLY.to_be_bytes()[..], &[0; 12]].concat().repeat(8));
}

#[test]
fn a_client_that_waits_after_a_disconnect_has_its_requests_carried_out() {
    with_server(async |recorder, address| {
        disconnect_and_wait(recorder, connect(address).await).await;
    });
    with_local_client(async |recorder, stream| disconnect_and_wait(recorder, stream).await);
}

#[test]
fn a_client_that_takes_no_replies_cannot_make_the_server_keep_its_requests() {
    with_local_client(async |recorder, mut stream| {
        rustix::net::shutdown(&stream, rustix::net::Shutdown::Read).unwrap();
        stream.write_all(&request(WRITE, OLD)).await.unwrap();
        recorder.answer_until(|writes| writes == [OLD]).await;
        let mebibyte = request(WRITE, OLD).repeat(256);
        for _ in 0..32 {
            if stream.write_all(&mebibyte).await.is_err() {
                return;
            }
        }
        panic!("the server has read 32 MiB that it cannot answer");
    });
}

/// The gateway's holds on a volume's stamp are sized for five checks.
#[test]
fn a_client_that_is_there_passes_five_checks_before_its_next_reply() {
    with_server(async |recorder, address| {
        let mut client = connect(address).await;
        client.write_all(&request(WRITE, OLD)).await.unwrap();
        recorder.until(|writes| writes == [OLD]).await;
        let probe = recorder.probe.take().unwrap();
        for _ in 0..5 {
            assert!(probe.is_present().await, "a client that is there has failed a check");
        }
    });
}

/// A write that has waited for its first turn needs one check more. The sixth byte says that the next
/// chunk ends its reply, so a read that follows it cannot be sent in pieces.
#[test]
fn a_client_with_structured_replies_passes_six_checks_and_then_gets_one_chunk() {
    for (checks, kind, flags) in [(6, chunk::DATA, chunk::DONE), (5, chunk::HOLE, 0)] {
        with_server(async |recorder, address| {
            let mut client = TcpStream::connect(address).await.unwrap();
            client.read_exact(&mut [0; 18]).await.unwrap();
            client.write_all(b"\0\0\0\x03IHAVEOPT\0\0\0\x08\0\0\0\0").await.unwrap();
            client.write_all(b"IHAVEOPT\0\0\0\x01\0\0\0\x01v").await.unwrap();
            client.read_exact(&mut [0; 20 + 10]).await.unwrap();
            let (probe, mut read) = (recorder.next_probe().await, Vec::new());
            recorder.holds_reads.set(true);
            header(READ, 0, 1024).encode(&mut read);
            client.write_all(&read).await.unwrap();
            recorder.until(|_| !recorder.held.borrow().is_empty()).await;
            while probe.checks_since_reply() < checks {
                assert!(probe.is_present().await, "a client that is there has failed a check");
            }
            let chunks = vec![Chunk::Zero(512), Chunk::Data(vec![OLD; 512].into())];
            recorder.held.take().remove(0).send(Ok(Answer::Read(chunks)));
            assert_eq!(client.read_u32().await.unwrap(), magic::STRUCTURED_REPLY);
            assert_eq!(client.read_u16().await.unwrap(), flags);
            assert_eq!(client.read_u16().await.unwrap(), kind);
            let _cookie = client.read_u64().await.unwrap();
            let mut payload = vec![0; client.read_u32().await.unwrap() as usize];
            client.read_exact(&mut payload).await.unwrap();
            assert!(kind == chunk::HOLE || payload[8..] == [[0; 512], [OLD; 512]].concat());
        });
    }
}

/// See `journal/bugs/new-many-new-writers.md`. A write that outlasts the longest hold needs more.
#[test]
#[should_panic(expected = "a client that is there has failed a check")]
fn known_issue_a_client_that_is_there_passes_any_number_of_checks() {
    with_server(async |recorder, address| {
        let mut client = connect(address).await;
        client.write_all(&request(WRITE, OLD)).await.unwrap();
        recorder.until(|writes| writes == [OLD]).await;
        let probe = recorder.probe.take().unwrap();
        for _ in 0..16 {
            assert!(probe.is_present().await, "a client that is there has failed a check");
        }
    });
}

#[test]
fn a_client_that_takes_no_replies_passes_a_check_until_it_closes() {
    with_server(async |recorder, address| {
        let (mut client, mut read) = (connect(address).await, Vec::new());
        header(READ, 0, 16 << 20).encode(&mut read);
        client.write_all(&read).await.unwrap();
        client.peek(&mut [0]).await.unwrap();
        let probe = recorder.probe.take().unwrap();
        for _ in 0..2 {
            assert!(probe.is_present().await, "a client that is there has failed a check");
        }
        drop(client);
        assert!(!probe.is_present().await);
    });
}

/// For all that the server knows, the network has held up the write, or the end of it, and a close
/// is on its way.
#[test]
fn a_write_that_follows_a_silence_waits_until_its_client_has_been_seen() {
    for split in [0, 1000] {
        with_server(async |recorder, address| {
            let (mut client, write) = (connect(address).await, request(WRITE, OLD));
            client.write_all(&write[..split]).await.unwrap();
            recorder.until(|_| split == 0 || recorder.has_given_permit.get()).await;
            tokio::time::sleep(Duration::from_millis(150)).await;
            drop_all_that_arrives(&client, true);
            client.write_all(&write[split..]).await.unwrap();
            tokio::time::sleep(Duration::from_millis(150)).await;
            assert!(recorder.writes.borrow().is_empty(), "it was taken from a silent machine");
            drop_all_that_arrives(&client, false);
            recorder.answer_until(|writes| writes == [OLD]).await;
            let mut reply = [0; 16];
            client.read_exact(&mut reply).await.unwrap();
            assert_eq!(reply[..], [&magic::SIMPLE_REPLY.to_be_bytes()[..], &[0; 12]].concat());
        });
    }
}

#[test]
fn a_client_whose_late_writes_the_backend_fences_is_not_checked() {
    with_server(async |recorder, address| {
        recorder.fences_late_writes.set(true);
        let mut client = connect(address).await;
        tokio::time::sleep(Duration::from_millis(150)).await;
        client.write_all(&request(WRITE, OLD)).await.unwrap();
        recorder.until(|writes| writes == [OLD]).await;
        assert_eq!(recorder.next_probe().await.checks_since_reply(), 0);
    });
}

#[test]
fn a_client_must_answer_its_last_routine_check_too() {
    with_server(async |recorder, address| {
        let (mut client, write) = (connect(address).await, request(WRITE, OLD));
        client.write_all(&write[..1000]).await.unwrap();
        recorder.until(|_| recorder.has_given_permit.get()).await;
        let probe = recorder.probe.take().unwrap();
        while probe.checks_since_reply() < 2 {
            assert!(probe.is_present().await);
        }
        tokio::time::sleep(Duration::from_millis(150)).await;
        drop_all_that_arrives(&client, true);
        client.write_all(&write[1000..]).await.unwrap();
        tokio::time::sleep(Duration::from_millis(300)).await;
        assert!(recorder.writes.borrow().is_empty(), "it was taken from a silent machine");
        drop_all_that_arrives(&client, false);
        recorder.until(|writes| writes == [OLD]).await;
    });
}

#[test]
fn earlier_checks_do_not_vouch_for_a_client_however_many_there_were() {
    for checks in [3, 7] {
        with_server(async |recorder, address| {
            let mut client = connect(address).await;
            client.write_all(&request(WRITE, OLD)).await.unwrap();
            recorder.until(|writes| writes == [OLD]).await;
            let probe = recorder.probe.take().unwrap();
            while probe.checks_since_reply() < checks {
                assert!(probe.is_present().await);
            }
            tokio::time::sleep(Duration::from_millis(150)).await;
            drop_all_that_arrives(&client, true);
            client.write_all(&request(WRITE, NEW)).await.unwrap();
            let check = tokio::time::timeout(Duration::from_millis(150), probe.is_still_there());
            assert_ne!(check.await, Ok(true), "a silent machine has passed");
            recorder.held.take().into_iter().for_each(|reply| reply.send(Ok(Answer::Written)));
            tokio::time::sleep(Duration::from_millis(300)).await;
            assert_eq!(*recorder.writes.borrow(), [OLD], "it was taken from a silent machine");
            drop_all_that_arrives(&client, false);
            recorder.until(|writes| writes == [OLD, NEW]).await;
        });
    }
}

#[test]
fn nor_does_a_window_that_was_closed_when_its_machine_was_last_heard() {
    with_server(async |recorder, address| {
        let (mut client, mut read) = (connect(address).await, Vec::new());
        header(READ, 0, 16 << 20).encode(&mut read);
        client.write_all(&read).await.unwrap();
        client.peek(&mut [0]).await.unwrap();
        let probe = recorder.probe.take().unwrap();
        // The second check ends with the answer to a probe of the closed window.
        assert!(probe.is_present().await && probe.is_present().await);
        drop_all_that_arrives(&client, true);
        tokio::time::sleep(Duration::from_millis(150)).await;
        let check = tokio::time::timeout(Duration::from_millis(150), probe.is_still_there());
        assert_ne!(check.await, Ok(true), "a silent machine has passed");
        drop_all_that_arrives(&client, false);
        assert!(probe.is_still_there().await);
    });
}

/// The runtime has one thread, so no check can begin between a heal and the next cut.
#[test]
fn a_client_whose_answers_are_held_up_by_two_cuts_in_a_row_is_checked_a_third_time() {
    with_server(async |recorder, address| {
        let mut client = connect(address).await;
        let probe = recorder.next_probe().await;
        tokio::time::sleep(Duration::from_millis(150)).await;
        drop_all_that_arrives(&client, true);
        client.write_all(&request(WRITE, OLD)).await.unwrap();
        for checks in 1..=2 {
            recorder.until(|_| probe.checks_since_reply() == checks).await;
            tokio::time::sleep(Duration::from_millis(300)).await;
            drop_all_that_arrives(&client, false);
            while rustix::io::ioctl_fionread(&client).unwrap() < checks as u64 {
                std::thread::sleep(Duration::from_millis(1));
            }
            drop_all_that_arrives(&client, true);
        }
        recorder.until(|writes| !writes.is_empty() || probe.checks_since_reply() == 3).await;
        assert!(recorder.writes.borrow().is_empty(), "it was taken from a silent machine");
        drop_all_that_arrives(&client, false);
        recorder.until(|writes| writes == [OLD]).await;
    });
}

/// For all that the server knows, the client's machine answered at once, a cut held the answer up,
/// and the client has closed since.
#[test]
fn a_client_whose_answer_to_a_check_is_late_is_checked_again() {
    with_server(async |recorder, address| {
        let mut client = connect(address).await;
        let probe = recorder.next_probe().await;
        tokio::time::sleep(Duration::from_millis(150)).await;
        drop_all_that_arrives(&client, true);
        client.write_all(&request(WRITE, OLD)).await.unwrap();
        recorder.until(|_| probe.checks_since_reply() == 1).await;
        tokio::time::sleep(Duration::from_millis(150)).await;
        drop_all_that_arrives(&client, false);
        let mut before_second = std::time::Instant::now();
        while probe.checks_since_reply() < 2 && recorder.writes.borrow().is_empty() {
            before_second = std::time::Instant::now();
            settle().await;
        }
        recorder.until(|writes| writes == [OLD]).await;
        // On a busy machine the second answer may be late too, by at least 0.1 s for each more check.
        let most = 2 + before_second.elapsed().as_millis() as usize / 100;
        assert!((2..=most).contains(&probe.checks_since_reply()));
    });
}

#[test]
fn a_silent_client_with_a_write_waiting_gives_way_to_a_newer_connection() {
    with_server(async |recorder, address| {
        let mut old = connect(address).await;
        tokio::time::sleep(Duration::from_millis(150)).await;
        drop_all_that_arrives(&old, true);
        old.write_all(&request(WRITE, OLD)).await.unwrap();
        let mut new = connect(address).await;
        new.write_all(&request(WRITE, NEW)).await.unwrap();
        recorder.until(|writes| !writes.is_empty()).await;
        assert_eq!(recorder.writes.take(), [NEW]);
    });
}

/// See `journal/bugs/L7-closed-connection.md`. The client has just been seen, so it gets no check.
#[test]
#[should_panic(expected = "it was taken from a silent machine")]
fn known_issue_a_write_that_a_very_short_cut_has_held_up_is_taken() {
    // An attempt that takes 0.1 s, as it may on a busy machine, shows nothing.
    for _ in 0..100 {
        with_server(async |recorder, address| {
            let mut client = connect(address).await;
            drop_all_that_arrives(&client, true);
            client.write_all(&request(WRITE, OLD)).await.unwrap();
            tokio::time::sleep(Duration::from_millis(50)).await;
            assert!(recorder.writes.borrow().is_empty(), "it was taken from a silent machine");
        });
    }
}

/// Cuts or heals the path to the client, with a socket filter whose one instruction is "return 0".
fn drop_all_that_arrives(client: &TcpStream, is_cut: bool) {
    let socket = socket2::SockRef::from(client);
    match is_cut {
        true => socket.attach_filter(&[socket2::SockFilter::new(0x06, 0, 0, 0)]).unwrap(),
        false => socket.detach_filter().unwrap(),
    }
}

/// The close arrives, and the reset that the reply would cause does not.
#[test]
fn a_connection_is_lost_if_its_client_closes_before_a_reply_has_reached_it() {
    for (is_cut, says_goodbye) in [(true, false), (true, true), (false, false), (false, true)] {
        with_server(async |recorder, address| {
            let mut client = connect(address).await;
            client.write_all(&request(WRITE, OLD)).await.unwrap();
            recorder.until(|writes| writes == [OLD]).await;
            if is_cut {
                drop_all_that_arrives(&client, true);
            }
            recorder.answer_until(|_| true).await;
            settle().await;
            if !is_cut {
                client.read_exact(&mut [0; 16]).await.unwrap();
            }
            if says_goodbye {
                client.write_all(&request(DISCONNECT, 0)).await.unwrap();
            }
            client.shutdown().await.unwrap();
            recorder.until(|_| recorder.has_no_connection()).await;
            assert_eq!(recorder.was_closed.get(), says_goodbye && !is_cut);
        });
    }
}

#[test]
fn so_is_one_whose_local_client_shuts_it_down_with_a_reply_unread() {
    for is_unread in [true, false] {
        with_local_client(async |recorder, mut client| {
            client.write_all(&request(WRITE, OLD)).await.unwrap();
            recorder.answer_until(|writes| writes == [OLD]).await;
            settle().await;
            if !is_unread {
                client.read_exact(&mut [0; 16]).await.unwrap();
            }
            client.shutdown().await.unwrap();
            recorder.until(|_| recorder.has_no_connection()).await;
            assert_eq!(recorder.was_closed.get(), !is_unread);
        });
    }
}

/// The newer connection's first write may wait for all these writes to fail.
#[test]
fn one_unanswered_check_fails_all_the_writes_that_waited_for_it() {
    with_server(async |recorder, address| {
        let mut old = connect(address).await;
        let probe = recorder.next_probe().await;
        old.write_all(&request(WRITE, OLD)).await.unwrap();
        recorder.until(|writes| writes == [OLD]).await;
        drop_all_that_arrives(&old, true);
        tokio::time::sleep(Duration::from_millis(200)).await;
        let _new = connect(address).await;
        // In turn, they would take longer than the test may.
        let checks = [(); 20].map(|()| probe.clone());
        for check in checks.map(|probe| spawn_local(async move { probe.is_still_there().await })) {
            assert!(!check.await.unwrap());
        }
    });
}
