//! A survivor whose disk or memory goes back. A volume's creation stands in for a host's write.

use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::ids::{NodeId, Peer, ShardIndex, Site, VolumeId};
use twinsite_protocol::types::layout::{Layout, Placement, ResyncLimit, VolumeSpec};
use twinsite_protocol::types::status::{GroupStatus, ImageAge, ReplicaState, Wait};
use twinsite_protocol::witness::{Promotion, Recollection, WitnessInput};

use crate::cluster::{Cluster, STANDBY, WITNESS};
use crate::common::layout;

const A: Peer = Peer::Node(NodeId(0));
const B: Peer = Peer::Node(NodeId(1));

/// Site a has won a split, and will not resync site b.
pub(crate) fn split(witnesses: u8) -> Cluster {
    let mut cluster = Cluster::new(&layout(), witnesses);
    cluster.run_until("both serve", |it| it.serving_nodes() == [A, B]);
    let paused = ResyncLimit { paused: true, bytes_per_second: None, has_share: false };
    cluster.tell(A, NodeInput::ResyncLimit(paused));
    cluster.cut(&[A], &[B]);
    cluster.run_for(3000);
    assert_eq!(cluster.serving_nodes(), [A]);
    cluster
}

/// Has site a log the creation of one more volume, and stops as soon as that has committed.
#[track_caller]
pub(crate) fn commit(cluster: &mut Cluster) {
    let count = |cluster: &Cluster| cluster.live_status(A).unwrap().volumes.len() as u64;
    let wanted = count(cluster) + 1;
    let volume = |id| VolumeSpec { id: VolumeId(id), shard: ShardIndex(0), size: 4096 };
    let volumes = (0..wanted).map(volume).collect();
    let layout = Layout { revision: 1 + wanted, founded: true, volumes, ..layout() };
    cluster.tell(A, NodeInput::Layout(layout.into()));
    cluster.run_until("the entry has committed", |it| count(it) == wanted);
}

fn state_after_a_while(cluster: &mut Cluster) -> ReplicaState {
    cluster.run_for(8000);
    cluster.live_status(A).unwrap().state
}

#[test]
fn the_loss_of_its_very_last_entry_is_noticed() {
    let mut cluster = split(1);
    commit(&mut cluster);
    let old = cluster.disk(A);
    commit(&mut cluster);
    cluster.restart_on(A, old);
    cluster.restart_witness(WITNESS, cluster.witness_disk(WITNESS));
    assert_eq!(state_after_a_while(&mut cluster), ReplicaState::Waiting(Wait::Promotion));
}

/// Both sites lose power, and return without the link. Site a's disk may lack the last entry.
fn restart_both_without_the_link(is_a_rolled_back: bool) -> Vec<Peer> {
    let mut cluster = Cluster::new(&layout(), 1);
    cluster.run_until("both serve", |it| it.serving_nodes() == [A, B]);
    // The witness does not hear of the entry, so its watermark shows nothing.
    cluster.run_for(2000);
    cluster.cut(&[A, B], &[WITNESS]);
    let old = cluster.disk(A);
    commit(&mut cluster);
    cluster.cut(&[A], &[B]);
    cluster.restart_on(A, if is_a_rolled_back { old } else { cluster.disk(A) });
    cluster.restart_on(B, cluster.disk(B));
    cluster.heal(&[A, B], &[WITNESS]);
    cluster.run_for(5000);
    let serving = cluster.serving_nodes();
    assert!(serving.iter().all(|node| cluster.live_status(*node).unwrap().volumes.len() == 1));
    serving
}

#[test]
fn the_preferred_site_goes_on_after_both_have_restarted_without_the_link() {
    assert_eq!(restart_both_without_the_link(false), [A]);
}

#[test]
fn the_other_site_goes_on_if_its_log_is_the_newer() {
    assert_eq!(restart_both_without_the_link(true), [B]);
}

#[test]
fn it_restarts_on_its_own_disk_while_the_other_site_is_away() {
    let mut cluster = split(1);
    cluster.heal(&[A], &[B]);
    cluster.run_for(1000);
    commit(&mut cluster);
    cluster.stop(B);
    cluster.run_for(2000);
    cluster.restart_on(A, cluster.disk(A));
    assert_eq!(state_after_a_while(&mut cluster), ReplicaState::Serving);
}

#[test]
fn what_it_committed_with_the_stale_copy_alone_is_not_lost_in_silence() {
    let mut cluster = split(1);
    cluster.heal(&[A], &[B]);
    cluster.run_for(1000);
    cluster.stop(WITNESS);
    cluster.run_for(2000);
    let old = cluster.disk(A);
    commit(&mut cluster);
    cluster.stop(B);
    cluster.restart_on(A, old);
    cluster.restart_witness(WITNESS, cluster.witness_disk(WITNESS));
    let waits_for_b = ReplicaState::Waiting(Wait::Members(vec![NodeId(1)]));
    assert_eq!(state_after_a_while(&mut cluster), waits_for_b);
    cluster.restart_on(B, cluster.disk(B));
    assert_eq!(state_after_a_while(&mut cluster), ReplicaState::Waiting(Wait::Promotion));
}

