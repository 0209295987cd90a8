//! On the Unix socket, each process has one grant for as long as it lives.

use std::fs;

use super::*;
use crate::harness::MIB;

for_each_way! {
    a_client_of_a_deleted_volume_does_not_get_the_next_of_that_name: process grant;
    undeleting_a_volume_revives_no_grant: process grant;
}

fn records(lab: &Lab) -> String {
    lab.socket("a") + ".grants"
}

#[test]
fn the_connections_that_one_process_makes_at_once_all_write() {
    let lab = lab_with("exclusive");
    drop(reader(&lab, Way::Process, "a"));
    let host = Host::start(&lab, Way::Process, "a", "v");
    let sockets = [(); 4].map(|()| host.dial().unwrap());
    let opening = sockets.map(|socket| std::thread::spawn(|| Connection::negotiate(socket, "v")));
    let mut connections = opening.map(|thread| thread.join().unwrap().unwrap());
    for seed in 0..8 {
        write(&mut connections[seed % 4], seed as u64).unwrap();
    }

    fs::write(lab.path("image"), noise(8, 8 * MIB)).unwrap();
    let copy = format!("--connections 4 --threads 4 image {}", lab.socket_uri("b", "v"));
    lab.claim("b", "v").succeeds();
    lab.run("nbdcopy", &copy).succeeds();
    assert_eq!(connections.each_mut().map(|it| write(it, 9)), [REFUSED; 4]);
    assert!(connections[0].read(0, 8 * MIB).unwrap() == noise(8, 8 * MIB));
    await_writer(&lab, "b");
}

#[test]
fn a_newcomer_that_has_read_what_the_holder_then_changed_cannot_write_even_by_reconnecting() {
    let lab = Lab::with_volume("8MiB");
    let (_holder, mut old) = writer(&lab, Way::Process, "b", 0);
    let (newcomer, mut new) = reader(&lab, Way::Process, "a");
    expect_block(&mut new, 0);
    write(&mut old, 1).unwrap();
    assert_eq!(write(&mut new, 2), REFUSED);
    restart_gateway(&lab, "a");
    expect_fenced(&newcomer);
    expect_block(&mut old, 1);
    write(&mut old, 3).unwrap();
}

fn a_client_of_a_deleted_volume_does_not_get_the_next_of_that_name(way: Way) {
    let lab = Lab::with_volume("8MiB");
    let (old, _connection) = writer(&lab, way, "a", 0);
    lab.admin("volume delete v --yes --force").succeeds();
    lab.admin("volume create v --group g --size 4MiB").succeeds();
    restart_gateway(&lab, "a");
    let probe = Host::start(&lab, Way::Anonymous, "a", "v");
    eventually("the gateway serves the new volume", || {
        probe.try_connect().is_ok_and(|it| it.size == 4 * MIB)
    });
    assert!(old.try_connect().unwrap_err().contains("has been deleted"));
    writer(&lab, way, "a", 1);
}

fn undeleting_a_volume_revives_no_grant(way: Way) {
    let lab = Lab::with_volume("8MiB");
    let (old, mut connection) = writer(&lab, way, "a", 0);
    // This gateway hears of neither change, so only the log can refuse its client.
    control(&lab, &["cut a-gateway-0 manager-0"]);
    lab.admin("volume delete v --force").succeeds();
    assert!(connection.read(0, BLOCK).is_err());
    assert!(Host::start(&lab, Way::Process, "a", "v").try_connect().is_err());
    lab.admin("volume undelete v").succeeds();
    assert!(write(&mut connection, 1).is_err());
    expect_fenced(&old);
    let (_new, mut connection) = reader(&lab, way, "b");
    expect_block(&mut connection, 0);
    write(&mut connection, 2).unwrap();
}

#[test]
fn a_gateway_with_an_empty_disk_still_knows_its_processes() {
    let lab = Lab::with_volume("8MiB");
    let [(replaced, _), (holder, _)] = [0, 1].map(|seed| successor(&lab, Way::Process, "a", seed));
    control(&lab, &["kill a-gateway-0", "wipe a-gateway-0", "start a-gateway-0"]);
    eventually("the gateway knows the volume", || holder.try_connect().is_ok());
    expect_fenced(&replaced);
    write(&mut holder.connect(), 2).unwrap();
}

