//! The configuration file of each role: `twinsite ROLE --config FILE`.
//!
//! An address is `HOST:PORT` as seen from the process that reads the file, which is how the lab
//! routes traffic through its link. A `credential` is a file from `twinsite certificates`.
//! A `manager` may be several addresses, with commas between them. Where `metrics` is given,
//! metrics and health are served there to anybody who can connect.

mod check;
mod faults;
mod peers;
mod size;

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

pub use check::{Check, Problem};
pub use faults::{Cuts, DiskFaults, FaultFile};
pub use peers::Peers;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use size::parse_size;
use twinsite_protocol::types::ids::{GatewayId, NodeId, Site, WitnessId};

/// The most lanes in a process.
pub const LANES_MAX: u8 = 16;

/// The lanes that a node runs by default on so many cores. Each keeps two threads busy.
pub fn lanes_for_cores(cores: usize) -> u8 {
    (cores / 2).clamp(1, 4) as u8
}

/// Whether a folder is on tmpfs, where no read, write or sync waits for a disk.
pub fn is_in_memory(dir: &Path) -> bool {
    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
    rustix::fs::statfs(dir).is_ok_and(|it| it.f_type == TMPFS_MAGIC)
}

/// The configuration file of `twinsite node`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSettings {
    /// The number in its certificate.
    pub id: NodeId,
    /// The folder for all that it stores.
    pub dir: PathBuf,
    /// Its file from `twinsite certificates`.
    pub credential: PathBuf,
    /// Where it takes connections, as `HOST:PORT`.
    pub listen: String,
    /// The manager's `HOST:PORT`, or several with commas between them.
    pub manager: String,
    /// Serves metrics and health, for alerts and health checks. It is off because it answers
    /// anybody who can connect, so turn it on where the monitoring has a network that you trust.
    /// The gain was not measured. An idle node with 12,000 groups took 0.7 to 1.4% of a core, and
    /// 1.4% when it was scraped every second. See `journal/counting-on-the-write-path.md`.
    pub metrics: Option<SocketAddr>,
    /// Turns on encryption at rest, with the master key that `twinsite key create` has put
    /// in this file. It is off because a node that has lost its key cannot start, and because the key must
    /// be kept off the disk that it protects. Turn it on, with an empty `dir`, if a disk may leave your
    /// hands. See `journal/encryption-at-rest.md`.
    pub master_key_file: Option<PathBuf>,
    /// Turns it on likewise, with a shell command that prints the master key, such as `clevis decrypt`.
    /// The command gets `master_key_file` on its standard input, if that is given too.
    pub master_key_command: Option<String>,
    /// The size of all the lanes' journals together. It is 512 MiB if not given.
    pub journal_bytes: Option<u64>,
    /// How many lanes to run, if not as many as suit the cores and the disk. A node always runs
    /// those that its folder has.
    pub lanes: Option<u8>,
    /// Whether data for the other site is compressed when that pays. It is unless this is false.
    pub compress: Option<bool>,
    /// Whether to busy-poll while writes come less than 0.2 ms apart, which saves about 60 µs for
    /// each wake-up. It is on with eight cores or more. With fewer it is off, because each thread that
    /// carries such writes keeps a core busy. Turn it on if those cores would otherwise be idle. See
    /// `journal/the-nodes-turn.md`.
    pub poll: Option<bool>,
    /// Lets a survivor that has two copies acknowledge a write once both have it, which saves the round
    /// trip to the witness. It is off because the last writes are then not counted as at risk, can be
    /// lost in silence if both disks go back, and can be taken just after the site is isolated. Turn it
    /// on if the witness is too far away for the hosts to run during a split. See
    /// `journal/one-trip-at-a-survivor.md`.
    pub record_at_sibling: Option<bool>,
    /// Names a file of [`DiskFaults`], with which a test breaks this node's disk without root.
    /// There is no gain to measure. It is off because whoever can write that file can stop the
    /// node, so set it only in a lab. See `journal/lab-processes.md`.
    pub disk_faults_file: Option<PathBuf>,
    /// Names a file of [`Cuts`]. It is off for the same reason, and likewise only for a lab.
    pub cuts_file: Option<PathBuf>,
    /// Where the other nodes' addresses are cached. With it the process gets those from the manager,
    /// announces its own, and renews its certificate, so that nobody edits `nodes`. It is off because
    /// it needs a manager with `joining`. `twinsite join` turns it on. See `journal/joining.md`.
    pub peers_file: Option<PathBuf>,
    /// Every node of both sites. With a `peers_file`, only a node's own entry is needed.
    pub nodes: Vec<NodeEntry>,
    /// Every witness.
    pub witnesses: Vec<WitnessEntry>,
}

