//! The decoders, fed with good, damaged and hostile bytes.

use bytes::{BufMut, Bytes};
use proptest::collection::vec;
use proptest::prelude::*;
use serde::{Deserialize, Serialize};
use twinsite_net::wire::{ConnectionId, FrameError, Hello, HelloError, Inbox, Outbox, Payload};
use twinsite_protocol::types::extent::{Content, Piece};
use twinsite_protocol::types::ids::{GatewayId, GroupId, NodeId, Peer, WitnessId};
use twinsite_protocol::types::version::{Version, Versions};
use twinsite_protocol::wire::message::{Channel, GroupMessage, Message, ViewMessage};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Blob(Bytes);

impl Payload for Blob {
    fn channel(&self) -> Channel {
        Channel::Data
    }
}

/// Takes the outbox's bytes at most `step` at a time, as a socket might.
fn encode(blobs: &[Blob], step: usize, compress: bool) -> Vec<u8> {
    let mut outbox = if compress { Outbox::compressing() } else { Outbox::default() };
    let mut bytes = Vec::new();
    let mut take_some = |outbox: &mut Outbox| {
        let before = bytes.len();
        bytes.extend(outbox.chunks().flatten().take(step));
        outbox.advance(bytes.len() - before);
    };
    for batch in blobs.chunks(3) {
        batch.iter().for_each(|blob| outbox.push(blob));
        take_some(&mut outbox);
    }
    while !outbox.is_empty() {
        take_some(&mut outbox);
    }
    bytes
}

fn decode<P: Payload>(
    channel: Channel,
    bytes: &[u8],
    step: usize,
) -> (Vec<P>, Result<(), FrameError>) {
    let (mut inbox, mut messages) = (Inbox::new(channel), Vec::new());
    let (mut taken, mut arrived) = (0, 0);
    let outcome = bytes.chunks(step).try_for_each(|chunk| {
        arrived += chunk.len();
        let mut rest = &bytes[taken..arrived];
        while inbox.deliver_frame(&mut rest, |message| messages.push(message))?.is_some() {}
        taken = arrived - rest.len();
        Ok(())
    });
    (messages, outcome)
}

fn header(len: u32, checksum: u32) -> Vec<u8> {
    [len, !len, checksum].map(u32::to_le_bytes).concat()
}

fn frame_checksum(body: &[u8]) -> u32 {
    twox_hash::XxHash3_64::oneshot(body) as u32
}

fn compressed(claim: u32, block: &[u8]) -> Vec<u8> {
    let body = [&claim.to_le_bytes(), block].concat();
    [header(body.len() as u32 | 1 << 31, frame_checksum(&body)), body].concat()
}

fn blobs() -> impl Strategy<Value = Vec<Blob>> {
    let blob = (any::<u8>(), prop_oneof![0..50usize, 0..40_000usize]);
    vec(blob.prop_map(|(byte, len)| Blob(vec![byte; len].into())), 1..10)
}

fn hello() -> impl Strategy<Value = Hello> {
    let peer = || {
        prop_oneof![
            (0..1u64 << 40).prop_map(|id| Peer::Node(NodeId(id))),
            (0..1u64 << 40).prop_map(|id| Peer::Gateway(GatewayId(id))),
            any::<u8>().prop_map(|id| Peer::Witness(WitnessId(id))),
        ]
    };
    (
        peer(),
        peer(),
        prop_oneof![Just(Channel::Heartbeat), Just(Channel::Data)],
        any::<(u64, bool, u16)>(),
        Version::FIRST.0..,
    )
        .prop_map(|(from, to, channel, (id, compress, oldest), newest)| Hello {
            versions: Versions { oldest: Version(oldest), newest: Version(newest) },
            from,
            to,
            channel,
            connection: ConnectionId(id),
            compress,
        })
}

/// Mostly small numbers, which get past a message's tags, and now and then a huge length.
fn hostile_body() -> impl Strategy<Value = Vec<u8>> {
    let token = prop_oneof![
        8 => (0..3u8).prop_map(|byte| vec![byte]),
        3 => (0..40u8).prop_map(|byte| vec![byte]),
        1 => any::<u8>().prop_map(|byte| vec![byte]),
        1 => (3..9usize).prop_map(|len| [vec![0xff; len], vec![1]].concat()),
    ];
    vec(token, 0..120).prop_map(|tokens| tokens.concat())
}

