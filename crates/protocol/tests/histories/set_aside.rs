//! The only witness fails in the middle of a change that the operator has asked for.

use twinsite_protocol::membership::{AcceptorStep, Promotion};
use twinsite_protocol::node::{NodeInput, Record, Step};
use twinsite_protocol::types::ids::{NodeId, Peer, ShardIndex, Site, VolumeId};
use twinsite_protocol::types::layout::{Layout, Placement, VolumeSpec};
use twinsite_protocol::types::status::{ImageAge, ReplicaState};
use twinsite_protocol::witness::WitnessInput;

use crate::cluster::{Cluster, WITNESS};
use crate::common::layout;

/// A shard has an even node at site a, and an odd one at site b.
fn place(shard: u16, node: u64) -> Placement {
    let site = Site::BOTH[node as usize % 2];
    Placement { shard: ShardIndex(shard), site, node: NodeId(node) }
}

fn peer(node: u64) -> Peer {
    Peer::Node(NodeId(node))
}

fn with(placements: &[Placement]) -> Layout {
    Layout { placements: placements.to_vec(), ..layout() }
}

fn tell_all(cluster: &mut Cluster, layout: &Layout) {
    for placement in layout.placements.iter().chain(&layout.vacating) {
        cluster.tell(Peer::Node(placement.node), NodeInput::Layout(layout.clone().into()));
    }
}

fn all_serve(cluster: &Cluster, placements: &[Placement]) -> bool {
    let state = |it: &Placement| cluster.live_status(Peer::Node(it.node)).map(|it| it.state);
    placements.iter().all(|it| state(it) == Some(ReplicaState::Serving))
}

/// Founds a group on `first`, beside empty nodes up to `nodes`.
fn founded(first: &Layout, nodes: u64) -> Cluster {
    let mut cluster = Cluster::new(&with(&Vec::from_iter((0..nodes).map(|it| place(0, it)))), 1);
    (0..nodes).for_each(|node| cluster.restart_on(peer(node), Vec::new()));
    tell_all(&mut cluster, first);
    cluster.run_until("the group serves", |it| all_serve(it, &first.placements));
    cluster.run_for(1000);
    cluster
}

/// Stops the witness once node 0 has accepted a proposal of so many members. If `is_saved`, the witness
/// has made it active by then, and has told nobody.
fn interrupt(cluster: &mut Cluster, members: usize, is_saved: bool) {
    let is_it = |step: &_| matches!(step, AcceptorStep::Accept(it) if it.members.len() == members);
    cluster.run_until("the change is accepted", |it| it.has_pledged(peer(0), is_it));
    if is_saved {
        let before = cluster.newest_config().id;
        cluster.all_nodes().into_iter().for_each(|node| cluster.hold_notes(WITNESS, node));
        cluster.run_until("the change is active", |it| it.newest_config().id > before);
        cluster.all_nodes().into_iter().for_each(|node| cluster.release_notes(WITNESS, node));
    }
    cluster.stop(WITNESS);
}

/// The members commit without the witness, and the change is finished when that is back.
fn goes_on(first: Layout, next: Layout, nodes: u64, proposed: usize) {
    for is_saved in [false, true] {
        let mut cluster = founded(&first, nodes);
        let next = Layout { revision: 2, founded: true, ..next.clone() };
        tell_all(&mut cluster, &next);
        interrupt(&mut cluster, proposed, is_saved);
        cluster.run_for(4000);
        assert!(all_serve(&cluster, &first.placements), "the members serve without the witness");
        let volumes = vec![VolumeSpec { id: VolumeId(0), shard: ShardIndex(0), size: 4096 }];
        let next = Layout { revision: 3, volumes, ..next };
        tell_all(&mut cluster, &next);
        let has_it =
            |it: &Cluster, node| it.live_status(node).is_some_and(|it| it.volumes.len() == 1);
        cluster.run_until("an entry commits", |it| has_it(it, peer(0)) && has_it(it, peer(1)));

        // These nodes have no store, so they could not compare a volume.
        let next =
            Layout { revision: 4, volumes: Vec::new(), deleted_volumes: vec![VolumeId(0)], ..next };
        tell_all(&mut cluster, &next);
        cluster.run_until("another commits", |it| !has_it(it, peer(0)));

        cluster.restart_witness(WITNESS, cluster.witness_disk(WITNESS));
        let mut wanted = next.placements.clone();
        wanted.sort();
        cluster.run_until("the change is finished", |it| {
            let config = it.newest_config();
            (config.prefer, &config.members[..]) == (next.prefer, &wanted) && all_serve(it, &wanted)
        });
    }
}

