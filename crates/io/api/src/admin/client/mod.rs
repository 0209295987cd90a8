//! A blocking client of the admin API. Given several managers, it sends each request to the leader.

mod calls;
mod commands;
mod joining;
mod takeover;

use std::path::Path;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use twinsite_identity::Role;
use ureq::http::{Method, StatusCode};

use super::{Access, AccessError, COMMAND_HEADER, ErrorBody, UNSETTLED_HEADER};
use crate::Name;
use crate::leader::{LeaderState, query_managers, split_list};
use crate::transport;

/// The route that the web console polls. It is not part of the stable API.
pub const OVERVIEW_PATH: &str = "/console/overview";

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const READ_TIMEOUT: Duration = Duration::from_secs(15);
/// The timeout of a request that changes something. The manager gives up on a stalled change
/// sooner.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(120);
/// How long to wait for a new leader. It covers an election in etcd, and then the expiry of the old
/// leader's lease.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(20);
const FAILOVER_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The most leader changes that one call retries. The preferred manager may die and then take the
/// lead back.
const FAILOVERS_MAX: usize = 2;

/// Why a call to the admin API failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "no answer from the manager at {url}: {reason}; check that it is running, and that the credential is of its cluster (I/O and failover go on without it)"
    )]
    Unreachable { url: String, reason: ureq::Error },
    /// A change may have reached the manager. One that has an `id` can no longer begin.
    #[error(
        "the outcome is unknown: no answer from the manager at {url}: {reason}; the command may have been carried out, or may still be, so {} once a manager answers, before you repeat it or rely on its failure",
        how_to_settle(id.as_ref())
    )]
    OutcomeUnknown { url: String, reason: ureq::Error, id: Option<Name> },
    #[error("{message}")]
    Refused { status: u16, message: String },
    #[error("{url} did not answer as a twinsite manager does: {reason}")]
    InvalidResponse { url: String, reason: String },
}

fn how_to_settle(id: Option<&Name>) -> String {
    id.map_or("read `twinsite events`".into(), |id| format!("run `twinsite command settle {id}`"))
}

impl Error {
    fn is_misdirected(&self) -> bool {
        matches!(self, Error::Refused { status, .. } if *status == StatusCode::MISDIRECTED_REQUEST)
    }

    fn may_be_a_failover(&self) -> bool {
        matches!(self, Error::Unreachable { reason: ureq::Error::Io(_), .. })
            || self.is_misdirected()
    }
}

/// Whether the error shows that no manager has got the request.
fn was_never_sent(reason: &ureq::Error) -> bool {
    use std::io::ErrorKind::*;
    match reason {
        // The last two are refusals of a certificate.
        ureq::Error::Io(error) => {
            matches!(error.kind(), ConnectionRefused | AddrNotAvailable | InvalidData | Other)
        }
        ureq::Error::Timeout(ureq::Timeout::Resolve | ureq::Timeout::Connect)
        | ureq::Error::HostNotFound
        | ureq::Error::ConnectionFailed
        | ureq::Error::BadUri(_)
        | ureq::Error::Protocol(_)
        | ureq::Error::Http(_) => true,
        _ => false,
    }
}

/// A client of one manager, or of the leader among several.
#[derive(Clone)]
pub struct Client {
    /// The base URL of each manager.
    urls: Vec<String>,
    agent: ureq::Agent,
    token: Option<String>,
    is_limited: bool,
}

impl Client {
    /// `address` is a manager's `HOST:PORT`, or several separated by commas.
    pub fn new(address: &str, access: Access) -> Client {
        let is_limited =
            matches!(&access, Access::Credential(it) if it.identity().groups().is_some());
        let (scheme, agent, token) = match access {
            Access::Credential(it) => {
                ("https", transport::tls_agent(&it, Role::Manager, CONNECT_TIMEOUT), None)
            }
            Access::Token(token) => ("http", transport::plain_agent(CONNECT_TIMEOUT), Some(token)),
        };
        let urls = split_list(address).map(|address| format!("{scheme}://{address}")).collect();
        Client { urls, agent, token, is_limited }
    }

    /// Whether its credential reaches only some groups, and so nothing that concerns the whole cluster.
    pub fn is_limited(&self) -> bool {
        self.is_limited
    }

    /// `file` holds an admin's credential for an `https://` URL, and the token for an `http://` one.
    pub fn open(urls: &str, file: &Path) -> Result<Client, AccessError> {
        let loaded = split_list(urls).map(|url| Access::load(url, file));
        let (addresses, mut accesses): (Vec<_>, Vec<_>) = loaded.collect::<Result<_, _>>()?;
        Ok(Client::new(&addresses.join(","), accesses.swap_remove(0)))
    }

    /// Returns the leader's state and index, and waits for one if an election is under way. If there is
    /// no leader, it returns the best manager that answered, whose error will explain why.
    fn locate(&self) -> (LeaderState, usize) {
        let began = Instant::now();
        while self.urls.len() > 1 {
            let found = query_managers(&self.agent, &self.urls, self.token.as_deref());
            let Some(&(best, index)) = found.last() else { break };
            let successor_due = found.iter().any(|(it, _)| *it == LeaderState::Standby);
            let will_do = best.is_active() || best > LeaderState::Standby && !successor_due;
            if will_do || began.elapsed() >= FAILOVER_TIMEOUT {
                return (best, index);
            }
            std::thread::sleep(FAILOVER_POLL_INTERVAL);
        }
        (LeaderState::Isolated, 0)
    }

