//! Networks on loopback, facing each other or a peer played by hand.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::path::PathBuf;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use twinsite_net::wire::{ConnectionId, Hello, Outbox, Payload};
use twinsite_net::{Arrival, Compression, Network, Options};
use twinsite_protocol::ids::{NodeId, Peer};
use twinsite_protocol::message::Lane;
use twinsite_settings::Cuts;

const DIALLER: Peer = Peer::Node(NodeId(1));
const ACCEPTOR: Peer = Peer::Node(NodeId(2));

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Toy {
    Beat(u32),
    Data(u32, Bytes),
}

impl Payload for Toy {
    fn lane(&self) -> Lane {
        match self {
            Toy::Beat(_) => Lane::Beat,
            Toy::Data(..) => Lane::Data,
        }
    }
}

fn data(number: u32, len: usize) -> Toy {
    Toy::Data(number, vec![number as u8; len].into())
}

struct End {
    network: Network<Toy>,
    arrivals: VecDeque<Arrival<Toy>>,
}

impl End {
    async fn acceptor(cuts_file: Option<PathBuf>) -> (End, String) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (listener, addresses) = (Some(listener), [].into());
        (
            End::start(Options {
                me: ACCEPTOR,
                listener,
                addresses,
                cuts_file,
                compression: Compression::Towards([].into()),
            }),
            address,
        )
    }

    fn dialler(address: &str) -> End {
        let addresses = [(ACCEPTOR, address.to_owned())].into();
        let mut end = End::start(Options {
            me: DIALLER,
            listener: None,
            addresses,
            cuts_file: None,
            compression: Compression::Off,
        });
        end.network.dial(ACCEPTOR);
        end
    }

    fn start(options: Options) -> End {
        End { network: Network::start(options).unwrap(), arrivals: VecDeque::new() }
    }

    async fn next(&mut self) -> Arrival<Toy> {
        let mut ticks = tokio::time::interval(Duration::from_millis(10));
        let arrival = poll_fn(|cx| {
            while ticks.poll_tick(cx).is_ready() {}
            if self.arrivals.is_empty() {
                self.network.receive(cx, |arrival| self.arrivals.push_back(arrival));
            }
            self.network.flush();
            self.arrivals.pop_front().map_or(Poll::Pending, Poll::Ready)
        });
        timeout(Duration::from_secs(60), arrival).await.expect("something arrives")
    }

    /// The next arrival here, while `other` keeps running and gets none.
    async fn next_beside(&mut self, other: &mut End) -> Arrival<Toy> {
        tokio::select! {
            arrival = self.next() => arrival,
            arrival = other.next() => panic!("the other end got {arrival:?}"),
        }
    }
}

async fn connected_pair(cuts_file: Option<PathBuf>) -> (End, End) {
    let (mut acceptor, address) = End::acceptor(cuts_file).await;
    let mut dialler = End::dialler(&address);
    assert_eq!(dialler.next().await, Arrival::Connected(ACCEPTOR));
    assert_eq!(acceptor.next().await, Arrival::Connected(DIALLER));
    (dialler, acceptor)
}

/// A dialler played by hand.
struct Attempt {
    beat: TcpStream,
    data: TcpStream,
}

impl Attempt {
    async fn greet(address: &str, to: Peer) -> Attempt {
        let connection = ConnectionId(rand::random());
        let greet = async |lane| {
            let hello = Hello { from: DIALLER, to, lane, connection, compress: false };
            let mut stream = TcpStream::connect(address).await.unwrap();
            stream.write_all(&hello.encode()).await.unwrap();
            let mut answer = [0; Hello::LEN];
            stream.read_exact(&mut answer).await.unwrap();
            assert_eq!(Hello::decode(&answer), Ok(hello.answer(ACCEPTOR)));
            stream
        };
        Attempt { beat: greet(Lane::Beat).await, data: greet(Lane::Data).await }
    }

    async fn open(address: &str, acceptor: &mut End) -> Attempt {
        let mut attempt = Attempt::greet(address, ACCEPTOR).await;
        attempt.confirm().await;
        assert_eq!(acceptor.next().await, Arrival::Connected(DIALLER));
        attempt
    }

