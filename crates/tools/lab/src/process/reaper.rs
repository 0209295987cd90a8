//! The reaper, which is the parent of one lab process and only waits for it to exit.
//!
//! The reaper keeps `lab.json` current after a crash or a signal from outside, and logs how the
//! process ended. It also leaves no zombie where init does not collect them, as in many containers.

use std::env::current_exe;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::SystemTime;

use anyhow::Context;

use super::{Process, Run, proxy};
use crate::folder::Folder;
use crate::lab::{Lab, State};
use crate::plan::{Member, Plan, Role};

/// Marks where each run begins in a log.
pub(crate) const STARTING: &str = "the lab is starting";

/// Starts `member` under a reaper. Neither holds on to our terminal or pipes.
pub(crate) fn spawn(folder: &Folder, member: &Member) -> anyhow::Result<Run> {
    fs::create_dir_all(folder.disk(member))?;
    let log = File::options().create(true).append(true).open(folder.log(member))?;
    let mut child = Command::new(current_exe()?)
        .args(["lab", "reap", &member.name, "--dir"])
        .arg(folder.path())
        .current_dir(folder.path())
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .stderr(log)
        .spawn()?;
    let reaper = Process::identify(child.id())?;
    let mut report = String::new();
    BufReader::new(child.stdout.take().expect("it was piped")).read_line(&mut report)?;
    std::thread::spawn(move || child.wait());
    let process = serde_json::from_str(&report);
    Ok(Run {
        process: process.with_context(|| format!("see {}", folder.log(member).display()))?,
        reaper,
    })
}

/// The reaper's main function. The command that spawned it holds the lab's lock until the run is
/// saved.
pub(crate) fn reap(dir: &Path, name: &str) -> anyhow::Result<()> {
    rustix::process::setsid().context("cannot leave the terminal's session")?;
    let folder = Folder::at(dir)?;
    let state = State::read(&folder)?.context("there is no lab")?;
    let plan = Plan::new(state.topology, state.first_port);
    let member = plan.select(name)?[0];
    note(format_args!("{STARTING} {name}"));
    let mut child = command(&folder, &plan, member)?.stdout(std::io::stderr()).spawn()?;
    let report = serde_json::to_string(&Process::identify(child.id())?)?;
    if writeln!(std::io::stdout(), "{report}").is_err() {
        // The spawner is gone, so nobody would ever know of this process or stop it.
        child.kill()?;
    }
    note(format_args!("{name} ended with {}", child.wait()?));
    Lab::open(dir)?.save()
}

fn command(folder: &Folder, plan: &Plan, member: &Member) -> anyhow::Result<Command> {
    let mut command = Command::new(current_exe()?);
    if member.role == Role::Catalog {
        // Left to itself, etcd would take settings and a proxy from the user's environment.
        command.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
        command.env("HTTPS_PROXY", proxy::serve(folder, plan, member)?);
        command.args(["lab", "catalog", &member.name, "--dir"]).arg(folder.path());
    } else {
        command.args([member.role.name(), "--config"]).arg(folder.config(member));
    }
    Ok(command)
}

/// Writes a line to the process's log. Errors are ignored, so that a full disk does not stop the
/// reaper.
fn note(what: std::fmt::Arguments) {
    let line = format!("{} {what}\n", humantime::format_rfc3339_micros(SystemTime::now()));
    let _ = std::io::stderr().write_all(line.as_bytes());
}
