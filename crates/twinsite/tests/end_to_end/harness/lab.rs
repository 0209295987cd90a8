//! One lab in a temporary folder.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Condvar, Mutex};

use serde_json::Value;
use tempfile::TempDir;

use super::nbd::Connection;
use super::{Expect, TIMEOUT, command, eventually};

pub(crate) const TWINSITE: &str = env!("CARGO_BIN_EXE_twinsite");
pub(crate) const SMALL_JOURNAL: &str = "--journal-size 64MiB";

/// A lab for one test. Commands run in a scratch folder, and name the lab inside it by the relative
/// path `lab`.
pub(crate) struct Lab {
    scratch: TempDir,
    _permit: Permit,
}

impl Lab {
    pub(crate) fn unstarted() -> Lab {
        Lab {
            _permit: Permit::wait(),
            scratch: TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap(),
        }
    }

    pub(crate) fn up(flags: &str) -> Lab {
        let lab = Lab::unstarted();
        lab.control(&format!("up --detach {SMALL_JOURNAL} {flags}")).succeeds();
        lab
    }

    /// A lab with the volume `v` in the group `g`, which prefers site a.
    pub(crate) fn with_volume(size: &str) -> Lab {
        let lab = Lab::up("");
        lab.add_volume("v", "g", "a", size);
        lab
    }

    pub(crate) fn add_volume(&self, volume: &str, group: &str, prefer: &str, size: &str) {
        self.admin(&format!("group create {group} --prefer {prefer}")).succeeds();
        self.admin(&format!("volume create {volume} --group {group} --size {size}")).succeeds();
    }

    pub(crate) fn path(&self, relative: &str) -> PathBuf {
        self.scratch.path().join(relative)
    }

    pub(crate) fn run(&self, program: &str, args: &str) -> Command {
        let mut command = command(program, args);
        command.current_dir(self.scratch.path());
        command
    }

    pub(crate) fn control(&self, args: &str) -> Command {
        self.run(TWINSITE, &format!("lab {args} --dir lab"))
    }

    pub(crate) fn admin(&self, args: &str) -> Command {
        self.run(TWINSITE, &format!("--lab lab {args}"))
    }

    #[track_caller]
    pub(crate) fn report(&self, args: &str) -> Value {
        serde_json::from_str(&self.admin(args).arg("--json").succeeds()).unwrap()
    }

    #[track_caller]
    pub(crate) fn group(&self, name: &str) -> Value {
        named(&self.report("status")["groups"], name)
    }

    #[track_caller]
    pub(crate) fn wait_in_sync(&self) {
        self.admin(&format!("wait in-sync --timeout {}s", TIMEOUT.as_secs())).succeeds();
    }

    #[track_caller]
    pub(crate) fn wait_alone_at(&self, group: &str, site: &str) {
        eventually(&format!("{group} runs at {site} alone"), || {
            let status = self.group(group);
            status["state"] == "single-site" && status["serving_sites"] == serde_json::json!([site])
        });
    }

    pub(crate) fn manifest(&self) -> Value {
        serde_json::from_slice(&fs::read(self.path("lab/lab.json")).unwrap()).unwrap()
    }

    pub(crate) fn process(&self, name: &str) -> Value {
        named(&self.manifest()["processes"], name)
    }

    /// Returns the string setting `key` from the top level of a process's settings file.
    pub(crate) fn setting(&self, process: &str, key: &str) -> String {
        let text = fs::read_to_string(self.path(&format!("lab/config/{process}.toml"))).unwrap();
        text.parse::<toml::Table>().unwrap()[key].as_str().unwrap().to_owned()
    }

    pub(crate) fn pid(&self, name: &str) -> Option<u64> {
        self.process(name)["pid"].as_u64()
    }

    pub(crate) fn gateway(&self, site: &str) -> String {
        self.process(&format!("{site}-gateway-0"))["nbd"].as_str().unwrap().to_owned()
    }

    pub(crate) fn uri(&self, site: &str, volume: &str) -> String {
        format!("nbd://{}/{volume}", self.gateway(site))
    }

    #[track_caller]
    pub(crate) fn connect(&self, site: &str, volume: &str) -> Connection {
        Connection::open(&self.gateway(site), volume).unwrap()
    }

    fn print_logs(&self) {
        let status = self.admin("status").output().map(|output| output.stdout).unwrap_or_default();
        eprintln!("--- status\n{}", String::from_utf8_lossy(&status));
        for log in fs::read_dir(self.path("lab/logs")).into_iter().flatten().flatten() {
            let text = fs::read_to_string(log.path()).unwrap_or_default();
            let lines: Vec<&str> = text.lines().collect();
            let tail = lines[lines.len().saturating_sub(25)..].join("\n");
            eprintln!("--- {}\n{tail}", log.file_name().display());
        }
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.print_logs();
        }
        // `lab down` fails only if the test never started its lab.
        let _ = self.control("down").output();
    }
}

#[track_caller]
fn named(list: &Value, name: &str) -> Value {
    let found = list.as_array().unwrap().iter().find(|item| item["name"] == name);
    found.unwrap_or_else(|| panic!("no {name} in {list}")).clone()
}

/// A permit to run one lab. With more labs than the cores can run, the nodes' leases would expire.
struct Permit;

static RUNNING: Mutex<usize> = Mutex::new(0);
static ENDED: Condvar = Condvar::new();

impl Permit {
    fn wait() -> Permit {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let most = (cores / 4).clamp(1, 4);
        *ENDED.wait_while(RUNNING.lock().unwrap(), |running| *running >= most).unwrap() += 1;
        Permit
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        *RUNNING.lock().unwrap() -= 1;
        ENDED.notify_one();
    }
}
