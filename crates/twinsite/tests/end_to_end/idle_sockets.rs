//! Sockets that never authenticate lock nobody out.
//!
//! A listener that stopped accepting would let a caller in once the idle sockets had timed out. So
//! as not to judge speed, these tests check the order of events: the caller is served while most
//! idle sockets are still open, and the listener has closed a few to stay within its bounds.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::harness::*;

/// How many sockets of either kind a listener keeps. One for NBD keeps more, if it has the files.
const KEPT: usize = 2048;
const KEPT_FOR_NBD_MAX: usize = 16_384;

/// How many more a flood has, and how many of all may be closed.
const EXCESS: usize = 152;
const CLOSED_MAX: usize = 550;

fn is_open(mut socket: &TcpStream) -> bool {
    socket.set_nonblocking(true).unwrap();
    std::io::copy(&mut socket, &mut std::io::sink())
        .is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

/// Floods `address` with silent sockets, and then with sockets that stall after `first_bytes`.
fn serves_despite_floods(address: &str, kept: usize, first_bytes: &[u8], mut call: impl FnMut()) {
    for bytes in [&[], first_bytes] {
        let open = |_| {
            let mut socket = TcpStream::connect(address).unwrap();
            // The listener may have evicted it already.
            let _ = socket.write_all(bytes);
            socket
        };
        // On a busy machine the idle sockets may time out first, and such a round shows nothing.
        eventually(&format!("{address} serves a caller before idle sockets time out"), || {
            let flood = Vec::from_iter((0..kept + EXCESS).map(open));
            call();
            let closed = flood.iter().filter(|socket| !is_open(socket)).count();
            (1..CLOSED_MAX).contains(&closed)
        });
    }
}

#[test]
fn every_listener_serves_callers_while_it_is_flooded() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let lab = Lab::with_volume("1MiB");
    let (manifest, tls_record) = (lab.manifest(), [0x16]);

    let tls_api = manifest["tls_api"].as_str().unwrap();
    serves_despite_floods(&lab.setting("manager-0", "listen"), KEPT, &tls_record, || {
        let args = format!("--api {tls_api} --credential lab/credentials/admin.pem volume list");
        lab.run(TWINSITE, &args).succeeds();
    });

    let plain_api = manifest["api"].as_str().unwrap().strip_prefix("http://").unwrap();
    serves_despite_floods(plain_api, KEPT, b"GET /v1/status HTTP/1.1\r\n\r\n", || {
        lab.admin("volume list").succeeds();
    });

    let metrics = lab.setting("a-node-0", "metrics");
    serves_despite_floods(&metrics, KEPT, b"G", || {
        let (mut socket, mut answer) = (TcpStream::connect(&metrics).unwrap(), String::new());
        socket.write_all(b"GET /healthz HTTP/1.1\r\n\r\n").unwrap();
        socket.read_to_string(&mut answer).unwrap();
        assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
    });

    let mut established = lab.connect("a", "v");
    let kept = maximum.map_or(usize::MAX, |files| files as usize / 3).clamp(KEPT, KEPT_FOR_NBD_MAX);
    serves_despite_floods(&lab.gateway("a"), kept, &1u32.to_be_bytes(), || {
        drop(lab.connect("a", "v"))
    });
    established.read(0, 4 * KIB).unwrap();

    // Nodes accept with the same code as the witness.
    let connections = || {
        let log = std::fs::read_to_string(lab.path("lab/logs/witness-0.log")).unwrap();
        log.matches("connected peer=Node(NodeId(1000))").count()
    };
    serves_despite_floods(&lab.setting("witness-0", "listen"), KEPT, &tls_record, || {
        lab.control("kill a-node-0").succeeds();
        let before = connections();
        lab.control("start a-node-0").succeeds();
        eventually("the node reaches the witness", || connections() > before);
    });
}
