//! Assembles the HTTP routes.

mod admin;
mod auth;
mod console;
mod dispatch;
mod errors;
pub(crate) mod joining;
mod openapi;
mod permissions;
mod plain;
mod recorded;
mod strict;
mod sync;
mod tls;
mod unexpected;
mod versions;

use std::sync::Arc;

pub(crate) use auth::{Caller, Tokens};
use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::middleware::{from_fn_with_state, map_request, map_request_with_state};
pub(crate) use plain::serve_plain;
pub(crate) use tls::serve_tls;
use twinsite_api::admin::Client;

use crate::leadership::Leadership;
use crate::manager::Manager;
use crate::monitoring::CaptureCache;

/// The most bytes of a request's headers.
const HEAD_LEN_MAX: usize = 16 << 10;

/// The service behind [`serve_tls`], which identifies each [`Caller`] by its certificate.
pub(crate) fn tls_service(leadership: Leadership) -> Router {
    dispatch::routes(leadership.clone(), |leader| &leader.routes)
        .layer(map_request_with_state(leadership.clone(), dispatch::note_caller))
        .layer(from_fn_with_state(leadership, recorded::other_callers))
}

/// The service behind the plain listener on loopback, which serves operators only.
pub(crate) fn local_service(leadership: Leadership, tokens: Tokens) -> Router {
    dispatch::routes(leadership.clone(), |leader| &leader.local_routes)
        .layer(map_request_with_state(tokens, auth::token_holders_only))
        .layer(from_fn_with_state(leadership, recorded::other_callers))
        .merge(console::files(console::Server::Manager))
}

pub(crate) fn router(manager: Manager, captures: Arc<CaptureCache>) -> Router {
    operators_routes(&manager, captures)
        .layer(map_request(auth::operators_only))
        .merge(sync::routes(&manager).route_layer(map_request(auth::peers_only)))
        .layer(DefaultBodyLimit::max(twinsite_api::BODY_BYTES_MAX))
        .with_state(manager)
}

pub(crate) fn local_router(manager: Manager, captures: Arc<CaptureCache>) -> Router {
    operators_routes(&manager, captures)
        .layer(DefaultBodyLimit::max(twinsite_api::BODY_BYTES_MAX))
        .with_state(manager)
}

fn operators_routes(manager: &Manager, captures: Arc<CaptureCache>) -> Router<Manager> {
    console::routes(captures)
        .nest("/v1", admin::routes(manager))
        .layer(from_fn_with_state(manager.clone(), recorded::operators))
}

/// The service of `twinsite console`, which runs on an operator's own machine.
pub(crate) fn relay(manager: Client, token: &str) -> Router {
    let tokens = Tokens { admin: token.into(), viewer: None };
    console::relayed_routes(manager)
        .layer(map_request_with_state(tokens, auth::token_holders_only))
        .merge(console::files(console::Server::Relay))
}
