//! A front end without sockets, beside NBD's. Its one host has several volumes, sends each payload only
//! when it is asked, and has a time limit for that.

use std::collections::{BTreeMap, VecDeque};
use std::pin::Pin;

use tokio::sync::oneshot;
use tokio::time::Sleep;
use twinsite_protocol::gateway::{ConnectionId, HostRequest, Identity};
use twinsite_protocol::types::extent::{Content, Piece};
use twinsite_protocol::types::fence::Fenced;

use super::*;
use crate::gateway::backend::front_end::Fetch;

/// The host names each write by the sector that it is for.
type Sector = u64;

#[derive(Default)]
struct InMemory {
    volumes: Vec<Volume>,
    /// The writes whose payloads have been asked for, with their volumes, and those that have come.
    asked: BTreeMap<Sector, (usize, Fetch)>,
    sent: Vec<Sector>,
    /// When it gives up on all the payloads that it has asked for.
    timer: Option<Pin<Box<Sleep>>>,
    checks: Vec<(usize, CheckId)>,
    replies: BTreeMap<Sector, Result<(), Failure>>,
}

struct Volume {
    handle: Handle,
    waiting: VecDeque<Sector>,
    is_announced: bool,
}

fn write_to(sector: Sector) -> HostRequest {
    HostRequest::Write(Piece { offset: sector * 512, content: Content::Data(vec![7; 512].into()) })
}

impl FrontEnd for InMemory {
    type Ticket = Sector;

    fn poll(&mut self, cx: &mut Context<'_>, intake: &mut Intake<'_, Self>) {
        for (volume, check) in self.checks.drain(..) {
            intake.seen(&self.volumes[volume].handle, check, true, 0);
        }
        for sector in self.sent.drain(..) {
            let (volume, fetch) = self.asked.remove(&sector).unwrap();
            let handle = &self.volumes[volume].handle;
            intake.submit(handle, Some(fetch), write_to(sector), intake.now, sector);
        }
        if self.timer.take_if(|it| it.as_mut().poll(cx).is_ready()).is_some() {
            for (volume, fetch) in std::mem::take(&mut self.asked).into_values() {
                intake.drop_fetch(&self.volumes[volume].handle, fetch);
            }
        }
        for (number, Volume { handle, waiting, is_announced }) in
            self.volumes.iter_mut().enumerate()
        {
            while let Some(&sector) = waiting.front() {
                if !std::mem::replace(is_announced, true) {
                    intake.announce(handle, write_to(sector).demand(intake.now), 0);
                }
                if !intake.is_admitted(handle) {
                    break;
                }
                self.asked.insert(sector, (number, intake.fetch(handle)));
                *is_announced = false;
                waiting.pop_front();
            }
        }
    }

    fn is_busy(&self) -> bool {
        !self.checks.is_empty()
    }

    fn notice(&mut self, id: ConnectionId, notice: Notice) {
        let volume = self.volumes.iter().position(|it| it.handle.id == id);
        if let (Some(volume), Notice::Check(check, _)) = (volume, notice) {
            self.checks.push((volume, check));
        }
    }

    fn reply(&mut self, sector: Sector, result: Result<Outcome, Failure>) {
        assert!(self.replies.insert(sector, result.map(drop)).is_none());
    }

    fn flush(&mut self) -> bool {
        false
    }

    fn unread_replies(&mut self, _: ConnectionId) -> Option<u64> {
        None
    }

    fn has_read_all_replies(&mut self, _: ConnectionId) -> bool {
        false
    }
}

impl Scene {
    fn host<T>(&self, change: impl FnOnce(&mut InMemory) -> T) -> T {
        self.backend.with_front_end(change)
    }

    /// Every change of the stamp succeeds meanwhile.
    async fn until(&mut self, holds: impl Fn(&InMemory) -> bool) {
        while !self.host(|it| holds(it)) {
            if let Ok((id, request)) = self.requests.try_recv() {
                assert!(matches!(request, Request::Change { .. }), "{request:?} came too early");
                self.reply(id, Ok(Outcome::Written));
            }
            sleep(Duration::from_millis(1)).await;
        }
    }

