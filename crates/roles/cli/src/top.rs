//! `twinsite volume top`.

use twinsite_api::admin::{Client, TopVolumes};

use crate::output::{Format, some_of, table};
use crate::{limit, size};

pub(crate) fn run(client: &Client, limit: Option<usize>, format: Format) -> anyhow::Result<()> {
    let mut top = client.top_volumes()?;
    top.volumes.truncate(limit.unwrap_or(if format.is_json() { usize::MAX } else { 20 }));
    format.print(&top, list_top)
}

fn list_top(top: &TopVolumes) -> String {
    if top.volumes.is_empty() {
        return "No volume has had a request lately.".into();
    }
    let rows = top.volumes.iter().map(|volume| {
        [
            volume.name.to_string(),
            volume.group.to_string(),
            format!("{:.0}", volume.writes_per_s),
            format!("{:.0}", volume.reads_per_s),
            size::show(volume.written_bytes_per_s),
            size::show(volume.read_bytes_per_s),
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
            "USED",
            "OPEN AT",
            "LIMIT",
        ],
        rows,
    )
}
