//! The gateway's NBD listener, and the access control for its exports.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, UnixListener};
use twinsite_api::sync::Listing;
use twinsite_identity::Credential;
use twinsite_nbd::{Listener, Tls};
use twinsite_protocol::types::fence::{Attachment, NameHash};
use twinsite_settings::{GatewaySettings, NbdAddress, NbdTls};

use super::backend::Purpose;
use super::caretaker::Bequest;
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

/// What leads hosts to a listening socket.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) enum Place {
    Tcp(String),
    /// The file has a device and an inode unless it has been deleted.
    Unix(PathBuf, Option<(u64, u64)>),
}

impl Place {
    fn now_at(address: NbdAddress<'_>) -> Place {
        match address {
            NbdAddress::Tcp(address) => Place::Tcp(address.into()),
            NbdAddress::Unix(path) => {
                Place::Unix(path.into(), path.metadata().ok().map(|it| (it.dev(), it.ino())))
            }
        }
    }

    fn is_intact(&self) -> bool {
        let Place::Unix(path, _) = self else { return true };
        *self == Place::now_at(NbdAddress::Unix(path))
    }
}

/// Holds the listening sockets open for the next run.
pub(super) struct Sockets(Vec<(Place, OwnedFd)>);

impl Sockets {
    /// Goes on with the last run's sockets if they are just those that are wanted, and then also returns for
    /// how long its writes live. Otherwise another run may have served hosts since.
    pub(super) async fn open(
        addresses: &[NbdAddress<'_>],
        bequest: Option<Bequest>,
    ) -> anyhow::Result<(Listener, Sockets, Option<Duration>)> {
        let places = || addresses.iter().copied().map(Place::now_at);
        let wanted = Vec::from_iter(places());
        let sockets = match bequest.filter(|it| it.sockets.iter().map(|it| &it.0).eq(&wanted)) {
            Some(Bequest { sockets, writes_live_for }) => (sockets, Some(writes_live_for)),
            None => {
                let mut bound = Vec::new();
                for address in addresses {
                    bound.push(listen_on(*address).await?);
                }
                (places().zip(bound).collect(), None)
            }
        };
        let listeners = sockets.0.iter().map(|(place, socket)| watch(place, socket));
        Ok((Listener::Several(listeners.collect::<Result<_, _>>()?), Sockets(sockets.0), sockets.1))
    }

    /// There is nothing to leave if somebody has deleted a socket's file, as a lab does when it goes down.
    pub(super) fn bequeath(self, writes_live_for: Duration) -> Option<Bequest> {
        let is_intact = self.0.iter().all(|(place, _)| place.is_intact());
        is_intact.then_some(Bequest { sockets: self.0, writes_live_for })
    }
}

fn watch(place: &Place, socket: &OwnedFd) -> io::Result<Listener> {
    // That makes this process the one that hosts see at the other end. Any backlog is cut to the limit.
    rustix::net::listen(socket, i32::MAX)?;
    match place {
        Place::Tcp(_) => TcpListener::from_std(socket.try_clone()?.into()).map(Listener::Tcp),
        Place::Unix(..) => UnixListener::from_std(socket.try_clone()?.into()).map(Listener::Unix),
    }
}

async fn listen_on(address: NbdAddress<'_>) -> anyhow::Result<OwnedFd> {
    match address {
        NbdAddress::Tcp(address) => Ok(process::listen(address).await?.into_std()?.into()),
        NbdAddress::Unix(path) => {
            let listener =
                bind(path).with_context(|| format!("cannot listen on {}", path.display()))?;
            tracing::info!("listening on {}", path.display());
            Ok(listener.into_std()?.into())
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
