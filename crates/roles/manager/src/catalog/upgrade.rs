//! Converts the records of 0.3, which its catalogs (format 4 in etcd) and backups (format 5) hold.

use serde::Deserialize;
use serde_json::{Value, json};
use twinsite_protocol::types::fence::{
    Access, AccessEpoch, AccessSetting, BarsVersion, Client, FencePolicy, Release, Revocations,
};
use twinsite_protocol::types::ids::GatewayId;

#[derive(Deserialize)]
struct OldPolicy {
    revoked: Revocations,
    /// The volume was shared in even epochs.
    access: AccessEpoch,
    unfence_requests: u64,
    takeover: Option<Takeover>,
}

#[derive(Deserialize)]
struct Takeover {
    number: TakeoverNumber,
    #[serde(default)]
    fenced: Vec<(Session, Option<String>)>,
    /// The policy's count at the time. A later request has let the clients of `fenced` in again.
    #[serde(default)]
    unfence_requests: u64,
}

#[derive(Clone, Copy, Default, Deserialize)]
struct TakeoverNumber {
    promotions: u32,
    view: u32,
    count: u64,
}

#[derive(Deserialize)]
struct Session {
    gateway: GatewayId,
}

/// Brings a record up to date, and returns whether it was old.
pub(crate) fn convert(record: &mut Value) -> bool {
    let volumes = record.pointer_mut("/group/volumes").and_then(Value::as_array_mut);
    let mut was_old = false;
    for fence in volumes.into_iter().flatten().filter_map(|volume| volume.get_mut("fence")) {
        if let Ok(old) = OldPolicy::deserialize(&*fence) {
            (*fence, was_old) = (json!(FencePolicy::from(old)), true);
        }
    }
    let limits = record.pointer_mut("/memory/1/tail_limits").and_then(Value::as_array_mut);
    for view in limits.into_iter().flatten().filter_map(|it| it.get_mut("view")?.as_object_mut()) {
        if let Some(promotions) = view.remove("promotions") {
            view.insert("era".into(), promotions);
            was_old = true;
        }
    }
    was_old
}

impl From<OldPolicy> for FencePolicy {
    fn from(OldPolicy { revoked, access: epoch, unfence_requests, takeover }: OldPolicy) -> Self {
        let access = if epoch.0.is_multiple_of(2) { Access::Shared } else { Access::Exclusive };
        let last = takeover.as_ref().map(|it| it.number).unwrap_or_default();
        let in_force = takeover.filter(|it| it.unfence_requests >= unfence_requests);
        let fenced = in_force.into_iter().flat_map(|it| it.fenced);
        FencePolicy {
            registrations: Default::default(),
            namespace: None,
            resumed: Default::default(),
            resumed_all: 0,
            revoked,
            access: AccessSetting { epoch, access },
            has_detached_host: false,
            release: Release { serial: unfence_requests, grants: Vec::new() },
            barred: fenced.map(|(Session { gateway }, host)| Client { gateway, host }).collect(),
            barred_as_of: BarsVersion {
                takeover: (last.promotions, last.view, last.count),
                is_from_log: false,
            },
            presence: Default::default(),
        }
    }
}
