//! Networks on loopback, facing each other or a peer played by hand.

mod common;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::path::PathBuf;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use common::{credential, credential_as};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::ClientConfig;
use twinsite_formats::InForce;
use twinsite_identity::{Anonymous, Authority, Identity, Role, Terms, server_name};
use twinsite_names::Names;
use twinsite_net::wire::{ConnectionId, Hello, Outbox, Payload};
use twinsite_net::{Arrival, Compression, Network, Options, Port, Revocations};
use twinsite_protocol::types::ids::{GatewayId, Lane, NodeId, Peer, Site, WitnessId};
use twinsite_protocol::types::status::PathTrouble;
use twinsite_protocol::types::version::{Version, Versions};
use twinsite_protocol::wire::message::Channel;
use twinsite_settings::Cuts;

const DIALLER: Peer = Peer::Node(NodeId(1));
const ACCEPTOR: Peer = Peer::Node(NodeId(2));

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Toy {
    Heartbeat(u32),
    Data(u32, Bytes),
    Claim(Site),
    Of(Version),
    /// A heartbeat that may wait, and how long it has.
    Routine(Duration),
}

impl Payload for Toy {
    fn channel(&self) -> Channel {
        match self {
            Toy::Heartbeat(_) | Toy::Routine(_) => Channel::Heartbeat,
            Toy::Data(..) | Toy::Claim(_) | Toy::Of(_) => Channel::Data,
        }
    }

    fn may_wait(&self) -> bool {
        matches!(self, Toy::Routine(_))
    }

    fn note_wait(&mut self, waited: Duration) {
        if let Toy::Routine(it) = self {
            *it = waited;
        }
    }

    fn claimed_site(&self) -> Option<Site> {
        if let Toy::Claim(site) = self { Some(*site) } else { None }
    }
}

fn data(number: u32, len: usize) -> Toy {
    Toy::Data(number, vec![number as u8; len].into())
}

struct End {
    network: Network<Toy>,
    revocations: Revocations,
    in_force: InForce,
    arrivals: VecDeque<Arrival<Toy>>,
}

impl End {
    async fn acceptor(cuts_file: Option<PathBuf>) -> (End, String) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (listener, addresses) = (Some(listener), [].into());
        (
            End::start(Options {
                credential: credential(ACCEPTOR),
                listener,
                addresses,
                cuts_file,
                compression: Compression::Towards([].into()),
                revocations: Default::default(),
                in_force: Default::default(),
            }),
            address,
        )
    }

    fn dialler(address: &str) -> End {
        End::dialler_with(address, InForce::default())
    }

    fn dialler_with(address: &str, in_force: InForce) -> End {
        let addresses = [(ACCEPTOR, address.to_owned())].into();
        let mut end = End::start(Options {
            credential: credential(DIALLER),
            listener: None,
            addresses,
            cuts_file: None,
            compression: Compression::Off,
            revocations: Default::default(),
            in_force,
        });
        end.network.dial(ACCEPTOR);
        end
    }

    fn start(options: Options) -> End {
        let (revocations, in_force) = (options.revocations.clone(), options.in_force.clone());
        End {
            network: Network::start(options).unwrap(),
            revocations,
            in_force,
            arrivals: VecDeque::new(),
        }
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

#[tokio::test]
async fn a_peer_that_closes_each_connection_at_once_is_dialled_only_once_a_second() {
    let (mut acceptor, address) = End::acceptor(None).await;
    let mut dialler = End::dialler(&address);
    // Each end closes whatever opens, as a node with a hung disk does.
    let rebuff = async |end: &mut End| {
        let peer = loop {
            if let Arrival::Connected(peer) = end.next().await {
                break peer;
            }
        };
        end.network.close(peer);
    };
    let accept = async {
        loop {
            rebuff(&mut acceptor).await;
        }
    };
    let dial = async {
        let mut last = tokio::time::Instant::now();
        for _ in 0..30 {
            rebuff(&mut dialler).await;
            let gap = std::mem::replace(&mut last, tokio::time::Instant::now()).elapsed();
            if gap > Duration::from_millis(800) {
                return;
            }
        }
        panic!("it has never backed off");
    };
    tokio::select! {
        () = dial => {}
        () = accept => {}
    }
}

#[tokio::test]
async fn each_lane_has_its_own_connections_and_a_removal_ends_them_all() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let lanes = |me, listener| {
        let revocations = Revocations::default();
        let options = Options {
            credential: credential(me),
            listener,
            addresses: [(ACCEPTOR, address.clone())].into_iter().filter(|it| it.0 != me).collect(),
            cuts_file: None,
            compression: Compression::Off,
            revocations: revocations.clone(),
            in_force: Default::default(),
        };
        let mut ports = Port::open(options, 2).unwrap();
        [(); 2].map(|()| End {
            network: Network::on(ports.remove(0)),
            revocations: revocations.clone(),
            in_force: Default::default(),
            arrivals: VecDeque::new(),
        })
    };
    let (mut acceptors, [_, mut dialler]) = (lanes(ACCEPTOR, Some(listener)), lanes(DIALLER, None));
    let from = DIALLER.with_lane(Lane(1));
    for (lane, acceptor) in (0..).zip(&mut acceptors) {
        let to = ACCEPTOR.with_lane(Lane(lane));
        dialler.network.dial(to);
        assert_eq!(dialler.next().await, Arrival::Connected(to));
        dialler.network.send(to, &data(lane.into(), 10));
        dialler.network.flush();
        assert_eq!(acceptor.next().await, Arrival::Connected(from));
        assert_eq!(
            acceptor.next_beside(&mut dialler).await,
            Arrival::Message(from, data(lane.into(), 10))
        );
    }
    acceptors[1].network.dial(ACCEPTOR);
    assert_eq!(acceptors[1].next().await, Arrival::Connected(ACCEPTOR));
    assert_eq!(acceptors[0].next().await, Arrival::Connected(ACCEPTOR.with_lane(Lane(1))));

    acceptors[0].revocations.set([DIALLER]);
    for acceptor in &mut acceptors {
        assert_eq!(acceptor.next().await, Arrival::Disconnected(from));
    }
}

