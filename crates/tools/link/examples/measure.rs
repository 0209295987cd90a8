//! Measures the link's accuracy and throughput: `cargo run --release -p twinsite-link --example
//! measure`. The figures in `journal/link-timing.md` come from here.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use twinsite_link::{End, Link, Place, Shape};

fn main() -> io::Result<()> {
    let echo = echo_server()?;
    report("loopback alone", round_trips(echo, 3000)?);
    for (bandwidth, streams) in [("10Gbit", 1), ("10Gbit", 8), ("100Gbit", 8), ("100Mbit", 64)] {
        let shape = Shape { bandwidth: bandwidth.parse().expect("a speed"), ..Shape::default() };
        let mut link = Link::start(shape)?;
        let via = route(&mut link, echo);
        if streams == 1 {
            report("idle link of 1.5 ms", round_trips(via, 3000)?);
            report("the same, one way, to a receiver that never sleeps", one_way(&mut link)?);
            report("the same, with a packet every 0.15 ms", dense(&mut link)?);
        }
        (0..streams).try_for_each(|_| flood(via))?;
        thread::sleep(Duration::from_millis(500));
        let (before, start) = (link.stats(), Instant::now());
        let times = round_trips(via, 200)?;
        let gbit = |bytes: u64| bytes as f64 * 8e-9 / start.elapsed().as_secs_f64();
        let out = gbit(link.stats().a_to_b_bytes - before.a_to_b_bytes);
        let back = gbit(link.stats().b_to_a_bytes - before.b_to_a_bytes);
        report(&format!("{bandwidth}, {streams} streams at {out:.3} and {back:.3} Gb/s"), times);
    }
    Ok(())
}

fn route(link: &mut Link, target: SocketAddr) -> SocketAddr {
    static ROUTES: AtomicU16 = AtomicU16::new(0);
    let number = ROUTES.fetch_add(1, Relaxed);
    let end = |place: Place| End { number, name: place.name().into(), place };
    link.add_pair(end(Place::A), end(Place::B), target)
}

fn one_way_pair(link: &mut Link) -> io::Result<(TcpStream, TcpStream)> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let near = TcpStream::connect(route(link, listener.local_addr()?))?;
    let (far, _) = listener.accept()?;
    near.set_nodelay(true)?;
    far.set_nonblocking(true)?;
    Ok((near, far))
}

fn dense(link: &mut Link) -> io::Result<Vec<Duration>> {
    let (mut near, mut far) = one_way_pair(link)?;
    let (mut sent, mut times) = (Vec::<Instant>::new(), Vec::new());
    while times.len() < 20_000 {
        if sent.last().is_none_or(|last| last.elapsed() > Duration::from_micros(150)) {
            sent.push(Instant::now());
            near.write_all(&[0])?;
        }
        if far.read(&mut [0]).is_ok() {
            times.push(sent[times.len()].elapsed());
        }
    }
    Ok(times)
}

fn one_way(link: &mut Link) -> io::Result<Vec<Duration>> {
    let (mut near, mut far) = one_way_pair(link)?;
    let trip = |_| {
        let start = Instant::now();
        near.write_all(&[0])?;
        while far.read(&mut [0]).is_err() {}
        Ok(start.elapsed())
    };
    (0..3000).map(trip).collect()
}

fn echo_server() -> io::Result<SocketAddr> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?;
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            thread::spawn(move || {
                client.set_nodelay(true)?;
                io::copy(&mut io::BufReader::with_capacity(1 << 18, &client), &mut &client)
            });
        }
    });
    Ok(address)
}

fn flood(address: SocketAddr) -> io::Result<()> {
    let mut writer = TcpStream::connect(address)?;
    let mut reader = writer.try_clone()?;
    let (data, mut room) = (vec![0; 1 << 18], vec![0; 1 << 18]);
    thread::spawn(move || while writer.write_all(&data).is_ok() {});
    thread::spawn(move || while reader.read_exact(&mut room).is_ok() {});
    Ok(())
}

fn round_trips(address: SocketAddr, count: usize) -> io::Result<Vec<Duration>> {
    let mut socket = TcpStream::connect(address)?;
    socket.set_nodelay(true)?;
    let mut block = [0; 4096];
    let round_trip = |_| {
        let start = Instant::now();
        socket.write_all(&block)?;
        socket.read_exact(&mut block)?;
        Ok(start.elapsed())
    };
    // The first also pays for the handshake.
    (0..=count).map(round_trip).collect::<io::Result<Vec<_>>>().map(|mut times| times.split_off(1))
}

fn report(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let at = |percent: usize| times[(times.len() - 1) * percent / 100].as_secs_f64() * 1e3;
    let (least, median, p90, p99) = (at(0), at(50), at(90), at(99));
    println!("{what}: min {least:.3}, p50 {median:.3}, p90 {p90:.3}, p99 {p99:.3} ms");
}
