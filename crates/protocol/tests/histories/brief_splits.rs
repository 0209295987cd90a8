//! A member of a shared volume sits idle at site b while that site drops out, under the rules of version 20.

use twinsite_protocol::gateway::Command;
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::extent::{Content, Piece};
use twinsite_protocol::types::fence::{
    Access, Applicant, FenceChange, FencePolicy, Fenced, FencingToken, GrantId, Reach, SeatRequest,
};
use twinsite_protocol::types::ids::{Site, VolumeId};
use twinsite_protocol::types::outcome::{Description, Failure, Outcome};
use twinsite_protocol::types::position::Index;
use twinsite_protocol::types::version::Version;

use crate::cluster::{A, B, Cluster};

/// It has connected, and has not written.
struct Member {
    site: Site,
    token: FencingToken,
    path: Index,
    lapses: usize,
}

fn ask(cluster: &mut Cluster, site: Site, command: Command) -> Result<Outcome, Failure> {
    let tag = cluster.request(site, command);
    cluster.await_answer(tag)
}

impl Member {
    fn connect(cluster: &mut Cluster, site: Site) -> Member {
        let who = Applicant { seat: Some(site.to_string()), ..Applicant::default() };
        let mut open = |change: FenceChange| match ask(cluster, site, change.into()) {
            Ok(Outcome::Described(Description { era, now, .. })) => GrantId { era, number: now },
            other => panic!("{other:?}"),
        };
        let claim = FenceChange::Claim { applicant: who.clone(), is_handover: false, locks: false };
        let grant = open(claim);
        let path = open(FenceChange::Show { applicant: who.clone(), grant }).number;
        let token = who.token(grant, path, <_>::default());
        Member { site, token, path, lapses: cluster.lapses[site.index()] }
    }

    /// It reads first, so it asks for its seat as soon as it is served.
    fn write(&self, cluster: &mut Cluster) -> Result<(), Failure> {
        let Member { site, token, path, lapses } = *self;
        while ask(cluster, site, Command::Describe).is_err() {}
        let served_since = (cluster.lapses[site.index()] == lapses).then_some(path);
        let reach = Some(Reach { site, served_since });
        let request = SeatRequest { newcomer: None, was_quiet: true, waited_since: None, reach };
        match ask(cluster, site, FenceChange::Occupy { token, request }.into()) {
            Ok(_) | Err(Failure::Shared) => {}
            Err(failure) => return Err(failure),
        }
        let piece = Piece { offset: 0, content: Content::Data(vec![1; 4096].into()) };
        ask(cluster, site, Command::Write(piece, token)).map(drop)
    }
}

/// The gateways have used the shard, and gone quiet, before the volume becomes shared.
fn with_idle_members() -> (Cluster, [Member; 2]) {
    let mut cluster = Cluster::in_sync();
    [A, B].into_iter().for_each(|node| cluster.tell(node, NodeInput::InForce(Version::TAGGED)));
    Site::BOTH.into_iter().for_each(|site| _ = ask(&mut cluster, site, Command::Describe));
    cluster.run_for(2000);
    let access = FencePolicy::default().access.changed_to(Access::Shared);
    let policy = FencePolicy { access, ..<_>::default() };
    cluster.change_layout(|layout| layout.fences = vec![(VolumeId(1), policy)]);
    cluster.run_for(500);
    let members = Site::BOTH.map(|site| Member::connect(&mut cluster, site));
    cluster.run_for(2000);
    (cluster, members)
}

#[test]
fn an_idle_member_stays_out_however_brief_the_cut_that_has_removed_its_site() {
    let mut went_on = Vec::new();
    for millis in (1100..2600).step_by(100) {
        for phase in [0, 330, 670] {
            let (mut cluster, [winner, loser]) = with_idle_members();
            cluster.run_for(phase);
            cluster.is_site_b_cut_off = true;
            cluster.run_for(millis);
            cluster.is_site_b_cut_off = false;
            assert!(!cluster.newest_config().has_site(Site::B), "after {millis} ms");
            assert_eq!(winner.write(&mut cluster), Ok(()));
            if loser.write(&mut cluster) != Err(Fenced::CutOff.into()) {
                went_on.push((millis, phase));
            }
        }
    }
    assert_eq!(went_on, []);
}

#[test]
fn an_idle_member_goes_on_while_the_nodes_fail_in_turn() {
    let (mut cluster, [one, other]) = with_idle_members();
    for (node, rest) in [(A, B), (B, A), (A, B)] {
        cluster.stop(node);
        cluster.await_members(&[rest]);
        cluster.run_for(2000);
        cluster.restart(node);
        cluster.tell(node, NodeInput::InForce(Version::TAGGED));
        cluster.await_members(&[A, B]);
        cluster.run_for(500);
    }
    assert_eq!([one.write(&mut cluster), other.write(&mut cluster)], [Ok(()); 2]);
}
