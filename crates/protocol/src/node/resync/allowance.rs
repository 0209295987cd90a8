//! Slowing the writes that enter at members other than the source of a resync.
//!
//! While [auto-converge](super::auto_converge) has a ceiling, the source tells the other members after
//! each staged chunk how many bytes of writes they may admit. An allowance is never taken back, so
//! the source's own hosts, which hear first of any room, cannot starve the others.

use std::collections::BTreeMap;

use super::auto_converge::PROGRESS_TIMEOUT;
use crate::node::shared::Cx;
use crate::types::ids::NodeId;
use crate::types::time::Instant;

/// The bytes that this member may still admit, and when that limit expires, for each source.
#[derive(Default)]
pub(in crate::node) struct Allowances(BTreeMap<NodeId, (u64, Instant)>);

impl Allowances {
    pub(in crate::node) fn hear(&mut self, now: Instant, source: NodeId, bytes: Option<u64>) {
        let unspent = self.0.remove(&source).map_or(0, |(unspent, _)| unspent);
        self.0.extend(bytes.map(|bytes| (source, (bytes.max(unspent), now + PROGRESS_TIMEOUT))));
    }

    pub(in crate::node) fn block_writes(&self, cx: &mut Cx) -> bool {
        !self.0.is_empty()
            && self.0.values().any(|(bytes, until)| *bytes == 0 && !cx.has_passed(*until))
    }

    pub(in crate::node) fn spend(&mut self, admitted: u64) {
        self.0.values_mut().for_each(|(bytes, _)| *bytes = bytes.saturating_sub(admitted));
    }
}
