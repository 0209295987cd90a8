//! A newer client's first write fences the older ones, once they have left or their gateway is lost.

use super::*;

for_each_way! {
    a_held_write_of_the_former_holder_does_not_land: process grant;
    nor_does_the_held_first_write_of_an_older_client: process grant;
    nor_does_that_of_a_host_that_has_gone_back_to_the_writers_gateway: process grant;
    a_host_moves_there_and_back_with_no_command_and_a_reader_fences_nobody: process grant;
    clients_with_one_address_behind_one_gateway_are_told_apart: process grant;
    an_anonymous_client_writes_only_while_there_is_no_holder: process grant;
    each_seat_of_a_shared_volume_has_its_own_holder: process grant;
}

fn a_held_write_of_the_former_holder_does_not_land(way: Way) {
    let lab = Lab::with_volume("8MiB");
    let (_host, old) = writer(&lab, way, "a", 0);
    hold_a_write_back(&lab, old, || writer(&lab, way, "b", 2));
}

fn nor_does_the_held_first_write_of_an_older_client(way: Way) {
    let lab = lab_with("exclusive");
    let (_host, old) = reader(&lab, way, "a");
    hold_a_write_back(&lab, old, || writer(&lab, way, "b", 2));
}

fn nor_does_that_of_a_host_that_has_gone_back_to_the_writers_gateway(way: Way) {
    let lab = lab_with("exclusive");
    let _left_open = writer(&lab, way, "b", 0);
    let (_host, old) = reader(&lab, way, "a");
    hold_a_write_back(&lab, old, || successor(&lab, way, "b", 2));
}

fn a_host_moves_there_and_back_with_no_command_and_a_reader_fences_nobody(way: Way) {
    let lab = lab_with("exclusive");
    let (first, _before) = writer(&lab, way, "a", 0);
    let (second, mut destination) = reader(&lab, way, "b");
    destination.read(0, 512).unwrap();
    let mut tools = [Way::Process, Way::Anonymous].map(|way| reader(&lab, way, "b"));
    tools.iter_mut().for_each(|(_, tool)| expect_block(tool, 0));
    restart_gateway(&lab, "a");
    let mut source = first.connect();
    write(&mut source, 1).unwrap();
    destination.send(WRITE, 0, BLOCK, &noise(2, BLOCK)).unwrap();
    expect_block(&mut source, 1);
    disconnect(source);
    assert_eq!(destination.reply().unwrap().1, 0);
    expect_fenced(&first);
    await_writer(&lab, "b");

    restart_gateway(&lab, "a");
    disconnect(destination);
    let _back = writer(&lab, way, "a", 4);
    expect_fenced(&second);
    tools.iter_mut().for_each(|(_, tool)| expect_block(tool, 4));
    await_writer(&lab, "a");
}

fn clients_with_one_address_behind_one_gateway_are_told_apart(way: Way) {
    let lab = Lab::with_volume("8MiB");
    let (replaced, mut old) = writer(&lab, way, "a", 0);
    let (_host, mut new) = successor(&lab, way, "a", 1);
    assert_eq!(write(&mut old, 2), REFUSED);
    expect_fenced(&replaced);
    expect_block(&mut new, 1);
}

fn an_anonymous_client_writes_only_while_there_is_no_holder(way: Way) {
    let lab = Lab::with_volume("8MiB");
    let (_, mut anonymous) = writer(&lab, Way::Anonymous, "b", 0);
    let (_host, mut holder) = writer(&lab, way, "a", 1);
    assert_eq!(write(&mut anonymous, 2), REFUSED);
    expect_fenced(&Host::start(&lab, Way::Anonymous, "a", "v"));
    expect_block(&mut anonymous, 1);

    await_writer(&lab, "a");
    lab.admin("volume release v --yes").succeeds();
    let (_, mut anonymous) = writer(&lab, Way::Anonymous, "b", 3);
    assert_eq!(write(&mut holder, 4), REFUSED);
    lab.admin("volume set v --access exclusive").succeeds();
    assert_eq!(write(&mut anonymous, 5), REFUSED);
}

fn each_seat_of_a_shared_volume_has_its_own_holder(way: Way) {
    let lab = lab_with("shared");
    let seated = |site, export, seed| {
        let host = Host::start(&lab, way, site, export);
        let mut connection = host.connect();
        write(&mut connection, seed).unwrap();
        (host, connection)
    };
    let ((replaced, mut old), (_other, mut other)) =
        (seated("a", "v/db1", 0), seated("b", "v/db2", 1));
    write(&mut old, 2).unwrap();
    lab.claim("b", "v/db1").succeeds();
    let (_new, mut new) = seated("b", "v/db1", 3);
    assert_eq!([write(&mut other, 4), write(&mut old, 5)], [Ok(()), REFUSED]);
    expect_fenced(&replaced);
    expect_block(&mut new, 4);
}

#[test]
fn an_idle_holder_keeps_its_disk_until_it_has_left() {
    let lab = Lab::with_volume("8MiB");
    let (_holder, mut idle) = writer(&lab, Way::Process, "a", 0);
    let (_stray, mut stray) = reader(&lab, Way::Process, "b");
    assert_eq!(write(&mut stray, 1), REFUSED);
    eventually("the reason is listed", || volume(&lab)["fenced"].to_string().contains("kill it"));
    expect_block(&mut idle, 0);
    disconnect(idle);
    write(&mut stray, 2).unwrap();
}

#[test]
fn a_holder_whose_site_has_lost_a_split_is_replaced_with_no_command() {
    let lab = lab_with("auto");
    lab.wait_in_sync();
    let (_old, mut old) = writer(&lab, Way::Process, "b", 0);
    lab.split(&[("g", "a")]);
    let (_new, mut new) = writer(&lab, Way::Process, "a", 1);
    control(&lab, &["heal"]);
    lab.wait_in_sync();
    assert_eq!(write(&mut old, 2), REFUSED);
    expect_block(&mut new, 1);
}
