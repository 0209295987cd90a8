//! The gateway's NBD listener, and the access control for its exports.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::os::unix::net::UnixStream;
use std::path::Path;

use anyhow::Context;
use tokio::net::UnixListener;
use twinsite_api::sync::Listing;
use twinsite_identity::Credential;
use twinsite_nbd::{Listener, Tls};
use twinsite_protocol::types::fence::{Attachment, NameHash};
use twinsite_settings::{GatewaySettings, NbdAddress, NbdTls};

use super::backend::Purpose;
use crate::process;

/// Decides which volumes a client may use. A host may use the volumes that are attached to it. A
/// volume that is attached to this gateway is available to all of its clients.
#[derive(Clone)]
pub(super) struct ExportAcl {
    pub(super) gateway: String,
    pub(super) serve_unattached: bool,
}

impl ExportAcl {
    pub(super) fn new(settings: &GatewaySettings, credential: &Credential) -> ExportAcl {
        let gateway = credential.identity().name().to_owned();
        ExportAcl { gateway, serve_unattached: settings.serve_unattached }
    }

    /// Whether a client may use the volume. `host` is the name in the client's certificate.
    pub(super) fn allows(&self, listing: &Listing, host: Option<&str>) -> bool {
        self.serve_unattached || self.attachment(listing, host).epoch().is_some()
    }

    pub(super) fn allows_for(
        &self,
        purpose: Purpose,
        listing: &Listing,
        host: Option<&str>,
    ) -> bool {
        purpose == Purpose::Departure || self.allows(listing, host)
    }

    /// The attachment that a new connection writes under: its host's own, or else the gateway's.
    pub(super) fn attachment(&self, listing: &Listing, host: Option<&str>) -> Attachment {
        let epoch_of = |name: &str| listing.hosts.get(name).copied();
        let heard = |name: &str| listing.revoked.last_detachment(NameHash::of(name));
        let own = host.and_then(|host| Some(Attachment::Host(epoch_of(host)?, heard(host))));
        let gateway = NameHash::of(&self.gateway);
        own.or_else(|| {
            Some(Attachment::Gateway(epoch_of(&self.gateway)?, gateway, heard(&self.gateway)))
        })
        .unwrap_or_else(|| listing.revoked.unattached(gateway))
    }
}

pub(super) fn tls(settings: &GatewaySettings, credential: &Credential) -> Tls {
    match settings.nbd_tls {
        NbdTls::Offered => Tls::offered(credential),
        NbdTls::BeyondLoopback => Tls::required_beyond_loopback(credential),
        NbdTls::Required => Tls::required(credential),
    }
}

pub(super) async fn listen(settings: &GatewaySettings) -> anyhow::Result<Listener> {
    let mut listeners = Vec::new();
    for address in settings.nbd_addresses() {
        listeners.push(listen_on(address).await?);
    }
    Ok(Listener::Several(listeners))
}

async fn listen_on(address: NbdAddress<'_>) -> anyhow::Result<Listener> {
    match address {
        NbdAddress::Tcp(address) => process::listen(address).await.map(Listener::Tcp),
        NbdAddress::Unix(path) => {
            let listener =
                bind(path).with_context(|| format!("cannot listen on {}", path.display()))?;
            tracing::info!("listening on {}", path.display());
            Ok(Listener::Unix(listener))
        }
    }
}

/// Binds a Unix socket. It replaces a socket that a dead process left, but no other file.
fn bind(path: &Path) -> io::Result<UnixListener> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let is_socket = fs::symlink_metadata(path).is_ok_and(|it| it.file_type().is_socket());
    let refuses =
        || UnixStream::connect(path).is_err_and(|it| it.kind() == ErrorKind::ConnectionRefused);
    if is_socket && refuses() {
        fs::remove_file(path)?;
    }
    let listener = UnixListener::bind(path)?;
    fs::set_permissions(path, Permissions::from_mode(0o660))?;
    Ok(listener)
}
