//! `twinsite libvirt-hook`: claims all of a guest's disks before libvirt starts its QEMU.
//!
//! Before a cold start, `prepare` fences whoever holds them, so that two guests cannot each win some.
//! It cannot change the guest's XML, so it drops the grants, and QEMU gets newer ones on the socket.
//!
//! At a migration's destination, `migrate` writes handover grants into the XML. libvirt runs `prepare`
//! there too, which must not fence the source. So that leaves a disk with a grant alone.
//!
//! Every rightful successor of the guest thus comes with a claim, so each claim locks the disk.

mod domain;

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use twinsite_api::ExportName;
use twinsite_nbd::Terms;
use twinsite_settings::DEFAULT_SOCKET;

use self::domain::Disk;
use twinsite_nbd_client::{Claimed, Gateway};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// An address of a gateway, as guests' disks give it: HOST:PORT, or the path of a Unix socket. It
    /// may be repeated. Disks at other addresses are left alone, unless their names carry grants.
    #[arg(long, value_name = "ADDRESS", default_value = DEFAULT_SOCKET)]
    gateway: Vec<String>,
    /// This host's certificates, for disks that use TLS.
    #[arg(long, value_name = "DIR", default_value = "/etc/pki/libvirt-nbd")]
    certificates: PathBuf,
    /// The guest's name. Its XML is read from standard input.
    guest: String,
    /// What libvirt is about to do. Only `prepare` and `migrate` have an effect.
    operation: String,
    /// libvirt's further arguments, which are ignored.
    more: Vec<String>,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    // libvirt takes a hook that leaves its input unread for one that has failed.
    let xml = io::read_to_string(io::stdin()).context("cannot read the guest's XML")?;
    let done = match args.operation.as_str() {
        "prepare" => args.prepare(&xml),
        "migrate" => args.migrate(xml).and_then(|xml| Ok(io::stdout().write_all(xml.as_bytes())?)),
        _ => Ok(()),
    };
    done.with_context(|| format!("guest {} cannot have its disks", args.guest))
}

impl Args {
    fn prepare(&self, xml: &str) -> anyhow::Result<()> {
        // Over TCP the plain name is anonymous, and a claim would lock its own guest out.
        let gets_own_grant = |disk: &&Disk| disk.export.grant.is_none() && disk.is_on_socket();
        let disks = self.disks(xml)?;
        disks.iter().filter(gets_own_grant).try_for_each(|disk| self.claim(disk, false).map(drop))
    }

    fn migrate(&self, mut xml: String) -> anyhow::Result<String> {
        let has_identity = |disk: &&Disk| disk.export.grant.is_some() || disk.is_on_socket();
        // From the end, so that the places of the other names stay right.
        for disk in self.disks(&xml)?.iter().filter(has_identity).rev() {
            let export = match self.claim(disk, true)? {
                Claimed::Granted(export) => export,
                Claimed::Shared(_) => ExportName { grant: None, ..disk.export.clone() },
            };
            xml.replace_range(disk.place_of_name.clone(), &export.to_string());
        }
        Ok(xml)
    }

    fn disks(&self, xml: &str) -> anyhow::Result<Vec<Disk>> {
        // /var/run is /run, for example.
        let resolved =
            |address: &str| Path::new(address).canonicalize().unwrap_or_else(|_| address.into());
        let is_gateway =
            |address: &str| self.gateway.iter().any(|it| resolved(it) == resolved(address));
        let mut disks = domain::written_disks(xml).context("its XML is not valid")?;
        disks.retain(|disk| disk.export.grant.is_some() || is_gateway(&disk.address));
        Ok(disks)
    }

    fn claim(&self, disk: &Disk, is_handover: bool) -> anyhow::Result<Claimed> {
        let certificates = disk.uses_tls.then_some(&*self.certificates);
        Gateway { address: &disk.address, certificates }
            .claim(&disk.export, Terms { is_handover, locks: true })
    }
}
