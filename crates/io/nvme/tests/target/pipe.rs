//! Connects hosts to a server in the same thread. A read that would wait fails instead.

use std::cell::{RefCell, RefMut};
use std::io::{self, Read, Write};
use std::rc::Rc;
use std::time::Duration;

use bytes::Buf;
use twinsite_nvme::Nqn;
use twinsite_nvme::initiator::{Error, Host, Session};
use twinsite_nvme::pdu::{Digests, Hello, Link, Outbox, Pdu, Side};
use twinsite_nvme::target::{Ending, QUEUE_SIZE_MAX};

use super::memory::{SUBSYSTEM, Server};

pub(crate) const SIZE: usize = 1 << 20;
pub(crate) const BOTH: Digests = Digests { header: true, data: true };

/// A server with the namespace 1.
#[derive(Clone)]
pub(crate) struct Rig(Rc<RefCell<Server>>);

#[derive(Clone)]
pub(crate) struct Pipe {
    rig: Rig,
    pub(crate) socket: usize,
}

/// A host's end that sends whatever it is told to.
pub(crate) struct Raw {
    pub(crate) pipe: Pipe,
    link: Link,
}

pub(crate) fn subsystem() -> Nqn {
    SUBSYSTEM.parse().unwrap()
}

impl Rig {
    pub(crate) fn new() -> Rig {
        let mut server = Server::new(1, Default::default());
        server.resize(1, SIZE);
        Rig(Rc::new(server.into()))
    }

    pub(crate) fn server(&self) -> RefMut<'_, Server> {
        self.0.borrow_mut()
    }

    /// The server knows it, without a secret.
    pub(crate) fn host(&self, number: u8, digests: Digests) -> Host {
        let name: Nqn = format!("nqn.2027-01.test:host{number}").parse().unwrap();
        self.server().hosts.insert(name.clone(), None);
        let keep_alive = Duration::from_secs(100);
        Host { name, id: [number; 16], digests, keep_alive, secrets: None, seed: [number; 32] }
    }

    pub(crate) fn pipe(&self) -> Pipe {
        Pipe { socket: self.server().open(), rig: self.clone() }
    }

    pub(crate) fn admin(&self, host: &Host) -> Result<Session<Pipe>, Error> {
        Session::admin(self.pipe(), host, &subsystem())
    }

    /// Returns the admin queue and the I/O queue.
    pub(crate) fn connect(&self, host: &Host) -> (Session<Pipe>, Session<Pipe>) {
        let mut admin = self.admin(host).unwrap();
        let io = admin.io_queue(self.pipe(), QUEUE_SIZE_MAX).unwrap();
        (admin, io)
    }
}

impl Write for Pipe {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(self.rig.server().receive(self.socket, bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Read for Pipe {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.rig.server().send(self.socket, buffer.len());
        if bytes.is_empty() && self.ending().is_none() {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        buffer[..bytes.len()].copy_from_slice(&bytes);
        Ok(bytes.len())
    }
}

impl Pipe {
    pub(crate) fn ending(&self) -> Option<Ending> {
        self.rig.server().ending(self.socket)
    }
}

impl Raw {
    pub(crate) fn new(pipe: Pipe, digests: Digests) -> Raw {
        let mut link = Link::new(Side::Host);
        link.agree(&Hello::new(digests, 0)).unwrap();
        Raw { pipe, link }
    }

    pub(crate) fn of(session: Session<Pipe>, digests: Digests) -> Raw {
        Raw::new(session.into_parts().0, digests)
    }

    pub(crate) fn encode(&mut self, put: impl FnOnce(&mut Outbox)) -> Vec<u8> {
        put(self.link.output());
        let len = self.link.unsent();
        self.link.output().copy_to_bytes(len).into()
    }

    pub(crate) fn send(&mut self, put: impl FnOnce(&mut Outbox)) {
        let bytes = self.encode(put);
        self.pipe.write_all(&bytes).unwrap();
    }

    /// All that the server has to say, which must be well formed.
    pub(crate) fn replies(&mut self) -> Vec<Pdu> {
        let mut all = Vec::new();
        loop {
            let bytes = self.pipe.rig.server().send(self.pipe.socket, self.link.room());
            if bytes.is_empty() {
                return all;
            }
            self.link.receive(&bytes);
            while let Some(pdu) = self.link.next_pdu().unwrap() {
                if let Pdu::Hello(hello) = &pdu {
                    self.link.agree(hello).unwrap();
                }
                all.push(pdu);
            }
        }
    }
}
