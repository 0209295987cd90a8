//! The manager's end of the sync protocol. Each call from a node, gateway or witness is a long
//! poll: its report is merged at once, and its reply waits for new orders or a timeout.

use std::fmt::Display;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::{ConnectInfo, State};
use axum::http::HeaderMap;
use axum::middleware::from_fn_with_state;
use axum::routing::post;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout, timeout_at};
use twinsite_api::sync::wire::{self, Call, Cursor, LONG_POLL_MAX, Reply, Stamp};
use twinsite_api::sync::{DATE_HEADER, Removals, SignedRemovals, Upload};
use twinsite_protocol::types::time::WallTime;
use twinsite_protocol::types::validate::Validate;
use twinsite_protocol::util::codec::{self, Codec};

use super::{Caller, versions};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::scopes::Bearer;
use crate::state::{Certificate, Gateways, Nodes, Role, Witnesses, make_printable};

/// The shortest time for which a long poll is held while a command waits for reports.
const FAST_POLL_MIN: Duration = Duration::from_millis(10);

/// The average interval between calls, from all nodes together, while a command waits for reports.
const FAST_POLL_SPACING: Duration = Duration::from_micros(200);

/// The longest body of a call. The full report of 100,000 groups takes a third of it.
const BODY_LEN_MAX: usize = 64 << 20;

/// The most bytes that the lists of one call may take in memory.
const DECODED_BYTES_MAX: usize = 128 << 20;

/// The same for the signed list that follows a call.
const SIGNED_BYTES_MAX: usize = 4 << 20;

/// How long a body may take to arrive, which is as long as a caller waits for a whole call.
const BODY_TIMEOUT: Duration = Duration::from_secs(8);

pub(super) fn routes(manager: &Manager) -> Router<Manager> {
    Router::new()
        .route(wire::NODE_PATH, post(exchange::<Nodes>))
        .route(wire::GATEWAY_PATH, post(exchange::<Gateways>))
        .route(wire::WITNESS_PATH, post(exchange::<Witnesses>))
        .route(wire::EXPORT_CHUNK_PATH, post(receive_upload))
        .route(wire::VOUCHER_PATH, post(vouch))
        .route_layer(from_fn_with_state(manager.clone(), versions::agree))
}

async fn vouch(
    State(manager): State<Manager>,
    ConnectInfo(caller): ConnectInfo<Caller>,
    body: Body,
) -> Result<Vec<u8>, Error> {
    let gateway = caller.must_be_a_gateway()?;
    let (address, ..) = read(&manager, &caller, body).await?;
    let now = manager.now();
    let state = manager.state();
    let is_its = Bearer::new(&state, gateway).reaches(address);
    let voucher = is_its.then(|| crate::rules::vouchers::vouch(&state, address, now)).flatten();
    Ok(codec::to_vec(&voucher))
}

async fn receive_upload(
    State(manager): State<Manager>,
    ConnectInfo(caller): ConnectInfo<Caller>,
    body: Body,
) -> Result<(), Error> {
    caller.must_be_a_node()?;
    let (mut upload, ..) = read::<Upload>(&manager, &caller, body).await?;
    upload.1.as_mut().err().into_iter().for_each(make_printable);
    manager.state().orders.receive_upload(upload);
    Ok(())
}

/// Reads and decodes a body, unless the caller is a removed node. Each caller has only a few bodies
/// in memory at a time, however many connections it opens. It also gives the codec for the reply.
async fn read<T: DeserializeOwned>(
    manager: &Manager,
    caller: &Caller,
    body: Body,
) -> Result<(T, Option<SignedRemovals>, Codec), Error> {
    if let Ok(node) = caller.must_be_a_node() {
        manager.state().check_not_removed(node)?;
    }
    caller.must_not_be_revoked(manager)?;
    let _turn = caller.bodies.acquire().await;
    let body = timeout(BODY_TIMEOUT, to_bytes(body, BODY_LEN_MAX)).await;
    let body = body.map_err(nonsense)?.map_err(nonsense)?;
    let (value, rest) = codec::take_within(&body, DECODED_BYTES_MAX).map_err(nonsense)?;
    let signed = (!rest.is_empty()).then(|| codec::take_within(rest, SIGNED_BYTES_MAX));
    Ok((value, signed.transpose().map_err(nonsense)?.map(|(signed, _)| signed), Codec::of(&body)))
}

fn nonsense(error: impl Display) -> Error {
    Error::Malformed(format!("the call makes no sense: {error}"))
}

