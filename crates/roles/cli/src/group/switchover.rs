//! `twinsite group switchover`.

use std::collections::HashSet;

use twinsite_api::admin::{Bulk, Client, Switchover};
use twinsite_protocol::types::ids::Site;

use crate::output::{Format, some_of};
use crate::selection::Selection;

pub(super) fn run(
    client: &Client,
    selection: &Selection,
    site: Site,
    format: Format,
) -> anyhow::Result<()> {
    let (names, other) = (selection.groups(client)?, site.other());
    let gateways = client.roles()?.gateways.into_iter().filter(|it| it.site == Some(other));
    let gateways = HashSet::<_>::from_iter(gateways.map(|gateway| gateway.name));
    let (mut volumes, chosen) = (client.volumes(None)?, HashSet::<_>::from_iter(&names));
    volumes.retain(|it| {
        chosen.contains(&it.group) && it.open_at.iter().any(|at| gateways.contains(at))
    });
    if !volumes.is_empty() {
        format.remark(&format!(
            "Still open at site {other}, where a cut link would stop them: {}.",
            some_of(volumes.iter().map(|volume| volume.name.as_str()))
        ))?;
    }
    selection.run(names, ("group", &format!("switched over to site {site}")), format, |names| {
        client.switch_over(&Bulk { names, request: Switchover { site } })
    })
}
