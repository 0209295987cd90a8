//! The administration commands. Each makes a few calls to the manager, and prints the answer as
//! text or JSON.

mod audit;
mod backup;
mod capacity;
mod catalog;
mod command;
mod confirm;
mod credential;
mod deleted;
mod doctor;
mod draft;
mod events;
mod group;
mod guests;
mod hosts;
mod import;
mod limit;
mod load_balancing;
mod maintenance;
pub mod node;
mod output;
mod progress;
mod registration;
mod relay;
mod resync;
mod schedule;
mod selection;
mod size;
mod snapshot;
mod status;
mod target;
mod text_block;
mod top;
mod upgrade;
mod volume;
mod volume_copy;
mod volume_show;
mod wait;

use output::Format;
pub use target::Target;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Show who is serving, what is at risk, and what to do.
    Status(status::Args),
    /// Check the network, disks and certificates, and whether each site could be lost now.
    ///
    /// It changes nothing, and exits with 1 if a check fails.
    Doctor {
        #[command(flatten)]
        format: Format,
    },
    /// List the guests of libvirt that are paused, fenced or yet to be started, and what to do with each.
    Guests {
        #[command(flatten)]
        format: Format,
    },
    /// Manage groups: the volumes of a group always fail over together.
    Group(group::Args),
    /// Manage volumes.
    Volume(volume::Args),
    /// Show the space that each site, node and group has, uses and has been promised.
    Capacity(capacity::Args),
    /// Manage snapshots: read-only states of all the volumes of a group.
    Snapshot(snapshot::Args),
    /// Keep copies of a group in a folder, each with only what has changed, and restore them.
    Backup(backup::Args),
    /// Register hosts for NVMe/TCP, and manage named sets of hosts, to which whole groups are attached.
    Hosts(hosts::Args),
    /// Take a node, a site or the witness out for planned work, and put it back.
    Maintenance(maintenance::Args),
    /// Watch and steer the copying that brings a site back in sync.
    Resync(resync::Args),
    /// Move copies, online, until the nodes are evenly filled and a site's copies are apart.
    Rebalance {
        #[command(flatten)]
        format: Format,
    },
    /// Control the automatic moves of copies off nodes that have too much traffic.
    LoadBalancing(load_balancing::Args),
    /// Back up, restore and recover the catalog: the list of groups and volumes.
    #[command(subcommand)]
    Catalog(catalog::Command),
    /// Follow an upgrade of the processes, and end it.
    Upgrade(upgrade::Args),
    /// Wait until the cluster reaches a given state.
    #[command(subcommand)]
    Wait(wait::Condition),
    /// Show the latest arbitrations, warnings and administrative actions, oldest first.
    Events(events::Args),
    /// Show who has changed or exported what, and who was refused, oldest first.
    Audit(audit::Args),
    /// Settle a command whose outcome was unknown.
    #[command(subcommand, name = "command")]
    Settlement(command::Command),
    /// Issue, list and revoke credentials.
    #[command(subcommand)]
    Credential(credential::Command),
}

pub fn run(target: &Target, command: Command) -> anyhow::Result<()> {
    let client = || target.client();
    match command {
        Command::Status(args) => status::run(&client()?, args),
        Command::Doctor { format } => doctor::run(&client()?, format),
        Command::Guests { format } => guests::run(&client()?, format),
        Command::Group(args) => group::run(&client()?, args),
        Command::Volume(args) => volume::run(target, &client()?, args),
        Command::Capacity(args) => capacity::run(&client()?, args),
        Command::Snapshot(args) => snapshot::run(&client()?, args),
        Command::Backup(args) => backup::run(target, args),
        Command::Hosts(args) => hosts::run(&client()?, args),
        Command::Maintenance(args) => maintenance::run(&client()?, args),
        Command::Resync(args) => resync::run(&client()?, args),
        Command::Catalog(command) => catalog::run(&client()?, command),
        Command::Upgrade(args) => upgrade::run(&client()?, args),
        Command::Wait(condition) => wait::run(&client()?, condition),
        Command::LoadBalancing(args) => load_balancing::run(&client()?, args),
        Command::Rebalance { format } => node::rebalance(&client()?, format),
        Command::Events(args) => events::run(&client()?, args),
        Command::Audit(args) => audit::run(&client()?, args),
        Command::Settlement(command) => command::run(&client()?, command),
        Command::Credential(command) => credential::run(&client()?, command),
    }
}
