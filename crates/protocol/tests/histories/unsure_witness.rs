//! A witness that has restarted does nothing until somebody vouches. No manager runs unless a test says so.

use twinsite_protocol::membership::AcceptorStep;
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::ids::{NodeId, Peer};
use twinsite_protocol::types::layout::Layout;
use twinsite_protocol::witness::WitnessInput;

use crate::cluster::{Cluster, STANDBY, WITNESS};
use crate::common::layout;
use crate::survivor::{commit, recall, split};

const A: Peer = Peer::Node(NodeId(0));
const B: Peer = Peer::Node(NodeId(1));

fn in_sync(witnesses: u8) -> Cluster {
    let mut cluster = Cluster::new(&layout(), witnesses);
    cluster.run_for(2000);
    assert_eq!(cluster.serving_nodes(), [A, B]);
    cluster
}

/// Restarts the processes on their own disks.
fn restart(cluster: &mut Cluster, processes: &[Peer]) {
    for process in processes.iter().copied() {
        match process {
            Peer::Node(_) => cluster.restart_on(process, cluster.disk(process)),
            _ => cluster.restart_managed_witness(process, cluster.witness_disk(process)),
        }
    }
}

#[track_caller]
fn assert_waits(cluster: &mut Cluster) {
    (0..3).for_each(|_| cluster.run_for(10_000));
    assert_eq!(cluster.serving_nodes(), []);
    assert!(cluster.witness_status(WITNESS).is_unsure);
}

#[test]
fn a_total_loss_of_power_needs_a_catalog_that_knows_the_group_or_the_operator() {
    for has_backup in [false, true] {
        let mut cluster = in_sync(1);
        let word = if has_backup { recall(&cluster) } else { WitnessInput::Vouch(layout().group) };
        restart(&mut cluster, &[A, B, WITNESS]);
        assert_waits(&mut cluster);
        cluster.tell_witness_at(WITNESS, WitnessInput::Recall(Vec::new()));
        assert_waits(&mut cluster);
        cluster.tell_witness_at(WITNESS, word);
        cluster.run_until("both serve", |it| it.serving_nodes() == [A, B]);
    }
}

#[test]
fn running_members_vouch_for_good_whatever_the_witnesss_disk() {
    for is_empty in [false, true] {
        let mut cluster = in_sync(2);
        for witness in [WITNESS, STANDBY] {
            let disk = if is_empty { Default::default() } else { cluster.witness_disk(witness) };
            cluster.restart_managed_witness(witness, disk);
            cluster.run_for(1000);
            assert!(!cluster.witness_status(witness).is_unsure);
        }
        restart(&mut cluster, &[A, B]);
        cluster.run_until("both serve", |it| it.serving_nodes() == [A, B]);
        cluster.stop(A);
        cluster.run_for(5000);
        assert_eq!(cluster.serving_nodes(), [B]);
    }
}

#[test]
fn a_witness_that_restarts_while_a_group_is_founded_does_not_wait() {
    let mut cluster = Cluster::new(&layout(), 1);
    let is_promise = |step: &_| matches!(step, AcceptorStep::Promise(_));
    cluster.run_until("a founder has promised", |it| it.has_pledged(A, is_promise));
    restart(&mut cluster, &[WITNESS]);
    cluster.run_until("both serve", |it| it.serving_nodes() == [A, B]);
}

#[test]
fn one_running_member_vouches_although_the_other_restarts_with_the_witness() {
    let mut cluster = in_sync(1);
    restart(&mut cluster, &[A, WITNESS]);
    cluster.run_until("both serve", |it| it.serving_nodes() == [A, B]);
}

#[test]
fn the_other_sites_intact_copy_vouches_for_a_survivor_at_every_witness() {
    for witnesses in [&[WITNESS][..], &[WITNESS, STANDBY]] {
        for restarted in witnesses {
            let mut cluster = split(witnesses.len() as u8);
            restart(&mut cluster, &[A, B, *restarted]);
            cluster.run_until("the survivor serves", |it| it.serving_nodes().contains(&A));
        }
    }
}

#[test]
fn a_copy_that_is_down_or_empty_does_not() {
    let mut cluster = split(1);
    cluster.stop(B);
    restart(&mut cluster, &[A, WITNESS]);
    assert_waits(&mut cluster);
    cluster.restart_on(B, Default::default());
    let founded = Layout { founded: true, ..layout() };
    cluster.tell(B, NodeInput::Layout(founded.into()));
    assert_waits(&mut cluster);
    assert!(cluster.live_status(B).is_some());
}

#[test]
fn an_empty_witness_does_not_become_sure_by_saving_what_the_nodes_say() {
    let mut cluster = in_sync(1);
    restart(&mut cluster, &[A]);
    cluster.restart_managed_witness(WITNESS, Default::default());
    assert_waits(&mut cluster);
    restart(&mut cluster, &[WITNESS]);
    assert_waits(&mut cluster);
}

/// To every process this is the same as if site a and the witness had merely restarted.
#[test]
#[should_panic = "old data is served"]
fn known_issue_a_running_member_that_never_heard_of_the_split_vouches_for_old_disks() {
    let mut cluster = in_sync(1);
    let (old, witness_disk) = (cluster.disk(A), cluster.witness_disk(WITNESS));
    cluster.cut(&[B], &[A, WITNESS]);
    cluster.run_for(3000);
    commit(&mut cluster);
    cluster.restart_on(A, old);
    cluster.restart_managed_witness(WITNESS, witness_disk);
    cluster.heal(&[B], &[A, WITNESS]);
    cluster.run_for(8000);
    assert_eq!(cluster.serving_nodes(), [], "old data is served");
}

#[test]
#[should_panic = "the replaced process serves"]
fn known_issue_a_lone_survivor_that_a_clone_has_replaced_vouches_for_an_empty_witness() {
    let mut cluster = split(1);
    let sleeper = cluster.replace_by_clone(A);
    commit(&mut cluster);
    cluster.wake(A, sleeper);
    cluster.restart_managed_witness(WITNESS, Default::default());
    cluster.run_for(8000);
    assert_eq!(cluster.serving_nodes(), [], "the replaced process serves");
}
