//! `twinsite claim`, and the export names that it prints.

use std::net::SocketAddr;

use socket2::{Domain, SockFilter, Type};

use super::*;
use crate::harness::{MIB, TWINSITE};

fn claimant(lab: &Lab, site: &str) -> Host {
    Host::start(lab, Way::Anonymous, site, lab.claim(site, "v").succeeds().trim())
}

#[test]
fn a_claim_fences_at_once_and_needs_no_manager() {
    let lab = Lab::up("--catalog embedded");
    lab.add_volume("v", "g", "a", "8MiB");
    let (process, mut first) = writer(&lab, Way::Process, "a", 0);
    let (_idle, mut never_wrote) = reader(&lab, Way::Process, "b");
    lab.control("kill manager-0").succeeds();

    let claimed = claimant(&lab, "b");
    assert_eq!([write(&mut first, 1), write(&mut never_wrote, 1)], [REFUSED; 2]);
    let mut second = claimed.connect();
    write(&mut second, 2).unwrap();

    let by_socket = format!("claim v --json --gateway {}", lab.socket("a"));
    let printed: Value = serde_json::from_str(&lab.run(TWINSITE, &by_socket).succeeds()).unwrap();
    assert_eq!(write(&mut second, 3), REFUSED);
    [process, claimed].iter().for_each(expect_fenced);
    std::fs::write(lab.path("image"), noise(4, 8 * MIB)).unwrap();
    let uri = lab.uri("a", printed["export"].as_str().unwrap());
    lab.run("nbdcopy", &format!("--connections 4 --threads 4 image {uri}")).succeeds();
    lab.run("qemu-img", &format!("compare -f raw -F raw image {uri}")).succeeds();
}

#[test]
fn a_claim_whose_caller_has_gone_does_not_fence_the_next_guest() {
    use std::io::{Read, Write};
    let lab = Lab::with_volume("8MiB");
    let (_tool, mut tool) = reader(&lab, Way::Process, "b");
    let mut caller = nbd::Connection::greeted(&lab.gateway("b")).unwrap().socket;
    control(&lab, &["cut b-gateway-0 a-node-0", "cut b-gateway-0 b-node-0"]);
    caller.write_all(b"\0\0\0\x03IHAVEOPTTWLC\0\0\0\x01v").unwrap();
    caller.shutdown(std::net::Shutdown::Write).unwrap();
    assert_eq!(caller.read(&mut [0]).unwrap(), 0, "the gateway went on with the claim");

    let (_guest, mut guest) = writer(&lab, Way::Process, "a", 1);
    control(&lab, &["heal"]);
    eventually("the gateway is served again", || tool.read(0, BLOCK).is_ok());
    write(&mut guest, 2).unwrap();
}

#[test]
fn a_grant_has_one_path_and_stays_with_the_first_host_and_gateway_that_show_it() {
    let lab = Lab::with_volume("8MiB");
    let (host, mut first) = writer(&lab, Way::Grant, "a", 0);
    // A tool that reads disturbs nobody, and cannot write once the guest has written on.
    write(&mut first, 7).unwrap();
    let mut tool = host.connect();
    expect_block(&mut tool, 7);
    assert_eq!([write(&mut first, 1), write(&mut tool, 9)], [Ok(()), REFUSED]);
    drop(tool);
    write(&mut first, 1).unwrap();
    let mut second = host.connect();
    assert_eq!([write(&mut second, 2), write(&mut first, 3)], [Ok(()), REFUSED]);

    let elsewhere = Host::start(&lab, Way::Anonymous, "b", &host.export);
    assert!(elsewhere.try_connect().unwrap_err().contains("twinsite claim"));
    let neighbour = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    neighbour.bind(&SocketAddr::from(([127, 0, 0, 2], 0)).into()).unwrap();
    neighbour.connect(&lab.gateway("a").parse::<SocketAddr>().unwrap().into()).unwrap();
    assert!(
        Connection::negotiate(neighbour, &host.export).unwrap_err().1.contains("twinsite claim")
    );
    expect_block(&mut second, 2);
    write(&mut second, 4).unwrap();
}

#[test]
fn a_write_that_was_left_on_an_old_connection_does_not_shut_the_new_one_out() {
    let lab = Lab::with_volume("8MiB");
    let (host, mut old) = writer(&lab, Way::Grant, "a", 0);
    // It takes nothing more from the gateway, which never sees it close.
    old.socket.attach_filter(&[SockFilter::new(0x06, 0, 0, 0)]).unwrap();
    let mut new = host.connect();
    expect_block(&mut new, 0);
    old.send(WRITE, 0, BLOCK, &noise(1, BLOCK)).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(500));
    write(&mut new, 2).unwrap();
    old.socket.detach_filter().unwrap();
    assert_eq!(old.reply().unwrap().1, EIO);
    expect_block(&mut new, 2);
}

#[test]
fn a_mistaken_claim_or_name_says_what_to_do_and_fences_nobody() {
    let lab = Lab::with_volume("8MiB");
    lab.admin("volume create journal --group g --size 8MiB --access shared").succeeds();
    let (holder, mut connection) = writer(&lab, Way::Grant, "a", 0);
    lab.claim("a", "journal").fails_saying("VOLUME/SEAT");
    lab.claim("a", "v/seat").fails_saying("only a shared volume has seats");
    lab.claim("a", "w").fails_saying("no volume is called");
    lab.claim("a", "v/").fails_saying("the name of a seat");
    lab.admin("claim v").fails_saying("--gateway");
    lab.run(TWINSITE, "claim v --gateway ./absent").fails_saying("no gateway can be reached");

    let (start, _) = holder.export.rsplit_once('-').unwrap();
    for (name, words) in [
        ("journal/db1", "twinsite claim journal/db1"),
        ("v~1", "twinsite claim"),
        (&format!("{start}-ffffff"), "twinsite claim"),
        (&holder.export.replace("v~", "journal~"), "twinsite claim"),
    ] {
        lab.run("qemu-img", &format!("info {}", lab.uri("a", name))).fails_saying(words);
    }
    write(&mut connection, 1).unwrap();
}
