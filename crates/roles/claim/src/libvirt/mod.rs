//! `twinsite libvirt-hook`: has all of a guest's disks claimed before libvirt starts its QEMU.
//!
//! libvirt saves and copies a guest's XML, so that is no place for a grant. The hook announces the guest to
//! the gateway of its machine, which makes the claims and keeps them for the guest's process. Every rightful
//! successor of the guest thus comes with a claim, so each claim locks the disk.
//!
//! The hook writes a migration's handovers into the XML only where no gateway can keep them: over TCP,
//! behind a proxy, and until an upgrade has been finalised.

mod domain;

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use twinsite_api::{Announced, Announcement, ExportName, GuestStep};
use twinsite_nbd::Terms;
use twinsite_nbd_client::{Claimed, Gateway};
use twinsite_settings::DEFAULT_SOCKET;

use self::domain::Disk;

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
    /// What libvirt is about to do. Only `prepare`, `migrate`, `restore` and `release` have an effect.
    operation: String,
    /// libvirt's further arguments, which are ignored.
    more: Vec<String>,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    // libvirt takes a hook that leaves its input unread for one that has failed.
    let xml = io::read_to_string(io::stdin()).context("cannot read the guest's XML")?;
    let operation: fn(&Guest) -> _ = match args.operation.as_str() {
        "prepare" => |guest| guest.prepare(),
        "migrate" => |guest| guest.migrate(),
        "restore" => |guest| guest.restore(),
        // Claims also expire, and a guest must be able to stop without its gateway.
        "release" => |guest| guest.mention(GuestStep::Release).or(Ok(())),
        _ => return Ok(()),
    };
    Guest::new(args, &xml)
        .and_then(|guest| operation(&guest))
        .with_context(|| format!("guest {} cannot have its disks", args.guest))
}

struct Guest<'a> {
    args: &'a Args,
    xml: &'a str,
    disks: Vec<Disk>,
    /// Those of this machine's gateways, by their [`resolved`] paths.
    sockets: BTreeMap<PathBuf, &'a str>,
}

/// /var/run is /run, for example.
fn resolved(socket: &str) -> PathBuf {
    Path::new(socket).canonicalize().unwrap_or_else(|_| socket.into())
}

fn plain_name(disk: &Disk) -> ExportName {
    ExportName { grant: None, ..disk.export.clone() }
}

impl<'a> Guest<'a> {
    fn new(args: &'a Args, xml: &'a str) -> anyhow::Result<Guest<'a>> {
        let disks = domain::disks(xml).context("its XML is not valid")?;
        let sockets = args.gateway.iter().filter(|it| it.contains('/'));
        Ok(Guest { args, xml, disks, sockets: sockets.map(|it| (resolved(it), &**it)).collect() })
    }

    fn prepare(&self) -> anyhow::Result<()> {
        for socket in self.sockets.values() {
            if self.announce(socket, GuestStep::Prepare)?.is_none() {
                // The gateway has yet to be upgraded. It gives each lock to the next process that writes.
                let is_plain = |disk: &&Disk| disk.is_written && disk.export.grant.is_none();
                for disk in self.disks_at(socket).filter(is_plain) {
                    self.claim(disk, false)?;
                }
            }
        }
        Ok(())
    }

    fn migrate(&self) -> anyhow::Result<()> {
        let mut keep_claims = Vec::new();
        for (path, socket) in &self.sockets {
            let answer = self.announce(socket, GuestStep::Expect)?;
            keep_claims.extend(answer.filter(|it| !it.needs_names).map(|_| path));
        }
        self.print_renamed(|disk| {
            let has_identity = self.is_local(disk) || disk.export.grant.is_some();
            if disk.is_written && has_identity && !keep_claims.contains(&&resolved(&disk.address)) {
                Ok(self.claim(disk, true)?.or(Some(plain_name(disk))))
            } else {
                Ok(self.is_local(disk).then(|| plain_name(disk)))
            }
        })
    }

    /// The gateway ignores a grant that is left in a name, but a release that it may go back to does not.
    fn restore(&self) -> anyhow::Result<()> {
        self.mention(GuestStep::Restore)?;
        let is_stale = |disk: &Disk| self.is_local(disk) && disk.export.grant.is_some();
        if self.disks.iter().any(is_stale) {
            self.print_renamed(|disk| Ok(is_stale(disk).then(|| plain_name(disk))))?;
        }
        Ok(())
    }

    /// Gives libvirt the XML with the new names of those disks that have one.
    fn print_renamed(
        &self,
        new_name: impl Fn(&Disk) -> anyhow::Result<Option<ExportName>>,
    ) -> anyhow::Result<()> {
        let mut xml = self.xml.to_owned();
        // From the end, so that the places of the other names stay right.
        for disk in self.disks.iter().rev() {
            if let Some(export) = new_name(disk)? {
                xml.replace_range(disk.place_of_name.clone(), &export.to_string());
            }
        }
        Ok(io::stdout().write_all(xml.as_bytes())?)
    }

    fn is_local(&self, disk: &Disk) -> bool {
        self.sockets.contains_key(&resolved(&disk.address))
    }

    fn mention(&self, step: GuestStep) -> anyhow::Result<()> {
        for socket in self.sockets.values().filter(|it| self.disks_at(it).next().is_some()) {
            self.announce(socket, step)?;
        }
        Ok(())
    }

    fn disks_at(&self, socket: &str) -> impl Iterator<Item = &Disk> {
        let path = resolved(socket);
        self.disks.iter().filter(move |disk| resolved(&disk.address) == path)
    }

    /// A guest that writes no disk there is announced too, since it may be given one. But it must start
    /// without that gateway.
    fn announce(&self, socket: &str, step: GuestStep) -> anyhow::Result<Option<Announced>> {
        let [written, others] = [true, false].map(|is_written| {
            let disks = self.disks_at(socket).filter(|it| it.is_written == is_written);
            Vec::from_iter(disks.map(|it| it.export.to_string()))
        });
        let guest = Announcement::guest_at(&self.args.guest, socket);
        let (uuid, is_needed) = (domain::uuid_of_emulator(self.xml), !written.is_empty());
        self.gateway(socket, self.disks_at(socket).any(|it| it.uses_tls))
            .announce(&Announcement { guest, uuid, step, written, others })
            .or_else(|error| if is_needed { Err(error) } else { Ok(None) })
    }

    /// A shared volume has nothing to claim.
    fn claim(&self, disk: &Disk, is_handover: bool) -> anyhow::Result<Option<ExportName>> {
        let gateway = self.gateway(&disk.address, disk.uses_tls);
        Ok(match gateway.claim(&disk.export, Terms { is_handover, locks: true })? {
            Claimed::Granted(export) => Some(export),
            Claimed::Shared(_) => None,
        })
    }

    fn gateway<'b>(&'b self, address: &'b str, uses_tls: bool) -> Gateway<'b> {
        Gateway { address, certificates: uses_tls.then_some(&*self.args.certificates) }
    }
}
