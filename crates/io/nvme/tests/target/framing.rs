//! PDUs, whole and broken.

use std::io::{Read, Write};

use bytes::{Buf, Bytes};
use proptest::prelude::*;
use twinsite_nvme::TRANSFER_MAX;
use twinsite_nvme::command::{Command, admin};
use twinsite_nvme::pdu::*;
use twinsite_nvme::target::Ending;
use zerocopy::FromBytes;

use super::pipe::{BOTH, Raw, Rig};

fn link(side: Side, digests: Digests, alignment: u8) -> Link {
    let (mut link, mut hello) = (Link::new(side), Hello::new(digests, 0));
    hello.alignment = alignment;
    link.agree(&hello).unwrap();
    link
}

fn whole(bytes: Vec<u8>) -> Data {
    Data { bytes: bytes.into(), is_damaged: false }
}

fn hosts_pdu() -> impl Strategy<Value = Pdu> {
    let bytes = |lens| prop::collection::vec(any::<u8>(), lens);
    let command = (bytes(64..65), bytes(0..100)).prop_map(|(command, data)| {
        Pdu::Command(Command::read_from_bytes(&command).unwrap(), whole(data))
    });
    let data = (any::<(u16, u16, u32, bool)>(), bytes(1..3000)).prop_map(|(fields, data)| {
        let transfer = Transfer::new(fields.0, fields.1, fields.2 as usize, data.len());
        Pdu::Data { transfer, data: whole(data), is_last: fields.3, is_success: false }
    });
    prop_oneof![command, data]
}

fn encode(pdus: &[Pdu], mut link: Link) -> Vec<u8> {
    for pdu in pdus {
        match pdu {
            Pdu::Command(command, data) => link.output().command(command, data.bytes.clone()),
            Pdu::Data { transfer, data, is_last, .. } => {
                let mut rest = data.bytes.clone();
                link.output().data(transfer, &[rest.split_to(rest.len() / 2), rest], *is_last);
            }
            _ => unreachable!(),
        }
    }
    let len = link.unsent();
    link.output().copy_to_bytes(len).into()
}

proptest! {
    #[test]
    fn pdus_survive_any_cuts_of_their_stream(
        pdus in prop::collection::vec(hosts_pdu(), 1..8),
        (header, data, alignment, step) in (any::<bool>(), any::<bool>(), 0..32u8, 1..200usize),
    ) {
        let digests = Digests { header, data };
        let (mut receiver, mut received) = (link(Side::Controller, digests, 0), Vec::new());
        for piece in encode(&pdus, link(Side::Host, digests, alignment)).chunks(step) {
            receiver.receive(piece);
            received.extend(std::iter::from_fn(|| receiver.next_pdu().unwrap()));
        }
        prop_assert_eq!(received, pdus);
    }

    #[test]
    fn with_digests_every_flipped_bit_is_noticed_without_waiting_for_more(
        pdu in hosts_pdu(),
        (at, bit) in (any::<prop::sample::Index>(), 0..8u8),
    ) {
        let mut bytes = encode(&[pdu], link(Side::Host, BOTH, 0));
        *at.get_mut(&mut bytes) ^= 1 << bit;
        let mut receiver = link(Side::Controller, BOTH, 0);
        receiver.receive(&bytes);
        match receiver.next_pdu() {
            Ok(Some(Pdu::Command(_, data) | Pdu::Data { data, .. })) => prop_assert!(data.is_damaged),
            other => prop_assert!(other.is_err()),
        }
    }
}

#[test]
fn a_digest_is_the_crc_32c_of_the_literature() {
    let data = Pdu::Command(Command::default(), whole(b"123456789".into()));
    assert!(encode(&[data], link(Side::Host, BOTH, 0)).ends_with(&0xe306_9283u32.to_le_bytes()));
}

#[test]
fn a_bad_header_is_quoted_in_a_termination_before_any_more_is_read() {
    let large = (24 + TRANSFER_MAX as u32 + 4).to_le_bytes();
    let cases = [
        ([8, 0, 24, 0, 24, 0, 0, 0], Violation::Field(field::KIND)),
        ([5, 0, 24, 0, 24, 0, 0, 0], Violation::Field(field::KIND)),
        ([4, 1, 72, 0, 76, 0, 0, 0], Violation::Field(field::FLAGS)),
        ([4, 2, 72, 72, 80, 0, 0, 0], Violation::Field(field::FLAGS)),
        ([4, 0, 71, 0, 72, 0, 0, 0], Violation::Field(field::HEADER_LEN)),
        ([4, 0, 72, 0, 0, 0, 0, 0], Violation::Field(field::LEN)),
        ([6, 0, 24, 24, 24, 0, 0, 0], Violation::Field(field::LEN)),
        ([4, 0, 72, 8, 80, 0, 0, 0], Violation::Field(field::DATA_OFFSET)),
        ([4, 0, 72, 84, 80, 0, 0, 0], Violation::Field(field::DATA_OFFSET)),
        ([4, 0, 72, 72, 0x4c, 0x20, 0, 0], Violation::TooLarge),
        ([6, 0, 24, 24, large[0], large[1], large[2], large[3]], Violation::TooLarge),
        ([6, 0, 24, 24, 255, 255, 255, 255], Violation::TooLarge),
    ];
    for (header, violation) in cases {
        let rig = Rig::new();
        let (mut pipe, _) = rig.admin(&rig.host(1, Digests::default())).unwrap().into_parts();
        pipe.write_all(&header).unwrap();
        assert_eq!(pipe.ending(), Some(Ending::Violation(violation)), "{header:?}");
        let mut said = Vec::new();
        pipe.read_to_end(&mut said).unwrap();
        assert_eq!((&said[..8], &said[24..]), (&[3, 0, 24, 0, 32, 0, 0, 0][..], &header[..]));
        let mut host = Link::new(Side::Host);
        host.receive(&said);
        assert_eq!(host.next_pdu(), Ok(Some(Pdu::Termination(violation))));
    }
}

#[test]
fn a_hello_comes_first_and_once_and_has_terms_that_can_be_met() {
    let good = Hello::new(Digests::default(), 0);
    let (mut newer, mut misaligned) = (good, good);
    (newer.version, misaligned.alignment) = (1.into(), 32);
    let cases: [(&[Hello], _); _] = [
        (&[], Violation::Sequence),
        (&[good, good], Violation::Sequence),
        (&[newer], Violation::Unsupported(field::VERSION)),
        (&[misaligned], Violation::Field(field::ALIGNMENT)),
    ];
    for (hellos, violation) in cases {
        let mut raw = Raw::new(Rig::new().pipe(), Digests::default());
        hellos.iter().for_each(|hello| raw.send(|it| it.hello(hello)));
        raw.send(|it| it.command(&Command::new(admin::KEEP_ALIVE, 0, &[]), Bytes::new()));
        assert_eq!(raw.replies().last(), Some(&Pdu::Termination(violation)));
    }
}
