//! A host gives up on a paused gateway and goes on through another. What it left behind must not
//! land on top of that when the first gateway wakes.

use std::net::Shutdown;
use std::time::Duration;

use socket2::{SockFilter, SockRef};

use crate::harness::nbd::{Connection, DISCONNECT, FLUSH, WRITE};
use crate::harness::{Expect, KIB, Lab, MIB, eventually, noise};

const PART: u64 = 64 * KIB;
const SPAN: u64 = 4 * MIB;

/// No host gives up sooner, and no write that was already on its way lives this long.
const MOVING_TIME: Duration = Duration::from_secs(2);

fn after_leaving(leave: impl Fn(&mut Connection)) {
    let lab = Lab::with_volume("8MiB");
    let mut host = lab.connect("a", "v");
    host.write(0, &noise(0, SPAN)).unwrap();
    lab.control("pause a-gateway-0").succeeds();
    leave(&mut host);
    drop(host);
    std::thread::sleep(MOVING_TIME);
    let newer = lab.fill("b", "v", 0, SPAN);

    lab.control("resume a-gateway-0").succeeds();
    // A connection's first write waits for whatever older ones have left at its gateway.
    let mut next = lab.connect("a", "v");
    eventually("the gateway works again", || next.write(SPAN, &noise(1, PART)).is_ok());
    lab.expect_contents("b", "v", &newer);
}

fn send_write(host: &mut Connection, number: u64) -> std::io::Result<()> {
    host.send(WRITE, number * PART % SPAN, PART, &noise(number, PART))
}

#[test]
fn a_write_left_in_the_socket_is_dropped() {
    after_leaving(|host| send_write(host, 0).unwrap());
}

#[test]
fn so_are_those_that_fill_the_socket_and_hide_the_close() {
    after_leaving(|host| {
        host.socket.set_nonblocking(true).unwrap();
        (0..).find(|number| send_write(host, *number).is_err());
    });
}

#[test]
fn so_is_one_before_a_goodbye() {
    after_leaving(|host| {
        send_write(host, 0).unwrap();
        host.send(DISCONNECT, 0, 0, &[]).unwrap();
    });
}

/// The write lives for 1.5 s once it is sent, so the rewrite usually comes while it can still land.
#[test]
fn a_write_that_was_on_its_way_to_the_nodes_does_not_land_on_a_rewrite() {
    let lab = Lab::with_volume("8MiB");
    let (mut old, mut new) = (lab.connect("a", "v"), lab.connect("b", "v"));
    old.write(0, &noise(0, PART)).unwrap();
    lab.control("cut a-gateway-0 a-node-0").succeeds();
    send_write(&mut old, 0).unwrap();
    lab.control("pause a-gateway-0").succeeds();
    drop(old);
    new.write(0, &noise(1, PART)).unwrap();
    lab.control("heal").succeeds();
    lab.control("resume a-gateway-0").succeeds();
    let mut next = lab.connect("a", "v");
    eventually("the gateway works again", || next.write(SPAN, &noise(2, PART)).is_ok());
    assert!(new.read(0, PART).unwrap() == noise(1, PART), "the old write landed");
}

/// Makes the host's machine drop all that its gateway sends, so that the gateway hears no answer.
fn deafen(host: &Connection) {
    SockRef::from(&host.socket).attach_filter(&[SockFilter::new(0x06, 0, 0, 0)]).unwrap();
}

/// Both connections have written, so the rewrite changes no stamp. `hold_up` leaves a write of the
/// old one somewhere, and `release` lets it go on once the block has been rewritten.
fn beside_a_running_connection(
    hold_up: impl Fn(&Lab, &mut Connection),
    release: impl Fn(&Lab, &mut Connection),
) {
    let lab = Lab::with_volume("8MiB");
    let (mut old, mut new) = (lab.connect("a", "v"), lab.connect("b", "v"));
    new.write(0, &noise(1, PART)).unwrap();
    old.write(0, &noise(1, PART)).unwrap();
    hold_up(&lab, &mut old);
    std::thread::sleep(MOVING_TIME);
    new.write(0, &noise(2, PART)).unwrap();
    release(&lab, &mut old);
    // A gateway that has taken the old write carries it out before it can answer this read.
    eventually("the gateway works again", || {
        lab.try_connect("a", "v").and_then(|mut it| it.read(0, PART)).is_ok()
    });
    old.socket.shutdown(Shutdown::Both).unwrap();
    let mut next = lab.connect("a", "v");
    eventually("the old write has ended", || next.write(SPAN, &noise(3, PART)).is_ok());
    assert!(new.read(0, PART).unwrap() == noise(2, PART), "the old write landed");
}

