//! A caller of the API that sends exactly what a test tells it to.

use serde_json::Value;
use twinsite_api::admin::COMMAND_HEADER;
use twinsite_api::transport::tls_agent;
use twinsite_identity::{Credential, Identity, Role, Terms};

use crate::deployment::{Deployment, LONG};

pub(crate) struct Raw {
    url: String,
    credential: Credential,
}

impl Raw {
    /// `rights` are such as `admin` or `operator/db-*`, and also give it its name.
    pub(crate) fn new(lab: &Deployment, rights: &str) -> Raw {
        let name = rights.replace(|c: char| !c.is_ascii_alphanumeric(), "_");
        let holder = Identity::with_rights(&name, rights).unwrap();
        let credential = lab.authority.issue(&holder, &Terms::default()).unwrap();
        Raw { url: format!("https://{}", lab.settings.listen), credential }
    }

    /// `route` is a method and a path. A null body is not sent.
    pub(crate) fn send(&self, route: &str, body: &Value) -> (u16, Value) {
        self.send_as(None, route, body)
    }

    pub(crate) fn send_as(&self, id: Option<&str>, route: &str, body: &Value) -> (u16, Value) {
        let (method, path) = route.split_once(' ').unwrap();
        let mut request = ureq::http::Request::builder()
            .method(method)
            .uri(format!("{}{path}", self.url))
            .header("content-type", "application/json");
        if let Some(id) = id {
            request = request.header(COMMAND_HEADER, id);
        }
        let body = if body.is_null() { String::new() } else { body.to_string() };
        let agent = tls_agent(&self.credential, Role::Manager, LONG);
        let mut reply = agent.run(request.body(body).unwrap()).unwrap();
        let body = reply.body_mut().read_to_vec().unwrap();
        (reply.status().as_u16(), serde_json::from_slice(&body).unwrap_or_default())
    }

    #[track_caller]
    pub(crate) fn succeeds(&self, route: &str, body: &Value) -> Value {
        let (status, reply) = self.send(route, body);
        assert_eq!(status, 200, "{route} {body}: {reply}");
        reply
    }
}