#[test]
fn what_it_committed_with_the_standby_is_not_lost_in_silence() {
    let mut cluster = split(2);
    cluster.stop(WITNESS);
    let old = cluster.disk(A);
    cluster.run_for(3000);
    commit(&mut cluster);
    cluster.stop(STANDBY);
    cluster.restart_on(A, old);
    cluster.restart_witness(WITNESS, cluster.witness_disk(WITNESS));
    assert_ne!(state_after_a_while(&mut cluster), ReplicaState::Serving);
    cluster.restart_witness(STANDBY, cluster.witness_disk(STANDBY));
    assert_eq!(state_after_a_while(&mut cluster), ReplicaState::Waiting(Wait::Promotion));
}

/// The answer of the witness that it last used counts only while that witness is within reach.
#[test]
#[should_panic = "it has heard every recorder"]
fn known_issue_a_restarted_survivor_needs_both_witnesses_at_once() {
    let mut cluster = split(2);
    commit(&mut cluster);
    cluster.stop(STANDBY);
    cluster.restart_on(A, cluster.disk(A));
    cluster.run_for(5000);
    cluster.stop(WITNESS);
    cluster.run_for(5000);
    cluster.restart_witness(STANDBY, cluster.witness_disk(STANDBY));
    let state = state_after_a_while(&mut cluster);
    cluster.restart_witness(WITNESS, cluster.witness_disk(WITNESS));
    assert_eq!(state_after_a_while(&mut cluster), ReplicaState::Serving);
    assert_eq!(state, ReplicaState::Serving, "it has heard every recorder");
}

/// To the survivor and the standby, this is the same history as the last.
#[test]
fn it_does_not_serve_on_an_answer_from_before_a_promotion() {
    let mut cluster = split(2);
    commit(&mut cluster);
    cluster.stop(STANDBY);
    cluster.restart_on(A, cluster.disk(A));
    cluster.run_for(5000);
    cluster.cut(&[A], &[WITNESS]);
    cluster.cut(&[B], &[STANDBY]);
    cluster.run_for(3000);
    promote_b(&mut cluster, WITNESS);
    cluster.restart_witness(STANDBY, cluster.witness_disk(STANDBY));
    cluster.run_for(8000);
    assert_eq!(cluster.serving_nodes(), [B]);
}

/// Neither site's disk shows the split, and nor does the first witness's.
#[test]
fn a_split_that_only_the_standby_knows_of_is_not_forgotten() {
    let mut cluster = Cluster::new(&layout(), 2);
    cluster.run_for(2000);
    let old = cluster.disk(A);
    cluster.cut(&[A, B], &[WITNESS]);
    cluster.run_for(3000);
    cluster.stop(B);
    cluster.run_for(3000);
    commit(&mut cluster);
    cluster.stop(STANDBY);
    cluster.heal(&[A, B], &[WITNESS]);
    cluster.restart_on(A, old);
    cluster.restart_on(B, cluster.disk(B));
    cluster.run_for(8000);
    assert_eq!(cluster.serving_nodes(), []);
    // Both have promised the first witness by now, which must not make them forget the standby.
    for _ in 0..2 {
        cluster.restart_on(A, cluster.disk(A));
        cluster.restart_on(B, cluster.disk(B));
        cluster.run_for(8000);
        assert_eq!(cluster.serving_nodes(), []);
    }
}

#[test]
fn a_process_that_was_replaced_does_not_serve_when_it_wakes() {
    let mut cluster = split(1);
    commit(&mut cluster);
    let sleeper = cluster.replace_by_clone(A);
    commit(&mut cluster);
    cluster.wake(A, sleeper);
    for _ in 0..1000 {
        cluster.run_for(5);
        assert_eq!(cluster.serving_nodes(), []);
    }
    assert_eq!(state_after_a_while(&mut cluster), ReplicaState::Waiting(Wait::Promotion));
}

#[test]
fn a_replaced_process_does_not_serve_through_a_witness_that_its_clone_had_lost() {
    let mut cluster = split(2);
    commit(&mut cluster);
    let sleeper = cluster.replace_by_clone(A);
    cluster.run_until("the clone serves", |it| it.serving_nodes() == [A]);
    cluster.cut(&[A], &[STANDBY]);
    commit(&mut cluster);
    cluster.cut(&[A], &[WITNESS]);
    cluster.wake(A, sleeper);
    cluster.heal(&[A], &[STANDBY]);
    let state = state_after_a_while(&mut cluster);
    assert_ne!(state, ReplicaState::Serving, "it lacks what its clone acknowledged");
}

