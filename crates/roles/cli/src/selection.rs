//! Names, patterns or `--all`, for the commands that act on many groups or volumes.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{bail, ensure};
use glob::Pattern;
use serde_json::json;
use twinsite_api::Name;
use twinsite_api::admin::{Client, Failure, Outcomes};

use crate::output::{Format, count, some_of};

#[derive(Debug, clap::Args)]
pub(crate) struct Selection {
    /// Names, or patterns such as 'vm-*'.
    #[arg(value_name = "NAME", required_unless_present = "all", value_parser = parse)]
    selectors: Vec<Selector>,
    /// Act on all of them.
    #[arg(long, conflicts_with = "selectors")]
    pub all: bool,
    /// Say what would be done, and change nothing.
    #[arg(long)]
    pub dry_run: bool,
}

/// The same, for a command whose argument is something else.
#[derive(Debug, clap::Args)]
pub(crate) struct Groups {
    /// A group, or a pattern such as 'vm-*'. It may be repeated.
    #[arg(long, required_unless_present = "all", value_parser = parse)]
    group: Vec<Selector>,
    /// Act on every group.
    #[arg(long, conflicts_with = "group")]
    all: bool,
    /// Say what would be done, and change nothing.
    #[arg(long)]
    dry_run: bool,
}

impl From<Groups> for Selection {
    fn from(Groups { group, all, dry_run }: Groups) -> Selection {
        Selection { selectors: group, all, dry_run }
    }
}

#[derive(Clone, Debug)]
enum Selector {
    Name(Name),
    Pattern(Pattern),
}

fn parse(text: &str) -> anyhow::Result<Selector> {
    Ok(match text.contains(['*', '?', '[']) {
        true => Selector::Pattern(text.parse()?),
        false => Selector::Name(text.parse()?),
    })
}

impl Selection {
    /// The name, if the command is to act on just that one.
    pub(crate) fn only(&self) -> Option<&Name> {
        match &self.selectors[..] {
            [Selector::Name(name)] if !self.dry_run => Some(name),
            _ => None,
        }
    }

    /// Whether the operator has typed this very name.
    pub(crate) fn names(&self, name: &Name) -> bool {
        self.selectors.iter().any(|it| matches!(it, Selector::Name(typed) if typed == name))
    }

    pub(crate) fn groups(&self, client: &Client) -> anyhow::Result<Vec<Name>> {
        self.among("group", client.status()?.groups.into_iter().map(|it| it.name).collect())
    }

    pub(crate) fn volumes(
        &self,
        client: &Client,
        group: Option<&Name>,
    ) -> anyhow::Result<Vec<Name>> {
        self.among("volume", client.volumes(group)?.into_iter().map(|it| it.name).collect())
    }

    /// Fails if a name or a pattern matches nothing, since it is then probably misspelt.
    pub(crate) fn among(&self, noun: &str, known: BTreeSet<Name>) -> anyhow::Result<Vec<Name>> {
        let mut chosen = BTreeSet::from_iter(known.iter().filter(|_| self.all));
        for selector in &self.selectors {
            let (matches, text) = match selector {
                Selector::Name(name) => (Vec::from_iter(known.get(name)), name.as_str()),
                Selector::Pattern(pattern) => {
                    let matches = known.iter().filter(|name| pattern.matches(name.as_str()));
                    (matches.collect(), pattern.as_str())
                }
            };
            ensure!(!matches.is_empty(), "nothing was changed: no {noun} is called {text}");
            chosen.extend(matches);
        }
        Ok(chosen.into_iter().cloned().collect())
    }

    /// Runs `act`, or only lists the names. `deed` says what becomes of them, such as "set to auto".
    pub(crate) fn run(
        &self,
        names: Vec<Name>,
        (noun, deed): (&str, &str),
        format: Format,
        act: impl FnOnce(Vec<Name>) -> Result<Outcomes, twinsite_api::admin::Error>,
    ) -> anyhow::Result<()> {
        if self.dry_run {
            return format.print(&json!({"selected": names}), |_| {
                let lines = String::from_iter(names.iter().map(|name| format!("\n{name}")));
                format!("{} would be {deed}.{lines}", count(names.len() as u64, noun))
            });
        }
        let outcomes = act(names)?;
        format.print(&outcomes, |it| format!("{} {deed}.", count(it.done.len() as u64, noun)))?;
        require_no_failure(noun, &outcomes.failed)
    }
}

/// The error names the first few causes. With `--json`, the output has them all.
pub(crate) fn require_no_failure(noun: &str, failed: &[Failure]) -> anyhow::Result<()> {
    const SHOWN: usize = 10;
    if failed.is_empty() {
        return Ok(());
    }
    let mut causes = BTreeMap::<_, Vec<_>>::new();
    failed.iter().for_each(|it| causes.entry(&it.error).or_default().push(it.name.as_str()));
    let more = if causes.len() > SHOWN { "\n- and more, which --json lists" } else { "" };
    let lines =
        causes.into_iter().take(SHOWN).map(|(why, names)| format!("\n- {}: {why}", some_of(names)));
    bail!("that failed for {}:{}{more}", count(failed.len() as u64, noun), String::from_iter(lines))
}
