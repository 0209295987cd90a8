//! The fences and reservations of folder format 12, which release 0.3 wrote, and their conversion.
//!
//! A journal or a tail of that format has entries that other members may have applied under 0.3, so
//! each must get the verdict that 0.3 gave it. `fences`, `reservations`, `sessions` and `types` are 0.3's rules, and
//! must never change. They judge nothing else: a volume's first later entry drops their state.

mod fences;
mod reservations;
mod sessions;
#[cfg(test)]
mod tests;
mod types;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::fences::Fences;
pub use self::reservations::Reservation;
pub(super) use self::reservations::Reservations;
pub use self::sessions::{LostSession, SessionChange};
pub use self::types::{Connection, FencePolicy, FencingToken, SessionUpdate, Writer};
use crate::log::history::{self, Runs};
use crate::log::{self, Applied, Log, Quorum, Write};
use crate::types::fence::{self, AccessSetting, Authority, BarsVersion, Client, Era, Release};
use crate::types::ids::{Incarnation, NodeId, VolumeId};
use crate::types::position::{Fingerprint, RequestId, View};
use crate::types::scrub::ScrubState;
use crate::types::validate::{SPAN_MAX, Validate, Validity, extents};

impl From<FencingToken> for fence::FencingToken {
    fn from(FencingToken { attachment, host, connection, stamp }: FencingToken) -> Self {
        let (era, authority) = (Era::default(), Authority::Format12(connection));
        fence::FencingToken { attachment, host, era, authority, stamp }
    }
}

impl From<FencePolicy> for fence::FencePolicy {
    fn from(FencePolicy { revoked, access, unfence_requests, takeover }: FencePolicy) -> Self {
        let last = takeover.as_ref().map(|it| it.number).unwrap_or_default();
        let takeover = takeover.filter(|it| it.unfence_requests >= unfence_requests);
        let fenced = takeover.into_iter().flat_map(|it| it.fenced);
        fence::FencePolicy {
            revoked,
            access: AccessSetting { epoch: access, access: access.access() },
            has_detached_host: false,
            release: Release { serial: unfence_requests, grants: Vec::new() },
            barred: fenced.map(|(id, host)| Client { gateway: id.gateway, host }).collect(),
            barred_as_of: BarsVersion {
                takeover: (last.promotions, last.view, last.count),
                is_from_log: false,
            },
            ..Default::default()
        }
    }
}

impl From<Fences> for log::fence::Fences {
    fn from(old: Fences) -> Self {
        let mut policy =
            fence::FencePolicy { barred: old.fenced_clients(), ..old.policy.clone().into() };
        policy.barred_as_of.is_from_log = old.policy.takeover.is_some();
        log::fence::Fences::converted(policy, old.policy.writer(), old)
    }
}

#[derive(Deserialize)]
pub struct RequestHistory {
    incarnation: Incarnation,
    low_water: RequestId,
    ids: BTreeMap<RequestId, Fingerprint>,
}

impl From<RequestHistory> for Runs {
    fn from(RequestHistory { incarnation, low_water, ids }: RequestHistory) -> Runs {
        let ids = ids.into_iter().collect();
        Runs([history::RequestHistory { incarnation, low_water, ids, verdicts: Vec::new() }].into())
    }
}

#[derive(Deserialize)]
pub enum Entry {
    Write(Write),
    Resize { volume: VolumeId, size: u64 },
    Delete { volume: VolumeId },
    Compare { volume: VolumeId, from: u64 },
    Scrubbed(Box<ScrubState>),
    Fence { volume: VolumeId, policy: Box<FencePolicy> },
    Session(Box<SessionUpdate>),
    Rescrub(NodeId),
    Quorum(Quorum),
    Reserve(Reservation),
}

impl From<Entry> for log::Entry {
    fn from(old: Entry) -> log::Entry {
        match old {
            Entry::Write(write) => log::Entry::Write(write.into()),
            Entry::Resize { volume, size } => log::Entry::Resize { volume, size },
            Entry::Delete { volume } => log::Entry::Delete { volume },
            Entry::Compare { volume, from } => log::Entry::Compare { volume, from },
            Entry::Scrubbed(state) => log::Entry::Scrubbed(state),
            Entry::Fence { volume, policy } => log::Entry::Format12(volume, Update::Policy(policy)),
            Entry::Session(update) => log::Entry::Format12(update.volume, Update::Session(update)),
            Entry::Rescrub(node) => log::Entry::Rescrub(node),
            Entry::Quorum(quorum) => log::Entry::Quorum(quorum),
            Entry::Reserve(it) => log::Entry::Format12(it.volume, Update::Reserve(it.into())),
        }
    }
}

/// The entries that only 0.3 made.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename = "Update12")]
pub enum Update {
    Policy(Box<FencePolicy>),
    Session(Box<SessionUpdate>),
    Reserve(Box<Reservation>),
}

impl Validate for Update {
    fn validate(&self) -> Validity {
        match self {
            Update::Policy(policy) => policy.validate(),
            Update::Session(update) => update.change.validate(),
            Update::Reserve(reservation) => extents([reservation.extent], SPAN_MAX),
        }
    }
}

/// No gateway waits for these entries any more, so none is told of a refusal.
impl Log {
    pub(super) fn apply_update_of_format_12(
        &mut self,
        view: View,
        volume: VolumeId,
        update: Update,
    ) {
        match update {
            Update::Policy(policy) if !self.is_deleted(volume) => {
                self.with_format_12(volume, |_, old| old.get_or_insert_default().follow(&policy))
            }
            Update::Session(update) if self.volumes.contains_key(&volume) => {
                self.with_format_12(volume, |log, old| {
                    let old = old.get_or_insert_default();
                    let history = log.request_histories.of_only(update.origin);
                    if history.is_new(update.origin) == Ok(true) {
                        history.note(update.origin);
                        old.change_session(view, &update);
                    }
                })
            }
            Update::Reserve(it) => self.reservations.add(self.tail.base.index, *it),
            _ => {}
        }
    }

    pub(super) fn apply_write_of_format_12(
        &mut self,
        view: View,
        write: Arc<Write>,
    ) -> Option<Applied> {
        let Write { origin, volume, token, .. } = *write;
        self.with_format_12(volume, |log, old| {
            old.iter().try_for_each(|old| old.check(origin, token)).ok()?;
            let history = log.request_histories.of_only(origin);
            let new = history.is_new(origin).ok()?;
            if new && old.as_ref().is_some_and(|old| old.stamp != token.stamp) {
                return None;
            }
            let parts = log.reservations.take(&write);
            if new && write.place.is_some() && parts.is_none() {
                return None;
            }
            history.note(origin);
            let fits = log.holds(volume, write.piece.extent());
            if !(new && fits) {
                return fits.then_some(Applied::Repeat(view, write));
            }
            old.iter_mut().for_each(|old| old.note_write(view, origin, token));
            log.reservations.note_write(log.tail.base.index, &write);
            Some(Applied::Write(view, write, parts))
        })
    }

    /// Changes the volume's fences as 0.3 had them, if it had any, and converts them again.
    fn with_format_12<T>(
        &mut self,
        volume: VolumeId,
        change: impl FnOnce(&mut Log, &mut Option<Fences>) -> T,
    ) -> T {
        let mut old = self.fences.get_mut(&volume).and_then(|it| it.format_12.take()).map(|it| *it);
        let result = change(self, &mut old);
        self.fences.extend(old.map(|old| (volume, old.into())));
        result
    }
}
