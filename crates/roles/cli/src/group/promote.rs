//! `twinsite group promote`.

use anyhow::bail;
use twinsite_api::Name;
use twinsite_api::admin::{AtRisk, Client, Loss};
use twinsite_protocol::ids::Site;

use crate::output::{Format, count, sites};
use crate::size;

pub(super) fn run(
    client: &Client,
    name: &Name,
    site: Site,
    accepted: bool,
    format: Format,
) -> anyhow::Result<()> {
    let loss = client.loss(name)?;
    if !accepted {
        format.print(&loss, |loss| stakes(name, loss))?;
        bail!(
            "nothing was changed; make sure that the survivor is off, then repeat this with \
             --accept-data-loss"
        );
    }
    format.remark(&stakes(name, &loss))?;
    format.print(&client.promote(name, site)?, |group| {
        if group.held_sites.contains(&site) {
            format!(
                "Group {name} is promoted at site {site}. Its hosts there stay held until \
                 `twinsite group resume {name} --site {site}`."
            )
        } else {
            format!("Group {name} is promoted, and serves at site {}.", sites(&group.serving_sites))
        }
    })
}

fn stakes(name: &Name, loss: &Loss) -> String {
    match &loss.exposure {
        Some(AtRisk { since, writes, bytes, site }) => format!(
            "Group {name} has run on site {site} alone since {since}. Promotion gives up what was \
             written since then: at least {} ({}).",
            count(*writes, "acknowledged write"),
            size::show(*bytes)
        ),
        None => format!(
            "No site is known to have run group {name} alone. If one did without the manager \
             hearing of it, promotion gives up what was written there."
        ),
    }
}
