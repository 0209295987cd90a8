//! One thread: it sends what is due, waits, and takes the replies.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use rustc_hash::FxHashMap;

use super::connection::{Completion, Connection, Outcome};
use super::poller::{Poller, Ready, TICK};
use super::schedule::Schedule;
use super::tally::{Recorder, Tallies};
use super::{Context, Progress, handshake};
use crate::load::{Job, Op};

/// How many requests are sent before looking for replies, when many are due.
const BURST: usize = 64;

const SCRATCH: usize = 256 << 10;

/// The connections of one job, by volume. One that fails is not opened again.
pub(super) struct Sockets<'a> {
    context: Context<'a>,
    address: String,
    poller: Poller,
    connections: FxHashMap<u32, Connection>,
    unflushed: Vec<u32>,
    ready: Vec<Ready>,
    scratch: Vec<u8>,
    completions: Vec<Completion>,
    next_inspection: Instant,
}

/// When a phase starts and ends, and the part of it that is measured.
#[derive(Clone)]
pub(super) struct Times {
    pub(super) start: Instant,
    pub(super) end: Option<Instant>,
    pub(super) window: Range<Instant>,
}

pub(super) fn work(
    job: Job,
    mut sockets: Sockets<'_>,
    times: Times,
    progress: &Progress,
) -> io::Result<Tallies> {
    let Context { volumes, stop, .. } = sockets.context;
    let mut schedule = Schedule::new(job.ops, job.pace, times.start, times.end);
    let mut recorder = Recorder::new(job.site, volumes, times.window.clone());
    loop {
        for _ in 0..BURST {
            let now = Instant::now();
            let Some((op, due)) = schedule.pop(now) else { break };
            recorder.sent(op, due, now);
            sockets.queue(op, due);
        }
        if schedule.is_done() || stop.load(Relaxed) {
            break;
        }
        sockets.exchange(schedule.wake_at(Instant::now()))?;
        progress.add(sockets.completions.len());
        for completion in sockets.completions.drain(..) {
            schedule.complete(completion.op);
            recorder.complete(&completion);
        }
    }
    sockets.connections.into_values().for_each(Connection::say_goodbye);
    if !stop.load(Relaxed) {
        schedule.unsent(times.window).for_each(|op| recorder.unsent(op));
    }
    Ok(recorder.finish())
}

impl<'a> Sockets<'a> {
    pub(super) fn open(
        address: &str,
        volumes: &[u32],
        context: Context<'a>,
    ) -> anyhow::Result<Self> {
        let poller = Poller::new()?;
        let mut connections = FxHashMap::default();
        for &volume in volumes {
            let stream = handshake::open(address, context.volumes.get(volume))?;
            connections.insert(volume, Connection::new(poller.watch(stream, volume)?));
        }
        Ok(Sockets {
            context,
            address: address.to_owned(),
            poller,
            connections,
            unflushed: Vec::new(),
            ready: Vec::new(),
            scratch: vec![0; SCRATCH],
            completions: Vec::new(),
            next_inspection: Instant::now(),
        })
    }

    fn queue(&mut self, op: Op, due: Instant) {
        let volume = op.place.volume;
        let Some(connection) = self.connections.get_mut(&volume) else {
            let ended = Instant::now();
            return self.completions.push(Completion { op, due, ended, outcome: Outcome::Error });
        };
        connection.queue(op, due, self.context.checker);
        if !self.unflushed.contains(&volume) {
            self.unflushed.push(volume);
        }
    }

    /// Sends what is queued, and waits for replies or for `until`.
    fn exchange(&mut self, until: Option<Instant>) -> io::Result<()> {
        for volume in std::mem::take(&mut self.unflushed) {
            self.attend(Ready { key: volume, readable: false, closed: false });
        }
        self.poller.wait(until, &mut self.ready)?;
        while let Some(ready) = self.ready.pop() {
            self.attend(ready);
        }
        self.inspect();
        Ok(())
    }

    fn attend(&mut self, ready: Ready) {
        let Some(connection) = self.connections.get_mut(&ready.key) else { return };
        let mut result = Ok(());
        if ready.readable {
            let checker = self.context.checker;
            result = connection.receive(&mut self.scratch, checker, &mut self.completions);
        }
        if ready.closed {
            result = result.and(Err(io::Error::other("the server hung up")));
        }
        if let Err(error) = result.and_then(|()| connection.flush()) {
            self.fail(ready.key, &error);
        }
    }

    fn inspect(&mut self) {
        let now = Instant::now();
        if now < self.next_inspection {
            return;
        }
        self.next_inspection = now + TICK;
        let silent =
            |(volume, open): (&u32, &Connection)| Some((*volume, open.check_alive().err()?));
        for (volume, error) in self.connections.iter().filter_map(silent).collect::<Vec<_>>() {
            self.fail(volume, &error);
        }
    }

    fn fail(&mut self, volume: u32, error: &io::Error) {
        if let Some(connection) = self.connections.remove(&volume) {
            let volume = &self.context.volumes.get(volume).name;
            tracing::warn!(%volume, address = %self.address, %error, "lost a connection");
            connection.abandon(&mut self.completions);
        }
    }
}
