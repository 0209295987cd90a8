//! `twinsite certificates`.

use std::fs::DirBuilder;
use std::net::IpAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use x509_parser::prelude::GeneralName;

use crate::credential::terms_of;
use crate::rotation::Step;
use crate::tls::SERVER_NAME;
use crate::{Authority, Identity, Role, Terms, identity, names};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Where the authority and what it issues are kept. The first use makes the authority.
    #[arg(long)]
    pub dir: PathBuf,
    /// A host name or IP address by which NBD clients, etcd or curl reach the holders. May be repeated.
    #[arg(long = "address", value_name = "ADDRESS")]
    pub addresses: Vec<String>,
    #[arg(long, default_value = "10years", value_parser = humantime::parse_duration)]
    pub valid_for: Duration,
    /// Replace what has been issued under these names. The old ones stay valid, and without
    /// --address their addresses are kept.
    #[arg(long)]
    pub renew: bool,
    /// Take one of the three steps that replace the authority. Each issues every credential anew.
    #[arg(long, value_name = "STEP", conflicts_with_all = ["holders", "renew", "addresses", "valid_for"])]
    pub rotate: Option<Step>,
    /// A role is node/SITE/ID, gateway/SITE/ID, witness/ID, manager, catalog, admin, operator, viewer or host.
    /// operator/PATTERN and viewer/PATTERN are limited to the groups that match.
    #[arg(required_unless_present = "rotate", value_name = "NAME=ROLE", value_parser = parse_holder)]
    pub holders: Vec<Identity>,
}

fn parse_holder(text: &str) -> anyhow::Result<Identity> {
    let (name, role) = text.split_once('=').context("write NAME=ROLE, as in a-node-1=node/a/1")?;
    Ok(Identity::with_rights(name, role)?)
}

/// Writes nothing unless the whole request is sound.
pub fn run(args: &Args) -> anyhow::Result<()> {
    if let Some(step) = args.rotate {
        return rotate(&args.dir, step);
    }
    let expires = SystemTime::now().checked_add(args.valid_for).context("that is too long")?;
    let issued = issued_in(&args.dir);
    check(args, &issued)?;
    keep_etcd_apart(issued.iter().map(|(holder, _)| holder).chain(&args.holders))?;

    let file = args.dir.join(Authority::FILE);
    let is_new = !file.exists();
    ensure!(
        !is_new || issued.is_empty() && !args.renew,
        "{} is missing, and a new authority would be a new cluster",
        file.display()
    );
    let made = DirBuilder::new().recursive(true).mode(0o700).create(&args.dir);
    made.with_context(|| format!("cannot make {}", args.dir.display()))?;
    let authority = Authority::open_or_create(&file)?;
    if is_new {
        println!("{}: a new cluster's authority; keep it safe", file.display());
    }
    for holder in &args.holders {
        let addresses = match issued.iter().find(|(other, _)| other == holder) {
            Some((_, before)) if args.addresses.is_empty() => &before.addresses,
            _ => &args.addresses,
        };
        issue(&authority, &args.dir, holder, &Terms { expires, addresses: addresses.clone() })?;
    }
    Ok(())
}

/// Each holder keeps its terms, so a rotation gives nobody more time.
fn rotate(dir: &Path, step: Step) -> anyhow::Result<()> {
    let for_etcd = issued_in(dir).into_iter().any(|(holder, _)| holder.role() == Role::Catalog);
    let authority = step.take(&dir.join(Authority::FILE), for_etcd)?;
    for (holder, terms) in issued_in(dir) {
        if terms.expires > SystemTime::now() {
            issue(&authority, dir, &holder, &terms)?;
        }
    }
    println!("{}", step.advice());
    if for_etcd {
        println!(
            "etcd reads its trusted authorities only when it starts. Once the files are installed, \
             and before any further step, restart its members one at a time. Until they have been \
             restarted after `finish`, they accept what the old authority signed."
        );
    }
    Ok(())
}

fn issue(
    authority: &Authority,
    dir: &Path,
    holder: &Identity,
    terms: &Terms,
) -> anyhow::Result<()> {
    let mut path = dir.join(holder.name());
    if matches!(holder.role(), Role::Host | Role::Catalog) {
        authority.issue_to_folder(&path, holder, terms)?;
    } else {
        path.add_extension("pem");
        authority.issue_to(&path, holder, terms)?;
    }
    println!("{}: {}", path.display(), holder.rights());
    Ok(())
}

/// No two holders may share a name or an id.
fn check(args: &Args, issued: &[(Identity, Terms)]) -> anyhow::Result<()> {
    for (index, holder) in args.holders.iter().enumerate() {
        ensure!(
            !names::has_another_joined_as(&args.dir, holder),
            "{holder} would share its name with a process that has joined"
        );
        let id = holder.role().peer();
        let clashes = |other: &&Identity| {
            other.name() == holder.name() || id.is_some() && other.role().peer() == id
        };
        match issued.iter().map(|(other, _)| other).chain(&args.holders[..index]).find(clashes) {
            None => {}
            Some(same) if same == holder && args.renew => {}
            Some(same) if same == holder => bail!("{holder} has a credential; --renew replaces it"),
            Some(other) => bail!("{holder} would share its name or id with {other}"),
        }
    }
    Ok(())
}

/// etcd knows nothing of roles: it lets in whoever its authority has vouched for.
fn keep_etcd_apart<'a>(mut all: impl Iterator<Item = &'a Identity> + Clone) -> anyhow::Result<()> {
    let serves_etcd = all.clone().any(|holder| holder.role() == Role::Catalog);
    match all.find(|holder| !matches!(holder.role(), Role::Catalog | Role::Manager)) {
        Some(other) if serves_etcd => bail!(
            "{other} could change the catalog; give etcd's members and the managers a --dir of their own"
        ),
        _ => Ok(()),
    }
}

pub(crate) fn issued_in(dir: &Path) -> Vec<(Identity, Terms)> {
    let holder = |path: PathBuf| {
        let files = [path.join("client-cert.pem"), path.join("server-cert.pem"), path];
        let certificate = files.iter().find_map(|file| CertificateDer::from_pem_file(file).ok())?;
        let (identity, expires) = terms_of(&certificate).ok()?;
        Some((identity, Terms { expires, addresses: addresses_in(&certificate)? }))
    };
    dir.read_dir().into_iter().flatten().flatten().filter_map(|it| holder(it.path())).collect()
}

pub(crate) fn addresses_in(certificate: &CertificateDer) -> Option<Vec<String>> {
    let certificate = identity::parse(certificate).ok()?;
    let names = &certificate.subject_alternative_name().ok()??.value.general_names;
    let address = |name: &GeneralName| match *name {
        GeneralName::DNSName(name) if name != SERVER_NAME => Some(name.to_owned()),
        GeneralName::IPAddress(bytes) => {
            let v4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
            Some(v4.or(<[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()?.to_string())
        }
        _ => None,
    };
    Some(names.iter().filter_map(address).collect())
}
