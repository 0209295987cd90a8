//! Grants on whole nodes: at a takeover, through a resync and a failover, and at promotions.

use twinsite_protocol::gateway::{Command, Tag};
use twinsite_protocol::types::extent::{Content, Extent, Piece};
use twinsite_protocol::types::fence::{
    Access, Applicant, FenceChange, FencePolicy, Fenced, FencingToken, GrantId, NameHash, Taker,
};
use twinsite_protocol::types::ids::{Site, VolumeId};
use twinsite_protocol::types::outcome::{Description, Failure, Outcome};
use twinsite_protocol::types::position::Index;

use crate::cluster::{A, B, Cluster};

fn auto() -> FencePolicy {
    FencePolicy { access: FencePolicy::default().access.changed_to(Access::Auto), ..<_>::default() }
}

fn with_auto_volume() -> Cluster {
    let mut cluster = Cluster::in_sync();
    cluster.change_layout(|layout| layout.fences = vec![(VolumeId(1), auto())]);
    cluster
}

fn ask(cluster: &mut Cluster, site: Site, command: Command) -> Result<Outcome, Failure> {
    let tag = cluster.request(site, command);
    cluster.await_answer(tag)
}

fn host(site: Site) -> Applicant {
    Applicant { host: Some(site.to_string()), ..Applicant::default() }
}

/// Claims a grant for the host at `site`, and shows it.
fn claim(cluster: &mut Cluster, site: Site, is_handover: bool) -> FencingToken {
    let mut open = |change: FenceChange| match ask(cluster, site, Command::Change(change.into())) {
        Ok(Outcome::Described(Description { era, now, .. })) => GrantId { era, number: now },
        other => panic!("{other:?}"),
    };
    let grant = open(FenceChange::Claim { applicant: host(site), is_handover, locks: false });
    let path: Index = open(FenceChange::Show { applicant: host(site), grant }).number;
    host(site).token(grant, path, <_>::default())
}

fn write(token: FencingToken, value: u8) -> Command {
    Command::Write(Piece { offset: 0, content: Content::Data(vec![value; 4096].into()) }, token)
}

/// The verdicts on a read and a write.
fn verdicts(cluster: &mut Cluster, site: Site, token: FencingToken) -> [Option<Failure>; 2] {
    let block = Extent::of_blocks(0..1);
    [Command::Read(block, token), write(token, 9)].map(|command| ask(cluster, site, command).err())
}

#[test]
fn the_first_write_of_a_new_holder_lies_on_top_of_a_busy_former_one() {
    for (from, to) in [(Site::A, Site::B), (Site::B, Site::A)] {
        let mut cluster = with_auto_volume();
        let (old, token) = (claim(&mut cluster, from, false), claim(&mut cluster, to, true));
        let take = FenceChange::Take { token, taker: Taker::Claimed { has_waited: false } };
        let mut rewrites: Vec<Tag> = Vec::new();
        for command in [Command::Date, Command::Change(take.into()), write(token, 2)] {
            let tag = cluster.request(to, command);
            while cluster.outcome(tag).is_none() {
                rewrites.push(cluster.request(from, write(old, 1)));
                cluster.step();
            }
            assert_eq!(cluster.outcome(tag), Some(true));
        }
        cluster.run_for(3000);
        assert!(rewrites.iter().any(|it| cluster.outcome(*it) == Some(true)));
        assert!(cluster.holds(A, 0..8, 2) && cluster.holds(B, 0..8, 2));
    }
}

#[test]
fn a_change_of_holder_reaches_a_copy_that_was_out_and_outlasts_a_failover() {
    let mut cluster = with_auto_volume();
    let old = claim(&mut cluster, Site::B, false);
    cluster.stop(B);
    cluster.await_members(&[A]);
    let new = claim(&mut cluster, Site::A, false);
    cluster.restart(B);
    cluster.await_members(&[A, B]);
    cluster.stop(A);
    cluster.await_members(&[B]);
    assert_eq!(verdicts(&mut cluster, Site::B, old), [None, Some(Fenced::Replaced.into())]);
    assert_eq!(verdicts(&mut cluster, Site::A, new), [None; 2]);
}

#[test]
fn a_detached_host_cannot_read_although_its_gateway_knows_nothing() {
    let mut cluster = with_auto_volume();
    let (token, mut policy) = (claim(&mut cluster, Site::B, false), auto());
    policy.revoked.add_detachment(NameHash::of("b"));
    cluster.change_layout(|layout| layout.fences = vec![(VolumeId(1), policy)]);
    cluster.run_for(100);
    assert_eq!(verdicts(&mut cluster, Site::B, token), [Some(Fenced::Detached.into()); 2]);
    let map = Command::Map(Extent::of_blocks(0..1), token);
    assert_eq!(ask(&mut cluster, Site::B, map).err(), Some(Fenced::Detached.into()));
}

#[test]
fn a_promotion_that_loses_writes_ends_a_grant_even_before_anything_is_logged() {
    let mut cluster = with_auto_volume();
    let token = claim(&mut cluster, Site::B, false);
    cluster.stop(B);
    cluster.await_members(&[A]);
    assert_eq!(verdicts(&mut cluster, Site::B, token), [None; 2]);
    cluster.stop(A);
    cluster.restart(B);
    cluster.run_for(3000);
    cluster.promote(Site::B);
    cluster.await_members(&[B]);
    cluster.run_for(1000);
    assert_eq!(verdicts(&mut cluster, Site::B, token), [Some(Fenced::Promoted.into()); 2]);
    let restarted = claim(&mut cluster, Site::B, false);
    assert_eq!(verdicts(&mut cluster, Site::B, restarted), [None; 2]);
}

#[test]
fn the_promotion_of_a_member_that_has_every_write_ends_no_grant() {
    let mut cluster = with_auto_volume();
    let token = claim(&mut cluster, Site::B, false);
    cluster.stop(A);
    cluster.restart(B);
    cluster.run_for(3000);
    cluster.promote(Site::B);
    cluster.await_members(&[B]);
    cluster.run_for(1000);
    assert_eq!(cluster.newest_config().id.timeline.promotions, 1);
    assert_eq!(verdicts(&mut cluster, Site::B, token), [None; 2]);
}

/// No site is held, although the group resumes only by hand.
#[test]
fn a_guest_that_was_replaced_during_a_cut_that_nobody_saw_stays_fenced() {
    let mut cluster = crate::maintenance::under_maintenance(&[A]);
    cluster.change_layout(|layout| layout.fences = vec![(VolumeId(1), auto())]);
    let old = claim(&mut cluster, Site::B, false);
    cluster.reset_link();
    cluster.run_for(2000);
    claim(&mut cluster, Site::A, false);
    cluster.gateway_disks[Site::B.index()].clear();
    cluster.restart_gateway(Site::B);
    cluster.heal_link();
    assert_eq!(verdicts(&mut cluster, Site::B, old), [None, Some(Fenced::Replaced.into())]);
}
