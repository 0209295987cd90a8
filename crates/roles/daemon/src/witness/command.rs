//! `twinsite witness waiting` and `twinsite witness vouch`.

use std::collections::BTreeSet;
use std::io::Write;

use anyhow::{bail, ensure};
use twinsite_api::words::count;
use twinsite_protocol::types::ids::{GroupId, NodeId};
use twinsite_protocol::witness::UnsureGroup;
use twinsite_settings::WitnessSettings;

use super::control::Control;
use crate::Args;

/// Commands to a running witness. They are given on its machine, and need no manager.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// List the groups for which the witness on this machine waits for the catalog or for you.
    Waiting {
        #[command(flatten)]
        witness: Args,
        /// Print JSON.
        #[arg(long)]
        json: bool,
    },
    /// End that wait without a manager, so that the witness believes the nodes.
    Vouch {
        #[command(flatten)]
        witness: Args,
        /// The ids of the groups, as `twinsite witness waiting` shows them.
        #[arg(value_name = "GROUP_ID", value_parser = parse_id, required_unless_present = "all")]
        groups: Vec<GroupId>,
        /// Vouch for every group that waits.
        #[arg(long, conflicts_with = "groups")]
        all: bool,
        /// Accept that writes are lost if a disk has gone back, or a site that is down was promoted.
        #[arg(long)]
        accept_data_loss: bool,
    },
}

const WHEN_SAFE: &str = "That loses nothing if no node's disk has been restored from a backup or a \
    snapshot, and no copy that the witness does not hear has been promoted.";

fn parse_id(text: &str) -> Result<GroupId, serde_json::Error> {
    serde_json::from_value(text.into())
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let text = runtime.block_on(self.carry_out())?;
        Ok(writeln!(std::io::stdout(), "{text}")?)
    }

    async fn carry_out(self) -> anyhow::Result<String> {
        let (Command::Waiting { witness, .. } | Command::Vouch { witness, .. }) = &self;
        let settings: WitnessSettings = twinsite_settings::load(&witness.config)?;
        let control = Control::of(&settings.dir)?;
        let waiting = control.call(&[]).await?;
        match self {
            Command::Waiting { json: true, .. } => Ok(serde_json::to_string_pretty(&waiting)?),
            Command::Waiting { .. } => Ok(describe(&waiting)),
            Command::Vouch { groups, all, accept_data_loss, .. } => {
                let ids = BTreeSet::from_iter(waiting.iter().map(|it| it.group));
                if let Some(other) = groups.iter().find(|it| !ids.contains(it)) {
                    bail!(
                        "no group {other} is waiting; `twinsite witness waiting` lists those that are"
                    );
                }
                let groups =
                    Vec::from_iter(ids.into_iter().filter(|it| all || groups.contains(it)));
                let them = count(groups.len() as u64, "group");
                ensure!(
                    accept_data_loss || groups.is_empty(),
                    "this makes the witness believe the nodes about {them}. {WHEN_SAFE} To go \
                     ahead, add `--accept-data-loss`"
                );
                control.call(&groups).await?;
                Ok(format!("Ended the wait of {them}."))
            }
        }
    }
}

fn describe(waiting: &[UnsureGroup]) -> String {
    if waiting.is_empty() {
        return "No group waits for the catalog at this witness.".to_owned();
    }
    let list = |nodes: &[NodeId]| match nodes {
        [] => "none".to_owned(),
        _ => Vec::from_iter(nodes.iter().map(|it| it.0.to_string())).join(","),
    };
    let mut lines = vec![format!("{:32}  {:16}  UNHEARD NODES", "GROUP ID", "MEMBER NODES")];
    for UnsureGroup { group, members, unheard } in waiting {
        lines.push(format!("{group}  {:16}  {}", list(members), list(unheard)));
    }
    lines.push(format!(
        "\nThe witness has restarted, and nobody has vouched for what it knows of {}.\nStart the \
         manager, and restore its catalog if that was lost. If you cannot, use `twinsite witness \
         vouch`.\n{WHEN_SAFE}",
        count(waiting.len() as u64, "group")
    ));
    lines.join("\n")
}
