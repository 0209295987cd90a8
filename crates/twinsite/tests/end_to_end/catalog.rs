//! The catalog is down, old or empty, and managers come and go.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};

use crate::harness::{Expect, KIB, Lab, Load, MIB, PATIENCE, SITES, TWINSITE, eventually};

const ETCD: &str = "--catalog etcd";

/// A kind of catalog, and the role whose folders hold it.
#[derive(Clone, Copy)]
struct Kind {
    flag: &'static str,
    keeper: &'static str,
}

const IN_MANAGER: Kind = Kind { flag: "--catalog embedded", keeper: "manager" };
const IN_ETCD: Kind = Kind { flag: ETCD, keeper: "catalog" };

fn processes(lab: &Lab, role: &str) -> Vec<Value> {
    let manifest = lab.manifest();
    let all = manifest["processes"].as_array().unwrap();
    all.iter().filter(|process| process["role"] == role).cloned().collect()
}

fn names(list: &Value, key: &str) -> Vec<String> {
    list.as_array().unwrap().iter().map(|it| it[key].as_str().unwrap().to_owned()).collect()
}

fn volumes(lab: &Lab) -> Vec<String> {
    let mut volumes = names(&lab.report("volume list")["volumes"], "name");
    volumes.sort();
    volumes
}

/// Does something to the folders that hold the catalog, while no manager has it in memory.
fn while_stopped(lab: &Lab, kind: Kind, tamper: impl Fn(&str)) {
    let roles = [kind.keeper, "manager"];
    roles.iter().for_each(|role| drop(lab.control(&format!("kill {role}")).succeeds()));
    processes(lab, kind.keeper).iter().for_each(|it| tamper(it["dir"].as_str().unwrap()));
    roles.iter().for_each(|role| drop(lab.control(&format!("start {role}")).succeeds()));
    wait_for_catalog(lab, "up");
}

/// And for the manager to hear every node that runs.
fn wait_for_catalog(lab: &Lab, state: &str) {
    eventually(&format!("the catalog is {state}"), || {
        let answer = lab.admin("status --json").output().unwrap().stdout;
        let Ok(status) = serde_json::from_slice::<Value>(&answer) else { return false };
        let as_it_is =
            |node: &Value| node["reachable"] == lab.pid(node["name"].as_str().unwrap()).is_some();
        status["catalog"] == state && status["nodes"].as_array().unwrap().iter().all(as_it_is)
    });
}

/// Empty unless it is in office.
fn ask_the_preferred_manager(lab: &Lab, command: &str) -> String {
    let manifest = lab.manifest();
    let [api, token] = ["api", "token_file"].map(|key| manifest[key].as_str().unwrap());
    let command = format!("--api {api} --credential {token} {command} --json");
    String::from_utf8_lossy(&lab.run(TWINSITE, &command).output().unwrap().stdout).into_owned()
}

fn wait_until_settled(lab: &Lab) {
    lab.admin(&format!("wait settled --timeout {}s", PATIENCE.as_secs())).succeeds();
}

/// What a node is told at its start must do no harm either.
/// The catalog lacks some group, so the operator vouches for the witness.
fn restart_everything(lab: &Lab) {
    lab.control("down").succeeds();
    // The lab is up only once etcd is, and the hosts' handshakes would not wait that long.
    std::thread::scope(|scope| {
        scope.spawn(|| vouch(lab));
        lab.control("up --detach").succeeds();
    });
}

/// Ends the wait of a witness that no catalog can vouch for.
pub(crate) fn vouch(lab: &Lab) {
    let witness = |args| lab.admin(&format!("witness {args} --config lab/config/witness-0.toml"));
    eventually("the witness waits", || {
        String::from_utf8_lossy(&witness("waiting").output().unwrap().stdout).contains("GROUP ID")
    });
    witness("vouch --all --accept-data-loss").succeeds();
}

