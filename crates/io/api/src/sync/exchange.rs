//! The loop that every role runs against the manager.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use twinsite_identity::Credential;

use super::compass::Compass;
use super::wire::{Call, Cursor, HOLD, Reply, Report, Run, Stamp};
use super::{Chart, Contact, KnownRemovals};
use crate::Standing;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// For a whole call, whose bodies may be megabytes.
const CALL_TIMEOUT: Duration = Duration::from_secs(8);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// However the manager hurries it, a role rests this many times as long as it takes to report.
const REST_FACTOR: u32 = 20;

pub(super) trait Role: Send + 'static {
    const PATH: &str;
    type Id: Copy + Serialize + Send;
    type News: Serialize;
    type Order: DeserializeOwned;

    fn news(&mut self, whole: bool) -> Option<Self::News>;
    /// The manager has taken the last news.
    fn confirm(&mut self);
    fn obey(&mut self, orders: Vec<Self::Order>);
}

/// Dropping it ends the thread, which starts no new exchange afterwards.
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
    Refused(ureq::http::StatusCode, String),
    #[error("its reply makes no sense: {0}")]
    Garbled(#[from] postcard::Error),
}

struct Exchange<R: Role> {
    role: R,
    id: R::Id,
    run: Run,
    chart: Chart,
    removals: KnownRemovals,
    credential: Credential,
    agent: ureq::Agent,
    compass: Compass,
    /// Each stamp dates one report. Without one, the next call is a greeting.
    stamp: Option<Stamp>,
    obeyed: Option<Cursor>,
    wants_whole: bool,
}

pub(super) fn spawn<R: Role>(manager: &Contact, id: R::Id, role: R) -> SyncThread {
    let exchange = Exchange {
        role,
        id,
        run: Run(rand::random()),
        chart: manager.chart.clone(),
        removals: manager.removals.clone(),
        credential: manager.credential.clone(),
        agent: manager.agent(),
        compass: Compass::new(manager),
        stamp: None,
        obeyed: None,
        wants_whole: true,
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
        let mut in_reach = None;
        while dropped.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
            let url = self.compass.url(R::PATH);
            let result = self.once(&url);
            if in_reach.replace(result.is_ok()) != Some(result.is_ok()) {
                match &result {
                    Ok(_) => tracing::info!(url, "the manager is in reach"),
                    Err(error) => {
                        tracing::warn!(url, %error, "no word from the manager")
                    }
                }
            }
            if result.is_err() {
                self.compass.look_soon();
            }
            pause = result.unwrap_or(RETRY_PAUSE);
        }
    }

    /// Returns how long to rest before the next exchange.
    fn once(&mut self, url: &str) -> Result<Duration, CallError> {
        let began = Instant::now();
        let greeting = self.stamp.is_none();
        let report = self.stamp.take().and_then(|gathered_after| {
            let news = self.role.news(self.wants_whole)?;
            Some(Report { gathered_after, whole: self.wants_whole, news })
        });
        let reported = report.is_some();
        let period = if reported || greeting { began.elapsed() * REST_FACTOR } else { HOLD };

        let call = Call {
            id: self.id,
            run: self.run,
            obeyed: self.obeyed,
            report,
            vitals: self.chart.latest(),
            certificate_expires: self.credential.expires(),
            removals: self.removals.durable().clone(),
        };
        let (reply, from_caretaker) = post::<Reply<R::Order>>(&self.agent, url, &call)?;
        if from_caretaker {
            self.compass.look_soon();
        }
        if reported && !reply.wants_whole {
            self.role.confirm();
        }
        if let Some(removals) = reply.removals {
            self.removals.learn(removals);
        }
        if !reply.orders.is_empty() {
            self.role.obey(reply.orders);
        }
        self.stamp = Some(reply.stamp);
        self.obeyed = Some(reply.cursor);
        self.wants_whole = reply.wants_whole;
        Ok(period.min(HOLD).saturating_sub(began.elapsed()))
    }
}

/// Also returns whether the answer is a caretaker's.
pub(super) fn post<Answer: DeserializeOwned>(
    agent: &ureq::Agent,
    url: &str,
    body: &impl Serialize,
) -> Result<(Answer, bool), CallError> {
    let mut response = agent
        .post(url)
        .config()
        .timeout_recv_response(Some(ANSWER_TIMEOUT))
        .timeout_global(Some(CALL_TIMEOUT))
        .build()
        .send(postcard::to_stdvec(body)?)?;
    let body = crate::read_body(&mut response)?;
    if !response.status().is_success() {
        let reason = String::from_utf8_lossy(&body).into_owned();
        return Err(CallError::Refused(response.status(), reason));
    }
    Ok((postcard::from_bytes(&body)?, response.headers().contains_key(Standing::CARETAKER_HEADER)))
}
