//! A socket's first steps: the two hellos, and its Connect command.

use std::mem::offset_of;
use std::time::Duration;

use zerocopy::FromBytes;

use super::wire::Wire;
use super::{Ending, GREETING_TIME, QUEUE_SIZE_MAX};
use crate::command::{Command, fabrics};
use crate::pages::ConnectData;
use crate::pdu::{Data, Hello, Link, Pdu, Violation};
use crate::{Nqn, Status, TRANSFER_MAX};

/// The driver bounds their number.
pub struct Greeting {
    pub(super) wire: Wire,
    deadline: Duration,
    has_said_hello: bool,
    /// The id of the Connect command, which has not been answered.
    pub(super) command: u16,
    pub(super) connect: Option<Connect>,
}

/// What a caller says of itself. It has proved nothing yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Connect {
    pub subsystem: Nqn,
    pub host: Nqn,
    pub host_id: [u8; 16],
    /// The controller whose I/O queue this is. An admin queue makes a new one.
    pub controller: Option<u16>,
    /// Zero if it will send no keep-alives.
    pub keep_alive: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    UnknownSubsystem,
    UnknownHost,
    /// The host may try again.
    Busy,
}

/// Why a Connect fails, and the result that says more.
#[derive(Clone, Copy)]
pub(super) struct Rejection(Status, u64);

impl Rejection {
    const QUEUE: Rejection = Rejection::in_command(42);
    const QUEUE_SIZE: Rejection = Rejection::in_command(44);
    const SUBSYSTEM: Rejection = Rejection::in_data(offset_of!(ConnectData, subsystem));
    const HOST: Rejection = Rejection::in_data(offset_of!(ConnectData, host));
    pub(super) const CONTROLLER: Rejection =
        Rejection::in_data(offset_of!(ConnectData, controller));

    const fn in_command(offset: usize) -> Rejection {
        Rejection(Status::CONNECT_INVALID_PARAMETER, offset as u64)
    }

    const fn in_data(offset: usize) -> Rejection {
        Rejection(Status::CONNECT_INVALID_PARAMETER, 1 << 16 | offset as u64)
    }
}

impl From<Status> for Rejection {
    fn from(status: Status) -> Rejection {
        Rejection(status, 0)
    }
}

impl Greeting {
    pub fn new(now: Duration) -> Greeting {
        let (has_said_hello, command, connect) = Default::default();
        Greeting {
            wire: Wire::new(),
            deadline: now + GREETING_TIME,
            has_said_hello,
            command,
            connect,
        }
    }

    pub fn link(&mut self) -> &mut Link {
        &mut self.wire.link
    }

    /// Once this returns a Connect, the driver refuses it or gives the greeting to its subsystem. After an
    /// error it sends what it can of the output, and closes the socket.
    pub fn poll(&mut self, now: Duration) -> Result<Option<&Connect>, Ending> {
        if self.wire.ending.is_none()
            && let Err(ending) = self.advance(now)
        {
            self.wire.end(ending);
        }
        self.wire.ending.map_or(Ok(self.connect.as_ref()), Err)
    }

    /// The next poll fails.
    pub fn refuse(&mut self, refusal: Refusal) {
        assert!(self.connect.is_some(), "there is nothing to refuse");
        self.reject(match refusal {
            Refusal::UnknownSubsystem => Rejection::SUBSYSTEM,
            Refusal::UnknownHost => Status::CONNECT_INVALID_HOST.into(),
            Refusal::Busy => Status::CONNECT_BUSY.into(),
        });
    }

    pub(super) fn reject(&mut self, Rejection(status, result): Rejection) {
        self.wire.respond(self.command, status, result);
        self.wire.end(Ending::Refused(status));
    }

    fn advance(&mut self, now: Duration) -> Result<(), Ending> {
        while self.connect.is_none() && self.wire.ending.is_none() {
            match (self.wire.next_pdu()?, self.has_said_hello) {
                (None, _) if now >= self.deadline => return Err(Ending::SlowGreeting),
                (None, _) => break,
                (Some(Pdu::Hello(hello)), false) => {
                    self.wire.link.agree(&hello)?;
                    self.wire
                        .link
                        .output()
                        .hello(&Hello::new(hello.digests(), TRANSFER_MAX as u32));
                    self.has_said_hello = true;
                }
                (Some(Pdu::Command(command, data)), true) => {
                    self.command = command.id.get();
                    match self.read_connect(&command, &data) {
                        Ok(connect) => self.connect = Some(connect),
                        Err(rejection) => self.reject(rejection),
                    }
                }
                _ => return Err(Violation::Sequence.into()),
            }
        }
        Ok(())
    }

    fn read_connect(&mut self, command: &Command, data: &Data) -> Result<Connect, Rejection> {
        if command.fabrics_kind() != Some(fabrics::CONNECT) {
            return Err(Status::OUT_OF_SEQUENCE.into());
        }
        if data.is_damaged {
            return Err(Status::TRANSIENT_TRANSPORT_ERROR.into());
        }
        let data = ConnectData::ref_from_bytes(command.data_in(&data.bytes)?)
            .map_err(|_| Status::INVALID_DATA_LENGTH)?;
        let (format, queue) = (command.word(10) as u16, (command.word(10) >> 16) as u16);
        let last_entry = command.word(11) as u16;
        self.wire.number = queue;
        if format != 0 {
            return Err(Status::CONNECT_INCOMPATIBLE_FORMAT.into());
        }
        if !(1..QUEUE_SIZE_MAX).contains(&last_entry) {
            return Err(Rejection::QUEUE_SIZE);
        }
        self.wire.size = last_entry + 1;
        let controller = match (queue, data.controller.get()) {
            (0, fabrics::ANY_CONTROLLER) => None,
            (0, _) => return Err(Rejection::CONTROLLER),
            (1, controller) => Some(controller),
            _ => return Err(Rejection::QUEUE),
        };
        Ok(Connect {
            subsystem: Nqn::from_field(&data.subsystem).map_err(|_| Rejection::SUBSYSTEM)?,
            host: Nqn::from_field(&data.host).map_err(|_| Rejection::HOST)?,
            host_id: data.host_id,
            controller,
            keep_alive: Duration::from_millis(command.word(12).into()),
        })
    }
}
