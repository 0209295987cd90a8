//! Follows docs/deploying.md on separate addresses, with a copy of the binary outside the checkout.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::process::{Child, Command};

use twinsite_api::admin::{Access, Client};
use twinsite_api::joining::{AskPeers, Enrol};
use twinsite_identity::Credential;
use twinsite_identity::joining::{Parts, Token};
use twinsite_protocol::types::ids::Site;
use twinsite_settings::Peers;

use crate::harness::{Expect, Lab, TWINSITE, eventually};

const PKI: &str = "w/var/lib/twinsite/pki";

/// Each machine is a folder, and an address on loopback.
struct Machines {
    /// By the path of their settings.
    running: BTreeMap<String, Child>,
    network: String,
    token: String,
    scratch: Lab,
}

impl Machines {
    /// The third site's machine `w`, and `a1` and `b1` with a node and a gateway each.
    fn with_volume() -> Machines {
        let (scratch, [x, y]) = (Lab::unstarted(), rand::random::<[u8; 2]>());
        scratch.run("cp", "").args([TWINSITE, "twinsite"]).succeeds();
        let network = format!("127.{}.{y}", x.max(2));
        let mut all = Machines { running: BTreeMap::new(), network, token: String::new(), scratch };
        let said = all.twinsite(&format!("init --root w --address {}.1", all.network)).succeeds();
        all.token = said.split_whitespace().last().unwrap().into();
        all.follow(&said);
        eventually("the manager answers", || {
            all.admin("status").output().unwrap().status.success()
        });
        let (pem, url) = (format!("{PKI}/admin.pem"), all.manager());
        let curl = format!("-sf --noproxy * --cert {pem} --cacert {pem} https://{url}/v1/groups");
        assert_eq!(all.scratch.run("curl", &curl).succeeds(), "[]");
        all.join("a1", 2, "--site a --nodes 1 --gateway");
        all.join("b1", 3, "--site b --nodes 1 --gateway");
        all.await_status("nodes a 1/1, b 1/1; gateways a 1/1, b 1/1; witnesses 1/1");
        all.add_volume("v");
        all
    }

    fn add_volume(&self, name: &str) {
        self.admin(&format!("group create {name} --prefer a")).succeeds();
        self.admin(&format!("volume create {name} --group {name} --size 1MiB")).succeeds();
        for host in ["a1", "b1"] {
            self.admin(&format!("volume attach {name} --host {host}")).succeeds();
        }
    }

    fn twinsite(&self, args: &str) -> Command {
        self.scratch.run("./twinsite", args)
    }

    fn manager(&self) -> String {
        format!("{}.1:7400", self.network)
    }

    fn admin(&self, args: &str) -> Command {
        self.twinsite(&format!("--api {} --credential {PKI}/admin.pem {args}", self.manager()))
    }

    fn await_status(&self, words: &str) {
        let status = || self.admin("status").output().unwrap().stdout;
        eventually(words, || String::from_utf8_lossy(&status()).contains(words));
    }

    fn joining(&self, name: &str, host: u8, flags: &str) -> Command {
        let Machines { network, token, .. } = self;
        self.twinsite(&format!(
            "join --root {name} --name {name} --address {network}.{host} {flags} {token}"
        ))
    }

    fn join(&mut self, name: &str, host: u8, flags: &str) {
        let said = self.joining(name, host, flags).succeeds();
        self.follow(&said);
    }

    /// Starts the processes that a command has said to run.
    fn follow(&mut self, said: &str) {
        for (_, path) in said.lines().filter_map(|line| line.split_once(" --config ")) {
            let path = path.strip_prefix(self.scratch.path("").to_str().unwrap()).unwrap();
            if path.contains("node") && !self.running.contains_key(path) {
                self.edit(path, "credential =", "journal_bytes = 16777216\ncredential =");
            }
            self.start(path);
        }
    }

