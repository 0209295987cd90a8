//! Just enough of an NVMe/TCP initiator: one command at a time, with no digests and no secret.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::ops::Range;
use std::time::Duration;

use super::SECTOR;
use super::nbd::expect;

/// How long Linux waits for an answer to a keep-alive, with the options that `hosts connect` prints, and to any other command.
const KEEP_ALIVE_TIME: Duration = Duration::from_secs(2);
const COMMAND_TIME: Duration = Duration::from_secs(30);

/// The most that one command moves.
pub(super) const SECTORS_MAX: u64 = 256;

mod pdu {
    pub(super) const HELLO: u8 = 0;
    pub(super) const WELCOME: u8 = 1;
    pub(super) const COMMAND: u8 = 4;
    pub(super) const RESPONSE: u8 = 5;
    pub(super) const HOSTS_DATA: u8 = 6;
    pub(super) const CONTROLLERS_DATA: u8 = 7;
    pub(super) const READY: u8 = 9;

    pub(super) const IS_LAST: u8 = 1 << 2;
    pub(super) const IS_SUCCESS: u8 = 1 << 3;
}

mod opcode {
    pub(super) const WRITE: u8 = 0x01;
    pub(super) const READ: u8 = 0x02;
    pub(super) const GET_LOG: u8 = 0x02;
    pub(super) const SET_FEATURE: u8 = 0x09;
    pub(super) const KEEP_ALIVE: u8 = 0x18;
    pub(super) const FABRICS: u8 = 0x7f;
}

/// A status code with its type.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Status(pub(super) u16);

impl Status {
    pub(super) const SUCCESS: Status = Status(0);
    pub(super) const PATH_INACCESSIBLE: Status = Status(0x302);
    const DO_NOT_RETRY: u16 = 0x4000;

    pub(super) fn is_final(self) -> bool {
        self == Status::SUCCESS || self.0 & Status::DO_NOT_RETRY != 0
    }
}

/// Where a volume is found.
#[derive(Clone, Debug, serde::Deserialize)]
pub struct Namespace {
    nqn: String,
    nsid: u32,
}

pub(super) struct Answer {
    pub(super) status: Status,
    pub(super) data: Vec<u8>,
    result: u32,
}