fn an_empty_catalog_deletes_nothing_and_a_backup_restores_it(kind: Kind) {
    let lab = Lab::up(kind.flag);
    lab.add_volume("v", "g", "a", "8MiB");
    lab.add_volume("gone", "h", "b", "1MiB");
    lab.admin("catalog backup early").succeeds();
    lab.admin("volume delete gone").succeeds();
    lab.admin("group delete h").succeeds();
    lab.add_volume("w", "k", "b", "1MiB");
    let data = lab.fill("a", "w", 0, MIB);
    lab.admin("catalog backup late").succeeds();
    let hosts = SITES.map(|site| Load::start(&lab, site, "v"));

    while_stopped(&lab, kind, |dir| fs::remove_dir_all(dir).unwrap());
    assert_eq!(volumes(&lab), [""; 0]);
    hosts.iter().for_each(Load::wait_for_writes);
    assert_eq!(hosts.each_ref().map(Load::errors), [0, 0]);
    restart_everything(&lab);
    lab.expect_contents("b", "w", &data);

    let whole = fs::read(lab.path("late")).unwrap();
    fs::write(lab.path("torn"), &whole[..whole.len() / 2]).unwrap();
    lab.admin("catalog restore torn").fails_saying("nothing was restored");
    assert_eq!(lab.report("catalog restore late"), json!({"groups": 2, "volumes": 2}));
    assert_eq!(lab.report("catalog restore early"), json!({"groups": 0, "volumes": 0}));
    lab.admin("volume create new --group g --size 1MiB").succeeds();
    assert_eq!(volumes(&lab), ["new", "v", "w"]);
    lab.expect_mirrored("k", "w", &data);
    hosts.into_iter().for_each(|host| host.finish(&lab));
}

fn an_old_catalog_deletes_nothing_and_moves_nothing_back(kind: Kind) {
    let lab = Lab::up(&format!("{} --nodes-per-site 2", kind.flag));
    lab.add_volume("v", "g", "a", "8MiB");
    let hosts = SITES.map(|site| Load::start(&lab, site, "v"));
    while_stopped(&lab, kind, |dir| {
        drop(lab.run("cp", "-a").args([dir, &format!("{dir}.old")]).succeeds())
    });

    let holders = || names(&lab.group("g")["copies"], "node");
    let first = holders();
    first.iter().for_each(|node| drop(lab.admin(&format!("node drain {node}")).succeeds()));
    wait_until_settled(&lab);
    let moved = holders();
    assert!(moved.iter().all(|node| !first.contains(node)), "{first:?} became {moved:?}");
    lab.admin("volume create later --group g --size 1MiB").succeeds();
    lab.add_volume("w", "h", "b", "1MiB");
    let data = ["later", "w"].map(|volume| (volume, lab.fill("a", volume, 0, MIB)));
    lab.admin("catalog backup new").succeeds();

    while_stopped(&lab, kind, |dir| {
        fs::remove_dir_all(dir).unwrap();
        fs::rename(format!("{dir}.old"), dir).unwrap();
    });
    assert_eq!(volumes(&lab), ["v"]);
    wait_until_settled(&lab);
    assert_eq!(holders(), moved);
    hosts.iter().for_each(Load::wait_for_writes);
    assert_eq!(hosts.each_ref().map(Load::errors), [0, 0]);
    restart_everything(&lab);
    data.iter().for_each(|(volume, data)| lab.expect_contents("b", volume, data));

    assert_eq!(lab.report("catalog restore new"), json!({"groups": 1, "volumes": 2}));
    lab.expect_mirrored("g", "later", &data[0].1);
    lab.expect_mirrored("h", "w", &data[1].1);
    hosts.into_iter().for_each(|host| host.finish(&lab));
}

