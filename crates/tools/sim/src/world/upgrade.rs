//! An upgrade in the middle of the storm (P12).
//!
//! Each process runs the old build or the new one, and may change either way whenever a fault restarts
//! it. The two differ only in what they can read, so every message and record is checked against
//! that. The operator finalises once all are new and awake, and each lane hears of it by itself.

use std::collections::BTreeMap;
use std::fmt::Debug;

use serde::Serialize;
use twinsite_protocol::node::{DurableState, NodeInput};
use twinsite_protocol::types::ids::{NodeId, Peer, Site};
use twinsite_protocol::types::store::Unencoded;
use twinsite_protocol::types::version::Version;
use twinsite_protocol::util::codec;

use super::{Happening, Input, Notice, World};
use crate::agenda::{Time, ms};
use crate::coverage::Mark;
use crate::topology::{Name, site_of};
use crate::trace::trace;

const NEW: Version = Version::NEWEST;

pub(super) struct Upgrade {
    in_force: Version,
    /// The newest version that each process's build knows.
    builds: BTreeMap<Peer, Version>,
    /// A site whose nodes never hear from the manager that the upgrade has been finalised.
    deaf: Option<Site>,
}

pub(super) enum UpgradeStep {
    Finalize,
    Tell(NodeId),
}

impl World {
    /// The operator tries to finalise from some time before `latest`.
    pub(crate) fn begin_upgrade(&mut self, latest: Time) {
        let deaf = self.rng.chance(0.5).then(|| self.rng.one_of(&Site::BOTH));
        self.upgrade = Some(Upgrade { in_force: Version::OLDEST, builds: BTreeMap::new(), deaf });
        let delay = self.rng.within(Time::ZERO..=latest);
        self.after(delay, Happening::Upgrade(UpgradeStep::Finalize));
    }

    /// An actor may use only what this version has. A run with no upgrade may use everything.
    pub(crate) fn in_force(&self) -> Version {
        self.upgrade.as_ref().map_or(NEW, |it| it.in_force)
    }

    /// Whether the logs have had the new version from their first entries.
    pub(crate) fn has_always_been_new(&self) -> bool {
        let mut copies = self.topology.nodes().flat_map(|node| self.copies(node));
        self.upgrade.is_none() && copies.any(|it| it.version == NEW)
    }

    /// Whether every log has switched to the new version, if there is an upgrade.
    pub(crate) fn has_upgraded(&self) -> bool {
        let mut copies = self.topology.nodes().flat_map(|node| self.copies(node));
        self.upgrade.is_none() || self.in_force() == NEW && copies.all(|it| it.version == NEW)
    }

    pub(super) fn choose_build(&mut self, peer: Peer) {
        let Some(upgrade) = &mut self.upgrade else { return };
        let build = if self.rng.chance(0.5) { NEW } else { upgrade.in_force };
        if upgrade.builds.insert(peer.process(), build) > Some(build) {
            self.coverage.count(Mark::new("upgrade", "WentBack"));
        }
        trace!(self, "process", "{} knows version {build}", Name(peer));
    }

    /// The delay stands for a manager that is out of reach, and for a mark that a disk has lost. Until a
    /// node is first told, its logs have the rules of 0.4.0, as they do after an upgrade with one stop.
    pub(super) fn tell_version_soon(&mut self, node: NodeId) {
        let Some(upgrade) = &self.upgrade else {
            return self.tell(Peer::Node(node), Input::Node(NodeInput::InForce(NEW)));
        };
        if upgrade.deaf != site_of(Peer::Node(node)) {
            let delay = self.rng.spread(ms(1)..=ms(3000));
            self.after(delay, Happening::Upgrade(UpgradeStep::Tell(node)));
        }
    }

    pub(super) fn step_upgrade(&mut self, step: UpgradeStep) {
        match step {
            UpgradeStep::Finalize => self.try_to_finalize(),
            UpgradeStep::Tell(node) => {
                self.tell(Peer::Node(node), Input::Node(NodeInput::InForce(self.in_force())));
                if self.in_force() == NEW && self.is_up(Peer::Node(node)) {
                    let mark = Mark::new("upgrade", "Heard");
                    self.notices.push_back(Notice::Did(Peer::Node(node), mark));
                }
            }
        }
    }

    /// A process that no fault has restarted on the new build gets that in place. A restart of the
    /// operator's would be a fault beyond those that the checks allow for.
    fn try_to_finalize(&mut self) {
        let all_heard = self.topology.peers().all(|peer| self.is_awake(peer));
        let upgrade = self.upgrade.as_mut().expect("an upgrade is under way");
        match upgrade.builds.values_mut().find(|it| **it < NEW) {
            Some(older) => *older = NEW,
            None if all_heard => {
                upgrade.in_force = NEW;
                trace!(self, "manager", "version {NEW} is in force");
                return self.topology.nodes().for_each(|node| self.tell_version_soon(node));
            }
            None => _ = self.coverage.count(Mark::new("upgrade", "Unheard")),
        }
        self.after(ms(50), Happening::Upgrade(UpgradeStep::Finalize));
    }

    pub(super) fn check_state(&self, node: NodeId, state: &Unencoded) {
        if self.in_force() < NEW {
            let encoded = state.encode();
            // A reader with a budget refuses names that are listed once, as one of version 20 does.
            let read = codec::take_within::<DurableState>(&encoded.rest, usize::MAX - 1);
            assert!(read.is_ok(), "P12 a checkpoint lists its names once too soon");
            let state = DurableState::decode(encoded).expect("a checkpoint can be decoded");
            self.check_readable(Peer::Node(node), &state);
        }
    }

    /// Checks a message for `peer`, or a record that it stores. Until the upgrade has been finalised,
    /// a process on the new build may go back before it reads either.
    pub(super) fn check_readable(&self, peer: Peer, value: &(impl Serialize + Debug)) {
        let Some(Upgrade { in_force, builds, .. }) = &self.upgrade else { return };
        assert!(
            Version::needed_by(value) <= *in_force,
            "P12 a version is used before it is in force: {} knows {:?}, and is given {value:?}",
            Name(peer),
            builds.get(&peer.process())
        );
    }
}
