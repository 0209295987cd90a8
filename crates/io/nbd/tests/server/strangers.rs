//! What callers that open no export, or open many, can cost the others.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{LocalSet, spawn_local};
use twinsite_nbd::rig::{Backend, Reply, serve};
use twinsite_nbd::wire::{command, option, option_reply};
use twinsite_nbd::{
    Caller, Command, ConnectionError, Export, Limits, Listener, Refusal, RequestInfo,
};

use crate::client::*;

#[test]
fn only_options_that_name_an_export_may_be_repeated_without_end() {
    run(async {
        let mut client = Client::new(memory()).greet(3).await;
        for _ in 0..100 {
            let verdict = client.verdict(option::INFO, &info_request("disk")).await;
            assert_eq!(verdict, option_reply::ACK);
        }
        client.put(&encode_option(option::LIST, &[]).repeat(100)).await;
        assert!(matches!(client.ending().await, Err(ConnectionError::TooManyOptions)));
    });
}

/// A backend with no exports, which takes a millisecond to find that out.
#[derive(Default)]
struct SlowToList {
    lists: Cell<usize>,
}

impl Backend for SlowToList {
    type Volume = ();
    type Permit = ();

    fn list(&self, _: Option<&str>) -> Vec<String> {
        std::thread::sleep(Duration::from_millis(1));
        self.lists.update(|lists| lists + 1);
        Vec::new()
    }

    async fn find(&self, _: &str, _: Caller<'_>) -> Result<Export<()>, Refusal> {
        Err(Refusal::Unknown)
    }

    async fn permit(&self, (): &(), _: RequestInfo) {}

    fn submit(&self, (): &(), _: Command, _: Reply, (): ()) {}
}

#[tokio::test]
async fn other_work_runs_between_the_steps_of_many_handshakes() {
    const CALLERS: usize = 50;
    const LISTS: usize = 4;
    let test = async {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, backend) = (listener.local_addr().unwrap(), Rc::new(SlowToList::default()));
        let mut callers = Vec::new();
        for _ in 0..CALLERS {
            let mut caller = TcpStream::connect(address).await.unwrap();
            let options = encode_option(option::LIST, &[]).repeat(LISTS);
            caller.write_all(&[&[0, 0, 0, 3], &options[..]].concat()).await.unwrap();
            callers.push(caller);
        }
        spawn_local(serve(Listener::Tcp(listener), None, backend.clone(), Limits::default()));
        while backend.lists.get() < CALLERS * LISTS {
            let before = backend.lists.get();
            tokio::task::yield_now().await;
            let steps = backend.lists.get() - before;
            assert!(steps <= 2, "{steps} slow steps were taken in a row");
        }
    };
    LocalSet::new().run_until(test).await;
}

#[tokio::test]
async fn one_host_cannot_hold_every_connection() {
    let test = async {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let limits = Limits { host_connections: 2, ..Limits::default() };
        spawn_local(serve(Listener::Tcp(listener), None, memory(), limits));
        let mut bytes = [&[0, 0, 0, 3], &encode_option(option::EXPORT_NAME, b"disk")[..]].concat();
        header(command::READ, 0, 512).encode(&mut bytes);
        let mut open = Vec::new();
        for is_served in [true, true, false] {
            let mut stream = TcpStream::connect(address).await.unwrap();
            stream.write_all(&bytes).await.unwrap();
            assert_eq!(stream.read_exact(&mut [0; 512]).await.is_ok(), is_served);
            open.push(stream);
        }
    };
    LocalSet::new().run_until(test).await;
}

#[tokio::test]
async fn thousands_of_hosts_that_connect_at_once_are_all_served() {
    const HOSTS: usize = 3000;
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    let test = async {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        spawn_local(serve(Listener::Tcp(listener), None, memory(), Limits::default()));
        let mut hosts = Vec::new();
        for _ in 0..HOSTS {
            let mut host = TcpStream::connect(address).await.unwrap();
            host.read_exact(&mut [0; 18]).await.unwrap();
            hosts.push(host);
        }
        let mut bytes = encode_option(option::EXPORT_NAME, b"disk");
        header(command::READ, 0, 512).encode(&mut bytes);
        for step in [&[0, 0, 0, 3], &bytes[..]] {
            for host in &mut hosts {
                host.write_all(step).await.unwrap();
            }
        }
        for host in &mut hosts {
            host.read_exact(&mut [0; 512]).await.unwrap();
        }
    };
    LocalSet::new().run_until(test).await;
}