    fn start(&mut self, settings: &str) {
        let role = settings.rsplit('/').next().unwrap().split(['-', '.']).next().unwrap();
        let path = |it: &str| self.scratch.path(it);
        self.running.entry(settings.into()).or_insert_with(|| {
            let log =
                File::options().create(true).append(true).open(path(&format!("{settings}.log")));
            let mut command = Command::new(path("twinsite"));
            command
                .args([role, "--config"])
                .arg(path(settings))
                .stderr(log.unwrap())
                .spawn()
                .unwrap()
        });
    }

    fn kill(&mut self, settings: &str) {
        let mut child = self.running.remove(settings).unwrap();
        child.kill().and_then(|()| child.wait()).unwrap();
    }

    fn restart(&mut self, settings: &str) {
        self.kill(settings);
        self.start(settings);
    }

    fn read(&self, file: &str) -> String {
        fs::read_to_string(self.scratch.path(file)).unwrap()
    }

    fn edit(&self, file: &str, from: &str, to: &str) {
        assert!(self.read(file).contains(from));
        fs::write(self.scratch.path(file), self.read(file).replace(from, to)).unwrap();
    }

    /// Writes at each site, and reads that at the other.
    fn expect_service(&self, volume: &str) {
        let io = |machine, command: String| {
            let uri = format!("nbd+unix:///{volume}?socket={machine}/run/twinsite/nbd");
            let mut qemu = self.scratch.run("qemu-io", &format!("-f raw {uri} -c"));
            qemu.arg(command).output().unwrap().status.success()
        };
        for machine in ["a1", "b1"] {
            eventually("the site serves", || io(machine, "read 0 4k".into()));
        }
        for (writer, reader) in [("a1", "b1"), ("b1", "a1")] {
            let pattern = rand::random::<u8>();
            assert!(io(writer, format!("write -P {pattern} 0 4k")));
            assert!(io(reader, format!("read -P {pattern} 0 4k")));
        }
    }
}

impl Drop for Machines {
    fn drop(&mut self) {
        for settings in Vec::from_iter(self.running.keys().cloned()) {
            self.kill(&settings);
            if std::thread::panicking() {
                eprintln!("--- {settings}\n{}", self.read(&format!("{settings}.log")));
            }
        }
    }
}

const MANAGER: &str = "w/etc/twinsite/manager.toml";
const NODE_A: &str = "a1/etc/twinsite/node-1.toml";
const NODE_B: &str = "b1/etc/twinsite/node-1.toml";
const GATEWAY_B: &str = "b1/etc/twinsite/gateway.toml";

fn own_file(machine: &str, process: &str, name: &str) -> String {
    format!("{machine}/var/lib/twinsite/{process}.identity/{name}")
}

#[test]
fn machines_that_join_find_each_other_and_then_need_no_manager() {
    let mut all = Machines::with_volume();
    all.expect_service("v");

    let [old, new] = [3, 9].map(|host| format!("{}.{host}:", all.network));
    all.edit(NODE_B, &old, &new);
    all.restart(NODE_B);
    all.join("a2", 4, "--site a --nodes 1 --encrypt");
    all.await_status("nodes a 2/2");
    all.await_status("encrypted on 1 node, but not on");
    all.admin("node drain a1-node-1").succeeds();
    all.admin("wait settled --timeout 2m").succeeds();
    let cache = own_file("b1", "gateway", "peers.toml");
    eventually("the gateway has the new address", || all.read(&cache).contains(&new));

    all.kill(MANAGER);
    all.restart(GATEWAY_B);
    all.expect_service("v");

    fs::remove_dir_all(all.scratch.path("w/var/lib/twinsite/manager")).unwrap();
    all.start(MANAGER);
    all.await_status("nodes a 2/2, b 1/1");
}

