//! `add-node`: what an operator does to a real deployment, in the same order.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use twinsite_api::admin::{AddNode, Client, Liveness, Nodes};
use twinsite_protocol::types::ids::{Peer, Site};

use super::network::tell_link;
use super::processes::Launch;
use crate::lab::Lab;
use crate::plan::{ADDED_NODES_MAX, Role};
use crate::wait;

const REPORT_PATIENCE: Duration = Duration::from_secs(120);

pub(super) fn add_node(dir: &Path, site: Site) -> anyhow::Result<()> {
    let mut lab = Lab::open(dir)?;
    lab.require_up()?;
    let manifest = lab.manifest();
    let manager = Client::open(&manifest.apis.join(","), &manifest.token_file)?;
    manager.nodes().context("a node can be added only while the manager runs")?;
    let added = &mut lab.state.topology.added_nodes[site.index()];
    ensure!(*added < ADDED_NODES_MAX, "a lab takes {ADDED_NODES_MAX} more nodes in each site");
    *added += 1;

    let plan = lab.plan();
    let mut nodes = plan.members().iter().filter(|member| member.role == Role::Node);
    let node = nodes.rfind(|node| node.place == Some(site.into())).expect("one has been added");
    let Some(Peer::Node(id)) = node.peer else { unreachable!("a node is a peer") };
    lab.save()?;
    lab.write_configs()?;
    lab.write_cuts()?;
    tell_link(&lab)?;
    manager.add_node(&AddNode { name: node.name.parse()?, id, site, rack: None, host: None })?;
    let mut launch = Launch::begin(&mut lab, &[node])?;
    drop(lab);

    let is_up = |all: Nodes| all.nodes.iter().any(|it| it.id == id && it.presence == Liveness::Up);
    let settled = || launch.not_listening().is_err() || manager.nodes().is_ok_and(is_up);
    let reported = wait::until(REPORT_PATIENCE, settled);
    launch.not_listening()?;
    ensure!(reported, "{} has started, but the manager does not hear it", node.name);
    println!("Added {}.", node.name);
    Ok(())
}
