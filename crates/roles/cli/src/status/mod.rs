//! `twinsite status`: who is serving, what is at risk, and what to do.

mod screen;
mod summary;
#[cfg(test)]
pub(crate) mod tests;

use std::time::{Duration, SystemTime};

use serde::Serialize;
use serde_json::json;
use twinsite_api::Name;
use twinsite_api::admin::{Client, GroupView, Status};
use twinsite_api::advice::ClusterContext;

use self::summary::Summary;
use crate::output::{Format, write_stdout};
use crate::text_block::TermSize;

const WATCH_PERIOD: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Show only this group.
    #[arg(long)]
    group: Option<Name>,
    /// Refresh the status every second, until interrupted.
    #[arg(long, short)]
    watch: bool,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
pub(crate) struct Report {
    pub summary: Summary,
    #[serde(flatten)]
    pub status: Status,
}

impl Report {
    /// Fetches the status. That of all groups is needed even if `only` one is shown, to diagnose
    /// its problem.
    pub(crate) fn fetch(client: &Client, only: Option<&Name>) -> anyhow::Result<Report> {
        let only = only.map(|name| client.group(name)).transpose()?;
        Ok(Report::new(client.status()?, only))
    }

    fn new(mut status: Status, only: Option<GroupView>) -> Report {
        let context = ClusterContext::of(&status);
        status.groups = only.map_or(status.groups, |group| vec![group]);
        Report { summary: Summary::of(&status, context), status }
    }
}

pub(crate) fn run(client: &Client, Args { group, watch, format }: Args) -> anyhow::Result<()> {
    let refresh = || Report::fetch(client, group.as_ref());
    if !watch {
        return format.print(&refresh()?, |report| screen::draw(report, TermSize::of_stdout()));
    }
    // An error in the first fetch ends the command, since it is probably a mistake in the
    // arguments. Later errors are shown, and watching continues.
    let mut latest = Ok(refresh()?);
    while write_stdout(&frame(&latest, format)?)? {
        std::thread::sleep(WATCH_PERIOD);
        latest = refresh();
    }
    Ok(())
}

/// Renders one frame of `--watch`. An error replaces the previous status, so that an old one is
/// never taken for current.
fn frame(latest: &anyhow::Result<Report>, format: Format) -> anyhow::Result<String> {
    let term = TermSize::of_stdout();
    let body = match latest {
        Ok(report) if format.is_json() => return Ok(serde_json::to_string(report)? + "\n"),
        Err(error) if format.is_json() => {
            return Ok(format!("{}\n", json!({"error": error.to_string()})));
        }
        Ok(report) => screen::draw(report, TermSize { rows: term.rows.saturating_sub(1), ..term }),
        Err(error) => term.wrap(" health: ", &format!("UNKNOWN: {error}")).join("\n"),
    };
    let text =
        format!("  as of: {}\n{body}\n", humantime::format_rfc3339_seconds(SystemTime::now()));
    // Drawing over the old lines, and erasing only what is left of them, does not flicker.
    let in_place = || format!("\x1b[H{}\x1b[J", text.replace('\n', "\x1b[K\n"));
    Ok(if term.columns.is_some() { in_place() } else { format!("{text}\n") })
}
