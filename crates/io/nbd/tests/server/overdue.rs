//! Requests that wait for admission: how old they are taken to be, and what becomes of old ones.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, sleep_until};
use twinsite_nbd::wire::command::*;
use twinsite_nbd::wire::errno;
use twinsite_nbd::{
    Answer, Backend, Chunk, Command, ConnectionId, Export, Failure, Limits, Reply, RequestInfo,
};

use crate::client::*;

const SECOND: Duration = Duration::from_secs(1);
const LEN: u32 = 64 << 10;

/// How many requests the backend has permits for.
const PLENTY: usize = 1000;
const ONE: usize = 1;

/// Serves a request every `gap`, in order, and fails those that have waited for 8.7 s.
struct Slow {
    gap: Duration,
    next: Cell<Instant>,
    permits: Arc<Semaphore>,
    shed: Rc<Notify>,
    /// How long each had waited.
    served: RefCell<Vec<Duration>>,
}

impl Backend for Slow {
    type Volume = ();
    type Permit = OwnedSemaphorePermit;

    fn list(&self, _: Option<&str>) -> Vec<String> {
        Vec::new()
    }

    async fn find(&self, _: &str, _: Option<&str>) -> Option<Export<()>> {
        Some(Export { size: SIZE, volume: () })
    }

    async fn permit(&self, (): &(), _: RequestInfo) -> OwnedSemaphorePermit {
        self.permits.clone().acquire_owned().await.unwrap()
    }

    fn submit(&self, (): &(), command: Command, reply: Reply, permit: OwnedSemaphorePermit) {
        let (turn, waited) = (self.next.get().max(Instant::now()), reply.waited());
        let deadline = Instant::now() + Duration::from_millis(8700).saturating_sub(waited);
        if turn < deadline {
            self.next.set(turn + self.gap);
            self.served.borrow_mut().push(waited + (turn - Instant::now()));
        }
        let answer = match command {
            Command::Read { len, .. } => Answer::Read(vec![Chunk::Zero(len)]),
            Command::Write { offset, data } => {
                assert!(data.iter().all(|byte| *byte == fill(offset)));
                Answer::Written
            }
            other => panic!("{other:?}"),
        };
        let shed = self.shed.clone();
        spawn_local(async move {
            let is_served = tokio::select! {
                () = sleep_until(turn.min(deadline)) => turn < deadline,
                () = shed.notified() => false,
            };
            reply.send(if is_served { Ok(answer) } else { Err(Failure::Io("too late")) });
            drop(permit);
        });
    }

    fn shed(&self, _: ConnectionId) {
        self.shed.notify_waiters();
    }

    fn abandon(&self, _: ConnectionId) {}
}

fn fill(offset: u64) -> u8 {
    (offset / 512) as u8
}

async fn connect(gap: Duration, permits: usize) -> (Rc<Slow>, Client) {
    connect_with(gap, permits, Limits::default()).await
}

/// A connection that is held back by its own limit on requests, and never by the backend.
async fn connect_with_few_requests(gap: Duration) -> (Rc<Slow>, Client) {
    connect_with(gap, PLENTY, Limits { requests: 4, ..Limits::default() }).await
}

async fn connect_with(gap: Duration, permits: usize, limits: Limits) -> (Rc<Slow>, Client) {
    let (next, permits) = (Cell::new(Instant::now()), Arc::new(Semaphore::new(permits)));
    let slow =
        Rc::new(Slow { gap, next, permits, shed: Rc::default(), served: RefCell::default() });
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
        let (slow, client) = connect(SECOND / 4, PLENTY).await;
        let (failed, longest) = flood(client, 100, 100).await;
        let served = slow.served.take();
        assert!(longest < 9 * SECOND && served.len() + failed == 100, "{longest:?}");
        assert!(served.len() >= 32 && served[30] > 7 * SECOND, "{served:?}");
    });
}

#[test]
fn a_queue_that_never_empties_is_no_reason_for_an_error() {
    for permits in [PLENTY, 16, ONE] {
        run(async {
            let (_, client) = connect(SECOND / 4, permits).await;
            let (failed, longest) = flood(client, 28, 600).await;
            assert!(failed == 0 && longest > 6 * SECOND, "{failed}, {longest:?}");
        });
    }
}

#[test]
fn nor_is_one_that_waits_for_the_connection_s_limit_on_requests() {
    run(async {
        let (_, client) = connect_with_few_requests(SECOND / 4).await;
        let (failed, longest) = flood(client, 28, 600).await;
        assert!(failed == 0 && longest > 6 * SECOND, "{failed}, {longest:?}");
    });
}

#[test]
fn requests_that_wait_in_the_socket_are_shed_with_an_overdue_one() {
    run(async {
        let (slow, client) = connect(3600 * SECOND, ONE).await;
        let (failed, longest) = flood(client, 100, 100).await;
        assert!(failed == 99 && longest < 9 * SECOND, "{failed}, {longest:?}");
        assert_eq!(slow.served.take().len(), 1);
    });
}

/// Each request gets its permit soon after it is read, so none that is held back seems old itself.
#[test]
fn a_backlog_that_moves_is_shed_once_the_backend_has_an_overdue_request() {
    run(async {
        let (_, client) = connect(SECOND / 4, 40).await;
        let (failed, longest) = flood(client, 200, 200).await;
        assert!(failed > 160 && longest < 10 * SECOND, "{failed}, {longest:?}");
    });
}

/// A client on a busy machine pauses between the requests that it has queued.
#[test]
fn a_client_that_pauses_between_queued_requests_has_them_all_answered_in_time() {
    run(async {
        let (_, mut client) = connect(3600 * SECOND, ONE).await;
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
    for permits in [PLENTY, ONE] {
        run(async {
            let (_, client) = connect(12 * SECOND, permits).await;
            assert_eq!(flood(client, 1, 3).await.0, 1);
        });
    }
}

#[test]
fn a_flush_and_a_disconnect_are_not_shed() {
    run(async {
        let (_, mut client) = connect(3600 * SECOND, ONE).await;
        for (command, len) in
            [(WRITE, 512), (WRITE, 512), (WRITE, 512), (FLUSH, 0), (DISCONNECT, 0)]
        {
            client.send(header(command, 0, len), 0).await;
        }
        for error in [0, errno::EIO, 0, errno::EIO] {
            assert_eq!(client.receive(header(WRITE, 0, 0)).await.error, error);
        }
        client.ending().await.unwrap();
    });
}

#[test]
fn the_time_in_which_a_client_takes_no_replies_does_not_count() {
    run(async {
        let (_, mut client) = connect_with_few_requests(SECOND / 4).await;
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
            let (slow, mut client) = connect(SECOND, PLENTY).await;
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
