//! Each process has a parent that does nothing but wait for it.
//!
//! So `lab.json` is current even after a crash or a signal from outside, the log says how the
//! process ended, and no zombie is left where init does not collect them, as in many containers.

use std::env::current_exe;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::SystemTime;

use anyhow::Context;

use super::{Process, Run, detour};
use crate::folder::Folder;
use crate::lab::{Lab, State};
use crate::plan::{Member, Plan, Role};

/// Marks where each run begins in a log.
pub(crate) const STARTING: &str = "the lab is starting";

/// Starts `member` under a keeper. Neither holds on to our terminal or pipes.
pub(crate) fn spawn(
    folder: &Folder,
    member: &Member,
    binary: Option<&Path>,
) -> anyhow::Result<Run> {
    fs::create_dir_all(folder.disk(member))?;
    let log = File::options().create(true).append(true).open(folder.log(member))?;
    let mut child = Command::new(current_exe()?)
        .args(["lab", "keep", &member.name, "--dir"])
        .arg(folder.path())
        .args(binary.into_iter().flat_map(|it| [Path::new("--binary"), it]))
        .current_dir(folder.path())
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .stderr(log)
        .spawn()?;
    let keeper = Process::identify(child.id())?;
    let mut report = String::new();
    BufReader::new(child.stdout.take().expect("it was piped")).read_line(&mut report)?;
    std::thread::spawn(move || child.wait());
    let process = serde_json::from_str(&report);
    Ok(Run {
        process: process.with_context(|| format!("see {}", folder.log(member).display()))?,
        keeper,
    })
}

/// The keeper itself. Whoever spawned it holds the lab's lock until the run is on record.
pub(crate) fn keep(dir: &Path, name: &str, binary: Option<PathBuf>) -> anyhow::Result<()> {
    rustix::process::setsid().context("cannot leave the terminal's session")?;
    let folder = Folder::at(dir)?;
    let state = State::as_saved(&folder)?.context("there is no lab")?;
    let plan = Plan::new(state.topology, state.first_port);
    let member = plan.select(name)?[0];
    note(format_args!("{STARTING} {name}"));
    let binary = binary.map_or_else(current_exe, Ok)?;
    let nvme = plan.nvme_address(member).filter(|_| state.has_nvme_ports);
    let mut command = command(&binary, &folder, &plan, member)?;
    command.env(twinsite_settings::LAB_VARIABLE, "1");
    command.envs(nvme.map(|it| (twinsite_settings::LAB_NVME_VARIABLE, it.to_string())));
    let mut child = command.stdout(std::io::stderr()).spawn()?;
    let report = serde_json::to_string(&Process::identify(child.id())?)?;
    if writeln!(std::io::stdout(), "{report}").is_err() {
        // The spawner is gone, so nobody would ever know of this process or stop it.
        child.kill()?;
    }
    note(format_args!("{name} ended with {}", child.wait()?));
    drop(folder.lock()?);
    // A command that has ended a thousand processes has also taken them off the record.
    let is_on_record = State::as_saved(&folder)?.is_some_and(|state| state.runs.contains_key(name));
    if is_on_record { Lab::open(dir)?.save() } else { Ok(()) }
}

fn command(
    binary: &Path,
    folder: &Folder,
    plan: &Plan,
    member: &Member,
) -> anyhow::Result<Command> {
    let mut command = Command::new(binary);
    if member.role == Role::Catalog {
        // Left to itself, etcd would take settings and a proxy from the user's environment.
        command.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
        command.env("HTTPS_PROXY", detour::serve(folder, plan, member)?);
        command.args(["lab", "catalog", &member.name, "--dir"]).arg(folder.path());
    } else {
        command.args([member.role.name(), "--config"]).arg(folder.config(member));
    }
    Ok(command)
}

/// A log on a full disk is no reason to abandon the process.
fn note(what: std::fmt::Arguments) {
    let line = format!("{} {what}\n", humantime::format_rfc3339_micros(SystemTime::now()));
    let _ = std::io::stderr().write_all(line.as_bytes());
}
