//! Whole groups are attached to sets of hosts, and one command acts on many.

use std::fs;

use serde_json::{Value, json};

use crate::harness::nbd::{EIO, Failure};
use crate::harness::*;

/// Groups `db-0`, `db-1` and `web`, each with two volumes such as `web.0`.
fn lab(flags: &str) -> Lab {
    let lab = Lab::up(flags);
    import(&lab, &["db-0.0", "db-0.1", "db-1.0", "db-1.1", "web.0", "web.1"]);
    eventually("every gateway reports", || {
        lab.report("status")["gateways"].as_array().unwrap().len() == SITES.len()
    });
    lab
}

fn import(lab: &Lab, volumes: &[&str]) {
    let row = |it: &&str| format!("{},{it},1048576,a\n", it.split_once('.').unwrap().0);
    let rows = String::from_iter(volumes.iter().map(row));
    fs::write(lab.path("rows.csv"), format!("group,volume,size_bytes,prefer_site\n{rows}"))
        .unwrap();
    lab.admin("volume import rows.csv").succeeds();
}

fn field(lab: &Lab, volume: &str, field: &str) -> Value {
    let volumes = lab.report("volume list")["volumes"].take();
    volumes.as_array().unwrap().iter().find(|it| it["name"] == volume).unwrap()[field].clone()
}

fn names(list: &Value) -> Vec<&str> {
    list.as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap()).collect()
}

#[test]
fn new_volumes_groups_and_members_inherit_an_attachment() {
    let lab = lab("");
    lab.admin("hosts add rack a-gateway-0 b-gatway-0").fails_saying("b-gatway-0");
    lab.admin("group attach --all --hosts rack").fails_saying("no host set");
    lab.admin("hosts add rack a-gateway-0").succeeds();
    lab.admin("group attach db-* dv-* --hosts rack").fails_saying("dv-*");
    assert_eq!(lab.report("group attach db-* --hosts rack --dry-run")["made"], 4);
    assert_eq!(field(&lab, "db-0.0", "hosts"), json!([]));

    assert_eq!(lab.report("group attach db-* --hosts rack")["made"], 4);
    assert_eq!(lab.report("hosts add rack b-gateway-0")["made"], 4);
    lab.admin("volume create late --group db-1 --size 1M").succeeds();
    import(&lab, &["db-0.2", "db-2.0"]);
    let both = json!(["a-gateway-0", "b-gateway-0"]);
    for volume in ["db-0.0", "db-1.1", "late", "db-0.2"] {
        assert_eq!(field(&lab, volume, "hosts"), both, "{volume}");
    }
    for volume in ["web.0", "db-2.0"] {
        assert_eq!(field(&lab, volume, "hosts"), json!([]), "{volume}");
    }
    lab.admin("volume delete late").succeeds();

    lab.admin("group attach --all --hosts rack").succeeds();
    lab.admin("group detach web --hosts rack").succeeds();
    import(&lab, &["new.0", "web.2"]);
    assert_eq!(field(&lab, "new.0", "hosts"), both);
    assert_eq!(field(&lab, "web.2", "hosts"), json!([]));
    assert_eq!(
        lab.report("hosts list")["host_sets"][0]["groups"],
        json!(["db-0", "db-1", "db-2", "new"])
    );
    lab.admin("hosts delete rack").fails_saying("group detach");
    assert_eq!(lab.report("group detach --all --hosts rack")["ended"], 14);
    lab.admin("hosts delete rack").succeeds();
}

#[test]
fn a_host_that_was_detached_from_all_of_its_set_stays_out_until_it_is_added_again() {
    let lab = Lab::with_volume("1MiB");
    let (one, both) = (json!(["a-gateway-0"]), json!(["a-gateway-0", "b-gateway-0"]));
    let hosts_after = |commands: &[&str], volume: &str| {
        commands.iter().for_each(|command| drop(lab.admin(command).succeeds()));
        field(&lab, volume, "hosts")
    };
    let attach = "group attach g --hosts rack";
    assert_eq!(hosts_after(&["hosts add rack a-gateway-0 b-gateway-0", attach], "v"), both);
    lab.admin("volume detach v --host b-gateway-0").succeeds();
    assert_eq!(hosts_after(&["volume delete v", "volume create w --group g --size 1M"], "w"), one);
    assert_eq!(hosts_after(&["volume undelete v"], "v"), one);
    assert_eq!(hosts_after(&["group detach g --hosts rack", attach], "w"), one);
    assert_eq!(hosts_after(&["snapshot create s --group g", "volume clone w@s c"], "c"), one);
    assert_eq!(lab.report("hosts list")["host_sets"][0]["shut_out"], json!(["b-gateway-0"]));

    assert_eq!(hosts_after(&["hosts add rack b-gateway-0"], "v"), both);
    let delete_and_undelete = ["volume delete v --force", "volume undelete v"];
    assert_eq!(hosts_after(&delete_and_undelete, "v"), both);
    lab.admin("volume detach v --host b-gateway-0").succeeds();
    assert_eq!(hosts_after(&delete_and_undelete, "v"), one);
    assert_eq!(hosts_after(&["volume create x --group g --size 1M"], "x"), both);
}

