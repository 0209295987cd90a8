//! Hosts that connect at a site which does not serve their group.

use super::*;
use crate::harness::MIB;

for_each_way! {
    the_connection_gets_errors_and_works_afterwards: process grant anonymous;
}

fn connect_at_once(host: &Host) -> Connection {
    Connection::negotiate(host.dial().unwrap(), &host.export).unwrap()
}

fn heal(lab: &Lab) {
    control(lab, &["heal"]);
    lab.wait_in_sync();
}

fn the_connection_gets_errors_and_works_afterwards(way: Way) {
    let lab = lab_with("auto");
    lab.wait_in_sync();
    let (_former, connection) = writer(&lab, way, "a", 0);
    disconnect(connection);
    let host = Host::start(&lab, way, "b", "v");
    lab.split(&[("g", "a")]);
    let mut connection = connect_at_once(&host);
    assert_eq!([connection.read(0, BLOCK).map(drop), write(&mut connection, 1)], [REFUSED; 2]);
    lab.admin("volume grow v --size 16MiB").succeeds();
    heal(&lab);
    expect_block(&mut connection, 0);
    write(&mut connection, 2).unwrap();
}

#[test]
fn a_process_that_was_replaced_meanwhile_does_not_take_over() {
    let lab = lab_with("auto");
    lab.wait_in_sync();
    lab.split(&[("g", "a")]);
    let [old, unused] = [(); 2].map(|()| Host::start(&lab, Way::Process, "b", "v"));
    let [mut connection, _] = [&old, &unused].map(connect_at_once);
    let (_new, mut new) = writer(&lab, Way::Process, "a", 1);
    heal(&lab);
    assert_eq!(write(&mut connection, 2), REFUSED);
    restart_gateway(&lab, "b");
    [old, unused].iter().for_each(expect_fenced);
    expect_block(&mut new, 1);
    write(&mut new, 3).unwrap();
}

#[test]
fn no_old_size_is_named_when_the_catalog_has_gone_back_or_is_out_of_reach() {
    let lab = Lab::up("--catalog embedded");
    lab.add_volume("v", "g", "a", "8MiB");
    lab.wait_in_sync();
    assert_eq!(lab.connect("b", "v").size, 8 * MIB);
    let catalog = lab.process("manager-0")["dir"].as_str().unwrap().to_owned();
    control(&lab, &["pause manager-0"]);
    lab.run("cp", &format!("-a {catalog} catalog.old")).succeeds();
    control(&lab, &["resume manager-0"]);
    lab.split(&[("g", "a")]);
    control(&lab, &["cut b-gateway-0 manager-0"]);
    lab.admin("volume grow v --size 16MiB").succeeds();
    assert!(lab.try_connect("b", "v").is_err());

    control(&lab, &["kill manager-0", "kill a-node-0", "heal b-gateway-0 manager-0"]);
    lab.run("rm", &format!("-r {catalog}")).succeeds();
    lab.run("mv", &format!("catalog.old {catalog}")).succeeds();
    control(&lab, &["start manager-0"]);
    eventually("the manager answers", || lab.admin("status").output().unwrap().status.success());
    assert!(lab.try_connect("b", "v").is_err());
    control(&lab, &["start a-node-0", "heal"]);
    assert_eq!(lab.await_connection("b", "v").size, 16 * MIB);
}

/// Site b has not heard that it is out, so its copy agrees with the old catalog.
#[test]
fn nor_on_the_word_of_a_member_that_no_witness_confirms() {
    let lab = Lab::up("--catalog embedded");
    lab.add_volume("v", "g", "a", "8MiB");
    lab.admin("wait witness").succeeds();
    assert_eq!(lab.connect("b", "v").size, 8 * MIB);
    let catalog = lab.process("manager-0")["dir"].as_str().unwrap().to_owned();
    control(&lab, &["pause manager-0"]);
    lab.run("cp", &format!("-a {catalog} catalog.old")).succeeds();
    control(&lab, &["resume manager-0", "cut b witness", "cut a b"]);
    lab.wait_alone_at("g", "a");
    lab.admin("volume grow v --size 16MiB").succeeds();

    control(&lab, &["kill a", "kill witness"]);
    lab.run("rm", &format!("-r {catalog}")).succeeds();
    lab.run("mv", &format!("catalog.old {catalog}")).succeeds();
    control(&lab, &["heal", "start manager-0"]);
    eventually("the manager hears site b", || {
        let status = lab.admin("status --json").output().unwrap().stdout;
        let status: serde_json::Value = serde_json::from_slice(&status).unwrap_or_default();
        status["nodes"].as_array().into_iter().flatten().any(|it| it["reachable"] == true)
    });
    assert_eq!(lab.try_connect("b", "v").ok().map(|it| it.size), None);
    control(&lab, &["start a", "start witness-0"]);
    assert_eq!(lab.await_connection("b", "v").size, 16 * MIB);
}

#[test]
fn nor_by_a_manager_that_is_cut_off_with_its_site_and_has_a_successor() {
    let lab = Lab::up("--catalog etcd");
    control(&lab, &["kill manager-0", "kill a-manager-0"]);
    eventually("site b's manager leads", || lab.admin("status").output().unwrap().status.success());
    lab.add_volume("v", "g", "a", "8MiB");
    lab.admin("wait witness").succeeds();
    assert_eq!(lab.connect("b", "v").size, 8 * MIB);
    control(&lab, &["start a-manager-0", "cut b witness", "cut a b"]);
    eventually("site a's manager has grown the volume", || {
        lab.admin("volume grow v --size 16MiB").output().unwrap().status.success()
    });
    assert_eq!(lab.try_connect("b", "v").ok().map(|it| it.size), None);
    heal(&lab);
    assert_eq!(lab.await_connection("b", "v").size, 16 * MIB);
}
