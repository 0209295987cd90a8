//! A client that has been replaced stays fenced, however its connection ended.

use std::io::Write;
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::time::Duration;

use serde_json::json;
use socket2::SockFilter;

use super::*;
use crate::harness::MIB;
use crate::harness::nbd::READ;

for_each_way! {
    a_replaced_client_stays_fenced_however_its_connection_ends: process grant;
    so_does_one_whose_connection_ended_before_it_was_replaced: process grant;
    so_does_one_whose_connection_ended_while_the_volume_was_shared: process anonymous;
    so_does_one_whose_gateway_was_down_when_the_volume_became_exclusive: process anonymous;
    so_does_one_that_gave_up_its_first_attempt_to_reconnect: process grant;
    a_fenced_client_is_reported_and_keeps_no_new_one_out_of_its_gateway: process grant;
}

/// Ends a connection for its client. It returns one that the gateway is to take for open.
type Ending = fn(Connection) -> Option<Connection>;

const ENDINGS: [(&str, Ending); 7] = [
    ("a goodbye", |connection| {
        disconnect(connection);
        None
    }),
    ("a proxy's close", close_without_goodbye),
    ("a proxy's close when idle", |connection| {
        std::thread::sleep(Duration::from_secs(5));
        close_without_goodbye(connection)
    }),
    ("the gateway's close", |mut connection| {
        connection.socket.write_all(&[0xff; 28]).unwrap();
        connection.expect_hang_up();
        None
    }),
    ("a cut", cut_off),
    ("a cut and a silence", |connection| {
        let connection = cut_off(connection);
        std::thread::sleep(Duration::from_secs(2));
        connection
    }),
    ("a cut with no room for replies", |mut connection| {
        connection.send(READ, 0, 8 * MIB, &[]).unwrap();
        connection.socket.peek(&mut [MaybeUninit::uninit()]).unwrap();
        // This lets the window close.
        std::thread::sleep(Duration::from_millis(500));
        cut_off(connection)
    }),
];

fn close_without_goodbye(connection: Connection) -> Option<Connection> {
    connection.socket.shutdown(Shutdown::Write).unwrap();
    connection.expect_hang_up();
    None
}

/// A firewall that has lost its state resets only the side that sends.
fn cut_off(connection: Connection) -> Option<Connection> {
    let drop_every_packet = SockFilter::new(0x06, 0, 0, 0);
    connection.socket.attach_filter(&[drop_every_packet]).unwrap();
    Some(connection)
}

#[track_caller]
fn expect_no_return(old: &Host, new: &mut Connection, seed: u64) {
    expect_fenced(old);
    expect_block(new, seed);
    write(new, seed + 1).unwrap();
}

fn a_replaced_client_stays_fenced_however_its_connection_ends(way: Way) {
    let lab = lab_with("exclusive");
    for (name, end) in ENDINGS {
        for has_been_refused in [false, true] {
            println!("{name}, refused before: {has_been_refused}");
            let (old, mut connection) = successor(&lab, way, "a", 0);
            let (_host, mut new) = successor(&lab, way, "b", 1);
            new.write(BLOCK, &noise(1, 8 * MIB - BLOCK)).unwrap();
            expect_block(&mut connection, 1);
            if has_been_refused {
                assert_eq!(write(&mut connection, 9), REFUSED);
            }
            let _open = end(connection);
            expect_no_return(&old, &mut new, 1);
        }
    }
}

fn so_does_one_whose_connection_ended_before_it_was_replaced(way: Way) {
    let lab = Lab::with_volume("8MiB");
    for (name, end) in ENDINGS {
        println!("{name}");
        let (old, connection) = successor(&lab, way, "a", 0);
        // One that its gateway takes for open is still connected.
        let open = end(connection);
        let (_host, mut new) = if open.is_some() { successor } else { writer }(&lab, way, "b", 1);
        expect_no_return(&old, &mut new, 1);
    }
}