proptest! {
    #[test]
    fn messages_survive_any_splitting(
        blobs in blobs(), out in 100..70_000usize, step in 1..70_000usize, compress: bool,
    ) {
        prop_assert_eq!(decode(Channel::Data, &encode(&blobs, out, compress), step), (blobs, Ok(())));
    }

    #[test]
    fn a_flipped_bit_is_noticed(
        blobs in blobs(), at: prop::sample::Index, bit in 0..8, compress: bool,
    ) {
        let mut bytes = encode(&blobs, usize::MAX, compress);
        *at.get_mut(&mut bytes) ^= 1u8 << bit;
        let (delivered, outcome) = decode(Channel::Data, &bytes, 1000);
        prop_assert!(outcome.is_err());
        prop_assert!(blobs.starts_with(&delivered));
    }

    #[test]
    fn noise_delivers_nothing(bytes in vec(any::<u8>(), 12..200)) {
        let (delivered, outcome) = decode::<Message>(Channel::Data, &bytes, 7);
        prop_assert!(delivered.is_empty() && outcome.is_err());
    }

    #[test]
    fn a_hello_survives_but_not_a_flipped_bit(hello in hello(), at in 0..Hello::LEN, bit in 0..8) {
        let mut bytes = hello.encode();
        prop_assert_eq!(Hello::decode(&bytes), Ok(hello));
        bytes[at] ^= 1u8 << bit;
        prop_assert!(Hello::decode(&bytes).is_err());
    }

    #[test]
    fn a_hello_has_only_one_encoding(hello in hello(), at in 0..Hello::LEN - 4, byte: u8) {
        let mut bytes = hello.encode();
        bytes[at] = byte;
        let (checked, mut checksum) = bytes.split_at_mut(Hello::LEN - 4);
        checksum.put_u32_le(crc_fast::crc32_iscsi(checked));
        if let Ok(decoded) = Hello::decode(&bytes) {
            prop_assert_eq!(decoded.encode(), bytes);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn a_hostile_message_costs_little_memory(body in hostile_body()) {
        let frame = [header(body.len() as u32, frame_checksum(&body)), body].concat();
        let allocated = allocation_counter::measure(|| {
            for channel in [Channel::Heartbeat, Channel::Data] {
                drop(decode::<Message>(channel, &frame, frame.len()));
            }
        });
        prop_assert!(allocated.bytes_max < 4 << 20);
    }

    #[test]
    fn a_hostile_compressed_frame_costs_little_memory(
        claim in prop_oneof![0..300u32, any::<u32>()], block in hostile_body(),
    ) {
        let frame = compressed(claim, &block);
        let allocated = allocation_counter::measure(|| drop(decode::<Blob>(Channel::Data, &frame, 99)));
        prop_assert!(allocated.bytes_max < 2 << 20);
    }
}

#[test]
fn a_claimed_length_reserves_nothing() {
    let allocated = allocation_counter::measure(|| {
        assert_eq!(decode::<Blob>(Channel::Data, &header(40 << 20, 0), 5), (vec![], Ok(())));
    });
    assert!(allocated.bytes_max < 4096);
    let (_, outcome) = decode::<Blob>(Channel::Data, &header(1 << 30, 0), 5);
    assert_eq!(outcome, Err(FrameError::TooLong(1 << 30)));
}

#[test]
fn a_compressed_frame_must_be_as_long_as_it_claims() {
    let decode = |claim| decode::<Blob>(Channel::Data, &compressed(claim, b"\x30\x02ok"), 5);
    assert_eq!(decode(3), (vec![Blob("ok".into())], Ok(())));
    assert_eq!(decode(2), (vec![], Err(FrameError::Compression)));
    assert_eq!(decode(4), (vec![], Err(FrameError::Compression)));
    assert_eq!(decode(2 << 20), (vec![], Err(FrameError::TooLong(2 << 20))));
}

#[test]
fn noise_is_sent_as_it_is() {
    let blobs = [Blob(rand::random::<[u8; 4096]>().to_vec().into())];
    assert_eq!(encode(&blobs, 100, true), encode(&blobs, 100, false));
}

#[test]
fn a_message_on_the_wrong_channel_is_refused() {
    let bytes = encode(&[Blob(Bytes::new())], 100, false);
    assert_eq!(
        decode::<Blob>(Channel::Heartbeat, &bytes, 100),
        (vec![], Err(FrameError::WrongChannel))
    );
}

#[test]
fn the_format_is_pinned() {
    // postcard gives a string of 49 bytes the prefix 49, which is the digit 1.
    let blob = Blob([b'1'; 49].as_slice().into());
    let expected = [header(50, 0x5fe7_9ab2), vec![b'1'; 50]].concat();
    assert_eq!(encode(&[blob], 100, false), expected);
    assert_eq!(crc_fast::crc32_iscsi(b"123456789"), 0xe306_9283);

    let (from, to) = (Peer::Gateway(GatewayId(1)), Peer::Node(NodeId(2)));
    let versions = Versions { oldest: Version(17), newest: Version(19) };
    let mut bytes = Hello {
        versions,
        from,
        to,
        channel: Channel::Data,
        connection: ConnectionId(3),
        compress: true,
    }
    .encode();
    let expected = [
        &b"twinsite\x13\0\x11\0"[..],
        b"g\x01\0\0\0\0\0\0\0",
        b"n\x02\0\0\0\0\0\0\0",
        b"\x01\x03\0\0\0\0\0\0\0\x01",
    ];
    assert_eq!(&bytes[..40], expected.concat());
    assert_eq!(bytes[40..], crc_fast::crc32_iscsi(&bytes[..40]).to_le_bytes());
    bytes[8] = 16;
    assert_eq!(Hello::decode(&bytes), Err(HelloError::Damaged));
}

fn frame_of(body: Vec<u8>) -> Vec<u8> {
    [header(body.len() as u32, frame_checksum(&body)), body].concat()
}

#[test]
fn a_frame_cannot_bring_more_messages_than_a_sender_would_put_in_it() {
    let probe = postcard::to_stdvec(&Message::Group(GroupId(1), GroupMessage::Probe)).unwrap();
    let (messages, outcome) =
        decode::<Message>(Channel::Data, &frame_of(probe.repeat(1 << 20)), 1 << 20);
    assert!(outcome.is_err() && messages.len() <= 32 << 10, "{} messages", messages.len());
}

#[test]
fn a_message_cannot_take_much_more_memory_than_the_longest_frame() {
    let frame = |pieces| {
        let pieces = vec![Piece { offset: 0, content: Content::Zero(0) }; pieces];
        let message = GroupMessage::InView(
            Default::default(),
            ViewMessage::Fetched(Default::default(), pieces),
        );
        frame_of(postcard::to_stdvec(&Message::Group(GroupId(1), message)).unwrap())
    };
    assert_eq!(decode::<Message>(Channel::Data, &frame(1 << 18), 1 << 20).1, Ok(()));
    assert!(decode::<Message>(Channel::Data, &frame(1 << 21), 1 << 20).1.is_err());
}

#[test]
fn only_a_short_frame_that_is_sealed_at_once_goes_without_a_checksum() {
    // The bytes that are queued ahead of it, its own, and those that the cipher takes.
    let cases = [(0, 100, 0), (0, 100, 1000), (40_000, 100, 1000), (0, 100_000, 1 << 20)];
    let is_guarded = cases.map(|(ahead, len, prompt)| {
        let mut outbox = Outbox::default();
        outbox.set_prompt(prompt);
        [ahead, len].into_iter().for_each(|len| outbox.push(&Blob(vec![1; len].into())));
        let mut bytes = outbox.chunks().last().unwrap().to_vec();
        assert_eq!(decode::<Blob>(Channel::Data, &bytes, 7).0.last().unwrap().0.len(), len);
        let mut older = Inbox::new(Channel::Data);
        older.set_newest(Version(19));
        let is_known_to_older = older.deliver_frame(&mut &bytes[..], |_: Blob| {}).is_ok();
        *bytes.last_mut().unwrap() ^= 1;
        let is_guarded = decode::<Blob>(Channel::Data, &bytes, 7).1 == Err(FrameError::Checksum);
        assert_eq!(is_known_to_older, is_guarded);
        is_guarded
    });
    assert_eq!(is_guarded, [true, false, true, true]);
}
