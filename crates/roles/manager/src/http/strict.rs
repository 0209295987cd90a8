//! A JSON body that is refused if any of it would be ignored, as a misspelt field would be. Serde's own check
//! does not work beside a flattened field.

use std::sync::Arc;

use aide::OperationInput;
use aide::generate::GenContext;
use aide::openapi::Operation;
use axum::Json;
use axum::extract::{FromRequest, Request};
use schemars::{JsonSchema, schema_for};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::error::Error;
use crate::request;

pub(super) struct Strict<T>(pub T);

impl<T: Serialize + DeserializeOwned + JsonSchema, S: Send + Sync> FromRequest<S> for Strict<T> {
    type Rejection = Error;

    async fn from_request(request: Request, state: &S) -> Result<Self, Error> {
        let asked = request.extensions().get::<Arc<request::Request>>().cloned();
        let Json(sent) = Json::<Value>::from_request(request, state).await?;
        asked.inspect(|it| it.set_body(&sent));
        let Json(body) = Json::<T>::from_bytes(sent.to_string().as_bytes())?;
        check::<T>(&sent, &serde_json::to_value(&body).expect("requests are plain data"))?;
        Ok(Strict(body))
    }
}

fn check<T: JsonSchema>(sent: &Value, read: &Value) -> Result<(), Error> {
    match (sent, read) {
        (Value::Object(sent), Value::Object(read)) => sent.iter().try_for_each(|(field, value)| {
            let is_default = matches!(value, Value::Null | Value::Bool(false));
            match read.get(field) {
                Some(read) => check::<T>(value, read),
                // Some fields are not written again while they have their defaults.
                None if is_default && describes(schema_for!(T).as_value(), field) => Ok(()),
                None => Err(Error::Malformed(format!("this request has no field {field:?}"))),
            }
        }),
        (Value::Array(sent), Value::Array(read)) => {
            sent.iter().zip(read).try_for_each(|(sent, read)| check::<T>(sent, read))
        }
        // Serde takes a list for the fields in their order.
        (Value::Array(_), Value::Object(_)) => {
            Err(Error::Malformed("this request has a list where an object belongs".into()))
        }
        _ => Ok(()),
    }
}

fn describes(schema: &Value, field: &str) -> bool {
    let parts = schema.as_object().into_iter().flat_map(|it| it.values());
    let mut parts = parts.chain(schema.as_array().into_iter().flatten());
    schema["properties"].get(field).is_some() || parts.any(|it| describes(it, field))
}

impl<T> std::ops::Deref for Strict<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: JsonSchema> OperationInput for Strict<T> {
    fn operation_input(context: &mut GenContext, operation: &mut Operation) {
        Json::<T>::operation_input(context, operation);
    }
}
