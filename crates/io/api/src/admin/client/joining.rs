//! The calls of [`crate::joining`], which need a token or a process's credential.

use serde::Serialize;
use serde::de::DeserializeOwned;
use ureq::http::Method;

use super::{Client, Error, READ_TIMEOUT};
use crate::joining::*;

impl Client {
    pub fn enrol(&self, request: &Enrol) -> Result<Enrolled, Error> {
        self.post_at(ENROL_PATH, request)
    }

    pub fn renew(&self, certificates: String) -> Result<String, Error> {
        self.post_at(RENEW_PATH, &Renewal { certificates }).map(|it: Renewal| it.certificates)
    }

    pub fn peers(&self, request: &AskPeers) -> Result<PeerNews, Error> {
        self.post_at(PEERS_PATH, request)
    }

    fn post_at<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T, Error> {
        let body = serde_json::to_vec(body).expect("requests are plain data");
        let reply = self.exchange(Method::POST, path, None, body, Some(READ_TIMEOUT))?;
        self.decode(&reply)
    }
}
