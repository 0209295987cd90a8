//! One thread of the generator, which sends what is due, waits, and takes the replies.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use super::channel::Channel;
use super::connection::{Completion, Connection, Outcome, Shared};
use super::nvme::Controller;
use super::poller::{Poller, Ready, TICK};
use super::redial::Redialler;
use super::schedule::Schedule;
use super::slack::Slack;
use super::stats::{Recorder, StatsByClass};
use super::{Context, Progress, handshake, join};
use crate::load::{Job, Op};

/// When many requests are due, this many are sent before the thread looks for replies.
const SEND_BATCH: usize = 16;

const BUFFER_BYTES: usize = 256 << 10;

/// How often the thread looks for connections that have been opened again.
const REDIAL_POLL: Duration = Duration::from_millis(1);

/// The connections of one job, by volume.
pub(super) struct Sockets<'a> {
    context: Context<'a>,
    poller: Poller,
    connections: FxHashMap<u32, Channel>,
    /// The volumes that use another's connection, as those of one subsystem do.
    sharing: FxHashMap<u32, u32>,
    ready: Vec<Ready>,
    /// It is present if lost connections are opened again, and has the address of each.
    redial: Option<(Redialler, FxHashMap<u32, String>)>,
    shared: Shared<'a>,
    next_liveness_check: Instant,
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
    sockets: &mut Sockets<'_>,
    times: &Times,
    progress: &Progress,
) -> io::Result<StatsByClass> {
    twinsite_busy_poll::wake_promptly();
    let Context { volumes, stop, .. } = sockets.context;
    let mut schedule = Schedule::new(job.requests, times.start, times.end);
    let mut recorder = Recorder::new(job.site, volumes, times);
    let mut slack = Slack::default();
    loop {
        for _ in 0..SEND_BATCH {
            let now = Instant::now();
            let Some((op, due)) = schedule.pop(now) else { break };
            recorder.taken(op, due, now);
            sockets.submit(op, due);
        }
        let now = Instant::now();
        let next_due = schedule.next_due(now);
        if schedule.is_done() || stop.load(Relaxed) {
            break;
        }
        // A request can complete as it is submitted, and then there may be nothing to wait for.
        sockets.wait(if sockets.shared.completions.is_empty() { next_due } else { Some(now) })?;
        if let Some(nap) = slack.nap()
            && sockets.shared.completions.is_empty()
            && next_due.is_some_and(|due| due > now)
        {
            std::thread::sleep(nap);
        }
        progress.add(sockets.shared.completions.len());
        for completion in sockets.shared.completions.drain(..) {
            schedule.complete();
            slack.note(completion.ended - completion.due);
            recorder.complete(&completion);
        }
    }
    if !stop.load(Relaxed) {
        let ended = Instant::now();
        for (op, due) in schedule.unsent() {
            recorder.taken(op, due, ended);
            recorder.complete(&Completion { op, due, ended, outcome: Outcome::Unsent });
        }
    }
    Ok(recorder.finish())
}

impl<'a> Sockets<'a> {
    /// Each handshake waits for the other site, so up to `at_once` of them overlap.
    pub(super) fn open(
        site: &str,
        wanted: &[(u32, String)],
        at_once: usize,
        context: Context<'a>,
    ) -> anyhow::Result<Self> {
        let poller = Poller::new()?;
        let (mut firsts, mut sharing) = (FxHashMap::default(), FxHashMap::default());
        let mut namespaces = FxHashMap::<u32, FxHashMap<u32, u32>>::default();
        for (hosts, (volume, address)) in context.hosts.iter().cycle().zip(wanted) {
            let (subsystem, id) = &hosts.namespaces[*volume as usize];
            let first = *firsts.entry((subsystem, address)).or_insert(*volume);
            sharing.extend((first != *volume).then_some((*volume, first)));
            namespaces.entry(first).or_default().insert(*volume, *id);
        }
        let wanted = Vec::from_iter(wanted.iter().filter(|it| !sharing.contains_key(&it.0)));
        let open = |(volume, address): &(u32, String)| {
            anyhow::ensure!(!context.stop.load(Relaxed), "interrupted");
            if let Some(hosts) = context.hosts {
                let parties = (&hosts.host(site), &hosts.namespaces[*volume as usize].0);
                let watch = |stream| poller.watch(stream, *volume);
                let controller =
                    Controller::open(address, parties, namespaces[volume].clone(), watch)?;
                return Ok((*volume, Channel::Nvme(controller.into())));
            }
            let stream = handshake::open(address, context.volumes.get(*volume))?;
            Ok((*volume, Channel::Nbd(Connection::new(poller.watch(stream, *volume)?))))
        };
        let mut connections = FxHashMap::default();
        std::thread::scope(|scope| {
            let parts = wanted.chunks(wanted.len().div_ceil(at_once).max(1));
            let open_all =
                |part: &[_]| part.iter().copied().map(open).collect::<anyhow::Result<Vec<_>>>();
            let threads = Vec::from_iter(parts.map(|part| scope.spawn(move || open_all(part))));
            threads.into_iter().try_for_each(|it| join(it).map(|opened| connections.extend(opened)))
        })?;
        let buffer = vec![0; BUFFER_BYTES];
        Ok(Sockets {
            context,
            poller,
            connections,
            sharing,
            ready: Vec::new(),
            redial: context
                .reconnects
                .then(|| (Redialler::start(at_once), wanted.into_iter().cloned().collect())),
            shared: Shared { checker: context.checker, buffer, completions: Vec::new() },
            next_liveness_check: Instant::now(),
        })
    }

