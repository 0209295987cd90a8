//! `twinsite credential`.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde_json::json;
use twinsite_api::Name;
use twinsite_api::admin::{AllowGateway, Client, CredentialRole, CredentialView, IssueCredential};
use twinsite_identity::joining::Parts;

use crate::confirm::Confirmation;
use crate::output::{Format, date, some_of, table};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Make a credential for a person or a tool, for use with --credential. Its key never leaves this machine.
    Issue(Issue),
    /// List the certificates that the manager knows of, and the revoked names.
    List {
        #[command(flatten)]
        format: Format,
    },
    /// Have every process refuse all certificates with this name, for good. It may be a gateway's or a host's.
    Revoke(Revoke),
    /// Say what a gateway reaches beside the volumes that are attached to it. With no flag, that is nothing.
    Allow(Allow),
}

#[derive(Debug, clap::Args)]
pub struct Allow {
    gateway: Name,
    /// The volumes of these NVMe hosts, or hosts with certificates. 'db-*' stands for all that begin so.
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    hosts: Vec<String>,
    /// Every volume, as `serve_unattached` needs.
    #[arg(long, conflicts_with = "hosts")]
    all_volumes: bool,
    #[command(flatten)]
    format: Format,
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

#[derive(Debug, clap::Args)]
pub struct Revoke {
    name: Name,
    /// Accept a name that `credential list` lacks, such as one that was issued away from the manager.
    #[arg(long)]
    unlisted: bool,
    #[command(flatten)]
    confirmation: Confirmation,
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
        Command::List { format } => list(client, format),
        Command::Revoke(args) => revoke(client, args),
        Command::Allow(args) => allow(client, args),
    }
}

fn allow(
    client: &Client,
    Allow { gateway, hosts, all_volumes, format }: Allow,
) -> anyhow::Result<()> {
    let request = AllowGateway { all_volumes, hosts: hosts.into_iter().collect() };
    let scope = client.allow_gateway(&gateway, &request)?;
    format.print(&scope, |it| match some_of(it.unheard.iter().map(String::as_str)) {
        none if none.is_empty() => format!("{gateway} reaches {}.", it.reaches),
        names => format!(
            "{gateway} reaches {}. These learn that when they reach a manager: {names}.",
            it.reaches
        ),
    })?;
    ensure!(scope.is_enforced, "some process has not saved that; see the logs, and run this again");
    Ok(())
}

fn list(client: &Client, format: Format) -> anyhow::Result<()> {
    let all = client.credentials()?;
    let cells = |it: &CredentialView| {
        let end = it.expires.as_deref().map_or("-".into(), date);
        let end = if it.revoked { "revoked".into() } else { end };
        [
            it.name.clone(),
            it.rights.clone().unwrap_or("-".into()),
            end,
            it.reaches.clone().unwrap_or("-".into()),
        ]
    };
    format.print(&json!({"credentials": all}), |_| {
        table(["NAME", "ROLE", "EXPIRES", "REACHES"], all.iter().map(cells))
    })
}

fn revoke(client: &Client, args: Revoke) -> anyhow::Result<()> {
    let Revoke { name, unlisted, confirmation, format } = args;
    confirmation.ask(&name, || {
        Ok(format!("This shuts out {name} at once, and no certificate can have that name again."))
    })?;
    let revocation = client.revoke_credential(&name, unlisted)?;
    format.print(&revocation, |it| match some_of(it.unheard.iter().map(String::as_str)) {
        none if none.is_empty() => format!("Revoked {name}."),
        names => format!("Revoked {name}. These accept it until they reach a manager: {names}."),
    })?;
    ensure!(
        revocation.is_enforced,
        "some process has not saved that; see the logs, and run this again"
    );
    Ok(())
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
