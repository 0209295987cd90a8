//! P10: once a host has been detached or replaced as the exclusive writer, no write of its lands.

use std::io::Write;
use std::net::{Shutdown, SocketAddr};
use std::time::Duration;

use serde_json::{Value, json};
use socket2::{Domain, SockFilter, SockRef, Socket, Type};

use crate::harness::nbd::{Connection, DISCONNECT, EIO, Failure, READ, WRITE};
use crate::harness::{Expect, KIB, Lab, MIB, eventually, noise};

const BLOCK: u64 = 4 * KIB;
const REFUSED: Result<(), Failure> = Err(Failure::Refused(EIO));

fn exclusive_lab() -> Lab {
    let lab = Lab::up("");
    lab.admin("group create g --prefer a").succeeds();
    lab.admin("volume create v --group g --size 8MiB --access exclusive").succeeds();
    lab
}

fn write(host: &mut Connection, seed: u64) -> Result<(), Failure> {
    host.write(0, &noise(seed, BLOCK))
}

#[track_caller]
fn connect(lab: &Lab, site: &str) -> Connection {
    let mut host = None;
    eventually("the gateway takes the connection", || {
        host = Connection::open(&lab.gateway(site), "v").ok();
        host.is_some()
    });
    host.unwrap()
}

#[track_caller]
fn writer(lab: &Lab, site: &str, seed: u64) -> Connection {
    let mut host = connect(lab, site);
    write(&mut host, seed).unwrap();
    host
}

fn disconnect(mut host: Connection) {
    host.send(DISCONNECT, 0, 0, &[]).unwrap();
    host.expect_hang_up();
}

fn volume(lab: &Lab) -> Value {
    lab.report("volume list")["volumes"][0].clone()
}

fn restart_gateway(lab: &Lab, site: &str) {
    lab.control(&format!("kill {site}-gateway-0")).succeeds();
    lab.control(&format!("start {site}-gateway-0")).succeeds();
}

/// Freezes gateway a with a write of `old` in its socket, and thaws it after `move_on`, which
/// returns a connection that has written the same block with seed 2.
fn hold_a_write_back(lab: &Lab, mut old: Connection, move_on: impl FnOnce() -> Connection) {
    lab.control("pause a-gateway-0").succeeds();
    old.send(WRITE, 0, BLOCK, &noise(1, BLOCK)).unwrap();
    let mut new = move_on();
    lab.control("resume a-gateway-0").succeeds();
    assert_eq!(old.reply().unwrap().1, EIO);
    assert!(new.read(0, BLOCK).unwrap() == noise(2, BLOCK), "the old write landed");
    assert_eq!(write(&mut old, 3), REFUSED);
}

#[test]
fn a_write_held_back_in_a_detached_gateway_does_not_land() {
    let lab = Lab::with_volume("8MiB");
    lab.admin("volume attach v --host a-gateway-0").succeeds();
    hold_a_write_back(&lab, writer(&lab, "a", 0), || {
        lab.admin("volume detach v --host a-gateway-0").succeeds();
        // An old connection does not inherit the new attachment.
        lab.admin("volume attach v --host a-gateway-0").succeeds();
        writer(&lab, "b", 2)
    });
    eventually("a new connection writes", || write(&mut connect(&lab, "a"), 4).is_ok());
}

#[test]
fn a_detached_host_cannot_write_without_an_attachment_and_other_hosts_still_can() {
    let lab = Lab::with_volume("8MiB");
    let (old, mut other) = (writer(&lab, "a", 0), writer(&lab, "b", 0));
    lab.admin("volume attach v --host a-gateway-0").succeeds();
    hold_a_write_back(&lab, old, || {
        lab.admin("volume detach v --host a-gateway-0").succeeds();
        writer(&lab, "b", 2)
    });
    assert_eq!(write(&mut connect(&lab, "a"), 4), REFUSED);
    write(&mut other, 5).unwrap();

    lab.admin("volume attach v --host a-gateway-0").succeeds();
    eventually("a new connection writes", || write(&mut connect(&lab, "a"), 6).is_ok());
}

#[test]
fn a_host_is_detached_although_its_site_orders_the_writes_and_cannot_hear_the_manager() {
    let lab = Lab::with_volume("8MiB");
    lab.admin("volume attach v --host a-gateway-0").succeeds();
    let mut old = writer(&lab, "a", 0);
    lab.control("cut a witness").succeeds();
    lab.admin("volume detach v --host a-gateway-0").succeeds();
    assert_eq!(write(&mut old, 1), REFUSED);
}