#[test]
fn a_change_of_the_preferred_site() {
    for nodes in [2, 4] {
        let first = with(&Vec::from_iter((0..nodes).map(|it| place(0, it))));
        goes_on(first.clone(), Layout { prefer: Site::B, ..first }, nodes, nodes as usize);
    }
}

#[test]
fn a_new_shard() {
    let all = [place(0, 0), place(0, 1), place(1, 2), place(1, 3)];
    goes_on(with(&all[..2]), with(&all), 4, 4);
}

fn moved() -> (Layout, Layout) {
    let next = Layout { vacating: vec![place(0, 1)], ..with(&[place(0, 0), place(0, 3)]) };
    (with(&[place(0, 0), place(0, 1)]), next)
}

#[test]
fn the_admission_of_a_copy_that_is_being_moved() {
    let (first, next) = moved();
    goes_on(first, next, 4, 3);
}

#[test]
fn the_removal_of_a_copy_that_has_been_moved() {
    let (first, next) = moved();
    goes_on(first, next, 4, 2);
}

/// Node 1 is cut off just as the witness returns, and still holds leases from the old view.
#[test]
fn a_removed_member_stops_serving_before_the_others_go_on() {
    let overlaps = || {
        let (first, next) = moved();
        let mut cluster = founded(&first, 4);
        tell_all(&mut cluster, &Layout { revision: 2, founded: true, ..next.clone() });
        interrupt(&mut cluster, 2, true);
        cluster.run_for(4000);
        cluster.cut(&[peer(1)], &[peer(0), peer(3), WITNESS]);
        cluster.restart_witness(WITNESS, cluster.witness_disk(WITNESS));
        let is_under_it =
            |it: &Cluster| it.live_status(peer(0)).unwrap().config == Some(it.newest_config());
        cluster.run_until("they go on", |it| is_under_it(it) && all_serve(it, &next.placements));
        all_serve(&cluster, &next.vacating)
    };
    assert!(!overlaps());
    #[cfg(debug_assertions)]
    {
        use twinsite_protocol::mutants::{Mutant, plant};
        plant(Some(Mutant::LearnWithoutLeaseWait));
        assert!(overlaps(), "the history does not show the planted bug");
    }
}

