//! `twinsite volume show`.

use serde::Serialize;
use twinsite_api::Name;
use twinsite_api::admin::{Client, GroupState, GroupView, SnapshotView, VolumeTraffic, VolumeView};

use crate::output::{Format, count, milliseconds, sites};
use crate::text_block::{TermSize, TextBlock};
use crate::{limit, size, volume};

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    volume: VolumeView,
    group_state: GroupState,
    /// Null if it has had no request lately.
    traffic: Option<VolumeTraffic>,
    gateways: Vec<GatewayLatency>,
    /// Those from before the volume was created do not have it.
    group_snapshots: Vec<SnapshotView>,
}

/// A gateway at which the volume is open. It times the writes of all its volumes together.
#[derive(Serialize)]
struct GatewayLatency {
    name: String,
    write_p50_seconds: Option<f64>,
    write_p99_seconds: Option<f64>,
}

pub(crate) fn run(client: &Client, name: &Name, format: Format) -> anyhow::Result<()> {
    let volume = client.volume(name)?;
    let (group, metrics) = (client.group(&volume.group)?, client.metrics()?);
    let traffic = client.top_volumes()?.volumes.into_iter().find(|it| it.name == *name);
    let gateways = Vec::from_iter(volume.open_at.iter().map(|name| {
        let metrics = metrics.iter().find(|it| it.name == *name);
        GatewayLatency {
            name: name.clone(),
            write_p50_seconds: metrics.and_then(|it| it.write_p50_seconds),
            write_p99_seconds: metrics.and_then(|it| it.write_p99_seconds),
        }
    }));
    let group_snapshots = client.snapshots(Some(&group.name))?;
    let report = Report { volume, group_snapshots, group_state: group.state, traffic, gateways };
    format.print(&report, |report| describe(report, &group))
}

fn describe(
    Report { volume, traffic, gateways, group_snapshots, .. }: &Report,
    group: &GroupView,
) -> String {
    let (mut text, serving) = (TextBlock::new(TermSize::of_stdout()), sites(&group.serving_sites));
    let pending = if volume.pending { ", with a change pending" } else { "" };
    text.field("volume", [format!("{}{pending}", volume.name)]);
    let state = format!("{}, {}; serving: {serving}", group.name, group.state);
    let newest = group_snapshots.last().map(|it| {
        format!(
            "it has {}, the newest being {}",
            count(group_snapshots.len() as u64, "snapshot"),
            it.name
        )
    });
    text.field("group", [state].into_iter().chain(newest));
    let used = volume.used_bytes.map_or("an unknown part".to_owned(), size::show);
    text.field("size", [format!("{}, of which {used} is used", size::show(volume.size_bytes))]);
    if let Some(origin) = &volume.clone_of {
        text.field("clone of", [origin.clone()]);
    }
    let copies = group.copies.iter().filter(|copy| copy.shard == volume.shard);
    text.field("nodes", [Vec::from_iter(copies.map(|copy| &*copy.node)).join(", ")]);
    text.field("access", [volume::access(volume)]);
    let hosts = Vec::from_iter(volume.hosts.iter().map(Name::as_str)).join(", ");
    text.field("hosts", [if hosts.is_empty() { "attached to none".to_owned() } else { hosts }]);
    text.field("traffic", [traffic.as_ref().map_or("none lately".to_owned(), rates)]);
    text.field("limit", [limit::show_both(volume.limit, group.limit)]);
    let nowhere = gateways.is_empty().then(|| "no gateway".to_owned());
    text.field("open at", gateways.iter().map(latency).chain(nowhere));
    text.lines().join("\n")
}

fn rates(traffic: &VolumeTraffic) -> String {
    format!(
        "{:.0} writes/s ({}/s), {:.0} reads/s ({}/s)",
        traffic.writes_per_s,
        size::show(traffic.written_bytes_per_s),
        traffic.reads_per_s,
        size::show(traffic.read_bytes_per_s)
    )
}

fn latency(gateway: &GatewayLatency) -> String {
    let times = gateway.write_p50_seconds.zip(gateway.write_p99_seconds);
    times.map_or(gateway.name.clone(), |(p50, p99)| {
        let (name, p50, p99) = (&gateway.name, milliseconds(p50), milliseconds(p99));
        format!("{name}, whose writes to all volumes take {p50} at p50 and {p99} at p99")
    })
}