/// The sleeper has itself been refused before, so its number is not the lowest.
#[test]
fn a_witness_that_restarts_still_refuses_a_replaced_process() {
    for restarts in 0..3 {
        let mut cluster = split(2);
        for _ in 0..restarts {
            cluster.restart_on(A, cluster.disk(A));
            cluster.run_until("it serves again", |it| it.serving_nodes() == [A]);
        }
        commit(&mut cluster);
        let sleeper = cluster.replace_by_clone(A);
        cluster.run_until("the clone serves", |it| it.serving_nodes() == [A]);
        cluster.cut(&[A], &[STANDBY]);
        cluster.restart_witness(STANDBY, cluster.witness_disk(STANDBY));
        commit(&mut cluster);
        cluster.cut(&[A], &[WITNESS]);
        cluster.run_for(1000);
        cluster.wake(A, sleeper);
        cluster.heal(&[A], &[STANDBY]);
        assert_never_serves(&mut cluster, A);
    }
}

#[track_caller]
fn assert_never_serves(cluster: &mut Cluster, node: Peer) {
    for _ in 0..1600 {
        cluster.run_for(5);
        assert!(!cluster.serving_nodes().contains(&node), "it lacks what its clone acknowledged");
    }
}

#[test]
fn a_replaced_process_does_not_serve_through_a_stale_copy_that_its_clone_had_lost() {
    let mut cluster = split(1);
    cluster.heal(&[A], &[B]);
    cluster.run_for(1000);
    commit(&mut cluster);
    let sleeper = cluster.replace_by_clone(A);
    cluster.run_until("the clone serves", |it| it.serving_nodes() == [A]);
    cluster.cut(&[A], &[B]);
    cluster.restart_on(B, cluster.disk(B));
    commit(&mut cluster);
    cluster.cut(&[A], &[WITNESS]);
    cluster.run_for(1000);
    cluster.wake(A, sleeper);
    cluster.heal(&[A], &[B]);
    assert_never_serves(&mut cluster, A);
}

#[test]
fn a_witness_that_knew_nothing_of_the_group_refuses_a_replaced_process() {
    let mut cluster = split(2);
    let sleeper = cluster.replace_by_clone(A);
    cluster.restart_witness(STANDBY, Default::default());
    cluster.run_until("the clone serves", |it| it.serving_nodes() == [A]);
    cluster.cut(&[A], &[STANDBY]);
    commit(&mut cluster);
    cluster.cut(&[A], &[WITNESS]);
    cluster.run_for(1000);
    cluster.wake(A, sleeper);
    cluster.heal(&[A], &[STANDBY]);
    assert_never_serves(&mut cluster, A);
}

#[test]
fn a_replaced_process_serves_again_if_its_clone_has_written_nothing() {
    let mut cluster = split(2);
    commit(&mut cluster);
    let sleeper = cluster.replace_by_clone(A);
    cluster.run_until("the clone serves", |it| it.serving_nodes() == [A]);
    cluster.wake(A, sleeper);
    assert_eq!(state_after_a_while(&mut cluster), ReplicaState::Serving);
}

#[test]
fn no_old_disk_of_a_witness_locks_a_survivor_out() {
    let mut cluster = split(2);
    let mut disks = vec![Default::default()];
    for _ in 0..3 {
        cluster.restart_on(A, cluster.disk(A));
        cluster.run_until("it serves again", |it| it.serving_nodes() == [A]);
        disks.push(cluster.witness_disk(WITNESS));
    }
    for disk in disks {
        // The next run takes a low number, and then meets the higher one of an earlier run.
        [WITNESS, STANDBY]
            .into_iter()
            .for_each(|it| cluster.restart_witness(it, Default::default()));
        cluster.restart_on(A, cluster.disk(A));
        cluster.run_until("it serves again", |it| it.serving_nodes() == [A]);
        cluster.restart_witness(WITNESS, disk);
        assert_eq!(state_after_a_while(&mut cluster), ReplicaState::Serving);
        commit(&mut cluster);
    }
}

/// The stale copy lies once, and is then gone. The honest witness keeps the number that it has caused.
#[test]
fn a_claim_at_the_highest_number_locks_no_survivor_out() {
    const HIGHEST: u64 = (1 << 62) - 1;
    for rival in [HIGHEST - 1, HIGHEST] {
        let mut cluster = split(1);
        cluster.heal(&[A], &[B]);
        cluster.forge_refusal(B, A, rival);
        cluster.run_for(1000);
        cluster.stop(B);
        for _ in 0..3 {
            assert_eq!(state_after_a_while(&mut cluster), ReplicaState::Serving);
            commit(&mut cluster);
            cluster.restart_on(A, cluster.disk(A));
        }
    }
}

/// The node and its clone take turns at every rate, and each tries to commit entries of its own.
#[test]
fn two_runs_that_supersede_each_other_do_not_both_commit() {
    for (witnesses, turn) in (1..=2).flat_map(|it| (1..60).map(move |turn| (it, 7 * turn))) {
        let mut cluster = split(witnesses);
        let mut other = cluster.replace_by_clone(A);
        let mut has_committed = [false; 2];
        for round in 0..24 {
            let run = round % 2;
            let volume = VolumeSpec { id: VolumeId(run as u64), shard: ShardIndex(0), size: 4096 };
            let layout = Layout { revision: 2, founded: true, volumes: vec![volume], ..layout() };
            if round >= turn as usize % 5 {
                cluster.tell(A, NodeInput::Layout(layout.into()));
            }
            cluster.run_for(turn);
            has_committed[run] |= !cluster.live_status(A).unwrap().volumes.is_empty();
            other = cluster.wake(A, other);
        }
        assert_ne!(has_committed, [true; 2], "with {witnesses} witnesses and turns of {turn} ms");
    }
}

