//! A group that resumes only by hand, while site b is out for maintenance and its hosts are forwarded.

use twinsite_protocol::gateway::Command;
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::extent::Extent;
use twinsite_protocol::types::ids::{NodeId, Site};
use twinsite_protocol::types::layout::Resume;

use crate::cluster::{A, B, Cluster, SPARE_A, WITNESS};

pub(crate) fn under_maintenance(at_a: &[NodeId]) -> Cluster {
    let (mut cluster, all) = (Cluster::in_sync(), [at_a, &[B]].concat());
    cluster.change_layout(|layout| layout.resume = Resume::Manual { acknowledged: [0; 2] });
    cluster.place(&all, &[]);
    cluster.await_members(&all);
    cluster.tell(B, NodeInput::Shutdown);
    cluster.await_members(at_a);
    cluster.stop(B);
    cluster.run_for(2000);
    cluster.write(Site::B, 0..8, 1);
    cluster
}

fn is_served(cluster: &mut Cluster, site: Site) -> bool {
    let tag = cluster.request(site, Command::Read(Extent::of_blocks(0..1), <_>::default()));
    cluster.run_until("the read is answered", |it| it.outcome(tag).is_some());
    cluster.outcome(tag) == Some(true)
}

#[test]
fn a_copy_that_was_paused_and_removed_holds_no_site_when_it_returns() {
    let mut cluster = under_maintenance(&[A, SPARE_A]);
    cluster.stop(SPARE_A);
    cluster.await_members(&[A]);
    cluster.write(Site::B, 0..8, 2);
    cluster.resume(SPARE_A);
    cluster.await_members(&[A, SPARE_A]);
    cluster.run_for(3000);
    assert!(is_served(&mut cluster, Site::B));
}

#[test]
fn a_pause_of_the_only_member_holds_no_site() {
    let mut cluster = under_maintenance(&[A]);
    cluster.stop(A);
    cluster.run_for(500);
    cluster.resume(A);
    cluster.run_for(3000);
    assert!(is_served(&mut cluster, Site::B));
}

#[test]
fn a_restart_of_one_of_two_members_holds_no_site() {
    let mut cluster = under_maintenance(&[A, SPARE_A]);
    cluster.stop(SPARE_A);
    cluster.run_for(900);
    cluster.restart(SPARE_A);
    cluster.run_for(3000);
    assert!(is_served(&mut cluster, Site::B));
}

#[test]
fn a_copy_that_was_cut_off_and_removed_holds_no_site_when_it_returns() {
    let mut cluster = under_maintenance(&[A, SPARE_A]);
    cluster.isolated = Some(SPARE_A);
    cluster.await_members(&[A]);
    cluster.write(Site::B, 0..8, 2);
    cluster.isolated = None;
    cluster.await_members(&[A, SPARE_A]);
    cluster.run_for(3000);
    assert!(is_served(&mut cluster, Site::B));
}

/// Site a writes while the link is cut. Returns whether site b is served once the link has healed.
fn is_served_after_the_cut(cluster: &mut Cluster) -> bool {
    assert!(!is_served(cluster, Site::B));
    cluster.write(Site::A, 0..8, 2);
    cluster.heal_link();
    (0..3).any(|_| {
        cluster.run_for(100);
        is_served(cluster, Site::B)
    })
}

fn resume_site_b(cluster: &mut Cluster) {
    let acknowledged = cluster.status(A).unwrap().config.unwrap().losses;
    cluster.change_layout(|layout| layout.resume = Resume::Manual { acknowledged });
}

#[test]
fn a_cut_that_resets_the_connections_holds_the_site_each_time() {
    let mut cluster = under_maintenance(&[A]);
    for _ in 0..2 {
        cluster.reset_link();
        assert!(!is_served_after_the_cut(&mut cluster));
        resume_site_b(&mut cluster);
        cluster.run_for(100);
        assert!(is_served(&mut cluster, Site::B));
    }
}

#[test]
fn a_cut_that_no_member_saw_holds_the_site() {
    let mut cluster = under_maintenance(&[A]);
    cluster.cut_link();
    cluster.restart(A);
    assert!(!is_served_after_the_cut(&mut cluster));
}

#[test]
fn a_site_that_is_resumed_during_the_cut_is_not_held_again_for_it() {
    let mut cluster = under_maintenance(&[A]);
    cluster.cut_link();
    cluster.run_for(3000);
    resume_site_b(&mut cluster);
    assert!(is_served_after_the_cut(&mut cluster));
}

#[test]
fn a_cut_holds_the_site_although_the_members_and_the_gateway_restart() {
    let mut cluster = under_maintenance(&[A]);
    cluster.cut_link();
    cluster.restart(A);
    cluster.restart_gateway(Site::B);
    assert!(!is_served_after_the_cut(&mut cluster), "nobody remembers the cut");
}

/// The hosts at site b ask nothing during the cut, and its gateway restarts as the link heals.
fn is_served_after_a_cut_that_only_a_folder_shows(keeps_folder: bool) -> bool {
    let mut cluster = under_maintenance(&[A]);
    cluster.reset_link();
    cluster.run_for(2000);
    cluster.write(Site::A, 0..8, 2);
    cluster.gateway_disks[Site::B.index()].retain(|_, _| keeps_folder);
    cluster.restart_gateway(Site::B);
    cluster.heal_link();
    is_served(&mut cluster, Site::B)
}

#[test]
fn a_gateway_reports_a_cut_that_its_last_run_saved() {
    assert!(!is_served_after_a_cut_that_only_a_folder_shows(true));
}

/// See `journal/bugs/L21-manual-resume.md`.
#[test]
#[should_panic(expected = "nobody remembers the cut")]
fn known_issue_a_cut_that_no_member_saw_is_lost_with_the_gateways_folder() {
    assert!(!is_served_after_a_cut_that_only_a_folder_shows(false), "nobody remembers the cut");
}

#[test]
fn a_cut_that_begins_before_the_gateway_has_used_the_group_holds_the_site_once() {
    let mut cluster = under_maintenance(&[A]);
    cluster.restart_gateway(Site::B);
    cluster.run_for(1000);
    cluster.cut_link();
    assert!(!is_served_after_the_cut(&mut cluster));
    resume_site_b(&mut cluster);
    for _ in 0..2 {
        cluster.run_for(500);
        assert!(is_served(&mut cluster, Site::B));
        cluster.run_for(500);
        cluster.restart_gateway(Site::B);
    }
}

#[test]
fn a_restart_of_the_gateway_holds_no_site() {
    let mut cluster = under_maintenance(&[A]);
    for _ in 0..3 {
        cluster.restart_gateway(Site::B);
        cluster.run_for(3000);
        assert!(is_served(&mut cluster, Site::B));
    }
}

#[test]
fn a_witness_whose_disk_has_hung_starts_no_hold() {
    let mut cluster = under_maintenance(&[A]);
    cluster.hang_disk(WITNESS);
    cluster.run_for(10_000);
    assert!(is_served(&mut cluster, Site::A));
    cluster.cut_link();
    cluster.run_for(3000);
    assert!(is_served(&mut cluster, Site::A));
}
