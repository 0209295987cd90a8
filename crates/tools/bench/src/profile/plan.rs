//! Divides a profile's traffic among sites, groups and volumes, and its connections among threads.

use std::num::NonZero;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::arrivals::{self, Arrivals};
use super::{Layout, Parameters, Profile};
use crate::args::Part;
use crate::load::{self, Job, Mix, Requests, THREAD_RATE};
use crate::target::Site;

pub(crate) struct Plan {
    pub(super) profile: Profile,
    pub(super) parameters: Parameters,
    pub(super) seed: u64,
    pub(super) span: u64,
    pub(super) heat_period: Duration,
    pub(super) sites: Vec<SitePlan>,
    /// The connections of this load machine's part.
    connections: Vec<Connection>,
}

pub(super) struct SitePlan {
    /// The share of all writes that the site's group of each rank makes, busiest first.
    pub(super) group_shares: Vec<f64>,
    /// How many ranks every group moves on by at the end of a heat period.
    pub(super) rank_step: u64,
    pub(super) data_volumes: u64,
}

impl SitePlan {
    /// The rank of a connection's group after this many heat periods.
    pub(super) fn rank(&self, connection: &Connection, periods: u64) -> usize {
        (connection.first_rank + periods * self.rank_step) as usize % self.group_shares.len()
    }
}

/// The use of one volume by one site.
#[derive(Clone, Copy)]
pub(super) struct Connection {
    pub(super) volume: u32,
    pub(super) site: usize,
    pub(super) group: usize,
    /// The site among whose groups this one is ranked, and its rank in the first heat period.
    pub(super) group_site: usize,
    pub(super) first_rank: u64,
    /// The share of the group's journal writes, or of its other writes, that this connection makes.
    pub(super) share: f64,
    pub(super) role: Role,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Role {
    Journal,
    SharedJournal,
    /// `index` counts the data volumes of the site.
    Data {
        index: u64,
    },
}

/// One stretch of load at one rate.
#[derive(Clone, Copy)]
pub(crate) struct Step {
    /// Each step of a run writes to addresses of its own.
    pub(crate) index: u64,
    /// Writes a second, over all sites and parts.
    pub(crate) rate: f64,
    pub(crate) length: Duration,
}

impl Plan {
    pub(crate) fn new(layout: &Layout, seed: u64, heat_period: Duration, part: Part) -> Arc<Plan> {
        let (profile, rng) = (layout.profile, &mut SmallRng::seed_from_u64(seed));
        let parameters = profile.parameters().varied(rng);
        let site_count = profile.sites().len();
        let (mut sites, mut connections) = (Vec::new(), Vec::new());
        for site in 0..site_count {
            let mut groups: Vec<_> =
                layout.groups.iter().enumerate().filter(|(_, group)| group.site == site).collect();
            groups.shuffle(rng);
            let mut data_volumes = 0;
            for (rank, &(index, group)) in groups.iter().enumerate() {
                let mut add = |volume, user, share, role| {
                    connections.push(Connection {
                        volume,
                        site: user,
                        group: index,
                        group_site: site,
                        first_rank: rank as u64,
                        share,
                        role,
                    });
                };
                for (volume, share) in volume_shares(group.journals.clone(), rng) {
                    if group.shared_journal == Some(volume) {
                        (0..2).for_each(|user| add(volume, user, share / 2.0, Role::SharedJournal));
                    } else {
                        add(volume, site, share, Role::Journal);
                    }
                }
                for (volume, share) in volume_shares(group.data.clone(), rng) {
                    add(volume, site, share, Role::Data { index: data_volumes });
                    data_volumes += 1;
                }
            }
            let shares = group_shares(groups.len(), parameters.busiest_share);
            sites.push(SitePlan {
                group_shares: shares.iter().map(|share| share / site_count as f64).collect(),
                rank_step: (groups.len() as f64 * rng.random_range(0.2..0.45)).ceil() as u64,
                data_volumes,
            });
        }
        connections.retain(|connection| part.contains(connection.volume));
        connections.sort_by_key(|connection| connection.volume);
        Arc::new(Plan {
            profile,
            parameters,
            seed,
            span: layout.span,
            heat_period,
            sites,
            connections,
        })
    }

    /// The measured load, from those of `sites` that the profile uses.
    pub(crate) fn jobs(
        self: &Arc<Self>,
        step: Step,
        sites: &[Site],
        threads: Option<NonZero<usize>>,
        mix: Mix,
    ) -> Vec<Job> {
        let mut jobs = Vec::new();
        for site in sites {
            let connections = self.connections_of(site);
            let threads = threads.map_or_else(|| self.threads(step, &connections), NonZero::get);
            // Neighbouring volumes go to different threads, so all threads share a busy group.
            for thread in 0..threads.min(connections.len()) {
                let own: Vec<_> = connections.iter().skip(thread).step_by(threads).collect();
                let requests = Arrivals::new(self.clone(), step, own.iter().map(|own| own.0))
                    .filter(move |(_, op)| mix == Mix::Everything || !op.class.is_read());
                jobs.push(Job {
                    site: site.name.clone(),
                    connections: own.iter().map(|own| (own.0.volume, own.1.to_owned())).collect(),
                    requests: Requests::Open(Box::new(requests)),
                });
            }
        }
        jobs
    }

