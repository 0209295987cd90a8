//! Checks that the requests of each profile have the traits that it claims.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;

use super::*;
use crate::args::Part;
use crate::load::{Class, Job, Mix, Op, Requests};
use crate::target::Site;

const WHOLE: Part = Part { index: 1, count: 1 };
const HEAT_PERIOD: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq)]
struct Request {
    time: Duration,
    at_site_a: bool,
    op: Op,
}

struct Sample {
    profile: Profile,
    rate: f64,
    seed: u64,
    part: Part,
    threads: usize,
    mix: Mix,
    span: u64,
}

const PEAK: Sample = Sample {
    profile: Profile::Peak,
    rate: 10_000.0,
    seed: 1,
    part: WHOLE,
    threads: 2,
    mix: Mix::Everything,
    span: VOLUME_BYTES,
};

impl Sample {
    fn layout(&self) -> Layout {
        Layout::new(self.profile, 12_000, None).with_span(self.span)
    }

    /// The requests of two heat periods, in order.
    fn requests(&self) -> Vec<Request> {
        let plan = Plan::new(&self.layout(), self.seed, HEAT_PERIOD, self.part);
        let sites = ["a", "b"].map(|name| Site { name: name.into(), addresses: vec!["".into()] });
        let step = Step { index: 0, rate: self.rate, length: 2 * HEAT_PERIOD };
        let requests = |job: Job| {
            let Requests::Open(requests) = job.requests else { unreachable!() };
            requests.map(move |(time, op)| Request { time, at_site_a: job.site == "a", op })
        };
        let jobs = plan.jobs(step, &sites, NonZero::new(self.threads), self.mix);
        sorted(jobs.into_iter().flat_map(requests).collect())
    }
}

fn sorted(mut requests: Vec<Request>) -> Vec<Request> {
    requests.sort_by_key(|request| (request.time, request.op.place));
    requests
}

fn writes(requests: &[Request]) -> Vec<Request> {
    requests.iter().filter(|request| !request.op.class.is_read()).copied().collect()
}

fn share(requests: &[Request], test: impl Fn(&Request) -> bool) -> f64 {
    requests.iter().filter(|request| test(request)).count() as f64 / requests.len() as f64
}

#[test]
fn each_profile_keeps_its_rates_and_stays_within_whole_cells() {
    for (profile, reads, at_site_a) in [
        (Profile::Peak, 0.25, 0.5),
        (Profile::Database, 2.0, 0.5),
        (Profile::Mixed, 0.5, 0.5),
        (Profile::Survivor, 0.25, 1.0),
    ] {
        let sample = Sample { profile, ..PEAK };
        let (all, volumes) = (sample.requests(), sample.layout().volumes());
        let writes = writes(&all);
        let count = writes.len() as f64;
        assert!((count / 200_000.0 - 1.0).abs() < 0.03, "{profile:?}: {count}");
        assert!(((all.len() as f64 - count) / count / reads - 1.0).abs() < 0.04, "{profile:?}");
        assert!((share(&writes, |it| it.at_site_a) - at_site_a).abs() < 0.03, "{profile:?}");
        for Op { place, len, .. } in all.iter().map(|request| request.op) {
            let cell = volumes.get(place.volume).cell;
            assert!(place.offset.is_multiple_of(cell.into()) && len.is_multiple_of(cell));
            assert!(place.offset + u64::from(len) <= VOLUME_BYTES);
        }
    }
}

#[test]
fn one_percent_of_the_groups_make_two_fifths_of_the_writes_and_then_others_do() {
    let (layout, writes) = (PEAK.layout(), writes(&PEAK.requests()));
    let busiest = |writes: &[Request]| {
        let mut counts = BTreeMap::<usize, usize>::new();
        for write in writes {
            let group = layout.groups.partition_point(|it| it.data.end <= write.op.place.volume);
            *counts.entry(group).or_default() += 1;
        }
        let mut counts: Vec<_> = counts.into_iter().collect();
        counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        counts.truncate(6);
        let share =
            counts.iter().map(|(_, count)| *count).sum::<usize>() as f64 / writes.len() as f64;
        assert!((0.37..0.43).contains(&share), "{share}");
        counts.into_iter().map(|(group, _)| group).collect::<BTreeSet<_>>()
    };
    assert!(layout.groups.len().abs_diff(600) < 15);
    let (first, second) = writes.split_at(writes.partition_point(|it| it.time < HEAT_PERIOD));
    assert!(busiest(first).is_disjoint(&busiest(second)));
}

