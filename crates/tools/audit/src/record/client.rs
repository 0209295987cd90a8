//! A connection to one volume that writes down everything it does.

use std::io;
use std::ops::Range;

use super::nbd::{Command, Connection};
use super::{Recorder, Route, SECTOR};
use crate::history::{Action, GuestId, Op, Outcome, Site, Time, Value, Values, VolumeId};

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
    guest: Option<GuestId>,
    route: Route,
    volume: VolumeId,
    connection: Option<(Connection, Time)>,
    requests_sent: u64,
    /// What it reads of a snapshot says nothing about the volume now, and joins the record as an image.
    reads_snapshot: bool,
}

/// A request that has been sent. It joins the record when its answer is collected.
#[must_use]
pub struct InFlight<'c, 'r> {
    client: &'c mut Client<'r>,
    request: Pending,
}

struct Pending {
    cookie: u64,
    written: Option<Value>,
    sectors: Range<u64>,
    start: Time,
    sent: bool,
}

impl<'r> Client<'r> {
    pub fn new(recorder: &'r Recorder, site: Site, volume: VolumeId) -> Self {
        let route = Route::over_tcp(recorder.volume(volume).name.clone());
        Client {
            recorder,
            site,
            guest: None,
            route,
            volume,
            connection: None,
            requests_sent: 0,
            reads_snapshot: false,
        }
    }

    /// Records its requests as those of `guest`.
    pub fn of_guest(self, guest: GuestId, route: Route) -> Self {
        Client { guest: Some(guest), route, ..self }
    }

    pub(super) fn of_snapshot(self, name: &str) -> Self {
        let export = format!("{}@{name}", self.recorder.volume(self.volume).name);
        Client { route: Route::over_tcp(export), reads_snapshot: true, ..self }
    }

    pub fn is_connected(&self) -> bool {
        self.connection.is_some()
    }

    pub fn connect(&mut self) -> io::Result<()> {
        if self.connection.is_none() {
            let opened = self.recorder.now();
            let connection = self.route.open(self.recorder.gateway(self.site))?;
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
        let request = self.transmit(request, sectors);
        Ok(InFlight { client: self, request })
    }

    /// Sends them all before taking any answer, as a guest with a deep queue does, so they must be
    /// small enough for the sockets to hold. Returns whether all succeeded.
    pub fn ask_at_once(&mut self, requests: Vec<(Request, Range<u64>)>) -> bool {
        if self.connect().is_err() {
            return false;
        }
        let pending =
            requests.into_iter().map(|(it, sectors)| self.transmit(it, sectors)).collect();
        self.collect(pending).iter().all(Option::is_some)
    }

    fn transmit(&mut self, request: Request, sectors: Range<u64>) -> Pending {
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
        self.requests_sent += 1;
        let (cookie, start) = (self.requests_sent, self.recorder.now());
        let sent = connection.send(cookie, command, offset, length, &payload).is_ok();
        Pending { cookie, written, sectors, start, sent }
    }

    /// Returns the answers in the order in which they came.
    fn collect(&mut self, mut pending: Vec<Pending>) -> Vec<Option<Values>> {
        let (mut connection, opened) = self.connection.take().expect("they were sent on it");
        let mut answers = Vec::new();
        let all_sent = pending.iter().all(|request| request.sent);
        while all_sent && !pending.is_empty() {
            let Ok((index, outcome, data)) = next_reply(&mut connection, &pending) else { break };
            answers.push(self.record(pending.swap_remove(index), outcome, &data));
        }
        if pending.is_empty() {
            self.connection = Some((connection, opened));
        }
        let lost = |request| self.record(request, Outcome::Disconnected(opened), &[]);
        answers.extend(pending.into_iter().map(lost));
        answers
    }

    fn record(&self, request: Pending, outcome: Outcome, data: &[u8]) -> Option<Values> {
        let Pending { written, sectors, start, .. } = request;
        let Client { recorder, site, guest, volume, .. } = *self;
        let end = recorder.now();
        let seen = (outcome == Outcome::Done).then(|| {
            let returned = sectors.clone().zip(data.chunks(SECTOR));
            returned.map(|(sector, bytes)| recorder.place(volume, sector).decode(bytes)).collect()
        });
        let action = match written {
            Some(value) => Action::Write(value),
            None => Action::Read(seen.clone().unwrap_or_default()),
        };
        if !self.reads_snapshot {
            let paths = None;
            recorder.add(Op { site, guest, paths, volume, sectors, action, start, end, outcome });
        }
        seen
    }
}

impl InFlight<'_, '_> {
    /// Waits for the answer. Returns as [`Client::ask`] does.
    pub fn collect(self) -> Option<Values> {
        self.client.collect(vec![self.request]).remove(0)
    }
}

/// Which of `pending` is answered next, how, and with what data.
fn next_reply(
    connection: &mut Connection,
    pending: &[Pending],
) -> io::Result<(usize, Outcome, Vec<u8>)> {
    let (error, cookie) = connection.receive()?;
    let index = pending.iter().position(|request| request.cookie == cookie);
    let index = index.ok_or_else(|| io::Error::other("a reply to no request"))?;
    let Pending { written, sectors, .. } = &pending[index];
    Ok(match (error, written) {
        (0, None) => (index, Outcome::Done, connection.receive_data(byte_length(sectors))?),
        (0, Some(_)) => (index, Outcome::Done, Vec::new()),
        _ => (index, Outcome::Error(error), Vec::new()),
    })
}

fn byte_length(sectors: &Range<u64>) -> usize {
    (sectors.end - sectors.start) as usize * SECTOR
}
