//! Refuses a request that has an option or a body which its route would ignore. What each route takes
//! is read from the OpenAPI document, so a new route needs nothing here.

use axum::body::{Body, to_bytes};
use axum::extract::{MatchedPath, Query, Request};
use serde_json::{Value, json};

use super::openapi;
use crate::error::Error;

/// A body that says nothing is shorter than this.
const EMPTY_BODY_LEN_MAX: usize = 1 << 10;

pub(super) async fn refuse(path: MatchedPath, request: Request) -> Result<Request, Error> {
    let operation = openapi::operation(request.method(), path.as_str());
    let known = operation["parameters"].as_array().map_or(&[][..], Vec::as_slice);
    for (name, _) in Query::<Vec<(String, String)>>::try_from_uri(request.uri())?.0 {
        if !known.iter().any(|it| it["in"] == "query" && it["name"] == name) {
            return Err(Error::Malformed(format!("this request has no option {name:?}")));
        }
    }
    if operation.get("requestBody").is_some() {
        return Ok(request);
    }
    let (head, body) = request.into_parts();
    match to_bytes(body, EMPTY_BODY_LEN_MAX).await {
        Ok(body) if says_nothing(&body) => Ok(Request::from_parts(head, Body::empty())),
        _ => Err(Error::Malformed("this request takes no body".to_owned())),
    }
}

/// Some clients send `{}` or `null` when they have no arguments.
fn says_nothing(body: &[u8]) -> bool {
    body.trim_ascii().is_empty()
        || serde_json::from_slice(body).is_ok_and(|it: Value| it.is_null() || it == json!({}))
}
