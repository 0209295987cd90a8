//! The queues and controllers of one subsystem at one server.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::controller::{Controller, check_keep_alive};
use super::greeting::Rejection;
use super::requests::Requests;
use super::wire::{Reply, Wire};
use super::*;
use crate::Nqn;
use crate::auth::{Parties, Progress, Secrets, Verifier};
use crate::command::{Command, fabrics};
use crate::pdu::{Data, Link, Pdu};

/// The ids above this have special meanings.
const CONTROLLER_IDS_END: u16 = 0xfff0;

/// Its driver gives a queue's link what has arrived, polls the queue until that returns nothing, and sends
/// the link's output. It does the same whenever output has been sent, and for each [stirred](Subsystem::next_stirred)
/// queue. The methods panic if they are given a queue that has been removed, but take a ticket of any.
pub struct Subsystem {
    name: Nqn,
    ids: Range<u16>,
    last_id: u16,
    seed: [u8; 32],
    /// How many messages of authentication it has heard.
    messages: u64,
    last_queue: QueueId,
    queues: BTreeMap<QueueId, Queue>,
    controllers: BTreeMap<u16, Controller>,
    unproven: BTreeSet<QueueId>,
    stirred: BTreeSet<QueueId>,
}

/// What the driver knows of the host that a Connect names.
#[derive(Clone, Debug)]
pub struct Admission {
    /// There are none only if the driver knows the host by other means.
    pub secrets: Option<Secrets>,
    /// For a new controller.
    pub view: Arc<View>,
}

/// A controller. Its host `is_proven` once it has shown that it knows its secret, or if it has none.
#[derive(Clone, Copy, Debug)]
pub struct Association<'a> {
    pub controller: u16,
    pub connect: &'a Connect,
    pub is_proven: bool,
}

struct Queue {
    wire: Wire,
    /// It means nothing once the queue has ended.
    controller: u16,
    verifier: Option<Verifier>,
    /// It has one until it has been proven.
    greeting_deadline: Option<Duration>,
    congested_since: Option<Duration>,
    requests: Requests,
    is_ending_reported: bool,
}

impl Subsystem {
    /// No other server of the subsystem may have any of these `controller_ids`. They are used in turn, from
    /// a random one on. The `seed` must be secret and random.
    pub fn new(name: Nqn, controller_ids: Range<u16>, seed: [u8; 32]) -> Subsystem {
        assert!(!controller_ids.is_empty() && controller_ids.end <= CONTROLLER_IDS_END);
        let hash = ring::digest::digest(&ring::digest::SHA256, &seed);
        let random = usize::from(bytes::Buf::get_u16(&mut hash.as_ref())) % controller_ids.len();
        Subsystem {
            name,
            last_id: controller_ids.start + random as u16,
            ids: controller_ids,
            seed,
            messages: 0,
            last_queue: QueueId(0),
            queues: BTreeMap::new(),
            controllers: BTreeMap::new(),
            unproven: BTreeSet::new(),
            stirred: BTreeSet::new(),
        }
    }

    /// Answers the greeting's Connect. If that is a refusal, the queue's first poll ends it.
    pub fn accept(
        &mut self,
        now: Duration,
        mut greeting: Greeting,
        admission: Admission,
    ) -> QueueId {
        let connect = greeting.connect.clone().expect("only a Connect can be accepted");
        assert!(connect.subsystem == self.name && greeting.wire.ending.is_none());
        self.last_queue.0 += 1;
        let (id, Admission { secrets, view }) = (self.last_queue, admission);
        let controller = match connect.controller {
            None => self.add_controller(now, id, &connect, view),
            Some(controller) => self.check_io_queue(controller, &connect).map(|()| controller),
        };
        match controller {
            Ok(controller) => {
                let demand = if secrets.is_some() { fabrics::MUST_AUTHENTICATE } else { 0 };
                greeting
                    .wire
                    .reply_to(greeting.command, Ok(Reply::of(demand | u64::from(controller))));
            }
            Err(rejection) => greeting.reject(rejection),
        }
        let (Connect { host, subsystem, .. }, has_secret) = (connect, secrets.is_some());
        let queue = Queue {
            wire: greeting.wire,
            controller: controller.unwrap_or_default(),
            verifier: secrets.map(|secrets| Verifier::new(Parties { host, subsystem, secrets })),
            greeting_deadline: Some(now + GREETING_TIME),
            congested_since: None,
            requests: Requests::default(),
            is_ending_reported: false,
        };
        self.queues.insert(id, queue);
        self.stirred.insert(id);
        if controller.is_ok() && has_secret {
            self.unproven.insert(id);
            if let Some(&oldest) =
                self.unproven.first().filter(|_| self.unproven.len() > UNPROVEN_MAX)
            {
                self.end(oldest, Ending::SlowGreeting);
            }
        } else if controller.is_ok() {
            self.note_proven(id).expect("nothing has changed since it was checked");
        }
        id
    }

