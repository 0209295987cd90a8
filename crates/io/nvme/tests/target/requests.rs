//! I/O commands, and the payloads that they are asked for.

use std::fmt::Debug;
use std::io::Write;

use bytes::Bytes;
use proptest::prelude::*;
use twinsite_nvme::command::{Command, admin, identify, io};
use twinsite_nvme::initiator::Error;
use twinsite_nvme::pages::{BlockRange, CommandSetLimits};
use twinsite_nvme::pdu::{Digests, Pdu, Transfer, Violation, field};
use twinsite_nvme::reservation::{Change, Kind, Registrant, Report};
use twinsite_nvme::target::{Access, Event, Payload, Ticket};
use twinsite_nvme::{DEALLOCATION_MAX, Status, TRANSFER_MAX};
use zerocopy::{FromBytes, IntoBytes};

use super::pipe::{BOTH, Raw, Rig, SIZE};

#[track_caller]
pub(crate) fn status<T>(result: Result<T, Error>) -> Status {
    match result {
        Ok(_) => Status::SUCCESS,
        Err(Error::Failed(status)) => status,
        Err(other) => panic!("{other}"),
    }
}

#[track_caller]
pub(crate) fn only<T: Debug>(all: Vec<T>) -> T {
    <[T; 1]>::try_from(all).map(|[it]| it).unwrap()
}

#[track_caller]
pub(crate) fn response(raw: &mut Raw) -> Status {
    match only(raw.replies()) {
        Pdu::Response(completion) => completion.status(),
        other => panic!("{other:?} is no response"),
    }
}

fn deallocation(ranges: &[(u64, u32)]) -> (Command, Bytes) {
    let range = |&(first, blocks): &(u64, u32)| BlockRange {
        first: first.into(),
        blocks: blocks.into(),
        hints: 0.into(),
    };
    let data = Vec::from_iter(ranges.iter().map(range)).as_bytes().to_vec();
    let command = Command::new(io::MANAGE_DATASET, 1, &[ranges.len() as u32 - 1, io::DEALLOCATE]);
    (command.with_transfer(data.len()), data.into())
}

/// A write of two blocks, whose payload has been asked for. The server holds its events.
pub(crate) fn fetched_write() -> (Rig, Raw, Ticket, Transfer) {
    let rig = Rig::new();
    let mut raw = Raw::of(rig.connect(&rig.host(1, BOTH)).1, BOTH);
    rig.server().held = Some(Vec::new());
    raw.send(|it| it.command(&Command::blocks(io::WRITE, 1, 512, 1024), Bytes::new()));
    assert_eq!(raw.replies(), [], "the driver has not asked for the payload");
    let Event::Request { ticket, .. } = only(events(&rig)) else { panic!() };
    rig.server().subsystems[0].fetch(Default::default(), ticket);
    let Pdu::Ready(asked) = only(raw.replies()) else { panic!() };
    assert_eq!((asked.offset.get(), asked.len.get()), (0, 1024));
    (rig, raw, ticket, asked)
}

fn events(rig: &Rig) -> Vec<Event> {
    rig.server().held.replace(Vec::new()).unwrap()
}

fn block(raw: &mut Raw, asked: Transfer, number: usize, is_last: bool) -> Vec<u8> {
    let transfer = Transfer::new(asked.command.get(), asked.tag.get(), 512 * number, 512);
    raw.encode(|it| it.data(&transfer, &[vec![number as u8; 512].into()], is_last))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]
    #[test]
    fn reads_see_what_writes_and_deallocations_have_left(
        (header, data) in any::<(bool, bool)>(),
        steps in prop::collection::vec((0..SIZE / 512 - 256, 1..=256usize, any::<u8>()), 1..20),
    ) {
        let (rig, mut model) = (Rig::new(), vec![0; SIZE]);
        let (_admin, mut queue) = rig.connect(&rig.host(1, Digests { header, data }));
        for (first, blocks, fill) in steps {
            let bytes = &mut model[512 * first..512 * (first + blocks)];
            if fill % 4 == 0 {
                bytes.fill(0);
                let (command, ranges) = deallocation(&[(u64::MAX, 0), (first as u64, blocks as u32)]);
                queue.call(command, ranges).unwrap();
            } else {
                bytes.iter_mut().enumerate().for_each(|(at, it)| *it = fill ^ (at % 251) as u8);
                queue.write(1, 512 * first as u64, bytes.to_vec().into()).unwrap();
            }
        }
        for (number, expected) in model.chunks(TRANSFER_MAX).enumerate() {
            let read = queue.read(1, (number * TRANSFER_MAX) as u64, TRANSFER_MAX).unwrap();
            prop_assert!(read == expected);
        }
    }
}

