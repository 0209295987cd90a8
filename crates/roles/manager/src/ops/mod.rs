//! The operator's commands, and the background task that moves copies.

pub(crate) mod adoption;
pub(crate) mod backup;
pub(crate) mod bulk;
pub(crate) mod commands;
pub(crate) mod credentials;
pub(crate) mod dates;
pub(crate) mod deletion;
pub(crate) mod diverged;
pub(crate) mod group_creation;
pub(crate) mod groups;
mod growth;
pub(crate) mod host_sets;
pub(crate) mod hosts;
pub(crate) mod housekeeping;
pub(crate) mod import;
pub(crate) mod inspect;
pub(crate) mod joining;
pub(crate) mod limits;
mod lost_volumes;
pub(crate) mod maintenance;
pub(crate) mod mover;
pub(crate) mod nodes;
pub(crate) mod preference;
pub(crate) mod recovery;
pub(crate) mod registrations;
pub(crate) mod restores;
pub(crate) mod resync;
pub(crate) mod schedules;
pub(crate) mod scopes;
pub(crate) mod snapshots;
pub(crate) mod traffic;
pub(crate) mod upgrade;
pub(crate) mod verify;
pub(crate) mod volumes;
pub(crate) mod write_back;

use twinsite_api::Name;

use crate::error::Error;
use crate::manager::Manager;
use crate::rules::health::GroupHealth;
use crate::rules::revisions;
use crate::state::{REPORT_TTL, State};

/// Waits for a group to serve, long enough for an arbitration to finish. Commands call this first,
/// so that they change nothing in a group that stays unavailable.
async fn await_service(manager: &Manager, name: &Name) -> Result<(), Error> {
    let serves = |state: &State| match state.wanted.founded_group(name) {
        Ok(group) => GroupHealth::of(state, group).serves().then_some(Ok(())),
        Err(error) => Some(Err(error)),
    };
    manager.wait_until(manager.command_timeout() / 2, serves).await.unwrap_or_else(|| {
        Err(Error::Unavailable { group: name.clone(), reason: reason(manager, name) })
    })
}

/// Waits until the group's members have reported. A manager that has just started cannot revise a
/// group before that.
async fn await_members(manager: &Manager, name: &Name) {
    let heard = |state: &State| {
        let group = state.wanted.founded_group(name).and_then(|it| revisions::current(state, it));
        (!matches!(group, Err(Error::MembersUnheard(_)))).then_some(())
    };
    manager.wait_until(manager.command_timeout() / 2, heard).await;
}

/// Gives a witness time to report that it is ready for the group, which may have only just been changed.
async fn await_witness(manager: &Manager, name: &Name) {
    let is_ready = |state: &State| {
        state
            .wanted
            .find(name)
            .is_none_or(|it| GroupHealth::of(state, it).witness_is_ready())
            .then_some(())
    };
    manager.wait_until(2 * REPORT_TTL, is_ready).await;
}

/// Describes the group's health, for an error message.
fn reason(manager: &Manager, name: &Name) -> String {
    let state = manager.state();
    let reason = state.wanted.find(name).map(|group| GroupHealth::of(&state, group).reason());
    reason.unwrap_or_else(|| "it has been deleted".to_owned())
}

fn record(manager: &Manager, group: Option<&Name>, message: String) {
    manager.update(|state| state.record(manager.operator(), group, message));
}