    async fn confirm(&mut self) {
        self.beat.write_u8(b'!').await.unwrap();
        self.data.write_u8(b'!').await.unwrap();
    }

    async fn send(&mut self, message: Toy) {
        let mut outbox = Outbox::default();
        outbox.push(&message);
        let stream = if message.lane() == Lane::Beat { &mut self.beat } else { &mut self.data };
        stream.write_all(outbox.chunks().next().unwrap()).await.unwrap();
    }

    async fn expect_both_lanes_closed(mut self) {
        assert!(self.beat.read_u8().await.is_err());
        assert!(self.data.read_u8().await.is_err());
    }
}

#[tokio::test]
async fn messages_of_every_size_arrive_in_order() {
    let (mut dialler, mut acceptor) = connected_pair(None).await;
    let sizes = [0, 4096, 40 << 20, 512].into_iter().chain([4096; 3000]);
    let messages: Vec<Toy> = (0..).zip(sizes).map(|(number, len)| data(number, len)).collect();
    messages.iter().for_each(|message| dialler.network.send(ACCEPTOR, message));
    for message in messages {
        assert!(acceptor.next_beside(&mut dialler).await == Arrival::Message(DIALLER, message));
    }
}

#[tokio::test]
async fn a_beat_overtakes_queued_data() {
    let (mut dialler, mut acceptor) = connected_pair(None).await;
    (0..64).for_each(|number| dialler.network.send(ACCEPTOR, &data(number, 1 << 20)));
    dialler.network.send(ACCEPTOR, &Toy::Beat(7));
    assert!(acceptor.next_beside(&mut dialler).await == Arrival::Message(DIALLER, Toy::Beat(7)));
}

#[tokio::test]
async fn after_a_close_the_dialler_dials_again_and_nothing_old_arrives() {
    let (mut dialler, mut acceptor) = connected_pair(None).await;
    dialler.network.send(ACCEPTOR, &data(1, 100));
    dialler.network.flush();
    acceptor.network.close(DIALLER);
    assert_eq!(dialler.next().await, Arrival::Disconnected(ACCEPTOR));
    dialler.network.send(ACCEPTOR, &data(2, 100));
    assert_eq!(dialler.next().await, Arrival::Connected(ACCEPTOR));
    dialler.network.send(ACCEPTOR, &data(3, 100));
    assert_eq!(acceptor.next().await, Arrival::Connected(DIALLER));
    assert_eq!(acceptor.next_beside(&mut dialler).await, Arrival::Message(DIALLER, data(3, 100)));
}

#[tokio::test]
async fn a_newer_connection_replaces_the_older() {
    let (mut acceptor, address) = End::acceptor(None).await;
    let old = Attempt::open(&address, &mut acceptor).await;
    let mut new = Attempt::open(&address, &mut acceptor).await;
    old.expect_both_lanes_closed().await;
    new.send(Toy::Beat(1)).await;
    assert_eq!(acceptor.next().await, Arrival::Message(DIALLER, Toy::Beat(1)));
}

#[tokio::test]
async fn delayed_attempts_leave_a_live_connection_alone() {
    let (mut acceptor, address) = End::acceptor(None).await;
    let mut overtaken = Attempt::greet(&address, ACCEPTOR).await;
    let mut live = Attempt::open(&address, &mut acceptor).await;
    overtaken.confirm().await;
    let abandoned = Attempt::greet(&address, ACCEPTOR).await;
    let both_closed = async {
        overtaken.expect_both_lanes_closed().await;
        abandoned.expect_both_lanes_closed().await;
    };
    tokio::select! {
        () = both_closed => {}
        arrival = acceptor.next() => panic!("a delayed attempt caused {arrival:?}"),
    }
    live.send(Toy::Beat(1)).await;
    assert_eq!(acceptor.next().await, Arrival::Message(DIALLER, Toy::Beat(1)));
}

#[tokio::test]
async fn a_dialler_that_wants_somebody_else_is_refused() {
    let (_acceptor, address) = End::acceptor(None).await;
    let mut attempt = Attempt::greet(&address, Peer::Node(NodeId(9))).await;
    let _ = attempt.beat.write_u8(b'!').await;
    let _ = attempt.data.write_u8(b'!').await;
    attempt.expect_both_lanes_closed().await;
}

