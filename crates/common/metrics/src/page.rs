//! The answer to one scrape.

use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use crate::Histogram;

/// The metrics of one scrape. Every name gets the prefix `twinsite_`.
#[derive(Debug, Default)]
pub struct Page(Vec<Family>);

/// The series of one name.
#[derive(Debug)]
pub struct Family {
    name: &'static str,
    help: &'static str,
    kind: MetricType,
    series: Vec<(Vec<(&'static str, String)>, Value)>,
}

#[derive(Debug)]
enum Value {
    Number(f64),
    /// A histogram, with the buckets that are exported.
    Durations(Histogram, Vec<(f64, u64)>),
}

type Labels<'a> = &'a [(&'static str, &'a str)];

impl Page {
    pub fn gauge(&mut self, name: &'static str, help: &'static str) -> &mut Family {
        self.family(name, help, MetricType::Gauge)
    }

    /// Its name gets the suffix `_total`.
    pub fn counter(&mut self, name: &'static str, help: &'static str) -> &mut Family {
        self.family(name, help, MetricType::Counter)
    }

    pub fn histogram(
        &mut self,
        name: &'static str,
        help: &'static str,
        labels: Labels,
        durations: &Histogram,
    ) {
        let family = self.family(name, help, MetricType::Histogram);
        family.push(labels, Value::Durations(durations.clone(), durations.coarse_buckets()));
    }

    /// Exports four buckets for each doubling, where [`Page::histogram`] exports two.
    pub fn fine_histogram(
        &mut self,
        name: &'static str,
        help: &'static str,
        labels: Labels,
        durations: &Histogram,
    ) {
        let family = self.family(name, help, MetricType::Histogram);
        family.push(labels, Value::Durations(durations.clone(), durations.buckets()));
    }

    /// In the text format of OpenMetrics.
    pub(crate) fn render(self) -> String {
        let (mut registry, mut rendered) = (Registry::with_prefix("twinsite"), String::new());
        registry.register_collector(Box::new(self));
        text::encode(&mut rendered, &registry).expect("a string takes anything");
        rendered
    }

    fn family(&mut self, name: &'static str, help: &'static str, kind: MetricType) -> &mut Family {
        let index = self.0.iter().position(|family| family.name == name).unwrap_or_else(|| {
            self.0.push(Family { name, help, kind, series: Vec::new() });
            self.0.len() - 1
        });
        &mut self.0[index]
    }
}

impl Family {
    pub fn set(&mut self, labels: Labels, value: f64) {
        self.push(labels, Value::Number(value));
    }

    fn push(&mut self, labels: Labels, value: Value) {
        self.series
            .push((labels.iter().map(|(name, it)| (*name, it.to_string())).collect(), value));
    }

    fn encode_value(&self, value: &Value, mut encoder: MetricEncoder) -> fmt::Result {
        match (value, self.kind) {
            (Value::Number(count), MetricType::Counter) => {
                encoder.encode_counter::<NoLabelSet, _, f64>(count, None)
            }
            (Value::Number(level), _) => encoder.encode_gauge(level),
            (Value::Durations(it, buckets), _) => encoder.encode_histogram::<NoLabelSet>(
                it.sum().as_secs_f64(),
                it.count(),
                buckets,
                None,
            ),
        }
    }
}

impl Collector for Page {
    fn encode(&self, mut page: DescriptorEncoder) -> fmt::Result {
        for family in &self.0 {
            let mut series = page.encode_descriptor(family.name, family.help, None, family.kind)?;
            if let [(labels, value)] = &family.series[..]
                && labels.is_empty()
            {
                family.encode_value(value, series)?;
                continue;
            }
            for (labels, value) in &family.series {
                family.encode_value(value, series.encode_family(labels)?)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn series_of_one_name_stay_together_and_labels_are_escaped() {
        let mut page = Page::default();
        page.gauge("up", "Whether.").set(&[("name", "a\"\\\n")], 1.0);
        page.counter("writes", "How many.").set(&[], 7.0);
        page.gauge("up", "Whether.").set(&[("name", "b")], 0.0);
        let expected = r#"# HELP twinsite_up Whether.
# TYPE twinsite_up gauge
twinsite_up{name="a\"\\\n"} 1.0
twinsite_up{name="b"} 0.0
# HELP twinsite_writes How many.
# TYPE twinsite_writes counter
twinsite_writes_total 7.0
# EOF
"#;
        assert_eq!(page.render(), expected);
    }
}
