//! Connections that move between a server's threads in their handshake.

use std::collections::{HashMap, HashSet};
use std::rc::Rc;
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, ThreadId};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use tokio::task::{LocalSet, spawn_local};
use tokio_rustls::TlsConnector;
use twinsite_identity::{Authority, Credential, Identity, Role, Terms, server_name};
use twinsite_nbd::memory::Volume;
use twinsite_nbd::wire::{allocation, chunk, command, option, option_reply};
use twinsite_nbd::{
    Backend, Command, ConnectionId, Export, Limits, Listener, Reply, RequestInfo, ServerPart, Tls,
    serve,
};
use twinsite_protocol::types::ids::{GatewayId, Site};

use crate::client::*;

const THREADS: usize = 3;

/// Enough names that every thread serves some of them.
const NAMES: usize = 24;

trait Stream: AsyncRead + AsyncWrite + Unpin {}
impl<S: AsyncRead + AsyncWrite + Unpin> Stream for S {}

type AnyClient = Client<Box<dyn Stream>, ()>;

/// The thread that ran a request, and the host that sent it.
type Origin = (ThreadId, Option<String>);

/// Serves an empty volume under every name that begins with "disk". All threads share one.
#[derive(Clone, Default)]
struct Observer {
    /// The requests to each export.
    requests: Arc<Mutex<HashMap<String, Vec<Origin>>>>,
    /// If this is set, the next request blocks its thread until the sender is dropped.
    stall: Arc<Mutex<Option<mpsc::Receiver<()>>>>,
}

impl Backend for Observer {
    type Volume = (String, Option<String>, Volume);
    type Permit = ();

    fn list(&self, _: Option<&str>) -> Vec<String> {
        Vec::new()
    }

    async fn find(&self, name: &str, host: Option<&str>) -> Option<Export<Self::Volume>> {
        let volume = (name.to_owned(), host.map(str::to_owned), Volume::default());
        name.starts_with("disk").then_some(Export { size: SIZE, volume })
    }

    async fn permit(&self, _: &Self::Volume, _: RequestInfo) {}

    fn submit(&self, (name, host, volume): &Self::Volume, command: Command, reply: Reply, (): ()) {
        let stall = self.stall.lock().unwrap().take();
        let request = (thread::current().id(), host.clone());
        self.requests.lock().unwrap().entry(name.clone()).or_default().push(request);
        if let Some(stall) = stall {
            stall.recv().expect_err("nothing is sent");
        }
        reply.send(Ok(volume.apply(command)));
    }

    fn abandon(&self, _: ConnectionId) {}
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Family {
    Tcp,
    Unix,
}

/// A server that accepts on the test's thread, and serves its exports on [`THREADS`] others.
struct Server {
    observer: Observer,
    family: Family,
    address: String,
    /// The credential with which clients start TLS, if they do.
    host: Option<Credential>,
    _dir: tempfile::TempDir,
}

impl Server {
    async fn start(family: Family, uses_tls: bool) -> Server {
        let (authority, dir) = (Authority::generate().unwrap(), tempfile::tempdir().unwrap());
        let issue = |name, role| {
            authority.issue(&Identity::new(name, role).unwrap(), &Terms::default()).unwrap()
        };
        let tls = Tls::offered(&issue("gateway", Role::Gateway(Site::A, GatewayId(0))));
        let (address, listener) = if family == Family::Tcp {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            (listener.local_addr().unwrap().to_string(), Listener::Tcp(listener))
        } else {
            let path = dir.path().join("nbd");
            (path.display().to_string(), Listener::Unix(UnixListener::bind(path).unwrap()))
        };
        let (observer, (accepting, serving)) =
            (Observer::default(), ServerPart::divide(listener, THREADS));
        for part in serving {
            let (tls, observer) = (Some(tls.clone()), observer.clone());
            thread::spawn(move || block_on(serve(part, tls, Rc::new(observer), Limits::default())));
        }
        spawn_local(serve(accepting, Some(tls), Rc::new(observer.clone()), Limits::default()));
        let host = uses_tls.then(|| issue("host", Role::Host));
        Server { observer, family, address, host, _dir: dir }
    }

    async fn connect(&self) -> AnyClient {
        let stream: Box<dyn Stream> = match self.family {
            Family::Tcp => Box::new(TcpStream::connect(&self.address).await.unwrap()),
            Family::Unix => Box::new(UnixStream::connect(&self.address).await.unwrap()),
        };
        Client { stream, server: () }.greet(3).await
    }

    /// Starts TLS, if this server's clients use it.
    async fn secure(&self, mut client: AnyClient) -> AnyClient {
        let Some(host) = &self.host else { return client };
        assert_eq!(client.verdict(option::STARTTLS, &[]).await, option_reply::ACK);
        let stream = TlsConnector::from(host.client()).connect(server_name(), client.stream).await;
        Client { stream: Box::new(stream.unwrap()), server: () }
    }

