//! A detachment ends what a host had, whatever its gateway has heard.

use super::*;

for_each_way! {
    a_write_held_back_in_a_detached_gateway_does_not_land: process grant anonymous;
    a_detached_host_cannot_write_without_an_attachment_and_other_hosts_still_can: process grant anonymous;
    a_host_is_detached_although_its_site_orders_the_writes_and_cannot_hear_the_manager: process grant anonymous;
    a_new_attachment_does_not_revive_a_client_that_reconnects: process grant;
}

const ATTACH: &str = "volume attach v --host a-gateway-0";
const DETACH: &str = "volume detach v --host a-gateway-0";

/// A client that came sooner would be refused.
fn await_attachment(lab: &Lab) {
    let probe = Host::start(lab, Way::Anonymous, "a", "v");
    eventually("the gateway has heard of the attachment", || {
        probe.try_connect().is_ok_and(|mut connection| connection.read(0, BLOCK).is_ok())
    });
}

fn a_write_held_back_in_a_detached_gateway_does_not_land(way: Way) {
    let lab = Lab::with_volume("8MiB");
    lab.admin(ATTACH).succeeds();
    let (_host, old) = writer(&lab, way, "a", 0);
    hold_a_write_back(&lab, old, || {
        lab.admin(DETACH).succeeds();
        // An old connection does not inherit the new attachment.
        lab.admin(ATTACH).succeeds();
        // With no takeover, only the detachment can stop the write.
        lab.admin("volume set v --access shared").succeeds();
        writer(&lab, Way::Anonymous, "b", 2)
    });
    await_attachment(&lab);
    write(&mut Host::start(&lab, way, "a", seat(way, "v/new")).connect(), 4).unwrap();
}

/// On a shared volume only a seat can be claimed.
fn seat(way: Way, name: &str) -> &str {
    if way == Way::Grant { name } else { "v" }
}

fn a_detached_host_cannot_write_without_an_attachment_and_other_hosts_still_can(way: Way) {
    let lab = lab_with("shared");
    let hosts = [("a", "v/a"), ("b", "v/b")]
        .map(|(site, name)| Host::start(&lab, way, site, seat(way, name)));
    let [mut old, mut other] = hosts.each_ref().map(Host::connect);
    assert_eq!([write(&mut old, 0), write(&mut other, 0)], [Ok(()), Ok(())]);
    lab.admin(ATTACH).succeeds();
    hold_a_write_back(&lab, old, || {
        lab.admin(DETACH).succeeds();
        writer(&lab, Way::Process, "b", 2)
    });
    expect_fenced(&hosts[0]);
    match way {
        Way::Grant => lab.claim("a", "v/a").fails_saying("detached"),
        _ => expect_fenced(&Host::start(&lab, way, "a", "v")),
    }
    write(&mut other, 5).unwrap();

    lab.admin(ATTACH).succeeds();
    await_attachment(&lab);
    write(&mut Host::start(&lab, way, "a", seat(way, "v/a")).connect(), 6).unwrap();
}

fn a_host_is_detached_although_its_site_orders_the_writes_and_cannot_hear_the_manager(way: Way) {
    let lab = Lab::with_volume("8MiB");
    lab.admin(ATTACH).succeeds();
    let (_host, mut old) = writer(&lab, way, "a", 0);
    lab.control("cut a witness").succeeds();
    lab.admin(DETACH).succeeds();
    assert_eq!([write(&mut old, 1), old.read(0, BLOCK).map(drop)], [REFUSED; 2]);
}

fn a_new_attachment_does_not_revive_a_client_that_reconnects(way: Way) {
    let lab = Lab::with_volume("8MiB");
    lab.admin(ATTACH).succeeds();
    let (frozen, _connection) = writer(&lab, way, "a", 0);
    lab.admin(DETACH).succeeds();
    restart_gateway(&lab, "a");
    lab.admin(ATTACH).succeeds();
    await_attachment(&lab);
    assert!(frozen.try_connect().unwrap_err().contains("detached"));
    writer(&lab, way, "a", 1);
}
