//! P10: once a host has been detached or replaced as the holder, no write of its lands.

/// Makes a test of each function for each way in which a gateway can know its clients.
macro_rules! for_each_way {
    ($($test:ident: $($name:ident)+;)+) => {$(
        mod $test {$(
            #[test]
            fn $name() {
                super::$test(for_each_way!(@$name));
            }
        )+}
    )+};
    (@process) => { crate::harness::Way::Process };
    (@grant) => { crate::harness::Way::Grant };
    (@anonymous) => { crate::harness::Way::Anonymous };
}

pub(crate) mod anonymous;
mod backlogs;
mod claiming;
mod detaching;
mod flushes;
mod libvirt;
mod outages;
mod processes;
mod promotions;
mod reconnecting;
mod splits;
mod takeovers;

use serde_json::Value;
use socket2::Socket;

use crate::harness::nbd::{self, DISCONNECT, EIO, Failure, WRITE};
use crate::harness::{Expect, Host, KIB, Lab, Way, eventually, noise};

const BLOCK: u64 = 4 * KIB;
const REFUSED: Result<(), Failure> = Err(Failure::Refused(EIO));

type Connection = nbd::Connection<Socket>;

fn lab_with(access: &str) -> Lab {
    let lab = Lab::up("");
    lab.admin("group create g --prefer a").succeeds();
    lab.admin(&format!("volume create v --group g --size 8MiB --access {access}")).succeeds();
    lab
}

fn write(connection: &mut Connection, seed: u64) -> Result<(), Failure> {
    connection.write(0, &noise(seed, BLOCK))
}

#[track_caller]
fn expect_block(connection: &mut Connection, seed: u64) {
    assert!(connection.read(0, BLOCK).unwrap() == noise(seed, BLOCK), "another write has landed");
}

/// A new host of the volume `v`, and its connection.
#[track_caller]
fn reader(lab: &Lab, way: Way, site: &str) -> (Host, Connection) {
    let host = Host::start(lab, way, site, "v");
    let connection = host.connect();
    (host, connection)
}

#[track_caller]
fn writer(lab: &Lab, way: Way, site: &str, seed: u64) -> (Host, Connection) {
    let (host, mut connection) = reader(lab, way, site);
    write(&mut connection, seed).unwrap();
    (host, connection)
}

/// A writer that replaces one which is still connected. That takes a claim.
#[track_caller]
fn successor(lab: &Lab, way: Way, site: &str, seed: u64) -> (Host, Connection) {
    lab.claim(site, "v").succeeds();
    writer(lab, way, site, seed)
}

/// The host reconnects while the group serves, and is refused in the handshake or at its write.
#[track_caller]
fn expect_fenced(host: &Host) {
    if let Ok(mut connection) = host.try_connect() {
        assert_eq!(write(&mut connection, u64::MAX), REFUSED);
    }
}

fn disconnect(mut connection: Connection) {
    connection.send(DISCONNECT, 0, 0, &[]).unwrap();
    connection.expect_hang_up();
}

fn volume(lab: &Lab) -> Value {
    lab.report("volume list")["volumes"][0].clone()
}

#[track_caller]
fn await_writer(lab: &Lab, site: &str) {
    eventually("the writer is listed", || volume(lab)["writer"] == format!("{site}-gateway-0"));
}

#[track_caller]
fn control(lab: &Lab, commands: &[&str]) {
    commands.iter().for_each(|command| drop(lab.control(command).succeeds()));
}

fn restart_gateway(lab: &Lab, site: &str) {
    control(lab, &[&format!("kill {site}-gateway-0"), &format!("start {site}-gateway-0")]);
}

/// Freezes gateway a with a write of the old host in its socket, and thaws it after `move_on`, which
/// returns a host that has written the same block with seed 2.
fn hold_a_write_back(lab: &Lab, mut old: Connection, move_on: impl FnOnce() -> (Host, Connection)) {
    lab.control("pause a-gateway-0").succeeds();
    old.send(WRITE, 0, BLOCK, &noise(1, BLOCK)).unwrap();
    let (_host, mut new) = move_on();
    lab.control("resume a-gateway-0").succeeds();
    assert_eq!(old.reply().unwrap().1, EIO);
    expect_block(&mut new, 2);
    assert_eq!(write(&mut old, 3), REFUSED);
}
