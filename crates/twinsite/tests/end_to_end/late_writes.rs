//! A host gives up on a paused gateway and goes on through another. What it left behind must not
//! land on top of that when the first gateway wakes.

use std::time::Duration;

use crate::harness::nbd::{Connection, DISCONNECT, WRITE};
use crate::harness::{Expect, KIB, Lab, MIB, eventually, noise};

const PART: u64 = 64 * KIB;
const SPAN: u64 = 4 * MIB;

/// How long a host takes to move to another gateway. No real host moves sooner, and any write that
/// the old gateway had already sent has expired by then.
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
fn so_is_one_before_a_disconnect_command() {
    after_leaving(|host| {
        send_write(host, 0).unwrap();
        host.send(DISCONNECT, 0, 0, &[]).unwrap();
    });
}
