//! A driver of the target whose namespaces are in memory. The test with a Linux guest and the fuzzer use it too.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::{Buf, Bytes};
use twinsite_nvme::Nqn;
use twinsite_nvme::auth::Secrets;
use twinsite_nvme::pdu::Link;
use twinsite_nvme::reservation::{Change, Report};
use twinsite_nvme::target::*;

pub(crate) const SUBSYSTEM: &str = "nqn.2027-01.test:subsystem";

/// What the servers of the subsystem share.
#[derive(Default)]
pub(crate) struct Store {
    pub(crate) namespaces: BTreeMap<u32, Vec<u8>>,
    /// Reservations are only recorded, and a test says what is reported.
    pub(crate) changes: Vec<Change>,
    pub(crate) report: Report,
}

pub(crate) struct Server {
    pub(crate) now: Duration,
    pub(crate) store: Arc<Mutex<Store>>,
    pub(crate) hosts: BTreeMap<Nqn, Option<Secrets>>,
    /// The one with the namespaces, and the one for discovery.
    pub(crate) subsystems: [Subsystem; 2],
    view: View,
    sockets: Vec<Socket>,
    namespaces: HashMap<Ticket, u32>,
    /// While it is set, the events of requests are left here for the test.
    pub(crate) held: Option<Vec<Event>>,
    pub(crate) writes: usize,
}

enum Socket {
    Greeting(Box<Greeting>),
    Queue(usize, QueueId),
    Ended(Option<Ending>, Bytes),
}

impl Server {
    /// The servers of one store have different numbers.
    pub(crate) fn new(number: u16, store: Arc<Mutex<Store>>) -> Server {
        let subsystem = |name| Subsystem::new(name, number << 10..(number + 1) << 10, [7; 32]);
        let subsystems = [subsystem(SUBSYSTEM.parse().unwrap()), subsystem(Nqn::discovery())];
        let (now, hosts, view, sockets, namespaces, held, writes) = Default::default();
        Server { now, store, hosts, subsystems, view, sockets, namespaces, held, writes }
    }

    pub(crate) fn change_view(&mut self, change: impl FnOnce(&mut View)) {
        change(&mut self.view);
        let view = Arc::new(self.view.clone());
        for subsystem in &mut self.subsystems {
            for controller in Vec::from_iter(subsystem.associations().map(|it| it.controller)) {
                subsystem.set_view(controller, view.clone());
            }
        }
    }

    /// Creates or grows a namespace.
    pub(crate) fn resize(&mut self, id: u32, size: usize) {
        self.store.lock().unwrap().namespaces.entry(id).or_default().resize(size, 0);
        let (size, guid) = (size as u64, (u128::from(id) << 8 | 0xaa).to_be_bytes());
        self.change_view(|it| {
            _ = it.namespaces.insert(id, Namespace { size, guid, is_read_only: false })
        });
    }

    pub(crate) fn add_portal(&mut self, address: SocketAddr) {
        let (subsystem, id) = (SUBSYSTEM.parse().unwrap(), self.view.portals.len() as u16);
        self.change_view(|it| it.portals.push(Portal { subsystem, address, id }));
    }

    pub(crate) fn open(&mut self) -> usize {
        self.sockets.push(Socket::Greeting(Greeting::new(self.now).into()));
        self.sockets.len() - 1
    }

    pub(crate) fn close(&mut self, socket: usize) {
        self.end(socket, None);
    }

    /// Why the server has closed it, if it has.
    pub(crate) fn ending(&self, socket: usize) -> Option<Ending> {
        if let Socket::Ended(ending, _) = self.sockets[socket] { ending } else { None }
    }

    pub(crate) fn link(&mut self, socket: usize) -> Option<&mut Link> {
        match &mut self.sockets[socket] {
            Socket::Greeting(greeting) => Some(greeting.link()),
            Socket::Queue(subsystem, queue) => Some(self.subsystems[*subsystem].link(*queue)),
            Socket::Ended(..) => None,
        }
    }

    /// Returns how many bytes it has taken.
    pub(crate) fn receive(&mut self, socket: usize, bytes: &[u8]) -> usize {
        let Some(link) = self.link(socket) else { return bytes.len() };
        let len = link.room().min(bytes.len());
        link.receive(&bytes[..len]);
        self.advance(socket);
        self.advance_stirred();
        len
    }

    /// Takes at most so many bytes of the output.
    pub(crate) fn send(&mut self, socket: usize, len: usize) -> Bytes {
        self.advance(socket);
        if let Socket::Ended(_, rest) = &mut self.sockets[socket] {
            return rest.split_to(len.min(rest.len()));
        }
        let link = self.link(socket).unwrap();
        let len = len.min(link.unsent());
        link.output().copy_to_bytes(len)
    }

