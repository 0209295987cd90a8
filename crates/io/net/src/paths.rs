//! What a process has found of its paths to other processes, which its lanes share. It is for the
//! operator, and no decision depends on it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::types::status::PathTrouble;

/// So many rehearsals in a row must fail. They outlast the time in which a dead peer is found.
const FAILURES_MIN: u8 = 3;

/// Loss is judged over at least so many segments and so much time. A blip spoils only one such span.
const SPAN_SEGMENTS: u64 = 100;
const SPAN: Duration = Duration::from_secs(4);

/// A span is lossy if one segment in so many had to be sent again. A full link loses far fewer.
const LOSSY_ONE_IN: u64 = 20;
const LOSSY_SPANS_MIN: u8 = 2;

/// A path that carries too little to be judged again stays lossy for this long.
const LOSS_MEMORY: Duration = Duration::from_secs(60);

/// The most troubles that are reported.
const TROUBLES_MAX: usize = 16;

/// How a rehearsal has ended.
#[derive(Clone, Copy)]
pub(crate) enum Outcome {
    Passed,
    /// The hellos have crossed, and the large message has not.
    Dropped,
    /// Not even the hellos have crossed.
    Unanswered,
    /// It has failed for a reason that is no fault of the path.
    Unknown,
}

/// The segments with data that a socket has sent, and those of them that replaced a lost one.
#[derive(Clone, Copy, Default)]
pub(crate) struct Segments {
    pub(crate) sent: u32,
    pub(crate) resent: u32,
}

#[derive(Clone, Default)]
pub(crate) struct Paths(Arc<Mutex<Findings>>);

/// Both maps are by process.
#[derive(Default)]
struct Findings {
    dialled: BTreeMap<Peer, Dialled>,
    losses: BTreeMap<Peer, Loss>,
    /// The verdicts, which are asked for far more often than they change.
    troubles: BTreeMap<(Peer, PathTrouble), Option<Instant>>,
}

#[derive(Default)]
struct Dialled {
    diallers: u32,
    /// Where it was last reached. It is empty until then.
    address: Vec<SocketAddr>,
    open: u32,
    openings: u64,
    rehearsed: Option<Instant>,
    failures: u8,
}

struct Loss {
    since: Instant,
    sent: u64,
    resent: u64,
    lossy_spans: u8,
}

/// Has a path rehearsed for as long as it lives.
pub(crate) struct PathUser {
    paths: Paths,
    peer: Peer,
    is_open: bool,
}

impl Paths {
    fn lock(&self) -> MutexGuard<'_, Findings> {
        self.0.lock().expect("nothing panics while it is held")
    }

    pub(crate) fn enter(&self, peer: Peer) -> PathUser {
        self.lock().dialled.entry(peer.process()).or_default().diallers += 1;
        PathUser { paths: self.clone(), peer: peer.process(), is_open: false }
    }

    pub(crate) fn is_in_doubt(&self) -> bool {
        self.lock().dialled.values().any(|it| it.failures > 0)
    }

    /// The paths to rehearse now, each with its address and its count of connections: those to the witnesses,
    /// and to so many `nodes` that are in doubt and as many others. Those that have waited longest go first.
    pub(crate) fn take_turn(&self, nodes: usize) -> Vec<(Peer, Vec<SocketAddr>, u64)> {
        let mut findings = self.lock();
        let is_due = |it: &Dialled| it.open > 0 || it.failures > 0;
        let mut all = Vec::from_iter(findings.dialled.iter_mut().filter(|(_, it)| is_due(it)));
        all.sort_by_key(|(_, it)| it.rehearsed);
        let mut room = [nodes; 2];
        all.retain(|(peer, it)| {
            let room = &mut room[usize::from(it.failures > 0)];
            matches!(peer, Peer::Witness(_))
                || room.checked_sub(1).inspect(|it| *room = *it).is_some()
        });
        all.iter_mut().for_each(|(_, it)| it.rehearsed = Some(Instant::now()));
        all.into_iter().map(|(peer, it)| (*peer, it.address.clone(), it.openings)).collect()
    }

    /// A peer that does not answer is at fault itself, unless its connections have lasted meanwhile.
    pub(crate) fn note_rehearsal(&self, peer: Peer, openings: u64, outcome: Outcome) {
        let Findings { dialled, troubles, .. } = &mut *self.lock();
        let Some(path) = dialled.get_mut(&peer) else { return };
        let has_failed = match outcome {
            Outcome::Dropped => true,
            Outcome::Unanswered => path.open > 0 && path.openings == openings,
            Outcome::Passed | Outcome::Unknown => false,
        };
        path.failures = if has_failed { path.failures.saturating_add(1) } else { 0 };
        if path.failures < FAILURES_MIN {
            troubles.remove(&(peer, PathTrouble::FailsRehearsal));
        } else if troubles.insert((peer, PathTrouble::FailsRehearsal), None).is_none() {
            tracing::warn!(?peer, "a new connection or a large message does not get through");
        }
    }

    /// Adds what one connection has sent since it was last counted.
    pub(crate) fn note_segments(
        &self,
        now: Instant,
        peer: Peer,
        Segments { sent, resent }: Segments,
    ) {
        let (peer, Findings { losses, troubles, .. }) = (peer.process(), &mut *self.lock());
        let fresh = |lossy_spans| Loss { since: now, sent: 0, resent: 0, lossy_spans };
        let loss = losses.entry(peer).or_insert(fresh(0));
        (loss.sent, loss.resent) = (loss.sent + u64::from(sent), loss.resent + u64::from(resent));
        if loss.sent < SPAN_SEGMENTS || now - loss.since < SPAN {
            return;
        }
        let is_lossy = loss.resent * LOSSY_ONE_IN >= loss.sent;
        *loss = fresh(if is_lossy { loss.lossy_spans.saturating_add(1) } else { 0 });
        match loss.lossy_spans >= LOSSY_SPANS_MIN {
            true => troubles.insert((peer, PathTrouble::LosesPackets), Some(now + LOSS_MEMORY)),
            false => troubles.remove(&(peer, PathTrouble::LosesPackets)),
        };
    }

    pub(crate) fn troubles(&self, now: Instant) -> Vec<(Peer, PathTrouble)> {
        let troubles = &mut self.lock().troubles;
        troubles.retain(|_, until| until.is_none_or(|until| now < until));
        // The witnesses come last in the map, and matter most.
        troubles.keys().rev().take(TROUBLES_MAX).copied().collect()
    }
}

