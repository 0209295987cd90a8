//! Brings a shard's log up to the version that is in force.

use super::OpenView;
use crate::log::Entry;
use crate::mutants::{self, Mutant};
use crate::node::shared::Cx;
use crate::types::version::Version;
use crate::wire::message::ViewMessage;

impl OpenView {
    /// Has `version` logged, unless it has been. It must be in force.
    pub(super) fn log_version(&mut self, cx: &mut Cx, version: Version) {
        let version =
            if mutants::active(Mutant::SwitchUnasked) { Version::NEWEST } else { version };
        let log = &cx.durable.log;
        let reaches =
            |(_, entry): (_, &Entry)| matches!(entry, Entry::Version(it) if *it >= version);
        if log.version() >= version || log.unapplied().any(reaches) {
            return;
        }
        match self.sequencer == cx.shared.id {
            true => _ = self.append(cx, Entry::Version(version)),
            false => self.send(cx, self.sequencer, ViewMessage::Version(version)),
        }
    }
}
