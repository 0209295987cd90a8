//! `twinsite libvirt-hook`: tells this machine's gateway of each guest that libvirt starts.
//!
//! libvirt saves and copies a guest's XML, so that is no place for a grant. The gateway makes the claims,
//! and gives them to the guest's process. The hook writes a migration's handovers into the XML only where
//! no gateway can see that process: over TCP, and behind a proxy. A run's [`mark`] opens no disk.

mod domain;
mod ending;
mod gateways;
pub mod keeper;
mod mark;
mod notes;
mod waiting;

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use twinsite_api::{Announcement, ExportName, GuestEnding, GuestStep};
use twinsite_nbd::Terms;
use twinsite_nbd_client::Claimed;
use twinsite_settings::DEFAULT_SOCKET;

use self::domain::{Disk, Domain, Usage};
use self::gateways::{Dialler, resolved};
use self::notes::Note;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// An address of a gateway, as guests' disks give it: HOST:PORT, or the path of a Unix socket. It
    /// may be repeated. Disks at other addresses are left alone, unless their names carry grants.
    #[arg(long, value_name = "ADDRESS", default_value = DEFAULT_SOCKET)]
    gateway: Vec<String>,
    #[command(flatten)]
    dialler: Dialler,
    /// How long a start waits for its volumes to serve. One that libvirt makes at boot is put off instead.
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = humantime::parse_duration)]
    wait: Duration,
    /// The folder of libvirt's logs of guests, which say whether a guest was saved.
    #[arg(long, value_name = "DIR", default_value = "/var/log/libvirt/qemu")]
    logs: PathBuf,
    /// The guest's name. Its XML is read from standard input.
    guest: String,
    /// What libvirt is doing. Only `migrate`, `restore`, `prepare`, `started` and `release` have an effect.
    operation: String,
    /// libvirt's further arguments.
    more: Vec<String>,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    if args.operation == mark::OPERATION {
        return mark::set(&args.guest, &args.more);
    }
    // libvirt takes a hook that leaves its input unread for one that has failed.
    let xml = io::read_to_string(io::stdin()).context("cannot read the guest's XML")?;
    let operation: fn(&Guest) -> _ = match args.operation.as_str() {
        "migrate" => |guest| guest.migrate(),
        "restore" => |guest| guest.restore(),
        "prepare" => |guest| guest.prepare(),
        "started" => |guest| guest.started(),
        "release" => |guest| guest.release(),
        _ => return Ok(()),
    };
    Guest::new(args, &xml)
        .and_then(|guest| operation(&guest))
        .with_context(|| format!("guest {} cannot have its disks", args.guest))
}

struct Guest<'a> {
    args: &'a Args,
    xml: &'a str,
    domain: Domain,
    /// Those of this machine's gateways, by their [`resolved`] paths.
    sockets: BTreeMap<PathBuf, &'a str>,
}

fn plain_name(disk: &Disk) -> ExportName {
    ExportName { grant: None, ..disk.export.clone() }
}

