//! A stream of frames means the same however it is cut up.
#![no_main]

use twinsite_net::wire::{FrameError, Inbox};
use twinsite_protocol::wire::message::{Channel, Message};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [channel, step, parts @ ..] = input else { return };
    let channel = if channel % 2 == 0 { Channel::Data } else { Channel::Heartbeat };
    let stream = forge(parts);
    assert_eq!(read(channel, &stream, usize::from(*step) + 1), read(channel, &stream, usize::MAX));
});

/// Each part is a flag, a length and some bytes. Most are given a good header, and some of those
/// are marked as compressed.
fn forge(mut parts: &[u8]) -> Vec<u8> {
    let mut stream = Vec::new();
    while let [flag, len, rest @ ..] = parts {
        let body;
        (body, parts) = rest.split_at(rest.len().min(usize::from(*len)));
        if flag % 4 != 3 {
            let len = body.len() as u32 | u32::from(flag % 4 == 2) << 31;
            let checksum = twox_hash::XxHash3_64::oneshot(body) as u32;
            stream.extend([len, !len, checksum].map(u32::to_le_bytes).concat());
        }
        stream.extend(body);
    }
    stream
}

fn read(channel: Channel, stream: &[u8], step: usize) -> (Vec<Vec<u8>>, Result<(), FrameError>) {
    let (mut inbox, mut delivered) = (Inbox::new(channel), Vec::new());
    let (mut taken, mut arrived) = (0, 0);
    let outcome = stream.chunks(step).try_for_each(|chunk| {
        arrived += chunk.len();
        let mut rest = &stream[taken..arrived];
        let mut deliver = |message: Message| {
            assert_eq!(message.channel(), channel);
            delivered.push(twinsite_protocol::util::codec::to_vec(&message));
        };
        while inbox.deliver_frame(&mut rest, &mut deliver)?.is_some() {}
        taken = arrived - rest.len();
        Ok(())
    });
    (delivered, outcome)
}
