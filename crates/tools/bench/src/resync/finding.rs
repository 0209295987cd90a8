//! What the cases found, and the summary that ends a run.

use std::fmt;

use anyhow::ensure;

use super::ResyncArgs;

/// One figure, compared with one of the numbered targets.
pub(super) struct Finding {
    target: u8,
    met: bool,
    figure: String,
}

impl Finding {
    pub(super) fn new(target: u8, met: bool, figure: String) -> Finding {
        Finding { target, met, figure }
    }
}

/// A figure that helps to understand a finding, and is left out of the summary.
macro_rules! remark {
    ($($text:tt)*) => { eprintln!("    {}", format_args!($($text)*)) };
}
pub(super) use remark;

pub(super) struct Summary {
    heading: String,
    lines: Vec<String>,
    met: usize,
    missed: usize,
    failed: usize,
}

impl Summary {
    pub(super) fn new(args: &ResyncArgs) -> Summary {
        let ResyncArgs { pairs, bandwidth, rtt, jitter, backlog, .. } = args;
        let heading = format!(
            "Resync: {pairs} pairs of nodes on {bandwidth} with a round trip of {rtt:?}, \
             {jitter:?} of jitter, and {backlog:?} of the link to copy."
        );
        Summary { heading, lines: Vec::new(), met: 0, missed: 0, failed: 0 }
    }

    pub(super) fn add(&mut self, case: &str, outcome: anyhow::Result<Vec<Finding>>) {
        match outcome {
            Ok(findings) => {
                for Finding { target, met, figure } in findings {
                    *(if met { &mut self.met } else { &mut self.missed }) += 1;
                    let verdict = if met { "met" } else { "MISSED" };
                    self.note(case, &format!("{target} {verdict:<6} {figure}"));
                }
            }
            Err(error) => {
                self.failed += 1;
                self.note(case, &format!("  FAILED {error:#}"));
            }
        }
    }

    fn note(&mut self, case: &str, text: &str) {
        remark!("{text}");
        self.lines.push(format!("{case:<18}{:>5}  {text}", load_average()));
    }

    pub(super) fn verdict(&self) -> anyhow::Result<()> {
        ensure!(self.failed == 0, "{} cases failed", self.failed);
        Ok(())
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Summary { heading, lines, met, missed, failed } = self;
        writeln!(f, "{heading}\n{:<18}{:>5}  target", "case", "load")?;
        lines.iter().try_for_each(|line| writeln!(f, "{line}"))?;
        write!(f, "{met} met, {missed} missed. ")?;
        match failed {
            0 => writeln!(f, "Both sites held the right data after every case."),
            _ => writeln!(f, "{failed} cases failed."),
        }
    }
}

/// Other work on the machine spoils the timings, so each figure is shown with the load average.
fn load_average() -> String {
    let text = std::fs::read_to_string("/proc/loadavg").unwrap_or_default();
    text.split('.').next().unwrap_or_default().to_owned()
}
