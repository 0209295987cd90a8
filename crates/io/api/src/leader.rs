//! Finds the leader. Of several managers only one leads at a time, and a client finds it by asking
//! them all.

use std::sync::mpsc;
use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

const ASK_TIMEOUT: Duration = Duration::from_millis(1500);

/// A manager's part in the leader election. The states are ordered from the least useful to a
/// client to the most.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(tag = "state", rename_all = "kebab-case")]
pub enum LeaderState {
    /// It is not the leader, and cannot reach the catalog.
    Isolated,
    /// It is not the leader, but it reaches the catalog, so some manager leads or soon will.
    Standby,
    /// It was the leader, has lost contact with the catalog, and knows of no successor. It cannot
    /// change the catalog.
    ReadOnlyLeader {
        term: u64,
    },
    Active {
        term: u64,
    },
}

impl LeaderState {
    pub const PATH: &str = "/v1/leader-state";
    /// The header on a read-only leader's replies, which tells its clients to look for a successor.
    pub const READ_ONLY_HEADER: &str = "twinsite-read-only";

    pub fn is_active(self) -> bool {
        matches!(self, LeaderState::Active { .. })
    }
}

/// Splits a list of addresses or URLs at its commas.
pub(crate) fn split_list(list: &str) -> impl Iterator<Item = &str> {
    list.split(',').map(str::trim)
}

/// Asks all managers for their state in parallel, and stops waiting once one is the active leader.
/// Returns the answers with their indexes in `urls`, sorted with the best last.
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
