//! The order in which a pass of the scrub reads a shard: volume by volume, and each volume's
//! [layers](super::snapshots) from the newest down. So it reads a block once however many snapshots
//! share it, and repairs it for all of them.

use super::Log;
use super::snapshots::Link;
use crate::mutants::{self, Mutant};
use crate::types::extent::BLOCK;
use crate::types::ids::VolumeId;
use crate::types::scrub::ScrubState;
use crate::types::store::Digests;

/// Where a step of the scrub starts.
#[derive(Clone, Copy)]
pub(crate) struct ScrubStep {
    pub(crate) volume: VolumeId,
    pub(crate) link: Link,
    pub(crate) from: u64,
}

impl Log {
    /// It is `None` if every layer has been compared.
    pub(crate) fn next_scrub_step(&self, state: &ScrubState) -> Option<ScrubStep> {
        let (current, block) = state.cursor;
        let start = |volume, link: Link| match state.level {
            _ if link.image != volume && mutants::active(Mutant::ScrubOnlyVolumes) => Digests::END,
            _ if volume != current => 0,
            level if level.unwrap_or_default() == link.level => block,
            Some(level) if level < link.level => Digests::END,
            _ => 0,
        };
        let mut steps = self.volumes.range(current..).flat_map(|(&volume, _)| {
            let links = Vec::from_iter(self.snapshots.chain(volume)).into_iter().rev();
            links.map(move |link| ScrubStep { volume, link, from: start(volume, link) })
        });
        steps.find(|step| step.from != Digests::END)
    }

    /// How many bytes of the volumes lie before the cursor, holes included. Each of a volume's layers
    /// counts for an equal share of it.
    pub(crate) fn scrubbed_bytes(&self, state: &ScrubState) -> u64 {
        let (current, block) = state.cursor;
        let within = self.volumes.get(&current).map_or(0, |&size| {
            let chain = self.snapshots.chain(current);
            let done = chain.clone().filter(|it| state.level.is_some_and(|level| level < it.level));
            (done.count() as u64 * size + block.saturating_mul(BLOCK).min(size))
                / chain.count() as u64
        });
        self.volumes.range(..current).fold(within, |sum, (_, size)| sum.saturating_add(*size))
    }
}