    /// Callers that have only named a host do not count, or they could keep it out.
    fn has_room_for(&self, host: &Nqn) -> bool {
        let own = self.controllers.values().filter(|it| it.is_proven && it.connect.host == *host);
        own.count() < CONTROLLERS_MAX
    }

    fn add_controller(
        &mut self,
        now: Duration,
        queue: QueueId,
        connect: &Connect,
        view: Arc<View>,
    ) -> Result<u16, Rejection> {
        check_keep_alive(connect.keep_alive)?;
        let mut in_turn = (self.last_id + 1..self.ids.end).chain(self.ids.start..=self.last_id);
        let free = in_turn.find(|id| !self.controllers.contains_key(id));
        let id = free.filter(|_| self.has_room_for(&connect.host)).ok_or(Status::CONNECT_BUSY)?;
        self.last_id = id;
        self.controllers.insert(id, Controller::new(now, (id, queue), connect.clone(), view));
        Ok(id)
    }

    fn check_io_queue(&self, controller: u16, connect: &Connect) -> Result<(), Rejection> {
        let is_own = |it: &&Controller| {
            it.connect.host == connect.host && it.connect.host_id == connect.host_id
        };
        let controller = self.controllers.get(&controller).filter(is_own);
        let controller = controller.filter(|it| !it.is_discovery()).ok_or(Rejection::CONTROLLER)?;
        // Only a host that has been proven can have made it ready.
        let is_due = controller.is_ready() && !controller.has_had_io_queue;
        is_due.then_some(()).ok_or(Status::OUT_OF_SEQUENCE.into())
    }

    /// A queue changes nothing until now.
    fn note_proven(&mut self, id: QueueId) -> Result<(), Ending> {
        self.unproven.remove(&id);
        let queue = self.queues.get_mut(&id).expect("it has just spoken");
        if queue.greeting_deadline.take().is_none() {
            return Ok(());
        }
        let (is_admin, number) = (queue.wire.number == 0, queue.controller);
        let has_room = self.has_room_for(&self.controllers[&number].connect.host);
        let controller = self.controllers.get_mut(&number).expect("it ends with its queues");
        if is_admin {
            controller.is_proven = has_room;
            has_room.then_some(()).ok_or(Ending::Refused(Status::CONNECT_BUSY))
        } else if std::mem::replace(&mut controller.has_had_io_queue, true) {
            Err(Ending::Refused(Status::OUT_OF_SEQUENCE))
        } else {
            Ok(())
        }
    }

    pub fn link(&mut self, id: QueueId) -> &mut Link {
        &mut self.queues.get_mut(&id).expect("the queue has been removed").wire.link
    }

    /// The controller of a queue that has not ended.
    pub fn controller_of(&self, id: QueueId) -> Option<u16> {
        Some(&self.queues[&id]).filter(|it| it.wire.ending.is_none()).map(|it| it.controller)
    }

    /// Whether the host has told the queue's controller that it is done with it. It does not after a broken path.
    pub fn is_shut_down(&self, id: QueueId) -> bool {
        self.controller_of(id).is_some_and(|it| self.controllers[&it].is_shut_down())
    }

    /// How many keep-alives the queue's controller has had, each after all earlier answers had been sent.
    pub fn pulses(&self, id: QueueId) -> u64 {
        self.controller_of(id).map_or(0, |it| self.controllers[&it].pulses)
    }

    /// Whether the queue goes on, and its host has proved its secret on it, or has none.
    pub fn is_proven(&self, id: QueueId) -> bool {
        self.controller_of(id).is_some() && self.queues[&id].greeting_deadline.is_none()
    }

    /// Returns a queue that has got output, or has ended, other than by a poll of its own.
    pub fn next_stirred(&mut self) -> Option<QueueId> {
        self.stirred.pop_first()
    }

    /// Goes through what has arrived, until it has something for the driver.
    pub fn poll(&mut self, now: Duration, id: QueueId) -> Option<Event> {
        loop {
            let queue = self.queues.get_mut(&id).expect("the queue has been removed");
            if let Some(ending) = queue.wire.ending {
                let is_news = !std::mem::replace(&mut queue.is_ending_reported, true);
                return is_news.then_some(Event::Ended(ending));
            }
            if let Some((command, namespace)) = queue.requests.next_size_needed() {
                return Some(Event::SizeNeeded {
                    ticket: Ticket { queue: id, command },
                    namespace,
                });
            }
            if queue.wire.link.unsent() > OUTPUT_MAX {
                return None;
            }
            queue.congested_since = None;
            match queue.wire.next_pdu().transpose()?.and_then(|pdu| self.take(now, id, pdu)) {
                Ok(None) => {}
                Ok(event) => return event,
                Err(ending) => self.end(id, ending),
            }
        }
    }

