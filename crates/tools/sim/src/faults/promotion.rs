//! The operator's order to promote, as the manager takes it round the witnesses.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use twinsite_protocol::config::Era;
use twinsite_protocol::ids::{GroupId, Peer, Site, WitnessId};
use twinsite_protocol::witness::WitnessInput;

use crate::evidence::Evidence;
use crate::trace::trace;
use crate::world::{Input, World};

/// For each group, the site last asked for, the newest era then, and the witnesses not yet tried, the best placed last.
#[derive(Default)]
pub(crate) struct Promotions(BTreeMap<GroupId, (Site, Era, Vec<WitnessId>)>);

impl Promotions {
    pub(super) fn order(
        &mut self,
        world: &mut World,
        evidence: &Evidence,
        group: GroupId,
        site: Site,
    ) {
        let standing = |id| {
            let verdict = evidence.verdict(group, id)?;
            Some((verdict.config.id, verdict.waiting_for.is_empty(), verdict.heard.len()))
        };
        let awake = world.topology.witnesses().filter(|id| world.is_awake(Peer::Witness(*id)));
        let mut witnesses: Vec<_> = awake.collect();
        witnesses.sort_by_key(|id| (standing(*id), Reverse(*id)));
        self.0.insert(group, (site, evidence.membership(group).newest().id.era, witnesses));
        self.ask_next(world, group);
    }

    /// At first, and whenever a witness has found no image.
    pub(crate) fn ask_next(&mut self, world: &mut World, group: GroupId) {
        let Some((site, known, witnesses)) = self.0.get_mut(&group) else { return };
        if let Some(witness) = witnesses.pop() {
            trace!(world, "manager", "promote {group:?} at {site} by {witness:?}");
            let order = WitnessInput::Promote { group, site: *site, known: *known };
            world.tell(Peer::Witness(witness), Input::Witness(order));
        }
    }
}
