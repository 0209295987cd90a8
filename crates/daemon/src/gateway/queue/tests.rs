use twinsite_protocol::extent::{Content, Extent, Piece};
use twinsite_protocol::ids::{GroupId, ShardIndex};

use super::*;

/// Volume 23 is in group 2.
fn request(connection: u64, volume: u64, command: Command) -> Request<()> {
    let (group, volume) = (GroupId(volume / 10), VolumeId(volume));
    let address = VolumeAddress { group, shard: ShardIndex(0), volume };
    Request { connection: ConnectionId(connection), address, command, came: Instant(0), reply: () }
}

fn write() -> Command {
    Command::Write(Piece { offset: 0, content: Content::Zero(BLOCK) })
}

fn read(len: u64) -> Command {
    Command::Read(Extent { offset: 0, len })
}

/// What the machine is told next.
fn told(queue: &mut Queue<()>) -> Vec<String> {
    queue.advance();
    let describe = |input| match input {
        GatewayInput::Request(tag, address, _) => format!("{} to {}", tag.0, address.volume.0),
        GatewayInput::Abandon(tag) => format!("abandon {}", tag.0),
        other => panic!("{other:?}"),
    };
    let mut told: Vec<_> = queue.inputs.drain(..).map(describe).collect();
    told.sort();
    told
}

#[test]
fn writes_wait_until_every_orphan_of_their_volume_is_answered() {
    let mut queue = Queue::new();
    for command in [write(), write(), read(BLOCK)] {
        queue.submit(request(1, 10, command));
    }
    assert_eq!(told(&mut queue), ["1 to 10", "2 to 10", "3 to 10"]);
    queue.abandon(ConnectionId(1));
    assert_eq!(told(&mut queue), ["abandon 1", "abandon 2", "abandon 3"]);

    queue.submit(request(2, 10, write()));
    queue.submit(request(3, 11, write()));
    assert_eq!(told(&mut queue), ["4 to 11"]);
    assert_eq!(queue.finish(Tag(1)), None);
    assert!(told(&mut queue).is_empty());
    assert_eq!(queue.finish(Tag(2)), None);
    assert_eq!(told(&mut queue), ["5 to 10"]);
    assert_eq!(queue.finish(Tag(5)), Some(()));
}

#[test]
fn a_waiting_write_of_a_dropped_connection_never_starts() {
    let mut queue = Queue::new();
    queue.submit(request(1, 10, write()));
    queue.abandon(ConnectionId(1));
    queue.submit(request(2, 10, write()));
    queue.abandon(ConnectionId(2));
    queue.finish(Tag(1));
    assert_eq!(told(&mut queue), ["1 to 10", "abandon 1"]);
    assert_eq!(queue.waiting_bytes, 0);
}

#[test]
fn a_stalled_group_delays_only_itself_and_its_volumes_take_turns() {
    let mut queue = Queue::new();
    for volume in [10, 10, 10, 10, 11, 20] {
        queue.submit(request(volume, volume, read(if volume < 20 { 32 << 20 } else { 1 << 20 })));
    }
    assert_eq!(told(&mut queue), ["1 to 10", "2 to 10", "3 to 20"]);
    for (answered, next) in [(1, "4 to 10"), (2, "5 to 11"), (4, "6 to 10")] {
        queue.finish(Tag(answered));
        assert_eq!(told(&mut queue), [next]);
    }
}

#[test]
fn time_spent_waiting_counts_towards_the_deadline() {
    let mut queue = Queue::new();
    (0..4).for_each(|_| queue.submit(request(1, 10, read(32 << 20))));
    queue.finish(Tag(1));
    assert_eq!(told(&mut queue), ["1 to 10", "2 to 10", "3 to 10"]);
    queue.expire(Instant(0) + WAITER_PATIENCE / 2);
    assert!(told(&mut queue).is_empty());
    queue.expire(Instant(0) + WAITER_PATIENCE);
    assert_eq!(queue.finish(Tag(3)), Some(()), "the host still gets the machine's answer");
    assert_eq!(told(&mut queue), ["abandon 3"]);
}

#[test]
fn the_waiting_requests_are_bounded() {
    let mut queue = Queue::new();
    (0..1000).for_each(|connection| queue.submit(request(connection, 10, read(32 << 20))));
    assert_eq!(queue.waiting_bytes, WAITING_BYTES_MAX);
    queue.submit(request(0, 20, write()));
    assert_eq!(told(&mut queue), ["1 to 10", "2 to 10", "3 to 20"]);
}