/// The clone starts while both sites are current, so it needs no recorder.
#[test]
fn a_replaced_process_does_not_serve_with_a_peer_that_its_clone_went_on_without() {
    for restarts in [&[][..], &[A, A, A], &[B]] {
        let mut cluster = Cluster::new(&layout(), 1);
        cluster.run_until("both serve", |it| it.serving_nodes() == [A, B]);
        commit(&mut cluster);
        cluster.run_for(1000);
        let sleeper = cluster.replace_by_clone(A);
        cluster.run_until("the clone serves", |it| it.serving_nodes() == [A, B]);
        for node in restarts {
            cluster.restart_on(*node, cluster.disk(*node));
            cluster.run_until("both serve again", |it| it.serving_nodes() == [A, B]);
        }
        cluster.cut(&[B], &[A, WITNESS]);
        cluster.run_for(3000);
        commit(&mut cluster);
        cluster.cut(&[A], &[WITNESS]);
        cluster.run_for(1000);
        cluster.wake(A, sleeper);
        cluster.heal(&[A], &[B]);
        assert_never_serves(&mut cluster, A);
        assert_eq!(cluster.serving_nodes(), []);
    }
}

/// Site b and the clone may still be serving, out of the witness's hearing.
#[test]
fn a_replaced_process_does_not_go_on_alone_through_a_witness_that_has_heard_its_clone() {
    for hears_b in [false, true] {
        let mut cluster = Cluster::new(&layout(), 1);
        cluster.run_until("both serve", |it| it.serving_nodes() == [A, B]);
        let sleeper = cluster.replace_by_clone(A);
        cluster.run_until("the clone serves", |it| it.serving_nodes() == [A, B]);
        cluster.cut(&[WITNESS], if hears_b { &[A] } else { &[A, B] });
        commit(&mut cluster);
        cluster.run_for(1000);
        cluster.cut(&[A], &[B]);
        cluster.wake(A, sleeper);
        cluster.heal(&[A], &[WITNESS]);
        assert_never_serves(&mut cluster, A);
        assert_eq!(cluster.serving_nodes().contains(&B), hears_b);
    }
}

#[test]
fn a_restarted_witness_that_has_heard_a_clone_keeps_the_replaced_process_from_going_on_alone() {
    wake_beside_a_restarted_witness(true);
}

#[test]
fn so_does_one_that_has_heard_the_clone_only_before_its_restart() {
    wake_beside_a_restarted_witness(false);
}

fn wake_beside_a_restarted_witness(hears_the_clone: bool) {
    let mut cluster = Cluster::new(&layout(), 1);
    cluster.run_until("both serve", |it| it.serving_nodes() == [A, B]);
    let sleeper = cluster.replace_by_clone(A);
    cluster.run_until("the clone serves", |it| it.serving_nodes() == [A, B]);
    cluster.restart_witness(WITNESS, cluster.witness_disk(WITNESS));
    if !hears_the_clone {
        cluster.cut(&[WITNESS], &[A]);
    }
    cluster.run_for(2000);
    cluster.cut(&[WITNESS], &[A, B]);
    commit(&mut cluster);
    cluster.run_for(1000);
    cluster.cut(&[A], &[B]);
    cluster.wake(A, sleeper);
    cluster.heal(&[A], &[WITNESS]);
    for _ in 0..100 {
        cluster.run_for(100);
        assert!(!cluster.serving_nodes().contains(&A), "it serves without its peer's word");
    }
}

/// The witness's word to the clone is from before the node went on alone, and site b never hears of that.
#[test]
fn a_clone_that_has_lost_the_witness_does_not_serve_with_a_peer_that_it_meets_only_then() {
    let mut cluster = Cluster::new(&layout(), 1);
    cluster.run_until("both serve", |it| it.serving_nodes() == [A, B]);
    cluster.cut(&[A], &[B]);
    let first = cluster.replace_by_clone(A);
    cluster.run_for(300);
    let clone = cluster.wake(A, first);
    cluster.heal(&[A], &[B]);
    cluster.run_for(1000);
    cluster.cut(&[B], &[A, WITNESS]);
    commit(&mut cluster);
    cluster.cut(&[A], &[WITNESS]);
    cluster.wake(A, clone);
    cluster.heal(&[A], &[B]);
    assert_never_serves(&mut cluster, A);
}

#[test]
fn a_process_whose_clone_reached_only_the_witness_can_still_win_a_split() {
    let mut cluster = Cluster::new(&layout(), 1);
    cluster.run_until("both serve", |it| it.serving_nodes() == [A, B]);
    cluster.cut(&[A], &[B]);
    let sleeper = cluster.replace_by_clone(A);
    cluster.run_for(300);
    cluster.wake(A, sleeper);
    cluster.heal(&[A], &[B]);
    commit(&mut cluster);
    cluster.stop(B);
    commit(&mut cluster);
}

