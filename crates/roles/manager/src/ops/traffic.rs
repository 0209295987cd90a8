//! Lists the busiest volumes, and changes the settings of load balancing.

use twinsite_api::admin::{LoadBalancing, SetLoadBalancing, TopVolumes, VolumeTraffic};

use super::record;
use crate::catalog::{Edit, Record};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::guests;
use crate::state::State;

pub(crate) fn top_volumes(state: &State) -> TopVolumes {
    let to_hundredths = |rate: f64| (rate * 100.0).round() / 100.0;
    let all =
        state.wanted.groups().flat_map(|it| it.live_volumes().map(move |volume| (it, volume)));
    let mut volumes = Vec::from_iter(all.filter_map(|(group, volume)| {
        let rates = state.traffic.of(state.now, group.id, volume.spec.id)?;
        Some(VolumeTraffic {
            name: volume.name.clone(),
            group: group.name.clone(),
            writes_per_s: to_hundredths(rates.writes),
            reads_per_s: to_hundredths(rates.reads),
            written_bytes_per_s: rates.written_bytes as u64,
            read_bytes_per_s: rates.read_bytes as u64,
            used_bytes: state.used_by_volume(group, volume),
            limit: volume.limit,
            group_limit: group.limit,
            open_at: guests::open_at(state, volume),
        })
    }));
    let requests = |volume: &VolumeTraffic| volume.writes_per_s + volume.reads_per_s;
    volumes.sort_by(|one, other| requests(other).total_cmp(&requests(one)));
    TopVolumes { volumes }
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
