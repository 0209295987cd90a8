//! `twinsite wait`.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use serde_json::json;
use twinsite_api::admin::{Client, NodeView};

use crate::output::Format;
use crate::progress::{self, BAR};
use crate::resync;

const POLL: Duration = Duration::from_millis(250);

/// How long a witness must stay ready. It exceeds the time for which the manager trusts a dead
/// witness's last report.
const STABLE_FOR: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Subcommand)]
pub enum Condition {
    /// Wait until every copy of every group is current and in service. Takes a second at least.
    InSync(Args),
    /// Wait until a witness could arbitrate for every group. Takes two seconds at least.
    Witness(Args),
    /// Wait until repair, draining and rebalancing have nothing left to move, and all is in sync.
    Settled(Args),
}

#[derive(Debug, clap::Args)]
pub struct Args {
    /// How long to wait before failing.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(client: &Client, condition: Condition) -> anyhow::Result<()> {
    match condition {
        Condition::InSync(args) => in_sync(client, args),
        Condition::Witness(args) => witness(client, args),
        Condition::Settled(args) => settled(client, args),
    }
}

fn in_sync(client: &Client, Args { timeout, format }: Args) -> anyhow::Result<()> {
    resync::progress::during(client, format, || client.wait_in_sync(timeout))?;
    format.print(&json!({"in_sync": true}), |_| "All groups are in sync.".into())
}

fn witness(client: &Client, Args { timeout, format }: Args) -> anyhow::Result<()> {
    let began = Instant::now();
    let mut ready_since = None;
    loop {
        let asked = Instant::now();
        let status = client.status()?;
        if let Some(group) = status.groups.iter().find(|group| !group.witness_ready) {
            ensure!(
                began.elapsed() < timeout,
                "timed out with no witness ready for group {}; see that one runs, and that every \
                 node of the group reaches it",
                group.name
            );
            ready_since = None;
        } else if !status.roles.witnesses.iter().any(|witness| witness.reachable) {
            // A catalog that has been lost lists no groups.
            ensure!(began.elapsed() < timeout, "timed out with no witness reporting; start one");
            ready_since = None;
        } else if let Some(node) = &status.awaited_node {
            ensure!(
                began.elapsed() < timeout,
                "timed out with no report from {node}, which may hold a group that the catalog and \
                 the witness have forgotten; start it, or remove it if it is gone for good"
            );
            ready_since = None;
        } else if asked.duration_since(*ready_since.get_or_insert_with(Instant::now)) >= STABLE_FOR
        {
            let words = "A witness can arbitrate for every group.";
            return format.print(&json!({"witness_ready": true}), |_| words.into());
        }
        std::thread::sleep(POLL);
    }
}

fn settled(client: &Client, Args { timeout, format }: Args) -> anyhow::Result<()> {
    let began = Instant::now();
    let bar = progress::bar(format, BAR, 1);
    loop {
        let nodes = client.nodes()?;
        if nodes.is_settled() {
            break;
        }
        if began.elapsed() >= timeout {
            let node = nodes.nodes.iter().find(|node| !node.is_settled());
            let place = node.map_or(String::new(), |node| format!(" off {}", node.name));
            bail!("timed out with copies still to move{place}; see `twinsite node list`");
        }
        let left = nodes.nodes.iter().map(NodeView::copies_to_move).sum::<usize>() as u64;
        let total = bar.length().unwrap_or_default().max(left);
        bar.set_length(total);
        bar.set_position(total - left);
        let bound = if nodes.rebalancing { " for now; rebalancing may move more" } else { "" };
        bar.set_message(format!("Copies still to move: {left}{bound}."));
        std::thread::sleep(POLL);
    }
    drop(bar);
    let rest = timeout.saturating_sub(began.elapsed());
    resync::progress::during(client, format, || client.wait_in_sync(rest))?;
    format.print(&json!({"settled": true}), |_| "All copies are in place and in sync.".into())
}