#[test]
fn a_host_that_leaves_its_last_set_is_fenced() {
    let lab = lab("");
    for set in ["rack", "spare"] {
        lab.admin(&format!("hosts add {set} a-gateway-0 b-gateway-0")).succeeds();
    }
    lab.admin("group attach --all --hosts rack").succeeds();
    lab.admin("group attach web --hosts spare").succeeds();
    let data = noise(1, 4 * KIB);
    let [mut db, mut web, mut far] =
        [("a", "db-0.1"), ("a", "web.0"), ("b", "db-1.0")].map(|(site, it)| lab.connect(site, it));
    [&mut db, &mut web, &mut far].into_iter().for_each(|host| host.write(0, &data).unwrap());

    lab.admin("hosts remove rack a-gatway-0").fails_saying("not in host set");
    assert_eq!(lab.report("hosts remove rack a-gateway-0")["ended"], 4);
    assert_eq!(db.write(0, &noise(2, 4 * KIB)), Err(Failure::Refused(EIO)));
    [&mut web, &mut far].into_iter().for_each(|host| host.write(0, &data).unwrap());
    lab.expect_contents("b", "db-0.1", &data);

    lab.admin("hosts add rack a-gateway-0").succeeds();
    lab.connect("a", "db-0.1").write(0, &data).unwrap();
    assert_eq!(db.write(0, &data), Err(Failure::Refused(EIO)));
}

#[test]
fn an_old_backup_of_a_set_gives_a_removed_host_nothing() {
    let lab = lab("--catalog embedded");
    lab.admin("hosts add rack a-gateway-0 vm-7 --unheard").succeeds();
    lab.admin("group attach --all --hosts rack").succeeds();
    lab.admin("catalog backup old").succeeds();
    lab.admin("hosts remove rack vm-7").succeeds();
    for verb in ["kill", "wipe", "start"] {
        lab.control(&format!("{verb} manager-0")).succeeds();
    }
    eventually("the manager answers", || {
        lab.admin("hosts list").output().unwrap().status.success()
    });
    lab.admin("catalog restore old").succeeds();
    lab.admin("volume create late --group web --size 1M").succeeds();
    for volume in ["db-0.0", "late"] {
        assert_eq!(field(&lab, volume, "hosts"), json!(["a-gateway-0"]), "{volume}");
    }
}

#[test]
fn settings_change_for_all_that_are_selected_and_no_others() {
    let lab = lab("");
    lab.admin("group set db-0 nothing --priority 3").fails_saying("nothing was changed");
    assert_eq!(
        lab.report("group set db-? --prefer b --dry-run")["selected"],
        json!(["db-0", "db-1"])
    );
    assert_eq!(
        (&lab.group("db-0")["prefer"], &lab.group("db-0")["priority"]),
        (&json!("a"), &json!(0))
    );
    lab.admin("group set db-? --prefer b").succeeds();
    assert_eq!(["db-0", "db-1", "web"].map(|it| lab.group(it)["prefer"].take()), ["b", "b", "a"]);

    lab.admin("volume set *.0 --access shared").succeeds();
    lab.admin("volume set --all --group web --access exclusive").succeeds();
    let access = ["db-0.0", "db-1.0", "db-1.1", "web.0"].map(|it| field(&lab, it, "access"));
    assert_eq!(access, ["shared", "shared", "auto", "exclusive"]);
    let anonymous = lab.try_connect("a", "web.1").and_then(|mut it| it.write(0, &[7; 512]));
    assert!(anonymous.is_err());
}

#[test]
fn all_groups_of_a_lost_survivor_are_promoted_and_resumed_at_once() {
    let lab = Lab::up("--catalog embedded");
    for (group, flags) in [("g", "a --resume manual"), ("h", "a"), ("local", "b")] {
        lab.admin(&format!("group create {group} --prefer {flags}")).succeeds();
        lab.admin(&format!("volume create {group} --group {group} --size 1M")).succeeds();
    }
    let kept = ["g", "h"].map(|volume| lab.fill("a", volume, 0, 4 * KIB));
    lab.split(&[("g", "a"), ("h", "a"), ("local", "b")]);
    let local = lab.fill("b", "local", 0, 4 * KIB);
    for volume in ["g", "h"] {
        lab.fill("a", volume, 0, 4 * KIB);
        eventually("the write is at risk", || lab.group(volume)["at_risk"]["writes"] == 1);
    }
    let promote = "group promote --all --site b";
    let untouched = lab.report(&format!("{promote} --accept-data-loss"));
    assert_eq!(names(&untouched["serving"]), ["g", "h", "local"]);
    lab.admin("group promote g h --site b --accept-data-loss").fails_saying("serves at site a");

    lab.control("power-loss a").succeeds();
    eventually("the preview names both", || {
        names(&lab.report(&format!("{promote} --dry-run"))["selected"]) == ["g", "h"]
    });
    lab.admin(promote).fails_saying("nothing was changed");
    assert_eq!(lab.group("h")["state"], "unavailable");
    let said = lab.admin(&format!("{promote} --accept-data-loss")).succeeds();
    for part in ["Promoted 2 groups", "at least 2 acknowledged writes", "as serving there: local"] {
        assert!(said.contains(part), "{said}");
    }
    assert_eq!(lab.report("group resume --all --site b")["done"], json!(["g"]));
    for (volume, data) in [("g", &kept[0]), ("h", &kept[1]), ("local", &local)] {
        lab.expect_contents("b", volume, data);
    }
}

#[test]
fn a_survivor_that_has_only_just_gone_does_not_pass_for_serving() {
    let lab = lab("--catalog embedded");
    lab.split(&[("db-0", "a"), ("db-1", "a"), ("web", "a")]);
    lab.control("power-loss a").succeeds();
    let outcome = lab.report("group promote --all --site b --accept-data-loss");
    assert_eq!(names(&outcome["promoted"]), ["db-0", "db-1", "web"]);
    lab.fill("b", "web.0", 0, 4 * KIB);
}
