//! Keeps on disk the cuts that the gateway has yet to report.

use std::path::Path;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::{spawn_blocking, spawn_local};
use tokio::time::sleep;
use twinsite_protocol::gateway::Cuts;

use crate::checksummed;

pub(super) const CUTS: &str = "cuts-1";

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// From now on, saves the latest cuts of all lanes, as one set.
pub(super) fn keep(dir: &Path, mut changes: watch::Receiver<Vec<Cuts>>) {
    let path = dir.join(CUTS);
    spawn_local(async move {
        let mut is_failing = false;
        while is_failing || changes.changed().await.is_ok() {
            let (path, value) = (
                path.clone(),
                Cuts::from_iter(changes.borrow_and_update().clone().into_iter().flatten()),
            );
            let Ok(outcome) = spawn_blocking(move || checksummed::save(&path, &value)).await else {
                return;
            };
            let was_failing = std::mem::replace(&mut is_failing, outcome.is_err());
            if let Err(error) = outcome {
                if !was_failing {
                    tracing::warn!(%error, file = CUTS, "cannot save what this gateway knows of its groups");
                }
                sleep(RETRY_PAUSE).await;
            }
        }
    });
}
