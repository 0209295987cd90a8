//! Calls a gateway as this hypervisor's guests would.

use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::de::DeserializeOwned;
use twinsite_api::{Announcement, KeeperCall};
use twinsite_nbd_client::{Gateway, NeedsTls};

use super::domain::{Disk, Domain, Usage};

/// A gateway that runs answers sooner, even if it must wait both for a volume to serve and for its holder.
pub(super) const ANSWER_WAIT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, clap::Args)]
pub(super) struct Dialler {
    /// This host's certificates, for disks that use TLS.
    #[arg(long, value_name = "DIR", default_value = "/etc/pki/libvirt-nbd")]
    certificates: PathBuf,
}

impl Dialler {
    /// A disk also uses TLS if that is libvirt's default, which the XML does not show.
    pub(super) fn call<T>(
        &self,
        address: &str,
        uses_tls: bool,
        ask: impl Fn(Gateway) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let ask =
            |tls: bool| ask(Gateway { address, certificates: tls.then_some(&*self.certificates) });
        ask(uses_tls).or_else(|error| if error.is::<NeedsTls>() { ask(true) } else { Err(error) })
    }

    /// A gateway of 0.4.1 knows of no guest, and of no obstacle.
    pub(super) fn ask<T: DeserializeOwned + Default>(
        &self,
        socket: &str,
        call: &KeeperCall,
        timeout: Duration,
    ) -> anyhow::Result<T> {
        let answer = self.call(socket, false, |it| it.call(call, timeout))?;
        Ok(answer.map(|it| serde_json::from_slice(&it)).transpose()?.unwrap_or_default())
    }
}

/// /var/run is /run, for example.
pub(super) fn resolved(socket: &str) -> PathBuf {
    Path::new(socket).canonicalize().unwrap_or_else(|_| socket.into())
}

impl Domain {
    pub(super) fn disks_at(&self, socket: &str) -> impl Iterator<Item = &Disk> + use<'_> {
        let socket = resolved(socket);
        self.disks.iter().filter(move |it| resolved(&it.address) == socket)
    }

    /// Its disks there, and then its snapshots.
    pub(super) fn sources_at(&self, socket: &str) -> impl Iterator<Item = &Disk> + use<'_> {
        let socket = resolved(socket);
        self.disks.iter().chain(&self.snapshots).filter(move |it| resolved(&it.address) == socket)
    }

    fn read_at(&self, socket: &str) -> Vec<String> {
        let read = self.sources_at(socket).filter(|it| it.usage == Usage::Read);
        read.map(|it| it.export.to_string()).collect()
    }

    pub(super) fn exports_at(&self, socket: &str, usages: &[Usage]) -> Vec<String> {
        let those = self.disks_at(socket).filter(|it| usages.contains(&it.usage));
        those.map(|it| it.export.to_string()).collect()
    }

    pub(super) fn may_start_at(&self, socket: &str) -> KeeperCall {
        KeeperCall::MayStart {
            identity: self.uuid.clone().unwrap_or_default(),
            written: self.exports_at(socket, &[Usage::Written, Usage::Shareable]),
            read: self.read_at(socket),
        }
    }

    /// It names the written disks of all sockets, since the gateway may have several.
    pub(super) fn may_resume_at(&self, socket: &str, name: &str) -> KeeperCall {
        let written = self.disks.iter().filter(|it| it.usage != Usage::Read);
        KeeperCall::MayResume {
            guest: Announcement::guest_at(name, socket),
            written: written.map(|it| it.export.to_string()).collect(),
            read: self.read_at(socket),
        }
    }
}
