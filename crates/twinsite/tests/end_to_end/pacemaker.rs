//! Pacemaker's agents, called as it calls them, with a credential that is limited to the groups `db-*`.
//!
//! `platforms/pacemaker/tests/failover` has them in real clusters.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Command;

use serde_json::json;

use crate::harness::{Expect, Host, Lab, TWINSITE, Way, eventually, noise};

const AGENTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../platforms/pacemaker");

/// Stands for Pacemaker's, and keeps each attribute in a file.
const ATTRD_UPDATER: &str = r#"#!/bin/sh
if [ "$3" = --delete ]; then rm "$HA_RSCTMP/$2"; else printf %s "$4" >"$HA_RSCTMP/$2"; fi"#;

fn cluster() -> Lab {
    let lab = Lab::up("");
    for (volume, group, prefer) in [("v", "db-1", "a"), ("w", "db-2", "b"), ("other", "web", "a")] {
        lab.add_volume(volume, group, prefer, "8MiB");
    }
    lab.admin("credential issue cluster --role operator --groups db-* --out cluster.pem")
        .succeeds();
    fs::create_dir(lab.path("bin")).unwrap();
    symlink(TWINSITE, lab.path("bin/twinsite")).unwrap();
    fs::write(lab.path("bin/attrd_updater"), ATTRD_UPDATER).unwrap();
    fs::set_permissions(lab.path("bin/attrd_updater"), PermissionsExt::from_mode(0o755)).unwrap();
    lab.wait_in_sync();
    lab
}

