//! Every disk that knew of a write goes back, but the gateway that acknowledged it still runs.

use twinsite_protocol::gateway::RouterInput;
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::ids::{GatewayId, GroupId, NodeId, Peer, Site};
use twinsite_protocol::types::status::{ImageAge, ReplicaState, Wait};
use twinsite_protocol::types::version::Version;
use twinsite_protocol::witness::{Promotion, WitnessInput};

use crate::cluster::{A, B, Cluster, WITNESS};

/// Takes the nodes and the witness back to before whatever `happens`.
fn forget(cluster: &mut Cluster, nodes: &[NodeId], happens: impl FnOnce(&mut Cluster)) {
    let disks = Vec::from_iter(nodes.iter().map(|node| (*node, cluster.journal_len(*node))));
    happens(cluster);
    cluster.restart_witness_on_an_empty_disk();
    for (node, journal_len) in disks {
        cluster.stop(node);
        cluster.roll_back(node, journal_len);
        cluster.restart(node);
    }
}

#[track_caller]
fn assert_wait_for_a_promotion(cluster: &mut Cluster, nodes: &[NodeId]) {
    cluster.run_for(8000);
    for node in nodes {
        assert_eq!(cluster.status(*node).unwrap().state, ReplicaState::Waiting(Wait::Promotion));
    }
}

fn promote_a(cluster: &mut Cluster) {
    let (known, emptied) = (Default::default(), Vec::new());
    let promotion = Promotion { site: Site::A, known, accept_older: true, emptied, preview: None };
    cluster.tell_witness(WitnessInput::Promote(GroupId(0), promotion));
    cluster.run_for(3000);
    cluster.write(Site::A, 0..8, 3);
}

#[test]
fn a_survivor_and_the_witness_go_back_to_after_the_split() {
    let mut cluster = Cluster::in_sync();
    cluster.stop(B);
    cluster.await_members(&[A]);
    cluster.write(Site::A, 0..8, 1);
    forget(&mut cluster, &[A], |it| it.write(Site::A, 0..8, 2));
    assert_wait_for_a_promotion(&mut cluster, &[A]);
    promote_a(&mut cluster);
}

#[test]
fn a_survivor_and_the_witness_forget_the_split() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..8, 1);
    forget(&mut cluster, &[A, B], |it| {
        it.stop(B);
        it.await_members(&[A]);
        it.write(Site::A, 0..8, 2);
    });
    assert_wait_for_a_promotion(&mut cluster, &[A, B]);
    promote_a(&mut cluster);
}

#[test]
fn both_sites_lose_their_last_write() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..8, 1);
    forget(&mut cluster, &[A, B], |it| it.write(Site::B, 0..8, 2));
    assert_wait_for_a_promotion(&mut cluster, &[A, B]);
}

#[test]
fn a_gateway_that_restarts_remembers_its_last_write() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..8, 1);
    forget(&mut cluster, &[A, B], |it| {
        it.write(Site::A, 0..8, 2);
        it.restart_gateway(Site::A);
    });
    let tag = cluster.submit(Site::A, 8..16, 3);
    assert_wait_for_a_promotion(&mut cluster, &[A, B]);
    assert_ne!(cluster.outcome(tag), Some(true));
    promote_a(&mut cluster);
}

#[test]
fn a_survivor_and_the_witness_go_back_as_the_gateway_crashes() {
    let mut cluster = Cluster::in_sync();
    cluster.stop(B);
    cluster.await_members(&[A]);
    cluster.write(Site::A, 0..8, 1);
    forget(&mut cluster, &[A], |it| {
        it.write(Site::A, 0..8, 2);
        it.restart_gateway(Site::A);
    });
    assert_wait_for_a_promotion(&mut cluster, &[A]);
}

