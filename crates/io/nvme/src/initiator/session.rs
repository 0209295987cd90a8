//! A queue on a blocking stream. Its caller sets the stream's time limits, and sends the keep-alives.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Read, Write};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::{Buf, Bytes};
use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, IntoBytes};

use super::{Completed, Error, Queue};
use crate::auth::{Parties, Prover, Secrets};
use crate::command::{self, Command, admin, fabrics, feature, identify, log, property};
use crate::pages::*;
use crate::pdu::{Digests, Outbox};
use crate::target::{Namespace, Portal};
use crate::{BLOCK, Nqn, Status};

const ADMIN_QUEUE_SIZE: u16 = 32;

/// How often it asks whether a controller is ready, and reads a log that keeps changing.
const TRIES_MAX: usize = 1000;

#[derive(Clone, Debug)]
pub struct Host {
    pub name: Nqn,
    pub id: [u8; 16],
    pub digests: Digests,
    pub keep_alive: Duration,
    pub secrets: Option<Secrets>,
    /// For its challenges to controllers. It must be secret and random.
    pub seed: [u8; 32],
}

pub struct Session<S> {
    stream: S,
    queue: Queue,
    host: Host,
    subsystem: Nqn,
    controller: u16,
    /// The commands that have completed while it waited for another.
    completed: VecDeque<Completed>,
}

fn text_of(field: &[u8]) -> Option<&str> {
    str::from_utf8(field).ok().map(|it| it.trim_end_matches([' ', '\0']))
}

fn portal_of(entry: &DiscoveryEntry) -> Option<Portal> {
    let (address, port) =
        (text_of(&entry.address)?.parse().ok()?, text_of(&entry.service)?.parse().ok()?);
    let (subsystem, id) = (Nqn::from_field(&entry.subsystem).ok()?, entry.port_id.get());
    Some(Portal { subsystem, address: SocketAddr::new(address, port), id })
}

impl<S: Read + Write> Session<S> {
    /// Makes a new controller, and returns its admin queue when it is ready.
    pub fn admin(stream: S, host: &Host, subsystem: &Nqn) -> Result<Session<S>, Error> {
        let mut session = Session::open(stream, host, subsystem, fabrics::ANY_CONTROLLER)?;
        session.connect(0, ADMIN_QUEUE_SIZE)?;
        let configuration = [0, property::CONFIGURATION, property::ENABLE | property::ENTRY_SIZES];
        session.ask(Command::fabrics(fabrics::SET_PROPERTY, &configuration))?;
        for _ in 0..TRIES_MAX {
            let status =
                session.ask(Command::fabrics(fabrics::GET_PROPERTY, &[0, property::STATUS]))?;
            if status.result as u32 & property::READY != 0 {
                return Ok(session);
            }
        }
        Err(Error::Unsuitable("does not become ready"))
    }

    /// Gives this admin queue's controller an I/O queue, on which one command less than `size` may be in flight.
    pub fn io_queue<T: Read + Write>(&mut self, stream: T, size: u16) -> Result<Session<T>, Error> {
        self.ask(Command::new(admin::SET_FEATURE, 0, &[feature::QUEUES.into(), 0]))?;
        let mut session = Session::open(stream, &self.host, &self.subsystem, self.controller)?;
        session.connect(1, size).map(|()| session)
    }

    fn open(stream: S, host: &Host, subsystem: &Nqn, controller: u16) -> Result<Session<S>, Error> {
        let (queue, host, subsystem) = (Queue::new(host.digests), host.clone(), subsystem.clone());
        let mut session =
            Session { stream, queue, host, subsystem, controller, completed: VecDeque::new() };
        while !session.queue.is_open() {
            session.exchange()?;
        }
        Ok(session)
    }

