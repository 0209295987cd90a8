//! The flags that `group create` and `volume import` share, and the values of a group's settings.

use twinsite_api::admin::{GroupOptions, ResumeMode};
use twinsite_protocol::types::layout::{Reads, WhenStale};

/// The options of a new group.
#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// The number of copies in each site. Each copy is on a node of its own.
    #[arg(long, default_value_t = 1, value_name = "1|2")]
    copies_per_site: u8,
    /// Start with the volumes spread over this many sets of nodes. A large group gets more
    /// automatically.
    #[arg(long, default_value_t = 1)]
    shards: u16,
    /// What a gateway does when only the other site has a current copy.
    #[arg(long, value_enum, default_value = "forward")]
    when_stale: WhenStaleOption,
    /// When the hosts of a site that lost may use the group again.
    #[arg(long, value_enum, default_value = "auto")]
    resume: ResumeOption,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum WhenStaleOption {
    /// Send the request to the other site.
    Forward,
    /// Return an I/O error.
    Refuse,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum ResumeOption {
    /// As soon as they can.
    Auto,
    /// After `group resume`, so that you can first clear their stale caches.
    Manual,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub(super) enum ReadsOption {
    /// By a round trip to the other site. No clock can make a read stale.
    Checked,
    /// With no round trip. This assumes that clocks keep running, within 1%: if a gateway and its node
    /// are paused together, a read can be stale for up to 0.8 s after a failover.
    Local,
}

impl From<ReadsOption> for Reads {
    fn from(option: ReadsOption) -> Reads {
        match option {
            ReadsOption::Checked => Reads::Checked,
            ReadsOption::Local => Reads::Local,
        }
    }
}

impl From<Options> for GroupOptions {
    fn from(Options { copies_per_site, shards, when_stale, resume }: Options) -> GroupOptions {
        let when_stale = match when_stale {
            WhenStaleOption::Forward => WhenStale::Forward,
            WhenStaleOption::Refuse => WhenStale::Refuse,
        };
        let resume = match resume {
            ResumeOption::Auto => ResumeMode::Auto,
            ResumeOption::Manual => ResumeMode::Manual,
        };
        GroupOptions { copies_per_site, shards, when_stale, resume }
    }
}
