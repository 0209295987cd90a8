//! With two copies a site, members that wait for nothing hear of commits late.

use twinsite_protocol::gateway::Command;
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::extent::{Content, Extent};
use twinsite_protocol::types::ids::{NodeId, Site};
use twinsite_protocol::types::outcome::Outcome;
use twinsite_protocol::types::version::Version;

use crate::cluster::{A, B, Cluster, SPARE_A, SPARE_B};

const MEMBERS: [NodeId; 4] = [A, B, SPARE_A, SPARE_B];

/// Site a has just written a few times, and last 9s.
fn in_light_use() -> Cluster {
    let mut cluster = Cluster::in_sync();
    MEMBERS.into_iter().for_each(|it| cluster.tell(it, NodeInput::InForce(Version::NEWEST)));
    cluster.place(&MEMBERS, &[]);
    cluster.await_members(&MEMBERS);
    cluster.write(Site::B, 0..8, 1);
    cluster.run_for(6000);
    (5..=9).for_each(|value| cluster.write(Site::A, 0..8, value));
    cluster.run_for(50);
    cluster
}

#[test]
fn every_member_has_applied_the_last_write_within_a_second() {
    let mut cluster = in_light_use();
    assert_eq!(MEMBERS.map(|it| cluster.holds(it, 0..8, 9)), [true, false, false, false]);
    cluster.run_for(1000);
    assert_eq!(MEMBERS.map(|it| cluster.holds(it, 0..8, 9)), [true; 4]);
}

#[test]
fn the_other_site_reads_and_writes_without_waiting_for_that() {
    for reads in [true, false] {
        let mut cluster = in_light_use();
        let began = cluster.now;
        if reads {
            let tag = cluster
                .request(Site::B, Command::Read(Extent { offset: 0, len: 512 }, <_>::default()));
            let Ok(Outcome::Read(pieces)) = cluster.await_answer(tag) else {
                panic!("it has failed")
            };
            assert_eq!(pieces[0].content, Content::Data(vec![9; 512].into()));
        } else {
            cluster.write(Site::B, 8..16, 2);
        }
        assert!(cluster.now.since(began).as_millis() <= 70, "{:?}", cluster.now.since(began));
    }
}