fn so_does_one_whose_connection_ended_while_the_volume_was_shared(way: Way) {
    let lab = lab_with("shared");
    let clients = ENDINGS.map(|(_, end)| {
        let end = |(host, connection)| (host, end(connection));
        [end(reader(&lab, way, "a")), end(writer(&lab, way, "a", 0))]
    });
    lab.admin("volume set v --access exclusive").succeeds();
    let (_host, mut new) = writer(&lab, Way::Process, "b", 1);
    for ((old, _), seed) in clients.as_flattened().iter().zip(1..) {
        expect_no_return(old, &mut new, seed);
    }
}

fn so_does_one_whose_gateway_was_down_when_the_volume_became_exclusive(way: Way) {
    let lab = lab_with("shared");
    let (old, _connection) = writer(&lab, way, "a", 0);
    lab.control("kill a-gateway-0").succeeds();
    lab.admin("volume set v --access exclusive").succeeds();
    let (_host, mut new) = writer(&lab, Way::Process, "b", 1);
    lab.control("start a-gateway-0").succeeds();
    expect_no_return(&old, &mut new, 1);
}

fn so_does_one_that_gave_up_its_first_attempt_to_reconnect(way: Way) {
    let lab = lab_with("exclusive");
    let (old, _connection) = writer(&lab, way, "a", 0);
    restart_gateway(&lab, "a");
    close_without_goodbye(old.connect());
    let (_host, mut new) = writer(&lab, way, "b", 1);
    expect_no_return(&old, &mut new, 1);
}

fn a_fenced_client_is_reported_and_keeps_no_new_one_out_of_its_gateway(way: Way) {
    let lab = lab_with(if way == Way::Grant { "auto" } else { "shared" });
    let (old, mut connection) = writer(&lab, way, "a", 0);
    lab.admin("volume set v --access exclusive").succeeds();
    write(&mut connection, 1).unwrap();
    let (_host, mut new) = successor(&lab, way, "b", 2);
    assert_eq!(write(&mut connection, 9), REFUSED);
    eventually("the fence is reported", || {
        volume(&lab)["fenced"].to_string().contains("a-gateway-0")
            && lab.group("g")["fenced_volumes"] == json!(["v"])
    });
    restart_gateway(&lab, "a");
    expect_no_return(&old, &mut new, 2);

    let (_host, mut back) = successor(&lab, way, "a", 4);
    assert_eq!(write(&mut new, 9), REFUSED);
    expect_no_return(&old, &mut back, 4);
}

/// Each waits for the one before it, which may be its own host's former connection.
#[test]
fn hundreds_of_clients_that_each_write_as_soon_as_they_have_connected_get_no_error() {
    let lab = Lab::with_volume("8MiB");
    let gateway = lab.gateway("a");
    nbd::Connection::open(&gateway, "v").unwrap().write(0, &noise(0, BLOCK)).unwrap();
    let client = |number: u64| {
        let mut connection = nbd::Connection::open(&gateway, "v").unwrap();
        (connection.write(number * BLOCK, &noise(number, BLOCK)), connection)
    };
    let results = std::thread::scope(|scope| {
        let clients = Vec::from_iter((0..300).map(|number| scope.spawn(move || client(number))));
        Vec::from_iter(clients.into_iter().map(|it| it.join().unwrap()))
    });
    assert_eq!(results.iter().filter(|it| it.0.is_err()).count(), 0);
}

#[test]
fn a_check_sends_an_idle_client_nothing_before_its_write_is_whole() {
    use std::io::Write;
    let lab = Lab::with_volume("8MiB");
    let mut connection = lab.connect("a", "v");
    connection.write(0, &noise(0, BLOCK)).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(300));
    connection.send(WRITE, 0, 2 * BLOCK, &noise(1, BLOCK)).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(50));
    assert_eq!(rustix::io::ioctl_fionread(&connection.socket), Ok(0));
    connection.socket.write_all(&noise(2, BLOCK)).unwrap();
    assert_eq!(connection.reply().unwrap().1, 0);
}