    /// The writes of site a, each of which is sent when the one before it has been answered.
    pub(crate) fn one_in_flight(self: &Arc<Self>, step: Step, sites: &[Site]) -> Vec<Job> {
        let job = |site: &Site| {
            let own = self.connections_of(site);
            // Only the order of these arrivals is used, and an hour of them does not run out.
            let (rate, length) = (self.profile.full_scale_rate(), Duration::from_secs(3600));
            let step = Step { rate, length, ..step };
            let arrivals = Arrivals::new(self.clone(), step, own.iter().map(|own| own.0));
            let writes = arrivals.map(|(_, op)| op).filter(|op| !op.class.is_read());
            Job {
                site: site.name.clone(),
                connections: own.iter().map(|own| (own.0.volume, own.1.to_owned())).collect(),
                requests: Requests::Closed { depth: 1, ops: Box::new(writes) },
            }
        };
        sites.iter().take(1).map(job).collect()
    }

    /// Writes the old data, which the load reads but which it did not write itself.
    pub(crate) fn prefill(&self, sites: &[Site]) -> Vec<Job> {
        let jobs = |site| {
            let connections = self.connections_of(site).into_iter().map(|own| own.0);
            let data = connections.filter(|own| matches!(own.role, Role::Data { .. }));
            load::spread(site, data.flat_map(|own| arrivals::old_data(self, own.volume)).collect())
        };
        sites.iter().flat_map(jobs).collect()
    }

    /// The journals that both sites write to.
    pub(crate) fn shared_journals(&self) -> Vec<u32> {
        let shared = self.connections.iter().filter(|own| own.role == Role::SharedJournal);
        shared.map(|own| own.volume).collect()
    }

    /// Each connection comes with the address that it goes to.
    fn connections_of<'a>(&self, site: &'a Site) -> Vec<(Connection, &'a str)> {
        let own = self.connections.iter().filter(|own| self.profile.sites()[own.site] == site.name);
        own.copied().zip(site.addresses.iter().map(String::as_str).cycle()).collect()
    }

    /// Enough threads for the connections' share of the load.
    fn threads(&self, step: Step, connections: &[(Connection, &str)]) -> usize {
        let data_volumes: u64 = self.sites.iter().map(|site| site.data_volumes).sum();
        let own = connections.iter().filter(|own| matches!(own.0.role, Role::Data { .. })).count();
        let requests = step.rate * self.parameters.generator_cost;
        // A request costs half as much on a Unix socket.
        let is_local = connections.iter().all(|(_, address)| address.contains('/'));
        let thread_rate = if is_local { 2.0 * THREAD_RATE } else { THREAD_RATE };
        let needed = requests * own as f64 / data_volumes as f64 / thread_rate;
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        // A gateway on this machine needs twice the cores for a request, and so could serve no more threads.
        let most = if is_local { cores.div_ceil(4) } else { cores };
        (needed.ceil() as usize).clamp(1, most)
    }
}

/// Gives the volumes shares that follow Zipf's law, in a random order.
fn volume_shares(volumes: Range<u32>, rng: &mut SmallRng) -> Vec<(u32, f64)> {
    let mut shares = zipf(volumes.len(), rng.random_range(0.8..1.2));
    shares.shuffle(rng);
    volumes.zip(shares).collect()
}

/// Shares that follow Zipf's law, with the exponent at which the first 1% of them, and at least
/// one, add up to `busiest_share`.
fn group_shares(groups: usize, busiest_share: f64) -> Vec<f64> {
    let busiest = busiest_groups(groups);
    let (mut low, mut high) = (0.0, 4.0);
    for _ in 0..30 {
        let middle = (low + high) / 2.0;
        let share: f64 = zipf(groups, middle)[..busiest].iter().sum();
        *(if share < busiest_share { &mut low } else { &mut high }) = middle;
    }
    zipf(groups, low)
}

/// How many of a site's groups count as its busiest 1%.
pub(super) fn busiest_groups(groups: usize) -> usize {
    ((groups + 50) / 100).max(1)
}

fn zipf(count: usize, exponent: f64) -> Vec<f64> {
    let weights = (1..=count).map(|rank| (rank as f64).powf(-exponent));
    let total: f64 = weights.clone().sum();
    weights.map(|weight| weight / total).collect()
}
