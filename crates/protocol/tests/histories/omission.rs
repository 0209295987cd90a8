//! Members that go on without a witness must never serve beside a newer configuration, even if one of
//! them has forgotten accepting that configuration. These histories need particular messages
//! to be late, which the simulator's scripts cannot arrange.

use twinsite_protocol::log::Entry;
use twinsite_protocol::membership::AcceptorStep;
use twinsite_protocol::mutants::Mutant;
use twinsite_protocol::node::{Record, Step};
use twinsite_protocol::types::ids::{Lane, NodeId, Peer, ShardIndex, Site};
use twinsite_protocol::types::layout::{Layout, Placement};

use crate::cluster::{A0, A1, B0, B1, Cluster, NODES, STANDBY, WITNESS};
use crate::common::layout;

const SITE_A: &[Peer] = &[A0, A1];
const SITE_B: &[Peer] = &[B0, B1];

fn is_acceptance(step: &AcceptorStep) -> bool {
    matches!(step, AcceptorStep::Accept(_))
}

/// Whether a node serves, at any time in the next seconds, although a witness has removed it.
fn does_a_removed_node_serve(cluster: &mut Cluster) -> bool {
    (0..60).any(|_| {
        cluster.run_for(100);
        let config = cluster.newest_config();
        let is_removed = |peer| matches!(peer, Peer::Node(node) if !config.has(node));
        cluster.serving_nodes().into_iter().any(is_removed)
    })
}

/// The standby gives the group to site a, and site b never hears so. Then a0 returns on an old disk,
/// and the first witness, which knows nothing of the standby, confirms the old configuration.
fn a_replaced_witness_confirms_an_old_disk() -> bool {
    let mut cluster = Cluster::serving(1);
    cluster.cut(&NODES, &[WITNESS, STANDBY]);
    cluster.run_for(2000);
    cluster.cut(SITE_A, SITE_B);
    let old = cluster.disk(A0);
    cluster.heal(&NODES, &[STANDBY]);
    cluster.run_until("the standby has site b's final promises", |it| {
        SITE_B.iter().all(|b| it.has_answered_a_poll(*b, STANDBY))
    });
    cluster.hold_notes(STANDBY, B0);
    cluster.hold_notes(STANDBY, B1);
    cluster.run_for(100);
    cluster.cut(SITE_B, &[STANDBY]);
    cluster.run_until("site a goes on alone", |it| {
        it.newest_config().members.len() == 2 && it.serving_nodes() == SITE_A
    });

    cluster.cut(&[A0], &[A1, STANDBY]);
    cluster.restart_on(A0, old);
    cluster.heal(&[A0], &[WITNESS]);
    cluster.run_for(200);
    cluster.heal(&[A0], SITE_B);
    does_a_removed_node_serve(&mut cluster)
}

/// The witness proposals the group to site a. a0 accepts that, returns on an old disk, and is confirmed
/// by its peers. Only then does the proposal reach a1, and the witness has yet to miss a0.
fn a_proposal_arrives_after_a_peer_has_forgotten_it() -> bool {
    let mut cluster = Cluster::serving(1);
    cluster.cut(&NODES, &[STANDBY]);
    cluster.cut(SITE_B, &[WITNESS]);
    cluster.run_for(2000);
    cluster.cut(SITE_A, SITE_B);
    let old = cluster.disk(A0);
    cluster.run_until("a1 answers a poll", |it| it.has_answered_a_poll(A1, WITNESS));
    cluster.hold_notes(WITNESS, A1);
    cluster.run_until("a0 accepts the proposal", |it| it.has_pledged(A0, is_acceptance));
    cluster.run_for(20);

    cluster.cut(&[A0], &[WITNESS]);
    cluster.restart_on(A0, old);
    cluster.hold_notes(A0, A1);
    cluster.heal(SITE_A, SITE_B);
    cluster.run_for(300);
    cluster.cut(&[A1], &[A0, B0, B1]);
    cluster.release_notes(WITNESS, A1);
    does_a_removed_node_serve(&mut cluster)
}

