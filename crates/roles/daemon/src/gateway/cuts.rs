//! Keeps on disk the cuts that the gateway has yet to report.

use std::path::Path;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::{spawn_blocking, spawn_local};
use tokio::time::sleep;
use twinsite_protocol::gateway::Cuts;

use crate::checksummed;

const FILE: &str = "cuts-1";

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Returns what the last run saved, and from now on saves the latest value of `changes`.
pub(super) fn keep(dir: &Path, mut changes: watch::Receiver<Cuts>) -> Cuts {
    let path = dir.join(FILE);
    let saved = checksummed::load(&path);
    spawn_local(async move {
        let mut is_failing = false;
        while is_failing || changes.changed().await.is_ok() {
            let (path, cuts) = (path.clone(), changes.borrow_and_update().clone());
            let Ok(outcome) = spawn_blocking(move || checksummed::save(&path, &cuts)).await else {
                return;
            };
            let was_failing = std::mem::replace(&mut is_failing, outcome.is_err());
            if let Err(error) = outcome {
                if !was_failing {
                    tracing::warn!(%error, "cannot save which groups this gateway is cut off from");
                }
                sleep(RETRY_PAUSE).await;
            }
        }
    });
    saved
}
