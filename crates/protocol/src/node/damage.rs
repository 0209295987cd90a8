//! Whether a copy has lost durable records, so that only another member can vouch for its log.
//!
//! An admission or a promotion gives a copy a fresh start, which makes up for what it had lost by
//! the time that it accepted the proposal. It does not make up for later losses, which may include
//! the fresh start itself and writes that the copy then acknowledged.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum LogDamage {
    None,
    /// The records were lost before the copy accepted a proposal, so the next fresh start makes up
    /// for them.
    BeforeAcceptance,
    SinceAcceptance,
}

impl LogDamage {
    pub(super) fn exists(self) -> bool {
        self != LogDamage::None
    }

    pub(super) fn accept(&mut self) {
        if self.exists() {
            *self = LogDamage::BeforeAcceptance;
        }
    }

    pub(super) fn start_afresh(&mut self) {
        if *self == LogDamage::BeforeAcceptance {
            *self = LogDamage::None;
        }
    }
}
