//! Every constant of flow control. The [parent module](super) says how they fit together.

use std::time::Duration;

use super::window::{Target, WindowTuning};
use crate::types::class::BULK_PART;
use crate::types::time::{REQUEST_LIFE, TICK};

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

// Deadlines. Each counts from the moment at which the gateway read the request's header.

/// A request that has not been started by this time fails.
pub const START_DEADLINE: Duration = ms(8000);
/// No part of a request is sent after this time.
pub(crate) const SEND_DEADLINE: Duration = ms(8700);
/// An unanswered request fails at this time. Its writes expire no later.
pub(crate) const DEADLINE: Duration = ms(9200);
/// The most ticks that the gateway takes to look at every deadline once.
pub(crate) const TICKS_PER_SCAN: usize = 8;

// The budget.

/// The bytes that a gateway's groups may borrow between them.
pub(super) const POOL: u64 = 160 * MIB;
/// The bytes that each group may hold, in each class, without borrowing.
pub(super) const OWN_SHARE: u64 = 256 * KIB;

// The fair queue.

/// The bytes that a request counts for beyond its payload, so that limits on bytes also bound the
/// number of empty requests.
pub(super) const REQUEST_OVERHEAD: u64 = 512;
/// The bytes that a volume, or a group, may send in one turn.
pub(crate) const QUANTUM: u64 = BULK_PART;
/// Requests that have waited this long get half of the service, the oldest first.
pub(super) const URGENT_AFTER: Duration = ms(2000);
/// A token bucket holds the tokens of this much time.
pub(crate) const BURST: Duration = ms(250);

// The windows.

/// A gateway's window for one kind of request to one shard. It keeps the queue at the leader so
/// short that writes do not expire in it.
pub(crate) const GATEWAY_WINDOW: WindowTuning = WindowTuning {
    target: Target::Latency(ms(400)),
    min: 128 * KIB,
    initial: 4 * MIB,
    max: 8 * MIB,
};
/// A leader's window for all its shards. It keeps the link and the disks busy, and their queues
/// short. One group gets half of it.
pub(super) const LEADER_WINDOW: WindowTuning =
    WindowTuning { target: Target::ShortQueue, min: 128 * KIB, initial: MIB, max: 24 * MIB };
/// A node's window for the resync data that it has read and that the joiner has yet to stage.
pub(crate) const RESYNC_WINDOW: WindowTuning =
    WindowTuning { target: Target::Latency(ms(50)), min: 512 * KIB, initial: MIB, max: 16 * MIB };
/// What may be in that window when a frozen shard reads, which no other resync can use up.
pub(crate) const FROZEN_BYTES_MAX: u64 = RESYNC_WINDOW.max + 4 * MIB;
/// The most bytes of small and of bulk writes that one replica may have admitted and not yet
/// committed. It bounds the log tail that a view change must carry.
pub(crate) const UNCOMMITTED_MAX: [u64; 2] = [4 * MIB, 6 * MIB];

/// The shortest round of a window.
pub(super) const ROUND_MIN: Duration = ms(10);
/// The shortest probe for the base latency, and the fewest rounds between two of them.
pub(super) const PROBE: Duration = ms(30);
pub(super) const ROUNDS_PER_PROBE: u32 = 2;
/// The additive increase of a leader's window, in each round.
pub(super) const STEP: u64 = 16 * KIB;
/// The standing queue that a leader's window aims for, on a path without jitter.
pub(super) const QUEUE_TARGET: Duration = ms(1);
/// The most that jitter raises that target to.
pub(super) const QUEUE_TARGET_MAX: Duration = ms(20);

/// A delay counts as lasting once it has gone on for this long. It is CoDel's interval.
pub(super) const INTERVAL: Duration = ms(100);
/// A leader is overloaded once every small write has taken this much longer than the best ever
/// for an [`INTERVAL`], and until none has had to wait for as long.
pub(super) const OVERLOAD_DELAY: Duration = ms(20);

const _: () = {
    let scan = TICKS_PER_SCAN as u128 * TICK.as_millis();
    let Target::Latency(latency) = GATEWAY_WINDOW.target else { panic!("it needs a bound") };
    let latency = latency.as_millis();
    assert!(DEADLINE.as_millis() + 2 * scan < 10_000, "an error must be given within 10 s");
    assert!(START_DEADLINE.as_millis() + latency < SEND_DEADLINE.as_millis());
    assert!(SEND_DEADLINE.as_millis() + latency < DEADLINE.as_millis());
    assert!(3 * latency < REQUEST_LIFE.as_millis(), "writes must not expire at the leader");
    assert!(OVERLOAD_DELAY.as_millis() < latency, "a leader must see the overload");
    assert!(scan < BURST.as_millis(), "a limited volume must not lose tokens between scans");
    assert!(GATEWAY_WINDOW.max > UNCOMMITTED_MAX[1], "one gateway must be able to fill a shard");
    assert!(LEADER_WINDOW.max <= 4 * UNCOMMITTED_MAX[1], "one shard must be able to load a window");
};

