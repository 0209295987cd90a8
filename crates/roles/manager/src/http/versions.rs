//! Agrees on a version with each node, gateway and witness that calls, before its body is read.

use axum::body::to_bytes;
use axum::extract::{ConnectInfo, Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tokio::time::timeout;
use twinsite_api::sync::wire::{GATEWAY_PATH, LONG_POLL_MAX};
use twinsite_api::sync::{
    BUILD_HEADER, Build, IN_FORCE_HEADER, INTRODUCTION_HEADER, RETURNING_HEADER,
};
use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::types::version::ROUTE;

use super::Caller;
use crate::error::Error;
use crate::manager::Manager;
use crate::state::VersionCall;

/// A caller that is refused has no stamp, so its next calls carry no report and are shorter than this.
const GREETING_LEN_MAX: usize = 64 << 10;

pub(super) async fn agree(
    State(manager): State<Manager>,
    ConnectInfo(caller): ConnectInfo<Caller>,
    request: Request,
    next: Next,
) -> Response {
    let build = request.headers().get(BUILD_HEADER).map(|it| Build::decode(it.as_bytes()));
    let is_returning = hear_introduction(&manager, &caller, &request);
    let mut response = match build.map(|build| build.map(|it| hear(&manager, &caller, it))) {
        Some(None) => Error::Malformed(format!("{BUILD_HEADER} makes no sense")).into_response(),
        Some(Some(Err(why))) => refuse(request, why).await,
        // A caller that does not say what it runs counts as unheard in an upgrade.
        None | Some(Some(Ok(()))) => next.run(request).await,
    };
    if let Some(version) = manager.state().versions.in_force.known() {
        response.headers_mut().insert(IN_FORCE_HEADER, version.0.into());
    }
    if is_returning {
        response.headers_mut().insert(RETURNING_HEADER, 1.into());
    }
    response.headers_mut().insert(twinsite_api::TIME_HEADER, crate::clock::wall_time().0.into());
    response
}

/// Notes what the caller runs, and says why it cannot be served if it cannot.
fn hear(manager: &Manager, caller: &Caller, build: Build) -> Result<(), String> {
    let peer = caller.identity.role().peer().expect("only peers get this far");
    let (mut state, name) = (manager.state(), caller.identity.name());
    let agreed = state.versions.in_force.versions().agree(build.versions);
    let agreed = agreed.map(drop).map_err(|it| it.between("the manager", name));
    let agreed = agreed.and(match build.is_behind() && state.versions.in_force.known().is_none() {
        true => {
            Err(format!("{name} runs an earlier release that has not been finalised, and {ROUTE}"))
        }
        false => Ok(()),
    });
    if state.versions.calls.get(&peer).is_none_or(|last| last.build != build) {
        manager.reconcile_soon();
        _ = agreed.as_ref().inspect_err(|why| tracing::warn!("refused a call: {why}"));
    }
    let call = VersionCall { at: state.now, name: name.to_owned(), build };
    state.versions.calls.insert(peer, call);
    agreed
}

/// Says whether the caller is a gateway of which an earlier run has been heard.
fn hear_introduction(manager: &Manager, caller: &Caller, request: &Request) -> bool {
    let (Some(Peer::Gateway(id)), GATEWAY_PATH) =
        (caller.identity.role().peer(), request.uri().path())
    else {
        return false;
    };
    let header = request.headers().get(INTRODUCTION_HEADER);
    let introduction = header.and_then(|it| serde_json::from_slice(it.as_bytes()).ok());
    manager.state().hear_introduction((id, caller.identity.name()), introduction)
}

async fn refuse(request: Request, why: String) -> Response {
    // A connection that is closed with bytes unread is reset, and the reason may then be lost.
    _ = timeout(LONG_POLL_MAX, to_bytes(request.into_body(), GREETING_LEN_MAX)).await;
    (StatusCode::UPGRADE_REQUIRED, why).into_response()
}
