//! `twinsite group`.

mod given_up;
mod show;

use anyhow::{bail, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use indicatif::ProgressBar;
use serde_json::json;
use twinsite_api::Name;
use twinsite_api::admin::{
    AtRisk, Client, CreateGroup, GroupOptions, GroupState, GroupView, Loss, ResumeMode, SetGroup,
    Verification,
};
use twinsite_protocol::ids::Site;
use twinsite_protocol::layout::WhenStale;

use crate::confirm::Consent;
use crate::output::{Format, count, sites, table};
use crate::progress::{self, SPINNER};
use crate::{resync, size};

pub(crate) const NO_GROUPS: &str = "No groups. Make one with `twinsite group create G --prefer a`.";

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    format: Format,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Create a group. Both sites and a witness must be up.
    Create {
        name: Name,
        /// The site that carries on when the two cannot reach each other.
        #[arg(long, value_name = "a|b")]
        prefer: Site,
        #[command(flatten)]
        options: Options,
    },
    /// List the groups.
    List {
        /// Only those in this state. May be repeated.
        #[arg(long, value_parser = state_parser())]
        state: Vec<GroupState>,
    },
    /// Show a group, why it is in its state, and what to do about it.
    Show { name: Name },
    /// Change a group.
    #[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
    Set {
        name: Name,
        /// The site that carries on when the two cannot reach each other.
        #[arg(long, value_name = "a|b", group = "change")]
        prefer: Option<Site>,
        /// Groups with a higher one resync first. A new group has 0.
        #[arg(long, value_name = "N", allow_negative_numbers = true, group = "change")]
        priority: Option<i32>,
    },
    /// Delete a group that has no volumes.
    Delete {
        name: Name,
        #[command(flatten)]
        consent: Consent,
    },
    /// Carry on from a site's old copy after the survivor has been lost.
    Promote {
        name: Name,
        #[arg(long, value_name = "a|b")]
        site: Site,
        /// Give up the writes that only the survivor has. This is also your word that it is off.
        /// Without it, the command only shows what would be lost.
        #[arg(long)]
        accept_data_loss: bool,
    },
    /// Show, export or discard what an ex-survivor gave up when it returned after a promotion.
    GivenUp(given_up::Args),
    /// Let the hosts of a site that lost use a `--resume manual` group again.
    Resume {
        name: Name,
        #[arg(long, value_name = "a|b")]
        site: Site,
    },
    /// Compare a group's copies, online, and mend blocks that fail their checksum.
    Verify { name: Name },
}

