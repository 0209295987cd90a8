//! The arguments of `group label` and `volume label`, and of the lists that choose by label.

use twinsite_api::Name;
use twinsite_api::admin::{Label, LabelValue, Labels, SetLabels};

#[derive(Debug, clap::Args)]
pub(crate) struct Change {
    pub name: Name,
    /// The labels to set. The others stay.
    #[arg(value_name = "KEY=VALUE", value_parser = parse, required_unless_present = "remove")]
    labels: Vec<(Name, LabelValue)>,
    /// Remove this label. May be repeated.
    #[arg(long, value_name = "KEY")]
    remove: Vec<Name>,
}

fn parse(text: &str) -> Result<(Name, LabelValue), Box<dyn std::error::Error + Send + Sync>> {
    let Label { key, value } = text.parse()?;
    Ok((key, value.ok_or("a label is set as KEY=VALUE")?))
}

impl Change {
    pub(crate) fn request(&self) -> SetLabels {
        let set = self.labels.iter().cloned().map(|(key, value)| (key, Some(value)));
        SetLabels { labels: self.remove.iter().map(|key| (key.clone(), None)).chain(set).collect() }
    }
}

#[derive(Debug, clap::Args)]
pub(crate) struct Filter {
    /// List only those with this label. May be repeated.
    #[arg(long, value_name = "KEY[=VALUE]")]
    label: Vec<Label>,
}

impl Filter {
    pub(crate) fn admits(&self, labels: &Labels) -> bool {
        self.label.iter().all(|it| it.is_among(labels))
    }
}

/// One line for each.
pub(crate) fn lines(labels: &Labels) -> impl Iterator<Item = String> {
    labels.iter().map(|(key, value)| format!("{key}={value}"))
}

pub(crate) fn show(labels: &Labels) -> String {
    if labels.is_empty() { "No labels.".into() } else { Vec::from_iter(lines(labels)).join("\n") }
}