#[test]
fn a_replaced_process_that_wakes_beside_a_healthy_peer_is_resynced() {
    for sleep in [0, 3000] {
        let mut cluster = Cluster::new(&layout(), 1);
        cluster.run_until("both serve", |it| it.serving_nodes() == [A, B]);
        let sleeper = cluster.replace_by_clone(A);
        cluster.run_until("the clone serves", |it| it.serving_nodes() == [A, B]);
        commit(&mut cluster);
        cluster.run_for(sleep);
        cluster.wake(A, sleeper);
        cluster.run_for(8000);
        // This cluster has no stores, so the resync does not end.
        let peer = cluster.live_status(B).unwrap();
        assert_eq!((peer.state, peer.volumes.len()), (ReplicaState::Serving, 1));
        assert_eq!(peer.resyncs.len(), 1);
    }
}

/// The clone starts while both sites are current, and the standby never hears it.
#[test]
fn a_replaced_process_does_not_go_on_alone_through_a_witness_that_never_heard_its_clone() {
    let mut cluster = Cluster::new(&layout(), 2);
    cluster.run_for(2000);
    let sleeper = cluster.replace_by_clone(A);
    cluster.cut(&[A, B], &[STANDBY]);
    cluster.run_until("the clone serves", |it| it.serving_nodes() == [A, B]);
    cluster.cut(&[B], &[A, WITNESS]);
    cluster.run_for(3000);
    commit(&mut cluster);
    cluster.cut(&[A], &[WITNESS]);
    cluster.run_for(1000);
    cluster.wake(A, sleeper);
    cluster.heal(&[A, B], &[STANDBY]);
    assert_never_serves(&mut cluster, A);
}

#[cfg(debug_assertions)]
#[test]
#[should_panic = "it lacks what its clone acknowledged"]
fn a_standby_that_ignores_which_run_a_member_has_met_is_caught() {
    use twinsite_protocol::mutants::{Mutant, plant};

    plant(Some(Mutant::IgnoreOtherRun));
    a_replaced_process_does_not_go_on_alone_through_a_witness_that_never_heard_its_clone();
}

/// Site b restarts, and so forgets the clone. It hears the first witness just before the clone goes on alone.
fn wake_beside_a_peer_that_has_forgotten_the_clone() -> Cluster {
    let mut cluster = Cluster::new(&layout(), 2);
    cluster.run_for(2000);
    let sleeper = cluster.replace_by_clone(A);
    cluster.cut(&[A, B], &[STANDBY]);
    cluster.run_until("the clone serves", |it| it.serving_nodes() == [A, B]);
    cluster.cut(&[B], &[A]);
    cluster.restart_on(B, cluster.disk(B));
    cluster.run_for(300);
    cluster.cut(&[B], &[WITNESS]);
    cluster.run_for(4000);
    commit(&mut cluster);
    cluster.cut(&[A], &[WITNESS]);
    cluster.run_for(1000);
    cluster.wake(A, sleeper);
    cluster.heal(&[A, B], &[STANDBY]);
    cluster
}

#[test]
fn a_replaced_process_does_not_serve_beside_a_peer_that_has_forgotten_its_clone() {
    assert_never_serves(&mut wake_beside_a_peer_that_has_forgotten_the_clone(), A);
}

/// Every process that is left sees what it would if there had been no clone, so the witness must wait.
#[test]
fn a_replaced_process_does_not_serve_once_the_witness_has_lost_its_disk_too() {
    let mut cluster = wake_beside_a_peer_that_has_forgotten_the_clone();
    cluster.restart_managed_witness(WITNESS, Default::default());
    cluster.heal(&[A, B], &[WITNESS]);
    cluster.run_for(8000);
    assert!(!cluster.serving_nodes().contains(&A), "the replaced process serves");
}

#[test]
fn the_manager_stops_a_replaced_process_whose_witness_has_lost_its_disk() {
    let mut cluster = wake_beside_a_peer_that_has_forgotten_the_clone();
    let recall = recall(&cluster);
    cluster.restart_managed_witness(WITNESS, Default::default());
    cluster.tell_witness(recall);
    cluster.heal(&[A, B], &[WITNESS]);
    assert_never_serves(&mut cluster, A);
}

/// Site b hears the first process for a moment, and its own status, which tells of the clone, is lost.
#[test]
fn a_replaced_process_does_not_go_on_alone_after_its_peer_has_heard_it_again() {
    let mut cluster = Cluster::new(&layout(), 2);
    cluster.run_for(2000);
    let sleeper = cluster.replace_by_clone(A);
    cluster.cut(&[A, B], &[STANDBY]);
    cluster.run_until("the clone serves", |it| it.serving_nodes() == [A, B]);
    cluster.cut(&[B], &[A, WITNESS]);
    cluster.run_for(3000);
    commit(&mut cluster);
    cluster.cut(&[A], &[WITNESS]);
    cluster.run_for(1000);
    cluster.wake(A, sleeper);
    cluster.hold_notes(B, A);
    cluster.heal(&[A], &[B]);
    cluster.run_for(100);
    cluster.cut(&[A], &[B]);
    cluster.heal(&[A, B], &[STANDBY]);
    assert_never_serves(&mut cluster, A);
}

