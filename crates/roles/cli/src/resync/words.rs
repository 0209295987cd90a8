//! Describes resyncs in text.

use twinsite_api::Name;
use twinsite_api::admin::{LinkKnown, Resync, ResyncControl, ResyncPhase, WayBack};
pub(crate) use twinsite_api::words::shortage;
use twinsite_protocol::types::ids::Site;

use crate::output::{count, roughly};
use crate::size::{show, show_rate};

/// What one group's resync is doing, and what it needs from the operator, if anything.
pub(crate) fn describe(group: &Name, resync: &Resync, all_paused: bool) -> String {
    let bound = if resync.comparing { "at least " } else { "" };
    let (copied, left) = (show(resync.copied_bytes), show(resync.remaining_bytes));
    let state = match resync.state {
        ResyncPhase::Queued => "queued behind other groups".to_owned(),
        ResyncPhase::Paused if all_paused => "paused until `resync resume`".to_owned(),
        ResyncPhase::Paused => format!("paused until `resync resume --group {group}`"),
        ResyncPhase::Copying => format!("copying to site {}", resync.to_site),
        ResyncPhase::Comparing => format!("comparing with site {}", resync.to_site),
        ResyncPhase::NoRoom => {
            resync.short_of_space.iter().map(shortage).collect::<Vec<_>>().join("; ")
        }
    };
    let rate = describe_rate(resync.bytes_per_second, resync.seconds_left);
    format!("{state}: {copied} copied, {bound}{left} left{rate}")
}

pub(crate) fn control(control: ResyncControl) -> Option<String> {
    let cap = control.cap_bytes_per_second.map(|cap| format!("capped at {}", show_rate(cap)));
    let share = control.share_percent.map(|it| format!("given {it}% of the link"));
    let parts: Vec<_> =
        control.paused.then(|| "paused".to_owned()).into_iter().chain(cap).chain(share).collect();
    (!parts.is_empty()).then(|| format!("Resync is {}.", parts.join(" and ")))
}

/// What a site's return would take, at the present load.
pub(crate) fn way_back(way: &WayBack) -> Vec<String> {
    let (site, left, percent) = (way.to_site, show(way.remaining_bytes), way.share_percent);
    let time = match way.seconds {
        Some(seconds) => format!("would take about {} at this load", roughly(seconds)),
        None => "cannot be copied at this load without slowing hosts".to_owned(),
    };
    let rate = show_rate(way.link_bytes_per_second);
    let link = match way.link_known {
        LinkKnown::Set => format!("on a link of {rate}"),
        LinkKnown::Measured => format!("on a link of {rate}, as last measured"),
        LinkKnown::Assumed => format!("if the link carries {rate}: say with `resync link RATE`"),
    };
    let share = (way.writes_percent_with_share < 100).then(|| {
        let (time, writes) = (roughly(way.seconds_with_share), way.writes_percent_with_share);
        format!("with `resync share {percent}%`, about {time}, and writes slowed to {writes}%")
    });
    [format!("site {site} has missed {left}, which {time},"), link]
        .into_iter()
        .chain(share)
        .collect()
}

/// The sums over all resyncs towards one site.
pub(crate) struct ResyncTotals {
    pub to: Site,
    pub groups: u64,
    pub copied_bytes: u64,
    pub remaining_bytes: u64,
    bytes_per_second: Option<u64>,
    /// The rate at which the remaining bytes fall, in bytes per second. It is zero if some of them do not.
    gain_per_second: f64,
}

impl ResyncTotals {
    pub(crate) fn of<'a>(to: Site, all: impl Iterator<Item = &'a Resync>) -> Option<ResyncTotals> {
        let resyncs: Vec<_> = all.filter(|resync| resync.to_site == to).collect();
        let sum = |of: fn(&Resync) -> Option<u64>| {
            resyncs.iter().filter_map(|resync| of(resync)).reduce(u64::saturating_add)
        };
        let gain = |it: &&Resync| Some(it.remaining_bytes as f64 / it.seconds_left?.max(1) as f64);
        Some(ResyncTotals {
            to,
            groups: resyncs.len() as u64,
            copied_bytes: sum(|resync| Some(resync.copied_bytes))?,
            remaining_bytes: sum(|resync| Some(resync.remaining_bytes))?,
            bytes_per_second: sum(|resync| resync.bytes_per_second),
            gain_per_second: match resyncs.iter().any(|it| it.has_no_end_in_sight()) {
                true => 0.0,
                false => resyncs.iter().filter_map(gain).sum(),
            },
        })
    }
}

impl std::fmt::Display for ResyncTotals {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let seconds = (self.gain_per_second > 0.0)
            .then(|| (self.remaining_bytes as f64 / self.gain_per_second).round() as u64);
        let (groups, left) = (count(self.groups, "group"), show(self.remaining_bytes));
        write!(
            f,
            "{groups} to site {}: {left} left{}",
            self.to,
            describe_rate(self.bytes_per_second, seconds)
        )
    }
}

fn describe_rate(bytes_per_second: Option<u64>, seconds_left: Option<u64>) -> String {
    let rate = bytes_per_second.map(|rate| format!(", {}/s", show(rate)));
    let time = seconds_left.map(|seconds| format!(", about {} to go", roughly(seconds)));
    rate.into_iter().chain(time).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queued_groups_add_to_the_time_that_a_direction_needs() {
        let copying = Resync {
            state: ResyncPhase::Copying,
            to_site: Site::B,
            remaining_bytes: 1 << 30,
            copied_bytes: 1 << 20,
            comparing: false,
            bytes_per_second: Some(1 << 20),
            seconds_left: Some(2048),
            short_of_space: Vec::new(),
        };
        assert_eq!(
            describe(&"g".parse().unwrap(), &copying, false),
            "copying to site b: 1.0 MiB copied, 1.0 GiB left, 1.0 MiB/s, about 34m 8s to go"
        );
        let queued = Resync { bytes_per_second: None, seconds_left: None, ..copying.clone() };
        let stalled = [copying.clone(), Resync { seconds_left: None, ..copying.clone() }];
        assert_eq!(
            ResyncTotals::of(Site::B, stalled.iter()).unwrap().to_string(),
            "2 groups to site b: 2.0 GiB left, 2.0 MiB/s"
        );
        let both = [copying, queued];
        assert_eq!(
            ResyncTotals::of(Site::B, both.iter()).unwrap().to_string(),
            "2 groups to site b: 2.0 GiB left, 1.0 MiB/s, about 1h 8m to go"
        );
        assert!(ResyncTotals::of(Site::A, both.iter()).is_none());
    }
}
