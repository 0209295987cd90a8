//! `twinsite doctor`. It evaluates measurements that the processes report anyway, so it adds no
//! load.

mod hosts;
mod network;
mod resources;
mod survival;

use std::time::Duration;

use anyhow::ensure;
use console::style;
use serde::Serialize;
use serde_json::json;
use twinsite_api::admin::Client;
use twinsite_protocol::types::ids::Site;

use crate::output::{Format, count, milliseconds};
use crate::text_block::TermSize;

/// The number of samples of which the best round trip is used, since one heartbeat may be delayed
/// on a busy machine.
const SAMPLES: usize = 3;
/// The pause between samples. It is longer than the interval between a process's reports.
const SAMPLE_GAP: Duration = Duration::from_millis(500);

#[derive(Serialize)]
struct Check {
    name: &'static str,
    #[serde(flatten)]
    finding: Finding,
}

#[derive(Debug, Serialize)]
struct Finding {
    verdict: Verdict,
    detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
enum Verdict {
    Ok,
    /// Nothing has been measured.
    Unknown,
    Warning,
    Failed,
}

impl Verdict {
    fn because(self, detail: impl Into<String>) -> Finding {
        Finding { verdict: self, detail: detail.into() }
    }
}

pub(crate) fn run(client: &Client, format: Format) -> anyhow::Result<()> {
    let checks = run_checks(client)?;
    format.print(&json!({"checks": checks}), |_| {
        let term = TermSize::of_stdout();
        Vec::from_iter(checks.iter().flat_map(|check| lines(check, term))).join("\n")
    })?;
    let failed = checks.iter().filter(|check| check.finding.verdict == Verdict::Failed).count();
    ensure!(
        failed == 0,
        "{} failed; `twinsite status` says what to do first",
        count(failed as u64, "check")
    );
    Ok(())
}

fn run_checks(client: &Client) -> anyhow::Result<Vec<Check>> {
    let mut samples = Vec::new();
    for sample in 0..SAMPLES {
        if sample > 0 {
            std::thread::sleep(SAMPLE_GAP);
        }
        samples.push(client.metrics()?);
        samples[sample].retain(|process| process.reachable);
    }
    let (status, latest) = (client.status()?, &samples[SAMPLES - 1]);
    let volumes = client.volumes(None)?;
    let checks = [
        ("reporting", network::reporting(&status.roles)),
        ("reachability", network::reachability(latest)),
        ("paths", network::paths(&status)),
        ("hosts", hosts::service(&status)),
        ("attachments", hosts::attachments(&status, &volumes)),
        ("guests", hosts::guests(&status)),
        ("shared-volumes", hosts::shared_volumes(&volumes)),
        ("anonymous", hosts::anonymous_writes(&status)),
        ("link", network::link(&samples)),
        ("witness-path", network::witness_path(&samples)),
        ("sync-latency", resources::sync_latency(latest)),
        ("staging-space", resources::staging_space(&client.nodes()?.nodes, &status.groups)),
        ("machines", survival::machines(&status.groups, &client.nodes()?.nodes)),
        ("certificates", resources::certificates(&client.certificates()?)),
        ("catalog", survival::catalog(&status)),
        ("witness-wait", survival::witness_wait(&status.groups)),
        ("losing-a", survival::losing_site(Site::A, &status)),
        ("losing-b", survival::losing_site(Site::B, &status)),
        ("losing-witness", survival::losing_witness(&status.groups)),
    ];
    Ok(checks.into_iter().map(|(name, finding)| Check { name, finding }).collect())
}

fn lines(Check { name, finding }: &Check, term: TermSize) -> Vec<String> {
    let verdict = match finding.verdict {
        Verdict::Ok => style("ok  ").green(),
        Verdict::Unknown => style("?   "),
        Verdict::Warning => style("WARN").yellow(),
        Verdict::Failed => style("FAIL").red(),
    };
    term.wrap(&format!("{verdict}  {name:<14}  "), &finding.detail)
}
