//! A survivor's write waits for one trip to a recorder, whatever other writes are waiting.

use twinsite_protocol::gateway::Tag;
use twinsite_protocol::node::{NodeInput, Record, Step};
use twinsite_protocol::types::ids::{NodeId, Peer, Site};
use twinsite_protocol::types::layout::ResyncLimit;
use twinsite_protocol::witness::WitnessInput;

use crate::cluster::{A, B, Cluster, Process, SPARE_A, SPARE_B, WITNESS};

const SURVIVOR: Peer = Peer::Node(A);

/// Site a has won a split, has taken one write, and will not resync site b.
fn split() -> Cluster {
    split_of(Cluster::in_sync())
}

fn split_of(mut cluster: Cluster) -> Cluster {
    cluster.tell(
        A,
        NodeInput::ResyncLimit(ResyncLimit {
            paused: true,
            bytes_per_second: None,
            has_share: false,
        }),
    );
    cluster.cut_link();
    cluster.run_for(3000);
    cluster.write(Site::A, 30..31, 7);
    cluster
}

/// Ten writes come one after another while the recorder's answers are on their way. Those answers
/// then arrive, but nothing more that the survivor sends does.
fn ten_writes_succeed_in_one_trip(cluster: &mut Cluster, recorder: Peer) {
    cluster.hold_notes(recorder, SURVIVOR);
    let submit = |sector| {
        let tag = cluster.submit(Site::A, sector..sector + 1, 7);
        cluster.run_for(10);
        tag
    };
    let tags: Vec<Tag> = (0..10).map(submit).collect();
    cluster.run_for(100);
    assert!(tags.iter().all(|tag| cluster.outcome(*tag).is_none()));
    cluster.hold_notes(SURVIVOR, recorder);
    cluster.release_notes(recorder, SURVIVOR);
    cluster.run_for(50);
    assert!(tags.iter().all(|tag| cluster.outcome(*tag) == Some(true)));
}

#[test]
fn the_witness_is_told_each_position_at_once_and_has_saved_its_count() {
    let mut cluster = split();
    ten_writes_succeed_in_one_trip(&mut cluster, WITNESS);
    cluster.stop(A);
    cluster.restart_witness(WITNESS, cluster.witness_disk(WITNESS));
    assert_eq!(cluster.writes_at_risk(), 11);
}

#[test]
fn so_is_a_stale_copy() {
    let mut cluster = split();
    cluster.heal_link();
    cluster.run_for(3000);
    cluster.stop(WITNESS);
    ten_writes_succeed_in_one_trip(&mut cluster, Peer::Node(B));
}

/// Each site has two copies. The link is back after a split, and both stale copies are recorders.
fn with_two_stale_copies() -> Cluster {
    let (mut cluster, all) = (Cluster::in_sync(), [A, B, SPARE_A, SPARE_B]);
    cluster.place(&all, &[]);
    cluster.await_members(&all);
    let mut cluster = split_of(cluster);
    cluster.heal_link();
    cluster.run_for(3000);
    cluster
}

#[test]
fn while_a_witness_answers_one_stale_copy_saves_each_position_and_the_other_soon_has_the_last() {
    let mut cluster = with_two_stale_copies();
    let saved_at = |cluster: &Cluster, node| {
        let position = |record| match record {
            Record::Step(_, Step::Watermark(_, position)) => Some(position),
            _ => None,
        };
        Vec::from_iter(cluster.disk(Peer::Node(node)).into_iter().filter_map(position))
    };
    let before = [B, SPARE_B].map(|it| saved_at(&cluster, it).len());
    (0..40).for_each(|sector| cluster.write(Site::A, sector..sector + 1, 7));
    cluster.run_for(600);
    let [one, other] = [B, SPARE_B].map(|it| saved_at(&cluster, it));
    let saves = one.len() + other.len() - before[0] - before[1];
    assert!((40..80).contains(&saves), "{saves} saves");
    assert_eq!(one.last(), other.last());
}

/// The recorders that are held keep their connections, as those do whose disks have hung.
#[test]
fn any_one_of_three_recorders_will_do() {
    let recorders = [WITNESS, Peer::Node(B), Peer::Node(SPARE_B)];
    for (answering, millis) in recorders.into_iter().zip([100, 100, 600]) {
        let mut cluster = with_two_stale_copies();
        cluster.write(Site::A, 0..1, 7);
        for held in recorders.into_iter().filter(|it| *it != answering) {
            [A, SPARE_A].into_iter().for_each(|it| cluster.hold_notes(held, Peer::Node(it)));
        }
        let tag = cluster.submit(Site::A, 1..2, 7);
        cluster.run_for(millis);
        assert_eq!(cluster.outcome(tag), Some(true), "{answering:?}");
    }
}

