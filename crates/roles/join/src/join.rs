//! `twinsite join`.

use anyhow::{Context, bail, ensure};
use serde_json::json;
use twinsite_api::Name;
use twinsite_api::admin::{Access, Client, Error};
use twinsite_api::joining::{Enrol, Enrolled};
use twinsite_cipher::{Key, MasterKeys};
use twinsite_identity::joining::{Parts, Token};
use twinsite_identity::{Identity, Role, secret};
use twinsite_protocol::types::ids::{NodeId, Site};
use twinsite_settings::{Check, GatewaySettings, NodeEntry, NodeSettings, Peers};

use crate::machine::{Machine, address, listener, make_folder_for, settings_text, write_secret};

const NODES_MAX: i64 = 64;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// From `twinsite init` or `twinsite token`.
    #[arg(env = "TWINSITE_TOKEN", hide_env_values = true)]
    token: String,
    #[arg(long, value_name = "a|b")]
    site: Option<Site>,
    /// How many nodes the machine has in all: one for each disk, mounted at /var/lib/twinsite/node-1 and so on.
    #[arg(long, value_name = "N", requires_all = ["site", "address"])]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=NODES_MAX))]
    nodes: Option<u16>,
    /// Have the new nodes encrypt their disks, each with a master key beside its credential.
    // A disk alone then reveals nothing. It is off because a node that has lost its key cannot start. Turn
    // it on if a disk may leave your hands. See `journal/encryption-at-rest.md`.
    #[arg(long, requires = "nodes")]
    encrypt: bool,
    /// Run a gateway, as every hypervisor does.
    #[arg(long, requires = "site")]
    gateway: bool,
    /// The host name or IP address at which the other machines reach this one.
    #[arg(long, value_name = "HOST")]
    address: Option<String>,
    /// The first node's port. Each further one takes the next.
    #[arg(long, default_value_t = 7402, value_parser = clap::value_parser!(u16).range(1..65536 - NODES_MAX))]
    port: u16,
    /// The gateway's name. The nodes are NAME-node-1 and so on. [default: as for the machine's other nodes, or its host name]
    #[arg(long)]
    name: Option<Name>,
    /// A site's copies are kept in different racks. [default: as for the machine's other nodes]
    #[arg(long)]
    rack: Option<Name>,
    #[command(flatten)]
    machine: Machine,
}

/// The files of a process that has been certified.
struct Newcomer {
    process: String,
    holder: Identity,
    credential: String,
    settings: String,
    entry: Option<NodeEntry>,
}

/// Renews the processes that the machine has, and adds those that it lacks.
pub fn run(args: &Args) -> anyhow::Result<()> {
    let (Token { manager, credential }, machine) = (args.token.parse()?, &args.machine);
    let manager = Client::new(&manager, Access::Credential(credential));
    let nodes =
        (0..args.nodes.unwrap_or(0)).map(|it| (format!("node-{}", it + 1), Some(args.port + it)));
    // The gateway goes first, since its name is the likeliest to be refused.
    let gateway = args.gateway.then(|| ("gateway".to_owned(), None));
    let wanted = Vec::from_iter(gateway.into_iter().chain(nodes));
    let present = machine.joined();
    ensure!(
        wanted.len() + present.len() > 0,
        "say what this machine runs, with --nodes N or --gateway"
    );
    let mut removed = Vec::new();
    for process in &present {
        let holder = match renew(machine, &manager, process) {
            // A token may renew any process but a node that has been removed.
            Err(error)
                if matches!(error.downcast_ref(), Some(Error::Refused { status: 403, .. })) =>
            {
                println!("Left out {process}: {error}.");
                removed.push(process);
                continue;
            }
            outcome => outcome.with_context(|| format!("cannot renew {process}"))?,
        };
        println!("Renewed the certificate of {}.", holder.name());
        let sites = holder.role().site().zip(args.site);
        ensure!(
            sites.is_none_or(|(old, new)| old == new),
            "{holder} on this machine is in the other site"
        );
    }

    let sibling = present.iter().find_map(|process| own_entry(machine, process));
    let mut lacking = wanted.into_iter().filter(|(process, _)| !machine.settings(process).exists());
    // A name is given out once, so those that are certified are kept even if a later one fails.
    let mut newcomers = Vec::new();
    let enrolled = lacking.try_for_each(|(process, port)| {
        enrol(args, &manager, sibling.as_ref(), process, port).map(|it| newcomers.push(it))
    });
    // A node shares the machine's cores with the others that it knows of when it first starts.
    let peers = Peers { nodes: newcomers.iter().filter_map(|it| it.entry.clone()).collect() };
    for Newcomer { process, holder, credential, settings, .. } in newcomers {
        write_secret(&machine.credential(&process), &credential)?;
        write_secret(&machine.own_file(&process, "peers.toml"), &peers.text())?;
        machine.write_settings(&process, &settings)?;
        println!("{} has joined.", holder.name());
    }
    enrolled?;
    machine.start(&Vec::from_iter(machine.joined().into_iter().filter(|it| !removed.contains(&it))))
}