    pub(super) fn disconnect(self) {
        self.connections.into_values().for_each(Channel::disconnect);
    }

    fn submit(&mut self, op: Op, due: Instant) {
        let key = self.sharing.get(&op.place.volume).copied().unwrap_or(op.place.volume);
        let Some(connection) = self.connections.get_mut(&key) else {
            let failed = Completion { op, due, ended: Instant::now(), outcome: Outcome::Error };
            return self.shared.completions.push(failed);
        };
        self.poller.note_sent();
        let result = connection.submit(op, due, &mut self.shared);
        if let Err(error) = result.and(connection.watch_room(&self.poller, key)) {
            self.lose(key, &error);
        }
    }

    /// Waits for replies, or until `until`, and takes the replies.
    fn wait(&mut self, until: Option<Instant>) -> io::Result<()> {
        let is_redialling = self.redial.as_ref().is_some_and(|(it, _)| it.is_busy());
        let soon = is_redialling.then(|| Instant::now() + REDIAL_POLL);
        self.poller.wait(until.into_iter().chain(soon).min(), &mut self.ready)?;
        let mut ready = std::mem::take(&mut self.ready);
        ready.drain(..).for_each(|ready| self.handle(&ready));
        self.ready = ready;
        self.resume_connections();
        self.fail_silent_connections();
        Ok(())
    }

    fn handle(&mut self, ready: &Ready) {
        let Some(connection) = self.connections.get_mut(&ready.key).filter(|it| !it.is_away())
        else {
            return;
        };
        let mut result = if ready.readable { connection.receive(&mut self.shared) } else { Ok(()) };
        if ready.closed {
            result = result.and(Err(io::Error::other("the server closed the connection")));
        }
        let result = result.and_then(|()| connection.flush(&mut self.shared));
        if let Err(error) = result.and(connection.watch_room(&self.poller, ready.key)) {
            self.lose(ready.key, &error);
        }
    }

    fn lose(&mut self, volume: u32, error: &io::Error) {
        // A server that has answered wrongly gets no second chance.
        let redial = self.redial.as_mut().filter(|_| error.kind() != io::ErrorKind::InvalidData);
        let Some(((redialler, addresses), Channel::Nbd(connection))) =
            redial.zip(self.connections.get_mut(&volume))
        else {
            return self.fail(volume, error);
        };
        if !std::mem::replace(&mut connection.is_away, true) {
            redialler.call(
                volume,
                addresses[&volume].clone(),
                self.context.volumes.get(volume).clone(),
            );
        }
    }

    fn resume_connections(&mut self) {
        while let Some((key, opened)) = self.redial.as_mut().and_then(|(it, _)| it.next_outcome()) {
            let Some(Channel::Nbd(connection)) = self.connections.get_mut(&key) else { continue };
            match opened.map_err(io::Error::other).and_then(|it| self.poller.watch(it, key)) {
                Ok(stream) => {
                    connection.resume(stream, self.shared.checker);
                    self.handle(&Ready { key, readable: false, closed: false });
                }
                Err(error) => self.fail(key, &error),
            }
        }
    }

    fn fail_silent_connections(&mut self) {
        let now = Instant::now();
        if now < self.next_liveness_check {
            return;
        }
        self.next_liveness_check = now + TICK;
        let silent = |(volume, open): (&u32, &Channel)| Some((*volume, open.check_alive().err()?));
        for (volume, error) in self.connections.iter().filter_map(silent).collect::<Vec<_>>() {
            self.fail(volume, &error);
        }
    }

    fn fail(&mut self, volume: u32, error: &io::Error) {
        if let Some(connection) = self.connections.remove(&volume) {
            let volume = &self.context.volumes.get(volume).name;
            tracing::warn!(%volume, %error, "lost a connection");
            connection.abandon(&mut self.shared.completions);
        }
    }
}