impl NodeSettings {
    /// The node's site, from its own entry in `nodes`.
    pub fn site(&self) -> Option<Site> {
        self.nodes.iter().find(|node| node.id == self.id).map(|node| node.site)
    }
}

/// The configuration file of `twinsite gateway`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewaySettings {
    /// The number in its certificate.
    pub id: GatewayId,
    /// `a` or `b`.
    pub site: Site,
    /// The folder for all that it stores.
    pub dir: PathBuf,
    /// Its file from `twinsite certificates`.
    pub credential: PathBuf,
    /// An address, or the absolute path of a Unix socket.
    pub nbd: Option<String>,
    /// The absolute path of a Unix socket, to listen on beside `nbd`. If neither is given, it is
    /// [`DEFAULT_SOCKET`].
    pub nbd_socket: Option<PathBuf>,
    /// Allows `nbd` to be an address that other machines can reach, so that their hosts need no
    /// gateway of their own. It is off because most hosts have one, and strangers could reach the
    /// port too. Turn it on for hosts that have none. No gain was measured. The choice has no
    /// journal entry of its own: `journal/bugs/X1-stranger-stops-gateway.md` shows what a stranger
    /// at that port could do.
    #[serde(default)]
    pub nbd_beyond_loopback: bool,
    /// One of `offered`, `beyond-loopback` and `required`.
    /// Requiring TLS keeps out every client without a host's certificate, a detached host among
    /// them. By default it is required only beyond loopback, so that guests on the gateway's own
    /// machine need no certificate. Require it of all if you do not trust that machine's users.
    /// Neither gain nor cost was measured for NBD. See `journal/bugs/L9-detached-host-writes-on.md`.
    #[serde(default)]
    pub nbd_tls: NbdTls,
    /// Serves every volume to every client, which saves `volume attach`. That gain was not
    /// measured. It is off because any client could then read and write any volume, so turn it on
    /// only in a lab. It also needs `twinsite credential allow NAME --all-volumes`. See `journal/bugs/L9-detached-host-writes-on.md`.
    #[serde(default)]
    pub serve_unattached: bool,
    /// Lets a client write over TCP by a volume's plain name, with no `twinsite claim`. It is off because
    /// nothing tells such a client from one that it has replaced, whose late writes can then land. Turn it on
    /// for hosts that cannot claim. If it is not given, it is on only in a lab.
    /// See `journal/no-write-without-a-grant.md`.
    pub anonymous_writes: Option<bool>,
    /// Where it listens for NVMe/TCP, as the `IP:PORT` that hosts are to use. That gives any Linux host several
    /// paths. It is off unless it is given, because that data is not encrypted. Turn it on in a network that only
    /// your hosts reach. See `journal/serving-nvme.md`.
    pub nvme: Option<SocketAddr>,
    /// The manager's `HOST:PORT`, or several with commas between them.
    pub manager: String,
    /// Off unless it is given, as [for a node](NodeSettings::metrics).
    pub metrics: Option<SocketAddr>,
    /// How many lanes to run, if not as many as suit the cores. It may change at any start.
    pub lanes: Option<u8>,
    /// As [for a node](NodeSettings::compress).
    pub compress: Option<bool>,
    /// Off with fewer than eight cores, as [for a node](NodeSettings::poll).
    pub poll: Option<bool>,
    /// Spares this gateway's reads the round trip to the other site, or to the witness. It is off
    /// because reads can then be stale for up to 0.8 s after a failover, if the gateway's clock and its
    /// node's both stand still, or another node's or the witness's runs fast. Turn it on if no
    /// hypervisor can pause the gateway together with a node. See `journal/contended-writes.md`.
    pub local_reads: Option<bool>,
    /// Spares each write the sync of the gateway's own disk, which took 0.6 to 1.4 ms on a virtual one.
    /// It is off because a gateway that crashes then forgets its last 0.1 s of writes, and so cannot tell
    /// if the disks of both sites lose those too. Turn it on if the gateway's disk is slow, and the nodes'
    /// disks honour syncs and are never restored from snapshots. See `journal/the-gateways-ring.md`.
    pub save_in_background: Option<bool>,
    /// Only for a lab, as [for a node](NodeSettings::cuts_file).
    pub cuts_file: Option<PathBuf>,
    /// Off unless the gateway has joined, as [for a node](NodeSettings::peers_file).
    pub peers_file: Option<PathBuf>,
    /// Every node of both sites. With a `peers_file`, only a node's own entry is needed.
    pub nodes: Vec<NodeEntry>,
}

