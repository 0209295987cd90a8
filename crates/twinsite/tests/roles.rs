//! The node, the gateway and the witness as processes, each alone with nothing in reach.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use twinsite_identity::{Authority, Identity, Terms};

const ROLES: [&str; 3] = ["node", "gateway", "witness"];

const NODE: &str = "listen = '127.0.0.1:0'
journal_bytes = 1048576
nodes = [{ id = 1, name = 'one', site = 'a', address = '127.0.0.1:1' }]
witnesses = [{ id = 0, address = '127.0.0.1:1' }]";

struct Setup {
    role: &'static str,
    root: TempDir,
}

struct Running {
    child: Child,
    address: String,
}

impl Setup {
    fn new(role: &'static str) -> Setup {
        let setup = Setup { role, root: tempfile::tempdir().unwrap() };
        let (own, holder) = match role {
            "node" => (NODE, "node/a/1"),
            "gateway" => (
                "nbd = '127.0.0.1:0'
site = 'a'
nodes = []",
                "gateway/a/1",
            ),
            _ => ("listen = '127.0.0.1:0'", "witness/1"),
        };
        setup.issue(holder, Terms::default());
        let (dir, credential) = (setup.dir(), setup.credential());
        let config = format!(
            "id = 1
dir = {dir:?}
credential = {credential:?}
manager = '127.0.0.1:1'
{own}"
        );
        std::fs::write(setup.config(), config).unwrap();
        setup
    }

    fn issue(&self, role: &str, terms: Terms) {
        let holder = Identity::new("holder", role.parse().unwrap()).unwrap();
        Authority::open_or_create(&self.authority())
            .unwrap()
            .issue_to(&self.credential(), &holder, &terms)
            .unwrap();
    }

    fn authority(&self) -> PathBuf {
        self.root.path().join(Authority::FILE)
    }

    fn files(&self) -> BTreeSet<(Option<Vec<u8>>, PathBuf)> {
        let paths = std::fs::read_dir(self.dir()).unwrap().map(|it| it.unwrap().path());
        paths.map(|path| (std::fs::read(&path).ok(), path)).collect()
    }

    fn credential(&self) -> PathBuf {
        self.root.path().join("credential.pem")
    }

    fn dir(&self) -> PathBuf {
        self.root.path().join("dir")
    }

    fn config(&self) -> PathBuf {
        self.root.path().join("config.toml")
    }

    fn spawn(&self, log: impl Into<Stdio>) -> Running {
        let mut command = Command::new(env!("CARGO_BIN_EXE_twinsite"));
        command.args([self.role, "--config"]).arg(self.config()).env_remove("TWINSITE_LOG");
        Running { child: command.stderr(log).spawn().unwrap(), address: String::new() }
    }

    /// Waits until it listens, or else returns all that it said before it failed.
    fn start(&self) -> Result<Running, String> {
        let mut running = self.spawn(Stdio::piped());
        let mut said = Vec::new();
        for line in BufReader::new(running.child.stderr.as_mut().unwrap()).lines() {
            let line = line.unwrap();
            if let Some((_, address)) = line.split_once("listening on ") {
                running.address = address.into();
                return Ok(running);
            }
            // A gateway that has stopped cleanly leaves its next run sockets that listen already.
            if line.contains("took over the sockets") {
                return Ok(running);
            }
            said.push(line);
        }
        assert_eq!(running.child.wait().unwrap().code(), Some(1), "{said:?}");
        Err(said.join("\n"))
    }