/// What a node's settings say of itself. `None` for any other process.
fn own_entry(machine: &Machine, process: &str) -> Option<NodeEntry> {
    let NodeSettings { id, nodes, .. } =
        twinsite_settings::parse(&machine.settings(process)).ok()?;
    nodes.into_iter().find(|it| it.id == id)
}

fn renew(machine: &Machine, manager: &Client, process: &str) -> anyhow::Result<Identity> {
    let path = machine.credential(process);
    let parts = Parts::split(&secret::read(&path)?)?;
    let (file, renewed) = parts.with(&manager.renew(parts.certificates.clone())?)?;
    write_secret(&path, &file).map(|()| renewed.identity().clone())
}

/// Only a node has a port. It has the same `host` as a `sibling` on the machine, so that the two are
/// never taken for separate machines.
fn enrol(
    args: &Args,
    manager: &Client,
    sibling: Option<&NodeEntry>,
    process: String,
    port: Option<u16>,
) -> anyhow::Result<Newcomer> {
    let (machine, site) = (&args.machine, args.site.expect("the flags for a process require it"));
    let known_host = sibling.and_then(|it| it.host.clone());
    let host = args.name.clone().or_else(|| known_host.as_ref()?.parse().ok());
    let host = host.map_or_else(host_name, Ok)?;
    let name: Name =
        if port.is_some() { format!("{host}-{process}").parse()? } else { host.clone() };
    let place = args.address.as_ref().zip(port).map(|(at, port)| {
        let entry = NodeEntry {
            id: NodeId(0),
            name: name.to_string(),
            site,
            address: address(at, port),
            rack: args.rack.as_ref().map(Name::to_string).or_else(|| sibling?.rack.clone()),
            host: known_host.or(Some(host.to_string())),
        };
        (entry, listener(at, port))
    });
    // A mistake that shows only after enrolling would use up the name.
    if let Some((entry, _)) = &place {
        entry.check().context("--address takes a host name or an IP address")?;
    }
    machine.check_writable(&process)?;
    let (parts, public_key) = Parts::generate()?;
    let request =
        Enrol { name, site, is_node: port.is_some(), public_key, address: args.address.clone() };
    let Enrolled { certificates, manager, witnesses } = manager.enrol(&request)?;
    let (credential, parsed) = parts.with(&certificates)?;
    let holder = parsed.identity().clone();

    let mut fields = json!({
        "dir": machine.dir(&process),
        "credential": machine.credential(&process),
        "peers_file": machine.own_file(&process, "peers.toml"),
        "manager": manager,
        "nodes": [],
    });
    let (settings, entry) = match (holder.role(), place) {
        (Role::Node(_, id), Some((entry, listen))) => {
            let entry = NodeEntry { id, ..entry };
            (fields["id"], fields["listen"]) = (json!(id), json!(listen));
            (fields["nodes"], fields["witnesses"]) = (json!([entry]), json!(witnesses));
            if args.encrypt {
                let file = machine.own_file(&process, "master.key");
                if !file.exists() {
                    write_secret(&file, &MasterKeys::new(Key::random()).secret_text())?;
                }
                fields["master_key_file"] = json!(file);
            }
            (settings_text::<NodeSettings>(fields)?, Some(entry))
        }
        (Role::Gateway(site, id), None) => {
            make_folder_for(&machine.socket(), 0o755)?;
            (fields["id"], fields["site"]) = (json!(id), json!(site));
            fields["nbd_socket"] = json!(machine.socket());
            (settings_text::<GatewaySettings>(fields)?, None)
        }
        _ => bail!("the manager has certified {holder} for {process}"),
    };
    Ok(Newcomer { process, holder, credential, settings, entry })
}

fn host_name() -> anyhow::Result<Name> {
    let name = std::fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
    let short = name.trim().split('.').next().unwrap_or_default();
    short.parse().context("the machine's host name will not do; give --name")
}