#[test]
fn a_held_first_write_of_an_older_connection_to_an_exclusive_volume_does_not_land() {
    let lab = exclusive_lab();
    hold_a_write_back(&lab, connect(&lab, "a"), || writer(&lab, "b", 2));
}

#[test]
fn nor_does_that_of_a_host_that_has_gone_back_to_the_writers_gateway() {
    let lab = exclusive_lab();
    let _left_open = writer(&lab, "b", 0);
    hold_a_write_back(&lab, connect(&lab, "a"), || writer(&lab, "b", 2));
}

#[test]
fn a_host_moves_there_and_back_with_no_command_and_a_reader_fences_nobody() {
    let lab = exclusive_lab();
    let (_before, mut destination) = (writer(&lab, "a", 0), connect(&lab, "b"));
    destination.read(0, BLOCK).unwrap();
    restart_gateway(&lab, "a");
    let mut source = writer(&lab, "a", 1);
    write(&mut destination, 2).unwrap();
    assert!(source.read(0, BLOCK).unwrap() == noise(2, BLOCK));
    eventually("the fence is listed", || volume(&lab)["fenced"] == json!(["a-gateway-0"]));
    disconnect(source);
    eventually("the session is closed", || volume(&lab)["fenced"] == json!([]));

    restart_gateway(&lab, "a");
    let _back = writer(&lab, "a", 4);
    assert_eq!(write(&mut destination, 5), REFUSED);
    std::fs::write(lab.path("image"), noise(6, 8 * MIB)).unwrap();
    lab.run("nbdcopy", &format!("--connections 4 --threads 4 image {}", lab.uri("b", "v")))
        .succeeds();
    eventually("the writer is listed", || volume(&lab)["writer"] == "b-gateway-0");
}

#[test]
fn a_fenced_client_that_reconnects_after_its_gateway_died_is_fenced_until_unfence() {
    let lab = Lab::with_volume("8MiB");
    let mut old = writer(&lab, "a", 0);
    lab.admin("volume set v --access exclusive").succeeds();
    write(&mut old, 1).unwrap();
    let mut new = writer(&lab, "b", 2);
    eventually("the fence is listed", || volume(&lab)["fenced"] == json!(["a-gateway-0"]));
    restart_gateway(&lab, "a");
    let mut stale = connect(&lab, "a");
    assert_eq!(write(&mut stale, 3), REFUSED);
    write(&mut new, 4).unwrap();
    for command in ["status", "volume list"] {
        eventually("the way out is named", || {
            lab.admin(command).succeeds().contains("volume unfence v")
        });
    }

    lab.admin("volume unfence v").succeeds();
    assert_eq!(write(&mut stale, 5), REFUSED);
    writer(&lab, "a", 6);
    assert_eq!(write(&mut new, 7), REFUSED);
}

#[test]
fn so_is_one_that_closes_its_connection_after_a_refusal() {
    let lab = exclusive_lab();
    let (mut old, mut new) = (writer(&lab, "a", 0), writer(&lab, "b", 1));
    assert_eq!(write(&mut old, 2), REFUSED);
    disconnect(old);
    assert_eq!(write(&mut connect(&lab, "a"), 2), REFUSED);
    write(&mut new, 3).unwrap();
}

/// A proxy or a firewall may have done that, while the client still has a write to send.
#[test]
fn so_is_one_whose_connection_ended_without_a_goodbye() {
    let lab = exclusive_lab();
    let (old, _new) = (writer(&lab, "a", 0), writer(&lab, "b", 1));
    old.socket.shutdown(Shutdown::Write).unwrap();
    old.expect_hang_up();
    assert_eq!(write(&mut connect(&lab, "a"), 2), REFUSED);
}

/// A firewall that has lost its state resets only the side that sends.
#[test]
fn so_is_one_that_has_given_up_a_connection_which_its_gateway_still_holds() {
    let lab = exclusive_lab();
    let (old, mut new) = (writer(&lab, "a", 0), writer(&lab, "b", 1));
    let drop_every_packet = SockFilter::new(0x06, 0, 0, 0);
    SockRef::from(&old.socket).attach_filter(&[drop_every_packet]).unwrap();
    // The gateway checks only a connection that has been silent for a second.
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(write(&mut connect(&lab, "a"), 2), REFUSED);
    let _beside_an_idle_one = connect(&lab, "b");
    write(&mut new, 3).unwrap();
}

