//! A blocking client for operators and their tools.

use std::path::Path;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use twinsite_identity::Role;
use twinsite_protocol::ids::Site;
use ureq::http::Method;

use super::*;
use crate::standing::{Standing, canvass, listed};
use crate::sync::Excerpt;
use crate::{Name, transport};

/// What the console polls. It is no part of the stable API.
pub const OVERVIEW_PATH: &str = "/console/overview";

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const READ_TIMEOUT: Duration = Duration::from_secs(15);
/// Longer than the manager works on any change that makes no progress.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(120);
/// Long enough for etcd to elect a leader, and for a lost manager's lease to run out after that.
const SUCCESSION_PATIENCE: Duration = Duration::from_secs(20);
const SUCCESSION_POLL: Duration = Duration::from_millis(100);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "no answer from the manager at {url}: {reason}; check that it is running, and that the credential is of its cluster (I/O and failover go on without it)"
    )]
    Unreachable { url: String, reason: ureq::Error },
    #[error("{message}")]
    Refused { status: u16, message: String },
    #[error("{url} did not answer as a twinsite manager does: {reason}")]
    Garbled { url: String, reason: String },
}

#[derive(Clone)]
pub struct Client {
    /// Of each manager.
    urls: Vec<String>,
    agent: ureq::Agent,
    token: Option<String>,
}

impl Client {
    /// For the manager at `HOST:PORT`, or for the active one of several with commas between them.
    pub fn new(address: &str, access: Access) -> Client {
        let (scheme, agent, token) = match access {
            Access::Credential(it) => {
                ("https", transport::tls_agent(&it, Role::Manager, CONNECT_TIMEOUT), None)
            }
            Access::Token(token) => ("http", transport::plain_agent(CONNECT_TIMEOUT), Some(token)),
        };
        let urls = listed(address).map(|address| format!("{scheme}://{address}")).collect();
        Client { urls, agent, token }
    }

    /// `file` holds an admin's credential for an `https://` URL, and the token for an `http://` one.
    pub fn open(urls: &str, file: &Path) -> Result<Client, AccessError> {
        let loaded = listed(urls).map(|url| Access::load(url, file));
        let (addresses, mut accesses): (Vec<_>, Vec<_>) = loaded.collect::<Result<_, _>>()?;
        Ok(Client::new(&addresses.join(","), accesses.swap_remove(0)))
    }

    pub fn status(&self) -> Result<Status, Error> {
        self.get("status")
    }

    /// Who is in reach. Groups can be created once the nodes and a witness are.
    pub fn roles(&self) -> Result<Roles, Error> {
        self.get("roles")
    }

    /// Those of this manager, and of the processes that have reported to it.
    pub fn certificates(&self) -> Result<Vec<CertificateView>, Error> {
        self.get("certificates")
    }

    pub fn vitals(&self) -> Result<Vec<VitalsView>, Error> {
        self.get("vitals")
    }

    pub fn group(&self, group: &Name) -> Result<GroupView, Error> {
        self.get(&format!("groups/{group}"))
    }

    pub fn create_group(&self, request: &CreateGroup) -> Result<GroupView, Error> {
        self.post("groups", request, Some(CHANGE_TIMEOUT))
    }

    pub fn delete_group(&self, group: &Name) -> Result<(), Error> {
        self.delete(&format!("groups/{group}"))
    }

    /// What [`Client::promote`] would give up.
    pub fn loss(&self, group: &Name) -> Result<Loss, Error> {
        self.get(&format!("groups/{group}/loss"))
    }

    /// Accepts the loss, and returns once the group serves at `site`.
    pub fn promote(&self, group: &Name, site: Site) -> Result<GroupView, Error> {
        let request = Promote { site, accept_data_loss: true };
        self.post(&format!("groups/{group}/promote"), &request, Some(CHANGE_TIMEOUT))
    }

    pub fn resume(&self, group: &Name, site: Site) -> Result<GroupView, Error> {
        self.post(&format!("groups/{group}/resume"), &ResumeSite { site }, Some(CHANGE_TIMEOUT))
    }

    /// Takes as long as reading the group does.
    pub fn verify(&self, group: &Name) -> Result<Verification, Error> {
        self.post(&format!("groups/{group}/verify"), &(), None)
    }

