//! `group verify`: asks each shard to compare its copies, and sums the results.

use twinsite_api::Name;
use twinsite_api::admin::Verification;
use twinsite_protocol::types::status::VerifyStatus;

use super::{await_service, reason, record};
use crate::catalog::Group;
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::revisions;
use crate::state::State;

/// The progress of a comparison, summed over the group's shards.
#[derive(Clone, Copy, PartialEq)]
struct Progress {
    sum: Verification,
    done: bool,
}

pub(crate) async fn verify(manager: Manager, name: Name) -> Result<Verification, Error> {
    await_service(&manager, &name).await?;
    let planned = name.clone();
    let raise = move |state: &State| {
        let mut group = revisions::next(state, state.wanted.founded_group(&planned)?)?;
        // Using the revision as the request's number keeps it rising even after a catalog rollback.
        group.verify = group.revision;
        let (id, request) = (group.id, group.verify);
        Ok((vec![group.into()], (id, request)))
    };
    let (id, request) = manager.edit(raise).await?;

    let mut last = None;
    loop {
        let moved = |state: &State| {
            Some(progress(state, state.wanted.get(id)?, request)).filter(|now| Some(*now) != last)
        };
        // The timeout is long because a scan of a sparse volume may count no block for a long time.
        last = manager.wait_until(manager.command_timeout() * 3, moved).await;
        match last {
            None => {
                return Err(Error::NotCompared { reason: reason(&manager, &name), group: name });
            }
            Some(Progress { done: false, .. }) => {}
            Some(Progress { done: true, sum }) => {
                record(&manager, Some(&name), describe(sum));
                return Ok(sum);
            }
        }
    }
}

/// What the latest comparison has found so far.
pub(crate) fn so_far(state: &State, name: &Name) -> Result<Verification, Error> {
    let group = state.wanted.group(name)?;
    Ok(progress(state, group, group.verify).sum)
}

fn progress(state: &State, group: &Group, request: u64) -> Progress {
    let copies_wanted = 2 * u32::from(group.options.copies_per_site);
    let mut sum =
        Verification { copies_compared: copies_wanted, copies_wanted, ..Verification::default() };
    let mut done = true;
    for shard in group.shards() {
        let copies =
            state.reports.copies(group).filter(|copy| copy.status.placement.shard == shard);
        let answers = copies.filter_map(|copy| copy.status.verify);
        let furthest: VerifyStatus = answers
            .filter(|answer| answer.request >= request)
            .max_by_key(|answer| (answer.done, answer.request, answer.blocks_compared))
            .unwrap_or_default();
        done &= furthest.done;
        sum.copies_compared = sum.copies_compared.min(furthest.copies);
        sum.blocks_compared += furthest.blocks_compared;
        sum.blocks_damaged += furthest.blocks_repaired + furthest.blocks_unrepaired;
        sum.blocks_repaired += furthest.blocks_repaired;
        sum.blocks_unrepaired += furthest.blocks_unrepaired;
        sum.blocks_lost += furthest.blocks_lost;
        sum.blocks_different += furthest.blocks_different;
    }
    Progress { sum, done }
}

fn describe(sum: Verification) -> String {
    format!(
        "verified {} block(s) on {} of {} copies: {} repaired, {} unrepaired, {} lost, {} different",
        sum.blocks_compared,
        sum.copies_compared,
        sum.copies_wanted,
        sum.blocks_repaired,
        sum.blocks_unrepaired,
        sum.blocks_lost,
        sum.blocks_different
    )
}
