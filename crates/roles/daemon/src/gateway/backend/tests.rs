//! Tests the backend between a scripted NBD client and a scripted state machine.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::sync::watch;
use tokio::task::{LocalSet, spawn_local};
use twinsite_api::sync::Directory;
use twinsite_protocol::gateway::Outcome;
use twinsite_protocol::types::extent::{Content, Piece};

use super::*;
use crate::gateway::directory::Volumes;
use crate::gateway::directory::tests::directory_of;
use crate::gateway::listen::ExportAcl;

const READ: u16 = 0;
const WRITE: u16 = 1;
const EIO: u32 = 5;

struct Client {
    stream: DuplexStream,
    size: u64,
}

impl Client {
    /// The shortest handshake: fixed newstyle, no zeros, `NBD_OPT_EXPORT_NAME`.
    async fn connect(backend: &Rc<NbdBackend>, id: u64) -> Client {
        let (mut stream, server) = tokio::io::duplex(1 << 16);
        let backend = backend.clone();
        spawn_local(async move {
            let (reader, writer) = tokio::io::split(server);
            nbd::serve_connection(reader, writer, &*backend, ConnectionId(id), Default::default())
                .await
        });
        stream.read_exact(&mut [0; 18]).await.unwrap();
        stream.write_all(b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x01v").await.unwrap();
        let size = stream.read_u64().await.unwrap();
        stream.read_u16().await.unwrap();
        Client { stream, size }
    }

    /// For the first sector.
    async fn send(&mut self, command: u16) {
        let payload: &[u8] = if command == WRITE { &[7; 512] } else { &[] };
        let magic_and_flags = b"\x25\x60\x95\x13\0\0".as_slice();
        let request =
            [magic_and_flags, &command.to_be_bytes(), &[0; 16], &512u32.to_be_bytes(), payload];
        self.stream.write_all(&request.concat()).await.unwrap();
    }

    async fn errno(&mut self) -> u32 {
        let mut reply = [0; 16];
        self.stream.read_exact(&mut reply).await.unwrap();
        u32::from_be_bytes(reply[4..8].try_into().unwrap())
    }
}

async fn next_inputs(backend: &NbdBackend) -> Vec<GatewayInput> {
    let mut inputs = Vec::new();
    backend.has_inputs().await;
    backend.take_inputs(&mut inputs);
    inputs
}

async fn next_request(backend: &NbdBackend) -> Tag {
    match next_inputs(backend).await[..] {
        [GatewayInput::Request(tag, ..)] => tag,
        ref other => panic!("{other:?}"),
    }
}

fn answer(backend: &NbdBackend, tag: Tag, result: Result<Outcome, Failure>) {
    backend.handle_answers(vec![GatewayOutput::Done(tag, result)]);
}

async fn with_backend(test: impl AsyncFnOnce(Rc<NbdBackend>, watch::Sender<Directory>, Client)) {
    let scene = async {
        let (manager, directory) = watch::channel(directory_of(&[("v", 1, 4096)]));
        let acl = ExportAcl { gateway: "gateway".into(), serve_unattached: true };
        let shared = Shared::new(Volumes::new(directory), acl);
        let backend = Rc::new(NbdBackend::new(shared.clone(), ThreadIndex(0)));
        spawn_local(backend.clone().follow_directory());
        let client = Client::connect(&backend, 1).await;
        assert_eq!(shared.placements.take_changes().len(), 1);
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
async fn the_writes_of_a_dropped_connection_are_abandoned() {
    with_backend(async |backend, _manager, mut old| {
        old.send(WRITE).await;
        let abandoned = next_request(&backend).await;
        drop(old);
        assert!(
            matches!(next_inputs(&backend).await[..], [GatewayInput::Abandon(tag)] if tag == abandoned)
        );
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn only_the_first_write_waits_for_a_connection_whose_close_never_arrived() {
    with_backend(async |backend, _manager, mut old| {
        old.send(WRITE).await;
        next_request(&backend).await;
        let mut new = Client::connect(&backend, 2).await;
        new.send(WRITE).await;
        let inputs = next_inputs(&backend).await;
        assert!(matches!(inputs[..], [GatewayInput::Barrier(_), GatewayInput::Request(..)]));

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
async fn a_limited_volume_s_backlog_leaves_the_budget_to_the_rest_of_its_group() {
    with_backend(async |backend, manager, _client| {
        let mut directory = directory_of(&[("v", 1, 4096), ("w", 2, 4096)]);
        let mut listing = directory.volumes["v"].clone();
        listing.limit.set(Some(1), None);
        directory.volumes.insert("v".parse().unwrap(), listing);
        manager.send_replace(directory);
        settle().await;
        let gets_permit = async |name| {
            let handle = backend.find(name, None).await.unwrap().volume;
            let info =
                RequestInfo { bytes: 32 << 20, writes: true, since: tokio::time::Instant::now() };
            tokio::time::timeout(Duration::from_secs(1), backend.permit(&handle, info)).await.ok()
        };
        let mut backlog = Vec::new();
        while let Some(permit) = gets_permit("v").await {
            backlog.push(permit);
        }
        assert!(gets_permit("w").await.is_some());
    })
    .await;
}
