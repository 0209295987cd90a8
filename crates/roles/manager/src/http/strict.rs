//! A JSON body that is refused if any of it would be ignored, as a misspelt field would be. Serde's own check
//! does not work beside a flattened field.

use std::sync::Arc;

use aide::OperationInput;
use aide::generate::GenContext;
use aide::openapi::Operation;
use axum::Json;
use axum::extract::{FromRequest, Request};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::error::Error;
use crate::request;

pub(super) struct Strict<T>(pub T);

impl<T: Serialize + DeserializeOwned, S: Send + Sync> FromRequest<S> for Strict<T> {
    type Rejection = Error;

    async fn from_request(request: Request, state: &S) -> Result<Self, Error> {
        let asked = request.extensions().get::<Arc<request::Request>>().cloned();
        let Json(sent) = Json::<Value>::from_request(request, state).await?;
        asked.inspect(|it| it.set_body(&sent));
        let Json(body) = Json::<T>::from_bytes(sent.to_string().as_bytes())?;
        match ignored(&sent, &serde_json::to_value(&body).expect("requests are plain data")) {
            Some(field) => Err(Error::Malformed(format!("this request has no field {field:?}"))),
            None => Ok(Strict(body)),
        }
    }
}

fn ignored<'a>(sent: &'a Value, read: &Value) -> Option<&'a str> {
    match (sent, read) {
        (Value::Object(sent), Value::Object(read)) => sent.iter().find_map(|(field, value)| {
            read.get(field).map_or(Some(field.as_str()), |read| ignored(value, read))
        }),
        (Value::Array(sent), Value::Array(read)) => {
            sent.iter().zip(read).find_map(|(sent, read)| ignored(sent, read))
        }
        _ => None,
    }
}

impl<T> std::ops::Deref for Strict<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: schemars::JsonSchema> OperationInput for Strict<T> {
    fn operation_input(context: &mut GenContext, operation: &mut Operation) {
        Json::<T>::operation_input(context, operation);
    }
}
