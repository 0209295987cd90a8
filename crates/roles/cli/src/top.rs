//! `twinsite volume top`.

use serde_json::json;
use twinsite_api::admin::{Client, Latency, VolumeTraffic};

use crate::output::{Format, milliseconds, some_of, table};
use crate::{limit, size};

pub(crate) fn run(client: &Client, limit: Option<usize>, format: Format) -> anyhow::Result<()> {
    let mut top = client.top_volumes(None)?;
    top.truncate(limit.unwrap_or(if format.is_json() { usize::MAX } else { 20 }));
    format.print(&json!({"volumes": top}), |_| list_top(&top))
}

fn list_top(top: &[VolumeTraffic]) -> String {
    if top.is_empty() {
        return "No volume has had a request lately.".into();
    }
    let p99 = |it: Option<Latency>| it.map_or("-".to_owned(), |it| milliseconds(it.p99_seconds));
    let rows = top.iter().map(|volume| {
        [
            volume.name.to_string(),
            volume.group.to_string(),
            format!("{:.0}", volume.writes_per_s),
            format!("{:.0}", volume.reads_per_s),
            size::show(volume.written_bytes_per_s),
            size::show(volume.read_bytes_per_s),
            p99(volume.write_latency),
            p99(volume.read_latency),
            volume.used_bytes.map_or("-".to_owned(), size::show),
            some_of(volume.open_at.iter().map(String::as_str)),
            limit::show_both(volume.limit, volume.group_limit),
        ]
    });
    table(
        [
            "VOLUME",
            "GROUP",
            "WRITES/S",
            "READS/S",
            "WRITTEN/S",
            "READ/S",
            "WRITE P99",
            "READ P99",
            "USED",
            "OPEN AT",
            "LIMIT",
        ],
        rows,
    )
}