/// In a group of two shards, a0 is cut off from the rest of its shard, which also loses the witness.
/// If it may go on alone, it then returns to them on an old disk, and they confirm it.
fn the_only_member_of_one_shard_returns_on_an_old_disk() -> bool {
    let mut cluster = Cluster::serving(2);
    let (everybody, old) = (cluster.all_nodes(), cluster.disk(A0));
    cluster.cut(&[A1, B0, B1], &[A0, WITNESS]);
    cluster.cut(&everybody, &[STANDBY]);
    cluster.run_for(5000);

    cluster.cut(&[A0], &[WITNESS]);
    cluster.restart_on(A0, old);
    cluster.heal(&[A0], &NODES);
    does_a_removed_node_serve(&mut cluster)
}

/// The history must also end badly if the rule is dropped, or it would prove nothing.
#[track_caller]
fn is_safe_but_for(bug: Mutant, ends_badly: fn() -> bool) {
    assert!(!ends_badly(), "a node served after it had been removed");
    #[cfg(debug_assertions)]
    twinsite_protocol::mutants::plant(Some(bug));
    assert!(!cfg!(debug_assertions) || ends_badly(), "the history does not show {bug:?}");
}

/// b1 restarts, and a1 never hears that it has been confirmed. So a1 suspects it while it serves.
fn an_omitted_member_still_holds_its_leases() -> bool {
    let mut cluster = Cluster::serving(1);
    cluster.cut(&NODES, &[WITNESS, STANDBY]);
    cluster.run_for(2000);
    cluster.restart_on(B1, cluster.disk(B1));
    cluster.cut(&[B1], &[B0]);
    cluster.run_for(500);
    cluster.hold_notes(B1, A1);
    cluster.heal(&[B1], &[B0]);
    cluster.run_until("b1 serves", |it| it.serving_nodes().contains(&B1));
    [A0, A1, B0].into_iter().for_each(|node| cluster.hold_notes(node, B1));
    cluster.run_until("the three serve", |it| it.serving_nodes().contains(&A1));
    cluster.serving_nodes().contains(&B1)
}

#[test]
fn three_members_wait_out_the_leases_that_they_gave_to_the_fourth() {
    is_safe_but_for(Mutant::OmitWithoutLeaseWait, an_omitted_member_still_holds_its_leases);
}

#[test]
fn a_restarted_member_omits_no_peer_that_it_has_not_heard() {
    assert!(!a_replaced_witness_confirms_an_old_disk());
}

#[test]
#[cfg(debug_assertions)]
fn each_of_three_rules_alone_keeps_an_old_disk_that_a_replaced_witness_confirms_from_serving() {
    use twinsite_protocol::mutants::plant_all;

    let bugs =
        [Mutant::OmitUnheard, Mutant::KeepOldConfirmation, Mutant::KeepConfirmationAfterOtherRun];
    for spared in bugs {
        plant_all(&Vec::from_iter(bugs.into_iter().filter(|it| *it != spared)));
        assert!(!a_replaced_witness_confirms_an_old_disk(), "the code has {spared:?}");
    }
    plant_all(&bugs);
    assert!(a_replaced_witness_confirms_an_old_disk(), "a fourth rule hides these");
}

#[test]
fn a_member_refuses_a_proposal_that_its_peer_may_have_forgotten() {
    is_safe_but_for(
        Mutant::AcceptForgottenProposal,
        a_proposal_arrives_after_a_peer_has_forgotten_it,
    );
}

#[test]
fn a_change_keeps_two_members_of_each_shard() {
    is_safe_but_for(
        Mutant::LoneSurvivorOfFour,
        the_only_member_of_one_shard_returns_on_an_old_disk,
    );
}

