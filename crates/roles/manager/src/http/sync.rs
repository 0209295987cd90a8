//! Takes a role's call, and holds the reply until there is a reason to send it.

use std::time::Duration;

use axum::Router;
use axum::body::Bytes;
use axum::extract::{ConnectInfo, State};
use axum::routing::post;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout_at};
use twinsite_api::sync::Removals;
use twinsite_api::sync::wire::{self, Call, Cursor, HOLD, Reply, Stamp};

use super::Caller;
use crate::error::Error;
use crate::manager::Manager;
use crate::state::{Certificate, Gateways, Nodes, Role, Witnesses};

/// The least time that a reply is held while a command waits for reports.
const HURRIED_HOLD_MIN: Duration = Duration::from_millis(10);

/// The time between two hurried calls, from all nodes together.
const HURRIED_SPACING: Duration = Duration::from_micros(200);

pub(super) fn routes() -> Router<Manager> {
    Router::new()
        .route(wire::NODE_PATH, post(exchange::<Nodes>))
        .route(wire::GATEWAY_PATH, post(exchange::<Gateways>))
        .route(wire::WITNESS_PATH, post(exchange::<Witnesses>))
        .route(wire::EXCERPT_PATH, post(take_delivery))
}

async fn take_delivery(
    State(manager): State<Manager>,
    ConnectInfo(caller): ConnectInfo<Caller>,
    body: Bytes,
) -> Result<(), Error> {
    let node = caller.must_be_a_node()?;
    manager.state().check_not_removed(node)?;
    let delivery = decode(&body)?;
    manager.state().orders.take_delivery(delivery);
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
    let mut call: Call<R::Id, R::News> = decode(&body)?;
    caller.must_be(R::PEER(call.id))?;
    let arrived = Instant::now();
    let (id, obeyed, is_greeting) = (call.id, call.obeyed, call.report.is_none());
    let (run, vitals, enforced) = (call.run, call.vitals.take(), call.removals.clone());
    let heard = {
        let mut state = manager.state();
        let (expires, shown_at) = (call.certificate_expires, state.now);
        let certificate = Certificate { holder: caller.0, expires, shown_at };
        state.reports.certificates.insert(R::PEER(id), certificate);
        let (heard, now) = (R::hear(&mut state, call)?, state.now);
        state.reports.removals.insert(R::PEER(id), (now, enforced.clone()));
        if let Some(vitals) = vitals {
            state.vitals.hear(now, R::PEER(id), run, vitals);
        }
        heard
    };
    if heard.had_news {
        manager.reconcile_soon();
    }

    let hurried_hold = hurried_hold(manager.state().fleet.nodes().len());
    let mut hurries = manager.watch_hurries();
    loop {
        let hurried = *hurries.borrow_and_update() > 0 && R::HAS_NEWS;
        let due = arrived + if hurried { hurried_hold } else { HOLD };
        let reply = reply::<R>(&manager, id, obeyed, &enforced, heard.wants_whole);
        if is_greeting || reply.wants_whole || !reply.orders.is_empty() || Instant::now() >= due {
            return Ok(postcard::to_stdvec(&reply).expect("replies are plain data"));
        }
        // Either way it is time to look again.
        let _ = timeout_at(due, hurries.changed()).await;
    }
}

/// A large fleet that called as often as a small one would swamp the manager, and slow the command.
fn hurried_hold(nodes: usize) -> Duration {
    HURRIED_SPACING.mul_f64(nodes as f64).clamp(HURRIED_HOLD_MIN, HOLD)
}

fn reply<R: Role>(
    manager: &Manager,
    id: R::Id,
    obeyed: Option<Cursor>,
    enforced: &Removals,
    wants_whole: bool,
) -> Reply<R::Order> {
    let state = manager.state();
    let (orders, version) = R::orders(&state, id, state.version_of(obeyed));
    let stamp = Stamp { manager: state.run, elapsed: state.now };
    let removals = (!enforced.includes(&state.removals)).then(|| state.removals.clone());
    Reply { stamp, wants_whole, orders, cursor: Cursor { manager: state.run, version }, removals }
}