#[test]
fn a_gateway_that_has_lost_its_records_refuses_the_processes_that_are_older() {
    let lab = Lab::with_volume("8MiB");
    let (replaced, _connection) = writer(&lab, Way::Process, "a", 0);
    let _holder = successor(&lab, Way::Process, "b", 1);
    lab.control("kill a-gateway-0").succeeds();
    fs::remove_dir_all(lab.path("lab/run/a-gateway-0")).unwrap();
    lab.control("start a-gateway-0").succeeds();
    assert!(replaced.try_connect().unwrap_err().contains("restart or migrate it"));
    successor(&lab, Way::Process, "a", 2);
}

/// Only the manager can tell it from a gateway that is newly installed.
#[test]
fn a_gateway_that_loses_its_records_and_its_disk_revives_no_fenced_process() {
    let lab = Lab::with_volume("8MiB");
    let (replaced, _connection) = writer(&lab, Way::Process, "a", 0);
    let _holder = successor(&lab, Way::Process, "b", 1);
    control(&lab, &["kill a-gateway-0", "wipe a-gateway-0"]);
    fs::remove_dir_all(lab.path("lab/run/a-gateway-0")).unwrap();
    lab.control("start a-gateway-0").succeeds();
    let probe = Host::start(&lab, Way::Anonymous, "a", "v");
    eventually("the gateway knows the volume", || probe.try_connect().is_ok());
    let writes = replaced.try_connect().is_ok_and(|mut again| write(&mut again, 2).is_ok());
    assert!(!writes, "it has taken the volume back");
}

#[test]
fn a_process_is_recorded_before_it_is_served_and_forgotten_once_it_has_ended() {
    let lab = Lab::with_volume("8MiB");
    let is_recorded = || fs::read_to_string(records(&lab)).unwrap().contains("\"v\"");
    let reader = reader(&lab, Way::Process, "a");
    assert!(is_recorded());
    drop(reader);
    eventually("the record has gone", || !is_recorded());

    fs::remove_file(records(&lab)).and_then(|()| fs::create_dir(records(&lab))).unwrap();
    let host = Host::start(&lab, Way::Process, "a", "v");
    assert!(host.try_connect().unwrap_err().contains("cannot record"));
    fs::remove_dir(records(&lab)).unwrap();
    write(&mut host.connect(), 0).unwrap();
}

#[test]
fn a_reader_of_a_deleted_snapshot_gets_the_next_of_that_name_only_if_it_had_closed_the_first() {
    let lab = lab_with("auto");
    let take = |seed| {
        write(&mut reader(&lab, Way::Anonymous, "a").1, seed).unwrap();
        lab.admin("snapshot create gold --group g").succeeds();
    };
    take(1);
    let [done, reading] = [(); 2].map(|()| Host::start(&lab, Way::Process, "a", "v@gold"));
    disconnect(done.connect());
    let mut connection = reading.connect();
    expect_block(&mut connection, 1);
    lab.admin("snapshot delete gold --group g").succeeds();
    take(2);
    restart_gateway(&lab, "a");
    expect_block(&mut done.connect(), 2);
    assert!(reading.try_connect().is_err_and(|it| it.contains("has been deleted")));
}

#[test]
fn the_lock_of_a_process_that_ends_while_its_site_does_not_serve_ends_too() {
    let lab = lab_with("auto");
    lab.claim("b", "v --lock").succeeds();
    let (guest, mut connection) = writer(&lab, Way::Process, "b", 1);
    lab.split(&[("g", "a")]);
    assert_eq!(write(&mut connection, 2), REFUSED);
    drop((guest, connection));
    // This fails later than the gateway's first attempt to say that the guest has left.
    lab.claim("b", "v").fails_saying("takes no connection now");
    lab.control("heal").succeeds();
    eventually("a tool writes", || write(&mut reader(&lab, Way::Process, "a").1, 3).is_ok());
}

#[test]
fn a_connection_that_its_process_has_passed_on_outlives_that() {
    let lab = lab_with("auto");
    let (first, mut passed_on) = writer(&lab, Way::Process, "a", 1);
    drop(first);
    // The gateway forgets a later process only after it has had time to see the first one end.
    lab.admin("volume create later --group g --size 8MiB").succeeds();
    Host::start(&lab, Way::Process, "a", "later").connect().read(0, BLOCK).unwrap();
    let records = lab.socket("a") + ".grants";
    eventually("it is forgotten", || !std::fs::read_to_string(&records).unwrap().contains("later"));
    write(&mut passed_on, 2).unwrap();
}
