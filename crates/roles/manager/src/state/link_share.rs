//! What resync and hosts take of each direction of the link. From that follow the limit on hosts' writes that
//! gives resync its share, and the time that a cut would take to heal. See `journal/a-share-for-resync.md`.
//!
//! A write takes the link now if its group is in sync, or else later, for the blocks that it dirties. Both count
//! as the hosts' **load**, so the backlog falls by whatever that leaves.

use std::collections::HashMap;
use std::num::NonZeroU64;
use std::time::Duration;

use twinsite_api::admin::{LinkKnown, WayBack};
use twinsite_protocol::types::ids::{GroupId, Site};
use twinsite_protocol::types::status::ResyncState;

use super::traffic::decay;
use super::{Moment, State};

const PERIOD: Duration = Duration::from_secs(1);

/// The link's rate in bytes a second, until it has been set or measured.
const ASSUMED_RATE: u64 = 1_250_000_000;

/// What is left of a link's rate for data.
const USABLE: f64 = 0.95;

/// The share whose effect is shown while none is set.
const EXAMPLE_PERCENT: u8 = 50;

/// No volume is slowed to fewer bytes a second.
const LIMIT_MIN: f64 = 16384.0;

/// A volume that writes this much of the limit is taken to want more.
const AT_LIMIT: f64 = 0.8;

/// The most that the limit rises in one period. It ends once it is twice what all hosts write.
const EASING: f64 = 1.2;

/// What hosts have queued would flood the link, and time out. So they go on being held to what the link carries,
/// for up to this many times as long as they were slowed. That is enough for hosts that fill nine tenths of it.
const CATCH_UP_TIMES: u32 = 10;

/// They may write this much more, in case the link has been underrated. Below the second they have caught up.
const PROBING: f64 = 1.05;
const CAUGHT_UP: f64 = 0.93;

/// The sums over the resyncs from one site to the other, and over that site's hosts, in one period.
#[derive(Default)]
struct Sample {
    left: u64,
    copied: u64,
    dirtied: u64,
    is_cut: bool,
    fills_link: bool,
    /// The bytes a second that each volume's hosts write, and their sum over the groups that are in sync.
    writes: Vec<f64>,
    mirrored: f64,
}

/// One group's resyncs across the link.
#[derive(Clone, Copy, Default)]
struct Backlog {
    left: u64,
    copied: u64,
    is_comparing: bool,
    is_away: bool,
}

/// All rates are in bytes a second.
#[derive(Default)]
struct Direction {
    backlogs: HashMap<GroupId, Backlog>,
    left: u64,
    is_cut: bool,
    written: f64,
    mirrored: f64,
    dirtied: f64,
    /// For how many periods in a row resync has filled the link.
    full_for: u32,
    /// The data that the link carried when it was last full.
    carries: Option<f64>,
    /// For each volume.
    limit: Option<f64>,
    /// The rate that a volume is reported with, if it has been at the limit all along.
    at_limit: Option<f64>,
    /// For how long the limit may outlast the need for it.
    catch_up: Duration,
}

#[derive(Default)]
pub(crate) struct LinkShare {
    sampled: Moment,
    /// By the site that sends.
    directions: [Direction; 2],
}

/// The limit for each volume at which they write `allowed` together, if they need one.
fn even_limit(mut writes: Vec<f64>, limit: Option<f64>, mut allowed: f64) -> Option<f64> {
    let wants_more = |rate: f64| limit.is_some_and(|limit| rate >= AT_LIMIT * limit);
    writes.sort_by(f64::total_cmp);
    for (rate, others) in writes.iter().zip((1..=writes.len()).rev()) {
        let part = allowed / others as f64;
        if *rate > part || wants_more(*rate) {
            return Some(part.max(LIMIT_MIN));
        }
        allowed -= rate;
    }
    None
}

