//! A lab, driven through the command line and `lab.json` as any operator would.

use std::io::{Read, Seek};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;

use crate::history::{AtRisk, Site, State};
use crate::record::eventually;

/// A command that takes longer has hung.
const COMMAND_LIMIT: Duration = Duration::from_secs(300);

#[derive(Deserialize)]
pub(crate) struct Process {
    pub(crate) name: String,
    pub(crate) role: String,
    pub(crate) dir: PathBuf,
    pub(crate) site: Option<String>,
    pub(crate) pid: Option<i32>,
    nbd: Option<SocketAddr>,
    nbd_socket: Option<PathBuf>,
    nvme: Option<SocketAddr>,
}

impl Process {
    /// A figure from the kernel's account of it. Only a live process has a `VmRSS`.
    pub(crate) fn status(&self, field: &str) -> Option<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid?)).ok()?;
        let line = status.lines().find_map(|line| line.strip_prefix(field)?.strip_prefix(':'))?;
        line.split_whitespace().next()?.parse().ok()
    }

    pub(crate) fn descriptors(&self) -> Option<u64> {
        Some(fs::read_dir(format!("/proc/{}/fd", self.pid?)).ok()?.count() as u64)
    }
}

#[derive(Debug, Deserialize)]
pub(crate) struct GroupStatus {
    pub(crate) name: String,
    pub(crate) state: State,
    pub(crate) serving_sites: Vec<Site>,
    pub(crate) copies: Vec<ReplicaStatus>,
    pub(crate) at_risk: Option<AtRisk>,
    pub(crate) resync: Option<serde_json::Value>,
}

#[derive(Debug, Deserialize)]
pub(crate) struct ReplicaStatus {
    pub(crate) node: String,
    pub(crate) site: Site,
    pub(crate) shard: u16,
    pub(crate) in_sync: bool,
}

/// Dropping it stops the lab's processes.
pub(crate) struct Lab {
    binary: PathBuf,
    dir: PathBuf,
}

impl Lab {
    pub(crate) fn up(binary: &Path, dir: &Path, options: &[&str]) -> Result<Lab> {
        let lab = Lab { binary: binary.into(), dir: dir.into() };
        lab.control("up", &[&["--detach"], options].concat())?;
        Ok(lab)
    }

    /// Every node does if `TWINSITE_LAB_ENCRYPT` is set.
    pub(crate) fn encrypts(&self, node: &str) -> bool {
        self.dir.join(format!("keys/{node}.key")).exists()
    }

    /// Runs `twinsite lab VERB --dir D ARGS`.
    pub(crate) fn control(&self, verb: &str, args: &[&str]) -> Result<String> {
        run(Command::new(&self.binary).args(["lab", verb, "--dir"]).arg(&self.dir).args(args))
    }

    /// Runs `twinsite --lab D ARGS`.
    pub(crate) fn admin(&self, args: &[&str]) -> Result<String> {
        run(Command::new(&self.binary).arg("--lab").arg(&self.dir).args(args))
    }

    /// Returns the export name that carries the new grant.
    pub(crate) fn claim(&self, site: Site, export: &str, options: &[&str]) -> Result<String> {
        let gateway = self.gateways()?[site as usize].to_string();
        let mut command = Command::new(&self.binary);
        command.args(["claim", export, "--gateway", &gateway]).args(options);
        Ok(eventually("a claim to be granted", || run(&mut command))?.trim().to_owned())
    }

    pub(crate) fn socket_of(&self, name: &str) -> Result<PathBuf> {
        self.process(name)?.nbd_socket.with_context(|| format!("{name} has no Unix socket"))
    }

    pub(crate) fn status(&self) -> Result<Vec<GroupStatus>> {
        status_from(
            Command::new(&self.binary).arg("--lab").arg(&self.dir).args(["status", "--json"]),
        )
    }

    /// The bytes that have crossed the link away from `site`.
    pub(crate) fn bytes_sent_by(&self, site: Site) -> Result<u64> {
        let stats: serde_json::Value =
            serde_json::from_str(&self.control("link-stats", &["--json"])?)?;
        let field = format!("{site}_to_{}_bytes", site.other());
        stats[&field].as_u64().with_context(|| format!("link-stats has no {field}"))
    }