/// The witness returns and makes the removal active, while node 1 still takes part in commits.
#[test]
fn a_removed_member_discards_nothing_that_committed_while_its_removal_was_set_aside() {
    let first = with(&[place(0, 0), place(0, 1), place(0, 3)]);
    let mut cluster = founded(&first, 4);
    let others = [peer(0), peer(3), WITNESS];
    cluster.cut(&[peer(1)], &others);
    let has_accepted = |it: &Cluster, node| {
        it.has_pledged(peer(node), |step| matches!(step, AcceptorStep::Accept(_)))
    };
    cluster.run_until("both have accepted", |it| has_accepted(it, 0) && has_accepted(it, 3));
    cluster.stop(WITNESS);
    cluster.heal(&[peer(1)], &others);
    cluster.run_until("they all serve again", |it| all_serve(it, &first.placements));
    let before = cluster.newest_config().id;
    cluster.restart_witness(WITNESS, cluster.witness_disk(WITNESS));
    cluster.run_until("the change is active", |it| it.newest_config().id > before);
    cluster.all_nodes().into_iter().for_each(|node| cluster.hold_notes(WITNESS, node));
    let volumes = vec![VolumeSpec { id: VolumeId(0), shard: ShardIndex(0), size: 4096 }];
    tell_all(&mut cluster, &Layout { revision: 2, founded: true, volumes, ..first });
    let has_it = |it: &Cluster| it.live_status(peer(0)).is_some_and(|it| it.volumes.len() == 1);
    cluster.run_until("an entry commits", has_it);

    let mut disk = cluster.disk(peer(1));
    while disk.pop_if(|record| record.is_lazy()).is_some() {}
    cluster.restart_on(peer(1), disk);
    cluster.all_nodes().into_iter().for_each(|node| cluster.release_notes(WITNESS, node));
    cluster.run_for(3000);
    let discards = |record: &Record| matches!(record, Record::Step(_, Step::Truncate(_)));
    assert!(!cluster.disk(peer(1)).iter().any(discards), "a committed entry is discarded");
}

/// Node 3 returns to site b, and its admission is active but set aside. The members are then lost.
#[test]
fn a_joiner_that_has_given_up_its_seal_is_promoted_only_as_an_older_image() {
    let age = || {
        let first = with(&[place(0, 0), place(0, 1), place(0, 3)]);
        let mut cluster = founded(&first, 4);
        cluster.stop(peer(3));
        cluster.run_for(3000);
        cluster.restart_on(peer(3), cluster.disk(peer(3)));
        interrupt(&mut cluster, 3, true);
        cluster.run_for(4000);
        assert!(all_serve(&cluster, &first.placements[..2]));
        [0, 1].into_iter().for_each(|node| cluster.stop(peer(node)));
        cluster.restart_witness(WITNESS, cluster.witness_disk(WITNESS));
        // The witness has its report, and it has yet to hear that its admission is active.
        cluster.hold_notes(WITNESS, peer(3));
        cluster.run_for(1000);
        let [_, at_b] = cluster.witness_status(WITNESS).promoted_images;
        at_b[0].age
    };
    assert!(matches!(age(), ImageAge::LeftEarlier(_)));
    #[cfg(debug_assertions)]
    {
        use twinsite_protocol::mutants::{Mutant, plant};
        plant(Some(Mutant::PromoteUnsealed));
        assert!(
            matches!(age(), ImageAge::Current | ImageAge::Unconfirmed),
            "the history does not show the planted bug"
        );
    }
}

/// Node 3 gives up its seal, and learns that it was admitted all the same. The witness then loses its
/// disk before it has removed node 3, which has no image. Says whether the move ends.
fn goes_on_after_the_witness_forgets(has_joiner_lost_its_disk: bool) -> bool {
    let (first, next) = moved();
    let mut cluster = founded(&first, 4);
    let next = Layout { revision: 2, founded: true, ..next };
    tell_all(&mut cluster, &next);
    interrupt(&mut cluster, 3, true);
    cluster.run_until("the seal is given up", |it| {
        it.has_pledged(peer(3), |step| matches!(step, AcceptorStep::Unseal))
    });
    cluster.restart_witness(WITNESS, cluster.witness_disk(WITNESS));
    let admission = cluster.newest_config();
    let is_admission = |step: &_| matches!(step, AcceptorStep::Active(it) if *it == admission);
    cluster.run_until("the joiner hears of it", |it| it.has_pledged(peer(3), is_admission));
    cluster.stop(WITNESS);
    assert_eq!(cluster.newest_config(), admission);
    let disk = if has_joiner_lost_its_disk { Vec::new() } else { cluster.disk(peer(3)) };
    cluster.restart_on(peer(3), disk);
    tell_all(&mut cluster, &next);
    cluster.run_for(3000);
    cluster.restart_witness(WITNESS, Default::default());
    cluster.run_for(10_000);
    all_serve(&cluster, &next.placements[..1])
}