#[test]
fn a_gateway_that_has_restarted_speaks_although_no_host_uses_it() {
    for restarts_first in [true, false] {
        let mut cluster = Cluster::in_sync();
        cluster.write(Site::A, 0..8, 1);
        forget(&mut cluster, &[A, B], |it| {
            it.write(Site::B, 0..8, 2);
            it.run_for(1100);
            it.restart_gateway(Site::B);
            if restarts_first {
                it.run_for(500);
            }
        });
        assert_wait_for_a_promotion(&mut cluster, &[A, B]);
    }
}

/// The gateway has written at the promoted site, which is then lost together with the witness's disk.
#[test]
fn a_former_survivor_stops_when_a_gateway_knows_of_a_promotion() {
    let mut cluster = Cluster::in_sync();
    cluster.stop(B);
    cluster.await_members(&[A]);
    cluster.write(Site::A, 0..8, 1);
    cluster.stop(A);
    cluster.restart(B);
    cluster.run_for(3000);
    cluster.promote(Site::B);
    cluster.await_members(&[B]);
    cluster.write(Site::A, 0..8, 2);
    cluster.run_for(1100);
    cluster.stop(B);
    cluster.restart_gateway(Site::A);
    cluster.restart_witness_on_an_empty_disk();
    cluster.restart(A);
    cluster.submit(Site::A, 8..16, 3);
    assert_wait_for_a_promotion(&mut cluster, &[A]);
    // The first promotion may rank below the one that has been forgotten.
    cluster.promote(Site::A);
    cluster.run_for(3000);
    promote_a(&mut cluster);
}

#[test]
fn a_write_is_remembered_after_the_removal_of_the_node_that_acknowledged_it() {
    let mut cluster = Cluster::in_sync();
    cluster.stop(A);
    cluster.await_members(&[B]);
    cluster.write(Site::B, 0..8, 1);
    forget(&mut cluster, &[B], |it| {
        it.restart(A);
        it.await_members(&[A, B]);
        it.run_for(2000);
        it.write(Site::A, 0..8, 2);
        it.stop(A);
        it.await_members(&[B]);
        it.tell_gateway(Site::A, RouterInput::Removed([A].into()));
    });
    assert_wait_for_a_promotion(&mut cluster, &[B]);
}

#[test]
fn every_disk_goes_back_to_before_a_promotion() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..8, 1);
    forget(&mut cluster, &[A, B], |it| {
        it.stop(A);
        it.await_members(&[B]);
        it.stop(B);
        it.restart(A);
        it.run_for(2000);
        it.promote(Site::A);
        it.await_members(&[A]);
        it.write(Site::A, 0..8, 2);
        it.run_for(1100);
    });
    cluster.restart_gateway(Site::A);
    assert_wait_for_a_promotion(&mut cluster, &[A, B]);
    // The first promotion may rank below the one that has been forgotten.
    cluster.promote(Site::A);
    cluster.run_for(3000);
    promote_a(&mut cluster);
}

/// The members are trusted before the gateway that knows better reaches them.
#[test]
fn a_survivor_stops_when_a_gateway_that_was_cut_off_returns() {
    let mut cluster = Cluster::in_sync();
    cluster.stop(B);
    cluster.await_members(&[A]);
    cluster.write(Site::A, 0..8, 1);
    forget(&mut cluster, &[A], |it| {
        it.write(Site::B, 0..8, 2);
        it.cut_link();
    });
    cluster.await_members(&[A]);
    cluster.heal_link();
    assert_wait_for_a_promotion(&mut cluster, &[A]);
}

#[test]
fn one_old_disk_catches_up_from_the_other_site() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..8, 1);
    forget(&mut cluster, &[A], |it| it.write(Site::A, 0..8, 2));
    cluster.run_for(8000);
    cluster.await_members(&[A, B]);
    assert!(cluster.holds(A, 0..8, 2));
}