#[test]
fn even_if_it_was_heard_a_moment_ago_or_had_no_room_for_replies() {
    for unread in [0, 8 * MIB] {
        let lab = exclusive_lab();
        let (mut old, mut new) = (writer(&lab, "a", 0), connect(&lab, "b"));
        new.write(0, &noise(1, 8 * MIB)).unwrap();
        old.read(0, BLOCK).unwrap();
        if unread > 0 {
            old.send(READ, 0, unread, &[]).unwrap();
            old.socket.peek(&mut [0]).unwrap();
            // This lets the window close.
            std::thread::sleep(Duration::from_millis(500));
        }
        SockRef::from(&old.socket).attach_filter(&[SockFilter::new(0x06, 0, 0, 0)]).unwrap();
        assert_eq!(write(&mut connect(&lab, "a"), 2), REFUSED);
        let _beside_an_idle_one = connect(&lab, "b");
        write(&mut new, 3).unwrap();
    }
}

#[test]
fn so_is_one_that_lost_a_connection_to_the_shared_volume_before_it_had_written() {
    let lab = Lab::with_volume("8MiB");
    let mut old = connect(&lab, "a");
    old.socket.write_all(&[0xff; 28]).unwrap();
    old.expect_hang_up();
    lab.admin("volume set v --access exclusive").succeeds();
    let mut new = writer(&lab, "b", 1);
    eventually("the reconnection is fenced", || {
        lab.admin("volume list").succeeds().contains("volume unfence v")
    });
    assert_eq!(write(&mut connect(&lab, "a"), 2), REFUSED);
    write(&mut new, 3).unwrap();
}

#[test]
fn so_is_one_whose_proxy_closed_its_idle_connection_to_the_shared_volume() {
    let lab = Lab::with_volume("8MiB");
    let old = writer(&lab, "a", 0);
    // The gateway takes an earlier close for that of a program that has finished.
    std::thread::sleep(Duration::from_secs(5));
    old.socket.shutdown(Shutdown::Write).unwrap();
    old.expect_hang_up();
    lab.admin("volume set v --access exclusive").succeeds();
    let mut new = writer(&lab, "b", 1);
    eventually("the takeover is listed", || volume(&lab)["writer"] == "b-gateway-0");
    assert_eq!(write(&mut connect(&lab, "a"), 2), REFUSED);
    write(&mut new, 3).unwrap();
}

/// See `journal/bugs/L10-fenced-client-returns.md`.
#[test]
#[should_panic(expected = "it has taken the volume back")]
fn known_issue_a_client_whose_proxy_closed_while_the_volume_was_shared_takes_it_back() {
    let lab = Lab::with_volume("8MiB");
    let mut old = writer(&lab, "a", 0);
    old.read(0, BLOCK).unwrap();
    old.socket.shutdown(Shutdown::Write).unwrap();
    old.expect_hang_up();
    lab.admin("volume set v --access exclusive").succeeds();
    let _new = writer(&lab, "b", 1);
    eventually("the takeover is listed", || volume(&lab)["writer"] == "b-gateway-0");
    assert!(write(&mut connect(&lab, "a"), 2).is_err(), "it has taken the volume back");
}

#[test]
fn so_is_one_whose_gateway_was_down_when_the_volume_became_exclusive() {
    let lab = Lab::with_volume("8MiB");
    let _old = writer(&lab, "a", 0);
    lab.control("kill a-gateway-0").succeeds();
    lab.admin("volume set v --access exclusive").succeeds();
    let mut new = writer(&lab, "b", 1);
    lab.control("start a-gateway-0").succeeds();
    eventually("the reconnection is fenced", || {
        lab.admin("volume list").succeeds().contains("volume unfence v")
    });
    assert_eq!(write(&mut connect(&lab, "a"), 2), REFUSED);
    write(&mut new, 3).unwrap();
}

#[test]
fn so_is_one_whose_connection_the_gateway_closed() {
    let lab = exclusive_lab();
    let (mut old, _new) = (writer(&lab, "a", 0), writer(&lab, "b", 1));
    old.socket.write_all(&[0xff; 28]).unwrap();
    old.expect_hang_up();
    assert_eq!(write(&mut connect(&lab, "a"), 2), REFUSED);
}

#[test]
fn and_one_that_gave_up_its_first_attempt_to_reconnect() {
    let lab = exclusive_lab();
    let _old = writer(&lab, "a", 0);
    restart_gateway(&lab, "a");
    let attempt = connect(&lab, "a");
    attempt.socket.shutdown(Shutdown::Write).unwrap();
    attempt.expect_hang_up();
    let _new = writer(&lab, "b", 1);
    assert_eq!(write(&mut connect(&lab, "a"), 2), REFUSED);
}

