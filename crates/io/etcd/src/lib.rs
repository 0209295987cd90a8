//! A small etcd client, with the calls that the catalog and the lab need. It uses etcd's JSON
//! gateway, so that the build needs no protobuf compiler.
//!
//! Each call goes to one member and is not retried. A call that fails may still take effect, and
//! the next call goes to the member that answered last, or else to the next one.

mod kv;
mod lease;
mod members;
mod wire;

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

pub use kv::{Entry, Op};
pub use lease::LeaseId;
use serde::de::DeserializeOwned;
use serde_json::Value;

const REPLY_BYTES_MAX: u64 = 1 << 30;

/// Why a call to etcd failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("no answer from etcd at {url}: {reason}{}", advice(reason))]
    Unreachable { url: String, reason: ureq::Error },
    #[error("etcd at {url} says: {message}")]
    Refused { url: String, message: String },
    #[error("{url} did not answer as etcd does: {reason}")]
    InvalidResponse { url: String, reason: serde_json::Error },
}

fn advice(reason: &ureq::Error) -> &'static str {
    // The alert's type is hidden inside an I/O error.
    match reason.to_string().contains("ProtocolVersion") {
        true => "; twinsite needs TLS 1.3, which etcd 3.5 has only from 3.5.8 on",
        false => "",
    }
}

impl Error {
    /// Whether etcd has reached its quota. It then serves reads, and refuses every put.
    pub fn is_full(&self) -> bool {
        matches!(self, Error::Refused { message, .. } if message.contains("database space exceeded"))
    }

    /// Whether another member was quicker to grant the lease, which is no fault of this one.
    fn is_granted_already(&self) -> bool {
        matches!(self, Error::Refused { message, .. } if message.contains("lease already exists"))
    }

    fn is_revoked_already(&self) -> bool {
        matches!(self, Error::Refused { message, .. } if message.contains("lease not found"))
    }
}

/// A blocking client of an etcd cluster. Its clones share the choice of which member to call.
#[derive(Clone)]
pub struct Client {
    agent: ureq::Agent,
    urls: Arc<[String]>,
    choice: Arc<Mutex<Choice>>,
    /// The member that this client always calls, whatever the choice is.
    only: Option<usize>,
    timeout: Duration,
}

#[derive(Default)]
struct Choice {
    member: usize,
    /// The latest to answer of the other members, since this one was chosen.
    spare: Option<usize>,
}

impl Client {
    /// There must be at least one URL, and `agent` must leave error statuses to its caller.
    pub fn new(agent: ureq::Agent, urls: Vec<String>, timeout: Duration) -> Client {
        Client { agent, urls: urls.into(), choice: Arc::default(), only: None, timeout }
    }

    /// A client of each member. Their answers tell this one where to turn after a failure.
    pub fn each_member(&self) -> impl Iterator<Item = Client> {
        (0..self.urls.len()).map(|member| Client { only: Some(member), ..self.clone() })
    }

    pub fn with_timeout(&self, timeout: Duration) -> Client {
        Client { timeout, ..self.clone() }
    }

    /// Sends the next call to the next member.
    pub fn try_another_member(&self) {
        let mut choice = self.choice();
        *choice = Choice { member: (choice.member + 1) % self.urls.len(), spare: None };
    }

    fn call<Reply: DeserializeOwned>(&self, path: &str, request: &Value) -> Result<Reply, Error> {
        let member = self.only.unwrap_or_else(|| self.choice().member);
        let reply = self.call_at(&self.urls[member], path, request);
        let mut choice = self.choice();
        match (&reply, member == choice.member) {
            (Ok(_), false) => choice.spare = Some(member),
            (Err(error), true) if !error.is_granted_already() && !error.is_revoked_already() => {
                choice.member = choice.spare.take().unwrap_or((member + 1) % self.urls.len());
            }
            _ => {}
        }
        reply
    }

    fn choice(&self) -> MutexGuard<'_, Choice> {
        self.choice.lock().expect("nothing panics while it holds the choice")
    }

    fn call_at<Reply: DeserializeOwned>(
        &self,
        url: &str,
        path: &str,
        request: &Value,
    ) -> Result<Reply, Error> {
        let unreachable = |reason| Error::Unreachable { url: url.into(), reason };
        let post = self.agent.post(format!("{url}/v3/{path}"));
        let post = post.config().timeout_global(Some(self.timeout)).build();
        let mut response = post.send(request.to_string()).map_err(unreachable)?;
        let body = response.body_mut().with_config().limit(REPLY_BYTES_MAX).read_to_vec();
        let body = body.map_err(unreachable)?;
        if !response.status().is_success() {
            let message = serde_json::from_slice::<wire::Refusal>(&body)
                .map_or_else(|_| response.status().to_string(), |refusal| refusal.message);
            return Err(Error::Refused { url: url.into(), message });
        }
        serde_json::from_slice(&body)
            .map_err(|reason| Error::InvalidResponse { url: url.into(), reason })
    }
}

#[cfg(test)]
mod tests;
