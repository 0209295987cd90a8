//! `twinsite load-balancing`.

use twinsite_api::admin::{Client, LoadBalancing, SetLoadBalancing};

use crate::output::Format;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    format: Format,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Show the settings. `node list` shows each node's load.
    Show,
    /// Move copies off hot nodes. This is the default.
    On {
        /// A node with at most this load is never hot. A load of 1 is one write of 4 KiB a second.
        #[arg(long, value_name = "LOAD")]
        threshold: Option<u64>,
    },
    /// Start no more moves because of load. Those that have begun are finished.
    Off,
}

pub(crate) fn run(client: &Client, Args { command, format }: Args) -> anyhow::Result<()> {
    let set = |enabled, threshold| {
        client.set_load_balancing(SetLoadBalancing { enabled: Some(enabled), threshold })
    };
    let settings = match command {
        Command::Show => client.load_balancing()?,
        Command::On { threshold } => set(true, threshold)?,
        Command::Off => set(false, None)?,
    };
    format.print(&settings, |&LoadBalancing { enabled, threshold }| match enabled {
        true => format!(
            "Load balancing is on. Copies move off a node whose load stays above {threshold}, and \
             well above its site's mean."
        ),
        false => "Load balancing is off. No copy moves because of load.".to_owned(),
    })
}
