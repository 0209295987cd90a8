//! Several faults, after which one site still has a current copy of everything and reaches the witness.

use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::ids::{GroupId, Lane, NodeId, Peer, ShardIndex, Site, VolumeId};
use twinsite_protocol::types::layout::{Layout, Placement, VolumeSpec};
use twinsite_protocol::witness::{Promotion, WitnessInput};

use crate::cluster::{A0, A1, B0, B1, Cluster, NODES, STANDBY, WITNESS};
use crate::common::layout;

/// The nodes that are `cut_off` lose the witness, a0 and b1 lose each other, and site a then loses power.
fn fail_in_stages(cut_off: &[Peer]) {
    let mut cluster = Cluster::serving(1);
    cluster.stop(STANDBY);
    cluster.cut(cut_off, &[WITNESS]);
    cluster.run_for(3000);
    // The witness is slower to act on the cut than the members are.
    NODES.into_iter().for_each(|node| cluster.hold_notes(WITNESS, node));
    cluster.cut(&[A0], &[B1]);
    cluster.run_until("three members serve", |it| it.serving_nodes().len() == 3);
    let placements = cluster.newest_config().members.to_vec();
    let volumes = vec![VolumeSpec { id: VolumeId(0), shard: ShardIndex(0), size: 4096 }];
    let layout = Layout { revision: 2, founded: true, placements, volumes, ..layout() };
    NODES.into_iter().for_each(|node| cluster.tell(node, NodeInput::Layout(layout.clone().into())));
    cluster.run_until("they commit an entry", |it| !it.live_status(B0).unwrap().volumes.is_empty());
    cluster.stop(A0);
    cluster.stop(A1);
    [B0, B1].into_iter().for_each(|node| cluster.release_notes(WITNESS, node));
    cluster.run_for(8000);
    assert_eq!(cluster.serving_nodes(), [B0, B1], "site b serves");
}

#[test]
fn a_site_that_fails_in_stages_does_not_stop_the_other() {
    fail_in_stages(&[A0, A1]);
}

/// Both ends of the cut have a witness, so nothing says which of them to keep.
#[test]
#[should_panic = "site b serves"]
fn known_issue_a_site_whose_member_has_been_omitted_cannot_go_on_alone() {
    fail_in_stages(&[A1]);
}

/// Site b loses both copies of one shard, and site a one copy of the other.
#[test]
fn a_site_that_has_lost_one_copy_goes_on_with_a_vote_from_the_other() {
    let mut cluster = Cluster::serving(2);
    cluster.run_for(2000);
    let lost = cluster.all_nodes()[4];
    [B0, B1, lost].into_iter().for_each(|node| cluster.stop(node));
    cluster.run_for(4000);
    let config = cluster.newest_config();
    assert_eq!(
        (config.sole_site(), config.holds_writes()),
        (Some(Site::A), false),
        "site a goes on"
    );
    assert_eq!(cluster.serving_nodes(), [A0, A1]);
    assert!([2, 3].into_iter().all(|node| config.falls_back_on(NodeId(node))));
}

#[cfg(debug_assertions)]
#[test]
#[should_panic = "site a goes on"]
fn a_witness_that_takes_no_vote_from_the_other_site_is_caught() {
    use twinsite_protocol::mutants::{Mutant, plant};

    plant(Some(Mutant::KeepQuorumInSite));
    a_site_that_has_lost_one_copy_goes_on_with_a_vote_from_the_other();
}

/// The same, but site b loses everything.
#[test]
fn a_promotion_is_not_called_needless_if_the_witness_can_choose_nobody() {
    let mut cluster = Cluster::serving(2);
    cluster.run_for(2000);
    [2, 3, 4, 6, 7].into_iter().for_each(|node| cluster.stop(Peer::Node(NodeId(node))));
    cluster.run_for(8000);
    let (known, emptied) = Default::default();
    let promotion = Promotion { site: Site::A, known, accept_older: false, emptied, preview: None };
    cluster.tell_witness(WitnessInput::Promote(GroupId(0), promotion));
    cluster.run_until("site a serves", |it| it.serving_nodes() == [A0, A1]);
}

/// b1 restarts, and a0 never hears that it has been confirmed. Nobody suspects a0.
#[test]
fn three_members_go_on_without_one_that_has_no_witness_and_alone_suspects_a_peer() {
    let mut cluster = Cluster::serving(1);
    cluster.stop(STANDBY);
    cluster.cut(&[A0], &[WITNESS]);
    cluster.run_for(3000);
    cluster.restart_on(B1, cluster.disk(B1));
    cluster.hold_notes(B1, A0);
    cluster.run_for(4000);
    for _ in 0..100 {
        cluster.run_for(5);
        assert_eq!(cluster.serving_nodes(), [A1, B0, B1]);
    }
}

/// The members have yet to report under the configuration that the witness has just made active.
#[test]
fn a_promotion_is_still_needless_just_after_a_failover() {
    let mut cluster = Cluster::serving(1);
    cluster.run_for(2000);
    cluster.stop(B0);
    cluster.run_until("b0 has been removed", |it| it.newest_config().members.len() == 3);
    let (known, emptied) = Default::default();
    let promotion = Promotion { site: Site::B, known, accept_older: false, emptied, preview: None };
    cluster.tell_witness(WitnessInput::Promote(GroupId(0), promotion));
    cluster.run_for(3000);
    assert_eq!(cluster.newest_config().id.timeline.promotions, 0);
}

