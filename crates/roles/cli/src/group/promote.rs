//! `twinsite group promote`.

use anyhow::bail;
use twinsite_api::Name;
use twinsite_api::admin::{AtRisk, Client, Loss};
use twinsite_protocol::ids::Site;

use crate::output::{Format, count, sites};
use crate::size;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    name: Name,
    #[arg(long, value_name = "a|b")]
    site: Site,
    /// Give up the writes that only the survivor has. This is also your word that it is off.
    /// Without it, the command only shows what would be lost.
    #[arg(long)]
    accept_data_loss: bool,
    /// Go on even if the site's best image lacks writes from while it was in sync.
    #[arg(long, requires = "accept_data_loss")]
    accept_older_image: bool,
}

pub(super) fn run(client: &Client, args: Args, format: Format) -> anyhow::Result<()> {
    let Args { name, site, accept_data_loss, accept_older_image } = args;
    let mut loss = client.loss(&name)?;
    loss.older_images.retain(|image| image.site == site);
    if !accept_data_loss {
        format.print(&loss, |loss| stakes(&name, loss))?;
        let further = if loss.older_images.is_empty() { "" } else { " --accept-older-image" };
        bail!(
            "nothing was changed; make sure that the survivor is off, then repeat this with \
             --accept-data-loss{further}"
        );
    }
    format.remark(&stakes(&name, &loss))?;
    format.print(&client.promote(&name, site, accept_older_image)?, |group| {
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
    let images = Vec::from_iter(loss.older_images.iter().map(ToString::to_string)).join(", and ");
    if images.is_empty() {
        return exposure(name, loss);
    }
    format!(
        "{}\nIt also gives up EARLIER writes: {images}. If the group has several shards, they \
         may be from different moments.",
        exposure(name, loss)
    )
}

fn exposure(name: &Name, loss: &Loss) -> String {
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