#[test]
fn a_joiner_that_has_given_up_its_seal_is_not_taken_for_an_empty_disk() {
    assert!(goes_on_after_the_witness_forgets(false));
}

/// It might have gone on alone before it lost its disk, and only the witness would have known.
#[test]
fn a_joiner_whose_disk_is_empty_is_still_waited_for() {
    assert!(!goes_on_after_the_witness_forgets(true));
}

/// Only the joiner hears that it was admitted. It goes on alone, and the witness stops. Also returns the
/// joiner's disk from before its admission.
fn with_a_joiner_that_has_gone_on_alone() -> (Cluster, Vec<Record>) {
    let (first, next) = moved();
    let mut cluster = founded(&first, 4);
    tell_all(&mut cluster, &Layout { revision: 2, founded: true, ..next });
    let is_under_one = |step: &_| matches!(step, AcceptorStep::Active(_));
    cluster.run_until("the joiner is there", |it| it.has_pledged(peer(3), is_under_one));
    let old_disk = cluster.disk(peer(3));
    let is_admission = |step: &_| matches!(step, AcceptorStep::Accept(it) if it.members.len() == 3);
    cluster.run_until("it is accepted", |it| it.has_pledged(peer(0), is_admission));
    let members = [peer(0), peer(1)];
    members.into_iter().for_each(|node| cluster.hold_notes(WITNESS, node));
    cluster.run_until("it is active", |it| it.newest_config().members.len() == 3);
    cluster.cut(&members, &[peer(3), WITNESS]);
    cluster.run_until("the joiner goes on alone", |it| all_serve(it, &[place(0, 3)]));
    cluster.stop(WITNESS);
    (cluster, old_disk)
}

/// The joiner restarts on its old disk and reaches the old members, and none of them reaches the witness.
#[test]
fn a_joiner_that_has_restarted_cannot_tell_the_members_that_it_was_never_admitted() {
    let serve_old_data = || {
        let (mut cluster, old_disk) = with_a_joiner_that_has_gone_on_alone();
        cluster.restart_on(peer(3), old_disk);
        cluster.heal(&[peer(0), peer(1)], &[peer(3)]);
        cluster.run_for(10_000);
        !cluster.serving_nodes().is_empty()
    };
    assert!(!serve_old_data());
    #[cfg(debug_assertions)]
    {
        use twinsite_protocol::mutants::{Mutant, plant};
        plant(Some(Mutant::SetAsideForgotten));
        assert!(serve_old_data(), "the history does not show the planted bug");
    }
}

/// The same, but the joiner and the witness both start again on empty disks.
#[test]
fn an_empty_witness_does_not_drop_an_admission_on_the_word_of_an_empty_joiner() {
    let serve_old_data = || {
        let (mut cluster, _) = with_a_joiner_that_has_gone_on_alone();
        cluster.restart_on(peer(3), Vec::new());
        tell_all(&mut cluster, &Layout { revision: 2, founded: true, ..moved().1 });
        cluster.restart_witness(WITNESS, Default::default());
        cluster.heal(&[peer(0), peer(1)], &[peer(3), WITNESS]);
        [0, 1].into_iter().for_each(|node| cluster.release_notes(WITNESS, peer(node)));
        cluster.run_for(10_000);
        !cluster.serving_nodes().is_empty()
    };
    assert!(!serve_old_data());
    #[cfg(debug_assertions)]
    {
        use twinsite_protocol::mutants::{Mutant, plant};
        plant(Some(Mutant::BelieveEmptyJoiner));
        assert!(serve_old_data(), "the history does not show the planted bug");
    }
}

#[test]
fn an_empty_witness_drops_an_admission_that_a_sealed_joiner_never_accepted() {
    moves_although_the_joiner_restarts_beside(&[0, 1]);
}

