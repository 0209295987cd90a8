//! Changes the membership of the etcd cluster itself.

use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;

use crate::{Client, Error};

#[derive(Deserialize)]
struct Members {
    members: Vec<Member>,
}

#[derive(Deserialize)]
struct Member {
    #[serde(rename = "ID")]
    id: String,
    #[serde(rename = "peerURLs")]
    peer_urls: Vec<String>,
}

impl Client {
    /// Removes the member at `peer_url`, and adds a new one there. A member that has lost its disk
    /// has forgotten its votes, so it may rejoin only under a new identity.
    pub fn replace_member(&self, peer_url: &str) -> Result<(), Error> {
        let Members { members } = self.call("cluster/member/list", &json!({}))?;
        for old in members.iter().filter(|it| it.peer_urls.iter().any(|url| url == peer_url)) {
            self.call::<IgnoredAny>("cluster/member/remove", &json!({"ID": old.id}))?;
        }
        self.call::<IgnoredAny>("cluster/member/add", &json!({"peerURLs": [peer_url]})).map(drop)
    }
}
