//! `twinsite group promote`.

use anyhow::anyhow;
use twinsite_api::Name;
use twinsite_api::admin::{AtRisk, Client, Loss, Promote, PromotionPlan};
use twinsite_protocol::types::ids::Site;

use super::promote_many;
use crate::output::{Format, count, sites};
use crate::selection::Selection;
use crate::size;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    #[command(flatten)]
    selection: Selection,
    #[arg(long, value_name = "a|b")]
    site: Site,
    /// Give up the writes that only the survivor has, and confirm that the survivor is switched
    /// off. Without this flag, the command only shows what would be lost.
    // This makes the group serve again. It is off because it loses acknowledged writes, so use it
    // only if the survivor will not return in time. No gain was measured. See
    // `journal/older-images.md`.
    #[arg(long)]
    accept_data_loss: bool,
    /// Go on even if an image lacks writes from while its site was in sync. If the shards' images
    /// are from different moments, take the other site's whole image. If that has none, go on
    /// although the order of writes between volumes may be broken.
    // It is off because it loses more than the writes at risk. Use it only if no better disk can be
    // brought back. No gain was measured. See `journal/older-images.md`.
    #[arg(long, requires = "accept_data_loss")]
    accept_older_image: bool,
    /// Do not take the other site's whole image. This gives up fewer writes, but one volume may then
    /// hold a write while another lacks an earlier one.
    // It is off because it breaks the order of writes. Use it only if the group's volumes do not depend
    // on each other. No gain was measured. See `journal/bugs/L22-crossed-group.md`.
    #[arg(long)]
    keep_newest_images: bool,
    /// Delete the volumes that have no image at either site, and recover the others. A disk that
    /// turns up later keeps those volumes for `group diverged`.
    // It is off because those disks may yet return. Use it once both are known to be lost. No gain
    // was measured. See `journal/crossed-shards.md`.
    #[arg(long, requires = "accept_data_loss")]
    give_up_lost_volumes: bool,
}

pub(super) fn run(client: &Client, args: Args, format: Format) -> anyhow::Result<()> {
    let Args {
        selection,
        site,
        accept_data_loss,
        accept_older_image,
        keep_newest_images,
        give_up_lost_volumes,
    } = args;
    let request = Promote {
        site,
        accept_data_loss,
        accept_older_image,
        keep_newest_images,
        give_up_lost_volumes,
    };
    let Some(name) = selection.only() else {
        return promote_many::run(client, &selection, request, format);
    };
    let mut loss = client.loss(name)?;
    loss.narrow_to(request);
    if !accept_data_loss {
        format.print(&loss, |loss| describe_loss(name, loss, site))?;
        return Err(not_accepted(&Vec::from_iter(loss.plan(site))));
    }
    format.remark(&describe_loss(name, &loss, site))?;
    format.print(&client.promote(name, request)?, |group| {
        if group.held_sites.contains(&site) {
            format!(
                "Group {name} is promoted at site {site}. Its hosts there stay held until \
                 `twinsite group resume {name} --site {site}`."
            )
        } else if group.needs_both_sites {
            format!("Group {name} is promoted, and serves from both sites while the link works.")
        } else {
            format!("Group {name} is promoted, and serves at site {}.", sites(&group.serving_sites))
        }
    })
}

pub(super) fn not_accepted(plans: &[&PromotionPlan]) -> anyhow::Error {
    let older = plans.iter().any(|it| it.needs_consent()).then_some(" --accept-older-image");
    let lost = plans.iter().find_map(|it| it.shards_without_image().next());
    let flags = String::from_iter(older.into_iter().chain(lost.map(|_| " --give-up-lost-volumes")));
    anyhow!(
        "nothing was changed; make sure that the nodes that do not report are off, then repeat this \
         with --accept-data-loss{flags}"
    )
}

pub(super) fn describe_loss(name: &Name, loss: &Loss, site: Site) -> String {
    let Some(plan) = loss.plan(site) else { return exposure(name, loss) };
    let summary = if plan.loses_nothing() {
        format!(
            "Promotion loses no write of group {name}, unless a disk of the witness or of a \
             remaining node has been replaced or restored."
        )
    } else if !plan.goes_back() {
        format!(
            "Promotion DELETES the volumes of group {name} that are lost, and keeps the others."
        )
    } else if plan.older_images().next().is_none() {
        exposure(name, loss)
    } else {
        format!("Promotion takes an OLDER image of group {name}, and gives up the writes since.")
    };
    let lines = plan.consequences().into_iter().map(|clause| format!("\n- {clause}"));
    summary + &String::from_iter(lines)
}

fn exposure(name: &Name, loss: &Loss) -> String {
    match &loss.exposure {
        Some(at_risk @ AtRisk { since, writes, bytes, .. }) => format!(
            "Group {name} has run on {} alone since {since}. Promotion gives up what was written \
             since then: at least {} ({}).",
            at_risk.place(),
            count(*writes, "acknowledged write"),
            size::show(*bytes)
        ),
        None => format!(
            "No site is known to have run group {name} alone. If one did without the manager \
             hearing of it, promotion gives up what was written there."
        ),
    }
}