/// Whole tails can fill a narrow link faster than it drains, and no view then ever opens.
#[test]
fn an_opening_carries_no_entry_that_its_recipient_has() {
    let mut cluster = Cluster::serving(1);
    cluster.run_for(1000);
    // The members log a new quorum when they lose the witnesses, and A0 cannot learn of its commit.
    let known = NODES.map(|node| cluster.disk(node).len());
    let is_quorum = |it: &Record| matches!(it, Record::Step(_, Step::Append(Entry::Quorum(_))));
    cluster.cut(&NODES, &[WITNESS, STANDBY]);
    let has_entry = |it: &Cluster, at: usize| it.disk(NODES[at])[known[at]..].iter().any(is_quorum);
    cluster.run_until("A0 logs the quorum", |it| has_entry(it, 0));
    [A1, B0, B1].into_iter().for_each(|node| cluster.hold_notes(node, A0));
    cluster.run_until("all log the quorum", |it| (0..4).all(|at| has_entry(it, at)));
    cluster.restart_on(A0, cluster.disk(A0));
    [A1, B0, B1].into_iter().for_each(|node| cluster.release_notes(node, A0));

    cluster.run_until("a view is opened", |it| !it.openings().is_empty());
    for opening in cluster.openings() {
        assert!(opening.suffix.entries.is_empty(), "{opening:?}");
        assert!(opening.suffix.base.index > opening.committed.index, "{opening:?}");
    }
    cluster.run_until("the group serves", |it| it.serving_nodes() == NODES);
}

/// The log of a1 is cut back to a time when the members had no witness. Its quorum then differs from
/// the others', so no view can make the logs equal.
#[test]
fn a_damaged_log_does_not_make_a_sound_member_doubt_that_it_is_current() {
    let mut cluster = Cluster::serving(1);
    cluster.cut(&NODES, &[WITNESS, STANDBY]);
    cluster.run_for(2000);
    let cut_back = cluster.disk(A1);
    cluster.heal(&NODES, &[WITNESS]);
    cluster.run_for(3000);

    let damaged = |disk: Vec<Record>| [disk, vec![Record::Damaged]].concat();
    cluster.restart_on(A0, cluster.disk(A0));
    cluster.restart_on(A1, damaged(cut_back));
    cluster.restart_on(B0, damaged(cluster.disk(B0)));
    let mut emptied = cluster.disk(B1);
    emptied.truncate(1);
    let Record::Layout(_, layout) = &mut emptied[0] else { panic!("a disk starts with a layout") };
    layout.founded = true;
    cluster.restart_on(B1, emptied);
    cluster.run_until("the sound member serves", |it| it.serving_nodes().contains(&A0));
}

/// Three members cannot omit one. But a fourth may be admitted before they have logged another quorum,
/// and three may then omit a member that has entered views which the others never saw.
#[test]
fn view_numbers_are_promised_until_the_log_needs_every_member_again() {
    let mut cluster = Cluster::serving(1);
    cluster.cut(&NODES, &[WITNESS, STANDBY]);
    cluster.run_for(2000);
    let three = [A0, A1, B0];
    cluster.cut(&[B1], &three);
    cluster.run_for(2000);
    cluster.heal(&three, &[WITNESS]);
    cluster.run_until("b1 is removed", |it| it.newest_config().members.len() == 3);
    cluster.run_until("a view is opened", |it| !it.openings().is_empty());
    // That view commits nothing, so the next opens with the same quorum in the log.
    cluster.restart_on(A1, cluster.disk(A1));
    cluster.run_until("the three serve", |it| it.serving_nodes() == three);

    for node in three {
        let mut promised = None;
        for record in cluster.disk(node) {
            match record {
                Record::Step(_, Step::PromiseView(number)) => promised = Some(number),
                Record::Step(_, Step::Enter(view, _)) if promised.is_some() => {
                    assert_eq!(Some(view.number), promised, "{node:?}");
                }
                _ => {}
            }
        }
        assert!(promised.is_some());
    }
}