async fn exchange<R: Role>(
    State(manager): State<Manager>,
    ConnectInfo(caller): ConnectInfo<Caller>,
    headers: HeaderMap,
    body: Body,
) -> Result<Vec<u8>, Error> {
    let date = headers.get(DATE_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
    if let Some((node, date)) = caller.must_be_a_node().ok().zip(date) {
        manager.state().hear_date(node, WallTime(date));
    }
    let (mut call, signed, codec) = read::<Call<R::Id, R::Body>>(&manager, &caller, body).await?;
    call.validate().and(signed.validate()).map_err(nonsense)?;
    caller.must_be(R::PEER(call.id))?;
    let proven = proven_removals(&manager, signed.as_ref());
    let revocations = learn_revocations(&manager, signed.as_ref());
    learn_scopes(&manager, signed.as_ref());
    let arrived = Instant::now();
    let (id, applied, is_greeting) = (call.id, call.applied, call.report.is_none());
    let (run, metrics, enforced) = (call.run, call.metrics.take(), call.removals.clone());
    let heard = {
        let mut state = manager.state();
        let (expires, shown_at) = (call.certificate_expires, state.now);
        let certificate = Certificate { holder: caller.identity, expires, shown_at };
        let is_new = state.reports.certificates.insert(R::PEER(id), certificate).is_none();
        let stamp =
            call.report.as_ref().map(|it| it.gathered_after).filter(|it| it.manager == state.run);
        state.reports.twins.hear(shown_at, R::PEER(id), run, stamp.map(|it| it.elapsed));
        let (mut heard, now) = (R::hear(&mut state, call)?, state.now);
        state.reports.revocations.insert(R::PEER(id), revocations);
        state.reports.hear_scopes(R::PEER(id), signed.as_ref().map(|it| &it.scopes));
        let known = state.removals.clone();
        state.hear_removals(R::PEER(id), enforced.clone(), proven.clone());
        heard.had_changes |= is_new || state.removals != known;
        if let Some(metrics) = metrics {
            state.metrics.hear(now, R::PEER(id), run, metrics);
            crate::rules::faults::examine_failures(&mut state, R::PEER(id));
        }
        heard
    };
    if heard.had_changes {
        manager.reconcile_soon();
    }

    let fast_poll_time = {
        let state = manager.state();
        fast_poll_time(state.fleet.nodes().len() + state.reports.gateways(state.now).count())
    };
    let mut fast_report_requests = manager.watch_fast_report_requests();
    loop {
        let is_fast = *fast_report_requests.borrow_and_update() > 0;
        let due = arrived + if is_fast { fast_poll_time } else { LONG_POLL_MAX };
        let mut reply = reply::<R>(&manager, id, applied, heard.wants_full);
        if is_greeting || reply.wants_full || !reply.orders.is_empty() || Instant::now() >= due {
            reply.orders.extend(R::standing_order(&manager.state()));
            reply.removals = removals_for(&manager, &enforced, signed.as_ref(), proven);
            return Ok(codec.encode(&reply));
        }
        // Both a timeout and a wake-up mean that the reply must be built again.
        let _ = timeout_at(due, fast_report_requests.changed()).await;
    }
}

/// How long a long poll is held while a command waits. It grows with the number of callers, so that a
/// large cluster does not overload the manager.
fn fast_poll_time(callers: usize) -> Duration {
    FAST_POLL_SPACING.mul_f64(callers as f64).clamp(FAST_POLL_MIN, LONG_POLL_MAX)
}

fn reply<R: Role>(
    manager: &Manager,
    id: R::Id,
    applied: Option<Cursor>,
    wants_full: bool,
) -> Reply<R::Order> {
    let state = manager.state();
    let (orders, version) = R::orders(&state, id, state.version_of(applied));
    let stamp = Stamp { manager: state.run, elapsed: state.now };
    let cursor = Cursor { manager: state.run, version };
    Reply { stamp, wants_full, orders, cursor, removals: None }
}

/// Takes in the revocations that the catalog has lost, if a manager has signed them. Returns how many of the
/// known ones the caller has.
fn learn_revocations(manager: &Manager, signed: Option<&SignedRemovals>) -> usize {
    let (Some(signed), known) = (signed, manager.credential().revoked()) else { return 0 };
    let count = signed.revoked.iter().filter(|name| known.contains(name)).count();
    if count < signed.revoked.len() && signed.is_genuine(manager.credential()) {
        known.add(&signed.revoked);
        manager.reconcile_soon();
    }
    count
}

/// The same for what the gateways may reach.
fn learn_scopes(manager: &Manager, signed: Option<&SignedRemovals>) {
    let new = signed.filter(|it| !manager.state().scopes.includes(&it.scopes));
    if let Some(genuine) = new.filter(|it| it.is_genuine(manager.credential())) {
        manager.state().take_scopes(&genuine.scopes);
        manager.reconcile_soon();
    }
}

/// The caller's signed list, if it is genuine. It is checked only if it has something new.
fn proven_removals(manager: &Manager, signed: Option<&SignedRemovals>) -> Removals {
    let new = signed.filter(|it| !manager.state().removals.includes(&it.removals));
    let genuine = new.filter(|it| it.is_genuine(manager.credential()));
    genuine.map(|it| it.removals.clone()).unwrap_or_default()
}

/// The list that the caller needs, if any. It replaces the caller's signed one, so it includes what
/// that has `proven`. Each new certificate signs again, because its authority may be new too.
fn removals_for(
    manager: &Manager,
    enforced: &Removals,
    signed: Option<&SignedRemovals>,
    mut proven: Removals,
) -> Option<SignedRemovals> {
    proven.merge(&manager.state().removals);
    let (credential, none) = (manager.credential(), Removals::default());
    let current = signed.filter(|it| it.certificate == credential.certificate());
    let has_all =
        enforced.includes(&proven) && current.map_or(&none, |it| &it.removals).includes(&proven);
    let revoked = credential.revoked().names();
    let has_revoked = current.map_or(revoked.is_empty(), |it| it.revoked.is_superset(&revoked));
    let scopes = manager.state().scopes.clone();
    let has_scopes = current.map_or(scopes.is_empty(), |it| it.scopes.includes(&scopes));
    (!(has_all && has_revoked && has_scopes))
        .then(|| SignedRemovals::with_scopes(proven, scopes, credential))
}
