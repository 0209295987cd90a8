//! `twinsite resync`.

pub(crate) mod progress;
pub(crate) mod words;

use twinsite_api::Name;
use twinsite_api::admin::{Client, ControlResync, OrderReceipt, SetGroup};

use crate::output::Format;
use crate::size;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    format: Format,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Stop copying, and keep the progress. Groups that are behind stay unprotected meanwhile.
    Pause {
        /// Only this group.
        #[arg(long)]
        group: Option<Name>,
    },
    /// Undo a pause.
    Resume {
        /// Undo the pause of this group, rather than that of all.
        #[arg(long)]
        group: Option<Name>,
    },
    /// Limit all resyncs together, in each direction of the link.
    // A cap keeps part of the link free for other traffic. That gain was not measured. There is
    // none by default, because a resync already yields to live writes, and a cap lengthens the time
    // for which one site alone holds them. Set one if the link is shared with other systems. See
    // `journal/sharing-the-resync-cap.md` and `journal/pacing-resync.md`.
    Cap {
        /// Such as 2Gbit or 200MiB/s, or none.
        #[arg(value_name = "RATE|none", value_parser = parse_cap)]
        cap: Cap,
    },
    /// Show progress until every group is in sync.
    Watch,
}

#[derive(Clone, Copy, Debug)]
struct Cap(Option<u64>);

fn parse_cap(text: &str) -> Result<Cap, String> {
    Ok(Cap(if text == "none" { None } else { Some(size::parse_rate(text)?) }))
}

pub(crate) fn run(client: &Client, Args { command, format }: Args) -> anyhow::Result<()> {
    match command {
        Command::Pause { group } => set_paused(client, group, true, format),
        Command::Resume { group } => set_paused(client, group, false, format),
        Command::Cap { cap: Cap(cap) } => {
            let done = match cap {
                Some(cap) => format!("Resync is capped at {} each way.", size::show_rate(cap)),
                None => "Resync is not capped.".to_owned(),
            };
            let ordered = client.control_resync(ControlResync::CapBytesPerSecond(cap))?;
            format.print(&ordered, |ordered| done + &unheard(ordered))
        }
        Command::Watch => progress::watch(client, format),
    }
}

fn set_paused(
    client: &Client,
    group: Option<Name>,
    paused: bool,
    format: Format,
) -> anyhow::Result<()> {
    let request = SetGroup { resync_paused: Some(paused), ..SetGroup::default() };
    let ordered = match &group {
        Some(name) => client.set_group(name, request)?,
        None => client.control_resync(ControlResync::Paused(paused))?,
    };
    let subject = group.as_ref().map_or(String::new(), |name| format!(" of group {name}"));
    let still_paused: Vec<_> = ordered.paused_groups.iter().map(Name::as_str).collect();
    let outcome = if paused {
        "is paused.".to_owned()
    } else if ordered.control.paused {
        "goes on after `twinsite resync resume`, because all resync is paused.".to_owned()
    } else if group.is_none() && !still_paused.is_empty() {
        format!("goes on, except for {}, which need --group.", still_paused.join(", "))
    } else {
        "goes on.".to_owned()
    };
    format.print(&ordered, |ordered| format!("Resync{subject} {outcome}{}", unheard(ordered)))
}

/// Returns a sentence to append if some nodes have not yet received the change, and otherwise an
/// empty string.
pub(crate) fn unheard(ordered: &OrderReceipt) -> String {
    match ordered.unheard_by.as_slice() {
        [] => String::new(),
        nodes => format!(" Out of reach, and to be told later: {}.", nodes.join(", ")),
    }
}
