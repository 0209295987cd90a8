//! Whole conversations, made up at random.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use tokio::io::AsyncWriteExt;
use twinsite_nbd::Limits;
use twinsite_nbd::wire::command::*;
use twinsite_nbd::wire::{RequestHeader, allocation, option};

use crate::client::*;

/// Mostly valid, within the first 32 KiB, and never a disconnect.
fn request() -> impl Strategy<Value = RequestHeader> {
    let command = prop_oneof![3 => Just(READ), 3 => Just(WRITE), 4 => 3..9u16];
    let flags = prop_oneof![6 => 0..2u16, 1 => 0..64u16];
    let offset =
        prop_oneof![9 => (0..48u64).prop_map(|n| n * 512), 1 => any::<u64>().prop_map(|n| n | 1)];
    let len = prop_oneof![9 => (1..16u32).prop_map(|n| n * 512), 1 => 0..2000u32];
    (command, flags, any::<u64>(), offset, len).prop_map(|(command, flags, cookie, offset, len)| {
        RequestHeader { flags, command, cookie, offset, len }
    })
}

fn conversation(requests: &[RequestHeader]) -> Vec<u8> {
    let mut bytes = vec![0, 0, 0, 3];
    bytes.extend(encode_option(option::LIST, &[]));
    bytes.extend(encode_option(option::STRUCTURED_REPLY, &[]));
    bytes.extend(encode_option(option::SET_META_CONTEXT, &contexts("disk", allocation::NAME)));
    bytes.extend(encode_option(option::GO, &info_request("disk")));
    for request in requests {
        request.encode(&mut bytes);
        bytes.resize(bytes.len() + request.payload(), 1);
    }
    bytes
}

proptest! {
    #[test]
    fn any_requests_cut_into_any_pieces_behave_like_a_disk(
        requests in vec((request(), any::<u8>()), 1..40),
        structured: bool,
        window in prop_oneof![5..40usize, 40..20_000usize],
    ) {
        run(async {
            let mut client = Client::raw(memory(), Limits::default(), window).open(structured).await;
            let mut disk = vec![0; 32 << 10];
            for (request, fill) in requests {
                let response = client.call(request, fill).await;
                let valid = request.flags < 2 && request.len > 0
                    && (request.offset | u64::from(request.len)).is_multiple_of(512)
                    && [READ, WRITE, TRIM, WRITE_ZEROES].contains(&request.command);
                assert!(response.error == 0 || !valid, "{request:?} was refused");
                let range = || request.offset as usize..request.offset as usize + request.len as usize;
                match (request.command, response.error) {
                    (READ, 0) => assert_eq!(response.data, disk[range()]),
                    (WRITE, 0) => disk[range()].fill(fill),
                    (TRIM | WRITE_ZEROES, 0) => disk[range()].fill(0),
                    _ => {}
                }
            }
            assert_eq!(client.call(header(READ, 0, 32 << 10), 0).await.data, disk);
        });
    }

    #[test]
    fn a_damaged_stream_neither_panics_nor_hangs(
        requests in vec(request().prop_map(|r| RequestHeader { len: r.len % 1024, ..r }), 0..8),
        damage in vec((any::<Index>(), any::<u8>()), 0..6),
        cut in proptest::option::of(any::<Index>()),
    ) {
        let mut bytes = conversation(&requests);
        for (at, byte) in damage {
            *at.get_mut(&mut bytes) = byte;
        }
        bytes.truncate(cut.map_or(bytes.len(), |cut| cut.index(bytes.len())));
        run(async {
            let Client { mut stream, server } = Client::new(memory());
            stream.write_all(&bytes).await.unwrap();
            stream.shutdown().await.unwrap();
            tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.unwrap();
            let _either_way = server.await.expect("the server panicked");
        });
    }
}