fn restart_all_without_the_link(cluster: &mut Cluster) -> Vec<Peer> {
    let (at_a, at_b): (Vec<_>, Vec<_>) = (cluster.all_nodes().into_iter())
        .partition(|it| matches!(it, Peer::Node(node) if node.0 % 4 < 2));
    cluster.cut(&at_a, &at_b);
    cluster.all_nodes().into_iter().for_each(|node| cluster.restart_on(node, cluster.disk(node)));
    cluster.run_for(8000);
    cluster.serving_nodes()
}

#[test]
fn a_site_with_two_shards_and_two_copies_goes_on_after_all_have_restarted_without_the_link() {
    let mut cluster = Cluster::serving(2);
    cluster.run_for(2000);
    assert_eq!(restart_all_without_the_link(&mut cluster), [A0, A1]);
}

/// Three disks have lost an entry of which no witness has heard. Their logs corroborate each other.
#[test]
fn no_log_is_chosen_after_a_restart_without_the_link_if_a_newer_one_is_offered() {
    for intact in NODES {
        let mut cluster = Cluster::serving(1);
        cluster.run_for(2000);
        let before = NODES.map(|node| cluster.disk(node));
        let placements = cluster.newest_config().members.to_vec();
        let volumes = vec![VolumeSpec { id: VolumeId(0), shard: ShardIndex(0), size: 4096 }];
        let layout = Layout { revision: 2, founded: true, placements, volumes, ..layout() };
        cluster.cut(&NODES, &[WITNESS, STANDBY]);
        cluster.tell(A0, NodeInput::Layout(layout.into()));
        let has_it = |it: &Cluster, node| it.live_status(node).unwrap().volumes.len() == 1;
        cluster.run_until("the entry has committed", |it| has_it(it, A0));
        for (node, disk) in NODES.into_iter().zip(before).filter(|(node, _)| *node != intact) {
            cluster.restart_on(node, disk);
        }
        cluster.heal(&NODES, &[WITNESS, STANDBY]);
        let serving = restart_all_without_the_link(&mut cluster);
        assert!(serving.iter().all(|node| has_it(&cluster, *node)), "the entry is lost");
        assert!(serving.contains(&intact));
    }
}

/// Only site b has the first shard's last entry, and only site a has the second's.
#[test]
#[should_panic = "a site goes on"]
fn known_issue_sites_that_restart_without_the_link_wait_if_each_has_a_shorter_log() {
    let mut cluster = Cluster::serving(2);
    cluster.run_for(2000);
    let nodes = cluster.all_nodes();
    let before = Vec::from_iter(nodes.iter().map(|node| cluster.disk(*node)));
    let placements = cluster.newest_config().members.to_vec();
    let volume = |id| VolumeSpec { id: VolumeId(id), shard: ShardIndex(id as u16), size: 4096 };
    let volumes = vec![volume(0), volume(1)];
    let layout = Layout { revision: 2, founded: true, placements, volumes, ..layout() };
    nodes.iter().for_each(|node| cluster.hold_notes(*node, WITNESS));
    nodes.iter().for_each(|node| cluster.hold_notes(*node, STANDBY));
    nodes.iter().for_each(|node| cluster.tell(*node, NodeInput::Layout(layout.clone().into())));
    cluster.run_for(100);
    nodes.iter().for_each(|node| cluster.stop(*node));
    for (index, node) in nodes.iter().enumerate() {
        let is_behind = [0, 1, 6, 7].contains(&index);
        cluster
            .restart_on(*node, if is_behind { before[index].clone() } else { cluster.disk(*node) });
        [WITNESS, STANDBY].into_iter().for_each(|it| cluster.release_notes(*node, it));
    }
    assert!(!restart_all_without_the_link(&mut cluster).is_empty(), "a site goes on");
}

#[test]
fn a_witness_that_has_just_started_removes_no_member_that_is_about_to_connect() {
    let [late, lost] = [6, 7].map(|node| Peer::Node(NodeId(node)));
    let mut cluster = Cluster::serving(2);
    [STANDBY, WITNESS, lost].into_iter().for_each(|it| cluster.stop(it));
    cluster.run_for(2000);
    cluster.cut(&[late], &[WITNESS]);
    cluster.restart_witness(WITNESS, cluster.witness_disk(WITNESS));
    cluster.run_for(200);
    cluster.heal(&[late], &[WITNESS]);
    cluster.run_until("a node is removed", |it| it.newest_config().members.len() < 8);
    assert_eq!(cluster.newest_config().members.len(), 7);
}

#[test]
fn the_preferred_site_wins_a_split_whichever_lane_reaches_a_restarted_witness_last() {
    let placement = |at: u8| Placement {
        shard: ShardIndex((at / 4).into()),
        site: Site::BOTH[usize::from(at % 4 / 2)],
        node: NodeId::new((at % 4).into(), Lane(at / 4)),
    };
    let layout = Layout { placements: (0..8).map(placement).collect(), ..layout() };
    let lanes = |all: &[u8]| Vec::from_iter(all.iter().map(|at| Peer::Node(placement(*at).node)));
    for late in [[0, 1], [2, 3], [4, 5], [6, 7]].map(|it| lanes(&it)) {
        let mut cluster = Cluster::new(&layout, 1);
        cluster.run_until("the group serves", |it| it.serving_nodes() == NODES);
        cluster.stop(WITNESS);
        cluster.cut(&lanes(&[0, 1, 4, 5]), &lanes(&[2, 3, 6, 7]));
        cluster.run_for(2000);
        cluster.cut(&late, &[WITNESS]);
        cluster.restart_witness(WITNESS, cluster.witness_disk(WITNESS));
        cluster.run_for(200);
        cluster.heal(&late, &[WITNESS]);
        cluster.run_until("a site has won", |it| it.winners() != [None]);
        assert_eq!(cluster.winners(), [Some(Site::A)], "{late:?} were late");
    }
}