/// The constants of the resync throttle, which `journal/pacing-resync.md` and `journal/lulls.md`
/// derive.
pub(super) mod throttle {
    use super::{Duration, PROBE, ms};
    use crate::types::extent::BLOCK;

    // The window and its rounds.

    /// The smallest window, in bytes. One block per round trip from each of 500 nodes would fill
    /// the link, so the window can be less than a block. A pacing gap then follows each chunk.
    pub(crate) const WINDOW_MIN: u64 = BLOCK / 8;
    pub(crate) const WINDOW_MAX: u64 = 8 << 20;
    pub(crate) const PACING_GAP_MAX: Duration = ms(50);
    /// The rate, in bytes a second, that sets the floor of a resync that writes wait for, however
    /// long the link's queue is. It clears what a gateway holds for one group before that times
    /// out.
    pub(crate) const BLOCKING_WRITES_RATE: f64 = 8e6;
    /// The rate, in bytes a second, that sets the floor of a path within a site. The delay on such
    /// a path comes from a busy node and not from the link, and a move that relieves that node must
    /// not yield to its load for ever.
    pub(crate) const IN_SITE_RATE: f64 = 100e6;
    /// The smallest target for queueing delay. Scheduling noise hides a shorter queue.
    pub(crate) const TARGET_MIN: Duration = Duration::from_micros(100);
    /// The target for queueing delay when no mirrored write is known to share the link. It keeps
    /// the link busy while a process is slow to wake.
    pub(crate) const TARGET_NO_FOREGROUND: Duration = Duration::from_micros(1500);
    /// A window below this many bytes gets a slightly higher target, and a larger one a lower
    /// target. Otherwise a node whose base RTT is a little too low would lose its whole share to
    /// the others.
    pub(crate) const WINDOW_NEUTRAL: f64 = 65536.0;
    /// A round lasts at least two round trips. It then continues until it has this many receipts,
    /// or until [`ROUND_TIMEOUT`], since a few cannot tell a standing queue from a burst of live
    /// writes.
    pub(crate) const ROUND_RECEIPTS: u32 = 16;
    pub(crate) const ROUND_TIMEOUT: Duration = ms(100);
    /// After more than this many consecutive rounds below the target, or above it, the window
    /// changes faster.
    pub(crate) const ROUNDS_BELOW_TARGET: u32 = 8;
    pub(crate) const ROUNDS_ABOVE_TARGET: u32 = 4;
    pub(crate) const PROBE_GAP: Duration = Duration::from_micros(400);
    /// The clock's resolution. Round trips are rounded up to it, which avoids division by zero.
    pub(crate) const CLOCK_RESOLUTION: Duration = Duration::from_micros(1);

    // The base RTT.

    /// How long a sample is kept. The median follows a change to a longer route in half this time.
    pub(crate) const SAMPLE_LIFE: Duration = ms(5500);
    pub(crate) const SAMPLES_MAX: usize = 64;
    /// The cap on the noise estimate. A queue that is still draining during the pauses looks like
    /// noise, and must not raise the target so far that it never drains.
    pub(crate) const NOISE_MAX: Duration = Duration::from_micros(1300);
    /// A chunk that beats the base RTT by this much more than noise explains shows that the samples
    /// date from an overload that has ended. They are dropped, or resync would sustain the queue.
    pub(crate) const OVERLOAD_ENDED_MARGIN: Duration = ms(3);

    // Bursts of live writes.

    /// The usual traffic is averaged over this many times as long as the recent traffic.
    pub(crate) const LONG_TERM_RATIO: f64 = 25.0;

    // The schedule of probes.

    /// The time from one pause to the next, in microseconds. It is chosen to drift against
    /// heartbeats and against anything that happens once a second.
    pub(crate) const PERIOD: u64 = 1_010_000;
    /// The length of a pause, in microseconds.
    pub(crate) const PAUSE: u64 = PROBE.as_micros() as u64;
    /// The first part of a pause, in microseconds, in which the link's queue drains. With live
    /// writes at 82% of the link, it drains 2 ms of queue.
    pub(crate) const DRAIN: u64 = 12_000;
    /// If the witness's clock seems to fall behind by this many microseconds, the cause is taken to
    /// be a different clock and not a slow heartbeat.
    pub(crate) const LAG_MAX: i64 = 1_000_000;
}