impl Direction {
    fn follow(&mut self, sample: Sample, span: Duration, share: Option<f64>) {
        let smooth = |old: f64, new: f64| new + (old - new) * decay(span);
        let rate = |bytes: u64| bytes as f64 / span.as_secs_f64();
        (self.left, self.is_cut) = (sample.left, sample.is_cut);
        (self.written, self.mirrored) = (sample.writes.iter().sum(), sample.mirrored);
        self.dirtied = smooth(self.dirtied, rate(sample.dirtied));
        self.full_for = if sample.fills_link { self.full_for.saturating_add(1) } else { 0 };
        // Resync may have begun late in the first period.
        if self.full_for > 1 {
            let carried = rate(sample.copied) + self.mirrored;
            let known = self.carries.filter(|_| self.full_for > 2 || self.limit.is_some());
            self.carries = Some(known.map_or(carried, |old| smooth(old, carried)));
        }
        let load = self.mirrored + self.dirtied;
        self.at_limit = self.limit.map(|it| it.min(smooth(self.at_limit.unwrap_or(it), it)));
        if self.limit.is_some() && self.left == 0 {
            self.carries = self.carries.map(|it| it.max(self.mirrored));
        }
        let Some((share, carries)) = share.zip(self.carries) else {
            (self.limit, self.catch_up) = Default::default();
            return;
        };
        let allowed = if self.full_for > 1 && self.left > 0 && load > 0.0 {
            Some(self.written * (1.0 - share) * carries / load)
        } else {
            // The resync has ended, or something else holds it back, and slower hosts would not help it.
            self.catch_up = self.catch_up.saturating_sub(span);
            (!self.catch_up.is_zero()).then_some(PROBING * carries)
        };
        let needed = allowed.and_then(|it| even_limit(sample.writes, self.at_limit, it));
        let eased = self.limit.map(|limit| limit * EASING);
        self.limit = match needed {
            Some(needed) => Some(eased.map_or(needed, |eased| eased.min(needed))),
            None if !self.catch_up.is_zero() && self.written >= CAUGHT_UP * carries => self.limit,
            None => eased.filter(|it| *it < 2.0 * self.written),
        };
        if self.limit.is_none() {
            self.catch_up = Duration::ZERO;
        } else if needed.is_some() && self.full_for > 1 {
            self.catch_up += span * CATCH_UP_TIMES;
        }
    }

    /// `rate` is the link's.
    fn way_back(&self, to_site: Site, (rate, known): (u64, LinkKnown), percent: u8) -> WayBack {
        // The load grows from the first of these to the second, as groups are admitted.
        let load = (self.mirrored + self.dirtied + self.written) / 2.0;
        let (usable, share) = (rate as f64 * USABLE, f64::from(percent) / 100.0);
        let seconds = |gain: f64| (self.left as f64 / gain).ceil() as u64;
        let spare = usable - load;
        WayBack {
            to_site,
            remaining_bytes: self.left,
            link_bytes_per_second: rate,
            link_known: known,
            seconds: (spare > 0.0).then(|| seconds(spare)),
            share_percent: percent,
            seconds_with_share: seconds(spare.max(share * usable)),
            writes_percent_with_share: (100.0 * (1.0 - share) * usable / load).min(100.0) as u8,
        }
    }
}

