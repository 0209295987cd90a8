//! How well hosts were served, so that two kinds of deployment can be compared under the same faults.

use std::fmt;
use std::time::Duration;

use crate::agenda::Time;
use crate::evidence::Evidence;

/// Sums over any number of runs.
#[derive(Clone, Copy, Debug, Default)]
pub struct Service {
    runs: u32,
    requests: usize,
    errors: usize,
    /// Each run's longest wait for a request that succeeded.
    stalls: Duration,
    /// The time for which some copy was absent.
    degraded: Duration,
    changes: usize,
    promotions: u32,
}

impl Service {
    /// That of a run's first group.
    pub(crate) fn of(evidence: &Evidence, end: Time) -> Service {
        let requests = evidence.history.requests.iter().filter(|it| it.address.group.0 == 0);
        let answers = requests.filter_map(|it| it.answer.map(|(at, how)| (at - it.issued, how)));
        let waits = answers.clone().filter(|(_, how)| how.is_ok()).map(|(wait, _)| wait);
        let membership = &evidence.memberships[0];
        let ends = membership.reigns.iter().skip(1).map(|it| it.since).chain([end]);
        let reigns = membership.reigns.iter().zip(ends);
        let degraded = reigns.filter(|(it, _)| !it.config.absent.is_empty());
        Service {
            runs: 1,
            requests: answers.clone().count(),
            errors: answers.filter(|(_, how)| how.is_err()).count(),
            stalls: waits.max().unwrap_or_default(),
            degraded: degraded.map(|(it, end)| end - it.since).sum(),
            changes: membership.reigns.len() - 1,
            promotions: membership.newest().id.timeline.promotions,
        }
    }

    pub(crate) fn add(&mut self, other: Service) {
        self.runs += other.runs;
        self.requests += other.requests;
        self.errors += other.errors;
        self.stalls += other.stalls;
        self.degraded += other.degraded;
        self.changes += other.changes;
        self.promotions += other.promotions;
    }
}

impl fmt::Display for Service {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let runs = self.runs.max(1);
        write!(
            f,
            "{:.2}% of requests failed. On average the longest stall was {:.2?}, a copy was out \
             for {:.2?}, and there were {:.2} changes and {:.3} promotions.",
            100.0 * self.errors as f64 / self.requests.max(1) as f64,
            self.stalls / runs,
            self.degraded / runs,
            self.changes as f64 / f64::from(runs),
            f64::from(self.promotions) / f64::from(runs),
        )
    }
}
