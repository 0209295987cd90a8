//! Ties each command to the [`Request`] that the history shows if the command is cut off.

use std::sync::Arc;

use axum::extract::{self, State};
use axum::middleware::Next;
use axum::response::Response;

use crate::manager::Manager;
use crate::request::Request;

/// Describes the request, and answers a command only once its events have been saved.
pub(super) async fn run(
    State(manager): State<Manager>,
    mut call: extract::Request,
    next: Next,
) -> Response {
    let path = call.uri().path_and_query().map_or("", |it| it.as_str());
    let request = Arc::new(Request::new(&format!("{} /v1{path}", call.method())));
    call.extensions_mut().insert(request.clone());
    let response = next.run(call).await;
    if request.has_begun() {
        drop(request);
        manager.save_ended_commands().await;
    }
    response
}
