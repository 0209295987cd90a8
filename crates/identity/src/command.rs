//! `twinsite certificates`.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::credential::terms_of;
use crate::{Authority, Identity, Role, Terms};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Where the authority and what it issues are kept. The first use makes the authority.
    #[arg(long)]
    pub dir: PathBuf,
    /// A host name or IP address by which NBD clients or curl reach the holders. May be repeated.
    #[arg(long = "address", value_name = "ADDRESS")]
    pub addresses: Vec<String>,
    #[arg(long, default_value = "10years", value_parser = humantime::parse_duration)]
    pub valid_for: Duration,
    /// Replace what has been issued under these names. The old ones stay valid.
    #[arg(long)]
    pub renew: bool,
    /// A role is node/SITE/ID, gateway/SITE/ID, witness/ID, manager, admin or host.
    #[arg(required = true, value_name = "NAME=ROLE", value_parser = parse_holder)]
    pub holders: Vec<Identity>,
}

fn parse_holder(text: &str) -> anyhow::Result<Identity> {
    let (name, role) = text.split_once('=').context("write NAME=ROLE, as in a-node-1=node/a/1")?;
    Ok(Identity::new(name, role.parse()?)?)
}

/// Writes nothing unless the whole request is sound.
pub fn run(args: &Args) -> anyhow::Result<()> {
    let expires = SystemTime::now().checked_add(args.valid_for).context("that is too long")?;
    let terms = Terms { expires, addresses: args.addresses.clone() };
    let issued = issued_in(&args.dir);
    check(args, &issued)?;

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
        let mut path = args.dir.join(holder.name());
        if holder.role() == Role::Host {
            authority.issue_to_host(&path, holder, &terms)?;
        } else {
            path.add_extension("pem");
            authority.issue_to(&path, holder, &terms)?;
        }
        println!("{}: {}", path.display(), holder.role());
    }
    Ok(())
}

/// No two holders may share a name or an id.
fn check(args: &Args, issued: &[Identity]) -> anyhow::Result<()> {
    for (index, holder) in args.holders.iter().enumerate() {
        let id = holder.role().peer();
        let clashes = |other: &&Identity| {
            other.name() == holder.name() || id.is_some() && other.role().peer() == id
        };
        match issued.iter().chain(&args.holders[..index]).find(clashes) {
            None => {}
            Some(same) if same == holder && args.renew => {}
            Some(same) if same == holder => bail!("{holder} has a credential; --renew replaces it"),
            Some(other) => bail!("{holder} would share its name or id with {other}"),
        }
    }
    Ok(())
}

fn issued_in(dir: &Path) -> Vec<Identity> {
    let holder = |path: PathBuf| {
        let file = if path.is_dir() { path.join("client-cert.pem") } else { path };
        Some(terms_of(&CertificateDer::from_pem_file(file).ok()?).ok()?.0)
    };
    dir.read_dir().into_iter().flatten().flatten().filter_map(|it| holder(it.path())).collect()
}