    fn take(&mut self, now: Duration, id: QueueId, pdu: Pdu) -> Result<Option<Event>, Ending> {
        let Queue { wire, requests, controller, .. } =
            self.queues.get_mut(&id).expect("it is being polled");
        match pdu {
            Pdu::Command(command, data) => {
                requests.check_room(&command, wire)?;
                self.execute(now, id, &command, &data)
            }
            Pdu::Data { transfer, data, is_last, .. } => {
                let ticket = Ticket { queue: id, command: transfer.command.get() };
                let view = &self.controllers[controller].view;
                let news = requests.take_data((transfer, data, is_last), view, wire)?;
                Ok(news.map(|it| it.map_or(Event::Failed(ticket), |it| Event::Payload(ticket, it))))
            }
            _ => Err(Violation::Sequence.into()),
        }
    }

    fn execute(
        &mut self,
        now: Duration,
        id: QueueId,
        command: &Command,
        data: &Data,
    ) -> Result<Option<Event>, Ending> {
        let Queue { wire, requests, controller, greeting_deadline, .. } =
            self.queues.get_mut(&id).expect("it is being polled");
        let controller = self.controllers.get_mut(controller).expect("it ends with its queues");
        let status = match command.fabrics_kind() {
            _ if data.is_damaged => Status::TRANSIENT_TRANSPORT_ERROR,
            Some(fabrics::AUTH_SEND | fabrics::AUTH_RECEIVE) => {
                return self.authenticate(id, command, &data.bytes).map(|()| None);
            }
            _ if greeting_deadline.is_some() => Status::AUTHENTICATION_REQUIRED,
            Some(fabrics::CONNECT) => Status::OUT_OF_SEQUENCE,
            _ if wire.number == 0 => {
                let (was_ready, number) = (controller.is_ready(), controller.id);
                controller.execute(now, command, requests, wire);
                if was_ready && !controller.is_ready() {
                    self.end_io_queues(number);
                }
                return Ok(None);
            }
            _ if !data.bytes.is_empty() => return Err(Violation::TooLarge.into()),
            _ => {
                let ticket = Ticket { queue: id, command: command.id.get() };
                let request = requests.begin(command, &controller.view, wire);
                let (controller, namespace) = (controller.id, command.namespace.get());
                return Ok(request.map(|request| Event::Request {
                    ticket,
                    controller,
                    namespace,
                    request,
                }));
            }
        };
        wire.reply(command, Err(status));
        Ok(None)
    }

    fn authenticate(
        &mut self,
        id: QueueId,
        command: &Command,
        capsule: &[u8],
    ) -> Result<(), Ending> {
        let Queue { wire, verifier, .. } = self.queues.get_mut(&id).expect("it is being polled");
        self.messages += 1;
        let seed = [&self.seed[..], &self.messages.to_le_bytes()].concat();
        let step = match verifier {
            None => Err(Status::OUT_OF_SEQUENCE),
            Some(_) if command.word(10) >> 8 != fabrics::CHAP >> 8 => Err(Status::INVALID_FIELD),
            Some(verifier) if command.fabrics_kind() == Some(fabrics::AUTH_SEND) => {
                command.data_in(capsule).map(|it| (Reply::default(), verifier.hear(it, &seed)))
            }
            Some(verifier) => command.expect_transfer(command.word(11).into()).map(|len| {
                let (message, progress) = verifier.speak();
                (Reply::with(&message, len), progress)
            }),
        };
        let progress = step.as_ref().map_or(Progress::Going, |it| it.1);
        wire.reply(command, step.map(|it| it.0));
        match progress {
            Progress::Going => Ok(()),
            Progress::Proven => self.note_proven(id),
            Progress::Failed(failure) => Err(Ending::Unproven(failure)),
        }
    }

    /// Runs a step on a ticket's queue, unless that has ended.
    fn change(&mut self, id: QueueId, step: impl FnOnce(&mut Requests, &mut Wire)) {
        if let Some(queue) = self.queues.get_mut(&id).filter(|it| it.wire.ending.is_none()) {
            step(&mut queue.requests, &mut queue.wire);
            self.stirred.insert(id);
        }
    }

    /// Asks the host for a request's payload. [`Event::Payload`] or [`Event::Failed`] follows, unless the
    /// queue ends or the driver fails the request first.
    pub fn fetch(&mut self, now: Duration, Ticket { queue, command }: Ticket) {
        self.change(queue, |requests, wire| requests.fetch(now, command, wire));
    }