#[test]
fn with_no_witness_both_stale_copies_are_told_at_once() {
    for (held, answering) in [(B, SPARE_B), (SPARE_B, B)] {
        let mut cluster = with_two_stale_copies();
        cluster.stop(WITNESS);
        cluster.run_for(3000);
        let paths = [(held, A), (held, SPARE_A), (answering, SPARE_A)];
        paths.into_iter().for_each(|(from, to)| cluster.hold_notes(from.peer(), to.peer()));
        ten_writes_succeed_in_one_trip(&mut cluster, answering.peer());
    }
}

/// That many are in flight at 250,000 a second and 11 ms.
#[test]
fn the_windows_grow_until_2750_writes_to_one_shard_share_a_trip() {
    let mut cluster = split();
    let submit_all = |cluster: &mut Cluster| {
        Vec::from_iter((0..2750).map(|block| cluster.submit(Site::A, 8 * block..8 * block + 8, 7)))
    };
    let succeed =
        |it: &Cluster, tags: &[Tag]| tags.iter().all(|tag| it.outcome(*tag) == Some(true));
    for _ in 0..4 {
        let tags = submit_all(&mut cluster);
        cluster.run_until("the writes succeed", |it| succeed(it, &tags));
    }
    cluster.hold_notes(WITNESS, SURVIVOR);
    let tags = submit_all(&mut cluster);
    cluster.run_for(100);
    cluster.hold_notes(SURVIVOR, WITNESS);
    cluster.release_notes(WITNESS, SURVIVOR);
    cluster.run_for(50);
    assert!(succeed(&cluster, &tags));
}

#[test]
fn a_witness_that_has_forgotten_the_last_request_is_asked_in_full() {
    let mut cluster = split();
    let recollection = cluster.recollection();
    cluster.tell_witness(WitnessInput::DeleteGroup(recollection.group));
    cluster.tell_witness(WitnessInput::Recall(vec![recollection]));
    cluster.write(Site::A, 0..1, 8);
    assert_eq!(cluster.writes_at_risk(), 2);
}

/// Site a has these members to itself, and may record at a sibling.
fn with_the_setting(members: &[NodeId]) -> Cluster {
    let mut cluster = split();
    cluster.tell(A, NodeInput::ResyncLimit(ResyncLimit::default()));
    cluster.place(&[members, &[B]].concat(), &[]);
    cluster.await_members(members);
    cluster.record_at_siblings();
    cluster.write(Site::A, 0..1, 8);
    cluster
}

#[test]
fn with_the_setting_a_sibling_stands_in_for_the_witness_which_is_still_told() {
    for (members, outcome) in [(&[A, SPARE_A][..], Some(true)), (&[A], None)] {
        let mut cluster = with_the_setting(members);
        members.iter().for_each(|it| cluster.hold_notes(Peer::Node(*it), WITNESS));
        let tag = cluster.submit(Site::A, 1..2, 8);
        cluster.run_for(200);
        assert_eq!((cluster.outcome(tag), cluster.writes_at_risk()), (outcome, 2));
        members.iter().for_each(|it| cluster.release_notes(Peer::Node(*it), WITNESS));
        cluster.run_for(200);
        assert_eq!((cluster.outcome(tag), cluster.writes_at_risk()), (Some(true), 3));
    }
}

#[test]
fn a_sibling_does_not_stand_in_once_the_lease_has_ended() {
    let mut cluster = with_the_setting(&[A, SPARE_A]);
    let members = [SURVIVOR, Peer::Node(SPARE_A)];
    cluster.cut(&members, &[WITNESS]);
    cluster.run_for(500);
    let paths = [members, [members[1], members[0]]];
    paths.into_iter().for_each(|[from, to]| cluster.hold_notes(from, to));
    let tag = cluster.submit(Site::A, 1..2, 8);
    cluster.run_for(350);
    paths.into_iter().for_each(|[from, to]| cluster.release_notes(from, to));
    assert!(cluster.await_answer(tag).is_err());
}

/// The stale copy is being replaced, and the survivor records at the new one, which no promotion tells.
#[test]
#[should_panic(expected = "both sites serve")]
fn known_issue_a_survivor_serves_through_a_copy_that_a_promotion_has_not_reached() {
    let mut cluster = split();
    cluster.stop(B);
    cluster.place(&[A, SPARE_B], &[B]);
    cluster.heal_link();
    cluster.write(Site::A, 0..1, 8);
    cluster.run_for(3000);
    cluster.cut(&[SURVIVOR, Peer::Node(SPARE_B)], &[WITNESS, Peer::Node(B)]);
    cluster.restart(B);
    cluster.run_for(3000);
    cluster.promote(Site::B);
    cluster.run_for(4000);
    assert_eq!(cluster.serving_members(), Some([B].into()));
    let serving = cluster.serving_nodes();
    assert!(!serving.contains(&SURVIVOR), "both sites serve");
}