/// The name server answers once, and is then lost. The first address that it gave leads nowhere.
#[tokio::test]
async fn a_peer_is_first_dialled_after_the_name_server_has_been_lost() {
    let (mut acceptor, address) = End::acceptor(None).await;
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let addresses = vec![silent.local_addr().unwrap(), address.parse().unwrap()];
    let (asked, mut was_asked) = tokio::sync::mpsc::channel(1);
    let answer = std::sync::Mutex::new(Some(addresses));
    let names = Names::new(move |_| {
        _ = asked.try_send(());
        answer.lock().unwrap().take().ok_or(std::io::ErrorKind::TimedOut.into())
    });
    let options = Options {
        credential: credential(DIALLER),
        listener: None,
        addresses: [(ACCEPTOR, "acceptor.invalid:1".to_owned())].into(),
        cuts_file: None,
        compression: Compression::Off,
        revocations: Default::default(),
        in_force: Default::default(),
    };
    let network = Network::start_with(options, names).unwrap();
    let mut dialler = End {
        network,
        revocations: Default::default(),
        in_force: Default::default(),
        arrivals: VecDeque::new(),
    };
    timeout(Duration::from_secs(60), was_asked.recv())
        .await
        .expect("the name is looked up unasked");
    dialler.network.dial(ACCEPTOR);
    assert_eq!(dialler.next().await, Arrival::Connected(ACCEPTOR));
    assert_eq!(acceptor.next().await, Arrival::Connected(DIALLER));
}

/// A dialler played by hand.
struct Attempt {
    heartbeat: TlsStream<TcpStream>,
    data: TlsStream<TcpStream>,
}

/// Fails unless the hello is answered.
async fn greet(
    address: &str,
    tls: Arc<ClientConfig>,
    hello: Hello,
) -> std::io::Result<TlsStream<TcpStream>> {
    let stream = TcpStream::connect(address).await.unwrap();
    let mut stream = TlsConnector::from(tls).connect(server_name(), stream).await?;
    stream.write_all(&hello.encode()).await?;
    let mut answer = [0; Hello::LEN];
    stream.read_exact(&mut answer).await?;
    assert_eq!(Hello::decode(&answer), Ok(hello.answer(Versions::ALL)));
    Ok(stream)
}