#[test]
fn a_write_that_the_driver_leaves_waiting_holds_up_no_other_command() {
    let rig = Rig::new();
    let (_admin, mut queue) = rig.connect(&rig.host(1, BOTH));
    rig.server().held = Some(Vec::new());
    let write = |number: u8| {
        (Command::blocks(io::WRITE, 1, 512 * u64::from(number), 512), vec![number; 512])
    };
    let ids = Vec::from_iter((0..200).map(write).map(|(it, data)| queue.submit(it, data.into())));
    assert!(matches!(queue.wait(ids[0]), Err(Error::Io(_))));
    let mut held = rig.server().held.take().unwrap();
    held.drain(1..).rev().for_each(|event| rig.server().serve(event));
    ids[1..].iter().for_each(|id| _ = queue.wait(*id).unwrap());
    assert_eq!(queue.read(1, 512 * 199, 512).unwrap(), vec![199; 512]);
    rig.server().serve(only(held));
    queue.wait(ids[0]).unwrap();
    assert_eq!(rig.server().writes, 200);
}

#[test]
fn a_bad_command_fails_by_itself_and_never_reaches_the_driver() {
    let rig = Rig::new();
    rig.server().resize(2, SIZE);
    rig.server().change_view(|it| it.namespaces.get_mut(&2).unwrap().is_read_only = true);
    let mut raw = Raw::of(rig.connect(&rig.host(1, BOTH)).1, BOTH);
    rig.server().held = Some(Vec::new());
    let (read, mut fused) =
        (Command::blocks(io::READ, 1, 0, 512), Command::blocks(io::WRITE, 1, 0, 512));
    fused.flags |= 2;
    let cases = [
        (Command::blocks(io::READ, 1, SIZE as u64 - 512, 1024), Status::OUT_OF_RANGE),
        (Command::new(io::WRITE, 1, &[!0, !0, 1]).with_transfer(1024), Status::OUT_OF_RANGE),
        (Command::blocks(io::READ, 1, 0, TRANSFER_MAX + 512), Status::INVALID_FIELD),
        (Command::blocks(io::READ, 3, 0, 512), Status::INVALID_NAMESPACE),
        (Command::blocks(io::WRITE, 2, 0, 512), Status::WRITE_PROTECTED),
        (read.with_transfer(1024), Status::INVALID_DATA_LENGTH),
        (read.with_capsule(512), Status::INVALID_DESCRIPTOR),
        (fused, Status::INVALID_FIELD),
        // Write Zeroes.
        (Command::new(8, 1, &[]), Status::INVALID_OPCODE),
        (deallocation(&[(0, 1), (1, 1)]).0.with_transfer(16), Status::INVALID_DATA_LENGTH),
        (Command::new(io::MANAGE_DATASET, 1, &[0, 1]).with_transfer(16), Status::SUCCESS),
        (Command::new(io::ACQUIRE, 1, &[7 << 8]).with_transfer(16), Status::INVALID_FIELD),
        (Command::new(io::RELEASE, 1, &[1 | 8]).with_transfer(8), Status::INVALID_FIELD),
        (Command::new(io::REPORT, 1, &[15, 0]).with_transfer(64), Status::HOST_ID_INCONSISTENT),
    ];
    for (command, expected) in cases {
        raw.send(|it| it.command(&command, Bytes::new()));
        assert_eq!(response(&mut raw), expected, "{command:?}");
    }
    rig.server().change_view(|it| it.access = Access::Inaccessible);
    raw.send(|it| it.command(&read, Bytes::new()));
    assert_eq!(response(&mut raw), Status::PATH_INACCESSIBLE);

    let write = Command::blocks(io::WRITE, 1, 0, 512).with_capsule(512);
    raw.send(|it| it.command(&write, vec![1; 512].into()));
    assert_eq!(raw.replies(), [Pdu::Termination(Violation::TooLarge)]);
    assert_eq!(events(&rig), []);
}

#[test]
fn one_range_outside_the_namespace_fails_a_whole_deallocation() {
    let rig = Rig::new();
    let (_admin, mut queue) = rig.connect(&rig.host(1, BOTH));
    queue.write(1, 0, vec![1; 512].into()).unwrap();
    let (command, ranges) = deallocation(&[(0, 1), (SIZE as u64 / 512, 1)]);
    assert_eq!(status(queue.call(command, ranges)), Status::OUT_OF_RANGE);
    assert_eq!(queue.read(1, 0, 512).unwrap(), vec![1; 512]);
}

