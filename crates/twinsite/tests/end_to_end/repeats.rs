//! A write that a host with a grant sends again does not land on another host's.

use socket2::Socket;

use crate::harness::nbd::{self, EIO, Failure, WRITE};
use crate::harness::{Expect, Host, KIB, Lab, Way, eventually, noise};

const BLOCK: u64 = 4 * KIB;

type Connection = nbd::Connection<Socket>;

/// A host with a seat at site a, and the connection of another at site b.
fn two_hosts(way: Way) -> (Lab, Host, Connection) {
    let lab = Lab::up("");
    lab.admin("group create g --prefer a").succeeds();
    lab.admin("volume create v --group g --size 16MiB --access shared").succeeds();
    let other = Host::start(&lab, Way::Grant, "b", "v/other").connect();
    let host = Host::start(&lab, way, "a", "v/host");
    (lab, host, other)
}

/// Sends writes of so many blocks, and waits until they have landed. It reads no reply.
fn leave_unread(connection: &mut Connection, other: &mut Connection, blocks: u64) {
    for block in 0..blocks {
        connection.send(WRITE, block * BLOCK, BLOCK, &noise(block, BLOCK)).unwrap();
    }
    for block in [0, blocks - 1] {
        let has_landed = || other.read(block * BLOCK, BLOCK) == Ok(noise(block, BLOCK));
        eventually("the write lands", has_landed);
    }
}

fn expect_only_the_repeat_to_fail(mut connection: Connection, other: &mut Connection) {
    assert_eq!(connection.write(0, &noise(0, BLOCK)), Err(Failure::Refused(EIO)));
    assert!(other.read(0, BLOCK).unwrap() == noise(9999, BLOCK), "the repeat has landed");
    assert_eq!(connection.write(0, &noise(8888, BLOCK)), Ok(()));
}

#[test]
fn a_repeat_is_refused_behind_a_thousand_unread_replies() {
    let (lab, host, mut other) = two_hosts(Way::Grant);
    let mut lost = host.connect();
    leave_unread(&mut lost, &mut other, 1000);
    lab.control("kill a-gateway-0").succeeds();
    other.write(0, &noise(9999, BLOCK)).unwrap();
    lab.control("start a-gateway-0").succeeds();
    expect_only_the_repeat_to_fail(host.connect(), &mut other);
}

#[test]
fn a_repeat_is_refused_on_another_connection_of_its_process() {
    let (_lab, host, mut other) = two_hosts(Way::Process);
    let (mut lost, mut survivor) = (host.connect(), host.connect());
    leave_unread(&mut lost, &mut other, 1);
    (1..600).for_each(|block| survivor.write(block * BLOCK, &noise(block, BLOCK)).unwrap());
    drop(lost);
    other.write(0, &noise(9999, BLOCK)).unwrap();
    expect_only_the_repeat_to_fail(survivor, &mut other);
}

/// A claimed name on the Unix socket may be a proxy's, which has read the reply and has not passed it on.
#[test]
fn a_repeat_is_refused_although_a_proxy_has_read_its_reply() {
    for is_restarted in [true, false] {
        let (lab, host, mut other) = two_hosts(Way::Grant);
        let mut proxy = Host::with_arguments(&lab, "a", "");
        proxy.export = host.export;
        let mut lost = proxy.connect();
        lost.write(0, &noise(0, BLOCK)).unwrap();
        if is_restarted {
            lab.control("stop a-gateway-0").succeeds();
            lab.control("start a-gateway-0").succeeds();
        }
        drop(lost);
        other.write(0, &noise(9999, BLOCK)).unwrap();
        expect_only_the_repeat_to_fail(proxy.connect(), &mut other);
    }
}
