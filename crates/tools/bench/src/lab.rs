//! A lab, known only through `lab.json` and the command line, as any script would know it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, ensure};
use serde::Deserialize;
use tempfile::{NamedTempFile, TempDir};

use crate::args::{Endpoint, LabArgs, Prefer};
use crate::floor::process::FloorProcess;
use crate::profile::Layout;
use crate::target::Volumes;
use crate::usage::FLOOR;

#[derive(Deserialize)]
pub(crate) struct Lab {
    #[serde(skip)]
    pub(crate) cli: Cli,
    pub(crate) processes: Vec<Process>,
    #[serde(default)]
    floor: BTreeMap<String, FloorRoute>,
}

#[derive(Default, Deserialize)]
pub(crate) struct Process {
    #[serde(default)]
    pub(crate) name: String,
    #[serde(default)]
    pub(crate) role: String,
    pub(crate) pid: Option<u32>,
    site: Option<String>,
    nbd: Option<String>,
    nbd_socket: Option<String>,
    nvme: Option<String>,
    metrics: Option<String>,
}

/// Runs commands of the binary that administers the lab.
#[derive(Clone, Default)]
pub(crate) struct Cli {
    binary: PathBuf,
    dir: PathBuf,
}

#[derive(Deserialize)]
struct FloorRoute {
    listen: String,
    via_link: String,
}

/// Floor servers on the lab's disk, which stop when this is dropped.
pub(crate) struct Floors {
    _servers: Vec<FloorProcess>,
    _dir: TempDir,
}

impl Lab {
    pub(crate) fn read(dir: &Path, binary: &Path) -> anyhow::Result<Lab> {
        let path = dir.join("lab.json");
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
        let lab: Lab = read().with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Lab { cli: Cli { binary: binary.to_owned(), dir: dir.to_owned() }, ..lab })
    }

    /// Each gateway's Unix socket, or its TCP address if it has none or that is asked for.
    pub(crate) fn gateways(&self, by_tcp: bool) -> Vec<Endpoint> {
        let gateway = |process: &Process| {
            let address = process.nbd_socket.clone().filter(|_| !by_tcp).or(process.nbd.clone())?;
            Some(Endpoint { site: process.site.clone()?, address })
        };
        self.processes.iter().filter_map(gateway).collect()
    }

    /// Each gateway's address for NVMe/TCP.
    pub(crate) fn portals(&self) -> Vec<Endpoint> {
        let portal =
            |it: &Process| Some(Endpoint { site: it.site.clone()?, address: it.nvme.clone()? });
        self.processes.iter().filter_map(portal).collect()
    }

    /// The addresses at which the gateways serve their metrics.
    pub(crate) fn gateway_metrics(&self) -> Vec<String> {
        let gateways = self.processes.iter().filter(|process| process.nbd.is_some());
        gateways.filter_map(|process| process.metrics.clone()).collect()
    }

    /// The bytes that the link has delivered so far, in both directions.
    pub(crate) fn link_bytes(&self) -> anyhow::Result<u64> {
        #[derive(Deserialize)]
        struct LinkStats {
            a_to_b_bytes: u64,
            b_to_a_bytes: u64,
        }
        let stats: LinkStats = serde_json::from_slice(&self.cli.lab(&["link-stats", "--json"])?)?;
        Ok(stats.a_to_b_bytes + stats.b_to_a_bytes)
    }

    pub(crate) fn cut(&self) -> anyhow::Result<()> {
        self.cli.lab(&["cut", "a", "b"]).map(drop)
    }

    /// Returns when the sites are in sync again.
    pub(crate) fn heal(&self) -> anyhow::Result<()> {
        self.cli.lab(&["heal", "a", "b"])?;
        self.cli.wait_in_sync()
    }

    /// Creates those of a profile's volumes that do not exist yet. They stay for later runs.
    pub(crate) fn import(&self, layout: &Layout, copies_per_site: u8) -> anyhow::Result<()> {
        #[derive(Deserialize)]
        struct List {
            volumes: Vec<Entry>,
        }
        #[derive(Deserialize)]
        struct Entry {
            name: String,
        }
        let list: List = serde_json::from_slice(&self.cli.admin(&["volume", "list", "--json"])?)?;
        let existing: BTreeSet<_> = list.volumes.into_iter().map(|volume| volume.name).collect();
        let csv = layout.csv(|name| existing.contains(name));
        if csv.lines().count() > 1 {
            let file = NamedTempFile::with_suffix(".csv")?;
            std::fs::write(&file, csv)?;
            let (path, copies) = (file.path().to_string_lossy(), copies_per_site.to_string());
            self.cli.admin(&["volume", "import", &path, "--copies-per-site", &copies])?;
        }
        self.cli.wait_in_sync()
    }

    /// Starts the floor servers, and returns the address across the link for each site's clients.
    pub(crate) fn start_floors(&mut self) -> anyhow::Result<(Floors, Vec<Endpoint>)> {
        ensure!(!self.floor.is_empty(), "this lab has no route to a floor: use --no-floor");
        let dir = TempDir::with_prefix_in("bench-floor-", &self.cli.dir)?;
        let (mut servers, mut endpoints) = (Vec::new(), Vec::new());
        for (site, route) in &self.floor {
            let server = FloorProcess::start(&route.listen, &dir.path().join(site))?;
            let (name, pid) = (format!("{site}-{FLOOR}"), Some(server.pid()));
            self.processes.push(Process { name, role: FLOOR.into(), pid, ..Process::default() });
            servers.push(server);
            endpoints.push(Endpoint { site: site.clone(), address: route.via_link.clone() });
        }
        Ok((Floors { _servers: servers, _dir: dir }, endpoints))
    }

    /// Creates a custom load's volumes, and groups whose names start with `prefix`.
    pub(crate) fn create_temporary(
        &self,
        prefix: &str,
        volumes: &Volumes,
        args: &LabArgs,
        stop: &AtomicBool,
    ) -> anyhow::Result<TemporaryVolumes> {
        let mut temporary = TemporaryVolumes { cli: self.cli.clone(), created: Vec::new() };
        let groups = args.groups.get().min(volumes.all.len());
        let group = |index: usize| format!("{prefix}-g{}", index % groups);
        for index in 0..groups {
            let prefer = match args.prefer {
                Prefer::A => "a",
                Prefer::B => "b",
                Prefer::Home => ["a", "b"][index % 2],
            };
            let copies = args.copies_per_site.to_string();
            let flags = ["--prefer", prefer, "--copies-per-site", &copies];
            temporary.create("group", &group(index), &flags, stop)?;
        }
        let sites_share_all = volumes.home_of(0, 2) == volumes.home_of(1, 2);
        for (index, volume) in volumes.all.iter().enumerate() {
            let flags = ["--group", &group(index), "--size", &format!("{}KiB", volume.used >> 10)];
            let is_shared = sites_share_all || volumes.journal == Some(index as u32);
            let access: &[&str] = if is_shared { &["--access", "shared"] } else { &[] };
            temporary.create("volume", &volume.name, &[&flags, access].concat(), stop)?;
        }
        self.cli.wait_in_sync()?;
        Ok(temporary)
    }
}

