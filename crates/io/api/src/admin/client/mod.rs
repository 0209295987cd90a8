//! A blocking client of the admin API. Given several managers, it sends each request to the leader.

mod calls;
mod joining;
mod takeover;

use std::path::Path;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use twinsite_identity::Role;
use ureq::http::{Method, StatusCode};

use super::{Access, AccessError, ErrorBody};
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
    /// A change may have reached the manager, which can carry it out at any later time.
    #[error(
        "the outcome is unknown: no answer from the manager at {url}: {reason}; the command may have been carried out, or may still be, so read `twinsite events` once the manager answers, before you repeat it or rely on its failure"
    )]
    OutcomeUnknown { url: String, reason: ureq::Error },
    #[error("{message}")]
    Refused { status: u16, message: String },
    #[error("{url} did not answer as a twinsite manager does: {reason}")]
    InvalidResponse { url: String, reason: String },
}

impl Error {
    fn may_be_a_failover(&self) -> bool {
        match self {
            Error::Unreachable { reason, .. } => matches!(reason, ureq::Error::Io(_)),
            Error::Refused { status, .. } => *status == StatusCode::MISDIRECTED_REQUEST,
            Error::OutcomeUnknown { .. } | Error::InvalidResponse { .. } => false,
        }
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
}

impl Client {
    /// `address` is a manager's `HOST:PORT`, or several separated by commas.
    pub fn new(address: &str, access: Access) -> Client {
        let (scheme, agent, token) = match access {
            Access::Credential(it) => {
                ("https", transport::tls_agent(&it, Role::Manager, CONNECT_TIMEOUT), None)
            }
            Access::Token(token) => ("http", transport::plain_agent(CONNECT_TIMEOUT), Some(token)),
        };
        let urls = split_list(address).map(|address| format!("{scheme}://{address}")).collect();
        Client { urls, agent, token }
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
        let mut outcome = call();
        for _ in 0..FAILOVERS_MAX {
            if self.urls.len() == 1 || !outcome.as_ref().is_err_and(Error::may_be_a_failover) {
                break;
            }
            outcome = call();
        }
        outcome
    }

    fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        self.retry_on_failover(|| self.call(Method::GET, path, (), Some(READ_TIMEOUT)))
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

    /// Sends no body, because the manager would not read it. A connection that is closed with unread
    /// bytes is reset, which can cut the reply short.
    fn post_empty<T: DeserializeOwned>(
        &self,
        path: &str,
        timeout: Option<Duration>,
    ) -> Result<T, Error> {
        self.call(Method::POST, path, Vec::<u8>::new(), timeout)
    }

    fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: impl ureq::AsSendBody + Send + 'static,
        timeout: Option<Duration>,
    ) -> Result<T, Error> {
        let reply = self.exchange(method, path, body, timeout)?;
        serde_json::from_slice(&reply).map_err(|reason| self.invalid_response(reason))
    }

    fn invalid_response(&self, reason: impl ToString) -> Error {
        Error::InvalidResponse { url: self.urls.join(","), reason: reason.to_string() }
    }

    fn exchange(
        &self,
        method: Method,
        path: &str,
        body: impl ureq::AsSendBody + Send + 'static,
        timeout: Option<Duration>,
    ) -> Result<Vec<u8>, Error> {
        self.exchange_at(method, &format!("/v1/{path}"), body, timeout)
    }

    fn exchange_at(
        &self,
        method: Method,
        path: &str,
        body: impl ureq::AsSendBody + Send + 'static,
        timeout: Option<Duration>,
    ) -> Result<Vec<u8>, Error> {
        let leader = self.locate();
        let url = &self.urls[leader.1];
        let is_change = !method.is_safe();
        let unreachable = |reason| match is_change && !was_never_sent(&reason) {
            true => Error::OutcomeUnknown { url: url.to_owned(), reason },
            false => Error::Unreachable { url: url.to_owned(), reason },
        };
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
        let agent = self.agent.clone();
        let call = move || {
            let mut response = agent.run(request)?;
            Ok((response.status(), crate::read_body(&mut response)?))
        };
        let (status, body) = self.until_takeover(leader, call).map_err(unreachable)?;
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

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_change_that_gets_no_answer_has_failed_only_if_it_was_never_sent() {
        let client = |address: &str| Client::new(address, Access::Token("token".to_owned()));
        assert!(matches!(client("127.0.0.1:0").rebalance(), Err(Error::Unreachable { .. })));
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = client(&listener.local_addr().unwrap().to_string());
        std::thread::scope(|scope| {
            scope.spawn(|| BufReader::new(listener.accept().unwrap().0).lines().next());
            assert!(matches!(client.rebalance(), Err(Error::OutcomeUnknown { .. })));
        });
    }

    #[test]
    fn a_command_without_arguments_sends_no_body() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let client = Client::new(&address, Access::Token("token".to_owned()));
        std::thread::scope(|scope| {
            scope.spawn(|| client.rebalance());
            let (mut stream, _) = listener.accept().unwrap();
            let lines = BufReader::new(&stream).lines().map(|line| line.unwrap().to_lowercase());
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            stream.write_all(b"HTTP/1.1 409 Conflict\r\ncontent-length: 0\r\n\r\n").unwrap();
            assert!(head.iter().any(|line| line == "content-length: 0"), "{head:?}");
        });
    }
}
