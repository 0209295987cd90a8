//! `twinsite credential`.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde_json::json;
use twinsite_api::Name;
use twinsite_api::admin::{Client, CredentialRole, IssueCredential};
use twinsite_identity::joining::Parts;

use crate::output::{Format, date};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Make a credential for a person or a tool, for use with --credential. Its key never leaves this machine.
    Issue(Issue),
}

#[derive(Debug, clap::Args)]
pub struct Issue {
    /// The name under which the audit trail records its holder.
    name: Name,
    /// An operator cannot purge, promote, export or issue credentials. A viewer can only look.
    #[arg(long, value_parser = role_parser())]
    role: CredentialRole,
    /// Limit an operator or a viewer to the groups that match, such as 'db-*'. May be repeated.
    #[arg(long, value_name = "PATTERN")]
    groups: Vec<String>,
    #[arg(long, value_name = "DURATION", default_value = "1year", value_parser = humantime::parse_duration)]
    valid_for: Duration,
    /// The file to write, which must not exist.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    format: Format,
}

fn role_parser() -> impl TypedValueParser<Value = CredentialRole> {
    let names = ["admin", "operator", "viewer"];
    PossibleValuesParser::new(names).try_map(|name| serde_json::from_value(name.into()))
}

pub(crate) fn run(client: &Client, command: Command) -> anyhow::Result<()> {
    match command {
        Command::Issue(args) => issue(client, args),
    }
}

fn issue(client: &Client, args: Issue) -> anyhow::Result<()> {
    let Issue { name, role, groups, valid_for, out, format } = args;
    let (parts, public_key) = Parts::generate()?;
    let request = IssueCredential {
        name: name.clone(),
        role,
        groups: (!groups.is_empty()).then(|| groups.join(",")),
        public_key,
        valid_for_seconds: valid_for.as_secs().try_into().context("--valid-for is too long")?,
    };
    // The file comes first, so that no name is used up for a credential that cannot be kept.
    let file = File::options().write(true).create_new(true).mode(0o600).open(&out);
    let mut file = file.with_context(|| format!("cannot create {}", out.display()))?;
    let mut fill = || {
        let issued = client.issue_credential(&request)?;
        let (text, credential) = parts.with(&issued.certificates)?;
        file.write_all(text.as_bytes()).and_then(|()| file.sync_all())?;
        anyhow::Ok((credential.identity().rights(), issued.expires))
    };
    let (rights, expires) = fill().inspect_err(|_| drop(fs::remove_file(&out)))?;
    format.print(&json!({"name": name, "rights": rights, "expires": expires, "file": out}), |_| {
        format!("{}: {name} ({rights}), until {}.", out.display(), date(&expires))
    })
}