    pub fn verified_so_far(&self, group: &Name) -> Result<Verification, Error> {
        self.get(&format!("groups/{group}/verify"))
    }

    pub fn set_group(&self, group: &Name, request: SetGroup) -> Result<Ordered, Error> {
        self.post(&format!("groups/{group}/set"), &request, Some(CHANGE_TIMEOUT))
    }

    pub fn nodes(&self) -> Result<Nodes, Error> {
        self.get("nodes")
    }

    pub fn add_node(&self, request: &AddNode) -> Result<Nodes, Error> {
        self.post("nodes", request, Some(CHANGE_TIMEOUT))
    }

    /// Returns at once. The copies move afterwards.
    pub fn drain_node(&self, node: &Name) -> Result<Nodes, Error> {
        self.post(&format!("nodes/{node}/drain"), &(), Some(CHANGE_TIMEOUT))
    }

    pub fn undrain_node(&self, node: &Name) -> Result<Nodes, Error> {
        self.post(&format!("nodes/{node}/undrain"), &(), Some(CHANGE_TIMEOUT))
    }

    pub fn remove_node(&self, node: &Name) -> Result<Nodes, Error> {
        self.delete(&format!("nodes/{node}"))
    }

    /// Returns at once. The copies move afterwards.
    pub fn rebalance(&self) -> Result<Nodes, Error> {
        self.post("rebalance", &(), Some(CHANGE_TIMEOUT))
    }

    pub fn resyncs(&self) -> Result<Resyncs, Error> {
        self.get("resync")
    }

    pub fn control_resync(&self, request: ControlResync) -> Result<Ordered, Error> {
        self.post("resync", &request, Some(CHANGE_TIMEOUT))
    }

    pub fn given_up(&self, group: &Name) -> Result<GivenUp, Error> {
        self.get(&format!("groups/{group}/given-up"))
    }

    /// The one reply that is not JSON, because it is mostly data.
    pub fn read_given_up(&self, request: ReadGivenUp) -> Result<Excerpt, Error> {
        let body = serde_json::to_vec(&request).expect("requests are plain data");
        let reply = self.exchange(Method::POST, "given-up/read", body, Some(CHANGE_TIMEOUT))?;
        postcard::from_bytes(&reply).map_err(|reason| self.garbled(reason))
    }

    /// Returns what there was.
    pub fn discard_given_up(&self, group: &Name) -> Result<GivenUp, Error> {
        self.delete(&format!("groups/{group}/given-up"))
    }

    pub fn volumes(&self, group: Option<&Name>) -> Result<Vec<VolumeView>, Error> {
        self.get(&filtered("volumes", group))
    }

    pub fn volume(&self, volume: &Name) -> Result<VolumeView, Error> {
        self.get(&format!("volumes/{volume}"))
    }

    pub fn create_volume(&self, request: &CreateVolume) -> Result<VolumeView, Error> {
        self.post("volumes", request, Some(CHANGE_TIMEOUT))
    }

    pub fn grow_volume(&self, volume: &Name, size_bytes: u64) -> Result<VolumeView, Error> {
        let request = GrowVolume { size_bytes };
        self.post(&format!("volumes/{volume}/grow"), &request, Some(CHANGE_TIMEOUT))
    }

    /// `host` is the name of a gateway, or the name in an NBD client's certificate.
    pub fn attach(&self, volume: &Name, host: &Name) -> Result<VolumeView, Error> {
        self.post(&format!("volumes/{volume}/hosts/{host}"), &(), Some(CHANGE_TIMEOUT))
    }

    pub fn detach(&self, volume: &Name, host: &Name) -> Result<VolumeView, Error> {
        self.delete(&format!("volumes/{volume}/hosts/{host}"))
    }

    pub fn delete_volume(&self, volume: &Name) -> Result<(), Error> {
        self.delete(&format!("volumes/{volume}"))
    }

    pub fn import(&self, request: &Import) -> Result<Imported, Error> {
        self.post("import", request, None)
    }

    pub fn wait_in_sync(&self, timeout: Duration) -> Result<(), Error> {
        let timeout_ms = u64::try_from(timeout.as_millis()).unwrap_or(u64::MAX);
        let patience = Duration::from_millis(timeout_ms) + READ_TIMEOUT;
        self.post("wait/in-sync", &WaitInSync { timeout_ms }, Some(patience))
    }

