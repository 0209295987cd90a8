//! Shows a person at a terminal how long work is going.

use std::io::IsTerminal;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::output::Format;

pub(crate) const REFRESH: Duration = Duration::from_millis(500);

/// For work whose size is known.
pub(crate) const BAR: &str = "[{bar:50}] {percent:>3}% {elapsed}\n{msg}";
pub(crate) const SPINNER: &str = "{spinner} {elapsed} {msg}";

/// It is hidden from scripts, and wiped from the terminal when it is dropped.
pub(crate) fn bar(format: Format, template: &str, len: u64) -> ProgressBar {
    if format.is_json() || !std::io::stderr().is_terminal() {
        return ProgressBar::hidden();
    }
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    let bar = ProgressBar::new(len).with_style(style.progress_chars("=> "));
    bar.with_finish(ProgressFinish::AndClear)
}

/// Has `refresh` keep the bar current for as long as `work` takes. It may ignore a manager that does
/// not answer, because the work will report that.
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