    /// Adds the front end, and has its host open the volumes on the lane.
    async fn open_in_memory(&mut self, names: &[&str]) {
        self.backend.add_front_end(InMemory::default());
        for name in names {
            let address = self.backend.volumes.current().volumes[*name].address;
            let target = Target {
                reader: None,
                name: name.to_string(),
                address,
                snapshot: None,
                lane: Lane(0),
                host: None,
                client_address: None,
                attachment: Default::default(),
                purpose: Purpose::Use,
            };
            let (done, opened) = oneshot::channel();
            self.reception.lanes[0].spawn(async move |backend| {
                let (handle, _) =
                    backend.connect(&target, Identity::Anonymous, None).await.unwrap();
                let volume = Volume { handle, waiting: VecDeque::new(), is_announced: false };
                backend.with_front_end(|it: &mut InMemory| it.volumes.push(volume));
                done.send(()).unwrap();
            });
            self.answer(described(1 << 30)).await;
            opened.await.unwrap();
        }
    }

    /// Returns the request, and its volume and sector.
    async fn next_write(&mut self) -> (RequestId, (u64, Sector)) {
        match self.next_request().await {
            (id, Request::Write { write, .. }) => (id, (write.volume.0, write.piece.offset / 512)),
            (_, other) => panic!("{other:?} is no write"),
        }
    }
}

#[tokio::test]
async fn payloads_of_several_volumes_are_fetched_together_and_may_come_in_any_order() {
    with_scene(async |mut scene| {
        scene.list(&[("v", 1), ("w", 2)]).await;
        let mut by_nbd = scene.connect(described(4096)).await.unwrap();
        scene.open_in_memory(&["v", "w"]).await;
        scene.host(|it| {
            it.volumes[0].waiting.extend([1, 2, 3]);
            it.volumes[1].waiting.extend([4, 5]);
        });
        scene.until(|it| it.asked.len() == 5).await;

        let (mut running, fenced) = (Vec::new(), Failure::Fenced(Fenced::Detached));
        for (volume, sector) in [(1, 3), (2, 5), (1, 1), (2, 4), (1, 2)] {
            scene.host(|it| it.sent.push(sector));
            let (id, write) = scene.next_write().await;
            assert_eq!(write, (volume, sector));
            running.push((id, if sector == 1 { Err(fenced) } else { Ok(Outcome::Written) }));
        }
        by_nbd.send(READ).await;
        scene.answer(Err(Failure::Lost)).await;
        assert_eq!(by_nbd.errno().await, EIO);
        assert_eq!(scene.backend.hosts.borrow().running(), 5);

        running.into_iter().for_each(|(id, result)| scene.reply(id, result));
        scene.until(|it| it.replies.len() == 5).await;
        let replies = scene.host(|it| Vec::from_iter(it.replies.values().copied()));
        assert_eq!(replies, [Err(fenced), Ok(()), Ok(()), Ok(()), Ok(())]);
    })
    .await;
}

#[tokio::test]
async fn payloads_that_never_come_hold_their_room_until_a_timer_of_the_front_end_frees_it() {
    const FLOOD: u64 = 1 << 17;
    with_scene(async |mut scene| {
        scene.open_in_memory(&["v"]).await;
        scene.host(|it| it.volumes[0].waiting.extend(0..FLOOD));
        scene.until(|it| !it.asked.is_empty()).await;
        let last = scene.host(|it| *it.asked.keys().next_back().unwrap());
        assert!(last < FLOOD / 2, "admission has not held the flood back");

        scene.host(|it| it.timer = Some(Box::pin(sleep(Duration::from_millis(1)))));
        scene.until(|it| it.asked.keys().next().is_some_and(|first| *first > last)).await;
        assert!(scene.host(|it| it.replies.is_empty()));

        // The end of a connection frees the room too.
        let mut by_nbd = scene.connect(described(4096)).await.unwrap();
        scene.host(|it| *it = InMemory::default());
        by_nbd.send(WRITE).await;
        scene.answer(Ok(Outcome::Written)).await;
        assert_eq!(by_nbd.errno().await, 0);
    })
    .await;
}

#[tokio::test]
async fn a_write_fails_if_its_volume_is_deleted_while_its_payload_is_on_the_way() {
    with_scene(async |mut scene| {
        scene.open_in_memory(&["v"]).await;
        scene.host(|it| it.volumes[0].waiting.push_back(1));
        scene.until(|it| !it.asked.is_empty()).await;
        scene.list(&[("v", 2)]).await;
        scene.host(|it| it.sent.push(1));
        scene.until(|it| it.replies.get(&1) == Some(&Err(Failure::OutOfRange))).await;
    })
    .await;
}
