//! Lets a thread of the generator nap while the server is far behind, where it would otherwise poll.
//!
//! An overloaded server needs those cores. A nap delays requests by far less than they wait anyway, and that delay counts
//! in their latency and in the reported lateness. A server that keeps up never sees one. See `journal/a-cheaper-load.md`.

use std::time::Duration;

/// A nap is one part in so many of the recent latency.
const PARTS: u32 = 500;
const NAP_MIN: Duration = Duration::from_micros(100);
const NAP_MAX: Duration = Duration::from_micros(250);

/// The recent latency is a mean of about so many.
const SAMPLES: u32 = 256;

#[derive(Default)]
pub(super) struct Slack {
    latency: Duration,
}

impl Slack {
    pub(super) fn note(&mut self, latency: Duration) {
        // A few very late answers among prompt ones are no reason to nap.
        self.latency += latency.min(2 * NAP_MAX * PARTS) / SAMPLES;
        self.latency -= self.latency / SAMPLES;
    }

    pub(super) fn nap(&self) -> Option<Duration> {
        (self.latency >= NAP_MIN * PARTS).then(|| NAP_MAX.min(self.latency / PARTS))
    }
}

#[test]
fn only_a_server_that_is_far_behind_lets_it_nap() {
    let mut slack = Slack::default();
    let mut after = |millis: &[u64]| {
        millis.iter().cycle().take(2000).for_each(|it| slack.note(Duration::from_millis(*it)));
        slack.nap()
    };
    assert_eq!(after(&[12]), None);
    assert_eq!(after(&[300]), Some(NAP_MAX));
    assert_eq!(after(&[9000, 2, 2, 2, 2, 2, 2, 2, 2, 2]), None);
}
