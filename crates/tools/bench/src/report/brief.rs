//! The report in one line, for tables of many runs.

use std::collections::BTreeMap;

use super::{Report, Row};
use crate::load::Class;

impl Report {
    /// For each class: the rate of all sites together, and the p50, p99 and p99.9 of the worst
    /// site in milliseconds, with the floor's in brackets.
    pub(crate) fn brief(&self) -> String {
        let (mirror, floor) = (by_class(&self.mirror), by_class(&self.floor));
        let measured = if mirror.is_empty() { &floor } else { &mirror };
        let classes = measured.iter().map(|(class, (rate, latency))| {
            let floor = floor.get(class).filter(|_| !mirror.is_empty());
            let floor = floor.map(|(_, latency)| format!(" [{}]", slashed(latency)));
            format!(
                "{} {rate:.0}/s {}{}",
                class.name(),
                slashed(latency),
                floor.unwrap_or_default()
            )
        });
        let errors: u64 = self.mirror.iter().map(|row| row.errors).sum();
        let notes = [
            self.cost.as_ref().map(ToString::to_string),
            (errors > 0).then(|| format!("{errors} errors")),
        ];
        classes.chain(notes.into_iter().flatten()).collect::<Vec<_>>().join("; ")
    }
}

fn by_class(rows: &[Row]) -> BTreeMap<Class, (f64, [f64; 3])> {
    let mut classes = BTreeMap::<Class, (f64, [f64; 3])>::new();
    for row in rows {
        let (rate, worst) = classes.entry(row.class).or_default();
        let latency = row.latency_us.map_or([0.0; 3], |it| [it.p50, it.p99, it.p999]);
        *rate += row.per_second;
        *worst = std::array::from_fn(|at| worst[at].max(latency[at]));
    }
    classes
}

fn slashed(micros: &[f64; 3]) -> String {
    micros.map(|micros| format!("{:.2}", micros / 1000.0)).join("/")
}
