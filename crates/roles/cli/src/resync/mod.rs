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
    /// Give resync at least this much of the link, and slow the busiest volumes' writes if need be.
    // With writes at 82% of the link, a share of half ends a resync about three times sooner. There is
    // none by default, because it slows hosts. Set one when `status` shows a way back that leaves writes
    // at risk for too long. See `journal/a-share-for-resync.md`.
    Share {
        /// From 1% to 90%, or none.
        #[arg(value_name = "PERCENT|none", value_parser = parse_share)]
        share: Share,
    },
    /// Say what the link carries each way, for the estimate that `status` shows during a cut.
    Link {
        /// Such as 10Gbit, or none to go by the last resync that filled it.
        #[arg(value_name = "RATE|none", value_parser = parse_cap)]
        rate: Cap,
    },
    /// Show progress until every group is in sync.
    Watch,
}

#[derive(Clone, Copy, Debug)]
struct Cap(Option<u64>);

fn parse_cap(text: &str) -> Result<Cap, String> {
    Ok(Cap(if text == "none" { None } else { Some(size::parse_rate(text)?) }))
}

#[derive(Clone, Copy, Debug)]
struct Share(Option<u8>);

fn parse_share(text: &str) -> Result<Share, String> {
    match text.strip_suffix('%').and_then(|it| it.parse().ok()) {
        None if text != "none" => Err("expected a whole percentage up to 90%, or none".to_owned()),
        percent => Ok(Share(percent)),
    }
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
        Command::Share { share: Share(percent) } => {
            let done = match percent {
                Some(it) => format!(
                    "Resync gets at least {it}% of the link, and hosts are slowed if need be."
                ),
                None => "Resync takes what hosts leave of the link.".to_owned(),
            };
            format.print(&client.control_resync(ControlResync::SharePercent(percent))?, |_| done)
        }
        Command::Link { rate: Cap(rate) } => {
            let done = match rate {
                Some(it) => format!("Estimates take the link to carry {}.", size::show_rate(it)),
                None => "Estimates go by the last resync that filled the link.".to_owned(),
            };
            format.print(&client.control_resync(ControlResync::LinkBytesPerSecond(rate))?, |_| done)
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