/// The members stay up, and so have the joiner give up its seal.
#[test]
fn and_one_whose_joiner_has_given_up_its_seal() {
    moves_although_the_joiner_restarts_beside(&[]);
}

/// The joiner and these `members` restart before its acceptance is durable. Only the witness loses its disk.
fn moves_although_the_joiner_restarts_beside(members: &[u64]) {
    let (first, next) = moved();
    let mut cluster = founded(&first, 4);
    let next = Layout { revision: 2, founded: true, ..next };
    tell_all(&mut cluster, &next);
    interrupt(&mut cluster, 3, false);
    let is_acceptance = |it: &Record| match it {
        Record::Step(_, Step::Acceptor(step)) => matches!(**step, AcceptorStep::Accept(_)),
        _ => false,
    };
    let disk = cluster.disk(peer(3)).into_iter().take_while(|it| !is_acceptance(it)).collect();
    cluster.restart_on(peer(3), disk);
    members.iter().for_each(|node| cluster.restart_on(peer(*node), cluster.disk(peer(*node))));
    cluster.run_for(5000);
    cluster.restart_witness(WITNESS, Default::default());
    cluster.run_until("the move ends", |it| all_serve(it, &next.placements));
}

/// Node 0 cannot reach node 1. The witness has only its report from before that, and before its removal.
#[test]
fn a_copy_is_not_admitted_again_on_a_report_from_before_its_removal() {
    let mut cluster = founded(&with(&[place(0, 0), place(0, 2), place(0, 1)]), 3);
    cluster.hold_notes(peer(0), WITNESS);
    cluster.cut(&[peer(0)], &[peer(1)]);
    cluster.run_until("it is removed", |it| it.newest_config().members.len() == 2);
    cluster.run_for(3000);
    let is_admission = |step: &_| matches!(step, AcceptorStep::Accept(it) if it.members.len() == 3);
    assert!(!cluster.has_pledged(peer(2), is_admission));
    cluster.release_notes(peer(0), WITNESS);
    cluster.heal(&[peer(0)], &[peer(1)]);
    cluster.run_until("it is admitted", |it| it.newest_config().members.len() == 3);
}

/// Site b returns after a split, and the witness fails as it is admitted.
#[test]
#[should_panic = "the survivor serves"]
fn known_issue_the_loss_of_the_witness_during_the_admission_of_a_site_stops_the_group() {
    let mut cluster = founded(&layout(), 2);
    cluster.cut(&[peer(0)], &[peer(1)]);
    cluster.run_for(3000);
    cluster.heal(&[peer(0)], &[peer(1)]);
    interrupt(&mut cluster, 2, false);
    cluster.run_for(10_000);
    assert!(all_serve(&cluster, &[place(0, 0)]), "the survivor serves");
}

/// Node 0 logs an entry while it is cut off, and the next view commits that entry and adds none.
#[test]
fn no_limit_discards_an_entry_that_a_later_view_has_only_adopted() {
    let first = with(&[place(0, 0), place(0, 2), place(0, 1)]);
    let mut cluster = founded(&first, 3);
    let others = [peer(1), peer(2), WITNESS];
    cluster.cut(&[peer(0)], &others);
    let volumes = vec![VolumeSpec { id: VolumeId(0), shard: ShardIndex(0), size: 4096 }];
    let second = Layout { revision: 2, founded: true, volumes, ..first.clone() };
    cluster.tell(peer(0), NodeInput::Layout(second.into()));
    let before = cluster.newest_config().id;
    let has_accepted = |it: &Cluster, node| {
        it.has_pledged(peer(node), |step| matches!(step, AcceptorStep::Accept(_)))
    };
    cluster.run_until("both have accepted", |it| has_accepted(it, 1) && has_accepted(it, 2));
    cluster.all_nodes().into_iter().for_each(|node| cluster.hold_notes(WITNESS, node));
    cluster.run_until("the change is active", |it| it.newest_config().id > before);
    cluster.all_nodes().into_iter().for_each(|node| cluster.release_notes(WITNESS, node));
    cluster.stop(WITNESS);
    cluster.heal(&[peer(0)], &others);
    let has_it = |it: &Cluster| it.live_status(peer(1)).is_some_and(|it| it.volumes.len() == 1);
    cluster.run_until("the entry commits", has_it);

    let mut disk = cluster.disk(peer(0));
    while disk.pop_if(|record| record.is_lazy()).is_some() {}
    cluster.restart_on(peer(0), disk);
    cluster.restart_witness(WITNESS, cluster.witness_disk(WITNESS));
    cluster.run_for(3000);
    let discards = |record: &Record| matches!(record, Record::Step(_, Step::Truncate(_)));
    assert!(!cluster.disk(peer(0)).iter().any(discards), "a committed entry is discarded");
}