impl State {
    /// Takes a sample, if one is due. It must be called regularly.
    pub(crate) fn review_link(&mut self) {
        let span = self.now - self.link_share.sampled;
        if span < PERIOD {
            return;
        }
        let mut samples = <[Sample; 2]>::default();
        let mut backlogs = <[HashMap<GroupId, Backlog>; 2]>::default();
        for group in self.wanted.groups() {
            let copies = self.reports.copies(group).filter(|it| it.is_fresh(self.now));
            for copy in copies.map(|it| it.status) {
                let site = copy.placement.site;
                let is_far = |node| self.fleet.get(node).is_some_and(|it| it.site != site);
                for resync in copy.resyncs.iter().filter(|it| is_far(it.joiner)) {
                    let sum = backlogs[site.index()].entry(group.id).or_default();
                    let data = resync.remaining_bytes.saturating_sub(resync.zero_bytes);
                    sum.left = sum.left.saturating_add(data);
                    sum.copied = sum.copied.saturating_add(resync.copied_bytes);
                    sum.is_comparing |= resync.state == ResyncState::Comparing;
                    sum.is_away |= resync.state == ResyncState::Away;
                    samples[site.index()].fills_link |= resync.fills_link;
                }
            }
        }
        for (group, rates) in self.traffic.by_site(self.now) {
            for ((sample, behind), rates) in samples.iter_mut().zip(&backlogs).zip(rates) {
                sample.writes.extend(Some(rates.written_bytes).filter(|it| *it > 0.0));
                sample.mirrored +=
                    if behind.contains_key(&group) { 0.0 } else { rates.written_bytes };
            }
        }
        let share = self.resync_control.share_percent.map(|it| f64::from(it) / 100.0);
        self.link_share.sampled = self.now;
        let all = self.link_share.directions.iter_mut().zip(samples).zip(backlogs);
        for ((direction, mut sample), backlogs) in all {
            for (group, old) in &direction.backlogs {
                let ended =
                    Backlog { left: 0, copied: old.copied.saturating_add(old.left), ..*old };
                let Some(new) = backlogs.get(group).or(Some(&ended).filter(|_| !old.is_away))
                else {
                    continue;
                };
                let copied = new.copied.saturating_sub(old.copied);
                sample.copied = sample.copied.saturating_add(copied);
                if !old.is_comparing && !new.is_comparing {
                    let dirtied = new.left.saturating_add(copied).saturating_sub(old.left);
                    sample.dirtied = sample.dirtied.saturating_add(dirtied);
                }
            }
            sample.left = backlogs.values().map(|it| it.left).fold(0, u64::saturating_add);
            sample.is_cut = backlogs.values().any(|it| it.is_away);
            direction.backlogs = backlogs;
            direction.follow(sample, span, share);
        }
    }

    /// The bytes a second that each site's hosts may write to one volume.
    pub(crate) fn write_limits(&self) -> [Option<NonZeroU64>; 2] {
        let limit = |it: &Direction| NonZeroU64::new(it.limit? as u64);
        let is_shared = self.resync_control.share_percent.is_some();
        self.link_share.directions.each_ref().map(|it| limit(it).filter(|_| is_shared))
    }

