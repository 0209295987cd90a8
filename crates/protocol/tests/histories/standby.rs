//! Two witnesses that fail in turn.

use twinsite_protocol::membership::AcceptorStep;
use twinsite_protocol::node::{Record, Step};
use twinsite_protocol::types::ids::{NodeId, Peer};
use twinsite_protocol::types::layout::Layout;

use crate::cluster::{A0, A1, B0, B1, Cluster, NODES, STANDBY, WITNESS};
use crate::common::layout;

#[test]
fn a_witness_that_comes_back_within_reach_takes_over_from_a_dead_standby() {
    let mut cluster = Cluster::serving(1);
    cluster.cut(&NODES, &[WITNESS]);
    cluster.run_for(5000);
    cluster.stop(STANDBY);
    cluster.run_for(5000);
    cluster.heal(&NODES, &[WITNESS]);
    cluster.run_for(5000);
    cluster.stop(B0);
    cluster.stop(B1);
    cluster.run_for(5000);
    assert_eq!(cluster.serving_nodes(), [A0, A1]);
}

/// Site b has turned to the standby before that hears site a, whose promise it then learns of.
#[test]
fn a_standby_takes_over_once_it_hears_the_members_that_have_not_turned_to_it() {
    let mut cluster = Cluster::serving(1);
    cluster.cut(&NODES, &[WITNESS]);
    cluster.run_for(10_000);
    cluster.heal(&NODES, &[WITNESS]);
    cluster.cut(&[A0, A1], &[STANDBY]);
    cluster.run_for(10_000);
    cluster.cut(&[B0, B1], &[WITNESS]);
    cluster.run_for(10_000);
    for node in [A0, A1] {
        cluster.heal(&[node], &[STANDBY]);
        cluster.run_for(5000);
    }
    cluster.stop(A0);
    cluster.stop(A1);
    cluster.run_for(5000);
    assert_eq!(cluster.serving_nodes(), [B0, B1]);
}

/// If it took over as soon as it heard every member, it would need the promise of the node that dies.
#[test]
fn a_standby_that_was_asked_earlier_does_not_take_over_from_a_witness_that_decides() {
    let mut cluster = Cluster::serving(1);
    cluster.cut(&[A0, A1], &[STANDBY]);
    cluster.run_for(1500);
    cluster.cut(&[B0, B1], &[WITNESS]);
    cluster.run_for(2500);
    cluster.heal(&NODES, &[WITNESS]);
    cluster.run_for(1500);
    cluster.heal(&NODES, &[STANDBY]);
    cluster.run_for(25);
    cluster.stop(B0);
    cluster.run_for(10_000);
    assert_eq!(cluster.serving_nodes(), [A0, A1, B1], "three members serve");
}

/// Site b turns to the standby while that cannot hear site a. Its own witness is back before the standby can.
#[test]
fn a_report_that_is_no_longer_meant_starts_no_takeover() {
    let takes_over = || {
        let mut cluster = Cluster::serving(1);
        cluster.cut(&[A0, A1], &[STANDBY]);
        cluster.run_for(1500);
        cluster.cut(&[B0, B1], &[WITNESS]);
        cluster.run_for(2500);
        cluster.heal(&NODES, &[WITNESS]);
        cluster.run_for(1500);
        cluster.heal(&NODES, &[STANDBY]);
        cluster.run_for(3000);
        let is_standbys = |step: &_| matches!(step, AcceptorStep::Promise(it) if Peer::Witness(it.witness) == STANDBY);
        NODES.into_iter().any(|node| cluster.has_pledged(node, is_standbys))
    };
    assert!(!takes_over());
    #[cfg(debug_assertions)]
    {
        use twinsite_protocol::mutants::{Mutant, plant};
        plant(Some(Mutant::KeepReportAtStandby));
        assert!(takes_over(), "the history does not show the planted bug");
    }
}