#[test]
fn certificates_renew_themselves_but_only_a_token_takes_them_to_a_new_authority() {
    let mut all = Machines::with_volume();
    let holders = [
        ("a1", "node-1"),
        ("a1", "gateway"),
        ("b1", "node-1"),
        ("b1", "gateway"),
        ("w", "witness"),
    ];
    let files =
        holders.map(|(at, process)| all.scratch.path(&own_file(at, process, "credential.pem")));
    let credentials = || files.iter().map(|it| Credential::load(it).unwrap());
    let key =
        || fs::read_to_string(&files[0]).unwrap().split("-----END").next().unwrap().to_owned();
    let (first_key, latest) = (key(), credentials().map(|it| it.expires()).max().unwrap());
    all.edit(MANAGER, "[joining]", "[joining]\ncertificate_seconds = 999999999");
    all.restart(MANAGER);
    eventually("all are renewed", || credentials().all(|it| it.expires() > latest));

    let rotate = |all: &Machines, step| {
        all.twinsite(&format!("certificates --dir {PKI} --rotate {step}")).succeeds()
    };
    rotate(&all, "begin");
    eventually("all trust both", || credentials().all(|it| it.authorities().len() == 2));
    rotate(&all, "switch");
    let node = Client::new(&all.manager(), Access::Credential(credentials().next().unwrap()));
    let own = Parts::split(&fs::read_to_string(&files[0]).unwrap()).unwrap().certificates;
    assert!(node.renew(own).unwrap_err().to_string().contains("present authority"));
    // `begin` has told every machine of the new authority, so it can add that to its old token.
    let file = fs::read_to_string(&files[0]).unwrap();
    let authorities = file.split("-----BEGIN CERTIFICATE-----").skip(2);
    let authorities = authorities.map(|it| it.split('-').next().unwrap().replace('\n', ""));
    let old = Vec::from_iter(all.token.split(',').take(4).map(String::from).chain(authorities));
    all.twinsite(&format!("join --root a1 {}", old.join(","))).fails_saying("former authority");
    all.token = all.twinsite("token --root w").succeeds();
    for machine in ["w", "a1", "b1"] {
        all.twinsite(&format!("join --root {machine} {}", all.token)).succeeds();
    }
    rotate(&all, "finish");
    eventually("all trust only the new", || credentials().all(|it| it.authorities().len() == 1));
    all.restart(NODE_A);
    all.admin("wait in-sync --timeout 2m").succeeds();
    all.expect_service("v");
    assert_eq!(key(), first_key);
}

#[test]
fn no_two_parties_get_one_name() {
    let all = Machines::with_volume();
    let register = |name| format!("hosts register {name} --nqn nqn.2027-01.test:{name} --site a");
    let issue = |name| format!("credential issue {name} --role admin --out {name}-again.pem");
    all.admin(&register("db1")).succeeds();
    all.admin("credential issue ann --role admin --out ann.pem").succeeds();
    all.joining("unstarted", 5, "--site a --gateway").succeeds();
    // Deployments of earlier releases have no such record.
    fs::remove_file(all.scratch.path(&format!("{PKI}/witness.joined"))).unwrap();
    all.admin("wait witness").succeeds();
    for name in ["db1", "ann", "unstarted", "witness", "manager", "a1", "a1-node-1"] {
        let join = format!("join --root x --name {name} --site a --gateway {}", all.token);
        all.twinsite(&join).fails_saying("has been used");
        all.admin(&issue(name)).fails_saying("that name");
        if name != "db1" {
            all.admin(&register(name)).fails_saying("that name");
        }
    }
    all.admin(&register("db1")).succeeds();
}

