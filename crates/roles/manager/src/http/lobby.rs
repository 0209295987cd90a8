//! What a listener serves whether or not this manager is the active one.

use aide::axum::ApiRouter;
use axum::extract::{Request, State};
use axum::http::HeaderValue;
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use tower_service::Service;
use twinsite_api::Standing;

use super::openapi::described_routes;
use crate::error::Error;
use crate::office::{Incumbent, Office};

type Pick = fn(&Incumbent) -> &Router;

/// Says how this manager stands, and passes all else to those routes of the incumbent.
pub(super) fn routes(office: Office, pick: Pick) -> Router {
    Router::new()
        .nest("/v1", own_routes().into())
        .fallback(async move |State(office), request| pass_on(office, pick, request).await)
        .with_state(office)
}

pub(super) fn own_routes() -> ApiRouter<Office> {
    described_routes! {
        get_with "/standing" standing: "Whether this manager is the one to ask",
    }
}

async fn standing(State(office): State<Office>) -> Json<Standing> {
    Json(office.standing())
}

async fn pass_on(office: Office, pick: Pick, request: Request) -> Response {
    let standing = office.standing();
    let incumbent = office.incumbent().map(|it| (pick(&it).clone(), it.tenure.subscribe()));
    let Some((mut routes, mut tenure)) = incumbent else {
        let stranded = standing == Standing::Stranded;
        return if stranded { Error::Stranded } else { Error::Standby }.into_response();
    };
    // Nobody reports to a manager that has left office, so it would wait in vain and blame them.
    let Ok(mut response) = tokio::select! {
        response = routes.call(request) => response,
        _ = tenure.changed() => return Error::Superseded.into_response(),
    };
    if !standing.is_active() {
        response.headers_mut().insert(Standing::CARETAKER_HEADER, HeaderValue::from(1));
    }
    response
}
