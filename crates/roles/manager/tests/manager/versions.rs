//! Which version is in force, and when an upgrade can be finalised.

use twinsite_api::admin::{Error, Finalize};
use twinsite_formats::InForce;
use twinsite_manager::COMMAND_TIMEOUT;
use twinsite_protocol::types::ids::{GatewayId, Peer, Site, WitnessId};
use twinsite_protocol::types::version::Version;

use crate::deployment::*;

const OLD: Version = Version::OLDEST;
const NEW: Version = Version::NEWEST;
const WITNESS: Peer = Peer::Witness(WitnessId(0));

impl Deployment {
    /// Only `b-node-0` has yet to be upgraded.
    fn in_mid_upgrade() -> Deployment {
        let builds = [(Peer::Node(A0), NEW), (Peer::Node(B0), OLD), (WITNESS, NEW)];
        let builds = builds.map(|(peer, newest)| (peer, InForce::without_folder(newest)));
        let lab = Deployment::with_builds(1, builds.into());
        eventually(true, || lab.builds.values().all(|it| it.marked() == Some(OLD)));
        lab
    }

    fn upgrade_the_last(&mut self) {
        let build = InForce::default();
        build.learn(OLD);
        self.builds.insert(Peer::Node(B0), build);
        self.start_node(B0);
        eventually(None, || self.client.upgrade().unwrap().obstacle);
    }

    fn finalize(&self, without: &[&str]) -> Result<Version, Error> {
        let without = without.iter().map(|it| it.to_string()).collect();
        Ok(self.client.finalize(&Finalize { without })?.in_force)
    }

    fn in_force(&self) -> Version {
        self.client.status().unwrap().versions.unwrap().in_force
    }
}

#[test]
fn a_new_deployment_starts_at_the_newest_version() {
    let lab = Deployment::new(1);
    eventually(NEW, || lab.in_force());
    assert_eq!(lab.finalize(&[]).unwrap(), NEW);
}

#[test]
fn finalising_waits_for_every_process_that_any_manager_has_heard() {
    let mut lab = Deployment::in_mid_upgrade();
    assert_refused(lab.finalize(&[]), "an older build still runs on b-node-0");
    assert_refused(lab.finalize(&["b-node-0"]), "no process called \"b-node-0\" is unheard");
    lab.upgrade_the_last();
    lab.witness = None;
    lab.restart_manager(COMMAND_TIMEOUT);
    assert_refused(lab.finalize(&[]), "nothing is heard from caller");
    assert_eq!(lab.in_force(), OLD);
    assert_eq!(lab.finalize(&["caller"]).unwrap(), NEW);
    assert_eq!(lab.builds[&Peer::Node(B0)].marked(), Some(NEW));
}

#[test]
fn one_site_is_enough_to_learn_the_version_with_marks_or_without() {
    let mut lab = Deployment::in_mid_upgrade();
    lab.upgrade_the_last();
    lab.finalize(&[]).unwrap();
    lab.nodes.remove(&B0);
    lab.lose_catalog(COMMAND_TIMEOUT);
    eventually(NEW, || lab.in_force());

    // Nothing shows that these folders have a past.
    lab.manager = None;
    lab.builds.clear();
    lab.start_node(A0);
    lab.start_witness();
    lab.lose_catalog(COMMAND_TIMEOUT);
    eventually(NEW, || lab.in_force());
}

#[test]
fn an_older_build_that_turns_up_afterwards_is_told_to_stop() {
    let mut lab = Deployment::new(1);
    eventually(NEW, || lab.in_force());
    let old = InForce::without_folder(OLD);
    lab.builds.insert(Peer::Gateway(GatewayId(1)), old.clone());
    let _gateway = lab.gateway_at(Site::B);
    eventually(true, || old.check().is_err());
    assert_eq!(lab.client.roles().unwrap().gateways.len(), 1);
}

#[test]
fn a_lost_catalog_neither_finalises_an_upgrade_nor_forgets_one() {
    let mut lab = Deployment::in_mid_upgrade();
    lab.upgrade_the_last();
    lab.lose_catalog(COMMAND_TIMEOUT);
    eventually(Some(OLD), || InForce::read(&lab.settings.dir).unwrap().known());
    assert_eq!(lab.in_force(), OLD);
    lab.finalize(&[]).unwrap();
    lab.lose_catalog(COMMAND_TIMEOUT);
    eventually(NEW, || lab.in_force());
}

#[test]
fn the_one_disk_that_survives_with_no_catalog_brings_back_the_version() {
    let mut lab = Deployment::in_mid_upgrade();
    lab.upgrade_the_last();
    lab.finalize(&[]).unwrap();
    lab.witness = None;
    lab.nodes.remove(&B0);
    lab.lose_catalog(COMMAND_TIMEOUT);
    lab.builds.remove(&Peer::Node(B0));
    lab.start_node(B0);
    eventually(NEW, || lab.in_force());
}

#[test]
fn a_backup_brings_back_its_version_unless_an_older_build_runs() {
    let finalised = Deployment::new(1);
    eventually(NEW, || finalised.in_force());
    let backup = finalised.client.back_up_catalog().unwrap();
    let mut lab = Deployment::in_mid_upgrade();
    assert_refused(
        lab.client.restore_catalog(backup.clone()),
        "an older build still runs on b-node-0",
    );
    lab.upgrade_the_last();
    lab.client.restore_catalog(backup).unwrap();
    assert_eq!(lab.in_force(), NEW);
}
