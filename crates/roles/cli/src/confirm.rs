//! Asks for confirmation before a destructive command, but only at a terminal.

use std::io::IsTerminal;

use anyhow::ensure;
use twinsite_api::Name;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Confirmation {
    /// Do not ask first. Without a terminal nothing is asked anyway.
    #[arg(long, short)]
    yes: bool,
}

impl Confirmation {
    /// Makes the operator type `name`, because `y` is typed from habit. `describe_loss` is called
    /// only if the question is asked.
    pub(crate) fn ask(
        self,
        name: &Name,
        describe_loss: impl FnOnce() -> anyhow::Result<String>,
    ) -> anyhow::Result<()> {
        if self.yes || !std::io::stdin().is_terminal() || !std::io::stderr().is_terminal() {
            return Ok(());
        }
        eprint!("{}\nType {name} to go on: ", describe_loss()?);
        let mut answer = String::new();
        std::io::stdin().read_line(&mut answer)?;
        ensure!(answer.trim() == name.as_str(), "nothing was changed: the answer was not {name}");
        Ok(())
    }
}