#[test]
fn fences_that_only_the_lost_survivor_committed_hold_after_a_promotion() {
    let lab = exclusive_lab();
    lab.admin("volume create w --group g --size 8MiB").succeeds();
    lab.admin("volume attach w --host b-gateway-0").succeeds();
    let (mut replaced, mut detached) = (writer(&lab, "b", 0), lab.connect("b", "w"));
    lab.admin("volume create x --group g --size 8MiB --access exclusive").succeeds();
    let mut unfenced = lab.connect("b", "x");
    lab.split(&[("g", "a")]);
    lab.run("qemu-img", &format!("info {}", lab.uri("b", "v")))
        .fails_saying("takes no connection now");
    let _taker = writer(&lab, "a", 1);
    eventually("the manager has heard", || volume(&lab)["writer"] == "a-gateway-0");
    lab.admin("volume detach w --host b-gateway-0").succeeds();

    lab.control("kill a").succeeds();
    eventually("the survivor is missed", || lab.group("g")["state"] == "unavailable");
    lab.admin("group promote g --site b --accept-data-loss").succeeds();
    for host in [&mut replaced, &mut detached] {
        eventually("the site serves", || host.read(0, BLOCK).is_ok());
        assert_eq!(write(host, 2), REFUSED);
    }
    write(&mut unfenced, 3).unwrap();
    writer(&lab, "b", 3);
}

/// Waits until gateway a has saved so many open sessions. The file begins with their number.
fn await_saved_sessions(lab: &Lab, count: u8) {
    let file = format!("{}/sessions-2", lab.process("a-gateway-0")["dir"].as_str().unwrap());
    eventually("the gateway has saved its sessions", || {
        std::fs::read(lab.path(&file)).is_ok_and(|bytes| bytes[0] == count)
    });
}

/// The command is refused until the processes that have just been started are heard.
fn promote_b(lab: &Lab) {
    eventually("site b is promoted", || {
        lab.admin("group promote g --site b --accept-data-loss").output().unwrap();
        lab.group("g")["serving_sites"] == json!(["b"])
    });
}

/// A write would also fail if its gateway had yet to find the members.
fn write_once_served(host: &mut Connection, seed: u64) -> Result<(), Failure> {
    eventually("the site serves", || host.read(0, BLOCK).is_ok());
    write(host, seed)
}

#[test]
fn a_writer_that_only_the_lost_survivor_knew_does_not_take_the_volume_back() {
    for gateway_dies in [true, false] {
        let lab = exclusive_lab();
        lab.wait_in_sync();
        lab.control("kill b-node-0").succeeds();
        lab.wait_alone_at("g", "a");
        lab.control("kill manager-0").succeeds();
        let old = writer(&lab, "a", 0);
        await_saved_sessions(&lab, 1);
        lab.control("kill a-node-0").succeeds();
        if gateway_dies {
            lab.control("kill a-gateway-0").succeeds();
        }
        lab.control("start b-node-0").succeeds();
        lab.control("start manager-0").succeeds();
        promote_b(&lab);
        let mut new = writer(&lab, "b", 1);
        if gateway_dies {
            lab.control("start a-gateway-0").succeeds();
        } else {
            old.socket.shutdown(Shutdown::Write).unwrap();
            old.expect_hang_up();
        }
        let mut again = connect(&lab, "a");
        assert_eq!(write_once_served(&mut again, 2), REFUSED);
        write(&mut new, 3).unwrap();

        lab.admin("volume unfence v").succeeds();
        writer(&lab, "a", 4);
    }
}

#[test]
fn nor_does_one_whose_host_has_made_other_connections_since_the_promotion() {
    let lab = exclusive_lab();
    lab.wait_in_sync();
    lab.control("kill b-node-0").succeeds();
    lab.wait_alone_at("g", "a");
    lab.control("kill manager-0").succeeds();
    let _old = writer(&lab, "a", 0);
    lab.control("kill a-node-0").succeeds();
    lab.control("start b-node-0").succeeds();
    lab.control("start manager-0").succeeds();
    promote_b(&lab);
    let mut new = writer(&lab, "b", 1);
    let _readers = [(); 8].map(|()| connect(&lab, "a"));
    await_saved_sessions(&lab, 9);
    restart_gateway(&lab, "a");
    assert_eq!(write_once_served(&mut connect(&lab, "a"), 2), REFUSED);
    write(&mut new, 3).unwrap();
}