/// Site b has lost the first witness, so the takeover is needed. Site a has promised when site b dies.
#[test]
fn the_first_witness_goes_on_if_a_node_dies_as_a_standby_takes_over() {
    let (a, b) = (Peer::Node(NodeId(0)), Peer::Node(NodeId(1)));
    let mut cluster = Cluster::new(&layout(), 2);
    cluster.run_for(2000);
    cluster.cut(&[b], &[WITNESS]);
    let is_standbys = |step: &_| matches!(step, AcceptorStep::Promise(it) if Peer::Witness(it.witness) == STANDBY);
    cluster.run_until("site a has promised", |it| it.has_pledged(a, is_standbys));
    cluster.stop(b);
    cluster.run_for(10_000);
    assert_eq!(cluster.serving_nodes(), [a], "site a serves");
}

/// Site b cannot ask its last witness whether site a went on alone. Site a has asked, which is enough.
#[test]
fn a_restarted_site_does_not_wait_until_the_other_reaches_its_last_witness() {
    let (a, b) = (Peer::Node(NodeId(0)), Peer::Node(NodeId(1)));
    let mut cluster = Cluster::new(&layout(), 2);
    cluster.run_for(2000);
    cluster.stop(STANDBY);
    cluster.cut(&[b], &[WITNESS]);
    cluster.run_for(5000);
    cluster.stop(a);
    cluster.restart_witness(STANDBY, cluster.witness_disk(STANDBY));
    cluster.run_for(5000);
    cluster.restart_on(a, cluster.disk(a));
    cluster.run_for(10_000);
    let serving = cluster.serving_nodes();
    cluster.heal(&[b], &[WITNESS]);
    cluster.run_until("the cut has healed, and both serve", |it| it.serving_nodes() == [a, b]);
    assert_eq!(serving, [a, b], "both serve with the cut");
}

/// Only the standby knows that a1 never accepted its proposal, and its old disk cannot rely on an empty one.
fn a_change_that_the_standby_knows_nothing_of() -> Cluster {
    let mut cluster = Cluster::serving(1);
    cluster.run_for(2000);
    let old = cluster.witness_disk(STANDBY);
    cluster.cut(&NODES, &[WITNESS]);
    cluster.run_for(5000);
    cluster.cut(&[A0, A1], &[B0, B1]);
    let is_acceptance = |step: &_| matches!(step, AcceptorStep::Accept(_));
    cluster.run_until("a0 has accepted", |it| it.has_pledged(A0, is_acceptance));
    let is_earlier =
        |it: &Record| !matches!(it, Record::Step(_, Step::Acceptor(step)) if is_acceptance(step));
    let before_power_loss = cluster.disk(A1).into_iter().take_while(is_earlier).collect();
    cluster.restart_on(A1, before_power_loss);
    cluster.restart_witness(STANDBY, old);
    let Record::Layout(node, first) = &cluster.disk(B0)[0] else { unreachable!() };
    let founded = Layout { founded: true, ..Layout::clone(first) };
    cluster.restart_on(B0, vec![Record::Layout(*node, founded.into())]);
    cluster.heal(&NODES, &[WITNESS, B0, B1]);
    cluster
}

#[test]
fn the_first_witness_settles_a_change_that_the_standby_knows_nothing_of() {
    let mut cluster = a_change_that_the_standby_knows_nothing_of();
    cluster.run_for(15_000);
    assert!(cluster.serving_nodes().contains(&A0), "the group serves again");
}

#[test]
fn that_change_waits_only_until_the_restarted_member_reaches_the_standby() {
    let mut cluster = a_change_that_the_standby_knows_nothing_of();
    cluster.cut(&[A1], &[STANDBY]);
    cluster.run_for(15_000);
    assert_eq!(cluster.serving_nodes(), []);
    cluster.heal(&[A1], &[STANDBY]);
    cluster.run_until("the group serves again", |it| it.serving_nodes().contains(&A0));
}