/// The deliberate bug must end in a wrong state that a checker can see, and not in an endless loop.
#[cfg(debug_assertions)]
#[test]
fn a_replaced_process_that_takes_its_disk_on_trust_settles() {
    use twinsite_protocol::mutants::{Mutant, plant};

    let mut cluster = split(1);
    commit(&mut cluster);
    let sleeper = cluster.replace_by_clone(A);
    commit(&mut cluster);
    plant(Some(Mutant::TrustOwnDisk));
    cluster.wake(A, sleeper);
    assert_eq!(state_after_a_while(&mut cluster), ReplicaState::Serving);
}

/// What the manager would tell a witness that starts, if it has heard all that the first one knows now.
pub(crate) fn recall(cluster: &Cluster) -> WitnessInput {
    let GroupStatus { group, config, watermarks, tail_limits, .. } =
        cluster.witness_status(WITNESS);
    WitnessInput::Recall(vec![Recollection {
        group,
        key: layout().key,
        config,
        watermarks,
        tail_limits,
    }])
}

#[test]
fn the_manager_shows_that_the_survivor_and_the_witness_have_both_gone_back() {
    for (is_witness_empty, is_survivor_old) in [(false, true), (true, true), (false, false)] {
        let mut cluster = split(1);
        commit(&mut cluster);
        let (old, mut witness_disk) = (cluster.disk(A), cluster.witness_disk(WITNESS));
        witness_disk.retain(|_, _| !is_witness_empty);
        commit(&mut cluster);
        let recall = recall(&cluster);
        cluster.restart_on(A, if is_survivor_old { old } else { cluster.disk(A) });
        cluster.restart_managed_witness(WITNESS, witness_disk);
        cluster.run_for(1000);
        cluster.tell_witness(recall);
        let wanted = match is_survivor_old {
            true => ReplicaState::Waiting(Wait::Promotion),
            false => ReplicaState::Serving,
        };
        assert_eq!(state_after_a_while(&mut cluster), wanted);
    }
}

#[test]
fn the_manager_shows_a_split_that_the_survivor_and_the_witness_have_both_forgotten() {
    for is_witness_empty in [false, true] {
        let mut cluster = Cluster::new(&layout(), 1);
        cluster.run_for(2000);
        let (old, mut witness_disk) = (cluster.disk(A), cluster.witness_disk(WITNESS));
        witness_disk.retain(|_, _| !is_witness_empty);
        cluster.stop(B);
        cluster.run_for(3000);
        commit(&mut cluster);
        let recall = recall(&cluster);
        cluster.restart_on(A, old);
        cluster.restart_on(B, cluster.disk(B));
        cluster.restart_managed_witness(WITNESS, witness_disk);
        cluster.run_for(2500);
        assert_eq!(cluster.serving_nodes(), []);
        cluster.tell_witness(recall);
        cluster.run_for(8000);
        assert_eq!(cluster.serving_nodes(), []);
    }
}

#[test]
fn a_witness_does_not_wait_long_for_a_manager_that_is_down() {
    let mut cluster = split(1);
    cluster.restart_managed_witness(WITNESS, cluster.witness_disk(WITNESS));
    cluster.run_for(1000);
    assert_eq!(cluster.serving_nodes(), [A]);
    cluster.restart_on(A, cluster.disk(A));
    cluster.restart_managed_witness(WITNESS, cluster.witness_disk(WITNESS));
    cluster.run_for(4000);
    assert_eq!(cluster.serving_nodes(), [A]);
}

fn promote_b(cluster: &mut Cluster, witness: Peer) {
    let (known, emptied) = Default::default();
    let promotion = Promotion { site: Site::B, known, accept_older: false, emptied, preview: None };
    cluster.tell_witness_at(witness, WitnessInput::Promote(layout().group, promotion));
    cluster.run_for(4000);
}

#[test]
fn no_copy_is_promoted_while_it_hears_the_survivor() {
    let mut cluster = split(1);
    cluster.heal(&[A], &[B]);
    cluster.run_for(1000);
    cluster.cut(&[A], &[WITNESS]);
    cluster.run_for(3000);
    promote_b(&mut cluster, WITNESS);
    assert_eq!(cluster.serving_nodes(), [A]);
    cluster.stop(A);
    cluster.run_for(2000);
    promote_b(&mut cluster, WITNESS);
    assert_eq!(cluster.serving_nodes(), [B]);
}

#[test]
fn it_does_not_return_beside_a_site_that_the_standby_has_promoted() {
    let mut cluster = split(2);
    cluster.stop(A);
    cluster.stop(WITNESS);
    cluster.run_for(3000);
    promote_b(&mut cluster, STANDBY);
    cluster.cut(&[A], &[STANDBY]);
    cluster.cut(&[B], &[WITNESS]);
    cluster.restart_on(A, cluster.disk(A));
    cluster.restart_witness(WITNESS, cluster.witness_disk(WITNESS));
    cluster.run_for(8000);
    assert_eq!(cluster.serving_nodes(), [B]);
}