/// Site b's gateway writes and is then away, while the disks restart and site a writes so many times.
fn grow_while_a_gateway_is_away(is_write_lost: bool, writes: u8) -> Cluster {
    let mut cluster = Cluster::in_sync();
    [A, B].into_iter().for_each(|node| cluster.tell(node, NodeInput::InForce(Version::NEWEST)));
    cluster.run_for(100);
    let (gateway, nodes) = ([Peer::Gateway(GatewayId(1))], [A, B].map(Peer::Node));
    forget(&mut cluster, if is_write_lost { &[A, B] } else { &[A] }, |it| {
        it.write(Site::B, 0..8, 2);
        it.cut(&gateway, &nodes);
    });
    cluster.await_members(&[A, B]);
    (0..writes).for_each(|value| cluster.write(Site::A, 8..16, value));
    cluster.stop(B);
    cluster.await_members(&[A]);
    cluster.restart(B);
    cluster.await_members(&[A, B]);
    cluster.heal(&gateway, &nodes);
    cluster
}

#[test]
fn a_lost_write_is_noticed_however_far_the_log_has_grown() {
    for writes in [1, 2, 50] {
        let mut cluster = grow_while_a_gateway_is_away(true, writes);
        assert_wait_for_a_promotion(&mut cluster, &[A, B]);
        promote_a(&mut cluster);
        cluster.write(Site::B, 0..8, 4);
    }
}

#[test]
fn a_gateway_whose_write_was_kept_stops_nothing_when_it_returns() {
    let mut cluster = grow_while_a_gateway_is_away(false, 50);
    cluster.run_for(3000);
    cluster.write(Site::B, 0..8, 4);
    assert_eq!(cluster.serving_members(), Some([A, B].into()));
}

#[test]
fn an_image_that_lacks_a_gateways_write_is_promoted_only_as_an_older_one() {
    for is_write_lost in [false, true] {
        let mut cluster = Cluster::in_sync();
        cluster.write(Site::B, 0..8, 1);
        let (before, nodes) = (cluster.journal_len(B), [A, B].map(Peer::Node));
        cluster.cut(&[WITNESS], &nodes);
        cluster.write(Site::B, 0..8, 2);
        nodes.into_iter().for_each(|node| cluster.stop(node));
        if is_write_lost {
            cluster.roll_back(B, before);
        }
        cluster.heal(&[WITNESS], &nodes);
        cluster.restart(B);
        cluster.run_for(5000);
        let age = cluster.witness_status(WITNESS).promoted_images[Site::B.index()][0].age;
        assert_eq!(age, if is_write_lost { ImageAge::Unknown } else { ImageAge::Current });
    }
}

#[test]
fn a_gateway_that_returns_after_a_promotion_reports_only_a_loss_that_nobody_knew_of() {
    for (is_write_lost, was_split) in [(true, false), (false, false), (true, true)] {
        let mut cluster = Cluster::in_sync();
        [A, B].into_iter().for_each(|node| cluster.tell(node, NodeInput::InForce(Version::NEWEST)));
        cluster.run_for(100);
        let (before, nodes) = (cluster.journal_len(B), [A, B].map(Peer::Node));
        if was_split {
            cluster.stop(B);
            cluster.await_members(&[A]);
        } else {
            cluster.cut(&[WITNESS], &nodes);
        }
        cluster.write(Site::A, 0..8, 2);
        let gateway = [Peer::Gateway(GatewayId(0))];
        cluster.cut(&gateway, &nodes);
        nodes.into_iter().for_each(|node| cluster.stop(node));
        if is_write_lost {
            cluster.roll_back(B, before);
        }
        cluster.heal(&[WITNESS], &nodes);
        cluster.restart(B);
        cluster.run_for(5000);
        cluster.promote(Site::B);
        cluster.await_members(&[B]);
        (0..20).for_each(|value| cluster.write(Site::B, 8..16, value));
        assert!(!cluster.status(B).unwrap().unvouched);
        cluster.heal(&gateway, &nodes);
        cluster.run_for(500);
        cluster.write(Site::A, 8..16, 3);
        assert_eq!(cluster.status(B).unwrap().unvouched, is_write_lost && !was_split);
    }
}