    /// Oldest first.
    pub fn events(&self, group: Option<&Name>) -> Result<Vec<Event>, Error> {
        self.get(&filtered("events", group))
    }

    /// The contents of a file for [`Client::restore_catalog`].
    pub fn back_up_catalog(&self) -> Result<Vec<u8>, Error> {
        self.exchange(Method::GET, "catalog", (), Some(CHANGE_TIMEOUT))
    }

    pub fn restore_catalog(&self, backup: Vec<u8>) -> Result<Restored, Error> {
        self.call(Method::POST, "catalog", backup, Some(CHANGE_TIMEOUT))
    }

    /// The manager to ask. It waits out a succession, and failing that picks one to explain.
    fn locate(&self) -> &str {
        let began = Instant::now();
        while self.urls.len() > 1 {
            let found = canvass(&self.agent, &self.urls, self.token.as_deref());
            let Some(&(best, index)) = found.last() else { break };
            let successor_due = found.iter().any(|(it, _)| *it == Standing::Standby);
            let will_do = best.is_active() || best > Standing::Standby && !successor_due;
            if will_do || began.elapsed() >= SUCCESSION_PATIENCE {
                return &self.urls[index];
            }
            std::thread::sleep(SUCCESSION_POLL);
        }
        &self.urls[0]
    }

    fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        self.call(Method::GET, path, (), Some(READ_TIMEOUT))
    }

    fn delete<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        self.call(Method::DELETE, path, (), Some(CHANGE_TIMEOUT))
    }

    fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
        timeout: Option<Duration>,
    ) -> Result<T, Error> {
        let body = serde_json::to_vec(body).expect("requests are plain data");
        self.call(Method::POST, path, body, timeout)
    }

    fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: impl ureq::AsSendBody,
        timeout: Option<Duration>,
    ) -> Result<T, Error> {
        let reply = self.exchange(method, path, body, timeout)?;
        serde_json::from_slice(&reply).map_err(|reason| self.garbled(reason))
    }

    /// What the console shows, as the manager sent it.
    pub fn overview(&self, query: &str) -> Result<Vec<u8>, Error> {
        self.exchange_at(Method::GET, &format!("{OVERVIEW_PATH}?{query}"), (), Some(READ_TIMEOUT))
    }

    fn garbled(&self, reason: impl ToString) -> Error {
        Error::Garbled { url: self.urls.join(","), reason: reason.to_string() }
    }

    fn exchange(
        &self,
        method: Method,
        path: &str,
        body: impl ureq::AsSendBody,
        timeout: Option<Duration>,
    ) -> Result<Vec<u8>, Error> {
        self.exchange_at(method, &format!("/v1/{path}"), body, timeout)
    }

    fn exchange_at(
        &self,
        method: Method,
        path: &str,
        body: impl ureq::AsSendBody,
        timeout: Option<Duration>,
    ) -> Result<Vec<u8>, Error> {
        let url = self.locate();
        let unreachable = |reason| Error::Unreachable { url: url.to_owned(), reason };
        let mut request = ureq::http::Request::builder();
        if let Some(token) = &self.token {
            request = request.header("authorization", format!("Bearer {token}"));
        }
        let request = request
            .method(method)
            .uri(format!("{url}{path}"))
            .header("content-type", "application/json")
            .body(body)
            .map_err(|reason| unreachable(reason.into()))?;
        let request = self.agent.configure_request(request).timeout_global(timeout).build();
        let mut response = self.agent.run(request).map_err(unreachable)?;
        let body = crate::read_body(&mut response).map_err(unreachable)?;
        let status = response.status();
        if !status.is_success() {
            let message = match serde_json::from_slice::<ErrorBody>(&body) {
                Ok(body) => body.error,
                Err(_) => format!("{url} answered {status}"),
            };
            return Err(Error::Refused { status: status.as_u16(), message });
        }
        Ok(body)
    }
}

fn filtered(path: &str, group: Option<&Name>) -> String {
    group.map_or_else(|| path.to_owned(), |group| format!("{path}?group={group}"))
}
