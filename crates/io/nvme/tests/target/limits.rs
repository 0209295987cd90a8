//! Callers that are idle, slow or too many.

use std::io::Write;
use std::time::Duration;

use bytes::Bytes;
use twinsite_nvme::command::{Command, io};
use twinsite_nvme::initiator::{Host, Session};
use twinsite_nvme::pdu::{INPUT_MAX, Pdu, Violation};
use twinsite_nvme::target::*;
use twinsite_nvme::{Nqn, Status, TRANSFER_MAX};

use super::pipe::{BOTH, Raw, Rig};
use super::requests::{fetched_write, status};

const MOMENT: Duration = Duration::from_millis(1);

/// The socket lives until just before that time, and its host is then told that it has ended.
#[track_caller]
fn expect_end(rig: &Rig, raw: &mut Raw, time: Duration, ending: Ending) {
    rig.server().set_time(time - MOMENT);
    assert_eq!(raw.pipe.ending(), None);
    rig.server().set_time(time);
    assert_eq!(raw.pipe.ending(), Some(ending));
    assert_eq!(raw.replies().last(), Some(&Pdu::Termination(Violation::Sequence)));
}

#[test]
fn a_caller_that_does_not_finish_its_connect_is_sent_away() {
    let rig = Rig::new();
    let mut raw = Raw::new(rig.pipe(), BOTH);
    raw.pipe.write_all(&[0, 0, 128]).unwrap();
    expect_end(&rig, &mut raw, GREETING_TIME, Ending::SlowGreeting);
}

#[test]
fn a_controller_lives_only_while_keep_alives_come() {
    let rig = Rig::new();
    let host = Host { keep_alive: Duration::from_secs(2), ..rig.host(1, BOTH) };
    let (mut admin, io) = rig.connect(&host);
    for second in 1..=10 {
        rig.server().set_time(Duration::from_secs(second));
        admin.keep_alive().unwrap();
    }
    expect_end(&rig, &mut Raw::of(admin, BOTH), Duration::from_secs(13), Ending::Silent);
    assert_eq!(io.into_parts().0.ending(), Some(Ending::ControllerEnded));

    let silent = Host { keep_alive: Duration::ZERO, ..host };
    let discovery = Session::admin(rig.pipe(), &silent, &Nqn::discovery()).unwrap();
    expect_end(&rig, &mut Raw::of(discovery, BOTH), Duration::from_secs(13 + 121), Ending::Silent);
}

#[test]
fn a_host_that_keeps_a_payload_back_loses_its_queue() {
    let (rig, mut raw, ..) = fetched_write();
    expect_end(&rig, &mut raw, TRANSFER_TIME, Ending::SlowTransfer);
}

#[test]
fn a_host_that_reads_no_replies_takes_bounded_memory_and_loses_its_queue() {
    let rig = Rig::new();
    let mut raw = Raw::of(rig.connect(&rig.host(1, BOTH)).1, BOTH);
    let read =
        raw.encode(|it| it.command(&Command::blocks(io::READ, 1, 0, TRANSFER_MAX), Bytes::new()));
    let taken: usize = (0..100_000).map(|_| raw.pipe.write(&read).unwrap()).sum();
    assert!(taken < INPUT_MAX + 4096);
    assert!(rig.server().link(raw.pipe.socket).unwrap().unsent() < OUTPUT_MAX + 2 * TRANSFER_MAX);
    rig.connect(&rig.host(2, BOTH)).1.read(1, 0, 512).unwrap();
    rig.server().set_time(MOMENT);
    expect_end(&rig, &mut raw, MOMENT + TRANSFER_TIME, Ending::SlowTransfer);
}

#[test]
fn a_queue_ends_if_it_overflows_or_has_two_commands_with_one_id() {
    for ids in [Vec::from_iter(0..=QUEUE_SIZE_MAX), vec![5, 5]] {
        let rig = Rig::new();
        let mut raw = Raw::of(rig.connect(&rig.host(1, BOTH)).1, BOTH);
        rig.server().held = Some(Vec::new());
        let mut flush = Command::new(io::FLUSH, 1, &[]);
        for id in &ids {
            flush.id.set(*id);
            raw.send(|it| it.command(&flush, Bytes::new()));
        }
        assert_eq!(raw.replies(), [Pdu::Termination(Violation::Sequence)]);
        assert_eq!(rig.server().held.take().unwrap().len(), ids.len() - 1);
    }
}

#[test]
fn one_host_cannot_take_all_the_controllers_and_no_id_is_reused_soon() {
    let rig = Rig::new();
    let host = rig.host(1, BOTH);
    let mut all = Vec::from_iter((0..CONTROLLERS_MAX).map(|_| rig.admin(&host).unwrap()));
    assert_eq!(status(rig.admin(&host)), Status::CONNECT_BUSY);
    rig.admin(&rig.host(2, BOTH)).unwrap();
    let mut used = std::collections::HashSet::<u16>::from_iter(all.iter().map(Session::controller));
    for _ in 0..900 {
        let socket = all.pop().unwrap().into_parts().0.socket;
        rig.server().close(socket);
        all.push(rig.admin(&host).unwrap());
        assert!(used.insert(all[CONTROLLERS_MAX - 1].controller()));
    }
}
