//! Clients that leave while the server is not reading from them. Only real sockets show this.

use std::cell::{Cell, RefCell};
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{LocalSet, spawn_local};
use twinsite_nbd::wire::command::*;
use twinsite_nbd::{
    Answer, Backend, Command, ConnectionId, Export, Limits, Reply, RequestInfo, serve,
};

use crate::client::{SIZE, header, settle};

const OLD: u8 = 1;
const NEW: u8 = 2;

#[derive(Default)]
struct Recorder {
    /// The first byte of each write, in the order they were submitted.
    writes: RefCell<Vec<u8>>,
    held: RefCell<Vec<Reply>>,
    abandoned: Cell<bool>,
}

impl Backend for Recorder {
    type Volume = ();
    type Permit = ();

    fn list(&self, _: Option<&str>) -> Vec<String> {
        Vec::new()
    }

    async fn find(&self, _: &str, _: Option<&str>) -> Option<Export<()>> {
        Some(Export { size: SIZE, volume: () })
    }

    async fn permit(&self, _: &(), _: RequestInfo) {}

    fn submit(&self, (): &(), command: Command, reply: Reply, (): ()) {
        if let Command::Read { len, .. } = command {
            spawn_local(async move {
                tokio::time::sleep(Duration::from_millis(5)).await;
                reply.send(Ok(Answer::Read(vec![twinsite_nbd::Chunk::Zero(len)])));
            });
            return;
        }
        let Command::Write { data, .. } = command else { panic!("{command:?}") };
        self.writes.borrow_mut().push(data[0]);
        self.held.borrow_mut().push(reply);
    }

    fn abandon(&self, _: ConnectionId) {
        self.abandoned.set(true);
    }
}

impl Recorder {
    async fn until(&self, holds: impl Fn(&[u8]) -> bool) {
        while !holds(&self.writes.borrow()) {
            settle().await;
        }
    }

    async fn answer_until(&self, holds: impl Fn(&[u8]) -> bool) {
        self.until(|writes| {
            self.held.take().into_iter().for_each(|reply| reply.send(Ok(Answer::Written)));
            holds(writes)
        })
        .await;
    }
}

/// The server takes one request at a time from each connection.
fn with_server(test: impl AsyncFnOnce(&Recorder, SocketAddr)) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    LocalSet::new().block_on(&runtime, async {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (recorder, address) = (Rc::new(Recorder::default()), listener.local_addr().unwrap());
        spawn_local(serve(
            listener.into(),
            None,
            recorder.clone(),
            Limits { requests: 1, ..Limits::default() },
        ));
        let test = tokio::time::timeout(Duration::from_secs(30), test(&recorder, address));
        test.await.expect("the test hung");
    });
}

async fn connect(address: SocketAddr) -> TcpStream {
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.set_nodelay(true).unwrap();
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
fn a_client_that_dies_while_held_back_is_noticed_at_once() {
    with_server(async |recorder, address| {
        let mut old = connect(address).await;
        old.write_all(&request(WRITE, OLD).repeat(3)).await.unwrap();
        recorder.until(|writes| writes == [OLD]).await;
        drop(old);
        recorder.until(|_| recorder.abandoned.get()).await;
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
fn writes_that_were_read_but_held_back_hold_the_next_connection_up_too() {
    with_server(async |recorder, address| {
        let mut old = connect(address).await;
        // The server's first read takes the first write, and all that has been sent of the second.
        old.write_all(&request(WRITE, OLD).repeat(2)[..6000]).await.unwrap();
        tokio::time::sleep(Duration::from_millis(300)).await;
        let mut new = connect(address).await;
        new.write_all(&request(WRITE, NEW)).await.unwrap();
        tokio::time::sleep(Duration::from_millis(100)).await;
        assert_eq!(*recorder.writes.borrow(), [OLD]);
        recorder.answer_until(|writes| writes.contains(&NEW)).await;
    });
}

/// The close is lost in a cut, so replies cause no RST and the old connection seems to be alive.
#[test]
fn nor_do_those_left_in_a_socket_whose_close_never_arrives() {
    with_server(async |recorder, address| {
        let mut old = connect(address).await;
        old.write_all(&request(WRITE, OLD).repeat(12)).await.unwrap();
        recorder.until(|writes| writes == [OLD]).await;

        let mut new = connect(address).await;
        new.write_all(&request(WRITE, NEW)).await.unwrap();
        for submitted in 2..=13 {
            // This is long enough for the server to stop expecting an RST.
            tokio::time::sleep(Duration::from_millis(20)).await;
            recorder.answer_until(|writes| writes.len() >= submitted).await;
        }
        assert!(recorder.writes.borrow().is_sorted(), "{:?}", recorder.writes);
    });
}

/// The host has vanished in the middle of a write, so its connection will never send or close.
#[test]
fn half_a_write_that_is_no_longer_held_back_does_not_hold_the_next_connection_up() {
    with_server(async |recorder, address| {
        let mut old = connect(address).await;
        old.write_all(&request(WRITE, OLD).repeat(2)[..6000]).await.unwrap();
        recorder.until(|writes| writes == [OLD]).await;
        recorder.answer_until(|_| true).await;
        old.read_exact(&mut [0; 16]).await.unwrap();

        let mut new = connect(address).await;
        new.write_all(&request(WRITE, NEW)).await.unwrap();
        recorder.answer_until(|writes| writes == [OLD, NEW]).await;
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

#[test]
fn a_disconnect_and_a_close_finish_the_requests_before_them() {
    with_server(async |recorder, address| {
        let mut old = connect(address).await;
        let last_words = [request(WRITE, OLD).repeat(8), request(DISCONNECT, 0)].concat();
        old.write_all(&last_words).await.unwrap();
        drop(old);
        connect(address)
            .await
            .write_all(&[request(WRITE, NEW), request(DISCONNECT, 0)].concat())
            .await
            .unwrap();
        recorder.answer_until(|writes| writes.len() == 9).await;
        assert!(recorder.writes.borrow().is_sorted() && !recorder.abandoned.get());
    });
}

#[test]
fn a_connection_that_keeps_reading_does_not_hold_a_new_ones_write_back() {
    with_server(async |recorder, address| {
        let mut busy = connect(address).await;
        let mut read = Vec::new();
        header(READ, 0, 512).encode(&mut read);
        busy.write_all(&read.repeat(8)).await.unwrap();
        spawn_local(async move {
            loop {
                busy.read_exact(&mut [0; 16 + 512]).await.unwrap();
                busy.write_all(&read).await.unwrap();
            }
        });
        tokio::time::sleep(Duration::from_millis(100)).await;
        let mut second = connect(address).await;
        second.write_all(&request(WRITE, NEW)).await.unwrap();
        let mut reply = [0; 16];
        tokio::select! {
            _ = second.read_exact(&mut reply) => {}
            _ = recorder.answer_until(|_| false) => {}
        }
        assert_eq!(reply[4..8], [0; 4]);
    });
}