/// How a new group is to be kept.
#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// Each copy is on a node of its own.
    #[arg(long, default_value_t = 1, value_name = "1|2")]
    copies_per_site: u8,
    /// Start with the volumes spread over this many sets of nodes. A big group gets more unasked.
    #[arg(long, default_value_t = 1)]
    shards: u16,
    /// What a gateway does when only the other site has a current copy.
    #[arg(long, value_enum, default_value = "forward")]
    when_stale: WhenStaleOption,
    /// When the hosts of a site that lost may use the group again.
    #[arg(long, value_enum, default_value = "auto")]
    resume: ResumeOption,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum WhenStaleOption {
    /// Send the request to the other site.
    Forward,
    /// Return an I/O error.
    Refuse,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum ResumeOption {
    /// As soon as they can.
    Auto,
    /// After `group resume`, so that you can first rid them of stale caches.
    Manual,
}

impl From<Options> for GroupOptions {
    fn from(Options { copies_per_site, shards, when_stale, resume }: Options) -> GroupOptions {
        let when_stale = match when_stale {
            WhenStaleOption::Forward => WhenStale::Forward,
            WhenStaleOption::Refuse => WhenStale::Refuse,
        };
        let resume = match resume {
            ResumeOption::Auto => ResumeMode::Auto,
            ResumeOption::Manual => ResumeMode::Manual,
        };
        GroupOptions { copies_per_site, shards, when_stale, resume }
    }
}

fn state_parser() -> impl TypedValueParser<Value = GroupState> {
    let names = ["in-sync", "degraded", "resyncing", "single-site", "unavailable"];
    PossibleValuesParser::new(names).try_map(|name| serde_json::from_value(name.into()))
}

pub(crate) fn run(client: &Client, Args { command, format }: Args) -> anyhow::Result<()> {
    match command {
        Command::Create { name, prefer, options } => {
            let request = CreateGroup { name, prefer, options: options.into() };
            format.print(&client.create_group(&request)?, |group| {
                format!("Created group {} on {}.", group.name, nodes(group))
            })
        }
        Command::List { state } => {
            let mut groups = client.status()?.groups;
            let none = if groups.is_empty() { NO_GROUPS } else { "No group is in that state." };
            groups.retain(|group| state.is_empty() || state.contains(&group.state));
            format.print(&json!({"groups": groups}), |_| {
                if groups.is_empty() { none.to_owned() } else { list(&groups) }
            })
        }
        Command::Show { name } => show::run(client, &name, format),
        Command::Set { name, prefer, priority } => {
            let request = SetGroup { prefer, priority, ..SetGroup::default() };
            let prefer = prefer.map(|site| format!("prefers site {site}"));
            let priority = priority.map(|priority| format!("has priority {priority}"));
            let changes = Vec::from_iter(prefer.into_iter().chain(priority)).join(" and ");
            format.print(&client.set_group(&name, request)?, |ordered| {
                format!("Group {name} {changes}.{}", resync::unheard(ordered))
            })
        }
        Command::GivenUp(args) => given_up::run(client, args, format),
        Command::Delete { name, consent } => {
            consent.ask(&name, || {
                let bytes = size::show(client.group(&name)?.given_up_bytes);
                Ok(format!("Group {name} will be deleted, with {bytes} of given-up extents."))
            })?;
            client.delete_group(&name)?;
            format.print(&json!({"deleted": name}), |_| format!("Deleted group {name}."))
        }
        Command::Promote { name, site, accept_data_loss } => {
            promote(client, &name, site, accept_data_loss, format)
        }
        Command::Resume { name, site } => format.print(&client.resume(&name, site)?, |group| {
            format!("Site {site} is no longer held for group {name}, which is {}.", group.state)
        }),
        Command::Verify { name } => {
            let look = |bar: &ProgressBar| {
                client.verified_so_far(&name).iter().for_each(|it| bar.set_message(so_far(it)));
            };
            let spinner = progress::bar(format, SPINNER, 0);
            let verification = progress::during(spinner, look, || client.verify(&name))?;
            format.print(&verification, findings)?;
            judge(&name, &verification)
        }
    }
}

fn promote(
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

fn so_far(found: &Verification) -> String {
    format!("Compared {} so far.", count(found.blocks_compared, "block"))
}

fn findings(found: &Verification) -> String {
    format!(
        "Compared {} on {} of {} copies: {} damaged and mended, {} lost, {} different.",
        count(found.blocks_compared, "block"),
        found.copies_compared,
        found.copies_wanted,
        found.blocks_damaged,
        found.blocks_lost,
        found.blocks_different
    )
}

fn judge(name: &Name, found: &Verification) -> anyhow::Result<()> {
    ensure!(
        found.blocks_different == 0,
        "the copies of group {name} differ in {}; this is a bug, so keep the disks and report it",
        count(found.blocks_different, "block")
    );
    ensure!(
        found.blocks_lost == 0,
        "group {name} has {} with no good copy in reach; restore from a backup, or write them again",
        count(found.blocks_lost, "block")
    );
    ensure!(
        found.copies_compared >= found.copies_wanted,
        "not all the copies of group {name} could be compared; repeat this after \
         `twinsite wait in-sync`"
    );
    Ok(())
}

fn list(groups: &[GroupView]) -> String {
    let rows = groups.iter().map(|group| {
        [
            group.name.to_string(),
            group.state.to_string(),
            sites(&group.serving_sites),
            group.prefer.to_string(),
            group.priority.to_string(),
            group.volumes.to_string(),
            size::show(group.size_bytes),
            nodes(group),
        ]
    });
    table(["GROUP", "STATE", "SERVING", "PREFERS", "PRIORITY", "VOLUMES", "SIZE", "NODES"], rows)
}

fn nodes(group: &GroupView) -> String {
    group.copies.iter().map(|copy| copy.node.as_str()).collect::<Vec<_>>().join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_complete_comparison_without_loss_passes() {
        let clean = Verification { copies_compared: 2, copies_wanted: 2, ..Default::default() };
        for (found, passes) in [
            (clean, true),
            (Verification { blocks_damaged: 3, ..clean }, true),
            (Verification { blocks_lost: 1, ..clean }, false),
            (Verification { blocks_different: 1, ..clean }, false),
            (Verification { copies_compared: 1, ..clean }, false),
        ] {
            assert_eq!(judge(&"g".parse().unwrap(), &found).is_ok(), passes, "{found:?}");
        }
    }
}