    pub(crate) fn set_time(&mut self, now: Duration) {
        self.now = now;
        self.subsystems.iter_mut().for_each(|it| it.tick(now));
        for socket in 0..self.sockets.len() {
            if let Socket::Greeting(_) = self.sockets[socket] {
                self.advance(socket);
            }
        }
        self.advance_stirred();
    }

    fn advance_stirred(&mut self) {
        for which in 0..self.subsystems.len() {
            while let Some(queue) = self.subsystems[which].next_stirred() {
                let is_it =
                    |it: &Socket| matches!(*it, Socket::Queue(a, b) if (a, b) == (which, queue));
                self.advance(self.sockets.iter().position(is_it).unwrap());
            }
        }
    }

    fn end(&mut self, socket: usize, ending: Option<Ending>) {
        let Some(link) = self.link(socket) else { return };
        let len = link.unsent();
        let ended = Socket::Ended(ending, link.output().copy_to_bytes(len));
        if let Socket::Queue(subsystem, queue) = std::mem::replace(&mut self.sockets[socket], ended)
        {
            self.subsystems[subsystem].remove(queue);
        }
    }

    fn advance(&mut self, socket: usize) {
        loop {
            match &mut self.sockets[socket] {
                Socket::Greeting(greeting) => match greeting.poll(self.now).map(|it| it.cloned()) {
                    Ok(None) => return,
                    Ok(Some(connect)) => self.greet(socket, &connect),
                    Err(ending) => self.end(socket, Some(ending)),
                },
                Socket::Queue(subsystem, queue) => {
                    match (self.subsystems[*subsystem].poll(self.now, *queue), &mut self.held) {
                        (None, _) => return,
                        (Some(Event::Ended(ending)), _) => self.end(socket, Some(ending)),
                        (Some(event), Some(held)) => held.push(event),
                        (Some(event), None) => self.serve(event),
                    }
                }
                Socket::Ended(..) => return,
            }
        }
    }

    fn greet(&mut self, socket: usize, Connect { subsystem, host, .. }: &Connect) {
        let slot = &mut self.sockets[socket];
        let Socket::Greeting(mut greeting) =
            std::mem::replace(slot, Socket::Ended(None, Bytes::new()))
        else {
            unreachable!()
        };
        let is_known = subsystem.is_discovery() || subsystem.as_str() == SUBSYSTEM;
        *slot = match self.hosts.get(host) {
            Some(secrets) if is_known => {
                let admission =
                    Admission { secrets: secrets.clone(), view: self.view.clone().into() };
                let which = usize::from(subsystem.is_discovery());
                Socket::Queue(which, self.subsystems[which].accept(self.now, *greeting, admission))
            }
            _ => {
                greeting.refuse(if is_known {
                    Refusal::UnknownHost
                } else {
                    Refusal::UnknownSubsystem
                });
                Socket::Greeting(greeting)
            }
        };
    }

    pub(crate) fn serve(&mut self, event: Event) {
        let (store, subsystem) = (&mut *self.store.lock().unwrap(), &mut self.subsystems[0]);
        let range = |Extent { offset, len }| offset as usize..(offset + len) as usize;
        let (ticket, answer) = match event {
            Event::Request { ticket, namespace, request, .. } => match request {
                Request::Read(extent) => {
                    // Two parts, as a driver has whose data is partly holes.
                    let (first, rest) = store.namespaces[&namespace][range(extent)].split_at(512);
                    let parts = [first, rest].map(|part| match part.iter().all(|it| *it == 0) {
                        true => zeros(part.len()),
                        false => Bytes::copy_from_slice(part),
                    });
                    (ticket, Answer::Data(parts.into()))
                }
                Request::Flush => (ticket, Answer::Done),
                Request::ReportReservation => (ticket, Answer::Report(store.report.clone())),
                Request::Write(_) | Request::Deallocate | Request::ChangeReservation => {
                    self.namespaces.insert(ticket, namespace);
                    return subsystem.fetch(self.now, ticket);
                }
            },
            Event::Payload(ticket, payload) => {
                let bytes =
                    store.namespaces.get_mut(&self.namespaces.remove(&ticket).unwrap()).unwrap();
                match payload {
                    Payload::Write { offset, data } => {
                        bytes[range(Extent { offset, len: data.len() as u64 })]
                            .copy_from_slice(&data);
                        self.writes += 1;
                    }
                    Payload::Deallocate(it) => bytes[range(it)].fill(0),
                    Payload::Reservation(change) => store.changes.push(change),
                }
                (ticket, Answer::Done)
            }
            Event::SizeNeeded { ticket, .. } => return subsystem.confirm_size(ticket, Ok(())),
            Event::Failed(ticket) => {
                self.namespaces.remove(&ticket);
                return;
            }
            Event::Ended(_) => unreachable!(),
        };
        subsystem.complete(ticket, Ok(answer));
    }
}