    /// For each site that is away and has missed something.
    pub(crate) fn ways_back(&self) -> Vec<WayBack> {
        let control = self.resync_control;
        let directions = &self.link_share.directions;
        let way_back = |from: Site| {
            let own = &directions[from.index()];
            let carries = own.carries.or(directions[from.other().index()].carries);
            let rate = match (control.link_bytes_per_second, carries) {
                (Some(rate), _) => (rate, LinkKnown::Set),
                (None, Some(carries)) => ((carries / USABLE).max(1.0) as u64, LinkKnown::Measured),
                (None, None) => (ASSUMED_RATE, LinkKnown::Assumed),
            };
            let percent = control.share_percent.unwrap_or(EXAMPLE_PERCENT);
            (own.is_cut && own.left > 0).then(|| own.way_back(from.other(), rate, percent))
        };
        Site::BOTH.into_iter().filter_map(way_back).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: f64 = 1e6;

    /// Hosts that want to write these megabytes a second, each to a volume that is in sync, beside a resync
    /// that gets the rest of 100, up to `most`. Returns what they and it get after a minute.
    fn settle(wanted: &[f64], most: f64, share: Option<f64>) -> (Vec<u64>, u64) {
        let mut direction = Direction::default();
        let (mut seen, mut result) = (Vec::from_iter(wanted.iter().map(|it| it * MB)), None);
        for _ in 0..60 {
            let limit = direction.limit.unwrap_or(f64::MAX);
            let writes = Vec::from_iter(wanted.iter().map(|it| limit.min(it * MB)));
            let spare = 100.0 * MB - writes.iter().sum::<f64>();
            seen.iter_mut()
                .zip(&writes)
                .for_each(|(it, now)| *it = now + (*it - now) * decay(PERIOD));
            let sample = Sample {
                left: 1 << 40,
                copied: spare.min(most * MB) as u64,
                fills_link: spare < most * MB,
                mirrored: seen.iter().sum(),
                writes: seen.clone(),
                ..Sample::default()
            };
            let round = |rate: f64| (rate / MB).round() as u64;
            result = Some((writes.into_iter().map(round).collect(), round(sample.copied as f64)));
            direction.follow(sample, PERIOD, share);
        }
        result.unwrap()
    }

    #[test]
    fn the_busiest_hosts_are_slowed_alike_and_only_as_far_as_the_share_needs() {
        let wanted = [2.0, 8.0, 30.0, 42.0];
        assert_eq!(settle(&wanted, 100.0, Some(0.5)), (vec![2, 8, 20, 20], 50));
        assert_eq!(settle(&wanted, 100.0, Some(0.1)), (vec![2, 8, 30, 42], 18));
        assert_eq!(settle(&wanted, 100.0, None), (vec![2, 8, 30, 42], 18));
        assert_eq!(
            settle(&wanted, 5.0, Some(0.5)),
            (vec![2, 8, 30, 42], 5),
            "the link is not full"
        );
    }

    /// Hosts go on asking for these megabytes a second, during a resync of a minute and afterwards. The link
    /// carries 100, of which the resync finds only 85. Returns when they are free again, and what they then have queued.
    fn catch_up(wanted: &[f64]) -> (u64, u64) {
        let mut direction = Direction::default();
        let mut seen = Vec::from_iter(wanted.iter().map(|it| it.min(80.0) * MB));
        let mut queued = vec![0.0; wanted.len()];
        for second in 0.. {
            let limit = direction.limit.unwrap_or(f64::MAX);
            queued.iter_mut().zip(wanted).for_each(|(queued, wanted)| *queued += wanted * MB);
            let offered: f64 = queued.iter().map(|it| limit.min(*it)).sum();
            let fits = (if second < 60 { 84.0 } else { 100.0 } * MB / offered).min(1.0);
            for (queued, seen) in queued.iter_mut().zip(&mut seen) {
                let rate = limit.min(*queued) * fits;
                (*queued, *seen) = (*queued - rate, rate + (*seen - rate) * decay(PERIOD));
            }
            if second > 60 && direction.limit.is_none() {
                return (second, (queued.iter().sum::<f64>() / MB) as u64);
            }
            let (mirrored, is_resyncing) = (seen.iter().sum(), second < 60);
            let sample = Sample {
                left: u64::from(is_resyncing),
                copied: (85.0 * MB - mirrored) as u64,
                fills_link: is_resyncing,
                mirrored,
                writes: seen.clone(),
                ..Sample::default()
            };
            direction.follow(sample, PERIOD, Some(0.5));
        }
        unreachable!()
    }

    #[test]
    fn hosts_stay_under_a_limit_until_they_have_worked_off_their_queues_and_are_then_free() {
        for wanted in [&[82.0][..], &[2.0, 8.0, 30.0, 42.0], &[8.2; 10]] {
            let (free_after, queued) = catch_up(wanted);
            assert!(queued == 0 && free_after < 300, "{wanted:?}: {queued} MB, {free_after} s");
        }
        let (free_after, _) = catch_up(&[1000.0]);
        assert!(free_after < 700, "a host that never catches up is held for {free_after} s");
    }

    #[test]
    fn the_way_back_allows_for_the_load() {
        let back = |written: f64| {
            let direction =
                Direction { left: 9500, written, dirtied: written, ..Default::default() };
            let it = direction.way_back(Site::B, (1000, LinkKnown::Set), 50);
            (it.seconds, it.seconds_with_share, it.writes_percent_with_share)
        };
        assert_eq!(back(0.0), (Some(10), 10, 100));
        assert_eq!(back(855.0), (Some(100), 20, 55));
        assert_eq!(back(1900.0), (None, 20, 25));
    }
}