fn with_no_backup_the_volumes_are_adopted_and_can_be_moved(kind: Kind) {
    let lab = Lab::up(&format!("{} --nodes-per-site 2", kind.flag));
    lab.add_volume("v", "g", "a", "1MiB");
    let data = lab.fill("a", "v", 0, MIB);
    let holders = names(&lab.group("g")["copies"], "node");
    while_stopped(&lab, kind, |dir| fs::remove_dir_all(dir).unwrap());
    lab.admin(&format!("node drain {}", holders[0])).fails_saying("catalog adopt");
    eventually("every gateway reports", || {
        lab.report("status")["gateways"].as_array().unwrap().len() == SITES.len()
    });

    assert_eq!(lab.report("catalog adopt"), json!({"groups": 1, "volumes": 1}));
    holders.iter().for_each(|node| drop(lab.admin(&format!("node drain {node}")).succeeds()));
    wait_until_settled(&lab);
    holders.iter().for_each(|node| drop(lab.admin(&format!("node remove {node}")).succeeds()));
    SITES.iter().for_each(|site| lab.expect_contents(site, "v", &data));
}

macro_rules! on_both {
    ($($test:ident),*) => {$(
        mod $test {
            #[test]
            fn embedded() {
                super::$test(super::IN_MANAGER);
            }

            #[test]
            fn etcd() {
                super::$test(super::IN_ETCD);
            }
        }
    )*};
}

on_both!(
    an_empty_catalog_deletes_nothing_and_a_backup_restores_it,
    an_old_catalog_deletes_nothing_and_moves_nothing_back,
    with_no_backup_the_volumes_are_adopted_and_can_be_moved
);

/// Leaves the group `g` on `site` alone, with a write at risk. Returns what the other site has.
fn expose(lab: &Lab, site: &str) -> Vec<u8> {
    lab.add_volume("v", "g", site, "1MiB");
    let mirrored = lab.fill(site, "v", 0, MIB);
    lab.split(&[("g", site)]);
    lab.fill(site, "v", 0, 4 * KIB);
    eventually("the exposure is known", || lab.group("g")["at_risk"]["writes"].as_u64() > Some(0));
    mirrored
}

#[test]
fn status_and_promote_outlive_either_site_with_the_active_manager_in_it() {
    for (lost, left) in [("a", "b"), ("b", "a")] {
        let lab = Lab::up(ETCD);
        lab.control("kill manager-0").succeeds();
        lab.control(&format!("kill {left}-manager-0")).succeeds();
        wait_for_catalog(&lab, "up");
        lab.control(&format!("start {left}-manager-0")).succeeds();
        // Across the cut only the witness hears both sites.
        let mirrored = expose(&lab, lost);

        lab.control(&format!("power-loss {lost}")).succeeds();
        eventually("the group is unavailable", || lab.group("g")["state"] == "unavailable");
        assert!(lab.group("g")["at_risk"]["writes"].as_u64() > Some(0));
        lab.admin(&format!("group promote g --site {left} --accept-data-loss")).succeeds();
        lab.expect_contents(left, "v", &mirrored);
        lab.admin("volume create w --group g --size 1MiB").succeeds();

        lab.control("heal").succeeds();
        lab.control(&format!("start {lost}")).succeeds();
        lab.expect_mirrored("g", "v", &mirrored);
    }
}

#[test]
fn a_group_that_has_moved_and_lost_its_survivor_is_shown_and_promoted_after_a_restore() {
    let lab = Lab::up(&format!("{} --nodes-per-site 2", IN_MANAGER.flag));
    lab.add_volume("v", "g", "a", "1MiB");
    let data = lab.fill("a", "v", 0, MIB);
    lab.admin("catalog backup old").succeeds();
    let holders = || names(&lab.group("g")["copies"], "node");
    holders().iter().for_each(|node| drop(lab.admin(&format!("node drain {node}")).succeeds()));
    wait_until_settled(&lab);
    let moved = holders();
    lab.split(&[("g", "a")]);
    lab.control("kill a").succeeds();

    while_stopped(&lab, IN_MANAGER, |dir| fs::remove_dir_all(dir).unwrap());
    lab.admin("catalog restore old").succeeds();
    eventually("the copies are shown where they are", || holders() == moved);
    lab.admin("group promote g --site b --accept-data-loss").succeeds();
    lab.expect_contents("b", "v", &data);
    lab.admin("volume grow v --size 2MiB").succeeds();
}

