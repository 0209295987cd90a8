//! How far the scrub of a shard has got, and what it has found.
//!
//! A **pass** compares the members' copies of every volume in the shard. A background pass is spread
//! over the group's scrub period, and one that `group verify` requests runs at full speed. So does
//! one that a member asks for because its recovery or a checkpoint found damage. The state
//! is replicated in the shard's log, so it outlives restarts, resyncs and changes of sequencer. The
//! steps themselves are taken in `node/view/verify.rs`.

use std::cmp::Reverse;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::types::extent::Extent;
use crate::types::extent_set::ExtentSet;
use crate::types::ids::VolumeId;
use crate::types::position::Index;
use crate::types::status::VerifyStatus;
use crate::types::validate::{Validate, Validity, block_or_end, counters};

/// How long a background pass takes, unless the operator has set another period for the group.
pub const DEFAULT_PERIOD: Duration = Duration::from_secs(14 * 24 * 3600);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ScrubState {
    /// The first block that the current pass has not compared.
    pub(crate) cursor: (VolumeId, u64),
    /// What the current pass has found. Its `request` is zero in a background pass.
    pub(crate) findings: VerifyStatus,
    pub(crate) passes: u64,
    /// What the last complete pass found, whether or not it was requested.
    pub(crate) last_pass: Option<VerifyStatus>,
    last_requested: Option<VerifyStatus>,
    /// Whether the current pass was started for a damaged member.
    pub(crate) after_damage: bool,
    /// The level of the layer that the cursor is in, once the pass has taken a step.
    pub(crate) level: Option<Index>,
}

pub(crate) type ScrubPoint = (VolumeId, Option<Reverse<Index>>, u64);

/// Whether a copy is owed a pass. A copy whose recovery reported damage is trusted again once its
/// log is complete, but that says nothing about the blocks in its store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Rescrub {
    #[default]
    NotNeeded,
    Wanted,
    /// The pass has begun, and the copy has been a member ever since.
    Running,
}

/// What a copy knows about blocks that it lacks and that another member may have, from the worst
/// to the best.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Completeness {
    /// The copy is owed a pass, and may lack any number of blocks until that has ended.
    Unscrubbed,
    /// The copy lacks some sectors for which it has yet to ask the other members, or would lack some
    /// after a restart.
    Repairing,
    /// The copy knows of no sector that it lacks and that another member has.
    #[default]
    Whole,
}

/// Sectors that cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LostSectors {
    /// These runs of sectors, in ascending order.
    Listed(Vec<(VolumeId, Extent)>),
    /// There are more than [`LostSectors::RUNS_MAX`] runs of them.
    Unlisted,
}

impl Default for LostSectors {
    fn default() -> LostSectors {
        LostSectors::Listed(Vec::new())
    }
}

impl LostSectors {
    pub const RUNS_MAX: usize = 4096;

    pub(crate) fn union<'a>(all: impl IntoIterator<Item = &'a LostSectors>) -> LostSectors {
        let mut union = ExtentSet::default();
        for lost in all {
            let LostSectors::Listed(runs) = lost else { return LostSectors::Unlisted };
            runs.iter().for_each(|(volume, run)| union.insert(*volume, *run));
        }
        match union.run_count() <= Self::RUNS_MAX {
            true => LostSectors::Listed(union.iter().collect()),
            false => LostSectors::Unlisted,
        }
    }

    /// The number of blocks that they touch. It is a lower bound if they are not listed.
    pub(crate) fn blocks(&self) -> u64 {
        let LostSectors::Listed(runs) = self else { return Self::RUNS_MAX as u64 };
        let mut counted = (VolumeId::default(), 0);
        let new_blocks = runs.iter().map(|(volume, run)| {
            let blocks = run.blocks();
            let first = counted.max((*volume, blocks.start)).1;
            counted = (*volume, blocks.end);
            blocks.end - first
        });
        new_blocks.sum()
    }
}

impl ScrubState {
    /// The findings of the latest requested pass, which may still be running.
    pub(crate) fn requested(&self) -> Option<VerifyStatus> {
        self.is_requested().then_some(self.findings).or(self.last_requested)
    }

    pub(crate) fn is_requested(&self) -> bool {
        self.findings.request != 0
    }

    /// Whether the current pass runs at full speed.
    pub(crate) fn is_urgent(&self) -> bool {
        self.is_requested() || self.after_damage
    }

    /// Takes the current pass back to its start, for a damaged member. The blocks that it has
    /// repaired still count, since it will not find them again.
    pub(crate) fn restart_after_damage(&mut self) {
        (self.cursor, self.level) = Default::default();
        let VerifyStatus { request, blocks_repaired, .. } = self.findings;
        self.findings = VerifyStatus { request, blocks_repaired, ..VerifyStatus::default() };
        self.after_damage = true;
    }

    /// Starts a requested pass in place of the current one, unless `request` has been seen before.
    /// Returns whether it did.
    pub(crate) fn accept_request(&mut self, request: u64) -> bool {
        let is_new = request > self.requested().map_or(0, |latest| latest.request);
        if is_new {
            (self.cursor, self.level) = Default::default();
            self.findings = VerifyStatus { request, ..VerifyStatus::default() };
        }
        is_new
    }

    /// How far the pass has got, in the order in which it goes.
    pub(crate) fn point(&self) -> ScrubPoint {
        (self.cursor.0, self.level.map(Reverse), self.cursor.1)
    }

    pub(crate) fn finish_pass(&mut self) {
        let findings = VerifyStatus { done: true, ..std::mem::take(&mut self.findings) };
        (self.cursor, self.level) = Default::default();
        self.after_damage = false;
        self.passes += 1;
        self.last_pass = Some(findings);
        if findings.request != 0 {
            self.last_requested = Some(findings);
        }
    }
}

impl Validate for ScrubState {
    fn validate(&self) -> Validity {
        let ScrubState {
            cursor: (_, block),
            findings,
            passes,
            last_pass,
            last_requested,
            after_damage: _,
            level: _,
        } = self;
        block_or_end(*block).and(counters([*passes]))?;
        findings.validate().and(last_pass.validate()).and(last_requested.validate())
    }
}