    pub(crate) fn processes(&self) -> Result<Vec<Process>> {
        #[derive(Deserialize)]
        struct Manifest {
            processes: Vec<Process>,
        }
        let manifest: Manifest = serde_json::from_slice(&fs::read(self.dir.join("lab.json"))?)?;
        Ok(manifest.processes)
    }

    pub(crate) fn named(&self, role: &str) -> Result<Vec<String>> {
        let found = self.processes()?.into_iter().filter(|process| process.role == role);
        let names: Vec<_> = found.map(|process| process.name).collect();
        ensure!(!names.is_empty(), "lab.json lists no {role}");
        Ok(names)
    }

    pub(crate) fn folder_of(&self, name: &str) -> Result<PathBuf> {
        Ok(self.process(name)?.dir)
    }

    /// Tells a process to stop, as a supervisor would, and waits until it has.
    pub(crate) fn stop(&self, name: &str) -> Result<()> {
        let process = self.process(name)?;
        let pid = process.pid.and_then(Pid::from_raw);
        kill_process(pid.with_context(|| format!("{name} is not running"))?, Signal::TERM)?;
        eventually("a process to stop", || {
            ensure!(process.status("VmRSS").is_none(), "{name} still runs");
            Ok(())
        })?;
        // Its last thread may still hold its folder.
        self.control("kill", &[name]).map(drop)
    }

    fn process(&self, name: &str) -> Result<Process> {
        let process = self.processes()?.into_iter().find(|process| process.name == name);
        process.with_context(|| format!("lab.json does not list {name}"))
    }

    pub(crate) fn gateways(&self) -> Result<[SocketAddr; 2]> {
        let processes = self.processes()?;
        let [a, b] = Site::BOTH.map(|site| {
            let mut here = processes.iter().filter(|p| p.site.as_deref() == Some(site.name()));
            here.find_map(|p| p.nbd).with_context(|| format!("lab.json has no gateway at {site}"))
        });
        Ok([a?, b?])
    }

    /// Where each gateway listens for NVMe.
    pub(crate) fn portals(&self) -> Result<Vec<(Site, SocketAddr)>> {
        let portal = |process: Process| {
            let is_here = |site: &Site| process.site.as_deref() == Some(site.name());
            Site::BOTH.into_iter().find(is_here).zip(process.nvme)
        };
        Ok(self.processes()?.into_iter().filter_map(portal).collect())
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        if let Err(error) = self.control("down", &[]) {
            eprintln!("the lab in {} may still be running: {error:#}", self.dir.display());
        }
    }
}

/// Runs a command that prints `status --json`.
pub(crate) fn status_from(command: &mut Command) -> Result<Vec<GroupStatus>> {
    #[derive(Deserialize)]
    struct Status {
        groups: Vec<GroupStatus>,
    }
    Ok(serde_json::from_str::<Status>(&run(command)?)?.groups)
}

/// Output goes to files, because a detached lab could hold a pipe open for ever.
pub(super) fn run(command: &mut Command) -> Result<String> {
    let (stdout, stderr) = (tempfile::tempfile()?, tempfile::tempfile()?);
    command.stdin(Stdio::null()).stdout(stdout.try_clone()?).stderr(stderr.try_clone()?);
    let mut child = command.spawn().with_context(|| format!("starting {command:?}"))?;
    let began = Instant::now();
    let status = loop {
        if let Some(status) = child.try_wait()? {
            break status;
        }
        if began.elapsed() > COMMAND_LIMIT {
            child.kill()?;
            child.wait()?;
            bail!("{command:?} hung");
        }
        thread::sleep(Duration::from_millis(2));
    };
    let (stdout, stderr) = (contents(stdout)?, contents(stderr)?);
    ensure!(status.success(), "{command:?} failed: {} {}", stderr.trim(), stdout.trim());
    Ok(stdout)
}

fn contents(mut file: fs::File) -> Result<String> {
    let mut text = String::new();
    file.rewind()?;
    file.read_to_string(&mut text)?;
    Ok(text)
}
