//! Sets what a gateway may reach.

use twinsite_api::Name;
use twinsite_api::admin::{AllowGateway, GatewayScope};
use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::types::scope::{SCOPE_ITEMS_MAX, Scope};
use twinsite_protocol::types::validate::Validate;
use twinsite_protocol::types::version::Version;

use super::{inspect, record};
use crate::catalog::{Edit, Record};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::{nvme, scopes};
use crate::state::State;

fn scope_of(AllowGateway { all_volumes, hosts }: AllowGateway) -> Result<Scope, Error> {
    let is_sound =
        |it: &str| it == "*" || it.strip_suffix('*').unwrap_or(it).parse::<Name>().is_ok();
    match hosts.iter().find(|it| !is_sound(it)) {
        Some(bad) => {
            Err(format!("{bad:?} is neither a host's name, nor the start of one with a `*`"))
        }
        None if !all_volumes => Ok(Scope::Hosts(hosts)),
        None if hosts.is_empty() => Ok(Scope::Everything),
        None => Err("a gateway that reaches all volumes needs no list of hosts".to_owned()),
    }
    .map_err(Error::Malformed)
}

/// Returns once every process in reach has saved it. The others learn it from their next call.
pub(crate) async fn allow(
    manager: Manager,
    name: Name,
    request: AllowGateway,
) -> Result<GatewayScope, Error> {
    manager.state().versions.require(Version::FACTS, "limiting what a gateway reaches")?;
    let scope = scope_of(request)?;
    let (reaches, gateway) = (scope.to_string(), name.clone());
    let plan = move |state: &State| {
        let mut heard = state.reports.gateways(state.now).map(|it| it.0);
        let id = heard.find(|it| state.name_of(Peer::Gateway(*it)) == gateway.as_str());
        let id = id.ok_or_else(|| {
            Error::Joining(format!(
                "this manager has not heard a gateway called {gateway}; start it first"
            ))
        })?;
        let mut roster = state.versions.roster.clone();
        roster.scopes.merge(&state.scopes);
        let last = roster.scopes.gateways.get(&id).map_or(0, |it| it.0);
        roster.scopes.gateways.insert(id, (scopes::revision_after(last), scope));
        roster.scopes.validate().map_err(|_| {
            Error::Malformed(format!(
                "at most {SCOPE_ITEMS_MAX} gateways and hosts can be listed in all; use patterns such as 'db-*'"
            ))
        })?;
        Ok((vec![Edit::Put(Record::Roster(roster))], ()))
    };
    manager.edit(plan).await?;
    record(&manager, None, format!("gateway {name} now reaches {reaches}"));
    manager.reconcile_soon();
    let _fast_reports = manager.request_fast_reports();
    let has_spread = |state: &State| {
        let has_spread = scopes::are_settled(state)
            && nvme::portals(state).is_none()
            && state.reports.all_have_scopes(&state.scopes, state.now)
            && state.reports.gateways_have(state.orders.directory_version(), state.now);
        has_spread.then_some(())
    };
    let is_enforced = manager.wait_until(manager.command_timeout(), has_spread).await.is_some();
    let silent = inspect::roles(&manager.state()).nodes.into_iter().filter(|it| !it.reachable);
    Ok(GatewayScope { reaches, is_enforced, unheard: silent.map(|it| it.name).collect() })
}
