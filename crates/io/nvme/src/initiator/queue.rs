//! A host's end of one socket.

use bytes::{Bytes, BytesMut};
use rustc_hash::FxHashMap;

use super::Error;
use crate::command::{Command, Completion};
use crate::pdu::{Data, Digests, Hello, Link, Pdu, Side, Transfer, Violation, field};
use crate::{Status, TRANSFER_MAX};

/// Its driver copies bytes between its link and the socket, and polls it. The driver also keeps the
/// number of commands in flight below the size that it has named in its Connect.
pub struct Queue {
    link: Link,
    digests: Digests,
    /// The most bytes that the controller takes in one PDU. It is known once that has said hello.
    data_max: Option<usize>,
    last_id: u16,
    running: FxHashMap<u16, Running>,
}

#[derive(Default)]
struct Running {
    /// What the controller has yet to ask for, and how much it has had.
    unsent: Bytes,
    sent: usize,
    expected: usize,
    received: BytesMut,
    is_damaged: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Completed {
    pub id: u16,
    pub status: Status,
    pub result: u64,
    /// It is whole if the command has succeeded.
    pub data: Bytes,
}

impl Queue {
    pub fn new(digests: Digests) -> Queue {
        let mut link = Link::new(Side::Host);
        link.output().hello(&Hello::new(digests, 0));
        Queue { link, digests, data_max: None, last_id: 0, running: FxHashMap::default() }
    }

    pub fn link(&mut self) -> &mut Link {
        &mut self.link
    }

    /// Whether the hellos are over, so that commands can be submitted.
    pub fn is_open(&self) -> bool {
        self.data_max.is_some()
    }

    pub fn in_flight(&self) -> usize {
        self.running.len()
    }

    /// Returns the id that it has given the command. One that has no `data` to send receives as much as it names.
    pub fn submit(&mut self, mut command: Command, data: Bytes) -> u16 {
        let len = command.data_len.get() as usize;
        assert!(self.is_open() && self.in_flight() < usize::from(u16::MAX));
        assert!(data.is_empty() || data.len() == len, "the command names another length");
        let mut ids = (1..=u16::MAX).map(|step| self.last_id.wrapping_add(step));
        // The last one stands for no command.
        let id = ids.find(|id| *id != u16::MAX && !self.running.contains_key(id));
        self.last_id = id.expect("there is room");
        command.id.set(self.last_id);
        let expected = if data.is_empty() { len } else { 0 };
        let (in_capsule, unsent) =
            if command.is_in_capsule() { (data, Bytes::new()) } else { (Bytes::new(), data) };
        self.link.output().command(&command, in_capsule);
        self.running.insert(self.last_id, Running { unsent, expected, ..Running::default() });
        self.last_id
    }

    /// Goes through what has arrived, until a command completes. The queue is of no use after an error.
    pub fn poll(&mut self) -> Result<Option<Completed>, Error> {
        loop {
            let step = match self.link.next_pdu().transpose() {
                None => return Ok(None),
                Some(Ok(Pdu::Termination(violation))) => return Err(Error::Terminated(violation)),
                Some(pdu) => pdu.and_then(|pdu| self.take(pdu)),
            };
            let step = step.inspect_err(|violation| self.link.terminate(*violation));
            if let Some(completed) = step.map_err(Error::Violation)? {
                return Ok(Some(completed));
            }
        }
    }

    fn take(&mut self, pdu: Pdu) -> Result<Option<Completed>, Violation> {
        match (pdu, self.data_max) {
            (Pdu::Hello(hello), None) => {
                if hello.digests() != self.digests {
                    return Err(Violation::Unsupported(field::DIGESTS));
                }
                if hello.limit.get() < 4096 {
                    return Err(Violation::Field(field::LIMIT));
                }
                self.link.agree(&hello)?;
                self.data_max = Some((hello.limit.get() as usize).min(TRANSFER_MAX));
            }
            (Pdu::Ready(transfer), Some(data_max)) => self.send(transfer, data_max)?,
            (Pdu::Data { transfer, data, is_success, .. }, Some(_)) => {
                self.receive(transfer, &data)?;
                let completion = Completion { command: transfer.command, ..Default::default() };
                return is_success.then(|| self.complete(&completion)).transpose();
            }
            (Pdu::Response(completion), Some(_)) => return self.complete(&completion).map(Some),
            _ => return Err(Violation::Sequence),
        }
        Ok(None)
    }

    fn send(&mut self, asked: Transfer, data_max: usize) -> Result<(), Violation> {
        let (id, mut left) = (asked.command.get(), asked.len.get() as usize);
        let running = self.running.get_mut(&id).ok_or(Violation::Field(field::COMMAND))?;
        if asked.offset.get() as usize != running.sent
            || !(1..=running.unsent.len()).contains(&left)
        {
            return Err(Violation::OutOfRange);
        }
        while left > 0 {
            let part = running.unsent.split_to(left.min(data_max));
            let transfer = Transfer::new(id, asked.tag.get(), running.sent, part.len());
            (left, running.sent) = (left - part.len(), running.sent + part.len());
            self.link.output().data(&transfer, &[part], left == 0);
        }
        Ok(())
    }

    fn receive(&mut self, transfer: Transfer, data: &Data) -> Result<(), Violation> {
        let running = self.running.get_mut(&transfer.command.get());
        let Running { expected, received, is_damaged, .. } =
            running.ok_or(Violation::Field(field::COMMAND))?;
        if transfer.offset.get() as usize != received.len()
            || received.len() + data.bytes.len() > *expected
        {
            return Err(Violation::OutOfRange);
        }
        received.extend_from_slice(&data.bytes);
        *is_damaged |= data.is_damaged;
        Ok(())
    }

    fn complete(&mut self, completion: &Completion) -> Result<Completed, Violation> {
        let id = completion.command.get();
        let Running { expected, received, is_damaged, .. } =
            self.running.remove(&id).ok_or(Violation::Sequence)?;
        let status = match completion.status() {
            Status::SUCCESS if received.len() < expected => return Err(Violation::Sequence),
            Status::SUCCESS if is_damaged => Status::TRANSIENT_TRANSPORT_ERROR,
            status => status,
        };
        Ok(Completed { id, status, result: completion.result.get(), data: received.freeze() })
    }
}
