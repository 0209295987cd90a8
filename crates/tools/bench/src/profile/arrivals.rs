//! The requests of some connections, in the order in which they fall due.
//!
//! Each kind of request on each connection is a Poisson process with a random generator of its
//! own. So a connection's requests are the same whichever thread or machine it is given to.
//! Times in this module are nanoseconds since the start of the step.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;

use super::plan::{Connection, Role, busiest_groups};
use super::{Plan, Sizes, Step};
use crate::check::Place;
use crate::hash::hash;
use crate::load::{BLOCK, Class, Op, scatter};

const SECOND: u64 = 1_000_000_000;

/// A journal is a ring of this size, somewhere in its volume.
const JOURNAL_BYTES: u64 = 256 << 20;

/// Both sites write to the few blocks at a shared journal's end, which moves on with the clock.
const SHARED_JOURNAL_BLOCKS: u64 = 4;
const SHARED_JOURNAL_ADVANCE: u64 = SECOND / 1000;

/// How many writes the prefill makes to each data volume, and the step that they count as.
const OLD_WRITES: u64 = 32;
const PREFILL_STEP: u64 = u64::MAX;

/// A read of recent data repeats one of this many last writes to its volume.
const RECENT_WRITES: u64 = 64;

/// Bulk loads and backups move to other volumes after each period. A load takes its last second.
const BULK_PERIOD: u64 = 10 * SECOND;
const BULK_LOAD_LENGTH: u64 = SECOND;
const BULK_VOLUMES: u64 = 4;
const BULK_REQUEST: u32 = 1 << 20;

/// Requests a second at each site, at scale 1. A bulk load alone takes 80% of 10 Gb/s.
const BULK_LOAD_RATE: f64 = 950.0;
const BACKUP_RATE: f64 = 200.0;

/// Yields each request with the time at which it is due.
pub(super) struct Arrivals {
    plan: Arc<Plan>,
    step: Step,
    volumes: Vec<VolumeState>,
    sources: Vec<Source>,
    /// The time of each source's next request, with the index of the source.
    next: BinaryHeap<Reverse<(u64, usize)>>,
}

struct VolumeState {
    connection: Connection,
    /// How many data writes there have been.
    writes: u64,
    /// How many bytes a journal or a bulk load has advanced.
    position: u64,
}

/// One kind of request on one connection.
struct Source {
    kind: Kind,
    /// An index into [`Arrivals::volumes`].
    volume: usize,
    rng: SmallRng,
    /// Shifts the bursts, so that those of different volumes or groups do not coincide.
    phase: u64,
}

#[derive(Clone, Copy)]
enum Kind {
    JournalWrite,
    DataWrite,
    Read,
    BulkLoad,
    Backup,
}

impl Arrivals {
    pub(super) fn new(
        plan: Arc<Plan>,
        step: Step,
        connections: impl Iterator<Item = Connection>,
    ) -> Arrivals {
        let (mut volumes, mut sources, mut next) = (Vec::new(), Vec::new(), BinaryHeap::new());
        for connection in connections {
            let kinds: &[Kind] = match connection.role {
                Role::Journal | Role::SharedJournal => &[Kind::JournalWrite],
                Role::Data { .. } if plan.parameters.bulk => {
                    &[Kind::DataWrite, Kind::Read, Kind::BulkLoad, Kind::Backup]
                }
                Role::Data { .. } => &[Kind::DataWrite, Kind::Read],
            };
            let (volume, site) = (connection.volume.into(), connection.site as u64);
            let bursts_with =
                if plan.parameters.burst.whole_group { connection.group as u64 } else { volume };
            for &kind in kinds {
                let seed = hash([plan.seed, step.index, volume, site, kind as u64]);
                let mut source = Source {
                    kind,
                    volume: volumes.len(),
                    rng: SmallRng::seed_from_u64(seed),
                    phase: hash([plan.seed, bursts_with]) >> 1,
                };
                let first = source.arrival_after(0, &plan, step, &connection);
                next.extend(first.map(|time| Reverse((time, sources.len()))));
                sources.push(source);
            }
            volumes.push(VolumeState { connection, writes: 0, position: 0 });
        }
        Arrivals { plan, step, volumes, sources, next }
    }
}

impl Iterator for Arrivals {
    type Item = (Duration, Op);