#[test]
fn journals_rewrite_their_last_block_and_a_few_are_written_from_both_sites() {
    let mut journals = PEAK.requests();
    journals.retain(|request| request.op.class == Class::JournalWrite);
    let (mut last, mut sites) = (BTreeMap::new(), BTreeMap::<_, BTreeSet<_>>::new());
    let mut rewrites = 0;
    for Request { op: Op { place, .. }, at_site_a, .. } in &journals {
        rewrites += usize::from(last.insert(place.volume, place.offset) == Some(place.offset));
        sites.entry(place.volume).or_default().insert(at_site_a);
    }
    assert!(rewrites > journals.len() / 4);
    assert!((20..=62).contains(&sites.values().filter(|sites| sites.len() == 2).count()));
}

#[test]
fn data_is_spread_over_whole_volumes_and_reads_find_old_and_new_data() {
    let (all, layout) = (PEAK.requests(), PEAK.layout());
    let of = |class| all.iter().filter(|it| it.op.class == class).copied().collect::<Vec<_>>();
    let (writes, reads) = (of(Class::Write), of(Class::Read));
    for tenth in 0..10 {
        assert!(share(&writes, |it| it.op.place.offset * 10 / VOLUME_BYTES == tenth) > 0.07);
    }
    let new: BTreeSet<_> = writes.iter().map(|write| write.op.place).collect();
    let mut places: Vec<_> = writes.iter().map(|write| write.op.place).collect();
    places.sort_unstable();
    let busiest = places.chunk_by(|a, b| a.volume == b.volume).max_by_key(|it| it.len()).unwrap();
    assert!(busiest.chunk_by(|a, b| a == b).count() < busiest.len() * 8 / 10, "no block is hot");
    let plan = Plan::new(&layout, PEAK.seed, HEAT_PERIOD, WHOLE);
    let old = (0..12_000).flat_map(|volume| arrivals::old_data(&plan, volume));
    let old: BTreeSet<_> = old.map(|write| write.place).collect();
    assert!(share(&reads, |read| new.contains(&read.op.place)) > 0.4);
    assert!(share(&reads, |read| old.contains(&read.op.place)) > 0.25);
}

#[test]
fn every_kind_of_request_stays_within_the_span() {
    let (span, rate) = (3 << 20, 2000.0);
    let requests = Sample { profile: Profile::Mixed, rate, span, ..PEAK }.requests();
    assert_eq!(
        requests.iter().map(|it| it.op.place.offset + u64::from(it.op.len)).max(),
        Some(span)
    );
}

#[test]
fn the_mixed_profile_fills_half_the_link_and_a_bulk_load_overfills_it() {
    let writes = writes(&Sample { profile: Profile::Mixed, rate: 20_000.0, ..PEAK }.requests());
    let mut fullness = [0.0; 20];
    for write in writes.iter().filter(|write| write.at_site_a) {
        fullness[write.time.as_secs() as usize] += f64::from(write.op.len) * 8.0 / 2.5e9;
    }
    fullness.sort_by(f64::total_cmp);
    assert!((0.42..0.58).contains(&fullness[10]) && fullness[18] > 1.05, "{fullness:?}");
}

#[test]
fn a_checkpoint_of_a_busy_group_shows_in_the_total_rate() {
    let mut counts = [0; 40];
    for write in writes(&Sample { profile: Profile::Database, ..PEAK }.requests()) {
        counts[write.time.as_millis() as usize / 500] += 1;
    }
    counts.sort_unstable();
    assert!(counts[39] > counts[20] * 108 / 100, "{counts:?}");
}

#[test]
fn only_the_seed_changes_the_schedule_and_the_floor_gets_the_same_writes() {
    let whole = PEAK.requests();
    let part = |index| Sample { part: Part { index, count: 3 }, threads: 5, ..PEAK }.requests();
    assert!(sorted((1..=3).flat_map(part).collect()) == whole);
    assert!(Sample { mix: Mix::WritesOnly, ..PEAK }.requests() == writes(&whole));
    assert!(Sample { seed: 2, ..PEAK }.requests()[..10] != whole[..10]);
}

#[test]
fn a_small_layout_is_the_start_of_a_large_one() {
    let csv = |volumes| Layout::new(Profile::Peak, volumes, None).csv(|_| false);
    assert_eq!(csv(3000).lines().count(), 3001);
    assert!(csv(12_000).starts_with(&csv(3000)));
}

#[test]
fn the_requests_of_the_busiest_groups_are_marked_in_every_heat_period() {
    let (writes, groups) = (writes(&PEAK.requests()), PEAK.layout().groups);
    let group_of = |volume| {
        groups.iter().position(|it| it.journals.contains(&volume) || it.data.contains(&volume))
    };
    for period in writes.chunk_by(|a, b| (a.time < HEAT_PERIOD) == (b.time < HEAT_PERIOD)) {
        let marked = period.iter().filter(|it| it.op.in_busiest_group);
        let volumes = BTreeSet::from_iter(marked.map(|it| it.op.place.volume));
        assert_eq!(BTreeSet::from_iter(volumes.into_iter().map(group_of)).len(), 6);
        assert!((0.3..0.5).contains(&share(period, |it| it.op.in_busiest_group)));
    }
}
