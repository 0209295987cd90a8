//! Notices two processes that run at once with one credential, as those of a cloned machine do.

use twinsite_api::sync::wire::RunId;
use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::util::tables::Map;

use super::report_cache::{Moment, is_recent};

/// How many runs of one process are remembered.
const RUNS_MAX: usize = 4;

struct Run {
    id: RunId,
    first_call: Moment,
    last_call: Moment,
    /// It was still running after this, since it has had the manager's reply of that time.
    ran_after: Moment,
}

/// The runs of each process that have called lately.
#[derive(Default)]
pub(crate) struct Twins(Map<Peer, Vec<Run>>);

impl Twins {
    pub(crate) fn hear(&mut self, now: Moment, peer: Peer, id: RunId, ran_after: Option<Moment>) {
        let runs = self.0.entry(peer).or_default();
        let known = runs.iter().position(|it| it.id == id).map(|at| runs.remove(at));
        let (first_call, known) =
            known.map_or((now, Moment::ZERO), |it| (it.first_call, it.ran_after));
        runs.truncate(RUNS_MAX - 1);
        let ran_after = ran_after.unwrap_or_default().max(known);
        runs.insert(0, Run { id, first_call, last_call: now, ran_after });
    }

    /// Whether two runs still call, and each has run after the other's first call. A late call of a run
    /// that has ended does not show that.
    pub(crate) fn has_twin(&self, now: Moment, peer: Peer) -> bool {
        let live =
            self.0.get(&peer).into_iter().flatten().filter(|it| is_recent(it.last_call, now));
        let overlap = |a: &Run, b: &Run| {
            a.id != b.id && a.ran_after.min(b.ran_after) > a.first_call.max(b.first_call)
        };
        live.clone().any(|a| live.clone().any(|b| overlap(a, b)))
    }
}

#[test]
fn a_restart_makes_no_twin_and_a_clone_is_one_until_it_stops() {
    let (peer, at) = (Peer::Witness(Default::default()), Moment::from_millis);
    let mut twins = Twins::default();
    let mut has_twin_after = |now, run, ran_after: Option<u64>| {
        twins.hear(at(now), peer, RunId(run), ran_after.map(at));
        twins.has_twin(at(now), peer)
    };
    for (why, now, run, ran_after, expected) in [
        ("a start", 100, 1, None, false),
        ("a restart", 300, 2, None, false),
        ("its report", 400, 2, Some(350), false),
        ("a late call of the first run", 500, 1, Some(200), false),
        ("that one still runs", 600, 1, Some(550), true),
        ("the other has stopped", 9000, 1, Some(8900), false),
    ] {
        assert_eq!(has_twin_after(now, run, ran_after), expected, "{why}");
    }
}
