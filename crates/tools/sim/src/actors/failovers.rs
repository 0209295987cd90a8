//! Hosts that leave a write unanswered, and go on by a new connection, as described in
//! `protocol/src/types/fence/stamp.rs`. The old gateway finds out only when it checks the host.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinsite_protocol::gateway::{Command, GatewayInput, Tag};
use twinsite_protocol::log::fence::SessionChange;
use twinsite_protocol::types::fence::{SessionNumber, WriterStamp};
use twinsite_protocol::types::ids::{GatewayId, Peer};
use twinsite_protocol::types::outcome::{Failure, Outcome};

use crate::coverage::Mark;
use crate::evidence::Evidence;
use crate::trace::trace;
use crate::world::{Input, World};

/// A change of the stamp has the tag of the write that was left, plus this.
const FIRST_TAG: u64 = 1 << 63;

#[derive(Default)]
pub(crate) struct Failovers {
    left: BTreeSet<Tag>,
    /// The writes that were left, by the tag of their host's unanswered change of the stamp.
    starting: BTreeMap<Tag, Tag>,
}

impl Failovers {
    pub(crate) fn owns(tag: Tag) -> bool {
        tag.0 >= FIRST_TAG
    }

    pub(super) fn begin(&mut self, world: &mut World, evidence: &Evidence, write: Tag) {
        let gateway = GatewayId(world.rng.within(0..=world.topology.gateways - 1));
        trace!(world, "request", "the host of {write:?} moves to {gateway:?}");
        let (tag, stamp) = (Tag(FIRST_TAG + write.0), WriterStamp(write.0 as u32 + 1));
        self.left.insert(write);
        self.starting.insert(tag, write);
        let (token, known, waited) = Default::default();
        let change = SessionChange::StartWriting { token, known, stamp, waited };
        let command = Command::Session(SessionNumber(0), change);
        let address = evidence.history.request(write).address;
        let input = GatewayInput::Request(tag, address, command, Duration::ZERO);
        world.tell(Peer::Gateway(gateway), Input::Gateway(input));
    }

    /// Returns the write that was left, if it may now land on no later one.
    pub(crate) fn on_answer(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        tag: Tag,
        result: &Result<Outcome, Failure>,
    ) -> Option<Tag> {
        let has_begun = matches!(result, Ok(_) | Err(Failure::OldStamp(_)));
        let write = self.starting.remove(&tag).filter(|_| has_begun)?;
        evidence.history.revoke(write, world.now);
        Some(write)
    }

    pub(crate) fn check_host(
        &self,
        world: &mut World,
        evidence: &Evidence,
        write: Tag,
        stamp: WriterStamp,
    ) {
        let (input, mark) = match self.left.contains(&write) {
            true => (GatewayInput::Abandon(write), "Gone"),
            false => (GatewayInput::Confirmed(write, stamp), "Confirmed"),
        };
        world.coverage.count(Mark::new("host", mark));
        world.tell(Peer::Gateway(evidence.history.request(write).gateway), Input::Gateway(input));
    }
}
