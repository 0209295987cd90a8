//! `twinsite audit`.

use std::time::Duration;

use twinsite_api::admin::{AuditEntry, AuditFilter, Client, Error};

use crate::output::{Format, write_stdout};

const PAGE: usize = 5000;
const FOLLOW_PERIOD: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Show only the entries with a higher number, to go on where an earlier run has stopped.
    #[arg(long, value_name = "NUMBER")]
    after: Option<u64>,
    /// Go on printing new entries until interrupted, also while managers restart or change.
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    format: Format,
}

/// Prints a line for each entry, which with `--json` is an object.
pub(crate) fn run(client: &Client, Args { mut after, follow, format }: Args) -> anyhow::Result<()> {
    let (mut has_begun, mut is_cut_off) = (false, false);
    loop {
        let page = match client.audit(AuditFilter { after, limit: Some(PAGE) }) {
            Err(error) if follow && has_begun && may_pass(&error) => {
                if !std::mem::replace(&mut is_cut_off, true) {
                    eprintln!("{error}; trying again");
                }
                std::thread::sleep(FOLLOW_PERIOD);
                continue;
            }
            page => page?,
        };
        (has_begun, is_cut_off) = (true, false);
        after = page.last().map(|it| it.number).or(after);
        let lines: String = page.iter().map(|it| line(it, format) + "\n").collect();
        if !write_stdout(&lines)? || page.len() < PAGE && !follow {
            return Ok(());
        } else if page.len() < PAGE {
            std::thread::sleep(FOLLOW_PERIOD);
        }
    }
}

fn may_pass(error: &Error) -> bool {
    !matches!(error, Error::Refused { status: 401 | 403, .. })
}

fn line(entry: &AuditEntry, format: Format) -> String {
    if format.is_json() {
        return serde_json::to_string(entry).expect("an entry is plain data");
    }
    let AuditEntry { number, at, by, call, .. } = entry;
    let error = call.error.as_ref().map_or(String::new(), |error| format!(" ({error})"));
    format!("{number} {at} {by} from {} {}: {}{error}", call.address, call.outcome, call.request)
}
