//! Requests that wait for admission: how old they are taken to be, and what becomes of old ones.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, sleep_until};
use twinsite_nbd::rig::{Backend, Reply};
use twinsite_nbd::wire::command::*;
use twinsite_nbd::wire::{errno, option};
use twinsite_nbd::{Answer, Caller, Chunk, Command, Export, Limits, Refusal, RequestInfo};

use crate::client::*;

const SECOND: Duration = Duration::from_secs(1);
const LEN: u32 = 64 << 10;

const SIGHTED: usize = 64 << 20;
const EXHAUSTED: usize = 0;

/// Lets a request in every `gap`, and gives up on one after eight seconds.
struct Slow {
    gap: Duration,
    next: Cell<Instant>,
    /// How long each had waited.
    served: RefCell<Vec<Duration>>,
}

impl Backend for Slow {
    type Volume = ();
    type Permit = ();

    fn list(&self, _: Option<&str>) -> Vec<String> {
        Vec::new()
    }

    async fn find(&self, _: &str, _: Caller<'_>) -> Result<Export<()>, Refusal> {
        Ok(Export::new(SIZE, ()))
    }

    async fn permit(&self, (): &(), _: RequestInfo) {
        sleep_until(self.next.get()).await;
        self.next.set(Instant::now() + self.gap);
    }

    fn is_overdue(&self, (): &(), info: RequestInfo) -> bool {
        info.since.elapsed() > 8 * SECOND
    }

    fn submit(&self, (): &(), command: Command, reply: Reply, (): ()) {
        self.served.borrow_mut().push(reply.waited());
        reply.send(Ok(match command {
            Command::Read { len, .. } => Answer::Read(vec![Chunk::Zero(len)]),
            Command::Write { offset, data } => {
                assert!(data.iter().all(|byte| *byte == fill(offset)));
                Answer::Written
            }
            other => panic!("{other:?}"),
        }));
    }
}

fn fill(offset: u64) -> u8 {
    (offset / 512) as u8
}

async fn connect(gap: Duration, read_ahead_bytes: usize) -> (Rc<Slow>, Client) {
    let slow = Rc::new(Slow { gap, next: Cell::new(Instant::now()), served: RefCell::default() });
    let limits = Limits { read_ahead_bytes, requests: 4, ..Limits::default() };
    (slow.clone(), Client::raw(slow, limits, 4096).open(false).await)
}

/// Keeps `depth` writes outstanding until it has made `count`. Returns how many failed, and the
/// longest that one took.
async fn flood(client: Client, depth: usize, count: usize) -> (usize, Duration) {
    let (mut replies, mut requests) = tokio::io::split(client.stream);
    let (submit, mut submitted) = mpsc::unbounded_channel();
    spawn_local(async move {
        while let Some(offset) = submitted.recv().await {
            let mut bytes = Vec::new();
            header(WRITE, offset, LEN).encode(&mut bytes);
            bytes.extend(vec![fill(offset); LEN as usize]);
            requests.write_all(&bytes).await.unwrap();
        }
    });
    let (mut times, mut failed, mut longest) = (Vec::new(), 0, Duration::ZERO);
    for answered in 0..count {
        while times.len() < count.min(answered + depth) {
            submit.send(times.len() as u64 * 512).unwrap();
            times.push(Instant::now());
        }
        failed += usize::from(replies.read_u64().await.unwrap() as u32 == errno::EIO);
        longest = longest.max(times[replies.read_u64().await.unwrap() as usize / 512].elapsed());
    }
    (failed, longest)
}

#[test]
fn a_request_is_as_old_as_its_wait_in_the_client_s_queue() {
    run(async {
        let (slow, client) = connect(SECOND / 4, SIGHTED).await;
        let (failed, longest) = flood(client, 100, 100).await;
        let served = slow.served.take();
        assert!(longest < 9 * SECOND && served.len() + failed == 100, "{longest:?}");
        assert!(served.len() >= 32 && served[30] > 7 * SECOND, "{served:?}");
    });
}

#[test]
fn a_queue_that_never_empties_is_no_reason_for_an_error() {
    for read_ahead_bytes in [SIGHTED, 1 << 20, EXHAUSTED] {
        run(async {
            let (_, client) = connect(SECOND / 4, read_ahead_bytes).await;
            let (failed, longest) = flood(client, 28, 600).await;
            assert!(failed == 0 && longest > 6 * SECOND, "{failed}, {longest:?}");
        });
    }
}

#[test]
fn requests_beyond_the_read_ahead_budget_are_shed_with_an_overdue_one() {
    run(async {
        let (slow, client) = connect(3600 * SECOND, EXHAUSTED).await;
        let (failed, longest) = flood(client, 100, 100).await;
        assert!(failed == 99 && longest < 9 * SECOND, "{failed}, {longest:?}");
        assert_eq!(slow.served.take().len(), 1);
    });
}

