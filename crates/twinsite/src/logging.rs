//! Logs go to stderr. `TWINSITE_LOG` filters them, as in `TWINSITE_LOG=twinsite_net=debug`.

use std::io::IsTerminal;

use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

#[derive(Clone, Copy, Default, clap::ValueEnum)]
pub(crate) enum Format {
    #[default]
    Text,
    /// One object to a line.
    Json,
}

impl Format {
    pub(crate) fn start(self) {
        let filter = EnvFilter::builder()
            .with_default_directive(LevelFilter::INFO.into())
            .with_env_var("TWINSITE_LOG")
            .from_env_lossy();
        let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
        match self {
            Format::Text => logs.with_ansi(std::io::stderr().is_terminal()).init(),
            Format::Json => logs.json().flatten_event(true).init(),
        }
    }

    /// Says why the process ends, whatever the filter.
    pub(crate) fn last_words(self, error: &anyhow::Error) {
        match self {
            Format::Json if tracing::enabled!(tracing::Level::ERROR) => {
                tracing::error!("{error:#}")
            }
            Format::Json | Format::Text => eprintln!("twinsite: {error:#}"),
        }
    }
}
