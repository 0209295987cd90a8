//! The other end is rustls's own record layer, or bytes that break its rules.

use std::sync::Arc;

use rustls::crypto::cipher;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use twinsite_identity::{Anonymous, Authority, Credential, Identity, Role, Terms, server_name};
use twinsite_protocol::types::ids::WitnessId;

use super::records::{EMPTY_RECORDS_MAX, HEADER_LEN};
use super::*;

fn credential(authority: &Authority) -> Credential {
    let identity = Identity::new("test", Role::Witness(WitnessId(0))).unwrap();
    authority.issue(&identity, &Terms::default()).unwrap()
}

async fn pair(we_dial: bool) -> (Socket, TlsStream<TcpStream>) {
    let credential = credential(&Authority::generate().unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let ours = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (theirs, configs) = (listener.accept().await.unwrap().0, Configs::new(&credential));
    if we_dial {
        let theirs = TlsAcceptor::from(credential.server(Anonymous::Refused)).accept(theirs);
        let (ours, theirs) = tokio::join!(configs.connect(ours), theirs);
        return (ours.unwrap().0, theirs.unwrap().into());
    }
    let theirs = TlsConnector::from(credential.client()).connect(server_name(), theirs);
    let (ours, theirs) = tokio::join!(configs.accept(ours), theirs);
    (ours.unwrap().0, theirs.unwrap().into())
}

fn ask_for_new_keys(theirs: &mut TlsStream<TcpStream>) {
    match theirs {
        TlsStream::Client(client) => client.get_mut().1.refresh_traffic_keys().unwrap(),
        TlsStream::Server(server) => server.get_mut().1.refresh_traffic_keys().unwrap(),
    }
}

/// In tests, our end changes its key after every five records.
#[tokio::test]
async fn data_of_any_length_passes_both_ways_while_both_ends_change_their_keys() {
    for we_dial in [true, false] {
        let (mut ours, mut theirs) = pair(we_dial).await;
        for len in [1, 2, 4096, 16_383, 16_384, 16_385, 100_000, 5 << 20, 7] {
            let mut data = vec![0; len];
            // Zeros at the end must not be taken for padding.
            rand::fill(&mut data[..len / 2]);
            let echo = async {
                let mut got = vec![0; len];
                theirs.read_exact(&mut got).await.unwrap();
                ask_for_new_keys(&mut theirs);
                theirs.write_all(&got).await.unwrap();
                theirs.flush().await.unwrap();
            };
            let exchange = async {
                ours.send(&data).await.unwrap();
                while ours.data().len() < len {
                    if !ours.open_record().unwrap() {
                        let limit = rand::random_range(1..50_000);
                        poll_fn(|cx| ours.poll_read(cx, limit)).await.unwrap();
                    }
                }
            };
            tokio::join!(echo, exchange);
            assert!(ours.data() == data);
            ours.consume(len);
        }
    }
}

#[tokio::test]
async fn a_record_with_any_byte_changed_yields_no_data() {
    for at in 0..HEADER_LEN + 8 + 1 + 16 {
        let (mut ours, mut theirs) = pair(true).await;
        // The second is there for a first whose length has grown.
        for data in [&[7; 8][..], &[9; 400]] {
            theirs.write_all(data).await.unwrap();
        }
        while ours.unopened.len() < 400 {
            poll_fn(|cx| ours.poll_read(cx, 1000)).await.unwrap();
        }
        ours.incoming[ours.unopened.start + at] ^= 1;
        assert!(matches!(ours.open_record(), Err(Error::Tls(_))), "byte {at}");
        assert!(ours.data().is_empty());
    }
}

#[tokio::test]
async fn a_repeated_record_is_refused() {
    let (mut ours, mut theirs) = pair(false).await;
    theirs.write_all(b"once").await.unwrap();
    while first_record(&ours.incoming[ours.unopened.clone()]).unwrap().is_none() {
        poll_fn(|cx| ours.poll_read(cx, 1000)).await.unwrap();
    }
    ours.incoming.truncate(ours.unopened.end);
    ours.incoming.extend_from_within(ours.unopened.clone());
    ours.unopened.end = ours.incoming.len();
    assert_eq!(&ours.receive().await.unwrap(), b"once");
    assert!(matches!(ours.open_record(), Err(Error::Tls(rustls::Error::DecryptError))));
}

#[tokio::test]
async fn an_end_that_refuses_a_certificate_says_why() {
    let [dialler, acceptor] = [(); 2].map(|()| credential(&Authority::generate().unwrap()));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let tcp = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let accepted = Configs::new(&acceptor).accept(listener.accept().await.unwrap().0);
    let (dialled, accepted) = tokio::join!(Configs::new(&dialler).connect(tcp), accepted);
    assert!(matches!(dialled, Err(Error::Tls(rustls::Error::InvalidCertificate(_)))));
    assert!(matches!(accepted, Err(Error::Tls(rustls::Error::AlertReceived(_)))));
}

/// How one of our ends fares with a peer that sends `bytes` and no more.
async fn shake_hands_with(configs: &Configs, we_dial: bool, bytes: &[u8]) -> Result<(), Error> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut theirs = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (ours, configs) = (listener.accept().await.unwrap().0, configs.clone());
    theirs.write_all(bytes).await.unwrap();
    theirs.shutdown().await.unwrap();
    if we_dial { configs.connect(ours).await } else { configs.accept(ours).await }.map(drop)
}