    fn next(&mut self) -> Option<(Duration, Op)> {
        let mut first = self.next.peek_mut()?;
        let Reverse((time, index)) = *first;
        let source = &mut self.sources[index];
        let volume = &mut self.volumes[source.volume];
        let mut op = volume.request(source, time, &self.plan, self.step.index);
        let site = &self.plan.sites[volume.connection.group_site];
        let rank = site.rank(&volume.connection, time / nanos(self.plan.heat_period));
        op.in_busiest_group = rank < busiest_groups(site.group_shares.len());
        match source.arrival_after(time, &self.plan, self.step, &volume.connection) {
            Some(time) => *first = Reverse((time, index)),
            None => drop(PeekMut::pop(first)),
        }
        Some((Duration::from_nanos(time), op))
    }
}

impl Source {
    /// Returns nothing if the step ends first.
    fn arrival_after(
        &mut self,
        mut time: u64,
        plan: &Plan,
        step: Step,
        connection: &Connection,
    ) -> Option<u64> {
        // The next request is due when the integral of the rate reaches this.
        let mut remaining: f64 = self.rng.sample(Exp1);
        let end = nanos(step.length);
        while time < end {
            let (per_second, until) = self.rate(time, plan, step, connection);
            let (rate, until) = (per_second / SECOND as f64, until.min(end));
            let expected = rate * (until - time) as f64;
            if expected > remaining {
                return Some(time + (remaining / rate) as u64);
            }
            (remaining, time) = (remaining - expected, until);
        }
        None
    }

    /// Returns the requests a second at `time`, and the time until which that rate holds.
    fn rate(&self, time: u64, plan: &Plan, step: Step, connection: &Connection) -> (f64, u64) {
        let (site, parameters) = (&plan.sites[connection.group_site], &plan.parameters);
        let heat_period = nanos(plan.heat_period);
        let moves = time / heat_period;
        let next_move = (moves + 1) * heat_period;
        let rate = step.rate * site.group_shares[site.rank(connection, moves)] * connection.share;
        match self.kind {
            Kind::JournalWrite => (rate * parameters.journal_share, next_move),
            Kind::Read => (rate * parameters.reads_per_write, next_move),
            Kind::DataWrite => {
                let burst = parameters.burst;
                let (period, length) = (nanos(burst.period), nanos(burst.length));
                let mean_factor = 1.0 + (burst.factor - 1.0) * length as f64 / period as f64;
                let quiet = rate * (1.0 - parameters.journal_share) / mean_factor;
                let into = (time + self.phase) % period;
                let (rate, ends) =
                    if into < length { (quiet * burst.factor, length) } else { (quiet, period) };
                (rate, next_move.min(time + (ends - into)))
            }
            Kind::BulkLoad | Kind::Backup => self.bulk_rate(time, plan, step, connection),
        }
    }

    fn bulk_rate(&self, time: u64, plan: &Plan, step: Step, connection: &Connection) -> (f64, u64) {
        let Role::Data { index } = connection.role else { return (0.0, u64::MAX) };
        let count = plan.sites[connection.site].data_volumes;
        // The two sites' bulk loads are half a period apart.
        let shifted = time + connection.site as u64 * BULK_PERIOD / 2;
        let (period, left) = (shifted / BULK_PERIOD, BULK_PERIOD - shifted % BULK_PERIOD);
        let first = hash([plan.seed, step.index, period, self.kind as u64]) % count;
        let scale = step.rate / plan.profile.full_scale_rate() / BULK_VOLUMES.min(count) as f64;
        match self.kind {
            _ if (index + first) % count >= BULK_VOLUMES => (0.0, time + left),
            Kind::Backup => (BACKUP_RATE * scale, time + left),
            _ if left > BULK_LOAD_LENGTH => (0.0, time + left - BULK_LOAD_LENGTH),
            _ => (BULK_LOAD_RATE * scale, time + left),
        }
    }
}