/// The host sends the write only at the end, as its kernel would once a cut has healed.
#[test]
fn a_write_that_a_cut_has_held_up_at_its_host_does_not_land_on_a_running_connection() {
    beside_a_running_connection(
        |_, old| deafen(old),
        |_, old| old.send(WRITE, 0, 4 * KIB, &noise(0, 4 * KIB)).unwrap(),
    );
}

#[test]
fn nor_does_one_that_a_cut_has_held_up_at_its_gateway() {
    let hold_up = |lab: &Lab, old: &mut Connection| {
        lab.control("cut a-gateway-0 a-node-0").succeeds();
        lab.control("cut a-gateway-0 b-node-0").succeeds();
        old.send(WRITE, 0, 4 * KIB, &noise(0, 4 * KIB)).unwrap();
        // The host's machine answers any first check before it falls silent.
        std::thread::sleep(Duration::from_millis(300));
        deafen(old);
    };
    beside_a_running_connection(hold_up, |lab, _| _ = lab.control("heal").succeeds());
}

/// The two writes cross on the link. The old one is logged first, and its close arrives only afterwards.
#[test]
fn a_rewrite_does_not_go_beneath_a_write_whose_close_is_on_its_way() {
    let lab = Lab::up("--rtt 80ms");
    lab.add_volume("v", "g", "a", "8MiB");
    lab.wait_in_sync();
    let (mut old, mut new) = (lab.connect("a", "v"), lab.connect("b", "v"));
    new.write(SPAN, &noise(0, 4 * KIB)).unwrap();
    old.write(SPAN, &noise(0, 4 * KIB)).unwrap();
    for at in (0..5).map(|it| it * PART) {
        old.send(WRITE, at, 4 * KIB, &noise(1, 4 * KIB)).unwrap();
        // The sequencer answers a flush by itself, and has the write by then.
        old.send(FLUSH, 0, 0, &[]).unwrap();
        old.reply().unwrap();
        new.write(at, &noise(2, 4 * KIB)).unwrap();
        old.reply().unwrap();
        assert!(new.read(at, 4 * KIB).unwrap() == noise(2, 4 * KIB), "the old write is on top");
    }
}

#[test]
fn hosts_that_share_a_volume_get_no_error_while_others_begin_to_write() {
    let lab = Lab::with_volume("8MiB");
    std::thread::scope(|scope| {
        for number in 0..16 {
            let mut host = lab.connect(["a", "b"][number as usize % 2], "v");
            scope.spawn(move || {
                for round in 0..20 {
                    let data = noise(number + round, PART);
                    host.write(number * PART, &data).unwrap();
                    assert!(host.read(number * PART, PART).unwrap() == data);
                }
            });
        }
    });
}

/// The link takes over half a second for the write, and new writers come every few milliseconds.
#[test]
fn a_large_write_gets_through_a_stream_of_new_writers() {
    let lab = Lab::up("--bandwidth 100Mbit");
    lab.add_volume("v", "g", "a", "16MiB");
    lab.wait_in_sync();
    let (mut host, data) = (lab.connect("a", "v"), noise(0, 2 * SPAN));
    let start_writer = || lab.connect("b", "v").write(2 * SPAN, &noise(1, 4 * KIB)).unwrap();
    std::thread::scope(|scope| {
        let writing = scope.spawn(|| host.write(0, &data).unwrap());
        while !writing.is_finished() {
            start_writer();
        }
    });
    lab.expect_contents("b", "v", &data);
}