    fn connect(&mut self, queue: u16, size: u16) -> Result<(), Error> {
        let data = ConnectData {
            host_id: self.host.id,
            controller: self.controller.into(),
            subsystem: self.subsystem.to_field(),
            host: self.host.name.to_field(),
            ..Default::default()
        };
        let keep_alive = if queue == 0 { self.host.keep_alive.as_millis() as u32 } else { 0 };
        let words = [u32::from(queue) << 16, size.saturating_sub(1).into(), keep_alive];
        let result = self.tell(Command::fabrics(fabrics::CONNECT, &words), data.as_bytes())?.result;
        if queue == 0 {
            self.controller = result as u16;
        }
        match (self.host.secrets.clone(), result & fabrics::MUST_AUTHENTICATE != 0) {
            (Some(secrets), true) => self.authenticate(secrets),
            (None, true) => Err(Error::Unsuitable("demands a secret")),
            // Linux's own target authenticates only the admin queue.
            (Some(Secrets { controller: Some(_), .. }), false) if queue == 0 => {
                Err(Error::Unsuitable("does not prove its secret"))
            }
            (_, false) => Ok(()),
        }
    }

    fn authenticate(&mut self, secrets: Secrets) -> Result<(), Error> {
        let (host, subsystem) = (self.host.name.clone(), self.subsystem.clone());
        let mut prover = Prover::new(Parties { host, subsystem, secrets });
        let command = |kind, len: usize| Command::fabrics(kind, &[fabrics::CHAP, len as u32]);
        let send = |it: &mut Self, message: &[u8]| {
            it.tell(command(fabrics::AUTH_SEND, message.len()), message).map(drop)
        };
        let receive = command(fabrics::AUTH_RECEIVE, 4096).with_transfer(4096);
        send(self, &prover.negotiate())?;
        let reply = prover.reply(&self.ask(receive)?.data, &self.host.seed)?;
        send(self, &reply)?;
        prover.finish(&self.ask(receive)?.data)?.map_or(Ok(()), |last| send(self, &last))
    }

    pub fn controller(&self) -> u16 {
        self.controller
    }

    /// For a caller that goes on with an event loop of its own. It must have taken every completion.
    pub fn into_parts(self) -> (S, Queue) {
        assert!(self.completed.is_empty(), "a completion would be lost");
        (self.stream, self.queue)
    }

