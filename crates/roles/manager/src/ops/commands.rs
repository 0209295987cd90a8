//! Issues tickets, settles commands, and lists the audit trail.

use std::time::Duration;

use twinsite_api::Name;
use twinsite_api::admin::{
    AuditEntry, AuditFilter, Call, CatalogState, Event, NewTicket, Outcome, Settlement, Ticket,
};

use super::restores;
use crate::caller::Operator;
use crate::catalog::Group;
use crate::command::CommandId;
use crate::error::Error;
use crate::manager::Manager;
use crate::state::State;

const VALID_FOR_SECONDS_MAX: u32 = 300;

/// For how long tickets promise no record, after the catalog has been too slow to take one.
const UNRECORDED_TIME: Duration = Duration::from_secs(60);

/// How many verdicts on rollbacks that were cut off a group keeps.
const VERDICTS_MAX: usize = 64;

pub(crate) fn ticket(manager: &Manager, by: &Operator, terms: NewTicket) -> Result<Ticket, Error> {
    if !(1..=VALID_FOR_SECONDS_MAX).contains(&terms.valid_for_seconds) {
        let limit = format!("a ticket is valid for 1 to {VALID_FOR_SECONDS_MAX} seconds");
        return Err(Error::Malformed(limit));
    }
    let valid_for = Duration::from_secs(terms.valid_for_seconds.into());
    issue(&mut manager.state(), by, Some(valid_for)).map(|id| Ticket { id: id.name() })
}

pub(crate) fn issue(
    state: &mut State,
    by: &Operator,
    valid_for: Option<Duration>,
) -> Result<CommandId, Error> {
    let can_record = state.catalog() == CatalogState::Up
        && state.commands.unrecorded_at.is_none_or(|at| state.now >= at + UNRECORDED_TIME);
    let after = can_record.then(|| state.history.saved_end());
    state.commands.issue(state.now, (state.run.0, after), &by.name, valid_for)
}

/// A manager that has lost its etcd in a commit may have recorded as void what its successor finds begun.
pub(crate) fn record_of(state: &State, id: CommandId) -> Option<(&Event, &Call)> {
    let name = Some(id.name());
    let calls = state.history.calls(id.after.unwrap_or(0)).filter(|it| it.2.command == name);
    let is_refusal = |call: &Call| matches!(call.outcome, Outcome::Void | Outcome::Denied);
    calls.map(|(_, event, call)| (event, call)).min_by_key(|(_, call)| is_refusal(call))
}

/// Waits for a command that has begun, and for the nodes to finish what it has ordered.
pub(crate) async fn settle(
    manager: &Manager,
    by: &Operator,
    name: Name,
) -> Result<Settlement, Error> {
    let id: CommandId = name.as_str().parse()?;
    let is_ours = id.run == manager.state().run.0;
    if is_ours && !manager.state().commands.has_issued(id) {
        return Err(Error::NoSuchCommand);
    }
    let (_fast_reports, deadline) =
        (manager.request_fast_reports(), manager.now() + manager.command_timeout());
    loop {
        let is_running = manager.state().commands.make_void(id, by)?;
        let settlement = settlement(&manager.state(), by, id, is_running)?;
        if settlement.outcome == Outcome::Pending && manager.now() < deadline {
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        }
        // A commit that has failed, or one of a manager that is paused, must be unable to count later.
        if !is_ours && settlement.outcome == Outcome::Unknown
            || settlement.outcome == Outcome::Void && settlement.request.is_some()
        {
            manager.probe().await?;
        }
        return Ok(settlement);
    }
}

fn settlement(
    state: &State,
    by: &Operator,
    id: CommandId,
    is_running: bool,
) -> Result<Settlement, Error> {
    let Some((event, call)) = record_of(state, id) else {
        // Any catalog may have gone back, so only the run that issued the ticket knows that it has no record.
        let from = (id.run == state.run.0).then(|| id.after.unwrap_or(0));
        let outcome = match from.is_some_and(|it| state.history.has_changes_from(it)) {
            _ if is_running => Outcome::Pending,
            true => Outcome::Void,
            false => Outcome::Unknown,
        };
        return Ok(Settlement { id: id.name(), outcome, request: None, error: None });
    };
    by.require_to_be(event.by.as_deref().unwrap_or_default())?;
    let outcome = match call.outcome {
        Outcome::Failed | Outcome::Interrupted if is_running => Outcome::Pending,
        Outcome::Failed | Outcome::Interrupted => {
            verdict_of_nodes(state, event.group.as_ref(), id).unwrap_or(call.outcome)
        }
        outcome => outcome,
    };
    let error = call.error.clone().filter(|_| outcome != Outcome::Done && by.groups.is_none());
    Ok(Settlement { id: id.name(), outcome, request: Some(call.request.clone()), error })
}

/// The outcomes of the group's rollbacks that the audit trail lacks. The last of those must have ended.
pub(super) fn verdicts_on_rollbacks(state: &State, group: &Group) -> Vec<(Name, Outcome)> {
    let Some(last) = &group.last_rollback else { return Vec::new() };
    let id = last.command.as_ref().and_then(|it| it.as_str().parse().ok());
    let unrecorded =
        id.filter(|id| record_of(state, *id).is_none_or(|it| it.1.outcome != Outcome::Done));
    let has_kept = group.snapshots.iter().any(|it| it.order == last.order.keeps);
    let verdict = if has_kept { Some(Outcome::Done) } else { last.verdict() };
    let mut verdicts = last.earlier.clone();
    verdicts.extend(unrecorded.map(CommandId::name).zip(verdict));
    verdicts.split_off(verdicts.len().saturating_sub(VERDICTS_MAX))
}

/// What has become of the orders of a command that did not see them through, if that says more.
fn verdict_of_nodes(state: &State, group: Option<&Name>, id: CommandId) -> Option<Outcome> {
    let group = state.wanted.find(group?)?;
    let mut earlier = group.last_rollback.iter().flat_map(|it| &it.earlier);
    if let Some(rollback) = group.last_rollback.as_ref().filter(|it| it.command == Some(id.name()))
    {
        return Some(match restores::is_done(state, group.id, rollback.order.keeps) {
            None => Outcome::Pending,
            Some(true) => Outcome::Done,
            Some(false) => rollback.verdict()?,
        });
    } else if let Some(it) = earlier.find(|it| it.0 == id.name()) {
        return Some(it.1);
    }
    let is_busy =
        group.ordered_snapshot().is_some() || group.volumes.iter().any(|it| it.is_pending());
    is_busy.then_some(Outcome::Pending)
}

/// Lists only what the catalog has, so that a follower misses nothing when another manager takes over.
pub(crate) async fn audit(manager: &Manager, filter: AuditFilter) -> Vec<AuditEntry> {
    manager.save_history().await;
    let state = manager.state();
    let calls = state.history.calls(filter.after.map_or(0, |it| it.saturating_add(1)));
    let saved = calls.take_while(|it| it.0 < state.history.saved_end());
    let entry = |(number, event, call): (u64, &Event, &Call)| AuditEntry {
        number,
        at: event.at.clone(),
        by: event.by.clone().unwrap_or_default(),
        group: event.group.clone(),
        call: call.clone(),
    };
    saved.take(filter.limit.unwrap_or(usize::MAX)).map(entry).collect()
}
