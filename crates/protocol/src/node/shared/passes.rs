//! Holds each gateway to the volumes that it has shown passes for (`types/scope.rs`).
//!
//! A pass is checked when it is shown, and judged again only after a fence has changed. So a request costs one lookup.
//! A gateway whose attachment has ended may still say that its clients have left, and nothing else.

use std::collections::{BTreeMap, BTreeSet};

use crate::log::Log;
use crate::node::durable_state::DurableReplica;
use crate::types::fence::{FenceChange, Fenced};
use crate::types::ids::{GatewayId, GroupId, VolumeId};
use crate::types::outcome::Failure;
use crate::types::position::Index;
use crate::types::scope::{Pass, Scope, Scopes};
use crate::util::tables::Map;
use crate::wire::message::{Reply, Request};

/// The most groups without a copy here that one gateway is asked again about.
const UNCHECKED_MAX: usize = 1 << 18;

struct Shown {
    /// The last verdict, and how far the fences had got.
    judged: Option<(Index, Result<(), Failure>)>,
    pass: Box<Pass>,
}

/// Only genuine passes are kept, so the attachments bound their number.
#[derive(Default)]
pub(in crate::node) struct Passes {
    scopes: Scopes,
    shown: Map<(GatewayId, GroupId, VolumeId), Shown>,
    /// The same, for the few questions about a whole copy.
    volumes: BTreeSet<(GatewayId, GroupId, VolumeId)>,
    /// The groups for which each gateway has shown a pass while there was no key to check it with.
    unchecked: BTreeMap<GatewayId, BTreeSet<GroupId>>,
}

fn judge(pass: &Pass, scope: &Scope, log: &Log) -> Result<(), Failure> {
    let policy = log.fences().get(&pass.volume).map(|it| it.policy());
    let mut warrants =
        pass.warrants.iter().filter(|it| it.is_own || scope.serves(&it.name)).peekable();
    if log.is_deleted(pass.volume) || policy.is_some_and(|it| it.presence.is_deleted()) {
        Err(Failure::OutOfRange)
    } else if warrants.peek().is_none() {
        Err(Failure::OutOfScope)
    } else if warrants.all(|it| policy.is_some_and(|policy| it.has_ended(&policy.revoked))) {
        Err(Fenced::Detached.into())
    } else {
        Ok(())
    }
}

/// Whether a request only serves to end what a client of `gateway` has begun.
fn is_departure(gateway: GatewayId, request: &Request, log: &Log) -> bool {
    let Request::Change { update, .. } = request else {
        return matches!(request, Request::Describe(_));
    };
    match update.change {
        FenceChange::Leave { token, .. }
        | FenceChange::EndHandovers { token, .. }
        | FenceChange::Present { token, .. } => log
            .fences()
            .get(&update.volume)
            .is_some_and(|it| it.has_client(gateway.process(), token)),
        _ => false,
    }
}

impl Passes {
    pub(in crate::node) fn set_scopes(&mut self, scopes: Scopes) {
        self.scopes = scopes;
        self.shown.values_mut().for_each(|it| it.judged = None);
    }

    pub(in crate::node) fn limits(&self, gateway: GatewayId) -> bool {
        *self.scopes.enforced(gateway) != Scope::Everything
    }

    /// Passes are kept for every gateway, since its scope may be narrowed at any time.
    pub(in crate::node) fn take(
        &mut self,
        gateway: GatewayId,
        group: GroupId,
        pass: Box<Pass>,
        copy: Option<&DurableReplica>,
    ) {
        match copy {
            Some(copy) if pass.is_genuine(copy.layout.key, gateway) => {
                let key = (gateway, group, pass.volume);
                self.volumes.insert(key);
                self.shown.insert(key, Shown { judged: None, pass });
            }
            Some(_) => {}
            None => {
                let groups = self.unchecked.entry(gateway).or_default();
                groups.extend((groups.len() < UNCHECKED_MAX).then_some(group));
            }
        }
    }

    /// The gateways that must show their passes again, now that the group has a copy here.
    pub(super) fn take_unchecked(&mut self, group: GroupId) -> impl Iterator<Item = GatewayId> {
        self.unchecked.retain(|_, groups| !groups.is_empty());
        self.unchecked
            .iter_mut()
            .filter_map(move |(id, groups)| groups.remove(&group).then_some(*id))
    }

    pub(in crate::node) fn forget(&mut self, gateway: GatewayId) {
        self.unchecked.remove(&gateway);
        let own =
            (gateway, GroupId(0), VolumeId(0))..=(gateway, GroupId(u128::MAX), VolumeId(u64::MAX));
        self.volumes.extract_if(own, |_| true).for_each(|it| _ = self.shown.swap_remove(&it));
    }

    /// Whether the gateway is believed about the copy as a whole: about its cuts, and the writes that it has had acknowledged.
    ///
    /// A log that knows of a detachment has all the writes from before it, so the gateway can add nothing then.
    pub(in crate::node) fn concern(&self, gateway: GatewayId, copy: &DurableReplica) -> bool {
        let (scope, group) = (self.scopes.enforced(gateway), copy.layout.group);
        let own = self
            .volumes
            .range((gateway, group, VolumeId(0))..=(gateway, group, VolumeId(u64::MAX)));
        let holds = |pass: &Pass| {
            pass.shard == copy.placement.shard && judge(pass, scope, &copy.log).is_ok()
        };
        *scope == Scope::Everything || own.into_iter().any(|it| holds(&self.shown[it].pass))
    }

    /// The reply to a request that a [limited](Passes::limits) gateway may not make.
    pub(in crate::node) fn refusal(
        &mut self,
        gateway: GatewayId,
        copy: &DurableReplica,
        request: &Request,
    ) -> Option<Reply> {
        let (group, image, log) = (copy.layout.group, request.volume(), &copy.log);
        let place = self.shown.get_index_of(&(gateway, group, image));
        let place = place.or_else(|| {
            self.shown.get_index_of(&(gateway, group, log.snapshots().volume_of(image)))
        });
        let Some(place) = place else {
            return Some(match log.has_image(image) {
                true => Reply::Failed(Failure::OutOfScope),
                // Its snapshot may have been committed, and not yet applied here.
                false if log.barrier_of_description(image, false) > log.committed().index => {
                    Reply::Retry
                }
                false => Reply::Failed(Failure::OutOfRange),
            });
        };
        let (Shown { judged, pass }, now) = (&mut self.shown[place], log.fences_changed_by());
        judged.take_if(|it| it.0 != now);
        let verdict =
            judged.get_or_insert_with(|| (now, judge(pass, self.scopes.enforced(gateway), log))).1;
        verdict.err().filter(|_| !is_departure(gateway, request, log)).map(Reply::Failed)
    }
}