    async fn open(&self, export: &str) -> AnyClient {
        let mut client = self.secure(self.connect().await).await;
        assert_eq!(client.verdict(option::GO, &info_request(export)).await, option_reply::ACK);
        client
    }

    /// Checks that one thread has run all the requests to `export`, for the right host.
    fn thread_of(&self, export: &str) -> ThreadId {
        let requests = &self.observer.requests.lock().unwrap()[export];
        let expected = (requests[0].0, self.host.as_ref().map(|_| "host".to_owned()));
        assert!(requests.iter().all(|request| *request == expected), "{requests:?}");
        assert_ne!(expected.0, thread::current().id(), "the accepting thread serves no export");
        expected.0
    }
}

fn block_on<T>(work: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    LocalSet::new().block_on(&runtime, work)
}

fn on_every_transport(test: impl AsyncFn(Server)) {
    for family in [Family::Tcp, Family::Unix] {
        for uses_tls in [false, true] {
            let test = async { test(Server::start(family, uses_tls).await).await };
            let limited = async { tokio::time::timeout(Duration::from_secs(60), test).await };
            block_on(limited).expect("the test hung");
        }
    }
}

fn names(prefix: &str) -> impl Iterator<Item = String> {
    (0..NAMES).map(move |number| format!("{prefix}{number}"))
}

#[test]
fn a_connection_keeps_what_it_negotiated_however_often_it_moves() {
    on_every_transport(async |server| {
        for (export, unknown) in names("disk").zip(names("nothing")) {
            // This moves the connection before any TLS handshake.
            let mut client = server.connect().await;
            let verdict = client.verdict(option::GO, &info_request(&unknown)).await;
            assert_eq!(verdict, option_reply::UNKNOWN);

            let mut client = server.secure(client).await;
            client.option(option::STRUCTURED_REPLY, &[]).await;
            client.option(option::SET_META_CONTEXT, &contexts(&export, allocation::NAME)).await;
            for (other, unknown) in names("disk").zip(names("nothing")).take(6) {
                let known = client.verdict(option::INFO, &info_request(&other)).await;
                let unknown = client.verdict(option::GO, &info_request(&unknown)).await;
                assert_eq!((known, unknown), (option_reply::ACK, option_reply::UNKNOWN));
            }
            assert_eq!(client.verdict(option::GO, &info_request(&export)).await, option_reply::ACK);

            assert_eq!(client.call(header(command::WRITE, 0, 1 << 20), 7).await.error, 0);
            let read = client.call(header(command::READ, 0, 512), 0).await;
            assert_eq!((read.data, read.chunks), (vec![7; 512], vec![chunk::DATA]));
            let status = client.call(header(command::BLOCK_STATUS, 0, 512), 0).await;
            assert_eq!(status.runs, [(512, 0)]);

            server.open(&export).await.call(header(command::READ, 0, 512), 0).await;
            server.thread_of(&export);
        }
        let threads: HashSet<_> = names("disk").map(|export| server.thread_of(&export)).collect();
        assert_eq!(threads.len(), THREADS);
    });
}

/// Under TLS the request has been read from the socket by the time that the connection moves.
#[test]
fn a_request_that_was_sent_before_the_move_is_served_and_the_close_is_seen() {
    on_every_transport(async |server| {
        let mut client = server.secure(server.connect().await).await;
        let (mut bytes, read) =
            (encode_option(option::EXPORT_NAME, b"disk"), header(command::READ, 0, 512));
        read.encode(&mut bytes);
        header(command::DISCONNECT, 0, 0).encode(&mut bytes);
        client.put(&bytes).await;
        assert_eq!(client.take(10).await[..8], SIZE.to_be_bytes());
        assert_eq!(client.receive(read).await.data, [0; 512]);
        assert_eq!(client.stream.read(&mut [0]).await.unwrap(), 0);
        server.thread_of("disk");
    });
}

#[test]
fn a_stalled_thread_delays_only_its_own_exports() {
    on_every_transport(async |server| {
        let read = header(command::READ, 0, 512);
        for export in names("disk") {
            server.open(&export).await.call(read, 0).await;
        }
        let (mut stalled, (resume, stall)) = (server.open("disk0").await, mpsc::channel());
        let mut late = server.secure(server.connect().await).await;
        *server.observer.stall.lock().unwrap() = Some(stall);
        stalled.send(read, 0).await;
        while server.observer.stall.lock().unwrap().is_some() {
            settle().await;
        }
        late.put(&encode_option(option::EXPORT_NAME, b"disk0")).await;

        let stalled_thread = server.thread_of("disk0");
        for export in names("disk").filter(|export| server.thread_of(export) != stalled_thread) {
            assert_eq!(server.open(&export).await.call(read, 0).await.error, 0);
        }
        drop(resume);
        assert_eq!(stalled.receive(read).await.error, 0);
        late.take(10).await;
        assert_eq!(late.call(read, 0).await.error, 0);
    });
}