#[test]
fn a_deallocation_is_one_bounded_range_or_is_refused_whole() {
    let rig = Rig::new();
    let (mut admin, mut queue) = rig.connect(&rig.host(1, BOTH));
    let words = [identify::COMMAND_SET_CONTROLLER.into()];
    let page = admin.ask(Command::new(admin::IDENTIFY, 0, &words).with_transfer(4096)).unwrap();
    let (limits, _) = CommandSetLimits::ref_from_prefix(&page.data).unwrap();
    let most = limits.range_blocks.get();
    assert_eq!((limits.ranges, u64::from(most) * 512), (1, DEALLOCATION_MAX));

    rig.server().change_view(|it| it.namespaces.get_mut(&1).unwrap().size = 1 << 40);
    queue.write(1, 0, vec![1; 2048].into()).unwrap();
    for ranges in [&[(0, 1), (2, 1)][..], &[(0, most + 1)], &[(0, most), (most.into(), 1)]] {
        let (command, ranges) = deallocation(ranges);
        assert_eq!(status(queue.call(command, ranges)), Status::SIZE_LIMIT_EXCEEDED);
    }
    let (command, ranges) = deallocation(&[(2, 1), (1, 2), (3, 1)]);
    queue.call(command, ranges).unwrap();
    assert_eq!(queue.read(1, 0, 2048).unwrap(), [vec![1; 512], vec![0; 1536]].concat());
}

#[test]
fn a_payload_may_come_in_pieces() {
    let (rig, mut raw, ticket, asked) = fetched_write();
    let pieces = [block(&mut raw, asked, 0, false), block(&mut raw, asked, 1, true)];
    raw.pipe.write_all(&pieces.concat()).unwrap();
    let data = [[0; 512], [1; 512]].concat().into();
    assert_eq!(events(&rig), [Event::Payload(ticket, Payload::Write { offset: 512, data })]);
}

#[test]
fn a_write_that_fails_while_its_payload_comes_is_answered_after_the_last_piece() {
    for is_damaged in [false, true] {
        let (rig, mut raw, ticket, asked) = fetched_write();
        let mut first = block(&mut raw, asked, 0, false);
        first[100] ^= u8::from(is_damaged);
        raw.pipe.write_all(&first).unwrap();
        match is_damaged {
            true => assert_eq!(events(&rig), [Event::Failed(ticket)]),
            false => rig.server().subsystems[0].complete(ticket, Err(Status::PATH_ERROR)),
        }
        assert_eq!(raw.replies(), []);
        let last = block(&mut raw, asked, 1, true);
        raw.pipe.write_all(&last).unwrap();
        let expected =
            if is_damaged { Status::TRANSIENT_TRANSPORT_ERROR } else { Status::PATH_ERROR };
        assert_eq!((response(&mut raw), events(&rig)), (expected, vec![]));
    }
}

#[test]
fn data_that_was_not_asked_for_ends_the_connection() {
    // The command, the tag, the offset and the length, each as a difference from what is right.
    let cases = [
        ((1, 0, 0, 0), true, Violation::Field(field::COMMAND)),
        ((0, 1, 0, 0), true, Violation::Field(field::TAG)),
        ((0, 0, 512, 0), true, Violation::OutOfRange),
        ((0, 0, 0, 512), true, Violation::OutOfRange),
        ((0, 0, 0, 0), false, Violation::Field(field::FLAGS)),
    ];
    for ((command, tag, offset, more), is_last, violation) in cases {
        let (rig, mut raw, ticket, asked) = fetched_write();
        let transfer = Transfer::new(
            asked.command.get() + command,
            asked.tag.get() + tag,
            offset,
            1024 + more,
        );
        raw.send(|it| it.data(&transfer, &[vec![1; 1024 + more].into()], is_last));
        rig.server().subsystems[0].complete(ticket, Err(Status::PATH_ERROR));
        assert_eq!((raw.replies(), events(&rig)), (vec![Pdu::Termination(violation)], vec![]));
    }
}

#[test]
fn reservations_reach_the_driver_as_the_host_has_meant_them() {
    let rig = Rig::new();
    let (_admin, mut queue) = rig.connect(&rig.host(1, BOTH));
    let (key, new_key, victim) = (u64::MAX - 1, 2, 3);
    let mut changes = vec![Change::Register { new_key }, Change::Clear { key }];
    for key in [None, Some(key)] {
        changes.extend([Change::Unregister { key }, Change::Replace { key, new_key }]);
    }
    for kind in Kind::ALL {
        changes.extend([Change::Acquire { key, kind }, Change::Release { key, kind }]);
        changes.extend([false, true].map(|aborts| Change::Preempt { key, victim, kind, aborts }));
    }
    for (command, data) in changes.iter().map(|it| it.encode(1)) {
        queue.call(command, data.into()).unwrap();
    }
    let store = rig.server().store.clone();
    assert_eq!(store.lock().unwrap().changes, changes);

    let registrants = vec![Registrant { host_id: [1; 16], key, is_holder: true }; 2];
    let report = Report { generation: 9, kind: Some(Kind::ExclusiveAccess), registrants };
    store.lock().unwrap().report = report.clone();
    for (len, expected) in [(4096, Some(report)), (128, None)] {
        let command = Command::new(io::REPORT, 1, &[len / 4 - 1, 1]).with_transfer(len as usize);
        assert_eq!(Report::decode(&queue.ask(command).unwrap().data), expected);
    }
}
