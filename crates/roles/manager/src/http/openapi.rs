//! Generates the OpenAPI document from the routes, their handlers' types and their permissions,
//! so that it cannot drift from them.

use std::borrow::Cow;
use std::sync::LazyLock;

use aide::axum::ApiRouter;
use aide::openapi::OpenApi;
use aide::{OperationInput, OperationOutput};
use axum::Json;
use axum::http::Method;
use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde_json::{Value, json};
use twinsite_api::admin::ErrorBody;
use twinsite_identity::Role;

use super::auth::Acting;
use super::permissions::Permission;
use super::{admin, dispatch};
use crate::caller::Operator;
use crate::error::Error;
use crate::leadership::Leadership;
use crate::ops::backup::Backup;

/// Builds a router from rows of `method "/path" handler (Right, Reach): "summary"`. The handler's name is
/// the operation's id, and the pair is its [`Permission`].
macro_rules! described_routes {
    ($($method:ident $path:literal $handler:ident ($right:ident, $reach:ident): $summary:literal,)*) => {
        aide::axum::ApiRouter::new()$(.api_route(
            $path,
            aide::axum::routing::$method($handler, |mut it| {
                let permission = $crate::http::permissions::Permission {
                    right: $crate::http::permissions::Right::$right,
                    reach: $crate::http::permissions::Reach::$reach,
                };
                it.inner_mut().extensions.extend([permission.extension()]);
                it.id(stringify!($handler)).summary($summary)
            }),
        ))*
    };
}
pub(super) use described_routes;

static DOCUMENT: LazyLock<Value> = LazyLock::new(generate);

pub(super) async fn document() -> Json<Value> {
    Json(DOCUMENT.clone())
}

/// What the document says of a route. It is null for one that is not described.
pub(super) fn operation(method: &Method, path: &str) -> &'static Value {
    let method = if method == Method::HEAD { &Method::GET } else { method };
    &DOCUMENT["paths"][path][method.as_str().to_lowercase()]
}

fn generate() -> Value {
    aide::generate::reset_context();
    let routes = admin::routes_that_need_reports().merge(admin::immediate_routes());
    let routes = routes.merge(dispatch::own_routes().with_state(Leadership::without_leader()));
    let mut api = OpenApi::default();
    let _ = ApiRouter::new().nest("/v1", routes).finish_api_with(&mut api, |api| {
        api.title("twinsite")
            .version(env!("CARGO_PKG_VERSION"))
            .description("Times are in RFC 3339. Replies may gain fields.")
            .default_response::<Json<ErrorBody>>()
    });
    let mut document = serde_json::to_value(api).expect("the document is plain data");
    document["components"]["securitySchemes"] = json!({
        "certificate": {"type": "mutualTLS", "description": "From `twinsite credential issue` or `twinsite certificates`."},
        "token": {"type": "http", "scheme": "bearer", "description": "On the local listener."},
    });
    for (path, item) in document["paths"].as_object_mut().expect("there are paths") {
        for operation in item.as_object_mut().expect("a path has operations").values_mut() {
            let role = Permission::of(operation).right.least_role();
            let token = if role == Role::Viewer { role } else { Role::Admin };
            let [role, token] = [role, token].map(|it| it.to_string());
            operation["security"] = json!([{"certificate": [role]}, {"token": [token]}]);
        }
        let names = path.split('/').filter_map(|it| it.strip_prefix('{')?.strip_suffix('}'));
        let parameters: Vec<_> = names.map(path_parameter).collect();
        if !parameters.is_empty() {
            item["parameters"] = parameters.into();
        }
    }
    document
}

fn path_parameter(name: &str) -> Value {
    let schema = json!({"$ref": "#/components/schemas/Name"});
    json!({"name": name, "in": "path", "required": true, "schema": schema})
}

impl OperationInput for Acting {}
impl OperationInput for Operator {}

/// All errors have the same body, so it is documented as each operation's default response.
impl OperationOutput for Error {
    type Inner = ErrorBody;
}

impl JsonSchema for Backup {
    fn schema_name() -> Cow<'static, str> {
        "Backup".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({"type": "object", "description": "To be kept as it is, for a restore."})
    }
}
