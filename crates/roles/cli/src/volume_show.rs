//! `twinsite volume show`.

use serde::Serialize;
use twinsite_api::Name;
use twinsite_api::admin::{
    Client, GroupState, GroupView, NamespaceView, SnapshotView, VolumeTraffic, VolumeView,
};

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
    /// Those from before the volume was created do not have it.
    group_snapshots: Vec<SnapshotView>,
}

pub(crate) fn run(client: &Client, name: &Name, format: Format) -> anyhow::Result<()> {
    let volume = client.volume(name)?;
    let group = client.group(&volume.group)?;
    let traffic = client.top_volumes(Some(&group.name))?.into_iter().find(|it| it.name == *name);
    let group_snapshots = client.snapshots(Some(&group.name))?;
    let report = Report { volume, group_snapshots, group_state: group.state, traffic };
    format.print(&report, |report| describe(report, &group))
}

fn describe(Report { volume, traffic, group_snapshots, .. }: &Report, group: &GroupView) -> String {
    let (mut text, serving) = (TextBlock::new(TermSize::of_stdout()), sites(&group.serving_sites));
    let pending = if volume.given_up {
        ", given up by a promotion"
    } else if volume.pending {
        ", with a change pending"
    } else {
        ""
    };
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
    if let Some(NamespaceView { nqn, nsid, nguid }) = &volume.nvme {
        text.field(
            "nvme",
            [format!("namespace {nsid} of {nqn}"), format!("/dev/disk/by-id/nvme-eui.{nguid}")],
        );
    }
    let rates = traffic.as_ref().map_or("none lately".to_owned(), rates);
    text.field("traffic", [rates].into_iter().chain(traffic.iter().flat_map(latencies)));
    text.field("limit", [limit::show_both(volume.limit, group.limit)]);
    let open_at = volume.open_at.join(", ");
    text.field("open at", [if open_at.is_empty() { "no gateway".to_owned() } else { open_at }]);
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

fn latencies(traffic: &VolumeTraffic) -> impl Iterator<Item = String> {
    [("writes", traffic.write_latency), ("reads", traffic.read_latency)].into_iter().filter_map(
        |(kind, it)| {
            let (p50, p99) = (milliseconds(it?.p50_seconds), milliseconds(it?.p99_seconds));
            Some(format!("{kind} take {p50} at p50 and {p99} at p99"))
        },
    )
}
