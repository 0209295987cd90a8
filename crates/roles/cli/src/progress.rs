//! Progress bars and spinners for long commands.

use std::io::IsTerminal;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::output::Format;

pub(crate) const REFRESH: Duration = Duration::from_millis(500);

/// The template of a bar, for work whose size is known.
pub(crate) const BAR: &str = "[{bar:50}] {percent:>3}% {elapsed}\n{msg}";
pub(crate) const SPINNER: &str = "{spinner} {elapsed} {msg}";

/// Returns a progress bar that is erased when it is dropped. It is hidden with `--json`, or if
/// stderr is not a terminal.
pub(crate) fn bar(format: Format, template: &str, len: u64) -> ProgressBar {
    if format.is_json() || !std::io::stderr().is_terminal() {
        return ProgressBar::hidden();
    }
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    let bar = ProgressBar::new(len).with_style(style.progress_chars("=> "));
    bar.with_finish(ProgressFinish::AndClear)
}

/// Runs `work`, while another thread calls `refresh` periodically to update the bar. `refresh` may
/// ignore errors from the manager, because `work` will report them.
pub(crate) fn during<T>(
    bar: ProgressBar,
    mut refresh: impl FnMut(&ProgressBar) + Send,
    work: impl FnOnce() -> T,
) -> T {
    if bar.is_hidden() {
        return work();
    }
    let (working, ended) = mpsc::channel::<()>();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            while ended.recv_timeout(REFRESH) == Err(RecvTimeoutError::Timeout) {
                refresh(&bar);
            }
        });
        let _working = working;
        work()
    })
}
