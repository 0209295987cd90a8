//! A lab, known only through `lab.json` and the command line, as any script would know it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, ensure};
use serde::Deserialize;
use tempfile::TempDir;

use crate::FloorServer;
use crate::args::{Endpoint, LabArgs, Prefer};
use crate::meter::Meter;
use crate::rig::Volumes;

#[derive(Deserialize)]
pub(crate) struct Lab {
    #[serde(skip)]
    dir: PathBuf,
    processes: Vec<Process>,
    #[serde(default)]
    floor: BTreeMap<String, FloorRoute>,
}

#[derive(Deserialize)]
struct Process {
    #[serde(default)]
    role: String,
    pid: Option<u32>,
    site: Option<String>,
    nbd: Option<String>,
}

#[derive(Deserialize)]
struct FloorRoute {
    listen: String,
    via_link: String,
}

/// Floor servers on the lab's disk, which last as long as this.
pub(crate) struct Floors {
    _servers: Vec<FloorServer>,
    _dir: TempDir,
}

impl Lab {
    pub(crate) fn read(dir: &Path) -> anyhow::Result<Lab> {
        let path = dir.join("lab.json");
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
        let lab: Lab = read().with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Lab { dir: dir.to_owned(), ..lab })
    }

    pub(crate) fn gateways(&self) -> Vec<Endpoint> {
        let gateway =
            |p: &Process| Some(Endpoint { site: p.site.clone()?, address: p.nbd.clone()? });
        self.processes.iter().filter_map(gateway).collect()
    }

    pub(crate) fn meter(&self, args: &LabArgs) -> std::io::Result<Option<Meter>> {
        let servers = self.processes.iter().filter(|it| matches!(&*it.role, "node" | "gateway"));
        let pids: Vec<_> = servers.filter_map(|process| process.pid).collect();
        let (binary, lab) = (args.binary()?, self.dir.clone());
        Ok((!pids.is_empty()).then_some(Meter { pids, binary, lab }))
    }

    /// Also returns where each site's clients find the floor, across the link.
    pub(crate) fn start_floors(&self) -> anyhow::Result<(Floors, Vec<Endpoint>)> {
        ensure!(!self.floor.is_empty(), "this lab has no route to a floor: use --no-floor");
        let dir = TempDir::with_prefix_in("bench-floor-", &self.dir)?;
        let (mut servers, mut endpoints) = (Vec::new(), Vec::new());
        for (site, route) in &self.floor {
            servers.push(FloorServer::start(&route.listen, &dir.path().join(site), None)?);
            endpoints.push(Endpoint { site: site.clone(), address: route.via_link.clone() });
        }
        Ok((Floors { _servers: servers, _dir: dir }, endpoints))
    }

    /// Creates the volumes, and groups whose names start with `prefix`.
    pub(crate) fn provision(
        &self,
        prefix: &str,
        volumes: &Volumes,
        args: &LabArgs,
        stop: &AtomicBool,
    ) -> anyhow::Result<Scratch> {
        let binary = args.binary()?;
        let mut scratch = Scratch { binary, lab: self.dir.clone(), created: Vec::new() };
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
            scratch.create("group", &group(index), &flags, stop)?;
        }
        for (index, volume) in volumes.all.iter().enumerate() {
            let flags = ["--group", &group(index), "--size", &format!("{}KiB", volume.used >> 10)];
            scratch.create("volume", &volume.name, &flags, stop)?;
        }
        scratch.twinsite(&["wait", "in-sync", "--timeout", "60s"])?;
        Ok(scratch)
    }
}

/// Groups and volumes that are deleted when this is dropped.
pub(crate) struct Scratch {
    binary: PathBuf,
    lab: PathBuf,
    /// The kind and name of each, oldest first.
    created: Vec<(&'static str, String)>,
}

impl Scratch {
    fn create(
        &mut self,
        kind: &'static str,
        name: &str,
        flags: &[&str],
        stop: &AtomicBool,
    ) -> anyhow::Result<()> {
        ensure!(!stop.load(Ordering::Relaxed), "interrupted");
        self.twinsite(&[&[kind, "create", name], flags].concat())?;
        self.created.push((kind, name.to_owned()));
        Ok(())
    }

    fn twinsite(&self, args: &[&str]) -> anyhow::Result<()> {
        let output = (Command::new(&self.binary).arg("--lab").arg(&self.lab).args(args).output())
            .with_context(|| format!("cannot run {}", self.binary.display()))?;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`{}` failed: {}", args.join(" "), said.trim());
        Ok(())
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        for (kind, name) in self.created.iter().rev() {
            if let Err(error) = self.twinsite(&[kind, "delete", name]) {
                return tracing::warn!("the run's groups and volumes are left behind: {error:#}");
            }
        }
    }
}