impl<'a> Guest<'a> {
    fn new(args: &'a Args, xml: &'a str) -> anyhow::Result<Guest<'a>> {
        let domain = Domain::parse(xml).context("its XML is not valid")?;
        let sockets = args.gateway.iter().filter(|it| it.contains('/'));
        Ok(Guest { args, xml, domain, sockets: sockets.map(|it| (resolved(it), &**it)).collect() })
    }

    fn prepare(&self) -> anyhow::Result<()> {
        self.await_turn()?;
        let ending = ending::of_last_run(&self.log());
        self.announce(GuestStep::Prepare, ending, &self.domain.mark.follows).map(drop)
    }

    /// libvirt kills the guest if this fails, so only a guest that cannot have its disks makes it do so.
    fn started(&self) -> anyhow::Result<()> {
        let announce = || self.announce(GuestStep::Started, None, &[]);
        let grants = announce().or_else(|_| self.await_gateways().and_then(|()| announce()))?;
        [Note::Due, Note::Suspended].iter().for_each(|it| it.clear(&self.args.guest));
        let id = self.domain.id.as_deref().filter(|_| !grants.is_empty());
        if let Some(Err(error)) = id.map(|id| mark::set_later(id, &grants)) {
            tracing::warn!("guest {} has no mark: {error:#}", self.args.guest);
        }
        Ok(())
    }

    /// The grants under which the guest's memory has run. A disk may have been plugged in by a claimed name.
    fn former_grants(&self) -> Vec<String> {
        let mark = &self.domain.mark.grants;
        let disks = self.domain.disks.iter().filter(|it| self.is_local(it) && !mark.is_empty());
        let named = disks.filter_map(|it| it.export.grant.map(|it| it.to_string()));
        mark.iter().cloned().chain(named).collect()
    }

    fn migrate(&self) -> anyhow::Result<()> {
        self.note_boot_is_over();
        self.announce(GuestStep::Expect, None, &[])?;
        self.print_renamed(|disk| {
            if self.is_local(disk) {
                Ok(Some(plain_name(disk)))
            } else if disk.usage == Usage::Written && disk.export.grant.is_some() {
                self.claim_handover(disk).map(Some)
            } else {
                Ok(None)
            }
        })
    }

    /// The gateway ignores a grant that is left in a name, but a release that it may go back to does not.
    fn restore(&self) -> anyhow::Result<()> {
        self.await_turn()?;
        self.announce(GuestStep::Restore, ending::of_last_run(&self.log()), &self.former_grants())?;
        let is_stale = |disk: &Disk| self.is_local(disk) && disk.export.grant.is_some();
        if self.domain.mark.place.is_some() || self.domain.disks.iter().any(is_stale) {
            self.print_renamed(|disk| Ok(is_stale(disk).then(|| plain_name(disk))))?;
        }
        Ok(())
    }

    fn release(&self) -> anyhow::Result<()> {
        self.note_boot_is_over();
        let ending = match self.args.more.get(1).filter(|it| *it != "-") {
            Some(reason) => ending::of_reason(reason),
            None => ending::of_last_process(&self.log()),
        };
        self.announce(GuestStep::Release, ending, &self.domain.mark.grants).map(drop)
    }

    fn log(&self) -> String {
        ending::read_log(&self.args.logs, &self.args.guest)
    }

    /// Gives libvirt the XML with the new names of those disks that have one, and the mark of a new run.
    fn print_renamed(
        &self,
        new_name: impl Fn(&Disk) -> anyhow::Result<Option<ExportName>>,
    ) -> anyhow::Result<()> {
        let (mut xml, mark) = (self.xml.to_owned(), self.domain.mark.place.clone());
        let mut edits = Vec::from_iter(mark.map(|it| (it, mark::following(&self.former_grants()))));
        for disk in &self.domain.disks {
            edits.extend(new_name(disk)?.map(|it| (disk.place_of_name.clone(), it.to_string())));
        }
        // From the end, so that the other places stay right.
        edits.sort_by_key(|(place, _)| std::cmp::Reverse(place.start));
        edits.into_iter().for_each(|(place, text)| xml.replace_range(place, &text));
        Ok(io::stdout().write_all(xml.as_bytes())?)
    }

    fn is_local(&self, disk: &Disk) -> bool {
        self.sockets.contains_key(&resolved(&disk.address))
    }

    /// A guest is announced even to a gateway at which it has no disk, since it may be given one. Returns
    /// the grants for its new mark.
    fn announce(
        &self,
        step: GuestStep,
        ending: Option<GuestEnding>,
        mark: &[String],
    ) -> anyhow::Result<Vec<String>> {
        let mut grants = Vec::new();
        for socket in self.sockets.values() {
            let names = |usages| self.domain.exports_at(socket, usages);
            let announcement = Announcement {
                guest: Announcement::guest_at(&self.args.guest, socket),
                uuid: self.domain.uuid_of_emulator.clone(),
                name: Some(self.args.guest.clone()),
                identity: self.domain.uuid.clone(),
                step,
                written: names(&[Usage::Written]),
                others: names(&[Usage::Read, Usage::Shareable]),
                shareable: names(&[Usage::Shareable]),
                is_post_copy: self.domain.is_post_copy,
                ending,
                mark: mark.to_vec(),
            };
            let uses_tls = self.domain.disks_at(socket).any(|it| it.uses_tls);
            let told = self.args.dialler.call(socket, uses_tls, |it| it.announce(&announcement));
            if announcement.needs_gateway() {
                grants.extend(told?.mark);
            }
        }
        Ok(grants)
    }

    /// A shared volume has nothing to claim.
    fn claim_handover(&self, disk: &Disk) -> anyhow::Result<ExportName> {
        let terms =
            Terms { is_handover: true, is_post_copy: self.domain.is_post_copy, locks: true };
        Ok(
            match self
                .args
                .dialler
                .call(&disk.address, disk.uses_tls, |it| it.claim(&disk.export, terms))?
            {
                Claimed::Granted(export) => export,
                Claimed::Shared(_) => plain_name(disk),
            },
        )
    }
}
