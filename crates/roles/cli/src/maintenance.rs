//! `twinsite maintenance`.

use std::time::Duration;

use anyhow::ensure;
use serde_json::json;
use twinsite_api::Name;
use twinsite_api::admin::{BeginMaintenance, Client, EndMaintenance, MaintenanceRisk};

use crate::output::{Format, count, some_of};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    format: Format,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Say what stopping some processes would put at risk, and announce it. It fails if a group could
    /// stop.
    ///
    /// It stops nothing itself. Their absence is then no fault, and their copies are not rebuilt.
    Begin {
        /// A process, the machine of some nodes, a site (a or b), or witness.
        #[arg(value_name = "TARGET", required = true)]
        targets: Vec<String>,
        /// After this long their absence is a fault again. Repeat the command to extend it.
        #[arg(long = "for", value_name = "DURATION", default_value = "4h")]
        #[arg(value_parser = humantime::parse_duration)]
        span: Duration,
        /// Only say what would be at risk.
        #[arg(long)]
        dry_run: bool,
    },
    /// Wait until the processes are back and in sync, and end their maintenance.
    End {
        /// As for `begin`. The default is all that are under maintenance.
        #[arg(value_name = "TARGET")]
        targets: Vec<String>,
        /// How long to wait before failing.
        #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
        timeout: Duration,
        /// Do not wait. A node that stays away then counts as lost, and its copies are rebuilt.
        #[arg(long, conflicts_with = "timeout")]
        now: bool,
    },
}

pub(crate) fn run(client: &Client, Args { command, format }: Args) -> anyhow::Result<()> {
    match command {
        Command::Begin { targets, span, dry_run } => {
            let request = BeginMaintenance { targets, seconds: span.as_secs(), dry_run };
            let risk = client.begin_maintenance(&request)?;
            format.print(&risk, |risk| match dry_run {
                true => describe(risk),
                false => format!(
                    "{}\nYou may stop them now. Within {}, start them and run `twinsite maintenance end`.",
                    describe(risk),
                    humantime::format_duration(span)
                ),
            })?;
            ensure!(risk.stopped_groups.is_empty(), "this maintenance would be refused");
            Ok(())
        }
        Command::End { targets, timeout, now } => {
            let timeout_ms = (!now).then(|| timeout.as_millis().try_into().unwrap_or(u64::MAX));
            let ended = client.end_maintenance(&EndMaintenance { targets, timeout_ms })?;
            format.print(&json!({"ended": ended}), |_| {
                match some_of(ended.iter().map(String::as_str)) {
                    names if names.is_empty() => "There was no maintenance to end.".to_owned(),
                    names => format!("The maintenance of {names} has ended."),
                }
            })
        }
    }
}

fn describe(risk: &MaintenanceRisk) -> String {
    let line = |names: &[Name], noun, fate| {
        let (number, some) =
            (count(names.len() as u64, noun), some_of(names.iter().map(Name::as_str)));
        (!names.is_empty()).then(|| format!("\n- {number} {fate}: {some}."))
    };
    let lines = [
        line(&risk.stopped_groups, "group", "could stop"),
        line(
            &risk.single_site_groups,
            "group",
            "would have new writes at one site only, and need the witness",
        ),
        line(&risk.degraded_groups, "group", "would lack a copy, and stay current at both sites"),
        risk.leaves_no_witness
            .then(|| "\n- No group would survive a cut link or a lost site.".into()),
        line(&risk.open_volumes, "volume", "would lose an open connection; move the guests first"),
    ];
    let lines = String::from_iter(lines.into_iter().flatten());
    let names = some_of(risk.processes.iter().map(String::as_str));
    format!("Without {names}:{}", if lines.is_empty() { " nothing is at risk." } else { &lines })
}