enum Data<'d> {
    InCapsule(&'d [u8]),
    Out(&'d [u8]),
    In(usize),
}

/// A path's admin queue. Dropping it ends the I/O queue too.
pub(super) struct Controller {
    admin: Queue,
    io: TcpStream,
}

pub(super) struct IoQueue {
    queue: Queue,
    namespace: u32,
}

impl Drop for Controller {
    fn drop(&mut self) {
        let _ = self.io.shutdown(Shutdown::Both);
    }
}

impl Controller {
    pub(super) fn open(
        portal: SocketAddr,
        host: &str,
        to: &Namespace,
    ) -> io::Result<(Controller, IoQueue)> {
        const ANY_CONTROLLER: u16 = 0xffff;
        const SET_PROPERTY: u32 = 0;
        const CONFIGURATION: u32 = 0x14;
        const ENABLED_WITH_USUAL_ENTRIES: u32 = 1 | 6 << 16 | 4 << 20;
        const NUMBER_OF_QUEUES: u32 = 7;

        let (mut admin, id) = Queue::open(portal, host, &to.nqn, ANY_CONTROLLER, 0)?;
        let enable = [0, CONFIGURATION, ENABLED_WITH_USUAL_ENTRIES];
        admin.demand(opcode::FABRICS, SET_PROPERTY, &enable, Data::In(0))?;
        admin.demand(opcode::SET_FEATURE, 0, &[NUMBER_OF_QUEUES], Data::In(0))?;
        let (io, _) = Queue::open(portal, host, &to.nqn, id, 1)?;
        io.stream.set_read_timeout(Some(COMMAND_TIME))?;
        Ok((
            Controller { admin, io: io.stream.try_clone()? },
            IoQueue { queue: io, namespace: to.nsid },
        ))
    }

    pub(super) fn keep_alive(&mut self) -> io::Result<()> {
        self.admin.demand(opcode::KEEP_ALIVE, 0, &[], Data::In(0)).map(drop)
    }

    /// What its page of asymmetric access says.
    pub(super) fn is_accessible(&mut self) -> io::Result<bool> {
        const PAGE: u32 = 0x0c;
        const LEN: usize = 48;
        const STATE_AT: usize = 32;
        let words = [PAGE | (LEN as u32 / 4 - 1) << 16];
        let page = self.admin.demand(opcode::GET_LOG, u32::MAX, &words, Data::In(LEN))?.data;
        Ok(matches!(page[STATE_AT], 1 | 2))
    }
}

impl IoQueue {
    /// Writes `payload`, or reads if there is none.
    pub(super) fn ask(&mut self, sectors: &Range<u64>, payload: &[u8]) -> io::Result<Answer> {
        let count = sectors.end - sectors.start;
        let words = [sectors.start as u32, (sectors.start >> 32) as u32, count as u32 - 1];
        let (opcode, data) = match payload {
            [] => (opcode::READ, Data::In(count as usize * SECTOR)),
            _ => (opcode::WRITE, Data::Out(payload)),
        };
        self.queue.call(opcode, self.namespace, &words, data)
    }
}

struct Queue {
    stream: TcpStream,
    /// The most data that the controller takes in one PDU.
    data_max: usize,
    last_id: u16,
}

impl Queue {
    /// Returns the controller's id too.
    fn open(
        portal: SocketAddr,
        host: &str,
        subsystem: &str,
        controller: u16,
        number: u32,
    ) -> io::Result<(Queue, u16)> {
        const CONNECT: u32 = 1;
        const LAST_ENTRY: u32 = 31;

        let stream = TcpStream::connect_timeout(&portal, KEEP_ALIVE_TIME)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(KEEP_ALIVE_TIME))?;
        stream.set_write_timeout(Some(KEEP_ALIVE_TIME))?;
        let mut queue = Queue { stream, data_max: 0, last_id: 0 };
        queue.send(pdu::HELLO, 0, &[0; 120], &[])?;
        let welcome = queue.receive()?;
        expect(welcome[0] == pdu::WELCOME, "not an NVMe/TCP controller")?;
        queue.data_max = word(&welcome, 12)? as usize;

        let mut data = [0; 1024];
        // The host's id need only differ from the other hosts', as the end of its name does.
        data[..16].copy_from_slice(&host.as_bytes()[host.len() - 16..]);
        data[16..18].copy_from_slice(&controller.to_le_bytes());
        data[256..][..subsystem.len()].copy_from_slice(subsystem.as_bytes());
        data[512..][..host.len()].copy_from_slice(host.as_bytes());
        let keep_alive = if number == 0 { KEEP_ALIVE_TIME.as_millis() as u32 } else { 0 };
        let words = [number << 16, LAST_ENTRY, keep_alive];
        let answer = queue.demand(opcode::FABRICS, CONNECT, &words, Data::InCapsule(&data))?;
        Ok((queue, answer.result as u16))
    }

    fn demand(&mut self, opcode: u8, nsid: u32, words: &[u32], data: Data) -> io::Result<Answer> {
        let answer = self.call(opcode, nsid, words, data)?;
        match answer.status {
            Status::SUCCESS => Ok(answer),
            status => Err(io::Error::other(format!("opcode {opcode} got {status:x?}"))),
        }
    }

    /// `words` begin with word 10.
    fn call(&mut self, opcode: u8, nsid: u32, words: &[u32], data: Data) -> io::Result<Answer> {
        const USES_DESCRIPTOR: u8 = 0x40;
        const IN_CAPSULE: u8 = 0x01;
        const BY_TRANSPORT: u8 = 0x5a;

        let (kind, capsule, payload, wanted) = match data {
            Data::InCapsule(bytes) => (IN_CAPSULE, bytes, &[][..], 0),
            Data::Out(bytes) => (BY_TRANSPORT, &[][..], bytes, 0),
            Data::In(len) => (BY_TRANSPORT, &[][..], &[][..], len),
        };
        self.last_id = self.last_id % 0x8000 + 1;
        let id = self.last_id.to_le_bytes();
        let len = (capsule.len() + payload.len() + wanted) as u32;
        let mut command = vec![opcode, USES_DESCRIPTOR, id[0], id[1]];
        command.extend(nsid.to_le_bytes());
        command.resize(32, 0);
        command.extend(len.to_le_bytes().into_iter().chain([0, 0, 0, kind]));
        command.extend(words.iter().flat_map(|word| word.to_le_bytes()));
        command.resize(64, 0);
        self.send(pdu::COMMAND, 0, &command, capsule)?;

        let mut answer = Answer { status: Status::SUCCESS, data: Vec::new(), result: 0 };
        loop {
            let it = self.receive()?;
            let id_at = if it[0] == pdu::RESPONSE { 20 } else { 8 };
            expect(word(&it, id_at)? as u16 == self.last_id, "an answer to no command")?;
            match it[0] {
                pdu::READY => self.send_data(&it, payload)?,
                pdu::CONTROLLERS_DATA => {
                    expect(word(&it, 12)? as usize == answer.data.len(), "data out of order")?;
                    answer.data.extend(it.get(it[3].into()..).unwrap_or_default());
                    if it[1] & pdu::IS_SUCCESS != 0 {
                        break;
                    }
                }
                pdu::RESPONSE => {
                    answer.result = word(&it, 8)?;
                    answer.status = Status((word(&it, 20)? >> 17) as u16);
                    break;
                }
                _ => expect(false, "the controller has ended the connection")?,
            }
        }
        let is_whole = answer.status != Status::SUCCESS || answer.data.len() == wanted;
        expect(is_whole, "a success without its data").map(|()| answer)
    }

    /// Sends the part of `payload` that `ready` asks for.
    fn send_data(&mut self, ready: &[u8], payload: &[u8]) -> io::Result<()> {
        let (mut at, len) = (word(ready, 12)? as usize, word(ready, 16)? as usize);
        let end = at + len;
        expect(end <= payload.len(), "it asks for more than the command has")?;
        for part in payload[at..end].chunks(self.data_max) {
            let header = [word(ready, 8)?, at as u32, part.len() as u32, 0].map(u32::to_le_bytes);
            at += part.len();
            let flags = if at == end { pdu::IS_LAST } else { 0 };
            self.send(pdu::HOSTS_DATA, flags, header.as_flattened(), part)?;
        }
        Ok(())
    }

    fn send(&mut self, kind: u8, flags: u8, header: &[u8], data: &[u8]) -> io::Result<()> {
        let header_len = 8 + header.len() as u8;
        let data_at = if data.is_empty() { 0 } else { header_len };
        let len = (u32::from(header_len) + data.len() as u32).to_le_bytes();
        self.stream.write_all(&[&[kind, flags, header_len, data_at], &len, header, data].concat())
    }

    /// Returns a whole PDU.
    fn receive(&mut self) -> io::Result<Vec<u8>> {
        let mut it = vec![0; 8];
        self.stream.read_exact(&mut it)?;
        let len = word(&it, 4)? as usize;
        expect((8..1 << 20).contains(&len), "a PDU of no possible length")?;
        it.resize(len, 0);
        self.stream.read_exact(&mut it[8..]).map(|()| it)
    }
}

fn word(pdu: &[u8], at: usize) -> io::Result<u32> {
    let bytes = pdu.get(at..).and_then(<[u8]>::first_chunk);
    bytes.map(|it| u32::from_le_bytes(*it)).ok_or_else(|| io::Error::other("a short PDU"))
}