    fn expect_refusal(&self, naming: &str) {
        let Err(said) = self.start() else { panic!("the {} started", self.role) };
        assert!(said.contains(naming) && said.lines().count() == 1, "{said}");
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

#[test]
fn each_stops_cleanly_and_starts_again_even_after_a_kill() {
    for setup in ROLES.map(Setup::new) {
        let mut running = setup.start().unwrap();
        kill_process(Pid::from_child(&running.child), Signal::TERM).unwrap();
        assert!(running.child.wait().unwrap().success());
        drop(setup.start().unwrap());
        setup.start().unwrap();
    }
}

/// The thread that says "stopping" is the one that sends the heartbeats.
#[test]
fn none_waits_for_a_log_that_is_stuck() {
    for setup in ROLES.map(Setup::new) {
        let (mut log, reader) = UnixStream::pair().unwrap();
        let mut running = setup.spawn(OwnedFd::from(log.try_clone().unwrap()));
        BufReader::new(&reader).lines().find(|line| line.as_ref().unwrap().contains("listening"));
        log.set_nonblocking(true).unwrap();
        while log.write(b"\n").is_ok() {}
        log.set_nonblocking(false).unwrap();

        kill_process(Pid::from_child(&running.child), Signal::TERM).unwrap();
        let deadline = Instant::now() + Duration::from_secs(60);
        while running.child.try_wait().unwrap().is_none() {
            assert!(Instant::now() < deadline, "the {} is stuck too", setup.role);
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}

#[test]
fn each_refuses_a_folder_that_is_in_use() {
    for setup in ROLES.map(Setup::new) {
        let _first = setup.start().unwrap();
        setup.expect_refusal("another process");
    }
}

#[test]
fn each_leaves_a_strange_folder_alone() {
    for setup in ROLES.map(Setup::new) {
        std::fs::create_dir(setup.dir()).unwrap();
        std::fs::write(setup.dir().join("thesis.txt"), "precious").unwrap();
        setup.expect_refusal("thesis.txt");
        assert_eq!(std::fs::read_dir(setup.dir()).unwrap().count(), 1);
    }
}

#[test]
fn each_keeps_its_folder_and_its_files_from_other_users() {
    use std::os::unix::fs::MetadataExt;

    for setup in ROLES.map(Setup::new) {
        drop(setup.start().unwrap());
        let files = std::fs::read_dir(setup.dir()).unwrap().map(|entry| entry.unwrap().path());
        for path in files.chain([setup.dir()]) {
            assert_eq!(std::fs::metadata(&path).unwrap().mode() & 0o077, 0, "{path:?}");
        }
    }
}

#[test]
fn each_refuses_a_folder_of_another_owner_or_format() {
    for setup in ROLES.map(Setup::new) {
        drop(setup.start().unwrap());
        for marker in ["twinsite format 12 the manager", "twinsite format 99"] {
            std::fs::write(setup.dir().join("FORMAT"), marker).unwrap();
            setup.expect_refusal(marker.rsplit(' ').next().unwrap());
        }
    }
}

#[test]
fn each_refuses_a_folder_of_another_deployment_and_touches_nothing() {
    for (role, holder) in ROLES.into_iter().zip(["node/a/1", "gateway/a/1", "witness/1"]) {
        let setup = Setup::new(role);
        drop(setup.start().unwrap());
        std::fs::remove_file(setup.authority()).unwrap();
        setup.issue(holder, Terms::default());
        let before = setup.files();
        setup.expect_refusal("it belongs to the deployment");
        assert!(setup.files() == before, "the {role} has changed its folder");
        std::fs::remove_file(setup.dir().join("deployment")).unwrap();
        setup.start().unwrap();
    }
}

#[test]
fn each_stops_at_a_file_of_an_unknown_format_and_touches_nothing() {
    // The CRC-32C of this text is well known.
    let intact = [&b"123456789"[..], &0xe306_9283_u32.to_le_bytes()].concat();
    let of_all = ROLES.map(|role| (role, "removed-nodes"));
    let of_gateways = ["directory-6", "cuts-1"].map(|file| ("gateway", file));
    for (role, file) in of_all.into_iter().chain(of_gateways) {
        let setup = Setup::new(role);
        drop(setup.start().unwrap());
        std::fs::write(setup.dir().join(file), &intact).unwrap();
        let before = setup.files();
        setup.expect_refusal(&format!("{file}: it is intact but of an unknown format"));
        assert!(setup.files() == before, "the {role} has changed its folder");
    }
}

#[test]
fn each_starts_on_an_emptied_folder_and_on_a_copy_taken_while_it_ran() {
    for setup in ROLES.map(Setup::new) {
        let (dir, copy) = (setup.dir(), setup.root.path().join("copy"));
        let running = setup.start().unwrap();
        assert!(Command::new("cp").arg("-a").args([&dir, &copy]).status().unwrap().success());
        drop(running);

        std::fs::remove_dir_all(&dir).unwrap();
        std::fs::create_dir(&dir).unwrap();
        drop(setup.start().unwrap());

        std::fs::remove_dir_all(&dir).unwrap();
        std::fs::rename(&copy, &dir).unwrap();
        setup.start().unwrap();
    }
}

#[test]
fn each_names_what_is_wrong_with_its_configuration() {
    for setup in ROLES.map(Setup::new) {
        std::fs::write(setup.config(), "colour = 'red'").unwrap();
        let Err(said) = setup.start() else { panic!("the {} started", setup.role) };
        assert!(said.contains("colour"), "{said}");
    }
}

#[test]
fn each_refuses_a_credential_that_is_not_its_own_and_touches_nothing() {
    for setup in ROLES.map(Setup::new) {
        for other in ["node/a/2", "node/b/1", "gateway/a/2", "gateway/b/1", "witness/2", "admin"] {
            setup.issue(other, Terms::default());
            setup.expect_refusal(&format!("belongs to holder ({other})"));
        }
        setup.issue("admin", Terms { expires: std::time::UNIX_EPOCH, ..Terms::default() });
        setup.expect_refusal("expired at 1970");
        std::fs::remove_file(setup.credential()).unwrap();
        setup.expect_refusal("credential.pem");
        assert!(!setup.dir().exists());
    }
}

#[test]
fn a_gateway_greets_hosts_at_once() {
    let setup = Setup::new("gateway");
    let gateway = setup.start().unwrap();
    let mut greeting = [0; 8];
    TcpStream::connect(&gateway.address).unwrap().read_exact(&mut greeting).unwrap();
    assert_eq!(&greeting, b"NBDMAGIC");
}
