//! Passes requests to the [`Leader`]'s routes, or refuses them if this manager is not the leader.

use aide::axum::ApiRouter;
use axum::extract::{ConnectInfo, Request, State};
use axum::http::HeaderValue;
use axum::middleware::map_request;
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use tower_service::Service;
use twinsite_api::LeaderState;

use super::openapi::described_routes;
use super::{Caller, unexpected};
use crate::error::Error;
use crate::leadership::{Leader, Leadership};

type Pick = fn(&Leader) -> &Router;

/// Answers queries for this manager's [`LeaderState`], and passes every other request to the
/// leader's routes that `pick` selects.
pub(super) fn routes(leadership: Leadership, pick: Pick) -> Router {
    Router::new()
        .nest("/v1", own_routes().route_layer(map_request(unexpected::refuse)).into())
        .fallback(async move |State(leadership), request| forward(leadership, pick, request).await)
        .with_state(leadership)
}

pub(super) fn own_routes() -> ApiRouter<Leadership> {
    described_routes! {
        get_with "/standing" standing (Look, NoGroup): "Whether this manager is the one to ask",
    }
}

/// Tells the election that nodes can reach this manager.
pub(super) async fn note_caller(
    State(leadership): State<Leadership>,
    ConnectInfo(caller): ConnectInfo<Caller>,
    request: Request,
) -> Request {
    if caller.must_be_a_node().is_ok() {
        leadership.note_call_from_node();
    }
    request
}

async fn standing(State(leadership): State<Leadership>) -> Json<LeaderState> {
    Json(leadership.leader_state())
}

async fn forward(leadership: Leadership, pick: Pick, request: Request) -> Response {
    let leader_state = leadership.leader_state();
    let leader = leadership.leader().map(|it| (pick(&it).clone(), it.stepped_down.subscribe()));
    let Some((mut routes, mut stepped_down)) = leader else {
        let isolated = leader_state == LeaderState::Isolated;
        return if isolated { Error::Isolated } else { Error::Standby }.into_response();
    };
    // A manager that has stepped down gets no more reports, so a running command would time out and
    // blame the nodes. Cancel it instead.
    let Ok(mut response) = tokio::select! {
        response = routes.call(request) => response,
        _ = stepped_down.changed() => return Error::Superseded.into_response(),
    };
    if !leader_state.is_active() || !leadership.leader_state().is_active() {
        response.headers_mut().insert(LeaderState::READ_ONLY_HEADER, HeaderValue::from(1));
    }
    response
}