#[test]
fn a_mistake_in_joining_is_named_and_a_token_can_do_nothing_else() {
    let mut all = Machines::with_volume();
    let gateway = "--site a --gateway";
    all.twinsite("init --root w --address 127.0.0.1").fails_saying("has a manager");
    all.twinsite("init --root x --address 127.0.0.1:1").fails_saying("--address takes a host");
    all.twinsite("token --root a1").fails_saying("where `twinsite init` was run");
    all.joining("x", 5, "").fails_saying("say what this machine runs");
    all.joining("a1", 2, "--site b --nodes 2").fails_saying("in the other site");
    all.twinsite(&format!("join --root x --name a1 {gateway} {}", all.token))
        .fails_saying("has been used");
    all.twinsite(&format!("certificates --dir {PKI} database=host")).succeeds();
    all.joining("database", 5, gateway).fails_saying("has been used");

    let client = |credential| Client::new(&all.manager(), Access::Credential(credential));
    let certificates = |file: &str| Parts::split(&all.read(file)).unwrap().certificates;
    let is_refused = |error: Option<twinsite_api::admin::Error>| {
        matches!(error, Some(twinsite_api::admin::Error::Refused { status: 403, .. }))
    };
    let token = client(all.token.parse::<Token>().unwrap().credential);
    assert!(is_refused(token.status().err()));
    assert!(is_refused(token.renew(certificates(&format!("{PKI}/admin.pem"))).err()));
    let [own, other] = ["a1", "b1"].map(|it| own_file(it, "node-1", "credential.pem"));
    let node = client(Credential::load(&all.scratch.path(&own)).unwrap());
    assert!(is_refused(node.renew(certificates(&other)).err()));
    let (name, public_key) = ("x".parse().unwrap(), Parts::generate().unwrap().1);
    let enrol = Enrol { name, site: Site::A, is_node: true, public_key, address: None };
    assert!(is_refused(node.enrol(&enrol).err()));
    let cached = Peers::load(&all.scratch.path(&own_file("b1", "node-1", "peers.toml"))).nodes;
    let own = cached.into_iter().find(|it| it.site == Site::B);
    assert!(is_refused(node.peers(&AskPeers { own, revision: None }).err()));

    all.twinsite("token --root w --withdraw").succeeds();
    all.joining("x", 5, gateway).fails_saying("has been withdrawn");
    all.twinsite(&format!("join --root a1 {}", all.token)).fails_saying("has been withdrawn");
    all.token = all.twinsite("token --root w").succeeds();
    all.joining("later", 6, gateway).succeeds();
    all.token.truncate(all.token.len() - 20);
    all.joining("x", 5, gateway).fails_saying("not a whole token");
    all.token = all.twinsite("token --root w --valid-for 0s").succeeds();
    all.joining("x", 5, gateway).fails_saying("the token has expired");
    all.twinsite(&format!("init --root other --address {}.1", all.network)).succeeds();
    all.token = all.twinsite("token --root other").succeeds();
    all.joining("x", 5, gateway).fails_saying("of its cluster");
    assert!(!all.scratch.path("x").exists());
}

#[test]
fn a_machine_that_joins_again_keeps_its_place_and_leaves_out_its_removed_nodes() {
    let mut all = Machines::with_volume();
    all.join("a2", 4, "--site a --nodes 1 --rack r7");
    all.await_status("nodes a 2/2");
    all.admin("node drain a2-node-1").succeeds();
    eventually("it is removed", || {
        all.admin("node remove a2-node-1").output().unwrap().status.success()
    });

    let Machines { network, token, .. } = &all;
    let again = format!("join --root a2 --site a --address {network}.4 --nodes 2 {token}");
    let said = all.twinsite(&again).succeeds();
    assert!(said.contains("a2-node-2 has joined") && !said.contains("node-1.toml"), "{said}");
    let settings = all.read("a2/etc/twinsite/node-2.toml");
    assert!(settings.contains(r#"host = "a2""#) && settings.contains(r#"rack = "r7""#));

    // A name is given out once, even before its holder has started. A mistake does not use it up.
    let token = token.clone();
    let twin = |root| format!("join --root {root} --name twin --site a --gateway {token}");
    all.twinsite(&twin("twinsite")).fails_saying("cannot write in");
    all.twinsite(&format!("{} --nodes 1 --address a:1", twin("x"))).fails_saying("--address takes");
    let first = all.twinsite(&twin("x")).succeeds();
    all.twinsite(&twin("y")).fails_saying("has been used");
    all.twinsite(&format!("certificates --dir {PKI} twin=host")).fails_saying("that has joined");
    fs::remove_file(all.scratch.path(&format!("{PKI}/twin.joined"))).unwrap();
    for said in [first, all.twinsite(&twin("y")).succeeds()] {
        all.follow(&said);
    }
    all.await_status("gateways a 3/3");
    let doctor = all.admin("doctor").output().unwrap();
    assert!(String::from_utf8_lossy(&doctor.stdout).contains("Several gateways are called twin"));
}