    /// A request may fail at any stage.
    ///
    /// # Panics
    /// If the answer is not what the [`Request`] calls for.
    pub fn complete(&mut self, Ticket { queue, command }: Ticket, result: Result<Answer, Status>) {
        self.change(queue, |requests, wire| requests.complete(command, result, wire));
    }

    /// Answers a command that has waited for its namespace's size, which the view now has unless `result` is an
    /// error. One that the namespace may have grown to cover is bounced.
    pub fn confirm_size(
        &mut self,
        Ticket { queue: id, command }: Ticket,
        result: Result<(), Status>,
    ) {
        let queue = self.queues.get_mut(&id).filter(|it| it.wire.ending.is_none());
        let Some(Queue { wire, requests, controller, .. }) = queue else { return };
        let Some((command, judged_by)) = requests.end_wait_for_size(command) else { return };
        let controller = &self.controllers[controller];
        let reply =
            result.and_then(|()| match controller.view.namespaces.get(&command.namespace.get()) {
                _ if wire.number == 0 => controller.identify(&command),
                None => Err(Status::INVALID_NAMESPACE),
                Some(it) if it.size > judged_by => Err(Status::PATH_ERROR),
                Some(_) => Err(Status::OUT_OF_RANGE),
            });
        wire.reply(&command, reply);
        self.stirred.insert(id);
    }

    /// Has the host look at a namespace again, whose size it has been denied.
    pub fn announce(&mut self, controller: u16, namespace: u32) {
        if let Some(controller) = self.controllers.get_mut(&controller) {
            let queue = self.queues.get_mut(&controller.admin_queue).expect("they end together");
            controller.note_change(namespace);
            controller.report_events(&mut queue.wire);
            self.stirred.insert(controller.admin_queue);
        }
    }

    pub fn associations(&self) -> impl Iterator<Item = Association<'_>> {
        self.controllers.values().map(|it| Association {
            controller: it.id,
            connect: &it.connect,
            is_proven: it.is_proven,
        })
    }

    /// Tells the host what has changed. The requests that the driver has already are not affected.
    pub fn set_view(&mut self, controller: u16, view: Arc<View>) {
        if let Some(controller) = self.controllers.get_mut(&controller) {
            let queue = self.queues.get_mut(&controller.admin_queue).expect("they end together");
            controller.set_view(view, &mut queue.wire);
            self.stirred.insert(controller.admin_queue);
        }
    }

    /// Ends both its queues.
    pub fn end_controller(&mut self, controller: u16) {
        if let Some(controller) = self.controllers.get(&controller) {
            self.end(controller.admin_queue, Ending::ControllerEnded);
        }
    }

    /// Ends the queues whose hosts have taken too long. The driver must first have polled all that has
    /// arrived, or a pause of its own would count against them.
    pub fn tick(&mut self, now: Duration) {
        let silent = self.controllers.values().filter(|it| it.is_proven && it.has_expired(now));
        let mut late = Vec::from_iter(silent.map(|it| (it.admin_queue, Ending::Silent)));
        for (id, queue) in &mut self.queues {
            let is_congested = queue.wire.link.unsent() > OUTPUT_MAX;
            queue.congested_since = is_congested.then(|| queue.congested_since.unwrap_or(now));
            if queue.greeting_deadline.is_some_and(|deadline| now >= deadline) {
                late.push((*id, Ending::SlowGreeting));
            } else if queue.requests.is_overdue(now)
                || queue.congested_since.is_some_and(|since| now >= since + TRANSFER_TIME)
            {
                late.push((*id, Ending::SlowTransfer));
            }
        }
        late.into_iter().for_each(|(id, ending)| self.end(id, ending));
    }

    /// Forgets a queue whose socket has been closed. A controller ends with its admin queue.
    pub fn remove(&mut self, id: QueueId) {
        self.end(id, Ending::ControllerEnded);
        self.queues.remove(&id);
        self.stirred.remove(&id);
    }

    fn end(&mut self, id: QueueId, ending: Ending) {
        let queue = self.queues.get_mut(&id).expect("the queue has been removed");
        if queue.wire.ending.is_some() {
            return;
        }
        queue.wire.end(ending);
        queue.requests = Requests::default();
        self.unproven.remove(&id);
        self.stirred.insert(id);
        if queue.wire.number == 0 {
            let controller = queue.controller;
            self.controllers.remove(&controller);
            self.end_io_queues(controller);
        }
    }

    /// Those that have yet to be proven end too.
    fn end_io_queues(&mut self, controller: u16) {
        let own =
            self.queues.iter().filter(|(_, it)| it.controller == controller && it.wire.number != 0);
        for id in Vec::from_iter(own.map(|it| *it.0)) {
            self.end(id, Ending::ControllerEnded);
        }
    }
}
