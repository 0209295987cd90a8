//! A connection to one volume that writes down everything it does.

use std::io;
use std::ops::Range;

use super::nbd::{Command, Connection};
use super::{Recorder, SECTOR};
use crate::history::{Action, Op, Outcome, Site, Time, Value, Values, VolumeId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    Read,
    Write,
    Zero,
    /// twinsite reads a trimmed range as zeros, so the record does not tell the two apart.
    Trim,
}

/// Keeps its connection through errors, as a virtual machine would, and reopens a broken one.
pub struct Client<'r> {
    recorder: &'r Recorder,
    site: Site,
    volume: VolumeId,
    connection: Option<(Connection, Time)>,
}

/// A request that has been sent. It joins the record when its answer is collected.
#[must_use]
pub struct InFlight<'c, 'r> {
    client: &'c mut Client<'r>,
    written: Option<Value>,
    sectors: Range<u64>,
    start: Time,
    sent: io::Result<()>,
}

impl<'r> Client<'r> {
    pub fn new(recorder: &'r Recorder, site: Site, volume: VolumeId) -> Self {
        Client { recorder, site, volume, connection: None }
    }

    pub fn connect(&mut self) -> io::Result<()> {
        if self.connection.is_none() {
            let opened = self.recorder.now();
            let export = &self.recorder.volume(self.volume).name;
            let connection = Connection::open(self.recorder.gateway(self.site), export)?;
            self.connection = Some((connection, opened));
        }
        Ok(())
    }

    /// Returns what a read saw (nothing, for a write), or `None` on any failure.
    pub fn ask(&mut self, request: Request, sectors: Range<u64>) -> Option<Values> {
        self.send(request, sectors).ok()?.collect()
    }

    /// Fails only if there is no connection, in which case nothing was sent.
    pub fn send(&mut self, request: Request, sectors: Range<u64>) -> io::Result<InFlight<'_, 'r>> {
        self.connect()?;
        let mut payload = Vec::new();
        let (command, written) = match request {
            Request::Read => (Command::Read, None),
            Request::Zero => (Command::WriteZeroes, Some(Value::Zeros)),
            Request::Trim => (Command::Trim, Some(Value::Zeros)),
            Request::Write => {
                let id = self.recorder.next_write();
                for sector in sectors.clone() {
                    payload.extend_from_slice(&self.recorder.place(self.volume, sector).encode(id));
                }
                (Command::Write, Some(Value::Data(id)))
            }
        };
        let (connection, _) = self.connection.as_mut().expect("just connected");
        let (offset, length) = (sectors.start * SECTOR as u64, byte_length(&sectors) as u32);
        let start = self.recorder.now();
        let sent = connection.send(command, offset, length, &payload);
        Ok(InFlight { client: self, written, sectors, start, sent })
    }
}

impl InFlight<'_, '_> {
    /// Waits for the answer. Returns as [`Client::ask`] does.
    pub fn collect(self) -> Option<Values> {
        let InFlight { client, written, sectors, start, sent } = self;
        let Client { recorder, site, volume, .. } = *client;
        let (connection, opened) = client.connection.as_mut().expect("sent on it");
        let mut data = vec![0; if written.is_none() { byte_length(&sectors) } else { 0 }];
        let outcome = match sent.and_then(|()| connection.receive(&mut data)) {
            Ok(0) => Outcome::Done,
            Ok(error) => Outcome::Error(error),
            Err(_) => Outcome::Disconnected(*opened),
        };
        let end = recorder.now();
        if let Outcome::Disconnected(_) = outcome {
            client.connection = None;
        }
        let seen = (outcome == Outcome::Done).then(|| {
            let returned = sectors.clone().zip(data.chunks(SECTOR));
            returned.map(|(sector, bytes)| recorder.place(volume, sector).decode(bytes)).collect()
        });
        let action = match written {
            Some(value) => Action::Write(value),
            None => Action::Read(seen.clone().unwrap_or_default()),
        };
        recorder.add(Op { site, volume, sectors, action, start, end, outcome });
        seen
    }
}

fn byte_length(sectors: &Range<u64>) -> usize {
    (sectors.end - sectors.start) as usize * SECTOR
}
