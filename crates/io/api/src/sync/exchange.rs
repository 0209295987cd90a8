//! The polling loop that every node, gateway and witness runs against the manager.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant, UNIX_EPOCH};

use serde::Serialize;
use serde::de::DeserializeOwned;
use twinsite_formats::{InForce, Outdated};
use twinsite_identity::Credential;
use twinsite_protocol::types::version::Version;
use twinsite_protocol::util::codec;
use ureq::http::StatusCode;

use super::discovery::LeaderDiscovery;
use super::introduction::{INTRODUCTION_HEADER, Introducer, RETURNING_HEADER};
use super::wire::{Call, Cursor, LONG_POLL_MAX, Reply, Report, RunId, Stamp};
use super::{
    BUILD_HEADER, Build, Contact, DATE_HEADER, IN_FORCE_HEADER, KnownRemovals, MetricsCell,
};
use crate::LeaderState;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeout of a whole call, including bodies that may be megabytes long.
const CALL_TIMEOUT: Duration = Duration::from_secs(8);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// However soon the manager answers, calls start at least this many times as far apart as a call
/// takes to prepare, up to [`LONG_POLL_MAX`].
const IDLE_FACTOR: u32 = 20;

/// What one kind of process reports, and how it applies its orders.
pub(super) trait Role: Send + 'static {
    const PATH: &str;
    type Id: Copy + Serialize + Send;
    type Body: Serialize;
    type Order: DeserializeOwned;

    fn collect(&mut self, full: bool) -> Option<Self::Body>;
    /// Notes that the manager has accepted the last report, so that its changes need not be sent
    /// again.
    fn confirm(&mut self);
    fn apply_orders(&mut self, orders: Vec<Self::Order>);
    fn introducer(&self) -> Option<&Introducer> {
        None
    }
}