#[tokio::test]
async fn a_dialler_gives_up_on_silence_and_tries_again() {
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let _dialler = End::dialler(&silent.local_addr().unwrap().to_string());
    let mut streams = Vec::new();
    while streams.len() < 4 {
        streams.push(silent.accept().await.unwrap());
    }
}

#[tokio::test]
async fn garbage_on_one_lane_closes_both() {
    let (mut acceptor, address) = End::acceptor(None).await;
    let mut attempt = Attempt::open(&address, &mut acceptor).await;
    attempt.data.write_all(b"GET / HTTP/1.1\r\n").await.unwrap();
    assert_eq!(acceptor.next().await, Arrival::Disconnected(DIALLER));
    attempt.expect_both_lanes_closed().await;
}

#[tokio::test]
async fn a_peer_that_stops_reading_is_dropped() {
    let (mut acceptor, address) = End::acceptor(None).await;
    let _deaf = Attempt::open(&address, &mut acceptor).await;
    let message = data(0, 1 << 20);
    (0..300).for_each(|_| acceptor.network.send(DIALLER, &message));
    assert_eq!(acceptor.next().await, Arrival::Disconnected(DIALLER));
}

#[tokio::test]
async fn a_cut_holds_messages_until_the_heal() {
    let dir = tempfile::tempdir().unwrap();
    let file = dir.path().join("cuts.json");
    let (mut dialler, mut acceptor) = connected_pair(Some(file.clone())).await;
    std::fs::write(&file, serde_json::to_vec(&Cuts { muted: vec![DIALLER] }).unwrap()).unwrap();

    // Beats get through until the file has been noticed.
    let mut held = 0;
    loop {
        acceptor.network.send(DIALLER, &Toy::Beat(held));
        match timeout(Duration::from_millis(500), dialler.next_beside(&mut acceptor)).await {
            Ok(_) => held += 1,
            Err(_) => break,
        }
        assert!(held < 5_000_000, "the cut never took effect");
    }
    dialler.network.send(ACCEPTOR, &Toy::Beat(0));
    assert_eq!(acceptor.next_beside(&mut dialler).await, Arrival::Message(DIALLER, Toy::Beat(0)));

    std::fs::remove_file(&file).unwrap();
    let released = dialler.next_beside(&mut acceptor).await;
    assert_eq!(released, Arrival::Message(ACCEPTOR, Toy::Beat(held)));
}

#[tokio::test]
async fn a_cut_holds_the_handshake() {
    let dir = tempfile::tempdir().unwrap();
    let file = dir.path().join("cuts.json");
    std::fs::write(&file, serde_json::to_vec(&Cuts { muted: vec![DIALLER] }).unwrap()).unwrap();
    let (mut acceptor, address) = End::acceptor(Some(file.clone())).await;
    let mut dialler = End::dialler(&address);
    assert!(
        timeout(Duration::from_millis(1500), dialler.next_beside(&mut acceptor)).await.is_err()
    );
    std::fs::remove_file(&file).unwrap();
    assert_eq!(dialler.next().await, Arrival::Connected(ACCEPTOR));
}

#[tokio::test]
async fn what_swells_by_decompression_arrives_in_bounded_batches() {
    let (mut acceptor, address) = End::acceptor(None).await;
    let mut attempt = Attempt::open(&address, &mut acceptor).await;
    let mut outbox = Outbox::compressing();
    (0..16).for_each(|number| outbox.push(&data(number, 256 << 10)));
    let bytes: Vec<u8> = outbox.chunks().flatten().copied().collect();
    assert!(bytes.len() < 256 << 10);
    let _keeps_it_open =
        tokio::spawn(async move { attempt.data.write_all(&bytes).await.map(|()| attempt) });
    for number in 0..16 {
        assert!(acceptor.next().await == Arrival::Message(DIALLER, data(number, 256 << 10)));
        assert!(acceptor.arrivals.len() < 4);
    }
}
