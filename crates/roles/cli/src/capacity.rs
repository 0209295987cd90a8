//! `twinsite capacity`.

use twinsite_api::admin::{Capacity, Client, GroupSpace, NodeSpace, SiteSpace, Space};

use crate::output::{Format, table};
use crate::size;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// List at most this many groups. The default is 10, or all with --json.
    #[arg(long, short = 'n')]
    limit: Option<usize>,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(client: &Client, Args { limit, format }: Args) -> anyhow::Result<()> {
    let mut capacity = client.capacity()?;
    let all = capacity.groups.len();
    capacity.groups.truncate(limit.unwrap_or(if format.is_json() { all } else { 10 }));
    format.print(&capacity, |capacity| match all - capacity.groups.len() {
        0 => describe(capacity),
        more => format!("{}\n... and {more} more; `--limit {all}` shows all.", describe(capacity)),
    })
}

fn describe(Capacity { sites, nodes, groups }: &Capacity) -> String {
    let header =
        |first| [first, "DISK", "USED", "FREE", "RESYNC NEEDS", "PROVISIONED", "OVERCOMMIT"];
    let node = |node: &NodeSpace| match node {
        NodeSpace { reporting: false, .. } => row(format!("{} (silent)", node.name), node.space),
        NodeSpace { filling: true, .. } => row(format!("{} (filling)", node.name), node.space),
        _ => row(node.name.clone(), node.space),
    };
    let of_groups = ["GROUP", "VOLUMES", "USED", "RESYNC NEEDS", "PROVISIONED", "COPIES A SITE"];
    [
        table(header("SITE"), sites.iter().map(|it| row(it.site.to_string(), it.space)))
            + &sites.iter().filter_map(forecast).collect::<String>(),
        table(header("NODE"), nodes.iter().map(node)),
        table(of_groups, groups.iter().map(group_row)),
    ]
    .join("\n\n")
}

fn forecast(site: &SiteSpace) -> Option<String> {
    let when = match site.full_in_seconds? / 86_400 {
        0 => "within a day".to_owned(),
        1 => "in 1 day".to_owned(),
        days => format!("in {days} days"),
    };
    Some(format!("\nAt its present rate of growth, site {} will be full {when}.", site.site))
}

fn row(name: String, space: Space) -> [String; 7] {
    let overcommit = match space.usable_bytes() {
        0 => "-".to_owned(),
        usable if space.provisioned_bytes <= usable => "none".to_owned(),
        usable => format!("{:.1}x", space.provisioned_bytes as f64 / usable as f64),
    };
    [
        name,
        size::show(space.capacity_bytes),
        size::show(space.used_bytes),
        size::show(space.free_bytes),
        size::show(space.resync_bytes),
        size::show(space.provisioned_bytes),
        overcommit,
    ]
}

fn group_row(group: &GroupSpace) -> [String; 6] {
    [
        group.name.to_string(),
        group.volumes.to_string(),
        size::show(group.used_bytes),
        size::show(group.resync_bytes),
        size::show(group.provisioned_bytes),
        group.copies_per_site.to_string(),
    ]
}
