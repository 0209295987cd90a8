//! Shows the progress of resync: as a bar on a terminal, and otherwise as lines.

use indicatif::ProgressBar;
use twinsite_api::admin::{Client, Resyncs};
use twinsite_protocol::types::ids::Site;

use super::words::{self, ResyncTotals};
use crate::output::{Format, count};
use crate::progress::{self, BAR, REFRESH};

pub(crate) fn watch(client: &Client, format: Format) -> anyhow::Result<()> {
    let bar = progress::bar(format, BAR, 1);
    let mut shown = None;
    loop {
        let resyncs = client.resyncs()?;
        if resyncs.groups_behind == 0 {
            drop(bar);
            return format.print(&resyncs, |_| "All groups are in sync.".to_owned());
        }
        if !bar.is_hidden() {
            show(&bar, &resyncs);
        } else if shown.as_ref() != Some(&resyncs) {
            format.print(&resyncs, |resyncs| lines(resyncs).join("  "))?;
        }
        shown = Some(resyncs);
        std::thread::sleep(REFRESH);
    }
}

/// Shows the bar, on a terminal, for as long as `work` takes.
pub(crate) fn during<T>(client: &Client, format: Format, work: impl FnOnce() -> T) -> T {
    let refresh = |bar: &ProgressBar| client.resyncs().iter().for_each(|it| show(bar, it));
    progress::during(progress::bar(format, BAR, 1), refresh, work)
}

fn show(bar: &ProgressBar, resyncs: &Resyncs) {
    let copied: u64 = totals_by_site(resyncs).map(|it| it.copied_bytes).sum();
    let remaining: u64 = totals_by_site(resyncs).map(|it| it.remaining_bytes).sum();
    // Use the highest total so far, because a group that finishes drops out of the counts.
    let total = bar.length().unwrap_or_default().max(copied + remaining);
    if !resyncs.groups.is_empty() || resyncs.groups_behind == 0 {
        bar.update(|bar| {
            bar.set_len(total);
            bar.set_pos(total - remaining);
        });
    }
    bar.set_message(lines(resyncs).join("\n"));
}

fn totals_by_site(resyncs: &Resyncs) -> impl Iterator<Item = ResyncTotals> {
    let all = || resyncs.groups.iter().map(|group| &group.resync);
    Site::BOTH.into_iter().filter_map(move |site| ResyncTotals::of(site, all()))
}

fn lines(resyncs: &Resyncs) -> Vec<String> {
    let mut lines: Vec<_> = totals_by_site(resyncs).map(|it| format!("{it}.")).collect();
    lines.extend(words::control(resyncs.control));
    let waiting = resyncs.groups.iter().filter(|group| group.resync.state.needs_the_operator());
    if let Some(group) =
        waiting.max_by_key(|it| it.resync.state).filter(|_| !resyncs.control.paused)
    {
        let words = words::describe(&group.name, &group.resync, false);
        lines.push(format!("Group {} waits: {words}.", group.name));
    }
    let stuck = resyncs.groups_behind.saturating_sub(resyncs.groups.len());
    if stuck > 0 {
        let groups = count(stuck as u64, "group");
        lines.push(format!("{groups} behind and not resyncing; `twinsite status` says why."));
    }
    lines
}
