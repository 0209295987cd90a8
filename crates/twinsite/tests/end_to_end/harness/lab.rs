//! One lab in a temporary folder.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;
use twinsite_audit::cores::Cores;

use super::nbd::{Connection, Failure};
use super::{Expect, PATIENCE, command, eventually};

pub(crate) const TWINSITE: &str = env!("CARGO_BIN_EXE_twinsite");
pub(crate) const SMALL_JOURNAL: &str = "--journal-size 64MiB";

/// Commands run in a scratch folder, and name the lab inside it by the relative path `lab`.
pub(crate) struct Lab {
    scratch: TempDir,
    _cores: Cores,
}

impl Lab {
    /// Builds `NAME.so` for `LD_PRELOAD`, from C that gives faults to reads, writes and syncs.
    pub(crate) fn build_disk_faults(&self, name: &str, source: &str) -> PathBuf {
        let queued = include_str!("../../../../../checks/check/recorder/queued_io.c");
        std::fs::write(self.path("queued_io.c"), queued).unwrap();
        std::fs::write(self.path(&format!("{name}.c")), source).unwrap();
        let arguments = format!("-shared -fPIC -O1 queued_io.c {name}.c -o {name}.so -ldl");
        self.run("cc", &arguments).succeeds();
        self.path(&format!("{name}.so"))
    }

    pub(crate) fn unstarted() -> Lab {
        let root = std::env::var_os("TMPDIR").unwrap_or(env!("CARGO_TARGET_TMPDIR").into());
        Lab { _cores: Cores::take_for_story().unwrap(), scratch: TempDir::new_in(root).unwrap() }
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
        self.admin(&format!("wait in-sync --timeout {}s", PATIENCE.as_secs())).succeeds();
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

    /// A string at the top level of the process's settings.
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
        self.try_connect(site, volume).unwrap()
    }

    /// A site that neither serves nor reaches the manager refuses the handshake.
    pub(crate) fn try_connect(&self, site: &str, volume: &str) -> Result<Connection, Failure> {
        Connection::open(&self.gateway(site), volume)
    }

    #[track_caller]
    pub(crate) fn await_connection(&self, site: &str, volume: &str) -> Connection {
        let mut connection = None;
        eventually("the site serves, and a handshake succeeds", || {
            if Connection::is_unserved(&self.gateway(site), volume) {
                return false;
            }
            connection = self.try_connect(site, volume).ok();
            connection.is_some()
        });
        connection.unwrap()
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
        // It fails only where the test never made a lab.
        let _ = self.control("down").output();
    }
}

#[track_caller]
fn named(list: &Value, name: &str) -> Value {
    let found = list.as_array().unwrap().iter().find(|item| item["name"] == name);
    found.unwrap_or_else(|| panic!("no {name} in {list}")).clone()
}