/// Whether NBD clients must use TLS.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum NbdTls {
    Offered,
    /// Required of clients on other machines, and offered to the rest.
    #[default]
    BeyondLoopback,
    /// Clients must use TLS and show a host's certificate.
    Required,
}

/// Where a gateway listens for NBD clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NbdAddress<'a> {
    Tcp(&'a str),
    Unix(&'a Path),
}

/// It is set in the environment of a lab's processes.
pub const LAB_VARIABLE: &str = "TWINSITE_LAB_PROCESS";

/// In the environment of a lab's gateway, it has the address for NVMe/TCP.
pub const LAB_NVME_VARIABLE: &str = "TWINSITE_LAB_NVME";

/// Where a gateway listens, and where `twinsite claim` looks for one, unless they are told otherwise.
pub const DEFAULT_SOCKET: &str = "/run/twinsite/nbd";

impl<'a> From<&'a str> for NbdAddress<'a> {
    fn from(text: &'a str) -> NbdAddress<'a> {
        if text.starts_with('/') { NbdAddress::Unix(text.as_ref()) } else { NbdAddress::Tcp(text) }
    }
}

impl GatewaySettings {
    /// At least one, with `nbd_socket` first.
    pub fn nbd_addresses(&self) -> Vec<NbdAddress<'_>> {
        let default = self.nbd.is_none().then_some(DEFAULT_SOCKET.as_ref());
        let socket = self.nbd_socket.as_deref().or(default).map(NbdAddress::Unix);
        socket.into_iter().chain(self.nbd.as_deref().map(NbdAddress::from)).collect()
    }

    /// The choice of `anonymous_writes`. A lab's files leave the key out, since older
    /// releases would refuse it.
    pub fn allows_anonymous_writes(&self) -> bool {
        self.anonymous_writes.unwrap_or(self.cuts_file.is_some())
    }

    /// The choice of `nvme`. A lab makes it by [`LAB_NVME_VARIABLE`], since older releases would refuse the key.
    pub fn nvme_address(&self) -> Option<SocketAddr> {
        self.nvme.or_else(|| {
            self.cuts_file.as_ref().and(std::env::var(LAB_NVME_VARIABLE).ok())?.parse().ok()
        })
    }

    /// The Unix socket beside which the grants of local processes are recorded.
    pub fn socket(&self) -> Option<&Path> {
        if let NbdAddress::Unix(path) = self.nbd_addresses()[0] { Some(path) } else { None }
    }
}

/// The configuration file of `twinsite witness`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WitnessSettings {
    /// The number in its certificate.
    pub id: WitnessId,
    /// The folder for all that it stores.
    pub dir: PathBuf,
    /// Its file from `twinsite certificates`.
    pub credential: PathBuf,
    /// Where it takes connections, as `HOST:PORT`.
    pub listen: String,
    /// The manager's `HOST:PORT`, or several with commas between them.
    pub manager: String,
    /// Off unless it is given, as [for a node](NodeSettings::metrics).
    pub metrics: Option<SocketAddr>,
    /// Has the manager renew the certificate. It is off because it needs a manager with `joining`.
    /// `twinsite init` turns it on. See `journal/joining.md`.
    pub renew: Option<bool>,
}

/// The configuration file of `twinsite manager`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ManagerSettings {
    /// The folder for all that it stores.
    pub dir: PathBuf,
    /// Its file from `twinsite certificates`.
    pub credential: PathBuf,
    /// Serves the API to operators and to the other roles.
    pub listen: String,
    /// Off unless it is given, as [for a node](NodeSettings::metrics).
    pub metrics: Option<SocketAddr>,
    /// A node that stays away this long is rebuilt elsewhere. Ten minutes if not given.
    pub repair_after_seconds: Option<u64>,
    /// Lets every gateway reach every volume, unless `twinsite credential allow` has limited it. That saves
    /// running the command for each. It is off because a thief with any gateway's credential could then
    /// read everything, so turn it on only in a lab. See `journal/what-a-gateway-reaches.md`.
    pub trust_gateways: Option<bool>,
    /// Lets a browser open the console, and a script call the API, with a token instead of a
    /// certificate. That gain was not measured. It is off because it is a second way in, without
    /// TLS. Turn it on if you want the console. Watching that every second took the manager from 8
    /// or 9% of a core to 14%. See `journal/console-asks-for-a-page.md`.
    pub local: Option<LocalApi>,
    /// Without it the catalog is in `dir`, and this is the only manager. With it, `status` answered
    /// 6.9 to 7.5 s after the loss of the witness's site, instead of never. It is off because it
    /// needs an etcd cluster. Turn it on if `status` and `group promote` must outlive the manager's
    /// site. See `journal/catalog-on-etcd.md`.
    pub etcd: Option<EtcdSettings>,
    /// Lets machines join with a token, and renews their certificates, so that each takes one command.
    /// It is off because whoever controls the manager's machine can then pass for anybody.
    /// `twinsite init` turns it on. See `journal/joining.md`.
    pub joining: Option<Joining>,
    /// Every node of both sites, but for those that join.
    pub nodes: Vec<NodeEntry>,
}

