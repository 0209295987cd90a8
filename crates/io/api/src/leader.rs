//! Of several managers, one at a time is active. Callers find it by asking them all.

use std::sync::mpsc;
use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

const ASK_TIMEOUT: Duration = Duration::from_millis(1500);

/// From the least use to a caller to the most.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(tag = "standing", rename_all = "lowercase")]
pub enum LeaderState {
    /// Not active, and out of touch with the catalog.
    #[serde(rename = "stranded")]
    Isolated,
    /// In touch with the catalog, so some manager is active or soon will be.
    Standby,
    /// It was active, has lost touch with the catalog, and knows of no successor.
    #[serde(rename = "caretaker")]
    ReadOnlyLeader {
        term: u64,
    },
    Active {
        term: u64,
    },
}

impl LeaderState {
    pub const PATH: &str = "/v1/standing";
    /// Marks a caretaker's replies, so that its callers look out for a successor.
    pub const READ_ONLY_HEADER: &str = "twinsite-caretaker";

    pub fn is_active(self) -> bool {
        matches!(self, LeaderState::Active { .. })
    }
}

/// Splits a list of addresses or URLs at its commas.
pub(crate) fn split_list(list: &str) -> impl Iterator<Item = &str> {
    list.split(',').map(str::trim)
}

/// Asks all at once, and stops at the first that is active. Returns those that answered, each by
/// its place in `urls`, the best last.
pub(crate) fn query_managers(
    agent: &ureq::Agent,
    urls: &[String],
    token: Option<&str>,
) -> Vec<(LeaderState, usize)> {
    let (answer, answers) = mpsc::sync_channel(urls.len());
    for (index, url) in urls.iter().enumerate() {
        let mut request = agent.get(format!("{url}{}", LeaderState::PATH));
        if let Some(token) = token {
            request = request.header("authorization", format!("Bearer {token}"));
        }
        let (request, answer) =
            (request.config().timeout_global(Some(ASK_TIMEOUT)).build(), answer.clone());
        std::thread::spawn(move || {
            let body = crate::read_body(&mut request.call().ok()?).ok()?;
            answer.send((serde_json::from_slice::<LeaderState>(&body).ok()?, index)).ok()
        });
    }
    drop(answer);
    let mut found = Vec::new();
    for (state, index) in answers {
        found.push((state, index));
        if state.is_active() {
            break;
        }
    }
    found.sort();
    found
}