#[test]
fn nor_does_a_writer_whose_loss_only_the_survivor_recorded() {
    for gateway_dies in [true, false] {
        let lab = exclusive_lab();
        lab.wait_in_sync();
        lab.control("kill b-node-0").succeeds();
        lab.wait_alone_at("g", "a");
        lab.control("kill manager-0").succeeds();
        let old = writer(&lab, "a", 0);
        await_saved_sessions(&lab, 1);
        old.socket.shutdown(Shutdown::Write).unwrap();
        old.expect_hang_up();
        await_saved_sessions(&lab, 0);
        // A session opens only once the loss before it has been committed.
        disconnect(connect(&lab, "a"));
        lab.control("kill a-node-0").succeeds();
        if gateway_dies {
            lab.control("kill a-gateway-0").succeeds();
        }
        lab.control("start b-node-0").succeeds();
        lab.control("start manager-0").succeeds();
        promote_b(&lab);
        let mut new = writer(&lab, "b", 1);
        if gateway_dies {
            lab.control("start a-gateway-0").succeeds();
        }
        assert_eq!(write_once_served(&mut connect(&lab, "a"), 2), REFUSED);
        write(&mut new, 3).unwrap();

        lab.admin("volume unfence v").succeeds();
        writer(&lab, "a", 4);
    }
}

#[test]
fn nor_does_a_reader_whose_gateway_died_before_the_log_had_heard_of_it() {
    let lab = Lab::with_volume("8MiB");
    lab.wait_in_sync();
    lab.control("kill a-node-0").succeeds();
    lab.control("kill b-node-0").succeeds();
    let (_old, closed) = (connect(&lab, "a"), connect(&lab, "a"));
    await_saved_sessions(&lab, 2);
    disconnect(closed);
    await_saved_sessions(&lab, 1);
    lab.control("kill a-gateway-0").succeeds();
    lab.control("start a-node-0").succeeds();
    lab.control("start b-node-0").succeeds();
    let mut probe = connect(&lab, "b");
    eventually("the group serves", || probe.read(0, BLOCK).is_ok());
    disconnect(probe);
    lab.admin("volume set v --access exclusive").succeeds();
    let mut new = writer(&lab, "b", 1);
    lab.control("start a-gateway-0").succeeds();
    eventually("the fence is listed", || volume(&lab)["fenced"] == json!(["a-gateway-0"]));
    assert_eq!(write_once_served(&mut connect(&lab, "a"), 2), REFUSED);
    write(&mut new, 3).unwrap();
}

#[test]
fn a_sharing_that_only_a_gateway_remembers_after_a_promotion_does_not_keep_its_hosts_unfenced() {
    let lab = Lab::up("--catalog embedded");
    let control = |all: &[&str]| all.iter().for_each(|it| drop(lab.control(it).succeeds()));
    lab.admin("group create g --prefer a").succeeds();
    lab.admin("volume create v --group g --size 8MiB --access exclusive").succeeds();
    lab.wait_in_sync();
    control(&["kill b-gateway-0", "kill b-node-0"]);
    lab.wait_alone_at("g", "a");
    let catalog = lab.process("manager-0")["dir"].as_str().unwrap().to_owned();
    control(&["pause manager-0"]);
    lab.run("cp", &format!("-a {catalog} catalog.old")).succeeds();
    control(&["resume manager-0"]);
    lab.admin("volume set v --access shared").succeeds();
    let mut old = writer(&lab, "a", 0);

    control(&["kill a-node-0", "kill manager-0", "cut a-gateway-0 manager-0"]);
    lab.run("rm", &format!("-r {catalog}")).succeeds();
    lab.run("mv", &format!("catalog.old {catalog}")).succeeds();
    control(&["start b-node-0", "start b-gateway-0", "start manager-0"]);
    promote_b(&lab);
    let mut new = writer(&lab, "b", 1);
    assert_eq!(write_once_served(&mut old, 2), REFUSED);
    write(&mut new, 3).unwrap();
    assert_eq!(volume(&lab)["access"], "exclusive");
}

#[test]
fn hosts_without_certificates_behind_one_gateway_are_told_apart_by_their_addresses() {
    let lab = exclusive_lab();
    disconnect(connect(&lab, "a"));
    let [mut old, mut sibling, mut new] = [2, 2, 3].map(|machine| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from(([127, 0, 0, machine], 0)).into()).unwrap();
        socket.connect(&lab.gateway("a").parse::<SocketAddr>().unwrap().into()).unwrap();
        Connection::open_on(socket.into(), "v").unwrap()
    });
    assert_eq!(
        [write(&mut old, 1), write(&mut sibling, 2), write(&mut old, 3)],
        [Ok(()), Ok(()), Ok(())]
    );
    write(&mut new, 4).unwrap();
    assert_eq!([write(&mut old, 5), write(&mut sibling, 6)], [REFUSED; 2]);
    assert!(new.read(0, BLOCK).unwrap() == noise(4, BLOCK));
}
