//! The commands of `twinsite hosts` for those that use NVMe/TCP.

use std::net::IpAddr;

use anyhow::ensure;
use serde::Serialize;
use serde_json::json;
use twinsite_api::Name;
use twinsite_api::admin::{Client, HostAccess, HostView, RegisterHost};
use twinsite_protocol::types::ids::Site;

use crate::output::{Format, table};

/// A silent gateway is given up within the 10 s that a request may take, a path is tried again every
/// second, and a host that has no path waits instead of getting errors.
const PATIENCE: &str = "--keep-alive-tmo=2 --reconnect-delay=1 --ctrl-loss-tmo=-1";

const NO_PORTAL: &str = "no gateway listens for NVMe/TCP and may serve this host; set `nvme` in the gateways' settings, \
                         and run `twinsite credential allow GATEWAY --hosts NAMES` for each";

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    /// Let a host connect by NVMe/TCP, or change how it does. It sees the volumes that are attached to its name.
    Register {
        name: Name,
        /// As in the host's /etc/nvme/hostnqn.
        #[arg(long)]
        nqn: String,
        /// Where the host stands. It prefers that site's gateways.
        #[arg(long, value_name = "a|b")]
        site: Site,
        /// Know the host by this address, so that it needs no secret. May be repeated.
        #[arg(long, value_name = "ADDRESS")]
        from: Vec<IpAddr>,
        /// Replace its secret. Its connections end.
        #[arg(long, conflicts_with = "from")]
        new_secret: bool,
    },
    /// Forget a registered host that has no volumes.
    Unregister { name: Name },
    /// Print the commands that connect a registered host to its volumes. They contain its secret.
    Connect { name: Name },
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    access: HostAccess,
    /// What to run on the host, as root.
    commands: Vec<String>,
}

pub(crate) fn run(client: &Client, command: Command, format: Format) -> anyhow::Result<()> {
    let report = |access| Report { commands: commands(&access), access };
    match command {
        Command::Register { name, nqn, site, from, new_secret } => {
            let access =
                client.register_host(&name, &RegisterHost { nqn, site, from, new_secret })?;
            format.print(&report(access), |Report { access, commands }| {
                let next = match access.portals.is_empty() {
                    true => format!("It cannot connect yet, since {NO_PORTAL}."),
                    false => format!(
                        "Attach volumes with `twinsite volume attach VOLUME --host {name}`. Then run this on \
                         the host:\n\n{}",
                        commands.join("\n")
                    ),
                };
                format!("Registered host {name}. {next}")
            })
        }
        Command::Unregister { name } => {
            client.unregister_host(&name)?;
            format.print(&json!({"unregistered": name}), |_| format!("Unregistered host {name}."))
        }
        Command::Connect { name } => {
            let access = client.host_access(&name)?;
            ensure!(!access.portals.is_empty(), NO_PORTAL);
            format.print(&report(access), |it| it.commands.join("\n"))
        }
    }
}

/// Each gateway names all the host's paths, so any one that answers is enough.
fn commands(HostAccess { host, secret, portals }: &HostAccess) -> Vec<String> {
    let secret =
        secret.as_ref().map_or(String::new(), |it| format!(" --dhchap-secret={}", quoted(it)));
    let connect = portals.iter().map(|portal| {
        let (address, port, nqn) = (portal.ip(), portal.port(), quoted(&host.nqn));
        format!(
            "nvme connect-all --transport=tcp --traddr={address} --trsvcid={port} --hostnqn={nqn} \
             {PATIENCE}{secret}"
        )
    });
    ["modprobe nvme-tcp".to_owned()].into_iter().chain(connect).collect()
}

fn quoted(text: &str) -> String {
    let is_plain = text.chars().all(|it| it.is_ascii_alphanumeric() || "-_.:+/=".contains(it));
    if is_plain { text.to_owned() } else { format!("'{}'", text.replace('\'', r"'\''")) }
}

pub(crate) fn list(hosts: &[HostView]) -> String {
    let rows = hosts.iter().map(|HostView { name, nqn, site, from }| {
        let from = Vec::from_iter(from.iter().map(IpAddr::to_string)).join(", ");
        let proof = if from.is_empty() { "its secret".to_owned() } else { from };
        [name.to_string(), site.to_string(), proof, nqn.clone()]
    });
    table(["HOST", "SITE", "KNOWN BY", "NQN"], rows)
}

#[test]
fn a_shell_takes_any_nqn_for_one_word() {
    assert_eq!(quoted("nqn.2014-08.org.nvmexpress:uuid:1"), "nqn.2014-08.org.nvmexpress:uuid:1");
    assert_eq!(quoted("nqn.x; it's $HOME"), r"'nqn.x; it'\''s $HOME'");
}
