//! The manager's end of the sync protocol. Each call from a node, gateway or witness is a long
//! poll: its report is merged at once, and its reply waits for new orders or a timeout.

use std::time::Duration;

use axum::Router;
use axum::body::Bytes;
use axum::extract::{ConnectInfo, State};
use axum::routing::post;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout_at};
use twinsite_api::sync::Removals;
use twinsite_api::sync::wire::{self, Call, Cursor, LONG_POLL_MAX, Reply, Stamp};

use super::Caller;
use crate::error::Error;
use crate::manager::Manager;
use crate::state::{Certificate, Gateways, Nodes, Role, Witnesses};

/// The shortest time for which a long poll is held while a command waits for reports.
const FAST_POLL_MIN: Duration = Duration::from_millis(10);

/// The average interval between calls, from all nodes together, while a command waits for reports.
const FAST_POLL_SPACING: Duration = Duration::from_micros(200);

pub(super) fn routes() -> Router<Manager> {
    Router::new()
        .route(wire::NODE_PATH, post(exchange::<Nodes>))
        .route(wire::GATEWAY_PATH, post(exchange::<Gateways>))
        .route(wire::WITNESS_PATH, post(exchange::<Witnesses>))
        .route(wire::EXPORT_CHUNK_PATH, post(receive_upload))
}

async fn receive_upload(
    State(manager): State<Manager>,
    ConnectInfo(caller): ConnectInfo<Caller>,
    body: Bytes,
) -> Result<(), Error> {
    let node = caller.must_be_a_node()?;
    manager.state().check_not_removed(node)?;
    let upload = decode(&body)?;
    manager.state().orders.receive_upload(upload);
    Ok(())
}

fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, Error> {
    postcard::from_bytes(body)
        .map_err(|error| Error::Malformed(format!("the call makes no sense: {error}")))
}

async fn exchange<R: Role>(
    State(manager): State<Manager>,
    ConnectInfo(caller): ConnectInfo<Caller>,
    body: Bytes,
) -> Result<Vec<u8>, Error> {
    let mut call: Call<R::Id, R::Body> = decode(&body)?;
    caller.must_be(R::PEER(call.id))?;
    let arrived = Instant::now();
    let (id, applied, is_greeting) = (call.id, call.applied, call.report.is_none());
    let (run, metrics, enforced) = (call.run, call.metrics.take(), call.removals.clone());
    let heard = {
        let mut state = manager.state();
        let (expires, shown_at) = (call.certificate_expires, state.now);
        let certificate = Certificate { holder: caller.0, expires, shown_at };
        state.reports.certificates.insert(R::PEER(id), certificate);
        let (heard, now) = (R::hear(&mut state, call)?, state.now);
        state.reports.removals.insert(R::PEER(id), (now, enforced.clone()));
        if let Some(metrics) = metrics {
            state.metrics.hear(now, R::PEER(id), run, metrics);
            crate::rules::faults::examine_failures(&mut state, R::PEER(id));
        }
        heard
    };
    if heard.had_changes {
        manager.reconcile_soon();
    }

    let fast_poll_time = fast_poll_time(manager.state().fleet.nodes().len());
    let mut fast_report_requests = manager.watch_fast_report_requests();
    loop {
        let is_fast = *fast_report_requests.borrow_and_update() > 0 && R::HAS_STATUS;
        let due = arrived + if is_fast { fast_poll_time } else { LONG_POLL_MAX };
        let reply = reply::<R>(&manager, id, applied, &enforced, heard.wants_full);
        if is_greeting || reply.wants_full || !reply.orders.is_empty() || Instant::now() >= due {
            return Ok(postcard::to_stdvec(&reply).expect("replies are plain data"));
        }
        // Both a timeout and a wake-up mean that the reply must be built again.
        let _ = timeout_at(due, fast_report_requests.changed()).await;
    }
}

/// How long a long poll is held while a command waits. It grows with the number of nodes, so that a
/// large cluster does not overload the manager.
fn fast_poll_time(nodes: usize) -> Duration {
    FAST_POLL_SPACING.mul_f64(nodes as f64).clamp(FAST_POLL_MIN, LONG_POLL_MAX)
}

fn reply<R: Role>(
    manager: &Manager,
    id: R::Id,
    applied: Option<Cursor>,
    enforced: &Removals,
    wants_full: bool,
) -> Reply<R::Order> {
    let state = manager.state();
    let (orders, version) = R::orders(&state, id, state.version_of(applied));
    let stamp = Stamp { manager: state.run, elapsed: state.now };
    let removals = (!enforced.includes(&state.removals)).then(|| state.removals.clone());
    Reply { stamp, wants_full, orders, cursor: Cursor { manager: state.run, version }, removals }
}