impl VolumeState {
    fn request(&mut self, source: &mut Source, time: u64, plan: &Plan, step: u64) -> Op {
        let (volume, rng) = (self.connection.volume, &mut source.rng);
        let op = |class, offset, len| Op::new(class, Place { volume, offset }, len);
        // Journals and bulk loads start at an address that differs from step to step.
        let region = |bytes: u64| hash([plan.seed, step, volume.into()]) % (plan.span / bytes);
        match source.kind {
            Kind::JournalWrite => {
                let len = size(plan.parameters.journal_sizes, rng);
                let (offset, ring) =
                    (self.journal_offset(len, time, plan, rng), journal_bytes(plan));
                op(Class::JournalWrite, region(ring) * ring + offset, len)
            }
            Kind::DataWrite => {
                self.writes += 1;
                data_write(plan, step, volume, self.writes - 1)
            }
            Kind::Read => Op { class: Class::Read, ..self.write_to_read(plan, step, rng) },
            Kind::BulkLoad => {
                let len = u64::from(BULK_REQUEST);
                self.position += len;
                op(Class::Write, (region(len) * len + self.position) % plan.span, BULK_REQUEST)
            }
            // As an incremental backup does, it reads the extents in which something was written.
            Kind::Backup => {
                let offset = self.write_to_read(plan, step, rng).place.offset;
                op(Class::Read, offset - offset % u64::from(BULK_REQUEST), BULK_REQUEST)
            }
        }
    }

    /// Returns an offset within the journal's ring.
    fn journal_offset(&mut self, len: u32, time: u64, plan: &Plan, rng: &mut SmallRng) -> u64 {
        let mut offset = self.position;
        if self.connection.role == Role::SharedJournal {
            let block = time / SHARED_JOURNAL_ADVANCE + rng.random_range(0..SHARED_JOURNAL_BLOCKS);
            offset = block * u64::from(BLOCK) % journal_bytes(plan);
        } else if rng.random_bool(plan.parameters.journal_rewrites) {
            offset = offset.saturating_sub(plan.parameters.journal_sizes[0].0.into());
        }
        if offset + u64::from(len) > journal_bytes(plan) {
            offset = 0;
        }
        self.position = offset + u64::from(len);
        offset
    }

    /// Chooses the write whose address and size a read has. Of ten reads, three are of recent
    /// data, three of any data of this step, three of the prefill, and one is usually of a hole.
    fn write_to_read(&self, plan: &Plan, step: u64, rng: &mut SmallRng) -> Op {
        let writes = self.writes;
        let (step, numbers) = match rng.random_range(0..10) {
            0..3 if writes > 0 => (step, writes.saturating_sub(RECENT_WRITES)..writes),
            3..6 if writes > 0 => (step, 0..writes),
            9 => (step, writes..u64::MAX),
            _ => (PREFILL_STEP, 0..OLD_WRITES),
        };
        data_write(plan, step, self.connection.volume, rng.random_range(numbers))
    }
}

/// The prefill's writes to one data volume.
pub(super) fn old_data(plan: &Plan, volume: u32) -> impl Iterator<Item = Op> {
    (0..OLD_WRITES).map(move |number| data_write(plan, PREFILL_STEP, volume, number))
}

/// A volume's data write with this number. It is computed from the number alone, so that a read
/// can find the data of any earlier write without a record of it.
fn data_write(plan: &Plan, step: u64, volume: u32, number: u64) -> Op {
    let rng = &mut SmallRng::seed_from_u64(hash([plan.seed, step, volume.into(), number]));
    let sizes = plan.parameters.data_sizes;
    let (len, page) = (size(sizes, rng), u64::from(sizes[0].0));
    let pages = plan.span / page;
    let rank = if step == PREFILL_STEP || rng.random_bool(plan.parameters.scattered) {
        rng.random_range(0..pages)
    } else {
        // A rank whose logarithm is uniform follows Zipf's law with an exponent of 1.
        (pages as f64).powf(rng.random()) as u64
    };
    let first = hash([plan.seed, volume.into()]) % pages;
    let offset = (scatter(first + rank, pages) * page).min(plan.span - u64::from(len));
    Op::new(Class::Write, Place { volume, offset }, len)
}

fn journal_bytes(plan: &Plan) -> u64 {
    JOURNAL_BYTES.min(plan.span)
}

fn size(sizes: Sizes, rng: &mut SmallRng) -> u32 {
    match sizes {
        [(only, _)] => *only,
        _ => sizes.choose_weighted(rng, |size| size.1).expect("the weights are positive").0,
    }
}

fn nanos(duration: Duration) -> u64 {
    duration.as_nanos() as u64
}