/// No manager or gateway is heard.
#[test]
fn a_former_survivor_does_not_return_with_a_witness_from_before_the_promotion() {
    let mut cluster = split(1);
    let old = cluster.witness_disk(WITNESS);
    cluster.stop(A);
    cluster.run_for(3000);
    promote_b(&mut cluster, WITNESS);
    assert_eq!(cluster.serving_nodes(), [B]);
    cluster.cut(&[B], &[WITNESS]);
    cluster.restart_on(A, cluster.disk(A));
    cluster.restart_managed_witness(WITNESS, old);
    cluster.run_for(8000);
    assert!(!cluster.serving_nodes().contains(&A), "the former survivor serves");
}

fn promote(cluster: &mut Cluster, witness: Peer, site: Site) {
    let (known, emptied) = Default::default();
    let promotion = Promotion { site, known, accept_older: false, emptied, preview: None };
    cluster.tell_witness_at(witness, WitnessInput::Promote(layout().group, promotion));
    cluster.run_for(4000);
}

#[test]
fn a_promotion_ends_the_wait_for_a_witness() {
    let mut cluster = split(2);
    cluster.stop(STANDBY);
    cluster.restart_on(A, cluster.disk(A));
    assert_eq!(state_after_a_while(&mut cluster), ReplicaState::Waiting(Wait::Witness));
    promote(&mut cluster, WITNESS, Site::A);
    commit(&mut cluster);
}

#[test]
fn a_promotion_ends_the_wait_for_a_stale_copy() {
    let mut cluster = split(1);
    cluster.heal(&[A], &[B]);
    cluster.run_for(1000);
    cluster.stop(B);
    cluster.restart_on(A, cluster.disk(A));
    assert_ne!(state_after_a_while(&mut cluster), ReplicaState::Serving);
    promote(&mut cluster, WITNESS, Site::A);
    commit(&mut cluster);
}

/// Site b is cut off and stays trusted, so it would vouch for the winner's old disk.
#[test]
fn a_loser_that_kept_running_does_not_serve_beside_the_winners_old_disk() {
    for (knows_standby, last_to_heal) in
        [false, true].into_iter().flat_map(|it| [(it, A), (it, WITNESS)])
    {
        let mut cluster = Cluster::new(&layout(), 2);
        cluster.run_for(2000);
        let older = cluster.disk(A);
        cluster.cut(&[A, B], &[WITNESS]);
        cluster.run_for(3000);
        let old = cluster.disk(A);
        cluster.cut(&[B], &[A, STANDBY]);
        cluster.run_for(3000);
        commit(&mut cluster);
        cluster.stop(STANDBY);
        cluster.restart_on(A, if knows_standby { old } else { older });
        cluster.heal(&[A], &[WITNESS]);
        cluster.run_for(2000);
        for healed in [if last_to_heal == A { WITNESS } else { A }, last_to_heal] {
            cluster.heal(&[B], &[healed]);
            for _ in 0..1000 {
                cluster.run_for(5);
                assert_eq!(cluster.serving_nodes(), []);
            }
        }
    }
}

#[test]
fn a_member_that_restarts_as_the_witness_fails_waits_only_until_that_is_back() {
    let mut cluster = Cluster::new(&layout(), 2);
    cluster.run_for(2000);
    cluster.stop(WITNESS);
    cluster.restart_on(A, cluster.disk(A));
    assert_eq!(state_after_a_while(&mut cluster), ReplicaState::Waiting(Wait::Witness));
    cluster.restart_witness(WITNESS, Default::default());
    cluster.run_until("both serve", |it| it.serving_nodes() == [A, B]);
}

#[test]
fn a_promotion_ends_the_wait_for_a_former_witness() {
    let mut cluster = Cluster::new(&layout(), 2);
    cluster.run_for(2000);
    cluster.stop(WITNESS);
    cluster.restart_on(A, cluster.disk(A));
    cluster.run_for(8000);
    promote(&mut cluster, STANDBY, Site::A);
    commit(&mut cluster);
}

#[test]
fn a_member_that_restarts_after_a_takeover_does_not_wait_for_the_first_witness() {
    let mut cluster = Cluster::new(&layout(), 2);
    cluster.run_for(2000);
    cluster.stop(WITNESS);
    cluster.run_for(3000);
    for nodes in [&[A][..], &[B], &[A, B]] {
        nodes.iter().for_each(|node| cluster.restart_on(*node, cluster.disk(*node)));
        cluster.run_until("both serve", |it| it.serving_nodes() == [A, B]);
    }
}

#[track_caller]
fn assert_nobody_serves(cluster: &mut Cluster) {
    for _ in 0..1000 {
        cluster.run_for(5);
        assert_eq!(cluster.serving_nodes(), []);
    }
}

