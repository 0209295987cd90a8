//! `twinsite group served`: whether a guest of each group belongs on this machine, or at the other site.
//!
//! Neither the manager nor the gateway can say that alone. A site without a current copy is still served while it
//! reaches the other, which only its gateway knows. And only the manager knows whether the other site is any better.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use twinsite_api::admin::{Client, GroupState, GroupView};
use twinsite_api::{KeeperCall, Name};
use twinsite_nbd_client::Gateway;
use twinsite_protocol::types::ids::Site;

use crate::output::{Format, sites, some_of, table};
use crate::selection::Selection;

/// A gateway that runs answers sooner, even for volumes that do not serve.
const GATEWAY_WAIT: Duration = Duration::from_secs(20);

#[derive(Debug, clap::Args)]
#[group(skip)]
pub(super) struct Args {
    /// Names, or patterns such as 'vm-*'.
    #[arg(value_name = "NAME", required = true)]
    groups: Vec<String>,
    /// The Unix socket of this machine's gateway.
    #[arg(long, value_name = "PATH", default_value = twinsite_settings::DEFAULT_SOCKET)]
    gateway: String,
    /// Use TLS there, with the folder that `twinsite certificates` has made for this host.
    #[arg(long, value_name = "DIR")]
    certificates: Option<PathBuf>,
    /// Fail if any of them is served only at the other site.
    #[arg(long)]
    check: bool,
}

#[derive(Serialize)]
struct Row {
    name: Name,
    serving_sites: Vec<Site>,
    /// It is false only if the other site is served. There is none if no site is known to be.
    served: Option<bool>,
}

impl Args {
    fn ask<T: DeserializeOwned>(&self, call: &KeeperCall) -> anyhow::Result<T> {
        let gateway =
            Gateway { address: &self.gateway, certificates: self.certificates.as_deref() };
        let answer = gateway.call(call, GATEWAY_WAIT)?.context("the gateway is older than 0.5")?;
        Ok(serde_json::from_slice(&answer)?)
    }

    pub(super) fn run(&self, client: &Client, format: Format) -> anyhow::Result<()> {
        let (site, mut groups): (Site, _) = (self.ask(&KeeperCall::Site)?, client.status()?.groups);
        let known = groups.iter().map(|it| it.name.clone()).collect();
        let chosen = BTreeSet::from_iter(Selection::of(&self.groups)?.among("group", known)?);
        groups.retain(|it| chosen.contains(&it.name));
        let is_known =
            |it: &GroupView| it.state != GroupState::Unavailable && !it.serving_sites.is_empty();
        let elsewhere =
            groups.iter().filter(|it| is_known(it) && !it.serving_sites.contains(&site));
        let unserved = self.unserved_among(client, &elsewhere.map(|it| &it.name).collect())?;
        let rows = Vec::from_iter(groups.iter().map(|group| Row {
            name: group.name.clone(),
            serving_sites: group.serving_sites.clone(),
            served: is_known(group).then(|| !unserved.contains(&group.name)),
        }));
        format.print(&json!({"site": site, "groups": rows}), |_| list(&rows))?;
        let names = some_of(unserved.iter().map(Name::as_str));
        ensure!(!self.check || unserved.is_empty(), "only the other site is served by {names}");
        Ok(())
    }

    /// Has the gateway try one volume of each shard.
    fn unserved_among(
        &self,
        client: &Client,
        groups: &BTreeSet<&Name>,
    ) -> anyhow::Result<BTreeSet<Name>> {
        if groups.is_empty() {
            return Ok(BTreeSet::new());
        }
        let volumes = client.volumes(None)?.into_iter().filter(|it| groups.contains(&it.group));
        let by_shard = BTreeMap::from_iter(volumes.map(|it| ((it.group, it.shard), it.name)));
        let (samples, mut unserved) = (Vec::from_iter(by_shard.values().cloned()), BTreeSet::new());
        for some in samples.chunks(KeeperCall::EXPORTS_MAX) {
            unserved.extend(self.ask::<Vec<Name>>(&KeeperCall::Unserved(some.into()))?);
        }
        let failed = by_shard.into_iter().filter(|(_, volume)| unserved.contains(volume));
        Ok(failed.map(|((group, _), _)| group).collect())
    }
}

fn list(rows: &[Row]) -> String {
    let rows = rows.iter().map(|row| {
        let served = row.served.map_or("unknown", |it| if it { "yes" } else { "no" });
        [row.name.to_string(), served.into(), sites(&row.serving_sites)]
    });
    table(["GROUP", "SERVED HERE", "CURRENT AT"], rows)
}