    /// Sends all the output, and then reads once.
    fn exchange(&mut self) -> Result<(), Error> {
        let link = self.queue.link();
        while link.unsent() > 0 {
            let mut slices = [IoSlice::new(&[]); 64];
            let count = Outbox::chunks_vectored(link.output(), &mut slices);
            match self.stream.write_vectored(&slices[..count]) {
                Ok(0) => return Err(io::Error::from(io::ErrorKind::WriteZero).into()),
                Ok(len) => link.output().advance(len),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error.into()),
            }
        }
        let mut buffer = [0; 16 << 10];
        let room = link.room().min(buffer.len());
        match self.stream.read(&mut buffer[..room]) {
            Ok(0) => return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into()),
            Ok(len) => link.receive(&buffer[..len]),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error.into()),
        }
        while let Some(completed) = self.queue.poll()? {
            self.completed.push_back(completed);
        }
        Ok(())
    }

    /// See [`Queue::submit`]. Nothing is sent until the session waits, and it reads only when it has sent
    /// all. So megabytes of reads and of writes together need an event loop.
    pub fn submit(&mut self, command: Command, data: Bytes) -> u16 {
        self.queue.submit(command, data)
    }

    /// Waits for that command, and fails if that has.
    pub fn wait(&mut self, id: u16) -> Result<Completed, Error> {
        loop {
            let place = self.completed.iter().position(|it| it.id == id);
            match place.and_then(|place| self.completed.remove(place)) {
                Some(completed) if completed.status == Status::SUCCESS => return Ok(completed),
                Some(completed) => return Err(Error::Failed(completed.status)),
                None => self.exchange()?,
            }
        }
    }

    pub fn call(&mut self, command: Command, data: Bytes) -> Result<Completed, Error> {
        let id = self.submit(command, data);
        self.wait(id)
    }

    /// The same, for a command that sends no data.
    pub fn ask(&mut self, command: Command) -> Result<Completed, Error> {
        self.call(command, Bytes::new())
    }

    fn tell(&mut self, command: Command, capsule: &[u8]) -> Result<Completed, Error> {
        self.call(command.with_capsule(capsule.len()), Bytes::copy_from_slice(capsule))
    }

    pub fn keep_alive(&mut self) -> Result<(), Error> {
        self.ask(Command::new(admin::KEEP_ALIVE, 0, &[])).map(drop)
    }

    /// `T` is the layout of the answer, or of its start.
    pub fn identify<T: FromBytes>(&mut self, subject: u8, namespace: u32) -> Result<T, Error> {
        let command = Command::new(admin::IDENTIFY, namespace, &[subject.into()]);
        let data = self.ask(command.with_transfer(IDENTITY_LEN))?.data;
        Ok(T::read_from_prefix(&data).expect("the layout fits an identity").0)
    }

    /// The ids of all the active namespaces.
    pub fn namespaces(&mut self) -> Result<Vec<u32>, Error> {
        let mut all = Vec::new();
        loop {
            let last = all.last().copied().unwrap_or(0);
            let ids: [U32; IDENTITY_LEN / 4] = self.identify(identify::NAMESPACE_LIST, last)?;
            all.extend(ids.iter().map(|it| it.get()).take_while(|id| *id > last));
            if ids[ids.len() - 1].get() <= last {
                return Ok(all);
            }
        }
    }

    /// Returns nothing if it is not active.
    pub fn namespace(&mut self, id: u32) -> Result<Option<Namespace>, Error> {
        let it: NamespaceIdentity = self.identify(identify::NAMESPACE, id)?;
        let format = it.formats[usize::from(it.format & 0xf)];
        if it.size != 0 && (u32::from(format.shift) != BLOCK.ilog2() || format.metadata_len != 0) {
            return Err(Error::Unsuitable("has blocks that are not plain ones of 512 bytes"));
        }
        let (size, is_read_only) = (it.size.get().saturating_mul(BLOCK), it.is_read_only & 1 == 1);
        Ok((size != 0).then_some(Namespace { size, guid: it.guid, is_read_only }))
    }

    /// Reads as much of a page as `T` has, and unmasks the page's event.
    pub fn log<T: FromBytes>(&mut self, page: u8, offset: u64) -> Result<T, Error> {
        let last_word = size_of::<T>() as u32 / 4 - 1;
        let words = [
            u32::from(page) | last_word << 16,
            last_word >> 16,
            offset as u32,
            (offset >> 32) as u32,
        ];
        let command = Command::new(admin::GET_LOG, u32::MAX, &words);
        let data = self.ask(command.with_transfer(size_of::<T>()))?.data;
        Ok(T::read_from_bytes(&data).expect("a command that succeeds has all its data"))
    }

    /// Asks a discovery controller. Entries without an IP address and a port are left out.
    pub fn portals(&mut self) -> Result<Vec<Portal>, Error> {
        for _ in 0..TRIES_MAX {
            let header: DiscoveryLog = self.log(log::DISCOVERY, 0)?;
            let offsets =
                (1..=header.entries.get()).map(|it| it * size_of::<DiscoveryEntry>() as u64);
            let entries: Result<Vec<DiscoveryEntry>, _> =
                offsets.map(|offset| self.log(log::DISCOVERY, offset)).collect();
            if self.log::<DiscoveryLog>(log::DISCOVERY, 0)?.generation == header.generation {
                return Ok(entries?.iter().filter_map(portal_of).collect());
            }
        }
        Err(Error::Unsuitable("keeps changing its list"))
    }

    pub fn read(&mut self, namespace: u32, offset: u64, len: usize) -> Result<Bytes, Error> {
        Ok(self.ask(Command::blocks(command::io::READ, namespace, offset, len))?.data)
    }

    pub fn write(&mut self, namespace: u32, offset: u64, data: Bytes) -> Result<(), Error> {
        self.call(Command::blocks(command::io::WRITE, namespace, offset, data.len()), data)
            .map(drop)
    }
}