/// The entry stands for a late write: the members never had it, and went on without node 0.
fn promote_a_copy_that_left_before_its_sibling(meanwhile: impl Fn(&mut Cluster)) {
    let first = with(&[place(0, 0), place(0, 2), place(0, 1)]);
    let mut cluster = founded(&first, 3);
    cluster.cut(&[peer(0)], &[peer(1), peer(2), WITNESS]);
    let volumes = vec![VolumeSpec { id: VolumeId(0), shard: ShardIndex(0), size: 4096 }];
    let second = Layout { revision: 2, founded: true, volumes, ..first.clone() };
    cluster.tell(peer(0), NodeInput::Layout(second.into()));
    cluster.run_until("it is removed", |it| !it.newest_config().has(NodeId(0)));
    meanwhile(&mut cluster);
    [1, 2].into_iter().for_each(|node| cluster.stop(peer(node)));
    cluster.heal(&[peer(0)], &[WITNESS]);
    cluster.run_for(3000);

    let promote = |cluster: &mut Cluster, accept_older| {
        let (known, emptied) = Default::default();
        let promotion = Promotion { site: Site::A, known, accept_older, emptied, preview: None };
        cluster.tell_witness(WitnessInput::Promote(first.group, promotion));
        cluster.run_for(4000);
        all_serve(cluster, &first.placements[..1])
    };
    assert!(!promote(&mut cluster, false), "it is promoted only as an older image");
    assert!(promote(&mut cluster, true), "the promoted copy serves");
    let discards = |record: &Record| matches!(record, Record::Step(_, Step::Truncate(_)));
    let is_discarded = cluster.disk(peer(0)).iter().any(discards);
    assert!(is_discarded, "the image has an entry that the members never had");
}

/// Another shard could have acknowledged writes meanwhile.
#[test]
fn a_copy_that_left_before_its_sibling_has_a_limit_before_the_members_open_a_view() {
    promote_a_copy_that_left_before_its_sibling(|_| {});
}

#[test]
fn the_members_give_that_limit_to_a_witness_that_has_lost_its_disk() {
    promote_a_copy_that_left_before_its_sibling(|cluster| {
        cluster.run_for(1000);
        cluster.restart_witness(WITNESS, Default::default());
        cluster.run_for(3000);
    });
}

/// See `journal/bugs/new-slow-witness-during-a-change.md`.
#[test]
fn a_witness_whose_disk_hangs_does_not_stop_a_group_whose_copy_is_moved() {
    let (first, next) = moved();
    let mut cluster = founded(&first, 4);
    tell_all(&mut cluster, &Layout { revision: 2, founded: true, ..next });
    let is_it = |step: &_| matches!(step, AcceptorStep::Accept(_));
    cluster.run_until("the change is accepted", |it| it.has_pledged(peer(0), is_it));
    cluster.hang_disk(WITNESS);
    cluster.run_for(10_000);
    assert!(all_serve(&cluster, &first.placements), "the group has stalled");
}