fn parameters(lab: &Lab) -> [(&'static str, String); 3] {
    let api = lab.manifest()["tls_api"].as_str().unwrap().into();
    [("api", api), ("credential", "cluster.pem".into()), ("groups", "db-*".into())]
}

fn agent(lab: &Lab, name: &str) -> Command {
    let mut agent = lab.run("python3", &format!("{AGENTS}/{name}"));
    agent.env("PATH", format!("{}:{}", lab.path("bin").display(), std::env::var("PATH").unwrap()));
    agent
}

fn fence(lab: &Lab, more: &str) -> Command {
    let usual = parameters(lab).map(|(name, value)| format!("{name}={value}\n")).concat();
    fs::write(lab.path("input"), usual + &more.replace(' ', "\n")).unwrap();
    let mut agent = agent(lab, "fence_twinsite");
    agent.stdin(fs::File::open(lab.path("input")).unwrap());
    agent
}

fn served(lab: &Lab, site: &str, action: &str) -> Command {
    let mut agent = agent(lab, "served");
    agent.arg(action).envs(parameters(lab).map(|(name, it)| (format!("OCF_RESKEY_{name}"), it)));
    fs::create_dir_all(lab.path(site)).unwrap();
    agent.env("OCF_RESKEY_gateway", lab.socket(site)).env("HA_RSCTMP", lab.path(site));
    agent
}

/// The attributes of `db-1`, `db-2` and `web` at that site, after its agent has monitored.
fn attributes(lab: &Lab, site: &str) -> String {
    served(lab, site, "monitor").succeeds();
    let read = |group| fs::read_to_string(lab.path(&format!("{site}/twinsite-{group}")));
    ["db-1", "db-2", "web"].map(|group| read(group).unwrap_or("-".into())).concat()
}

fn code(command: &mut Command) -> i32 {
    command.output().unwrap().status.code().unwrap()
}

#[test]
fn an_attribute_is_zero_only_while_its_group_is_known_to_serve_the_other_site_alone() {
    let lab = &cluster();
    let both = || ["a", "b"].map(|site| attributes(lab, site));
    assert_eq!(code(&mut served(lab, "a", "monitor")), 7);
    assert_eq!(code(served(lab, "a", "start").env("OCF_RESKEY_groups", "")), 6);
    for site in ["a", "b"] {
        served(lab, site, "start").succeeds();
    }
    assert_eq!(both(), ["11-", "11-"]);
    lab.control("cut a b").succeeds();
    eventually("each group has one site", || both() == ["10-", "01-"]);
    lab.control("kill manager").succeeds();
    assert_eq!(attributes(lab, "a"), "10-");
    for step in ["start manager", "heal"] {
        lab.control(step).succeeds();
    }
    lab.wait_in_sync();
    assert_eq!(both(), ["11-", "11-"]);

    // The guests of a site that has lost only its node go on.
    lab.control("kill a-node-0").succeeds();
    for group in ["db-1", "db-2"] {
        lab.wait_alone_at(group, "b");
    }
    assert_eq!(both(), ["11-", "11-"]);
    served(lab, "a", "stop").succeeds();
    assert_eq!(fs::read_dir(lab.path("a")).unwrap().count(), 0);
}

#[test]
fn a_host_is_fenced_while_its_site_is_dead_and_its_clients_never_write_again() {
    let lab = &cluster();
    lab.admin("hosts add hypervisors a-gateway-0 b-gateway-0").succeeds();
    lab.admin("group attach db-1 --hosts hypervisors").succeeds();
    let hosts = ["v", "w", "other"].map(|volume| Host::start(lab, Way::Process, "a", volume));
    let mut disks = hosts.each_ref().map(Host::connect);
    let mut writes =
        || disks.each_mut().map(|it| it.write(0, &noise(rand::random(), 4096)).is_ok());
    assert_eq!(writes(), [true; 3]);

    fence(lab, "action=monitor").succeeds();
    fence(lab, "action=off plug=a-gatewya-0").fails_saying("no gateway or host is called");
    fence(lab, "action=off plug=a-gateway-0 groups=web").fails_saying("no group is called");
    let status = || code(&mut fence(lab, "action=status plug=a-gateway-0"));
    assert_eq!(status(), 0);
    lab.control("pause a").succeeds();
    for action in ["off", "reboot"] {
        fence(lab, &format!("action={action} plug=a-gateway-0")).succeeds();
    }
    assert_eq!(status(), 2);
    lab.control("resume a").succeeds();
    lab.wait_in_sync();
    assert_eq!(writes(), [false, false, true]);

    fence(lab, &format!("action=on plug=a-gateway-0 gateway={}", lab.socket("a"))).succeeds();
    assert_eq!((status(), writes()), (0, [false, false, true]));
    drop((disks, hosts));
    Host::start(lab, Way::Process, "a", "v").connect().write(0, &noise(1, 4096)).unwrap();
    let inherited = lab.report("volume create new --group db-1 --size 8MiB")["hosts"].clone();
    assert_eq!(inherited, json!(["a-gateway-0", "b-gateway-0"]));
}

#[test]
fn a_fence_holds_for_volumes_that_the_group_gets_afterwards() {
    let lab = &cluster();
    let run = |commands: &[&str]| commands.iter().for_each(|it| _ = lab.admin(it).succeeds());
    let hosts = |volume| lab.report(&format!("volume show {volume}"))["hosts"].clone();
    let attach = ["hosts add all a-gateway-0 b-gateway-0", "group attach --all --hosts all"];
    run(&attach);
    run(&["volume create old --group db-1 --size 8MiB", "volume delete old --yes"]);
    run(&["snapshot create s --group db-1", "group fence db-1 --host a-gateway-0 --yes"]);
    for step in ["kill manager", "start manager"] {
        lab.control(step).succeeds();
    }
    lab.wait_in_sync();
    run(&["volume create new --group db-1 --size 8MiB", "volume clone v@s clone"]);
    run(&["volume undelete old", "volume create beside --group db-2 --size 8MiB"]);
    let (both, other) = (json!(["a-gateway-0", "b-gateway-0"]), json!(["b-gateway-0"]));
    // A lab's gateways also serve what is not attached to them.
    let is_served =
        |volume| lab.try_connect("a", volume).and_then(|mut it| it.read(0, 512)).is_ok();
    let volumes = ["v", "new", "clone", "old"];
    for commands in [&[][..], &attach] {
        run(commands);
        for volume in volumes {
            assert_eq!((hosts(volume), is_served(volume)), (other.clone(), false), "{volume}");
        }
    }
    assert_eq!(hosts("beside"), both);
    assert!(lab.admin("group show db-1").succeeds().contains("a-gateway-0, until"));

    run(&["group unfence db-1 --host a-gateway-0", "volume create last --group db-1 --size 8MiB"]);
    for volume in volumes.into_iter().chain(["last"]) {
        assert_eq!(hosts(volume), both, "{volume}");
        eventually("its gateway serves it", || is_served(volume));
    }
}
