//! `twinsite command`.

use anyhow::ensure;
use twinsite_api::Name;
use twinsite_api::admin::{Client, Outcome, Settlement};

use crate::output::Format;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Say what has become of a command, and make it void if it has not begun.
    ///
    /// It exits with 1 if the outcome is still open.
    Settle {
        /// From the error that said that the outcome is unknown.
        id: Name,
        #[command(flatten)]
        format: Format,
    },
}

pub(crate) fn run(client: &Client, Command::Settle { id, format }: Command) -> anyhow::Result<()> {
    let settlement = client.settle(&id)?;
    format.print(&settlement, describe)?;
    let is_open = matches!(settlement.outcome, Outcome::Pending | Outcome::Unknown);
    ensure!(!is_open, "command {id} is not settled");
    Ok(())
}

fn describe(Settlement { id, outcome, request, error }: &Settlement) -> String {
    let verdict = match outcome {
        Outcome::Done => "has been carried out.",
        Outcome::Void | Outcome::Denied => {
            "is void: it has not been carried out, and never will be."
        }
        Outcome::Failed => "made changes, and then ended in an error. It makes no others.",
        Outcome::Interrupted => {
            "was cut off by its manager's stop. The changes that it had saved stand, and it makes \
             no others, so look at what it named before you repeat it."
        }
        Outcome::Pending => {
            "has begun, and is not finished. Ask again once `twinsite status` shows that its group serves."
        }
        Outcome::Unknown => {
            "has no record, but a catalog can lose one, so it may have been carried out. It can no \
             longer begin, so look at what it named."
        }
    };
    let request = request.iter().map(|it| format!("\nIt asked for: {it}"));
    let error = error.iter().map(|it| format!("\nIts error was: {it}"));
    format!("Command {id} {verdict}{}", String::from_iter(request.chain(error)))
}
