//! The link between real sockets. Only lower bounds on time are judged.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use twinsite_link::{Cut, End, Link, Place, Shape, address};

const PATIENCE: Duration = Duration::from_secs(60);

/// Many round trips: what is going to leak has leaked by then.
const QUIET: Duration = Duration::from_millis(200);

/// A route from a process in site a to a server in site b.
struct Path {
    via: SocketAddr,
    server: TcpListener,
}

impl Path {
    fn new(link: &mut Link, from: &str, to: &str) -> Path {
        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let end =
            |name: &str, place| End { number: name.as_bytes()[0].into(), name: name.into(), place };
        let via =
            link.add_pair(end(from, Place::A), end(to, Place::B), server.local_addr().unwrap());
        Path { via, server }
    }

    fn dial(&self) -> TcpStream {
        TcpStream::connect(self.via).unwrap()
    }

    fn connect(&self) -> (TcpStream, TcpStream) {
        (self.dial(), self.server.accept().unwrap().0)
    }
}

fn link(bandwidth: &str) -> Link {
    Link::start(Shape { bandwidth: bandwidth.parse().unwrap(), ..Shape::default() }).unwrap()
}

fn cuts(pairs: &[(&str, &str)]) -> Vec<Cut> {
    pairs
        .iter()
        .map(|&(from, to)| Cut { from: [from.into()].into(), to: [to.into()].into() })
        .collect()
}

fn pattern(bytes: usize) -> Vec<u8> {
    (0..bytes).map(|index| (index % 251) as u8).collect()
}

fn passes(mut from: &TcpStream, mut to: &TcpStream) {
    from.write_all(b"ping").unwrap();
    let mut heard = [0; 4];
    to.set_read_timeout(Some(PATIENCE)).unwrap();
    to.read_exact(&mut heard).unwrap();
    assert_eq!(&heard, b"ping");
}

fn hears_nothing(mut socket: &TcpStream) {
    socket.set_read_timeout(Some(QUIET)).unwrap();
    assert_eq!(socket.read(&mut [0]).map_err(|error| error.kind()), Err(ErrorKind::WouldBlock));
}

fn rest_of(mut socket: &TcpStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.read_to_end(&mut bytes).unwrap();
    bytes
}

#[test]
fn no_round_trip_is_short() {
    let mut link = link("10Gbit");
    let (near, far) = Path::new(&mut link, "x", "y").connect();
    for _ in 0..200 {
        let start = Instant::now();
        passes(&near, &far);
        passes(&far, &near);
        assert!(start.elapsed() > Duration::from_micros(1400));
    }
}

#[test]
fn connections_share_one_cap_and_are_counted() {
    let mut link = link("100Mbit");
    let paths = [Path::new(&mut link, "x", "y"), Path::new(&mut link, "v", "w")];
    let (data, start) = (&pattern(2_500_000), Instant::now());
    thread::scope(|scope| {
        for (mut near, far) in paths.iter().map(Path::connect) {
            scope.spawn(move || near.write_all(data).unwrap());
            scope.spawn(move || assert!(rest_of(&far) == *data));
        }
    });
    assert!(start.elapsed() >= Duration::from_millis(400));
    assert_eq!((link.stats().a_to_b_bytes, link.stats().b_to_a_bytes), (5_000_000, 0));
}

#[test]
fn a_flood_or_a_deaf_receiver_does_not_shut_others_out() {
    let mut link = link("1Gbit");
    let path = Path::new(&mut link, "x", "y");
    let [(flooder, drain), (shouter, _deaf), (near, far)] = [(); 3].map(|()| path.connect());
    for mut sender in [flooder, shouter] {
        thread::spawn(move || while sender.write_all(&[0; 1 << 16]).is_ok() {});
    }
    thread::spawn(move || std::io::copy(&mut &drain, &mut std::io::sink()));
    while link.stats().a_to_b_bytes < 64 << 20 {
        passes(&near, &far);
    }
}

#[test]
fn a_cut_is_silent_and_leaves_no_gap() {
    let mut link = link("10Gbit");
    let (mut near, mut far) = Path::new(&mut link, "x", "y").connect();
    let (other_near, other_far) = Path::new(&mut link, "x", "z").connect();
    let data = pattern(48 << 20);
    thread::scope(|scope| {
        scope.spawn(|| {
            near.write_all(&data).unwrap();
            near.shutdown(Shutdown::Write).unwrap();
        });
        let mut heard = vec![0; 1 << 20];
        far.read_exact(&mut heard).unwrap();
        link.set_cuts(&cuts(&[("x", "y"), ("y", "x")]));
        far.set_read_timeout(Some(QUIET)).unwrap();
        assert_eq!(far.read_to_end(&mut heard).unwrap_err().kind(), ErrorKind::WouldBlock);
        passes(&other_near, &other_far);
        link.set_cuts(&cuts(&[]));
        heard.extend(rest_of(&far));
        assert!(heard == data);
    });
}

#[test]
fn a_one_way_cut_hides_even_the_senders_death() {
    let mut link = link("10Gbit");
    let (mut near, mut far) = Path::new(&mut link, "x", "y").connect();
    link.set_cuts(&cuts(&[("x", "y")]));
    near.write_all(b"last words").unwrap();
    passes(&far, &near);
    drop(near);
    for _ in 0..3 {
        far.write_all(b"anyone there?").unwrap();
        hears_nothing(&far);
    }
    link.set_cuts(&cuts(&[]));
    let mut heard = [0; 10];
    far.set_read_timeout(Some(PATIENCE)).unwrap();
    far.read_exact(&mut heard).unwrap();
    assert_eq!(&heard, b"last words");
    assert!(far.read(&mut heard).map_or_else(|e| e.kind() != ErrorKind::WouldBlock, |n| n == 0));
}

#[test]
fn callers_hang_during_a_cut_and_those_that_give_up_are_forgotten() {
    let mut link = link("10Gbit");
    link.set_cuts(&cuts(&[("y", "x")]));
    let path = Path::new(&mut link, "x", "y");
    for _ in 0..20 {
        let mut quitter = path.dial();
        quitter.write_all(b"stale").unwrap();
        quitter.shutdown(Shutdown::Write).unwrap();
        quitter.set_read_timeout(Some(PATIENCE)).unwrap();
        assert_eq!(quitter.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    }
    let mut patient = path.dial();
    patient.write_all(b"fresh").unwrap();
    hears_nothing(&patient);
    link.set_cuts(&cuts(&[]));
    let (far, _) = path.server.accept().unwrap();
    drop(patient);
    assert_eq!(rest_of(&far), b"fresh");
}

#[test]
fn a_caller_to_a_dead_target_is_hung_up_on() {
    let mut link = link("10Gbit");
    let via = Path::new(&mut link, "x", "y").via;
    assert_eq!(rest_of(&TcpStream::connect(via).unwrap()), b"");
}

#[test]
fn a_call_to_an_address_that_stands_for_no_route_is_hung_up_on() {
    let mut link = link("10Gbit");
    let path = Path::new(&mut link, "x", "y");
    let (port, [x, y]) = (path.via.port(), [b'x', b'y'].map(u16::from));
    for wrong in [([127, 0, 0, 1], port).into(), address(port, y, x), address(port, x, x)] {
        assert_eq!(rest_of(&TcpStream::connect(wrong).unwrap()), b"");
    }
}
