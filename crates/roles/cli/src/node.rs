//! `twinsite node` and `twinsite rebalance`.

use twinsite_api::Name;
use twinsite_api::admin::{AddNode, AdminState, Client, Liveness, NodeView, Nodes};
use twinsite_protocol::types::ids::{NodeId, Site};

use crate::confirm::Confirmation;
use crate::output::{Format, table};
use crate::{Target, size};

const UNTIL_DONE: &str = "`twinsite wait settled` waits until the copies have moved.";

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// List the nodes, with what they hold.
    List {
        #[command(flatten)]
        format: Format,
    },
    /// Let a new node take copies. List it in the settings of every node and gateway first.
    Add {
        name: Name,
        /// The id in the node's settings.
        #[arg(long)]
        id: u32,
        #[arg(long, value_name = "a|b")]
        site: Site,
        /// The node's rack. A site's two copies are kept in different racks if possible.
        #[arg(long)]
        rack: Option<String>,
        /// The node's machine. Give the same name to all the nodes of one machine.
        #[arg(long)]
        host: Option<String>,
        #[command(flatten)]
        format: Format,
    },
    /// Move all copies off a node, online, and give it no more.
    Drain(Named),
    /// Let a drained node take copies again, and cancel its unfinished moves.
    Undrain(Named),
    /// Check that a stopped node's disk may be emptied: every group that it holds serves without it.
    Check(Named),
    /// Remove a node that is empty or lost. Every process then refuses its credential.
    Remove {
        #[command(flatten)]
        node: Named,
        /// Remove a lost node even if it may have the only current copy of a group, or diverged data.
        // It is off because that data then cannot come back. Use it once the disk is known to be
        // lost. No gain was measured. See `journal/bugs/L17-only-current-copy-removed.md`.
        #[arg(long)]
        accept_data_loss: bool,
        /// A thief has its credential: remove it even if it is serving the only current copy of a group.
        // It is off because it stops such a group. Use it only for a stolen credential. No gain was
        // measured. See `journal/bugs/new-invented-group-blocks-commands.md`.
        #[arg(long, requires = "accept_data_loss")]
        stolen: bool,
        #[command(flatten)]
        confirmation: Confirmation,
    },
}

#[derive(Debug, clap::Args)]
pub struct Named {
    name: Name,
    #[command(flatten)]
    format: Format,
}

pub fn run(target: &Target, command: Command) -> anyhow::Result<()> {
    let client = target.client()?;
    match command {
        Command::List { format } => format.print(&client.nodes()?, list),
        Command::Add { name, id, site, rack, host, format } => {
            let request = AddNode { name, id: NodeId(id.into()), site, rack, host };
            format.print(&client.add_node(&request)?, |_| {
                format!("Added {}. `twinsite rebalance` moves copies to it.", request.name)
            })
        }
        Command::Drain(Named { name, format }) => {
            format.print(&client.drain_node(&name)?, |_| format!("Draining {name}. {UNTIL_DONE}"))
        }
        Command::Undrain(Named { name, format }) => {
            format.print(&client.undrain_node(&name)?, |_| {
                format!(
                    "{name} takes copies again, and keeps those that it still has. \
                     `twinsite rebalance` moves others back."
                )
            })
        }
        Command::Check(Named { name, format }) => {
            client.check_node(&name)?;
            format.print(&serde_json::json!({"spare": true}), |_| {
                format!("No group needs the disk of {name}.")
            })
        }
        Command::Remove {
            node: Named { name, format },
            accept_data_loss,
            stolen,
            confirmation,
        } => {
            confirmation.ask(&name, || {
                Ok(format!("{name} will be refused by every process, until it is added again."))
            })?;
            let nodes = match accept_data_loss {
                true if stolen => client.remove_stolen_node(&name)?,
                true => client.remove_node_with_its_data(&name)?,
                false => client.remove_node(&name)?,
            };
            format.print(&nodes, |_| format!("Removed {name}."))
        }
    }
}

pub(crate) fn rebalance(client: &Client, format: Format) -> anyhow::Result<()> {
    format.print(&client.rebalance()?, |_| format!("Rebalancing. {UNTIL_DONE}"))
}

fn list(nodes: &Nodes) -> String {
    let header = [
        "NODE",
        "SITE",
        "RACK",
        "HOST",
        "STATE",
        "COPIES",
        "PROVISIONED",
        "FREE",
        "CAPACITY",
        "LOAD",
    ];
    let note = if nodes.rebalancing { "\n\nRebalancing is under way." } else { "" };
    table(header, nodes.nodes.iter().map(row)) + note
}

fn row(node: &NodeView) -> [String; 10] {
    let or_dash = |text: Option<String>| text.unwrap_or_else(|| "-".to_owned());
    let presence = match node.presence {
        Liveness::Up => "up",
        Liveness::Away => "away",
        Liveness::Lost => "lost",
    };
    let duty = match node.duty {
        AdminState::InService => "",
        AdminState::Draining if node.is_settled() => ", drained",
        AdminState::Draining => ", draining",
        AdminState::Removed => ", removed",
    };
    let maintenance = if node.under_maintenance { ", maintenance" } else { "" };
    let encrypted = if node.master_key.is_some() { ", encrypted" } else { "" };
    let copies = match node.leaving_copies {
        0 => node.copies.to_string(),
        leaving => format!("{} and {leaving} leaving", node.copies),
    };
    [
        node.name.clone(),
        node.site.to_string(),
        or_dash(node.rack.clone()),
        or_dash(node.host.clone()),
        format!("{presence}{duty}{maintenance}{encrypted}"),
        copies,
        size::show(node.provisioned_bytes),
        or_dash(node.free_bytes.map(size::show)),
        or_dash(node.capacity_bytes.map(size::show)),
        or_dash(node.load.map(|load| format!("{load}{}", if node.hot { ", hot" } else { "" }))),
    ]
}
