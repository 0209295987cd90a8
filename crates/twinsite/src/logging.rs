//! Logs go to stderr. `TWINSITE_LOG` filters them, as in `TWINSITE_LOG=twinsite_net=debug`.

use std::io::{IsTerminal, stderr};

use tracing::level_filters::LevelFilter;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;

/// Enough for every connection of a large fleet to be lost and made again. Any more are dropped.
const QUEUED_LINES_MAX: usize = 16 << 10;

#[derive(Clone, Copy, Default, clap::ValueEnum)]
pub(crate) enum Format {
    #[default]
    Text,
    /// One object to a line.
    Json,
}

pub(crate) struct Log {
    format: Format,
    /// Dropping it waits a second at most for what is queued.
    queue: Option<WorkerGuard>,
}

impl Log {
    /// For a command, whose logs should keep their place among what it prints.
    pub(crate) fn direct(format: Format) -> Log {
        start(format, BoxMakeWriter::new(stderr));
        Log { format, queue: None }
    }

    /// For a role. It logs most in a failover, when a wait for a slow log could cost it its leases.
    pub(crate) fn queued(format: Format) -> Log {
        let builder = NonBlockingBuilder::default().buffered_lines_limit(QUEUED_LINES_MAX);
        let (writer, queue) = builder.thread_name("log").finish(stderr());
        start(format, BoxMakeWriter::new(writer));
        Log { format, queue: Some(queue) }
    }

    /// Says why the process ends, whatever the filter.
    pub(crate) fn last_words(self, error: &anyhow::Error) {
        match self.format {
            Format::Json if tracing::enabled!(tracing::Level::ERROR) => {
                tracing::error!("{error:#}")
            }
            Format::Json | Format::Text => {
                drop(self.queue);
                eprintln!("twinsite: {error:#}");
            }
        }
    }
}

fn start(format: Format, writer: BoxMakeWriter) {
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .with_env_var("TWINSITE_LOG")
        .from_env_lossy();
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
    match format {
        Format::Text => logs.with_ansi(stderr().is_terminal()).init(),
        Format::Json => logs.json().flatten_event(true).init(),
    }
}
