//! Lists the busiest volumes, and changes the settings of load balancing.

use twinsite_api::Name;
use twinsite_api::admin::{Latency, LoadBalancing, SetLoadBalancing, VolumeTraffic};
use twinsite_api::sync::wire::{Quantiles, VolumeLatency};

use super::record;
use crate::catalog::{Edit, Record, Volume};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::guests;
use crate::state::State;

/// The figures that `kind` selects, from the gateway at which their p99 is highest.
pub(crate) fn latency(
    state: &State,
    volume: &Volume,
    kind: fn(&VolumeLatency) -> Option<Quantiles>,
) -> Option<Latency> {
    let statuses = state.reports.gateway_statuses(state.now);
    let all =
        statuses.filter_map(|(_, it)| kind(it.status.latencies.as_ref()?.get(&volume.spec.id)?));
    let Quantiles { p50_micros, p99_micros } = all.max_by_key(|it| it.p99_micros)?;
    Some(Latency {
        p50_seconds: f64::from(p50_micros) / 1e6,
        p99_seconds: f64::from(p99_micros) / 1e6,
    })
}

pub(crate) fn top_volumes(
    state: &State,
    group: Option<&Name>,
) -> Result<Vec<VolumeTraffic>, Error> {
    let groups = state.wanted.one_or_all(group)?;
    let to_hundredths = |rate: f64| (rate * 100.0).round() / 100.0;
    let all = groups.into_iter().flat_map(|it| it.live_volumes().map(move |volume| (it, volume)));
    let mut volumes = Vec::from_iter(all.filter_map(|(group, volume)| {
        let rates = state.traffic.of(state.now, group.id, volume.spec.id)?;
        Some(VolumeTraffic {
            name: volume.name.clone(),
            group: group.name.clone(),
            writes_per_s: to_hundredths(rates.writes),
            reads_per_s: to_hundredths(rates.reads),
            written_bytes_per_s: rates.written_bytes as u64,
            read_bytes_per_s: rates.read_bytes as u64,
            write_latency: latency(state, volume, |it| it.writes),
            read_latency: latency(state, volume, |it| it.reads),
            used_bytes: state.used_by_volume(group, volume),
            limit: volume.limit,
            group_limit: group.limit,
            open_at: guests::open_at(state, volume),
        })
    }));
    let requests = |volume: &VolumeTraffic| volume.writes_per_s + volume.reads_per_s;
    volumes.sort_by(|one, other| requests(other).total_cmp(&requests(one)));
    Ok(volumes)
}

pub(crate) async fn set_load_balancing(
    manager: Manager,
    request: SetLoadBalancing,
) -> Result<LoadBalancing, Error> {
    let plan = move |state: &State| {
        let settings = LoadBalancing {
            enabled: request.enabled.unwrap_or(state.load_balancing.enabled),
            threshold: request.threshold.unwrap_or(state.load_balancing.threshold),
        };
        Ok((vec![Edit::Put(Record::LoadBalancing(settings))], settings))
    };
    let settings = manager.edit(plan).await?;
    let message = match settings {
        LoadBalancing { enabled: true, threshold } => {
            format!("load balancing is on, for nodes with a load above {threshold}")
        }
        LoadBalancing { enabled: false, .. } => "load balancing is off".to_owned(),
    };
    record(&manager, None, message);
    Ok(settings)
}