/// A client on a busy machine pauses between the requests that it has queued.
#[test]
fn a_client_that_pauses_between_queued_requests_has_them_all_answered_in_time() {
    run(async {
        let (_, mut client) = connect(3600 * SECOND, EXHAUSTED).await;
        let (write, start) = (header(WRITE, 0, LEN), Instant::now());
        for _ in 0..5 {
            client.send(write, 0).await;
            sleep(SECOND / 4).await;
        }
        for error in [0, errno::EIO, errno::EIO, errno::EIO, errno::EIO] {
            assert_eq!(client.receive(write).await.error, error);
        }
        assert!(start.elapsed() < 10 * SECOND, "{:?}", start.elapsed());
    });
}

#[test]
fn a_request_that_follows_an_error_has_its_own_time() {
    for read_ahead_bytes in [SIGHTED, EXHAUSTED] {
        run(async {
            let (_, client) = connect(12 * SECOND, read_ahead_bytes).await;
            assert_eq!(flood(client, 1, 3).await.0, 1);
        });
    }
}

#[test]
fn a_flush_that_the_backend_has_not_seen_fails_and_a_disconnect_is_not_shed() {
    run(async {
        let (_, mut client) = connect(3600 * SECOND, EXHAUSTED).await;
        for (command, len) in [(WRITE, 512), (WRITE, 512), (FLUSH, 0), (DISCONNECT, 0)] {
            client.send(header(command, 0, len), 0).await;
        }
        for error in [0, errno::EIO, errno::EIO] {
            assert_eq!(client.receive(header(WRITE, 0, 0)).await.error, error);
        }
        client.ending().await.unwrap();
    });
}

#[test]
fn the_time_in_which_a_client_takes_no_replies_does_not_count() {
    run(async {
        let (_, mut client) = connect(SECOND / 4, SIGHTED).await;
        let read = header(READ, 0, LEN);
        for _ in 0..20 {
            client.send(read, 0).await;
        }
        sleep(60 * SECOND).await;
        for _ in 0..20 {
            assert_eq!(client.receive(read).await.error, 0);
        }
    });
}

#[test]
fn the_time_that_a_client_takes_to_send_a_payload_does_not_count() {
    for pause in [SECOND / 2, 3 * SECOND] {
        run(async {
            let (slow, mut client) = connect(SECOND, SIGHTED).await;
            let (write, mut bytes) = (header(WRITE, 0, LEN), Vec::new());
            write.encode(&mut bytes);
            bytes.resize(bytes.len() + write.payload(), 0);
            for piece in bytes.chunks(2048) {
                client.put(piece).await;
                sleep(pause).await;
            }
            assert_eq!(client.receive(write).await.error, 0);
            assert!(slow.served.take()[0] < SECOND);
        });
    }
}

#[test]
fn a_slow_payload_does_not_cancel_the_wait_before_it() {
    run(async {
        let (slow, mut client) = connect(Duration::ZERO, EXHAUSTED).await;
        slow.next.set(Instant::now() + 7 * SECOND);
        let (write, mut bytes) = (header(WRITE, 0, LEN), Vec::new());
        write.encode(&mut bytes);
        client.put(&bytes).await;
        sleep(9 * SECOND).await;
        client.put(&[0; LEN as usize]).await;
        assert_eq!(client.receive(write).await.error, 0);
        let waited = slow.served.take()[0];
        assert!((7 * SECOND..8 * SECOND).contains(&waited), "{waited:?}");
    });
}

/// Only a real socket says how much it holds.
#[tokio::test]
async fn a_request_that_cannot_be_read_ahead_is_as_old_as_its_wait_in_the_socket() {
    let test = async {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let next = Cell::new(Instant::now() + 3 * SECOND);
        let slow = Rc::new(Slow { gap: Duration::ZERO, next, served: RefCell::default() });
        let limits = Limits { read_ahead_bytes: EXHAUSTED, ..Limits::default() };
        spawn_local(twinsite_nbd::rig::serve(listener.into(), None, slow.clone(), limits));
        let mut bytes = [&[0, 0, 0, 3], &encode_option(option::EXPORT_NAME, b"disk")[..]].concat();
        for _ in 0..8 {
            header(WRITE, 0, 4096).encode(&mut bytes);
            bytes.extend([0; 4096]);
        }
        let mut client = tokio::net::TcpStream::connect(address).await.unwrap();
        client.write_all(&bytes).await.unwrap();
        client.read_exact(&mut [0; 18 + 10 + 8 * 16]).await.unwrap();
        let waits = slow.served.take();
        assert!(waits.len() == 8 && waits.iter().all(|wait| *wait > SECOND), "{waits:?}");
    };
    tokio::task::LocalSet::new().run_until(test).await;
}
