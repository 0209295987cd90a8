//! Holds back a process whose folder was last used at a version before this build's oldest.
//!
//! The folder does not show whether all processes have been stopped for the upgrade, or only this one.
//! So it stays untouched until a manager has said which version is in force. If that is still the old
//! one, [`InForce::outdated`] ends the process, and the old release can go on.

use std::sync::Arc;
use std::time::Duration;

use twinsite_api::sync::{Contact, KnownRemovals, VersionInquiry};
use twinsite_formats::InForce;
use twinsite_identity::Credential;
use twinsite_protocol::types::version::ROUTE;

const PAUSE: Duration = Duration::from_millis(200);

pub(crate) async fn await_manager(
    address: &str,
    credential: &Credential,
    in_force: &InForce,
) -> anyhow::Result<()> {
    if !in_force.is_behind() {
        return Ok(());
    }
    tracing::warn!("an earlier release used this folder, so the manager is awaited: {ROUTE}");
    // The manager counts the caller as heard.
    let inquiry = Arc::new(VersionInquiry::new(&Contact {
        address: address.to_owned(),
        credential: credential.clone(),
        metrics_cell: Default::default(),
        removals: KnownRemovals::new(Default::default(), |_| Ok(())),
        in_force: in_force.clone(),
    }));
    loop {
        let inquiry = inquiry.clone();
        tokio::task::spawn_blocking(move || inquiry.ask()).await?;
        if !in_force.is_behind() {
            return Ok(());
        }
        tokio::time::sleep(PAUSE).await;
    }
}
