//! Tests the backend and its state machine between a scripted NBD client and a scripted node.

mod second_front_end;

use std::num::NonZeroU8;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::{LocalSet, spawn_local};
use twinsite_api::sync::Directory;
use twinsite_nbd::{Limits, accept};
use twinsite_protocol::gateway::{CheckId, Owners, Proof, VolumeAddress, Voucher};
use twinsite_protocol::types::config::LogPoint;
use twinsite_protocol::types::ids::{GatewayId, NodeId, Peer, ShardIndex, Site, VolumeId};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::outcome::{Description, Outcome};
use twinsite_protocol::types::position::RequestId;
use twinsite_protocol::wire::message::{self, GroupMessage, Preference, Request, Route};
use twinsite_protocol::{Effect, Event, Machine};

use super::*;
use crate::gateway::directory::tests::directory_of;
use crate::gateway::nbd::Nbd;
use crate::gateway::points::{Appender, PointsFile};
use crate::gateway::reception::Reception;

const READ: u16 = 0;
const WRITE: u16 = 1;
const EIO: u32 = 5;

struct Client<S = TcpStream> {
    stream: S,
    size: u64,
}

impl Client {
    async fn connect(reception: &Rc<Reception>) -> Option<Client> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        spawn_local(accept(listener.into(), None, reception.clone(), Limits::default()));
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
        let len = 512u32;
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

const NODE: Peer = Peer::Node(NodeId(0));

struct Scene {
    reception: Rc<Reception>,
    backend: Rc<Backend>,
    manager: watch::Sender<Directory>,
    requests: mpsc::UnboundedReceiver<(RequestId, Request)>,
}

fn directory(volumes: &[(&str, u64)]) -> Directory {
    let mut directory = directory_of(volumes);
    let placement = Placement { shard: ShardIndex(0), site: Site::A, node: NodeId(0) };
    directory.volumes.values_mut().for_each(|it| it.placements = vec![placement]);
    directory
}

fn say(backend: &Backend, message: GroupMessage) {
    backend
        .machine()
        .handle(clock::now(), Event::Message(NODE, Message::Group(GroupId(1), message)));
}

/// The event loop. It has no ticks, so the node needs no heartbeats and nothing times out.
async fn run(backend: Rc<Backend>, requests: mpsc::UnboundedSender<(RequestId, Request)>) {
    let (mut machine, mut effects) = (backend.machine(), Vec::new());
    machine.handle(clock::now(), Event::Connected(NODE));
    loop {
        say(
            &backend,
            GroupMessage::Route(Route::Open(Preference::Leader), None, Some(ShardIndex(0))),
        );
        backend.poll_hosts(&mut Context::from_waker(std::task::Waker::noop()));
        machine.poll(clock::now(), &mut effects);
        for effect in effects.drain(..) {
            match effect {
                Effect::Local(output) => (&*backend).output(output),
                Effect::Send(_, Message::Group(_, GroupMessage::Request(id, request))) => {
                    _ = requests.send((id, request));
                }
                _ => {}
            }
        }
        sleep(Duration::from_millis(1)).await;
    }
}

async fn with_scene(test: impl AsyncFnOnce(Scene)) {
    let scene = async {
        let (manager, directory) = watch::channel(directory(&[("v", 1)]));
        // The manager vouches only for volume 7.
        let voucher = Voucher { size: 2048, is_sure: true, last_fence: Default::default() };
        let vouch = move |it: VolumeAddress| (it.volume == VolumeId(7)).then_some(voucher);
        let volumes = Volumes::new(directory, std::sync::Arc::new(vouch));
        let dir = tempfile::tempdir().unwrap();
        let acl = ExportAcl { gateway: "gateway".into(), serve_unattached: true };
        let services = Services {
            volumes: volumes.clone(),
            acl: acl.clone(),
            revoked: Default::default(),
            in_force: Default::default(),
            saves_in_background: false,
            points: Appender::new(PointsFile::open(dir.path(), None).unwrap().0),
            cuts: watch::Sender::new(vec![Cuts::new()]),
        };
        let (saved, commons, monitor) = Default::default();
        let gateway = Gateway::new(GatewayId(0), Site::A, 0, clock::now(), saved, commons);
        let backend = Rc::new(Backend::new(Lane(0), gateway, services, monitor));
        backend.add_front_end(Nbd::new(Limits::default().into()));
        let (owners, (inbox, orders)) = (Owners::new(Site::A, NonZeroU8::MIN).into(), Inbox::new());
        let reception = Rc::new_cyclic(|this| Reception {
            this: this.clone(),
            site: twinsite_protocol::types::ids::Site::A,
            allows_anonymous_writes: true,
            volumes,
            acl,
            records: None,
            readers: Default::default(),
            owners,
            lanes: vec![inbox],
            in_force: Default::default(),
        });
        spawn_local(backend.clone().follow_orders(orders));
        let (sender, requests) = mpsc::unbounded_channel();
        spawn_local(backend.clone().follow_directory());
        spawn_local(run(backend.clone(), sender));
        test(Scene { reception, backend, manager, requests }).await;
    };
    let scene = tokio::time::timeout(Duration::from_secs(60), scene);
    LocalSet::new().run_until(scene).await.expect("nothing gets stuck");
}

fn described(size: u64) -> Result<Outcome, Failure> {
    let (stamp, era, now) = Default::default();
    Ok(Outcome::Described(Description { size, stamp, era, now }))
}

impl Scene {
    fn reply(&self, id: RequestId, result: Result<Outcome, Failure>) {
        let reply = result.map_or_else(message::Reply::Failed, message::Reply::Done);
        say(&self.backend, GroupMessage::Reply(id, reply, Default::default()));
    }

