//! A promotion loses part of the log, and must not revive a client that this part had fenced or let in.

use std::net::Shutdown;

use serde_json::json;

use super::*;

for_each_way! {
    fences_that_only_the_lost_survivor_committed_hold_after_a_promotion: process grant;
    a_writer_that_only_the_lost_survivor_knew_does_not_take_the_volume_back: process grant;
    nor_does_one_whose_connection_only_the_survivor_saw_end: process grant;
    a_sharing_that_only_the_lost_survivor_knew_does_not_keep_its_hosts_unfenced: process anonymous;
}

/// The command is refused until the processes that have just been started or ended are heard or missed.
fn promote_b(lab: &Lab) {
    eventually("site b is promoted", || {
        lab.admin("group promote g --site b --accept-data-loss").output().unwrap();
        lab.group("g")["serving_sites"] == json!(["b"])
    });
}

fn fences_that_only_the_lost_survivor_committed_hold_after_a_promotion(way: Way) {
    let lab = lab_with("exclusive");
    lab.admin("volume create w --group g --size 8MiB").succeeds();
    lab.admin("volume attach w --host b-gateway-0").succeeds();
    let (replaced, mut of_replaced) = writer(&lab, way, "b", 0);
    let detached = Host::start(&lab, way, "b", "w");
    let mut of_detached = detached.connect();
    lab.split(&[("g", "a")]);
    assert_eq!(lab.connect("b", "v").write(0, &noise(9, BLOCK)), REFUSED);
    let _taker = writer(&lab, way, "a", 1);
    await_writer(&lab, "a");
    lab.admin("volume detach w --host b-gateway-0").succeeds();

    lab.control("kill a").succeeds();
    eventually("the survivor is missed", || lab.group("g")["state"] == "unavailable");
    lab.admin("group promote g --site b --accept-data-loss").succeeds();
    for host in [&replaced, &detached, &Host::start(&lab, Way::Process, "b", "w")] {
        expect_fenced(host);
    }
    assert_eq!([write(&mut of_replaced, 2), write(&mut of_detached, 2)], [REFUSED; 2]);
    writer(&lab, way, "b", 3);
}

fn a_writer_that_only_the_lost_survivor_knew_does_not_take_the_volume_back(way: Way) {
    for gateway_dies in [true, false] {
        lose_a_writer_with_the_survivor(way, gateway_dies, false);
    }
}

fn nor_does_one_whose_connection_only_the_survivor_saw_end(way: Way) {
    for gateway_dies in [true, false] {
        lose_a_writer_with_the_survivor(way, gateway_dies, true);
    }
}

fn lose_a_writer_with_the_survivor(way: Way, gateway_dies: bool, ends_first: bool) {
    let end = |connection: Connection| {
        let _ = connection.socket.shutdown(Shutdown::Write);
        connection.expect_hang_up();
    };
    let lab = lab_with("exclusive");
    lab.wait_in_sync();
    lab.control("kill b-node-0").succeeds();
    lab.wait_alone_at("g", "a");
    lab.control("kill manager-0").succeeds();
    let (old, connection) = writer(&lab, way, "a", 0);
    let mut connection = Some(connection);
    connection.take_if(|_| ends_first).into_iter().for_each(end);
    lab.control("kill a-node-0").succeeds();
    if gateway_dies {
        lab.control("kill a-gateway-0").succeeds();
    }
    control(&lab, &["start b-node-0", "start manager-0"]);
    promote_b(&lab);
    let (_host, mut new) = writer(&lab, way, "b", 1);
    if gateway_dies {
        lab.control("start a-gateway-0").succeeds();
    }
    connection.into_iter().for_each(end);
    expect_fenced(&old);
    expect_block(&mut new, 1);

    let _readers = [(); 8].map(|()| reader(&lab, Way::Process, "a"));
    restart_gateway(&lab, "a");
    expect_fenced(&old);
    write(&mut new, 3).unwrap();
    disconnect(new);
    writer(&lab, way, "a", 4);
}

fn a_sharing_that_only_the_lost_survivor_knew_does_not_keep_its_hosts_unfenced(way: Way) {
    let lab = Lab::up("--catalog embedded");
    lab.admin("group create g --prefer a").succeeds();
    lab.admin("volume create v --group g --size 8MiB --access exclusive").succeeds();
    lab.wait_in_sync();
    control(&lab, &["kill b-gateway-0", "kill b-node-0"]);
    lab.wait_alone_at("g", "a");
    let catalog = lab.process("manager-0")["dir"].as_str().unwrap().to_owned();
    control(&lab, &["pause manager-0"]);
    lab.run("cp", &format!("-a {catalog} catalog.old")).succeeds();
    control(&lab, &["resume manager-0"]);
    lab.admin("volume set v --access shared").succeeds();
    let (old, mut connection) = writer(&lab, way, "a", 0);

    control(&lab, &["kill a-node-0", "kill manager-0", "cut a-gateway-0 manager-0"]);
    lab.run("rm", &format!("-r {catalog}")).succeeds();
    lab.run("mv", &format!("catalog.old {catalog}")).succeeds();
    control(&lab, &["start b-node-0", "start b-gateway-0", "start manager-0"]);
    promote_b(&lab);
    let (_host, mut new) = writer(&lab, Way::Process, "b", 1);
    expect_fenced(&old);
    assert_eq!(write(&mut connection, 2), REFUSED);
    write(&mut new, 3).unwrap();
    assert_eq!(volume(&lab)["access"], "exclusive");
}

#[test]
fn no_client_is_served_without_the_log_hearing_of_it() {
    let lab = lab_with("shared");
    lab.wait_in_sync();
    drop(reader(&lab, Way::Process, "a"));
    control(&lab, &["kill a-node-0", "kill b-node-0"]);
    for uri in [lab.socket_uri("a", "v"), lab.uri("a", "v")] {
        lab.run("qemu-img", &format!("info {uri}")).fails_saying("Input/output error");
    }
    lab.claim("a", "v/seat").fails_saying("takes no connection now");
}
