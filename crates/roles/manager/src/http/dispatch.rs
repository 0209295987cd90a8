//! What a listener serves whether or not this manager is the active one.

use aide::axum::ApiRouter;
use axum::extract::{Request, State};
use axum::http::HeaderValue;
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use tower_service::Service;
use twinsite_api::LeaderState;

use super::openapi::described_routes;
use crate::error::Error;
use crate::leadership::{Leader, Leadership};

type Pick = fn(&Leader) -> &Router;

/// Says how this manager stands, and passes all else to those routes of the incumbent.
pub(super) fn routes(leadership: Leadership, pick: Pick) -> Router {
    Router::new()
        .nest("/v1", own_routes().into())
        .fallback(async move |State(leadership), request| pass_on(leadership, pick, request).await)
        .with_state(leadership)
}

pub(super) fn own_routes() -> ApiRouter<Leadership> {
    described_routes! {
        get_with "/standing" standing: "Whether this manager is the one to ask",
    }
}

async fn standing(State(leadership): State<Leadership>) -> Json<LeaderState> {
    Json(leadership.leader_state())
}

async fn pass_on(leadership: Leadership, pick: Pick, request: Request) -> Response {
    let leader_state = leadership.leader_state();
    let leader = leadership.leader().map(|it| (pick(&it).clone(), it.stepped_down.subscribe()));
    let Some((mut routes, mut stepped_down)) = leader else {
        let isolated = leader_state == LeaderState::Isolated;
        return if isolated { Error::Isolated } else { Error::Standby }.into_response();
    };
    // Nobody reports to a manager that has left office, so it would wait in vain and blame them.
    let Ok(mut response) = tokio::select! {
        response = routes.call(request) => response,
        _ = stepped_down.changed() => return Error::Superseded.into_response(),
    };
    if !leader_state.is_active() {
        response.headers_mut().insert(LeaderState::READ_ONLY_HEADER, HeaderValue::from(1));
    }
    response
}