    /// Every change of the stamp succeeds meanwhile.
    async fn next_request(&mut self) -> (RequestId, Request) {
        loop {
            match self.requests.recv().await.unwrap() {
                (id, Request::Change { .. }) => self.reply(id, Ok(Outcome::Written)),
                other => return other,
            }
        }
    }

    async fn answer(&mut self, result: Result<Outcome, Failure>) {
        let (id, _) = self.next_request().await;
        self.reply(id, result);
    }

    async fn connect(&mut self, answer: Result<Outcome, Failure>) -> Option<Client> {
        let reception = self.reception.clone();
        tokio::join!(Client::connect(&reception), self.answer(answer)).0
    }

    async fn list(&self, volumes: &[(&str, u64)]) {
        self.manager.send_replace(directory(volumes));
        sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn failures_are_eio_and_the_connection_goes_on() {
    with_scene(async |mut scene| {
        let mut client = scene.connect(described(4096)).await.unwrap();
        for (command, result, errno) in [
            (READ, Err(Failure::Unavailable), EIO),
            (READ, Err(Failure::Lost), EIO),
            (WRITE, Ok(Outcome::Written), 0),
        ] {
            client.send(command).await;
            scene.answer(result).await;
            assert_eq!(client.errno().await, errno);
        }
        assert_eq!(scene.backend.monitor.borrow().vitals.unserved, 1);
    })
    .await;
}

#[tokio::test]
async fn a_handshake_names_the_shards_size_or_the_managers_and_never_a_remembered_one() {
    with_scene(async |mut scene| {
        assert!(scene.connect(Err(Failure::Unavailable)).await.is_none());
        assert_eq!(scene.backend.monitor.borrow().vitals.unserved, 1);
        assert_eq!(scene.connect(described(8192)).await.unwrap().size, 8192);
        assert!(scene.connect(Err(Failure::Unavailable)).await.is_none());

        scene.list(&[("v", 7)]).await;
        let mut client = scene.connect(Err(Failure::Unavailable)).await.unwrap();
        assert_eq!(client.size, 2048);
        client.send(READ).await;
        scene.answer(Err(Failure::Unavailable)).await;
        assert_eq!(client.errno().await, EIO);
        client.send(WRITE).await;
        scene.answer(described(2048)).await;
        scene.answer(Ok(Outcome::Written)).await;
        assert_eq!(client.errno().await, 0);
    })
    .await;
}

#[tokio::test]
async fn a_deletion_fails_old_connections_although_another_volume_has_the_name() {
    with_scene(async |mut scene| {
        let mut old = scene.connect(described(4096)).await.unwrap();
        scene.list(&[("v", 2)]).await;
        old.send(WRITE).await;
        assert_eq!(old.errno().await, EIO);
        drop(old);
        let mut new = scene.connect(described(512)).await.unwrap();
        new.send(READ).await;
        assert!(matches!(
            scene.next_request().await.1,
            Request::Read(VolumeId(2), ..) | Request::DatedRead(VolumeId(2), ..)
        ));
        assert!(scene.backend.volumes.open().values().eq([&VolumeId(2)]));
    })
    .await;
}

#[tokio::test]
async fn a_handshake_fails_if_its_volume_loses_its_name_meanwhile() {
    for news in [&[("v", 2)], &[("w", 2)]] {
        with_scene(async |mut scene| {
            let reception = scene.reception.clone();
            let (client, ()) = tokio::join!(Client::connect(&reception), async {
                let (id, _) = scene.next_request().await;
                scene.list(news).await;
                scene.reply(id, described(4096));
            });
            assert!(client.is_none());
        })
        .await;
    }
}

#[tokio::test]
async fn a_clean_stop_waits_for_the_writes_under_way() {
    with_scene(async |mut scene| {
        let mut client = scene.connect(described(4096)).await.unwrap();
        client.send(WRITE).await;
        let ((under_way, _), backend) = (scene.next_request().await, scene.backend.clone());
        let stop = spawn_local(async move { backend.stop().await });
        sleep(3 * STOP_DELAY).await;
        assert!(!stop.is_finished());
        scene.reply(under_way, Ok(Outcome::Written));
        stop.await.unwrap();
        assert_eq!(client.errno().await, 0);
    })
    .await;
}

#[tokio::test]
async fn a_check_that_has_been_dropped_uses_no_byte_of_the_next_reply() {
    for proof in [Proof::Recent, Proof::Fresh] {
        with_scene(async |mut scene| {
            let backend = scene.backend.clone();
            let mut client = scene.connect(described(4096)).await.unwrap();
            client.send(READ).await;
            let (request, _) = scene.next_request().await;
            let connection = backend.connections.borrow().values().next().unwrap().clone();
            let ask = |effect| (&*backend).output(GatewayOutput::Host(connection.id, effect));
            let checks_since_reply =
                || backend.with_front_end(|it: &mut Nbd| it.checks_since_reply(connection.id));
            while checks_since_reply() < 7 {
                ask(HostEffect::Check(CheckId(1), Proof::Fresh));
                sleep(Duration::from_millis(10)).await;
            }
            sleep(Duration::from_millis(150)).await;
            // The filter drops all that arrives, so the host is late to acknowledge the reply.
            let filter = [socket2::SockFilter::new(0x06, 0, 0, 0)];
            socket2::SockRef::from(&client.stream).attach_filter(&filter).unwrap();
            ask(HostEffect::Check(CheckId(0), proof));
            sleep(Duration::from_millis(100)).await;
            ask(HostEffect::DropCheck(CheckId(0)));
            scene.reply(request, Err(Failure::Unavailable));
            while backend.hosts.borrow().running() > 0 {
                sleep(Duration::from_millis(1)).await;
            }
            sleep(Duration::from_millis(100)).await;
            let used = checks_since_reply();
            assert_eq!(used, 0, "a byte was sent with no request waiting");
        })
        .await;
    }
}

#[tokio::test]
async fn a_group_with_a_saved_point_is_followed_although_the_cached_directory_lacks_it() {
    with_scene(async |scene| {
        let (group, point) = (GroupId(2), (LogPoint::default(), NodeId(0)));
        scene.backend.follow_groups_of(&[((group, ShardIndex(0)), point)].into());
        // The first news from the manager need not have the group either.
        scene.list(&[("v", 1)]).await;
        let mut directory = directory(&[("v", 1), ("w", 2)]);
        directory.volumes.get_mut("w").unwrap().address.group = group;
        scene.manager.send_replace(directory);
        while !scene.backend.placements.borrow().contains_key(&group) {
            sleep(Duration::from_millis(1)).await;
        }
    })
    .await;
}