#[test]
fn an_ex_survivor_keeps_a_volume_that_the_site_promoted_after_a_restore_never_had() {
    let lab = Lab::with_volume("1MiB");
    lab.split(&[("g", "a")]);
    lab.admin("volume create w --group g --size 1MiB").succeeds();
    let data = lab.fill("a", "w", 0, MIB);
    lab.admin("catalog backup saved").succeeds();
    lab.control("kill a-node-0").succeeds();

    while_stopped(&lab, IN_MANAGER, |dir| fs::remove_dir_all(dir).unwrap());
    lab.admin("catalog restore saved").succeeds();
    lab.admin("group promote g --site b --accept-data-loss").succeeds();
    lab.control("heal").succeeds();
    lab.control("start a-node-0").succeeds();
    wait_until_settled(&lab);
    eventually("the volume is kept", || lab.group("g")["diverged_bytes"] == MIB);
    let kept = lab.report("group diverged g");
    let list = Path::new(kept["volumes"][0]["path"].as_str().unwrap());
    assert!(fs::read(list.with_extension("raw")).unwrap() == data);
}

/// Site b is promoted, and goes down. The witness and the catalog are lost, and the operator vouches
/// for the former survivor, which serves again until the backup is restored. Returns what it has, and what site b has.
fn stop_a_former_survivor_by_a_restore() -> (Lab, Vec<u8>, Vec<u8>) {
    let lab = Lab::up(IN_MANAGER.flag);
    lab.add_volume("v", "g", "a", "1MiB");
    lab.split(&[("g", "a")]);
    let given_up = lab.fill("a", "v", 0, MIB);
    for step in ["kill a", "heal"] {
        lab.control(step).succeeds();
    }
    eventually("the group is unavailable", || lab.group("g")["state"] == "unavailable");
    lab.admin("group promote g --site b --accept-data-loss").succeeds();
    let promoted = lab.fill("b", "v", 0, MIB);
    eventually("the backup has the promotion", || {
        lab.admin("catalog backup saved").succeeds();
        let backup: Value = serde_json::from_slice(&fs::read(lab.path("saved")).unwrap()).unwrap();
        backup.to_string().contains(r#""promotions":1"#)
    });
    for step in ["kill b", "kill witness-0", "wipe witness-0"] {
        lab.control(step).succeeds();
    }
    while_stopped(&lab, IN_MANAGER, |dir| fs::remove_dir_all(dir).unwrap());
    for step in ["start witness-0", "start a"] {
        lab.control(step).succeeds();
    }
    vouch(&lab);
    lab.expect_contents("a", "v", &given_up);
    // On a busy machine the command may end before it has heard the survivor stop.
    eventually("the backup is restored", || {
        lab.admin("catalog restore saved").output().unwrap().status.success()
    });
    eventually("the former survivor has stopped", || {
        lab.try_connect("a", "v").and_then(|mut it| it.read(0, 4 * KIB)).is_err()
    });
    (lab, given_up, promoted)
}

#[test]
fn a_former_survivor_that_a_restore_has_stopped_gets_the_promoted_sites_data() {
    let (lab, _, promoted) = stop_a_former_survivor_by_a_restore();
    lab.control("start b").succeeds();
    lab.expect_mirrored("g", "v", &promoted);
}

#[test]
fn copies_that_have_moved_since_a_restored_promotion_was_abandoned_can_be_promoted() {
    let lab = Lab::up(&format!("{} --nodes-per-site 2", IN_MANAGER.flag));
    let control = |steps: &[&str]| steps.iter().for_each(|it| drop(lab.control(it).succeeds()));
    lab.add_volume("v", "g", "a", "1MiB");
    let first = lab.group("g")["copies"].as_array().unwrap().clone();
    lab.split(&[("g", "a")]);
    lab.fill("a", "v", 0, MIB);
    control(&["kill a", "heal"]);
    lab.admin("group promote g --site b --accept-data-loss").succeeds();
    eventually("the backup has the promotion", || {
        lab.admin("catalog backup saved").succeeds();
        let backup: Value = serde_json::from_slice(&fs::read(lab.path("saved")).unwrap()).unwrap();
        backup.to_string().contains(r#""promotions":1"#)
    });

    // The group is rebuilt around the former survivor, and then moves to the other nodes.
    control(&["kill b", "wipe b", "kill witness-0", "wipe witness-0"]);
    while_stopped(&lab, IN_MANAGER, |dir| fs::remove_dir_all(dir).unwrap());
    control(&["start witness-0", "start a", "start b"]);
    vouch(&lab);
    eventually("it is adopted", || lab.admin("catalog adopt").output().unwrap().status.success());
    lab.wait_in_sync();
    for node in first.iter().map(|copy| copy["node"].as_str().unwrap()) {
        lab.admin(&format!("node drain {node}")).succeeds();
        eventually("the copy has moved", || {
            let copies = lab.report("status")["groups"][0]["copies"].take();
            copies.as_array().unwrap().iter().all(|it| it["node"] != node)
        });
        control(&[&format!("kill {node}"), &format!("wipe {node}")]);
    }
    let newest = lab.fill("a", "v", 0, MIB);

    control(&["kill a", "kill b", "kill witness-0"]);
    while_stopped(&lab, IN_MANAGER, |dir| fs::remove_dir_all(dir).unwrap());
    lab.admin("catalog restore saved").succeeds();
    control(&["start witness-0", "start a", "start b"]);
    lab.expect_status_says(&["No copy of group g is current"]);
    let promote = "group promote g --site a --accept-data-loss";
    eventually("the moved copy is offered", || {
        let refusal = lab.admin(promote).output().unwrap().stderr;
        String::from_utf8_lossy(&refusal).contains("--accept-older-image")
    });
    lab.admin(promote).arg("--accept-older-image").succeeds();
    lab.expect_mirrored("g", "v", &newest);
}

#[test]
fn a_former_survivor_that_a_restore_has_stopped_can_be_promoted() {
    let (lab, given_up, _) = stop_a_former_survivor_by_a_restore();
    for step in ["wipe b-node-0", "start b-node-0"] {
        lab.control(step).succeeds();
    }
    lab.admin("group promote g --site a --accept-data-loss --accept-older-image").succeeds();
    lab.expect_contents("a", "v", &given_up);
    lab.wait_in_sync();
}

#[test]
fn with_etcd_down_status_promote_and_backup_work_and_changes_are_refused() {
    let lab = Lab::up(ETCD);
    let mirrored = expose(&lab, "a");
    lab.control("kill catalog").succeeds();
    lab.control("power-loss a").succeeds();
    lab.expect_status_says(&["The catalog is down", "unavailable"]);
    lab.admin("group promote g --site b --accept-data-loss").succeeds();
    lab.expect_contents("b", "v", &mirrored);
    lab.admin("volume create w --group g --size 1MiB").fails_saying("catalog");
    lab.admin("catalog backup saved").succeeds();
    assert!(fs::read_to_string(lab.path("saved")).unwrap().contains("\"v\""));

    lab.control("heal").succeeds();
    lab.control("start a-node-0").succeeds();
    lab.control("start a-gateway-0").succeeds();
    lab.wait_in_sync();

    lab.control("start catalog").succeeds();
    wait_for_catalog(&lab, "up");
    lab.admin("volume create w --group g --size 1MiB").succeeds();
    assert!(lab.admin("events").succeeds().contains("promoted at site b"));
    lab.expect_mirrored("g", "v", &mirrored);
}

/// Where `catalog-0` serves its clients, by the link's route to it.
fn etcd_port(lab: &Lab) -> String {
    let settings = fs::read_to_string(lab.path("lab/config/link-0.toml")).unwrap();
    let mut routes = settings.split("[[routes]]").skip(1).filter(|it| it.contains("\"catalog-0\""));
    let (_, rest) = routes.find_map(|it| it.split_once("target = \"127.0.0.1:")).unwrap();
    rest.split_once('"').unwrap().0.to_owned()
}

/// Raises or clears the alarm by which etcd refuses writes once it has reached its quota.
fn set_etcd_full(lab: &Lab, is_full: bool) {
    let action = if is_full { "ACTIVATE" } else { "DEACTIVATE" };
    let alarm = json!({"action": action, "memberID": "1", "alarm": "NOSPACE"});
    call_etcd(lab, "maintenance/alarm", &alarm);
}

fn call_etcd(lab: &Lab, path: &str, body: &Value) -> Value {
    let port = etcd_port(lab);
    let request = format!(
        "--noproxy * --fail --cacert lab/credentials/etcd/catalog-0/ca-cert.pem \
         --cert lab/credentials/etcd/manager-0.pem https://127.0.0.1:{port}/v3/{path}"
    );
    let mut answer = Vec::new();
    eventually("etcd answers", || {
        let curl = lab.run("curl", &request).args(["--data", &body.to_string()]).output().unwrap();
        answer = curl.stdout;
        curl.status.success()
    });
    serde_json::from_slice(&answer).unwrap()
}

/// The test keeps renewing the old leases, as an etcd that restarts does once.
#[test]
fn a_restarted_manager_does_not_wait_for_its_former_lease() {
    let lab = Lab::up(ETCD);
    let is_in_office = || ask_the_preferred_manager(&lab, "volume list").contains("volumes");
    eventually("the preferred manager is in office", is_in_office);
    let former = call_etcd(&lab, "lease/leases", &json!({}));
    lab.control("power-loss manager-0").succeeds();
    lab.control("start manager-0").succeeds();
    eventually("it is back in office", || {
        for lease in former["leases"].as_array().unwrap() {
            call_etcd(&lab, "lease/keepalive", lease);
        }
        is_in_office()
    });
}

#[test]
fn with_etcd_full_status_promote_and_backup_work_after_every_manager_has_restarted() {
    let lab = Lab::up(ETCD);
    let mirrored = expose(&lab, "a");
    set_etcd_full(&lab, true);
    lab.control("kill a-node-0").succeeds();
    lab.control("kill manager").succeeds();
    lab.control("heal").succeeds();
    lab.control("start manager").succeeds();
    wait_for_catalog(&lab, "down");
    lab.admin("group promote g --site b --accept-data-loss").succeeds();
    lab.expect_contents("b", "v", &mirrored);
    lab.admin("catalog backup saved").succeeds();
    lab.admin("volume create w --group g --size 1MiB").fails_saying("catalog");

    set_etcd_full(&lab, false);
    wait_for_catalog(&lab, "up");
    eventually("the preferred manager is in office", || {
        ask_the_preferred_manager(&lab, "status").contains("\"up\"")
    });
    lab.admin("volume create w --group g --size 1MiB").succeeds();
}

#[test]
fn a_manager_whose_certificate_has_expired_makes_way() {
    let lab = Lab::up(ETCD);
    let is_in_office = || ask_the_preferred_manager(&lab, "volume list").contains("volumes");
    eventually("the preferred manager is in office", is_in_office);
    let renew = "certificates --dir lab/credentials --renew --valid-for 15s manager-0=manager";
    lab.run(TWINSITE, renew).succeeds();
    eventually("it has withdrawn", || {
        fs::read_to_string(lab.path("lab/logs/manager-0.log")).unwrap().contains("does not stand")
    });
    wait_for_catalog(&lab, "up");
    lab.add_volume("v", "g", "a", "1MiB");
}

#[test]
fn a_manager_that_no_node_can_call_makes_way() {
    let lab = Lab::up(ETCD);
    let is_in_office = || ask_the_preferred_manager(&lab, "volume list").contains("volumes");
    eventually("the preferred manager is in office", is_in_office);
    // It keeps its path to etcd, as it would if a firewall blocked only its own port.
    for role in ["node", "gateway", "witness"] {
        for name in names(&processes(&lab, role).into(), "name") {
            lab.control(&format!("cut {name} manager-0")).succeeds();
        }
    }
    eventually("it has withdrawn", || !is_in_office());
    wait_for_catalog(&lab, "up");
    lab.add_volume("v", "g", "a", "1MiB");

    // It stands again once the nodes call it.
    for step in ["heal", "kill a-manager-0", "kill b-manager-0"] {
        lab.control(step).succeeds();
    }
    eventually("the preferred manager is back in office", is_in_office);
}

#[test]
fn a_manager_that_has_been_revoked_leaves_the_lead_to_another() {
    let lab = Lab::up(ETCD);
    let is_in_office = || ask_the_preferred_manager(&lab, "volume list").contains("volumes");
    eventually("the preferred manager is in office", is_in_office);
    lab.admin("credential revoke a-manager-0 --unlisted").succeeds();
    for step in ["kill b-manager-0", "kill manager-0"] {
        lab.control(step).succeeds();
    }
    eventually("the revoked one has been elected, and has withdrawn", || {
        let log = std::fs::read_to_string(lab.path("lab/logs/a-manager-0.log")).unwrap();
        log.contains("has been revoked, so it does not stand")
    });
    lab.control("start b-manager-0").succeeds();
    wait_for_catalog(&lab, "up");
    lab.add_volume("v", "g", "a", "1MiB");
}

#[test]
fn etcds_authority_is_replaced_whether_or_not_its_members_are_restarted() {
    let lab = Lab::up(ETCD);
    for step in ["begin", "switch", "finish"] {
        let rotate = format!("certificates --dir lab/credentials/etcd --rotate {step}");
        lab.run(TWINSITE, &rotate).succeeds();
    }
    for (role, group) in [("manager", "g"), ("catalog", "h")] {
        lab.control(&format!("kill {role}")).succeeds();
        lab.control(&format!("start {role}")).succeeds();
        eventually("a change is saved", || {
            let create = format!("group create {group} --prefer a");
            let output = lab.admin(&create).output().unwrap();
            output.status.success() || String::from_utf8_lossy(&output.stderr).contains("exists")
        });
    }
}

/// etcd reads its authorities only when it starts.
#[test]
fn etcd_accepts_the_managers_after_many_rotations_without_a_restart() {
    let lab = Lab::up(ETCD);
    lab.control("kill manager").succeeds();
    for step in ["begin", "switch", "finish"].repeat(10) {
        let rotate = format!("certificates --dir lab/credentials/etcd --rotate {step}");
        lab.run(TWINSITE, &rotate).succeeds();
    }
    let log = || fs::read_to_string(lab.path("lab/logs/manager-0.log")).unwrap();
    let start = log().len();
    lab.control("start manager").succeeds();
    eventually("the preferred manager is in office", || {
        log()[start..].contains("is the active one")
    });
}

#[test]
fn a_wait_outlives_a_manager_that_dies_and_one_that_makes_way() {
    let lab = Lab::up(ETCD);
    lab.add_volume("v", "g", "a", "8MiB");
    lab.control("kill b-node-0").succeeds();
    let mut wait = lab.admin(&format!("wait in-sync --timeout {}s", 3 * PATIENCE.as_secs()));
    std::thread::scope(|scope| {
        scope.spawn(|| wait.succeeds());
        lab.wait_alone_at("g", "a");
        lab.control("kill manager-0").succeeds();
        wait_for_catalog(&lab, "up");
        lab.control("start manager-0").succeeds();
        eventually("the preferred manager is back in office", || {
            ask_the_preferred_manager(&lab, "volume list").contains("\"v\"")
        });
        lab.control("start b-node-0").succeeds();
    });
}

#[test]
fn a_manager_that_slept_through_its_succession_undoes_nothing() {
    let lab = Lab::up(&format!("{ETCD} --nodes-per-site 2 --repair-after 3s"));
    lab.add_volume("v", "g", "a", "8MiB");
    let hosts = SITES.map(|site| Load::start(&lab, site, "v"));
    let holders = || names(&lab.group("g")["copies"], "node");
    let victim = holders().remove(0);
    lab.control("pause manager-0").succeeds();
    lab.control(&format!("kill {victim}")).succeeds();
    eventually("its copy is elsewhere", || !holders().contains(&victim));
    lab.admin("volume create w --group g --size 1MiB").succeeds();
    wait_until_settled(&lab);
    let repaired = holders();

    lab.control("resume manager-0").succeeds();
    eventually("the preferred manager is back in office, and knows what it missed", || {
        ask_the_preferred_manager(&lab, "volume list").contains("\"w\"")
    });
    wait_until_settled(&lab);
    assert_eq!(holders(), repaired);
    assert_eq!(hosts.each_ref().map(Load::errors), [0, 0]);
    hosts.into_iter().for_each(|host| host.finish(&lab));
}

#[test]
fn etcd_is_two_two_and_one_lets_in_only_managers_and_takes_back_a_wiped_site() {
    let lab = Lab::up(ETCD);
    let sites = |role| names(&processes(&lab, role).into(), "site");
    assert_eq!(sites("catalog"), ["witness", "a", "a", "b", "b"]);
    assert_eq!(sites("manager"), ["witness", "a", "b"]);

    let member = etcd_port(&lab);
    let lets_in = |certificate: &str| {
        let trust = "--noproxy * --fail --cacert lab/credentials/etcd/catalog-0/ca-cert.pem";
        let request = format!("{trust} {certificate} https://127.0.0.1:{member}/version");
        lab.run("curl", &request).output().unwrap().status.success()
    };
    assert!(lets_in("--cert lab/credentials/etcd/manager-0.pem"));
    assert!(!lets_in("") && !lets_in("--cert lab/credentials/a-gateway-0.pem"));
    let mixed = "certificates --dir lab/credentials/etcd x=gateway/a/7";
    lab.run(TWINSITE, mixed).fails_saying("could change the catalog");

    lab.add_volume("v", "g", "a", "1MiB");
    let data = lab.fill("a", "v", 0, MIB);
    for verb in ["kill", "wipe", "start"] {
        lab.control(&format!("{verb} a")).succeeds();
    }
    lab.expect_mirrored("g", "v", &data);
    let has_joined = |name| lab.path(&format!("lab/{name}/etcd/member/wal")).exists();
    eventually("both have joined", || ["a-catalog-0", "a-catalog-1"].into_iter().all(has_joined));
    // A majority now takes both of the new members.
    lab.control("kill b").succeeds();
    lab.wait_alone_at("g", "a");
    wait_for_catalog(&lab, "up");
    lab.admin("volume create w --group g --size 1MiB").succeeds();
}

#[test]
fn a_backup_of_a_forgotten_group_is_kept_although_the_group_has_no_volumes() {
    let lab = Lab::up(IN_MANAGER.flag);
    for group in ["deleted", "forgotten"] {
        lab.admin(&format!("group create {group} --prefer a")).succeeds();
    }
    lab.wait_in_sync();
    lab.admin("catalog backup file").succeeds();
    lab.admin("group delete deleted").succeeds();
    assert_eq!(lab.report("catalog backup file")["earlier_backup"], Value::Null);

    while_stopped(&lab, IN_MANAGER, |dir| fs::remove_dir_all(dir).unwrap());
    eventually("a backup is taken", || {
        lab.admin("catalog backup file").output().unwrap().status.success()
    });
    assert!(lab.path("file.1").exists());
}