#[test]
fn a_loser_that_has_just_restarted_does_not_vouch_for_the_winners_old_disk() {
    let mut cluster = Cluster::new(&layout(), 2);
    cluster.run_for(2000);
    let old = cluster.disk(A);
    cluster.cut(&[A], &[STANDBY]);
    cluster.cut(&[B], &[WITNESS]);
    cluster.run_for(2000);
    cluster.cut(&[A], &[B]);
    cluster.run_for(3000);
    commit(&mut cluster);
    cluster.stop(WITNESS);
    cluster.restart_on(A, old);
    cluster.heal(&[A], &[B, STANDBY]);
    cluster.run_for(3000);
    cluster.cut(&[A], &[B]);
    cluster.restart_on(B, cluster.disk(B));
    assert_nobody_serves(&mut cluster);
}

/// The loser hears its former witness before the split, and may or may not stay connected to it.
#[test]
fn an_answer_from_before_the_split_does_not_clear_a_former_witness() {
    for stays_connected in [false, true] {
        let mut cluster = Cluster::new(&layout(), 2);
        cluster.run_for(2000);
        let old = cluster.disk(A);
        cluster.cut(&[A, B], &[WITNESS]);
        cluster.run_for(3000);
        // Only site b turns to the first witness, which hears both nodes.
        cluster.hold_notes(WITNESS, A);
        cluster.heal(&[A, B], &[WITNESS]);
        cluster.cut(&[B], &[STANDBY]);
        cluster.run_for(1500);
        cluster.cut(&[A], &[WITNESS]);
        cluster.release_notes(WITNESS, A);
        cluster.heal(&[B], &[STANDBY]);
        cluster.run_for(100);
        if !stays_connected {
            cluster.cut(&[B], &[STANDBY]);
        }
        cluster.cut(&[A], &[B]);
        cluster.run_until("site a has won", |it| it.newest_config().members.len() == 1);
        commit(&mut cluster);
        cluster.cut(&[A], &[STANDBY]);
        cluster.restart_on(A, old);
        cluster.heal(&[A], &[B, WITNESS]);
        assert_nobody_serves(&mut cluster);
    }
}

/// Site a's old disk is from before the stale copy was placed, and no manager tells it of that copy.
#[test]
fn a_listed_recorder_that_its_old_layout_lacks_is_waited_for() {
    const C: Peer = Peer::Node(NodeId(2));
    let new = Placement { shard: ShardIndex(0), site: Site::B, node: NodeId(2) };
    let placements = vec![layout().placements[0], new];
    let mut cluster = Cluster::new(
        &Layout { placements: [&layout().placements[..], &[new]].concat(), ..layout() },
        1,
    );
    for node in [A, B, C] {
        cluster.restart_on(node, Vec::new());
    }
    [A, B].into_iter().for_each(|node| cluster.tell(node, NodeInput::Layout(layout().into())));
    cluster.run_until("both serve", |it| it.serving_nodes() == [A, B]);
    cluster.tell(
        A,
        NodeInput::ResyncLimit(ResyncLimit {
            paused: true,
            bytes_per_second: None,
            has_share: false,
        }),
    );
    cluster.stop(B);
    cluster.run_for(3000);
    let old = cluster.disk(A);

    let replaced = Layout { revision: 2, founded: true, placements, ..layout() };
    [A, C]
        .into_iter()
        .for_each(|node| cluster.tell(node, NodeInput::Layout(replaced.clone().into())));
    cluster.run_for(2000);
    cluster.stop(WITNESS);
    cluster.run_for(2000);
    let volumes = vec![VolumeSpec { id: VolumeId(0), shard: ShardIndex(0), size: 4096 }];
    cluster.tell(A, NodeInput::Layout(Layout { revision: 3, volumes, ..replaced }.into()));
    cluster
        .run_until("the entry has committed", |it| it.live_status(A).unwrap().volumes.len() == 1);

    cluster.restart_on(A, old);
    cluster.restart_witness(WITNESS, cluster.witness_disk(WITNESS));
    assert_ne!(state_after_a_while(&mut cluster), ReplicaState::Serving);
}

#[test]
fn an_image_that_a_promotion_gave_up_is_promoted_only_as_an_older_one() {
    let mut cluster = split(1);
    commit(&mut cluster);
    cluster.stop(A);
    cluster.run_for(3000);
    promote(&mut cluster, WITNESS, Site::B);
    cluster.run_until("site b serves", |it| it.serving_nodes() == [B]);
    cluster.stop(B);
    cluster.restart_on(A, cluster.disk(A));
    cluster.run_for(3000);
    let [at_a, _] = cluster.witness_status(WITNESS).promoted_images;
    assert_eq!(at_a[0].age, ImageAge::Unknown);
}

#[test]
fn a_witness_that_may_have_missed_a_split_does_not_look_ready() {
    let mut cluster = Cluster::new(&layout(), 2);
    cluster.run_for(2000);
    cluster.stop(WITNESS);
    cluster.restart_on(A, cluster.disk(A));
    assert_eq!(state_after_a_while(&mut cluster), ReplicaState::Waiting(Wait::Witness));
    assert!(!cluster.witness_status(STANDBY).is_ready());
}
