//! Comparing the members' images online, for `group verify` and for the background scrub.
//!
//! The sequencer puts each step into the log, and every member fingerprints the same blocks as that
//! entry settles. So all look at the same moment, and live writes raise no false alarms. A member
//! that finds a bad checksum mends it.

use std::collections::BTreeMap;

use super::OpenView;
use crate::ids::{NodeId, VolumeId};
use crate::log::{Entry, Index};
use crate::node::Step;
use crate::node::host::Cx;
use crate::status::VerifyStatus;
use crate::store::{Digests, Query};
use crate::time::LEASE;

/// Short enough not to hold reads up for long.
pub(super) fn digest_query(volume: VolumeId, from: u64) -> Query {
    Query::Digest { volume, from, limit: 256 }
}

/// One walk over all of a shard's volumes.
#[derive(Clone, Copy, Default)]
struct Sweep {
    next: (VolumeId, u64),
    findings: VerifyStatus,
}

struct Comparison {
    index: Index,
    volume: VolumeId,
    digests: BTreeMap<NodeId, Digests>,
}

#[derive(Default)]
pub(in crate::node) struct Verifier {
    requested: Option<Sweep>,
    scrub: Sweep,
    scrubbed: Option<VerifyStatus>,
    comparison: Option<Comparison>,
}

impl Verifier {
    pub(in crate::node) fn status(&self) -> Option<VerifyStatus> {
        self.requested.as_ref().map(|sweep| sweep.findings)
    }

    pub(in crate::node) fn scrubbed(&self) -> Option<VerifyStatus> {
        self.scrubbed
    }

    /// The view has ended, so the step under way is taken again.
    pub(in crate::node) fn interrupt(&mut self) {
        self.comparison = None;
    }

    pub(in crate::node) fn hear(&mut self, from: NodeId, index: Index, digests: Digests) {
        if let Some(comparison) = self.comparison.as_mut().filter(|it| it.index == index) {
            comparison.digests.insert(from, digests);
        }
    }

    pub(in crate::node) fn advance(&mut self, cx: &mut Cx, view: &mut OpenView, may_serve: bool) {
        let running = self.requested.as_mut().filter(|sweep| !sweep.findings.done);
        if let Some(comparison) = self.comparison.take_if(|it| it.digests.len() > view.others.len())
        {
            running.unwrap_or(&mut self.scrub).tally(&comparison);
        }
        let request = cx.copy.layout.verify;
        if request <= cx.copy.verified || view.sequencer != cx.host.id {
            return;
        }
        if self.comparison.is_some() || !may_serve {
            return cx.wake_at(cx.now + LEASE);
        }
        self.requested.take_if(|sweep| sweep.findings.request != request);
        let sweep = self.requested.get_or_insert_default();
        sweep.findings.request = request;
        self.comparison = sweep.step(cx, view);
        if self.comparison.is_none() {
            sweep.findings.done = true;
            self.scrubbed = Some(sweep.findings);
            // A scrub that is under way holds older findings, so it ends with these instead.
            if self.scrub.next != Sweep::default().next {
                self.scrub = *sweep;
            }
            cx.record(Step::Verified(request));
        }
    }

    /// Takes one step of the scrub, and says whether there are more.
    pub(in crate::node) fn scrub(&mut self, cx: &mut Cx, view: &mut OpenView) -> bool {
        if view.sequencer != cx.host.id || cx.copy.layout.verify > cx.copy.verified {
            return false;
        }
        if self.comparison.is_none() {
            self.comparison = self.scrub.step(cx, view);
        }
        if self.comparison.is_none() {
            self.scrubbed =
                Some(VerifyStatus { done: true, ..std::mem::take(&mut self.scrub).findings });
        }
        self.comparison.is_some()
    }
}

impl Sweep {
    fn step(&mut self, cx: &mut Cx, view: &mut OpenView) -> Option<Comparison> {
        let copies = view.others.len() as u32 + 1;
        self.findings.copies =
            if self.findings.copies == 0 { copies } else { copies.min(self.findings.copies) };
        let (last, from) = self.next;
        let mut later = cx.copy.log.volumes().range(last..).map(|(volume, _)| *volume);
        let volume = later.find(|volume| *volume > last || from != Digests::END)?;
        let from = if volume == last { from } else { 0 };
        let index = view.append(cx, Entry::Compare { volume, from }, None);
        Some(Comparison { index, volume, digests: BTreeMap::new() })
    }

    fn tally(&mut self, comparison: &Comparison) {
        let copies = comparison.digests.len();
        let next = comparison.digests.values().map(|digests| digests.next).min().unwrap_or(0);
        let mut blocks = BTreeMap::<u64, Vec<_>>::new();
        for (block, fingerprint) in comparison.digests.values().flat_map(|digests| &digests.blocks)
        {
            blocks.entry(*block).or_default().push(*fingerprint);
        }
        for (_, listed) in blocks.range(..next) {
            let good: Vec<_> = listed.iter().flatten().collect();
            // A copy that does not list a block holds zeros there.
            let zeros = copies - listed.len();
            let differs = good.iter().any(|other| *other != good[0] || zeros > 0);
            let lost = good.is_empty() && zeros == 0;
            self.findings.blocks_compared += 1;
            self.findings.blocks_different += u64::from(differs);
            self.findings.blocks_lost += u64::from(lost);
            self.findings.blocks_damaged += u64::from(!lost && good.len() < listed.len());
        }
        self.next = (comparison.volume, next);
    }
}
