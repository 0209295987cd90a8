//! The witness, which decides each group's membership.

use serde::{Deserialize, Serialize};

use crate::ids::{GroupId, NodeId, Site, WitnessId, newtype};
use crate::status::{Arbitration, GroupStatus};
use crate::time::{Instant, WallTime};
use crate::{Effect, Event, Machine};

newtype! {
    /// Counts the [`WitnessOutput::Save`]s of one run, from 1.
    SaveId(u64)
}

/// What a witness keeps on disk about one group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Docket {}

#[derive(Debug)]
pub enum WitnessInput {
    /// The saves up to this one are durable.
    Saved(SaveId),
    /// The time of day, for reports. A driver sends it with every tick.
    WallTime(WallTime),
    /// The operator's word that a group is to go on at `site`, and that the survivor is off.
    /// Answered by one [`WitnessOutput::Promotion`].
    Promote {
        group: GroupId,
        site: Site,
    },
    DeleteGroup(GroupId),
}

#[derive(Debug)]
pub enum WitnessOutput {
    /// Store or remove a docket. Saves become durable in order, in batches of any size.
    Save(SaveId, GroupId, Option<Docket>),
    Arbitration(Arbitration),
    /// `Ok` means that it has been granted; the group's status shows when it is in force.
    Promotion(GroupId, Result<(), PromotionRefused>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum PromotionRefused {
    #[error("the witness has not heard of this group")]
    UnknownGroup,
    #[error("a current copy is reachable, so there is no need to lose anything")]
    CurrentCopyReachable(NodeId),
    #[error("that site has no complete image of the group within the witness's reach")]
    NoImage,
}

pub struct Witness {}

impl Witness {
    /// `seed` is fresh at every start. The dockets may be old or missing.
    pub fn new(
        _id: WitnessId,
        _seed: u64,
        _dockets: Vec<(GroupId, Docket)>,
        _now: Instant,
    ) -> Witness {
        Witness {}
    }

    pub fn status(&self, _now: Instant) -> Vec<GroupStatus> {
        Vec::new()
    }
}

impl Machine for Witness {
    type Input = WitnessInput;
    type Output = WitnessOutput;

    fn handle(&mut self, _now: Instant, _event: Event<WitnessInput>) {}

    fn poll(&mut self, _now: Instant, _effects: &mut Vec<Effect<WitnessOutput>>) {}
}