fn hello(from: Peer, to: Peer) -> Hello {
    Hello {
        versions: Versions::ALL,
        from,
        to,
        channel: Channel::Heartbeat,
        connection: ConnectionId(rand::random()),
        compress: false,
    }
}

impl Attempt {
    async fn greet(address: &str) -> Attempt {
        let (tls, hello) = (credential(DIALLER).client(), hello(DIALLER, ACCEPTOR));
        let channel =
            async |channel| greet(address, tls.clone(), Hello { channel, ..hello }).await.unwrap();
        Attempt { heartbeat: channel(Channel::Heartbeat).await, data: channel(Channel::Data).await }
    }

    async fn open(address: &str, acceptor: &mut End) -> Attempt {
        let mut attempt = Attempt::greet(address).await;
        attempt.confirm().await;
        assert_eq!(acceptor.next().await, Arrival::Connected(DIALLER));
        attempt
    }

    async fn confirm(&mut self) {
        self.heartbeat.write_u8(b'!').await.unwrap();
        self.data.write_u8(b'!').await.unwrap();
    }

    async fn send(&mut self, message: Toy) {
        let mut outbox = Outbox::default();
        outbox.push(&message);
        let stream = if message.channel() == Channel::Heartbeat {
            &mut self.heartbeat
        } else {
            &mut self.data
        };
        stream.write_all(outbox.chunks().next().unwrap()).await.unwrap();
    }