    /// Retries a read-only call if its manager steps down or dies before it answers.
    fn retry_on_failover<T>(&self, call: impl Fn() -> Result<T, Error>) -> Result<T, Error> {
        let (mut outcome, mut retries, first_ended) = (call(), 0, Instant::now());
        while let Err(error) = &outcome {
            // A manager that has been replaced calls itself active until its election has noticed.
            let is_handover = error.is_misdirected() && first_ended.elapsed() < FAILOVER_TIMEOUT;
            let may_retry = is_handover || error.may_be_a_failover() && retries < FAILOVERS_MAX;
            if self.urls.len() == 1 || !may_retry {
                break;
            }
            std::thread::sleep(FAILOVER_POLL_INTERVAL);
            (outcome, retries) = (call(), retries + 1);
        }
        outcome
    }

    fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        self.decode(&self.read(&format!("/v1/{path}"), READ_TIMEOUT)?)
    }

    fn read(&self, path: &str, timeout: Duration) -> Result<Vec<u8>, Error> {
        self.retry_on_failover(|| self.exchange(Method::GET, path, None, (), Some(timeout)))
    }

    /// Sends a `POST` that does no harm if it is late or repeated.
    fn ask(&self, path: &str, body: Vec<u8>, timeout: Option<Duration>) -> Result<Vec<u8>, Error> {
        self.retry_on_failover(|| self.ask_once(path, body.clone(), timeout))
    }

    fn ask_once(
        &self,
        path: &str,
        body: Vec<u8>,
        timeout: Option<Duration>,
    ) -> Result<Vec<u8>, Error> {
        self.exchange(Method::POST, path, None, body, timeout).map_err(|error| match error {
            Error::OutcomeUnknown { url, reason, .. } => Error::Unreachable { url, reason },
            other => other,
        })
    }

    fn delete<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        self.call(Method::DELETE, path, Vec::new(), Some(CHANGE_TIMEOUT))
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

    /// Sends no body, because the manager would not read it. A connection that is closed with unread
    /// bytes is reset, which can cut the reply short.
    fn post_empty<T: DeserializeOwned>(
        &self,
        path: &str,
        timeout: Option<Duration>,
    ) -> Result<T, Error> {
        self.call(Method::POST, path, Vec::new(), timeout)
    }

    fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Vec<u8>,
        timeout: Option<Duration>,
    ) -> Result<T, Error> {
        self.decode(&self.command(method, path, body, timeout)?)
    }

    fn decode<T: DeserializeOwned>(&self, reply: &[u8]) -> Result<T, Error> {
        serde_json::from_slice(reply).map_err(|reason| self.invalid_response(reason))
    }

    fn invalid_response(&self, reason: impl ToString) -> Error {
        Error::InvalidResponse { url: self.urls.join(","), reason: reason.to_string() }
    }

    fn exchange(
        &self,
        method: Method,
        path: &str,
        id: Option<&Name>,
        body: impl ureq::AsSendBody + Send + 'static,
        timeout: Option<Duration>,
    ) -> Result<Vec<u8>, Error> {
        self.exchange_on(false, method, path, id, body, timeout)
    }

    fn exchange_on(
        &self,
        new_connection: bool,
        method: Method,
        path: &str,
        id: Option<&Name>,
        body: impl ureq::AsSendBody + Send + 'static,
        timeout: Option<Duration>,
    ) -> Result<Vec<u8>, Error> {
        let leader = self.locate();
        let url = &self.urls[leader.1];
        let is_change = !method.is_safe();
        let unreachable = |reason| match is_change && !was_never_sent(&reason) {
            true => Error::OutcomeUnknown { url: url.to_owned(), reason, id: id.cloned() },
            false => Error::Unreachable { url: url.to_owned(), reason },
        };
        let mut request = ureq::http::Request::builder();
        if let Some(token) = &self.token {
            request = request.header("authorization", format!("Bearer {token}"));
        }
        if let Some(id) = id {
            request = request.header(COMMAND_HEADER, id.as_str());
        }
        let request = request
            .method(method)
            .uri(format!("{url}{path}"))
            .header("content-type", "application/json")
            .header("date", httpdate::fmt_http_date(std::time::SystemTime::now()))
            .body(body)
            .map_err(|reason| unreachable(reason.into()))?;
        let mut request = self.agent.configure_request(request).timeout_global(timeout);
        if new_connection {
            request = request.max_idle_age(Duration::ZERO);
        }
        let request = request.build();
        let agent = self.agent.clone();
        let call = move || {
            let mut response = agent.run(request)?;
            let is_unsettled = response.headers().contains_key(UNSETTLED_HEADER);
            // It was chosen for being active, so it may have a successor by now.
            let has_ceased = leader.0.is_active()
                && response.status() == StatusCode::SERVICE_UNAVAILABLE
                && response.headers().contains_key(LeaderState::READ_ONLY_HEADER);
            let status =
                if has_ceased { StatusCode::MISDIRECTED_REQUEST } else { response.status() };
            Ok((status, is_unsettled, crate::read_body(&mut response)?))
        };
        let (status, is_unsettled, body) =
            self.until_takeover(leader, call).map_err(unreachable)?;
        if !status.is_success() {
            let mut message = match serde_json::from_slice::<ErrorBody>(&body) {
                Ok(body) => body.error,
                Err(_) => format!("{url} answered {status}"),
            };
            if is_unsettled && id.is_some() {
                message += &format!("; to learn the outcome, {}", how_to_settle(id));
            }
            return Err(Error::Refused { status: status.as_u16(), message });
        }
        Ok(body)
    }
}

#[cfg(test)]
mod tests;