impl PathUser {
    pub(crate) fn note_opened(&mut self, address: Vec<SocketAddr>) {
        self.is_open = true;
        self.change(|it| {
            (it.address, it.open, it.openings) = (address, it.open + 1, it.openings + 1)
        });
    }

    pub(crate) fn note_closed(&mut self) {
        if std::mem::take(&mut self.is_open) {
            self.change(|it| it.open -= 1);
        }
    }

    fn change(&self, change: impl FnOnce(&mut Dialled)) {
        change(self.paths.lock().dialled.get_mut(&self.peer).expect("a path outlives its users"));
    }
}

impl Drop for PathUser {
    fn drop(&mut self) {
        self.note_closed();
        self.change(|it| it.diallers -= 1);
        let Findings { dialled, troubles, .. } = &mut *self.paths.lock();
        if dialled.get(&self.peer).is_some_and(|it| it.diallers == 0) {
            dialled.remove(&self.peer);
            troubles.remove(&(self.peer, PathTrouble::FailsRehearsal));
        }
    }
}

#[cfg(test)]
mod tests {
    use twinsite_protocol::types::ids::{NodeId, WitnessId};

    use super::*;

    const PEER: Peer = Peer::Node(NodeId(1));

    fn opened(paths: &Paths, peer: Peer) -> PathUser {
        let mut user = paths.enter(peer);
        user.note_opened(Vec::new());
        user
    }

    #[test]
    fn every_round_has_the_witness_and_the_nodes_take_turns() {
        let (paths, witness) = (Paths::default(), Peer::Witness(WitnessId(0)));
        let nodes = [0, 1, 2].map(|it| Peer::Node(NodeId(it)));
        let _users = Vec::from_iter(nodes.iter().chain([&witness]).map(|it| opened(&paths, *it)));
        for node in nodes.iter().chain(&nodes) {
            let mut round = Vec::from_iter(paths.take_turn(1).into_iter().map(|it| it.0));
            round.sort();
            assert_eq!(round, [*node, witness]);
        }
    }

    #[test]
    fn silence_counts_against_a_path_only_while_its_connection_lasts() {
        for (outcome, stays_open, is_troubled) in [
            (Outcome::Dropped, false, true),
            (Outcome::Unanswered, true, true),
            (Outcome::Unanswered, false, false),
            (Outcome::Unknown, true, false),
        ] {
            let paths = Paths::default();
            let mut user = opened(&paths, PEER);
            if !stays_open {
                user.note_closed();
            }
            (0..FAILURES_MIN).for_each(|_| paths.note_rehearsal(PEER, 1, outcome));
            assert_eq!(!paths.troubles(Instant::now()).is_empty(), is_troubled);
            paths.note_rehearsal(PEER, 1, Outcome::Passed);
            assert_eq!(paths.troubles(Instant::now()), []);
        }
    }

    #[test]
    fn loss_is_reported_while_it_lasts_and_a_blip_is_not() {
        let (paths, mut now) = (Paths::default(), Instant::now());
        let seen = [0, 0, 30, 1, 10, 10, 10, 2].map(|resent| {
            now += SPAN;
            paths.note_segments(now, PEER, Segments { sent: 100, resent });
            paths.troubles(now).len()
        });
        assert_eq!(seen, [0, 0, 0, 0, 0, 1, 1, 0]);
    }
}
