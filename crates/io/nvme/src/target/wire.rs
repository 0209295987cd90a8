//! A controller's end of one socket: commands in, and data and responses out.

use bytes::Bytes;

use super::Ending;
use crate::Status;
use crate::command::{Command, Completion};
use crate::pdu::{Link, Pdu, Side, Transfer, Violation};

pub(super) struct Wire {
    pub(super) link: Link,
    /// Which of its controller's queues it is, and how many entries that has.
    pub(super) number: u16,
    pub(super) size: u16,
    head: u16,
    pub(super) ending: Option<Ending>,
}

/// What a command that has succeeded returns.
#[derive(Default)]
pub(super) struct Reply {
    pub(super) result: u64,
    pub(super) data: Vec<Bytes>,
}

impl Reply {
    pub(super) fn of(result: impl Into<u64>) -> Reply {
        Reply { result: result.into(), data: Vec::new() }
    }

    /// The data is cut, or filled up with zeros, to `len` bytes.
    pub(super) fn with(data: &[u8], len: usize) -> Reply {
        let data = Bytes::copy_from_slice(&data[..len.min(data.len())]);
        let rest = super::zeros(len - data.len());
        Reply { result: 0, data: vec![data, rest] }
    }
}

impl Wire {
    pub(super) fn new() -> Wire {
        Wire { link: Link::new(Side::Controller), number: 0, size: 2, head: 0, ending: None }
    }

    pub(super) fn next_pdu(&mut self) -> Result<Option<Pdu>, Ending> {
        let pdu = self.link.next_pdu()?;
        match pdu {
            Some(Pdu::Termination(violation)) => return Err(Ending::Terminated(violation)),
            Some(Pdu::Command(..)) => self.head = (self.head + 1) % self.size,
            _ => {}
        }
        Ok(pdu)
    }

    pub(super) fn reply(&mut self, command: &Command, reply: Result<Reply, Status>) {
        self.reply_to(command.id.get(), reply);
    }

    pub(super) fn reply_to(&mut self, command: u16, reply: Result<Reply, Status>) {
        match reply {
            Ok(Reply { result, data }) => {
                let len = data.iter().map(Bytes::len).sum();
                if len > 0 {
                    self.link.output().data(&Transfer::new(command, 0, 0, len), &data, true);
                }
                self.respond(command, Status::SUCCESS, result);
            }
            Err(status) => self.respond(command, status, 0),
        }
    }

    pub(super) fn respond(&mut self, command: u16, status: Status, result: u64) {
        self.link.output().response(&Completion {
            result: result.into(),
            queue_head: self.head.into(),
            queue: self.number.into(),
            command: command.into(),
            shifted_status: (status.0 << 1).into(),
        });
    }

    /// The host gets a termination request, unless it knows already or is not at fault. Only the first counts.
    pub(super) fn end(&mut self, ending: Ending) {
        if self.ending.is_some() {
            return;
        }
        self.ending = Some(ending);
        match ending {
            Ending::Violation(violation) => self.link.terminate(violation),
            Ending::SlowGreeting | Ending::SlowTransfer | Ending::Silent => {
                self.link.terminate(Violation::Sequence);
            }
            Ending::Terminated(_)
            | Ending::Refused(_)
            | Ending::Unproven(_)
            | Ending::ControllerEnded => {}
        }
    }
}