/// Groups and volumes that are deleted when this is dropped.
pub(crate) struct TemporaryVolumes {
    cli: Cli,
    /// The kind and name of each, oldest first.
    created: Vec<(&'static str, String)>,
}

impl TemporaryVolumes {
    fn create(
        &mut self,
        kind: &'static str,
        name: &str,
        flags: &[&str],
        stop: &AtomicBool,
    ) -> anyhow::Result<()> {
        ensure!(!stop.load(Ordering::Relaxed), "interrupted");
        self.cli.admin(&[&[kind, "create", name], flags].concat())?;
        self.created.push((kind, name.to_owned()));
        Ok(())
    }
}

impl Cli {
    fn wait_in_sync(&self) -> anyhow::Result<()> {
        self.admin(&["wait", "in-sync", "--timeout", "10m"]).map(drop)
    }

    pub(crate) fn admin(&self, args: &[&str]) -> anyhow::Result<Vec<u8>> {
        self.run(Command::new(&self.binary).arg("--lab").arg(&self.dir).args(args), args)
    }

    fn lab(&self, args: &[&str]) -> anyhow::Result<Vec<u8>> {
        self.run(Command::new(&self.binary).arg("lab").args(args).arg("--dir").arg(&self.dir), args)
    }

    /// Returns what the command printed.
    fn run(&self, command: &mut Command, args: &[&str]) -> anyhow::Result<Vec<u8>> {
        let output =
            command.output().with_context(|| format!("cannot run {}", self.binary.display()))?;
        let error = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`{}` failed: {}", args.join(" "), error.trim());
        Ok(output.stdout)
    }
}

impl Drop for TemporaryVolumes {
    fn drop(&mut self) {
        for (kind, name) in self.created.iter().rev() {
            if let Err(error) = self.cli.admin(&[kind, "delete", name]) {
                return tracing::warn!("the run's groups and volumes are left behind: {error:#}");
            }
        }
    }
}
