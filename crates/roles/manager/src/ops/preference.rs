//! The background task that lets a group's preferred site follow its writers.

use std::time::Duration;

use twinsite_api::admin::EventKind;

use crate::catalog::Edit;
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::preference;
use crate::state::State;

const PERIOD: Duration = Duration::from_secs(1);

pub(crate) async fn keep_following_writers(manager: Manager) {
    loop {
        tokio::time::sleep(PERIOD).await;
        preference::review_writers(&mut manager.state());
        match follow_writers(&manager).await {
            Ok(()) | Err(Error::CatalogDown) => {}
            Err(error) => tracing::error!("{error}"),
        }
    }
}

async fn follow_writers(manager: &Manager) -> Result<(), Error> {
    let plan = |state: &State| {
        let groups = preference::follow_writers(state);
        let moves = Vec::from_iter(groups.iter().map(|it| (it.name.clone(), it.prefer)));
        Ok((groups.into_iter().map(Edit::from).collect(), moves))
    };
    for (group, site) in manager.edit(plan).await? {
        let message = format!("it now prefers site {site}, its only writer for a minute");
        manager.update(|state| state.record_as(EventKind::Placement, Some(&group), message));
    }
    Ok(())
}
