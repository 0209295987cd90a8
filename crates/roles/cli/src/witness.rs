//! `twinsite wait witness`.

use std::time::{Duration, Instant};

use anyhow::ensure;
use serde_json::json;
use twinsite_api::admin::Client;

use crate::output::Format;

const POLL: Duration = Duration::from_millis(250);

/// Longer than the manager goes on believing the last report of a witness that has died.
const STEADY: Duration = Duration::from_secs(2);

pub(crate) fn wait(client: &Client, timeout: Duration, format: Format) -> anyhow::Result<()> {
    let began = Instant::now();
    let mut ready_since = None;
    loop {
        let asked = Instant::now();
        if let Some(group) = client.status()?.groups.iter().find(|group| !group.witness_ready) {
            ensure!(
                began.elapsed() < timeout,
                "timed out with no witness ready for group {}; see that one runs, and that every \
                 node of the group reaches it",
                group.name
            );
            ready_since = None;
        } else if asked.duration_since(*ready_since.get_or_insert_with(Instant::now)) >= STEADY {
            let words = "A witness can arbitrate for every group.";
            return format.print(&json!({"witness_ready": true}), |_| words.into());
        }
        std::thread::sleep(POLL);
    }
}
