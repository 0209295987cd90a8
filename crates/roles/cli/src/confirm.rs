//! Asks a person before something is destroyed. A script is never asked.

use std::io::IsTerminal;

use anyhow::ensure;
use twinsite_api::Name;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Consent {
    /// Do not ask first. Without a terminal nothing is asked anyway.
    #[arg(long, short)]
    yes: bool,
}

impl Consent {
    /// Has the name typed, because `y` is typed from habit. `stakes` is called only to ask.
    pub(crate) fn ask(
        self,
        name: &Name,
        stakes: impl FnOnce() -> anyhow::Result<String>,
    ) -> anyhow::Result<()> {
        if self.yes || !std::io::stdin().is_terminal() || !std::io::stderr().is_terminal() {
            return Ok(());
        }
        eprint!("{}\nType {name} to go on: ", stakes()?);
        let mut answer = String::new();
        std::io::stdin().read_line(&mut answer)?;
        ensure!(answer.trim() == name.as_str(), "nothing was changed: the answer was not {name}");
        Ok(())
    }
}