/// Keeps the sync thread running. After it is dropped, the thread starts no new call.
#[must_use = "the role stops talking to the manager when this is dropped"]
#[derive(Debug)]
pub struct SyncThread {
    _alive: mpsc::SyncSender<()>,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum CallError {
    #[error(transparent)]
    Http(#[from] ureq::Error),
    #[error("it answered {0}: {1}")]
    Refused(StatusCode, String),
    #[error(transparent)]
    Outdated(#[from] Outdated),
    #[error("its reply makes no sense: {0}")]
    InvalidResponse(#[from] codec::Error),
}

impl CallError {
    /// How the manager has refused, if it has. A new refusal is logged even after another failure.
    fn refusal(&self) -> Option<StatusCode> {
        match self {
            CallError::Refused(status, _) => Some(*status),
            CallError::Http(_) | CallError::Outdated(_) | CallError::InvalidResponse(_) => None,
        }
    }
}

struct Exchange<R: Role> {
    role: R,
    id: R::Id,
    run: RunId,
    metrics_cell: MetricsCell,
    removals: KnownRemovals,
    in_force: InForce,
    credential: Credential,
    agent: ureq::Agent,
    discovery: LeaderDiscovery,
    /// The stamp of the last reply, which dates the next report and is used only once. Without a
    /// stamp, the next call carries no report.
    stamp: Option<Stamp>,
    applied: Option<Cursor>,
    wants_full: bool,
}

pub(super) fn spawn<R: Role>(manager: &Contact, id: R::Id, role: R) -> SyncThread {
    let exchange = Exchange {
        role,
        id,
        run: RunId(rand::random()),
        metrics_cell: manager.metrics_cell.clone(),
        removals: manager.removals.clone(),
        in_force: manager.in_force.clone(),
        credential: manager.credential.clone(),
        agent: manager.agent(),
        discovery: LeaderDiscovery::new(manager),
        stamp: None,
        applied: None,
        wants_full: true,
    };
    let (alive, dropped) = mpsc::sync_channel(0);
    std::thread::Builder::new()
        .name("manager-sync".into())
        .spawn(move || exchange.repeat(&dropped))
        .expect("a process that is starting can spawn a thread");
    SyncThread { _alive: alive }
}

impl<R: Role> Exchange<R> {
    fn repeat(mut self, dropped: &mpsc::Receiver<()>) {
        let mut pause = Duration::ZERO;
        let mut last_outcome = None;
        while dropped.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
            let url = self.discovery.url(R::PATH);
            let result = self.once(&url);
            let outcome = result.as_ref().map(drop).map_err(CallError::refusal);
            if last_outcome.replace(outcome) != Some(outcome) {
                match &result {
                    Ok(_) => tracing::info!(url, "connected to the manager"),
                    Err(error) => {
                        tracing::warn!(url, %error, "cannot sync with the manager")
                    }
                }
            }
            if result.is_err() {
                self.discovery.refresh_in_background();
            }
            pause = result.unwrap_or(RETRY_PAUSE);
        }
    }

    /// Makes one call, and returns how long to pause before the next.
    fn once(&mut self, url: &str) -> Result<Duration, CallError> {
        let began = Instant::now();
        let greeting = self.stamp.is_none();
        let report = self.stamp.take().and_then(|gathered_after| {
            let body = self.role.collect(self.wants_full)?;
            Some(Report { gathered_after, full: self.wants_full, body })
        });
        let reported = report.is_some();
        let period =
            if reported || greeting { began.elapsed() * IDLE_FACTOR } else { LONG_POLL_MAX };

        let call = Call {
            id: self.id,
            run: self.run,
            applied: self.applied,
            report,
            metrics: self.metrics_cell.latest(),
            certificate_expires: self.credential.expires(),
            removals: self.removals.durable().enforced.clone(),
        };
        let mut body = self.in_force.get().codec().encode(&call);
        if let Some(signed) = &self.removals.durable().signed {
            codec::append(signed, &mut body);
        }
        let (reply, from_read_only_leader): (Reply<R::Order>, _) = post(
            &self.agent,
            &self.in_force,
            self.role.introducer().map(|it| (it, self.run)),
            url,
            body,
        )?;
        if from_read_only_leader {
            self.discovery.refresh_in_background();
        }
        if reported && !reply.wants_full {
            self.role.confirm();
        }
        if let Some(removals) = reply.removals {
            self.removals.learn(removals);
        }
        if !reply.orders.is_empty() {
            self.role.apply_orders(reply.orders);
        }
        // A manager that this process returns to lacks the changes that another has confirmed, and
        // cannot know that.
        let is_another = self.applied.is_none_or(|last| last.manager != reply.cursor.manager);
        self.wants_full = reply.wants_full || is_another || self.wants_full && !reported;
        self.stamp = Some(reply.stamp);
        self.applied = Some(reply.cursor);
        Ok(period.min(LONG_POLL_MAX).saturating_sub(began.elapsed()))
    }
}

/// Posts `body` and decodes the answer. Also returns whether the answer came from a read-only
/// leader.
pub(super) fn post<Answer: DeserializeOwned>(
    agent: &ureq::Agent,
    in_force: &InForce,
    introducer: Option<(&Introducer, RunId)>,
    url: &str,
    body: Vec<u8>,
) -> Result<(Answer, bool), CallError> {
    let mut request = agent.post(url);
    if let Some((introducer, run)) = introducer {
        request = request.header(INTRODUCTION_HEADER, introducer.header(run));
    }
    let mut response = request
        .header(BUILD_HEADER, Build::own(in_force).encode())
        .header(DATE_HEADER, UNIX_EPOCH.elapsed().unwrap_or_default().as_millis().to_string())
        .config()
        .timeout_recv_response(Some(ANSWER_TIMEOUT))
        .timeout_global(Some(CALL_TIMEOUT))
        .build()
        .send(body)?;
    // This comes before the orders, which may rely on it.
    let said = response.headers().get(IN_FORCE_HEADER);
    if let Some(version) = said.and_then(|it| it.to_str().ok()?.parse().ok()) {
        in_force.hear(Version(version));
    }
    in_force.check()?;
    let body = crate::read_body(&mut response)?;
    if !response.status().is_success() {
        let reason = String::from_utf8_lossy(&body).into_owned();
        return Err(CallError::Refused(response.status(), reason));
    }
    if let Some((introducer, _)) = introducer {
        introducer.is_returning.get_or_init(|| response.headers().contains_key(RETURNING_HEADER));
    }
    Ok((codec::take(&body)?.0, response.headers().contains_key(LeaderState::READ_ONLY_HEADER)))
}
