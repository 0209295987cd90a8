//! Tests the backend between a scripted NBD client and a scripted state machine.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::{LocalSet, spawn_local};
use twinsite_api::sync::wire::RunId;
use twinsite_api::sync::{Directory, Growth};
use twinsite_net::clock;
use twinsite_protocol::gateway::Command;
use twinsite_protocol::log::fence::{LostSession, SessionChange};
use twinsite_protocol::types::config::LogPoint;
use twinsite_protocol::types::extent::{Content, Piece};
use twinsite_protocol::types::fence::{AccessEpoch, SessionNumber, StampHold};
use twinsite_protocol::types::ids::{GatewayId, NodeId, ShardIndex, Site};
use twinsite_protocol::types::outcome::{Description, Outcome};

use super::*;
use crate::gateway::directory::tests::directory_of;

const READ: u16 = 0;
const WRITE: u16 = 1;
const EIO: u32 = 5;

struct Client<S = DuplexStream> {
    stream: S,
    size: u64,
}

impl Client {
    async fn connect(backend: &Rc<NbdBackend>, id: u64) -> Client {
        Client::try_connect(backend, id).await.unwrap()
    }

    async fn try_connect(backend: &Rc<NbdBackend>, id: u64) -> Option<Client> {
        let (stream, server) = tokio::io::duplex(1 << 16);
        let backend = backend.clone();
        spawn_local(async move {
            let (reader, writer) = tokio::io::split(server);
            nbd::serve_connection(
                reader,
                writer,
                &*backend,
                ConnectionId(id),
                nbd::Limits::default(),
            )
            .await
        });
        Client::greet(stream).await
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Client<S> {
    /// The shortest handshake: fixed newstyle, no zeros, `NBD_OPT_EXPORT_NAME`.
    async fn greet(mut stream: S) -> Option<Client<S>> {
        stream.read_exact(&mut [0; 18]).await.unwrap();
        stream.write_all(b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x01v").await.unwrap();
        let size = stream.read_u64().await.ok()?;
        stream.read_u16().await.unwrap();
        Some(Client { stream, size })
    }

    /// For the first sector.
    async fn send(&mut self, command: u16) {
        self.send_sized(command, 512).await;
    }

    async fn send_sized(&mut self, command: u16, len: u32) {
        let payload = vec![7; if command == WRITE { len as usize } else { 0 }];
        let magic_and_flags = b"\x25\x60\x95\x13\0\0".as_slice();
        let request =
            [magic_and_flags, &command.to_be_bytes(), &[0; 16], &len.to_be_bytes(), &payload];
        self.stream.write_all(&request.concat()).await.unwrap();
    }

    async fn errno(&mut self) -> u32 {
        let mut reply = [0; 16];
        self.stream.read_exact(&mut reply).await.unwrap();
        u32::from_be_bytes(reply[4..8].try_into().unwrap())
    }
}

async fn take_inputs(mut backend: &NbdBackend) -> Vec<GatewayInput> {
    let mut gateway = Gateway::new(GatewayId(0), Site::A, 0, clock::now());
    poll_fn(|cx| {
        let mut inputs = Vec::new();
        let Ok(()) = backend.poll_inputs(&mut gateway, cx, &mut inputs);
        if inputs.is_empty() { Poll::Pending } else { Poll::Ready(inputs) }
    })
    .await
}

/// Answers the gateway's own questions as a shard would whose volume has `size` bytes, and returns
/// the next other inputs.
async fn serve_shard(backend: &NbdBackend, size: u64) -> Vec<GatewayInput> {
    loop {
        let mut inputs = take_inputs(backend).await;
        inputs.retain(|input| match input {
            GatewayInput::Request(tag, _, Command::Describe, _) => {
                answer(
                    backend,
                    *tag,
                    Ok(Outcome::Described(Description {
                        size,
                        stamp: WriterStamp(0),
                        is_contested: false,
                    })),
                );
                false
            }
            GatewayInput::Request(tag, _, Command::Session(..), _) => {
                answer(backend, *tag, Err(Failure::OldStamp(WriterStamp(0))));
                false
            }
            _ => true,
        });
        if !inputs.is_empty() {
            return inputs;
        }
    }
}

async fn next_inputs(backend: &NbdBackend) -> Vec<GatewayInput> {
    serve_shard(backend, 512).await
}

async fn next_request(backend: &NbdBackend) -> Tag {
    match next_inputs(backend).await[..] {
        [GatewayInput::Request(tag, ..)] => tag,
        ref other => panic!("{other:?}"),
    }
}

fn answer(mut backend: &NbdBackend, tag: Tag, result: Result<Outcome, Failure>) {
    backend.output(GatewayOutput::Done(tag, result, Default::default()));
    backend.end_turn();
}

async fn with_backend(test: impl AsyncFnOnce(Rc<NbdBackend>, watch::Sender<Directory>, Client)) {
    let always = tokio::time::Instant::now() + Duration::from_secs(3600);
    with_manager_heard_until(always, test).await
}

async fn with_manager_heard_until(
    until: tokio::time::Instant,
    test: impl AsyncFnOnce(Rc<NbdBackend>, watch::Sender<Directory>, Client),
) {
    let scene = async {
        let (_confirmer, current_at) = watch::channel(Some((until, RunId(1))));
        let (manager, directory) = watch::channel(directory_of(&[("v", 1, 4096)]));
        let backend = Rc::new(NbdBackend::new(
            Volumes::new(directory, current_at),
            ExportAcl { gateway: "gateway".into(), serve_unattached: true },
            Monitor::default(),
            BusyPoll::new(false),
        ));
        spawn_local(backend.clone().follow_directory());
        let client = Client::connect(&backend, 1).await;
        assert!(matches!(next_inputs(&backend).await[..], [GatewayInput::Placements(..)]));
        test(backend, manager, client).await;
    };
    let scene = tokio::time::timeout(Duration::from_secs(60), scene);
    LocalSet::new().run_until(scene).await.expect("nothing gets stuck");
}

/// The clock is paused, so it moves only when every task is idle.
async fn settle() {
    tokio::time::sleep(Duration::from_secs(1)).await;
}

#[tokio::test(start_paused = true)]
async fn failures_are_eio_and_the_connection_goes_on() {
    with_backend(async |backend, _manager, mut client| {
        let lost = Outcome::Read(vec![Piece { offset: 0, content: Content::Lost(512) }]);
        for (command, result, errno) in [
            (WRITE, Err(Failure::Unavailable), EIO),
            (READ, Err(Failure::Lost), EIO),
            (READ, Ok(lost), EIO),
            (WRITE, Ok(Outcome::Written), 0),
        ] {
            client.send(command).await;
            answer(&backend, next_request(&backend).await, result);
            assert_eq!(client.errno().await, errno);
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_rewrite_waits_for_the_write_of_the_dropped_connection() {
    with_backend(async |backend, _manager, mut old| {
        old.send(WRITE).await;
        let abandoned = next_request(&backend).await;
        drop(old);
        assert!(
            matches!(next_inputs(&backend).await[..], [GatewayInput::Abandon(tag)] if tag == abandoned)
        );

        let mut new = Client::connect(&backend, 2).await;
        new.send(WRITE).await;
        tokio::select! {
            inputs = next_inputs(&backend) => panic!("{inputs:?} overtook the abandoned write"),
            () = settle() => {}
        }
        answer(&backend, abandoned, Err(Failure::Unavailable));
        answer(&backend, next_request(&backend).await, Ok(Outcome::Written));
        assert_eq!(new.errno().await, 0);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_request_counts_as_unserved_only_if_its_host_had_waited() {
    for (patience, unserved) in [(0, 0), (3, 1)] {
        with_backend(async |backend, _manager, mut client| {
            client.send(WRITE).await;
            let tag = next_request(&backend).await;
            tokio::time::sleep(Duration::from_secs(patience)).await;
            drop(client);
            assert!(matches!(next_inputs(&backend).await[..], [GatewayInput::Abandon(_)]));
            answer(&backend, tag, Err(Failure::Unavailable));
            assert_eq!(backend.monitor.borrow().vitals.unserved, unserved);
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_fails_before_it_is_sent_counts_as_unserved_unless_it_is_fenced() {
    let fenced = Failure::Fenced(Fenced::Detached);
    for (failure, unserved) in [(Failure::Unavailable, 1), (fenced, 0)] {
        with_backend(async |backend, _manager, mut client| {
            client.send(WRITE).await;
            let refuse = async {
                loop {
                    for input in take_inputs(&backend).await {
                        if let GatewayInput::Request(tag, _, command, _) = input {
                            assert!(matches!(command, Command::Describe | Command::Session(..)));
                            answer(&backend, tag, Err(failure));
                        }
                    }
                }
            };
            tokio::select! {
                () = refuse => {}
                errno = client.errno() => assert_ne!(errno, 0),
            }
            assert_eq!(backend.monitor.borrow().vitals.unserved, unserved);
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_first_write_waits_for_a_connection_whose_close_never_arrived() {
    with_backend(async |backend, _manager, mut old| {
        old.send(WRITE).await;
        let earlier = next_request(&backend).await;
        let mut new = Client::connect(&backend, 2).await;
        new.send(WRITE).await;
        tokio::select! {
            inputs = next_inputs(&backend) => panic!("{inputs:?} overtook the earlier write"),
            () = settle() => {}
        }
        answer(&backend, earlier, Ok(Outcome::Written));
        next_request(&backend).await;

        for client in [&mut old, &mut new] {
            client.send(WRITE).await;
            next_request(&backend).await;
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn growth_shows_on_new_connections_and_deletion_on_old_ones() {
    with_backend(async |backend, manager, mut old| {
        manager.send_replace(directory_of(&[("v", 1, 8192)]));
        assert_eq!((old.size, Client::connect(&backend, 2).await.size), (4096, 8192));

        manager.send_replace(directory_of(&[("v", 2, 512)]));
        settle().await;
        old.send(WRITE).await;
        assert_eq!(old.errno().await, EIO);
        let mut new = Client::connect(&backend, 3).await;
        new.send(WRITE).await;
        let inputs = next_inputs(&backend).await;
        assert!(
            matches!(inputs[..], [GatewayInput::Request(_, to, ..)] if to.volume == VolumeId(2))
        );
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_new_connection_is_told_of_a_growth_that_the_directory_has_missed() {
    with_backend(async |backend, _manager, _old| {
        tokio::select! {
            inputs = serve_shard(&backend, 8192) => panic!("{inputs:?}"),
            new = Client::connect(&backend, 2) => assert_eq!(new.size, 8192),
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_connection_that_was_told_too_small_a_size_during_an_outage_is_closed_unserved() {
    with_backend(async |backend, _manager, mut client| {
        client.send(READ).await;
        tokio::select! {
            inputs = serve_shard(&backend, 8192) => panic!("{inputs:?}"),
            reply = client.stream.read_u8() => assert!(reply.is_err()),
        }
    })
    .await;
}

fn grow(manager: &watch::Sender<Directory>, run: u64, from: u64) {
    manager.send_modify(|directory| {
        let growth = Growth { manager: RunId(run), from, to: 8192 };
        directory.volumes.get_mut("v").unwrap().growth = Some(growth);
    });
}

/// Whether a read reaches a shard whose volume has 8192 bytes. If not, the connection is closed.
async fn is_served(backend: &NbdBackend, mut client: Client) -> bool {
    client.send(READ).await;
    tokio::select! {
        inputs = serve_shard(backend, 8192) => matches!(inputs[..], [GatewayInput::Request(..)]),
        reply = client.stream.read_u8() => reply.is_ok(),
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_growth_since_an_outages_handshake_leaves_its_connection_open() {
    // Another manager may have grown it earlier, and a larger start follows a forgotten growth.
    for (run, from, stays_open) in [(1, 4096, true), (2, 4096, false), (1, 6144, false)] {
        with_backend(async |backend, manager, client| {
            grow(&manager, run, from);
            assert_eq!(is_served(&backend, client).await, stays_open, "{run} {from}");
        })
        .await;
    }
    with_backend(async |backend, manager, _old| {
        grow(&manager, 1, 4096);
        let client = Client::connect(&backend, 2).await;
        assert!(!is_served(&backend, client).await, "the shard may have had it before");
    })
    .await;
}

/// Whether a connection stays open although its gateway has last heard the manager just before the
/// handshake, and hears next of a growth. That may have come before or after the handshake.
async fn outlasts_a_growth_of_unknown_time() -> bool {
    let mut stays_open = false;
    let until = tokio::time::Instant::now() + Duration::from_secs(10);
    with_manager_heard_until(until, async |backend, manager, old| {
        drop(old);
        tokio::time::sleep_until(until + Duration::from_millis(1)).await;
        let client = Client::connect(&backend, 2).await;
        sleep(Duration::from_millis(1)).await;
        grow(&manager, 1, 4096);
        stays_open = is_served(&backend, client).await;
    })
    .await;
    stays_open
}

#[tokio::test(start_paused = true)]
async fn a_growth_that_may_have_come_before_the_handshake_closes_the_connection() {
    assert!(!outlasts_a_growth_of_unknown_time().await);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the growth came after the handshake")]
async fn known_issue_a_growth_closes_a_connection_whose_gateway_has_not_heard_the_manager_since() {
    assert!(outlasts_a_growth_of_unknown_time().await, "the growth came after the handshake");
}

#[tokio::test(start_paused = true)]
async fn a_handshake_names_no_size_until_the_shard_or_the_manager_has_answered() {
    // Its word holds for a second.
    let until = tokio::time::Instant::now();
    with_manager_heard_until(until, async |backend, _manager, old| {
        drop(old);
        tokio::select! {
            inputs = serve_shard(&backend, 4096) => panic!("{inputs:?}"),
            () = settle() => {}
        }
        let outage = async {
            loop {
                for input in take_inputs(&backend).await {
                    if let GatewayInput::Request(tag, ..) = input {
                        answer(&backend, tag, Err(Failure::Unavailable));
                    }
                }
            }
        };
        tokio::select! {
            () = outage => {}
            new = Client::try_connect(&backend, 2) => assert!(new.is_none(), "it may be too small"),
        }
        let failover = async {
            sleep(Duration::from_secs(5)).await;
            serve_shard(&backend, 8192).await
        };
        tokio::select! {
            inputs = failover => panic!("{inputs:?}"),
            new = Client::connect(&backend, 3) => assert_eq!(new.size, 8192),
        }
    })
    .await;
}

/// The gateway hears of the deletion, and perhaps of a new volume of that name, during the handshake.
#[tokio::test(start_paused = true)]
async fn the_managers_word_does_not_vouch_for_a_volume_that_has_lost_its_name() {
    for (news, expected) in [(&[("v", 2, 8192)][..], Some(8192)), (&[], None)] {
        with_backend(async |backend, manager, _old| {
            settle().await;
            let hear = async {
                sleep(Duration::from_millis(100)).await;
                manager.send_replace(directory_of(news));
            };
            let (new, ()) = tokio::join!(Client::try_connect(&backend, 2), hear);
            assert_eq!(new.map(|client| client.size), expected);
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_handshake_at_a_site_that_is_out_does_not_wait_while_the_managers_word_holds() {
    let until = tokio::time::Instant::now() + Duration::from_secs(10);
    with_manager_heard_until(until, async |backend, _manager, old| {
        drop(old);
        tokio::select! {
            inputs = serve_shard(&backend, 4096) => panic!("{inputs:?}"),
            () = settle() => {}
        }
        let outage = async {
            loop {
                for input in take_inputs(&backend).await {
                    if let GatewayInput::Request(tag, ..) = input {
                        answer(&backend, tag, Err(Failure::Unavailable));
                    }
                }
            }
        };
        let hosts = async {
            tokio::time::sleep_until(until + Duration::from_millis(900)).await;
            let began = tokio::time::Instant::now();
            assert!(Client::try_connect(&backend, 2).await.is_some());
            assert!(began.elapsed() < Duration::from_millis(200), "{:?}", began.elapsed());
            tokio::time::sleep_until(until + Duration::from_millis(1100)).await;
            assert!(Client::try_connect(&backend, 3).await.is_none(), "it may be too small");
        };
        tokio::select! {
            () = outage => {}
            () = hosts => {}
        }
    })
    .await;
}

/// See `journal/bugs/L20-old-size.md`. Only the shard knows of the growth, and it does not answer.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the handshake has named an old size")]
async fn known_issue_a_handshake_during_an_outage_names_the_size_in_an_old_catalog() {
    with_backend(async |backend, _manager, _old| {
        let told = Client::connect(&backend, 2).await.size;
        assert!(told == 8192, "the handshake has named an old size");
    })
    .await;
}

/// The same, with a sound catalog. The manager has last been heard just before the growth.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the handshake has named an old size")]
async fn known_issue_a_handshake_names_an_old_size_within_a_second_of_the_managers_last_word() {
    with_manager_heard_until(tokio::time::Instant::now(), async |backend, _manager, _old| {
        let told = Client::try_connect(&backend, 2).await.map(|client| client.size);
        assert!(told != Some(4096), "the handshake has named an old size");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_clean_stop_answers_the_writes_under_way_and_starts_no_others() {
    with_backend(async |backend, _manager, mut client| {
        client.send(WRITE).await;
        let under_way = next_request(&backend).await;
        let stopping = backend.clone();
        let stop = spawn_local(async move { stopping.stop().await });
        settle().await;
        client.send(WRITE).await;
        tokio::select! {
            inputs = next_inputs(&backend) => panic!("{inputs:?} began after the stop"),
            () = settle() => assert!(!stop.is_finished()),
        }
        answer(&backend, under_way, Ok(Outcome::Written));
        stop.await.unwrap();
        assert_eq!(client.errno().await, 0);
        tokio::select! {
            errno = client.errno() => panic!("the second write was answered with {errno}"),
            () = settle() => {}
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_write_with_an_old_stamp_is_sent_again_only_while_its_client_is_there() {
    with_backend(async |backend, _manager, mut client| {
        client.send(WRITE).await;
        let tag = next_request(&backend).await;
        (&*backend).output(GatewayOutput::Confirm(tag, WriterStamp(7)));
        let inputs = next_inputs(&backend).await;
        assert!(matches!(inputs[..], [GatewayInput::Confirmed(_, WriterStamp(7))]), "{inputs:?}");

        drop(client);
        assert!(matches!(next_inputs(&backend).await[..], [GatewayInput::Abandon(_)]));
        (&*backend).output(GatewayOutput::Confirm(tag, WriterStamp(8)));
        assert!(matches!(next_inputs(&backend).await[..], [GatewayInput::Abandon(_)]));
    })
    .await;
}

/// Refuses a write for one stamp after another, and returns the holds that the gateway asks for.
async fn refuse(mut backend: &NbdBackend, write: Tag, times: u32) -> Vec<StampHold> {
    let mut holds = Vec::new();
    for stamp in (1..=times).map(WriterStamp) {
        backend.output(GatewayOutput::Confirm(write, stamp));
        let mut is_confirmed = false;
        while !is_confirmed {
            for input in take_inputs(backend).await {
                match input {
                    GatewayInput::Confirmed(_, confirmed) => is_confirmed = confirmed == stamp,
                    GatewayInput::Request(tag, _, Command::Session(_, change), _) => {
                        if let SessionChange::HoldStamp { hold, .. } = change {
                            holds.push(hold);
                        }
                        answer(backend, tag, Err(Failure::OldStamp(stamp)));
                    }
                    other => panic!("{other:?}"),
                }
            }
        }
    }
    holds
}

#[tokio::test(start_paused = true)]
async fn a_write_that_is_refused_again_and_again_holds_the_stamp_for_longer_each_time() {
    use StampHold::{Long, Medium, Short};
    with_backend(async |backend, _manager, mut client| {
        client.send(WRITE).await;
        let write = next_request(&backend).await;
        assert_eq!(refuse(&backend, write, 5).await, [Short, Medium, Long]);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_large_write_holds_the_stamp_from_its_first_refusal_until_it_is_answered() {
    with_backend(async |backend, manager, _small| {
        manager.send_replace(directory_of(&[("v", 1, 8 << 20)]));
        let mut client = Client::connect(&backend, 2).await;
        let ((), write) = tokio::join!(client.send_sized(WRITE, 8 << 20), next_request(&backend));
        assert_eq!(refuse(&backend, write, 2).await, [StampHold::Long; 2]);
        answer(&backend, write, Ok(Outcome::Written));
        assert!(take_inputs(&backend).await.iter().any(|input| matches!(
            input,
            GatewayInput::Request(_, _, Command::Session(_, SessionChange::ReleaseStamp), _)
        )));
    })
    .await;
}

/// Gives `test` a write of a host over TCP, whose checks use up the first bytes of its next reply.
async fn with_write_over_tcp(test: impl AsyncFnOnce(&NbdBackend, Tag, ClientProbe, &TcpStream)) {
    with_backend(async |backend, _manager, _other| {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        spawn_local(nbd::serve(listener.into(), None, backend.clone(), nbd::Limits::default()));
        let connect = async {
            let mut client = Client::greet(stream).await.unwrap();
            client.send(WRITE).await;
            client
        };
        let (client, write) = tokio::join!(connect, next_request(&backend));
        let probe = backend.running.borrow()[&write].handle.upgrade().unwrap().client().clone();
        test(&backend, write, probe, &client.stream).await;
    })
    .await;
}

/// Checks the host until no byte is left, and waits until the last check no longer counts.
async fn use_up_checks(probe: &ClientProbe) {
    while probe.checks_since_reply() < 7 {
        probe.is_present().await;
    }
    sleep(Duration::from_millis(150)).await;
}

#[tokio::test]
async fn a_check_that_its_write_no_longer_needs_uses_no_byte_of_the_next_reply() {
    for question in [GatewayOutput::CheckHost, |tag| GatewayOutput::Confirm(tag, WriterStamp(7))] {
        with_write_over_tcp(async |mut backend, write, probe, host| {
            use_up_checks(&probe).await;
            // The filter drops all that arrives, so the host is late to acknowledge the reply.
            let filter = [socket2::SockFilter::new(0x06, 0, 0, 0)];
            socket2::SockRef::from(host).attach_filter(&filter).unwrap();
            backend.output(question(write));
            let wait = || tokio::time::timeout(Duration::from_millis(100), next_inputs(backend));
            _ = wait().await;
            answer(backend, write, Err(Failure::Unavailable));
            _ = wait().await;
            assert_eq!(probe.checks_since_reply(), 0, "a byte was sent with no request waiting");
        })
        .await;
    }
}

/// Nothing commits, and one write is overtaken again and again while the other stays under way.
#[tokio::test]
async fn a_connection_keeps_its_last_checks_until_all_its_writes_need_one() {
    with_write_over_tcp(async |mut backend, first, probe, host| {
        let request =
            [b"\x25\x60\x95\x13\0\0\0\x01".as_slice(), &[0; 18], &[2, 0], &[7; 512]].concat();
        // On a slow machine a new write waits for a reply, so the oldest is answered until two are in.
        let mut writes = vec![first];
        while writes.len() < 2 {
            host.writable().await.unwrap();
            assert_eq!(host.try_write(&request).unwrap(), request.len());
            let next = tokio::time::timeout(Duration::from_millis(500), next_request(backend));
            match next.await {
                Ok(write) => writes.push(write),
                Err(_) => {
                    answer(backend, writes[0], Ok(Outcome::Written));
                    writes[0] = next_request(backend).await;
                }
            }
        }
        while probe.checks_since_reply() < SEPARATE_CHECKS_MAX {
            probe.is_present().await;
        }
        sleep(Duration::from_millis(150)).await;
        let used = probe.checks_since_reply();
        backend.output(GatewayOutput::CheckHost(writes[0]));
        sleep(Duration::from_millis(100)).await;
        assert_eq!(probe.checks_since_reply(), used, "a byte was used for one write of two");
        backend.output(GatewayOutput::CheckHost(writes[1]));
        while used < 7 && probe.checks_since_reply() == used {
            sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
}

#[tokio::test]
async fn a_write_whose_host_answers_no_check_does_not_keep_other_writes_out() {
    for question in [GatewayOutput::CheckHost, |tag| GatewayOutput::Confirm(tag, WriterStamp(7))] {
        with_write_over_tcp(async |mut backend, write, probe, _host| {
            use_up_checks(&probe).await;
            let address = backend.running.borrow()[&write].handle.upgrade().unwrap().volume.address;
            let (admission_queue, last) = (&backend.admission_queue, Cell::new(None));
            let info = RequestInfo { bytes: 512, writes: true, since: tokio::time::Instant::now() };
            let try_admit = async || {
                tokio::select! {
                    biased;
                    permit = admission_queue.admit(address, info, &last) => Some(permit),
                    () = std::future::ready(()) => None,
                }
            };
            let mut others = Vec::new();
            while let Some(permit) = try_admit().await {
                others.push(permit);
            }
            backend.output(question(write));
            sleep(SLOW_CHECK).await;
            backend.end_turn();
            assert!(try_admit().await.is_some(), "the write still has its share of the limit");
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_group_with_a_saved_point_is_followed_although_the_cached_directory_lacks_it() {
    with_backend(async |backend, manager, _client| {
        let group = GroupId(2);
        let point = (LogPoint::default(), NodeId(0));
        backend.follow_groups_of(&[((group, ShardIndex(0)), point)].into());
        let mut directory = directory_of(&[("v", 1, 4096), ("w", 2, 4096)]);
        directory.volumes.get_mut("w").unwrap().address.group = group;
        // The first news from the manager need not have the group either.
        manager.send_modify(|_| {});
        settle().await;
        manager.send_replace(directory);
        let inputs = next_inputs(&backend).await;
        assert!(matches!(inputs[..], [GatewayInput::Placements(it, _)] if it == group));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_session_is_kept_and_recalled_although_the_cached_directory_lacks_its_volume() {
    with_backend(async |backend, manager, _client| {
        let lost = |id| {
            let (incarnation, number, since) = (Incarnation(0), SessionNumber(id), AccessEpoch(0));
            let session = LostSession { incarnation, number, host: None, since, was_logged: false };
            (number, (VolumeId(id), session))
        };
        let saved = backend.unclosed_sessions();
        let is_saved = |id| saved.borrow().lost.contains_key(&VolumeId(id));
        let open = [lost(2), lost(3)].into();
        backend.recall(Incarnation(1), UnclosedSessions { open, ..Default::default() });
        assert!(is_saved(2) && is_saved(3));
        let mut directory = directory_of(&[("v", 1, 4096), ("w", 2, 4096)]);
        directory.deleted.insert((GroupId(1), VolumeId(3)));
        manager.send_replace(directory);
        let is_recall = |input: &GatewayInput| {
            matches!(input, GatewayInput::Request(_, at, Command::Session(_, SessionChange::Recall(_)), _) if at.volume == VolumeId(2))
        };
        while !take_inputs(&backend).await.iter().any(is_recall) {}
        assert!(is_saved(2) && !is_saved(3));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn connections_that_have_no_room_to_register_are_saved_and_recalled_if_they_are_lost() {
    with_backend(async |backend, _manager, _client| {
        let volume = backend.open_volume("v", backend.volumes.current().volumes["v"].address);
        let mut handles = Vec::new();
        for _ in 0..200 {
            let handle = volume.clone().handle(None, None, Default::default(), AccessEpoch(0));
            handle.open().await.unwrap();
            handles.push(handle);
        }
        let saved = backend.unclosed_sessions();
        assert_eq!(saved.borrow().open.len(), 201);
        handles[100].register(true);
        handles[101..150].iter().for_each(|handle| handle.end(Ending::ByClient));
        handles[150..].iter().for_each(|handle| handle.end(Ending::Lost));
        assert_eq!(saved.borrow().open.len(), 103);
        let recalled = 'recall: loop {
            for input in take_inputs(&backend).await {
                let GatewayInput::Request(tag, _, Command::Session(_, change), _) = input else {
                    continue;
                };
                match change {
                    SessionChange::Recall(lost) => break 'recall lost,
                    _ => answer(&backend, tag, Ok(Outcome::Written)),
                }
            }
        };
        assert!(matches!(&recalled[..], [it] if it.is_stand_in() && !it.was_logged));
    })
    .await;
}