#[tokio::test]
async fn a_handshake_of_misplaced_records_ends_in_an_error() {
    let configs = Configs::new(&credential(&Authority::generate().unwrap()));
    let records: [&[u8]; 9] = [
        // The start of a message, a message that is too long, and two in one record.
        &[22, 3, 3, 0, 5, 1, 0, 0, 9, 3],
        &[22, 3, 3, 0, 4, 1, 255, 255, 255],
        &[22, 3, 3, 0, 8, 14, 0, 0, 0, 14, 0, 0, 0],
        &[22, 3, 3, 0, 0],
        &[22, 9, 9, 0, 1, 0],
        &[21, 3, 3, 0, 2, 2, 40],
        &[21, 3, 3, 0, 2, 1, 90],
        &[20, 3, 3, 0, 1, 1],
        &[23, 3, 3, 0, 1, 0],
    ];
    for (first, second) in records.iter().flat_map(|first| records.map(|it| (*first, it))) {
        for we_dial in [true, false] {
            assert!(shake_hands_with(&configs, we_dial, &[first, second].concat()).await.is_err());
        }
    }
}

/// The first four bytes of data that our end takes from records with these contents, each of which
/// includes its kind and padding.
async fn open_all(records: &[&[u8]]) -> Result<[u8; 4], Error> {
    use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
    use rustls::ConnectionTrafficSecrets::Aes128Gcm;

    let credential = credential(&Authority::generate().unwrap());
    let mut client = Arc::unwrap_or_clone(credential.client());
    client.enable_secret_extraction = true;
    let connector = TlsConnector::from(Arc::new(client));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let theirs = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let ours = Configs::new(&credential).accept(listener.accept().await.unwrap().0);
    let (ours, theirs) = tokio::join!(ours, connector.connect(server_name(), theirs));
    let (mut tcp, theirs) = theirs.unwrap().into_inner();
    let (first, Aes128Gcm { key, iv }) = theirs.dangerous_extract_secrets().unwrap().tx else {
        panic!("both ends prefer AES-128");
    };
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key.as_ref()).unwrap());
    for (sequence, record) in (first..).zip(records) {
        let nonce = Nonce::assume_unique_for_key(cipher::Nonce::new(&iv, sequence).0);
        let [high, low] = (record.len() as u16 + 16).to_be_bytes();
        let (header, mut body) = ([23, 3, 3, high, low], record.to_vec());
        key.seal_in_place_append_tag(nonce, Aad::from(header), &mut body).unwrap();
        tcp.write_all(&[&header[..], &body].concat()).await.unwrap();
    }
    ours.unwrap().0.receive().await
}

#[tokio::test]
async fn padding_counts_towards_the_length_of_a_record() {
    for (len, is_allowed) in [(16_385, true), (16_386, false)] {
        let mut record = b"data\x17".to_vec();
        record.resize(len, 0);
        assert_eq!(open_all(&[&record]).await.ok(), is_allowed.then_some(*b"data"));
    }
}

fn is_flood(outcome: &Result<[u8; 4], Error>) -> bool {
    match outcome.as_ref() {
        Ok(b"data") => false,
        Err(Error::Tls(rustls::Error::PeerMisbehaved(_))) => true,
        other => panic!("{other:?}"),
    }
}

#[tokio::test]
async fn only_a_few_empty_records_may_come_in_a_row() {
    for count in [EMPTY_RECORDS_MAX, EMPTY_RECORDS_MAX + 1] {
        let empty = &vec![&b"\x17"[..]; count as usize][..];
        let records = [empty, &[b"da\x17"], empty, &[b"ta\x17"]].concat();
        assert_eq!(is_flood(&open_all(&records).await), count > EMPTY_RECORDS_MAX);
    }
}

#[tokio::test]
async fn only_a_few_changes_of_key_may_come_in_a_row() {
    for count in [EMPTY_RECORDS_MAX, EMPTY_RECORDS_MAX + 1] {
        let (mut ours, mut theirs) = pair(false).await;
        (0..count).for_each(|_| ask_for_new_keys(&mut theirs));
        theirs.write_all(b"data").await.unwrap();
        theirs.flush().await.unwrap();
        assert_eq!(is_flood(&ours.receive().await), count > EMPTY_RECORDS_MAX);
    }
}

#[tokio::test]
async fn a_record_that_is_shorter_than_its_tag_is_refused() {
    for len in [0, 15, 16] {
        let (mut ours, mut theirs) = pair(true).await;
        let record = [vec![23, 3, 3, 0, len], vec![0; len.into()]].concat();
        theirs.get_mut().0.write_all(&record).await.unwrap();
        assert!(matches!(ours.receive::<1>().await, Err(Error::Tls(rustls::Error::DecryptError))));
    }
}
