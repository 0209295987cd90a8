//! Follows resync as it goes: a bar on a terminal, and lines elsewhere.

use std::io::IsTerminal;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use twinsite_api::admin::{Client, Resyncs};
use twinsite_protocol::ids::Site;

use super::words::{self, Direction};
use crate::output::{Format, count};

const REFRESH: Duration = Duration::from_millis(500);

pub(crate) fn watch(client: &Client, format: Format) -> anyhow::Result<()> {
    let mut bar = Bar::on_terminal(format);
    let mut shown = None;
    loop {
        let resyncs = client.resyncs()?;
        if resyncs.groups_behind == 0 {
            drop(bar);
            return format.print(&resyncs, |_| "All groups are in sync.".to_owned());
        }
        match &mut bar {
            Some(bar) => bar.show(&resyncs),
            None if shown.as_ref() == Some(&resyncs) => {}
            None => format.print(&resyncs, |resyncs| lines(resyncs).join("  "))?,
        }
        shown = Some(resyncs);
        std::thread::sleep(REFRESH);
    }
}

/// Shows the bar, on a terminal, for as long as `work` takes.
pub(crate) fn during<T>(client: &Client, format: Format, work: impl FnOnce() -> T) -> T {
    let Some(mut bar) = Bar::on_terminal(format) else { return work() };
    let (working, ended) = mpsc::channel::<()>();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            while ended.recv_timeout(REFRESH) == Err(RecvTimeoutError::Timeout) {
                // Whatever is wrong with the manager, the work will report it.
                client.resyncs().iter().for_each(|resyncs| bar.show(resyncs));
            }
        });
        let _working = working;
        work()
    })
}

/// It is wiped from the terminal when dropped.
struct Bar {
    bar: ProgressBar,
    /// The most that has been seen. A group that finishes takes its counts with it.
    total_bytes: u64,
}

impl Bar {
    fn on_terminal(format: Format) -> Option<Bar> {
        let style = ProgressStyle::with_template("[{bar:50}] {percent:>3}%\n{msg}");
        let style = style.expect("the template is valid").progress_chars("=> ");
        let wanted = std::io::stderr().is_terminal() && !format.is_json();
        wanted.then(|| Bar { bar: ProgressBar::new(1).with_style(style), total_bytes: 1 })
    }

    fn show(&mut self, resyncs: &Resyncs) {
        let copied: u64 = directions(resyncs).map(|it| it.copied_bytes).sum();
        let remaining: u64 = directions(resyncs).map(|it| it.remaining_bytes).sum();
        self.total_bytes = self.total_bytes.max(copied + remaining);
        if !resyncs.groups.is_empty() || resyncs.groups_behind == 0 {
            self.bar.update(|bar| {
                bar.set_len(self.total_bytes);
                bar.set_pos(self.total_bytes - remaining);
            });
        }
        self.bar.set_message(lines(resyncs).join("\n"));
    }
}

impl Drop for Bar {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

fn directions(resyncs: &Resyncs) -> impl Iterator<Item = Direction> {
    let all = || resyncs.groups.iter().map(|group| &group.resync);
    Site::BOTH.into_iter().filter_map(move |site| Direction::of(site, all()))
}

fn lines(resyncs: &Resyncs) -> Vec<String> {
    let mut lines: Vec<_> = directions(resyncs).map(|it| format!("{it}.")).collect();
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
