//! A shared volume's member that has lost a split stays out if another has gone on.

use super::*;

/// The members at sites a and b, which have both written.
fn cluster(way: Way) -> (Lab, [(Host, Connection); 2]) {
    let lab = lab_with("shared");
    lab.wait_in_sync();
    let members = [("a", "v/db1"), ("b", "v/db2")].map(|(site, seat)| {
        let host = Host::start(&lab, way, site, seat);
        let mut connection = host.connect();
        write(&mut connection, 0).unwrap();
        (host, connection)
    });
    (lab, members)
}

fn heal(lab: &Lab, loser: &mut Connection) {
    control(lab, &["heal"]);
    lab.wait_in_sync();
    eventually("the loser is served", || loser.read(0, BLOCK).is_ok());
}

#[test]
fn a_paused_member_does_not_overwrite_its_recovery_until_the_operator_lets_it() {
    let (lab, [(_a, mut survivor), (b, mut loser)]) = cluster(Way::Grant);
    lab.split(&[("g", "a")]);
    assert_eq!([write(&mut loser, 1), write(&mut survivor, 2)], [REFUSED, Ok(())]);
    heal(&lab, &mut loser);
    assert_eq!(write(&mut loser, 1), REFUSED);
    restart_gateway(&lab, "b");
    expect_fenced(&b);
    expect_block(&mut survivor, 2);
    eventually("it is listed", || volume(&lab)["holders"][1]["cut_off"] == true);

    lab.admin("volume resume v/db3 --yes").fails_saying("nobody holds a seat");
    lab.admin("volume resume v/db2 --yes").succeeds();
    write(&mut b.connect(), 3).unwrap();
}

#[test]
fn an_idle_member_stays_out_too_until_it_is_restarted() {
    let (lab, [(_a, mut survivor), (b, mut loser)]) = cluster(Way::Process);
    lab.split(&[("g", "a")]);
    write(&mut survivor, 2).unwrap();
    control(&lab, &["heal"]);
    lab.wait_in_sync();
    assert_eq!(write(&mut loser, 1), REFUSED);
    expect_block(&mut survivor, 2);
    drop((b, loser));
    write(&mut Host::start(&lab, Way::Process, "b", "v/db2").connect(), 3).unwrap();
}

#[test]
fn a_writer_without_a_seat_stays_out_until_the_whole_volume_is_resumed() {
    let lab = lab_with("shared");
    lab.wait_in_sync();
    let hosts = ["a", "b"].map(|site| Host::start(&lab, Way::Process, site, "v"));
    let [mut survivor, mut loser] = hosts.each_ref().map(Host::connect);
    assert_eq!([write(&mut survivor, 0), write(&mut loser, 1)], [Ok(()), Ok(())]);
    lab.split(&[("g", "a")]);
    write(&mut survivor, 2).unwrap();
    heal(&lab, &mut loser);
    assert_eq!(write(&mut loser, 3), REFUSED);
    expect_block(&mut survivor, 2);

    lab.admin("volume resume v --yes").succeeds();
    write(&mut loser, 4).unwrap();
}

#[test]
fn a_member_goes_on_if_it_was_alone_or_has_kept_a_serving_path() {
    let (lab, [(a, survivor), (_b, mut loser)]) = cluster(Way::Process);
    disconnect(survivor);
    eventually("it has left", || volume(&lab)["holders"][0]["connected"] == false);
    lab.split(&[("g", "a")]);
    assert_eq!(write(&mut loser, 1), REFUSED);
    heal(&lab, &mut loser);
    write(&mut loser, 1).unwrap();

    let mut survivor = a.connect();
    control(&lab, &["kill b-node-0"]);
    write(&mut survivor, 2).unwrap();
    write(&mut loser, 3).unwrap();
}

#[test]
fn a_member_of_a_site_that_was_out_already_does_not_get_in_by_connecting_anew() {
    let (lab, [(_a, mut survivor), (b, mut loser)]) = cluster(Way::Grant);
    control(&lab, &["kill b-node-0"]);
    write(&mut loser, 1).unwrap();
    control(&lab, &["cut a b"]);
    assert_eq!([write(&mut loser, 2), write(&mut survivor, 3)], [REFUSED, Ok(())]);
    control(&lab, &["heal"]);
    eventually("the loser is served", || loser.read(0, BLOCK).is_ok());
    disconnect(loser);
    assert_eq!(write(&mut b.connect(), 4), REFUSED);
    expect_block(&mut survivor, 3);
}

#[test]
fn an_idle_member_of_a_site_that_is_out_outlasts_a_restart_of_its_gateway_but_not_a_cut() {
    let (lab, [(_a, mut survivor), (b, mut loser)]) = cluster(Way::Process);
    control(&lab, &["kill b-node-0"]);
    write(&mut loser, 1).unwrap();
    restart_gateway(&lab, "b");
    write(&mut survivor, 2).unwrap();
    write(&mut b.connect(), 3).unwrap();

    control(&lab, &["cut a b"]);
    std::thread::sleep(std::time::Duration::from_secs(3));
    write(&mut survivor, 4).unwrap();
    control(&lab, &["kill b-gateway-0", "heal", "start b-gateway-0"]);
    assert_eq!(write(&mut b.connect(), 5), REFUSED);
    expect_block(&mut survivor, 4);
}
