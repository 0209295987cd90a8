//! The time of writes by stage, from the gateways' metrics for Prometheus.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

const METRIC: &str = "twinsite_write_stage_seconds";
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);

/// The histogram of each stage by its name, for all gateways together.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Stages(pub(crate) BTreeMap<String, StageHistogram>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StageHistogram {
    /// For each bucket's end in microseconds, how many writes took at most that long.
    buckets: BTreeMap<u64, u64>,
    sum_seconds: f64,
}

impl Stages {
    /// Returns `None`, and warns, if a gateway does not answer.
    pub(crate) fn scrape(addresses: &[String]) -> Option<Stages> {
        let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(SCRAPE_TIMEOUT));
        let (agent, mut stages) = (config.build().new_agent(), Stages::default());
        for address in addresses {
            let response = agent.get(format!("http://{address}/metrics")).call();
            let page = response.and_then(|mut it| it.body_mut().read_to_string());
            let warn = |error: &_| tracing::warn!("no times by stage from {address}: {error}");
            page.inspect_err(warn).ok()?.lines().for_each(|line| _ = stages.add_line(line));
        }
        Some(stages)
    }

    /// Returns `None` for a line that is about anything else.
    fn add_line(&mut self, line: &str) -> Option<()> {
        let (series, value) = line.strip_prefix(METRIC)?.rsplit_once(' ')?;
        let (suffix, labels) = series.strip_suffix('}')?.split_once('{')?;
        let label = |name| {
            let mut pairs = labels.split(',').filter_map(|pair| pair.split_once('='));
            Some(pairs.find(|(it, _)| *it == name)?.1.trim_matches('"'))
        };
        let stage = self.0.entry(label("stage")?.to_owned()).or_default();
        match suffix {
            "_sum" => stage.sum_seconds += value.parse::<f64>().ok()?,
            "_bucket" => {
                let end = (label("le")?.parse::<f64>().ok()? * 1e6).round() as u64;
                *stage.buckets.entry(end).or_default() += value.parse::<u64>().ok()?;
            }
            _ => {}
        }
        Some(())
    }

    /// Returns `None` if a count has fallen, because a gateway has restarted.
    pub(crate) fn since(mut self, earlier: &Stages) -> Option<Stages> {
        for (name, earlier) in &earlier.0 {
            let stage = self.0.get_mut(name)?;
            stage.sum_seconds -= earlier.sum_seconds;
            for (end, earlier) in &earlier.buckets {
                let count = stage.buckets.get_mut(end)?;
                *count = count.checked_sub(*earlier)?;
            }
        }
        Some(self)
    }

    pub(crate) fn add(&mut self, other: Stages) {
        for (name, other) in other.0 {
            let stage = self.0.entry(name).or_default();
            stage.sum_seconds += other.sum_seconds;
            for (end, count) in other.buckets {
                *stage.buckets.entry(end).or_default() += count;
            }
        }
    }
}

impl StageHistogram {
    pub(crate) fn count(&self) -> u64 {
        self.buckets.values().last().copied().unwrap_or_default()
    }

    pub(crate) fn mean_us(&self) -> f64 {
        self.sum_seconds * 1e6 / self.count() as f64
    }

    /// Interpolates within a bucket, as Prometheus does. The last bucket counts as its start.
    pub(crate) fn quantile_us(&self, share: f64) -> f64 {
        let (rank, mut start, mut below) = (share * self.count() as f64, 0.0, 0.0);
        for (&end, &count) in self.buckets.iter().filter(|(end, _)| **end < u64::MAX) {
            let (end, count) = (end as f64, count as f64);
            if count >= rank {
                return start + (end - start) * (rank - below) / (count - below);
            }
            (start, below) = (end, count);
        }
        start
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn page(sum: f64, counts: [u64; 3]) -> Stages {
        let mut stages = Stages::default();
        stages.add_line(&format!(r#"{METRIC}_sum{{site="a",stage="peer"}} {sum}"#));
        for (end, count) in ["0.001", "0.002", "+Inf"].into_iter().zip(counts) {
            stages.add_line(&format!(r#"{METRIC}_bucket{{le="{end}",stage="peer"}} {count}"#));
        }
        stages
    }

    #[test]
    fn only_the_writes_between_two_scrapes_count() {
        let (earlier, later) = (page(1.0, [500, 500, 500]), page(1.25, [500, 580, 600]));
        assert!(earlier.clone().since(&later).is_none());
        let peer = &later.since(&earlier).unwrap().0["peer"];
        assert_eq!((peer.count(), peer.mean_us()), (100, 2500.0));
        assert_eq!([0.5, 0.99].map(|share| peer.quantile_us(share)), [1625.0, 2000.0]);
    }
}