/// Three members open a view without b1, and add nothing to the log. Two of them then fail.
/// If the third went on naming b1, the witness would have too few members to choose from.
#[test]
fn a_member_that_missed_no_entry_is_not_kept_out() {
    let mut cluster = Cluster::serving(1);
    cluster.cut(&NODES, &[WITNESS, STANDBY]);
    cluster.run_for(2000);
    cluster.cut(&[B1], &NODES);
    cluster.run_until("three serve", |it| it.serving_nodes() == [A0, A1, B0]);
    cluster.stop(A1);
    cluster.stop(B0);
    cluster.run_for(2000);
    cluster.heal(&[B1], &NODES);
    cluster.heal(&NODES, &[WITNESS]);
    cluster.run_until("the other two serve", |it| it.serving_nodes() == [A0, B1]);
}

/// Three shards each go on without a lane of another disk. The witness returns just before those do.
#[test]
fn brief_omissions_do_not_part_the_lanes_of_a_disk() {
    let lane = |disk: u32, lane: u8| NodeId::new(disk, Lane(lane));
    let placement = |at: u8| Placement {
        shard: ShardIndex((at / 4).into()),
        site: Site::BOTH[usize::from(at % 4 / 2)],
        node: lane((at % 4).into(), at / 4),
    };
    let layout = Layout { placements: (0..12).map(placement).collect(), ..layout() };
    let mut cluster = Cluster::new(&layout, 1);
    cluster.run_until("the group serves", |it| it.serving_nodes() == NODES);
    let (all, omitted) = (cluster.all_nodes(), [0, 1, 2].map(|it| Peer::Node(lane(it.into(), it))));
    cluster.cut(&all, &[WITNESS]);
    cluster.run_for(2000);
    cluster.cut(&omitted, &all);
    let omits = |it: &Cluster, at| {
        it.live_status(Peer::Node(lane(3, at))).is_some_and(|it| !it.omitted.is_empty())
    };
    cluster.run_until("each shard omits a lane", |it| (0..3).all(|at| omits(it, at)));

    let whole = cluster.newest_config();
    cluster.heal(&all, &[WITNESS]);
    cluster.run_for(200);
    cluster.heal(&omitted, &all);
    cluster.run_for(3000);
    assert_eq!(cluster.newest_config(), whole);
    assert_eq!(cluster.serving_nodes(), NODES);
}

/// A starved member has asked for more time, and is given it even after it has died. The other three may
/// by then have been blocked for so long that they suspect each other.
#[test]
fn a_member_that_dies_after_asking_for_patience_is_omitted() {
    for (at, dead) in NODES.into_iter().enumerate() {
        for wait in [0, 250, 330, 340, 400, 500] {
            let mut cluster = Cluster::serving(1);
            cluster.cut(&NODES, &[WITNESS, STANDBY]);
            cluster.run_for(2000);
            cluster.starve(NodeId(at as u64), wait);
            cluster.run_for(500);
            assert_eq!(cluster.serving_nodes(), NODES);
            cluster.kill(dead);
            cluster.run_for(4500);
            let others = Vec::from_iter(NODES.into_iter().filter(|it| *it != dead));
            assert_eq!(cluster.serving_nodes(), others, "{dead:?} had waited for {wait} ms");
        }
    }
}

/// Their patience may end at any moment of the wait, and every member that they miss is then overdue at once.
#[test]
fn members_that_were_starved_omit_a_dead_one_when_their_patience_ends() {
    for delay in (5000..10_000).step_by(250) {
        let mut cluster = Cluster::serving(1);
        cluster.cut(&NODES, &[WITNESS, STANDBY]);
        cluster.run_for(2000);
        (1..4).for_each(|node| cluster.starve(NodeId(node), 500));
        cluster.run_for(delay);
        assert_eq!(cluster.serving_nodes(), NODES);
        cluster.kill(A0);
        cluster.run_for(4500);
        assert_eq!(cluster.serving_nodes(), [A1, B0, B1], "a0 died after {delay} ms");
    }
}