    async fn expect_both_channels_closed(mut self) {
        assert!(self.heartbeat.read_u8().await.is_err());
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
async fn a_heartbeat_overtakes_queued_data() {
    let (mut dialler, mut acceptor) = connected_pair(None).await;
    (0..64).for_each(|number| dialler.network.send(ACCEPTOR, &data(number, 1 << 20)));
    dialler.network.send(ACCEPTOR, &Toy::Heartbeat(7));
    assert!(
        acceptor.next_beside(&mut dialler).await == Arrival::Message(DIALLER, Toy::Heartbeat(7))
    );
}

#[tokio::test]
async fn a_routine_heartbeat_waits_until_it_is_fetched_or_an_urgent_one_follows() {
    const WAIT: Duration = Duration::from_millis(200);
    let (mut dialler, mut acceptor) = connected_pair(None).await;
    let [routine, urgent] = [Toy::Routine(Duration::ZERO), Toy::Heartbeat(1)];
    let mut send = |message: &Toy| {
        dialler.network.send(ACCEPTOR, message);
        dialler.network.flush();
    };
    send(&urgent);
    assert_eq!(acceptor.next().await, Arrival::Message(DIALLER, urgent.clone()));
    // The kernel begins to stamp packets a little after it has been asked to.
    assert!(timeout(WAIT, acceptor.next()).await.is_err());

    send(&routine);
    assert!(timeout(WAIT, acceptor.next()).await.is_err());
    let mut fetched = Vec::new();
    acceptor.network.receive_hushed(DIALLER, |it| fetched.push(it));
    assert!(
        matches!(fetched[..], [Arrival::Message(_, Toy::Routine(it))] if it >= WAIT / 2),
        "{fetched:?}"
    );

    for message in [&routine, &urgent] {
        send(message);
    }
    for message in [routine, urgent] {
        assert_eq!(acceptor.next().await, Arrival::Message(DIALLER, message));
    }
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
    old.expect_both_channels_closed().await;
    new.send(Toy::Heartbeat(1)).await;
    assert_eq!(acceptor.next().await, Arrival::Message(DIALLER, Toy::Heartbeat(1)));
}

#[tokio::test]
async fn delayed_attempts_leave_a_live_connection_alone() {
    let (mut acceptor, address) = End::acceptor(None).await;
    let mut overtaken = Attempt::greet(&address).await;
    let mut live = Attempt::open(&address, &mut acceptor).await;
    overtaken.confirm().await;
    let abandoned = Attempt::greet(&address).await;
    let both_closed = async {
        overtaken.expect_both_channels_closed().await;
        abandoned.expect_both_channels_closed().await;
    };
    tokio::select! {
        () = both_closed => {}
        arrival = acceptor.next() => panic!("a delayed attempt caused {arrival:?}"),
    }
    live.send(Toy::Heartbeat(1)).await;
    assert_eq!(acceptor.next().await, Arrival::Message(DIALLER, Toy::Heartbeat(1)));
}

#[tokio::test]
async fn a_dialler_that_wants_somebody_else_is_refused() {
    let (_acceptor, address) = End::acceptor(None).await;
    let misdirected = hello(DIALLER, Peer::Node(NodeId(9)));
    assert!(greet(&address, credential(DIALLER).client(), misdirected).await.is_err());
}

#[tokio::test]
async fn unauthorized_peers_are_refused_and_leave_a_live_connection_alone() {
    let (mut acceptor, address) = End::acceptor(None).await;
    let mut live = Attempt::open(&address, &mut acceptor).await;

    let (gateway, witness) = (Peer::Gateway(GatewayId(1)), Peer::Witness(WitnessId(1)));
    let namesake = Identity::new("namesake", Role::Node(Site::A, NodeId(1))).unwrap();
    let foreign = Authority::generate().unwrap().issue(&namesake, &Terms::default()).unwrap();
    // These two trust the acceptor, so it is the acceptor that has to refuse.
    let showing = |certificate| {
        let mut tls = Arc::unwrap_or_clone(credential(DIALLER).client());
        tls.client_auth_cert_resolver = certificate;
        Arc::new(tls)
    };
    let anonymous = ClientConfig::builder_with_provider(foreign.client().crypto_provider().clone())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(tokio_rustls::rustls::RootCertStore::empty())
        .with_no_client_auth();
    for (tls, claimed) in [
        (showing(anonymous.client_auth_cert_resolver), DIALLER),
        (showing(foreign.client().client_auth_cert_resolver.clone()), DIALLER),
        (credential(gateway).client(), DIALLER),
        (credential(Peer::Node(NodeId(3))).client(), DIALLER),
        (credential_as(Role::Admin).client(), DIALLER),
        (credential_as(Role::Host).client(), gateway),
        (credential(witness).client(), witness),
    ] {
        assert!(greet(&address, tls, hello(claimed, ACCEPTOR)).await.is_err());
    }
    let (mut plain, mut said) = (TcpStream::connect(&address).await.unwrap(), Vec::new());
    plain.write_all(&hello(DIALLER, ACCEPTOR).encode()).await.unwrap();
    let _ = plain.read_to_end(&mut said).await;
    assert!(said.len() < Hello::LEN);

    live.send(Toy::Heartbeat(1)).await;
    assert_eq!(acceptor.next().await, Arrival::Message(DIALLER, Toy::Heartbeat(1)));
}

#[tokio::test]
async fn a_dialler_says_nothing_to_an_acceptor_that_is_somebody_else() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let _dialler = End::dialler(&listener.local_addr().unwrap().to_string());
    let tls = credential(Peer::Gateway(GatewayId(2))).server(Anonymous::Refused);
    let mut handshakes = 0;
    while handshakes < 2 {
        let (stream, _) = listener.accept().await.unwrap();
        if let Ok(mut stream) = tokio_rustls::TlsAcceptor::from(tls.clone()).accept(stream).await {
            assert!(stream.read_u8().await.is_err());
            handshakes += 1;
        }
    }
}

#[tokio::test]
async fn a_peer_that_claims_the_wrong_site_is_dropped() {
    let (mut acceptor, address) = End::acceptor(None).await;
    let mut attempt = Attempt::open(&address, &mut acceptor).await;
    attempt.send(Toy::Claim(Site::A)).await;
    assert_eq!(acceptor.next().await, Arrival::Message(DIALLER, Toy::Claim(Site::A)));
    attempt.send(Toy::Claim(Site::B)).await;
    assert_eq!(acceptor.next().await, Arrival::Disconnected(DIALLER));
}

#[tokio::test]
async fn an_acceptor_closes_and_refuses_a_revoked_peer_until_it_is_accepted_again() {
    let (mut acceptor, address) = End::acceptor(None).await;
    let open = Attempt::open(&address, &mut acceptor).await;
    acceptor.revocations.set([DIALLER]);
    assert_eq!(acceptor.next().await, Arrival::Disconnected(DIALLER));
    open.expect_both_channels_closed().await;
    assert!(greet(&address, credential(DIALLER).client(), hello(DIALLER, ACCEPTOR)).await.is_err());

    acceptor.revocations.set([]);
    let mut half_open = Attempt::greet(&address).await;
    acceptor.revocations.set([DIALLER]);
    half_open.confirm().await;
    tokio::select! {
        arrival = acceptor.next() => panic!("the acceptor got {arrival:?}"),
        () = half_open.expect_both_channels_closed() => {}
    }
}

#[tokio::test]
async fn a_dialler_closes_its_connection_to_a_revoked_peer_and_dials_once_it_is_accepted_again() {
    let (mut dialler, mut acceptor) = connected_pair(None).await;
    dialler.revocations.set([ACCEPTOR]);
    assert_eq!(dialler.next().await, Arrival::Disconnected(ACCEPTOR));
    assert_eq!(acceptor.next_beside(&mut dialler).await, Arrival::Disconnected(DIALLER));
    dialler.revocations.set([]);
    assert_eq!(dialler.next().await, Arrival::Connected(ACCEPTOR));
}

#[tokio::test]
async fn a_revoked_peer_does_not_count_as_one_that_is_dialled_in_vain() {
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut dialler = End::dialler(&silent.local_addr().unwrap().to_string());
    for is_revoked in [false, true, false] {
        dialler.revocations.set(is_revoked.then_some(ACCEPTOR));
        let mut is_counted = false;
        dialler.network.survey(|peer, _, _| is_counted |= peer == ACCEPTOR);
        assert_eq!(is_counted, !is_revoked);
    }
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
async fn an_acceptor_that_takes_seconds_over_every_handshake_is_reached() {
    let (_acceptor, address) = End::acceptor(None).await;
    let slow = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut dialler = End::dialler(&slow.local_addr().unwrap().to_string());
    tokio::spawn(async move {
        loop {
            let ((mut near, _), address) = (slow.accept().await.unwrap(), address.clone());
            tokio::spawn(async move {
                let mut far = TcpStream::connect(address).await?;
                tokio::time::sleep(Duration::from_secs(3)).await;
                tokio::io::copy_bidirectional(&mut near, &mut far).await
            });
        }
    });
    assert_eq!(dialler.next().await, Arrival::Connected(ACCEPTOR));
}

#[tokio::test]
async fn garbage_on_one_channel_closes_both() {
    let (mut acceptor, address) = End::acceptor(None).await;
    let mut attempt = Attempt::open(&address, &mut acceptor).await;
    attempt.data.write_all(b"GET / HTTP/1.1\r\n").await.unwrap();
    assert_eq!(acceptor.next().await, Arrival::Disconnected(DIALLER));
    attempt.expect_both_channels_closed().await;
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

    // Heartbeats get through until the file has been noticed.
    let mut held = 0;
    loop {
        acceptor.network.send(DIALLER, &Toy::Heartbeat(held));
        match timeout(Duration::from_millis(500), dialler.next_beside(&mut acceptor)).await {
            Ok(_) => held += 1,
            Err(_) => break,
        }
        assert!(held < 5_000_000, "the cut never took effect");
    }
    dialler.network.send(ACCEPTOR, &Toy::Heartbeat(0));
    assert_eq!(
        acceptor.next_beside(&mut dialler).await,
        Arrival::Message(DIALLER, Toy::Heartbeat(0))
    );

    std::fs::remove_file(&file).unwrap();
    let released = dialler.next_beside(&mut acceptor).await;
    assert_eq!(released, Arrival::Message(ACCEPTOR, Toy::Heartbeat(held)));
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
async fn highly_compressed_data_arrives_in_bounded_batches() {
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

/// Sends `bytes` in place of a hello, and returns all that is said before the stream ends.
async fn answer_to(address: &str, bytes: &[u8]) -> Vec<u8> {
    let (tls, mut said) = (TlsConnector::from(credential(DIALLER).client()), Vec::new());
    let stream = TcpStream::connect(address).await.unwrap();
    let mut stream = tls.connect(server_name(), stream).await.unwrap();
    stream.write_all(bytes).await.unwrap();
    _ = stream.read_to_end(&mut said).await;
    said
}

#[tokio::test]
async fn a_peer_of_0_4_0_is_told_the_versions_and_refused() {
    let (_acceptor, address) = End::acceptor(None).await;
    let hello = Hello { versions: Versions::only(Version::SNAPSHOTS), ..hello(DIALLER, ACCEPTOR) };
    assert_eq!(answer_to(&address, &hello.encode()).await, hello.answer(Versions::ALL).encode());
}

#[tokio::test]
async fn an_older_peer_is_welcome_until_a_later_version_is_in_force() {
    let (mut acceptor, address) = End::acceptor(None).await;
    let mut older = End::dialler_with(&address, InForce::without_folder(Version::OLDEST));
    assert_eq!(older.next().await, Arrival::Connected(ACCEPTOR));
    assert_eq!(acceptor.next().await, Arrival::Connected(DIALLER));
    older.network.stop_dialling(ACCEPTOR);

    acceptor.in_force.learn(Version::NEWEST);
    assert_eq!(acceptor.next().await, Arrival::Disconnected(DIALLER));
    let hello = Hello { versions: Versions::only(Version::OLDEST), ..hello(DIALLER, ACCEPTOR) };
    let refusal = hello.answer(Versions::only(Version::NEWEST));
    assert_eq!(answer_to(&address, &hello.encode()).await, refusal.encode());
}

#[tokio::test]
async fn a_build_that_is_held_back_takes_no_message_of_a_later_version() {
    let (mut acceptor, address) = End::acceptor(None).await;
    let mut older = End::dialler_with(&address, InForce::without_folder(Version::OLDEST));
    assert_eq!(older.next().await, Arrival::Connected(ACCEPTOR));
    assert_eq!(acceptor.next().await, Arrival::Connected(DIALLER));
    acceptor.network.send(DIALLER, &Toy::Of(Version::NEWEST));
    assert_eq!(older.next_beside(&mut acceptor).await, Arrival::Disconnected(ACCEPTOR));
}

/// Relays to `target`. A stream stops for good where its first 8 KiB end, in the direction that is named.
async fn relay_of_small_streams(target: String, stops_answers: bool) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let (near, far) =
                (near.into_split(), TcpStream::connect(&target).await.unwrap().into_split());
            for (mut from, mut to, stops) in
                [(near.0, far.1, !stops_answers), (far.0, near.1, stops_answers)]
            {
                tokio::spawn(async move {
                    let mut passed = (&mut from).take(if stops { 8 << 10 } else { u64::MAX });
                    _ = tokio::io::copy(&mut passed, &mut to).await;
                    _ = tokio::io::copy(&mut from, &mut tokio::io::sink()).await;
                    std::future::pending::<()>().await;
                });
            }
        }
    });
    address
}