impl ManagerSettings {
    /// The choice of `trust_gateways`. A lab makes it by [`LAB_VARIABLE`], since older releases would refuse the key.
    pub fn trusts_gateways(&self) -> bool {
        self.trust_gateways.unwrap_or_else(|| std::env::var_os(LAB_VARIABLE).is_some())
    }
}

/// What a manager needs in order to let machines join.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Joining {
    /// The file `authority.key`.
    pub authority: PathBuf,
    /// The `manager` of a process that joins. Tokens name the first address.
    pub manager: String,
    /// The `witnesses` of a node that joins.
    pub witnesses: Vec<WitnessEntry>,
    /// How long a certificate lasts. It is renewed after a twelfth of that. A year if not given.
    pub certificate_seconds: Option<NonZeroU32>,
}

/// How a manager reaches the etcd cluster that holds the catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EtcdSettings {
    /// Where each member serves its clients, the nearest first.
    pub members: Vec<String>,
    /// A manager's, from etcd's own authority.
    pub credential: PathBuf,
    /// The other managers make way for this one. Turn it on for the one in the witness's site,
    /// which hears both sides of a split. That gain was not measured. It is off because only one
    /// manager should have it. See `journal/catalog-on-etcd.md`.
    #[serde(default)]
    pub preferred: bool,
}

/// A second listener for operators, with plain HTTP on loopback.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LocalApi {
    /// Where it takes connections, as `HOST:PORT`.
    pub listen: SocketAddr,
    /// Holds what an admin's requests must show.
    pub token_file: PathBuf,
    /// Holds a second token, with which one may only look. It is off because it is one more secret
    /// to keep. Turn it on for people who should watch the console and change nothing. There is no
    /// gain to measure. See `journal/console-asks-for-a-page.md`.
    pub viewer_token_file: Option<PathBuf>,
}

/// One node of the cluster, as a configuration file lists it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeEntry {
    /// The number in its certificate.
    pub id: NodeId,
    /// The name in its certificate.
    pub name: String,
    /// `a` or `b`.
    pub site: Site,
    /// Its `HOST:PORT`, as the process that reads this file reaches it.
    pub address: String,
    /// The manager keeps a site's copies in different racks. Other roles ignore it.
    pub rack: Option<String>,
    /// Likewise. A machine with several disks runs a node for each, and they share this label.
    pub host: Option<String>,
}

/// One witness, as a node's configuration file lists it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WitnessEntry {
    /// The number in its certificate.
    pub id: WitnessId,
    /// Its `HOST:PORT`, as the process that reads this file reaches it.
    pub address: String,
}

/// Why a configuration file could not be loaded.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error("cannot read {}: {reason}", path.display())]
    Read { path: PathBuf, reason: std::io::Error },
    #[error("{} is not valid: {reason}", path.display())]
    Parse { path: PathBuf, reason: Box<toml::de::Error> },
    #[error("{} is not valid: {reason}", path.display())]
    Check { path: PathBuf, reason: Problem },
}

pub fn load<T: Check + DeserializeOwned>(path: &Path) -> Result<T, LoadError> {
    let mut settings: T = parse(path)?;
    settings.check().map_err(|reason| LoadError::Check { path: path.into(), reason })?;
    settings.add_cached_nodes();
    Ok(settings)
}

pub fn parse<T: DeserializeOwned>(path: &Path) -> Result<T, LoadError> {
    let decode = |bytes: Vec<u8>| match encoding_rs::UTF_8.decode(&bytes) {
        (text, _, false) => Ok(text.into_owned()),
        _ => Err(std::io::Error::other("it is not Unicode; save it as UTF-8")),
    };
    let text = std::fs::read(path)
        .and_then(decode)
        .map_err(|reason| LoadError::Read { path: path.into(), reason })?;
    toml::from_str(&text)
        .map_err(|reason| LoadError::Parse { path: path.into(), reason: Box::new(reason) })
}
