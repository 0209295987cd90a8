//! A write that a limit holds back does not change who wins a disk.

use std::thread;

use super::*;
use crate::harness::MIB;

/// Its next request has to wait for 30 s.
fn limited_writer() -> (Lab, Host, Connection) {
    let lab = Lab::with_volume("32MiB");
    let (host, mut connection) = writer(&lab, Way::Process, "a", 0);
    lab.admin("volume limit v --bandwidth 1MiB/s").succeeds();
    connection.read(0, 30 * MIB).unwrap();
    (lab, host, connection)
}

#[test]
fn a_guest_whose_writes_wait_for_a_limit_keeps_its_disk() {
    let (lab, _host, mut first) = limited_writer();
    let (_second, mut second) = reader(&lab, Way::Process, "b");
    first.send(WRITE, 0, BLOCK, &noise(1, BLOCK)).unwrap();
    thread::scope(|scope| {
        let second = scope.spawn(|| {
            let result = write(&mut second, 2);
            lab.admin("volume limit v --bandwidth none").succeeds();
            result
        });
        assert_eq!(first.reply().unwrap().1, 0);
        while !second.is_finished() {
            write(&mut first, 1).unwrap();
        }
        assert_eq!(second.join().unwrap(), REFUSED);
    });
    expect_block(&mut first, 1);
}

#[test]
fn a_frozen_guest_whose_writes_wait_for_a_limit_is_succeeded_once_it_is_killed() {
    let (lab, _host, mut frozen) = limited_writer();
    (1..=20).for_each(|n| frozen.send(WRITE, n * BLOCK, BLOCK, &noise(n, BLOCK)).unwrap());
    let (_new, mut new) = reader(&lab, Way::Process, "b");
    // A restart takes longer than the gateway does to report the backlog.
    thread::sleep(std::time::Duration::from_secs(2));
    assert!(new.read(20 * BLOCK, BLOCK).unwrap() == noise(20, BLOCK), "a write may still land");
    drop(frozen);
    write(&mut new, 21).unwrap();
}