#[tokio::test]
async fn a_path_that_drops_large_messages_either_way_is_reported_and_stays_connected() {
    let troubles = async |stops_answers: Option<bool>| {
        let (mut acceptor, mut address) = End::acceptor(None).await;
        if let Some(stops_answers) = stops_answers {
            address = relay_of_small_streams(address, stops_answers).await;
        }
        let in_force = InForce::default();
        in_force.learn(Version::TAGGED);
        let mut dialler = End::dialler_with(&address, in_force);
        assert_eq!(dialler.next().await, Arrival::Connected(ACCEPTOR));
        assert_eq!(acceptor.next().await, Arrival::Connected(DIALLER));
        for _ in 0..if stops_answers.is_some() { 60 } else { 26 } {
            if dialler.network.troubled_paths().is_empty() {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        }
        dialler.network.send(ACCEPTOR, &Toy::Heartbeat(1));
        let arrival = acceptor.next_beside(&mut dialler).await;
        assert_eq!(arrival, Arrival::Message(DIALLER, Toy::Heartbeat(1)));
        dialler.network.troubled_paths()
    };
    let found = tokio::join!(troubles(Some(false)), troubles(Some(true)), troubles(None));
    let failed = vec![(ACCEPTOR, PathTrouble::FailsRehearsal)];
    assert_eq!(found, (failed.clone(), failed, Vec::new()));
}
