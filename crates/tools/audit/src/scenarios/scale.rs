//! Scenarios with more traffic than the link can carry, or with thousands of groups.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::LINK;
use crate::harness::{At, Harness, IDLE_VOLUME_SECTORS, Plan};
use crate::history::{Expectation, GroupId, Rule, Site, VolumeId};
use crate::record::{Client, Load, MIB, Pattern, Request, eventually};

pub(super) const NARROW_LINK: Plan =
    Plan { lab_options: &["--bandwidth", "1Gbit"], volume_sectors: 16 * MIB, ..Plan::USUAL };

/// Each site keeps as many writes in flight as the link carries in nearly a second. The groups must
/// keep serving, and must not split.
pub(super) fn overload(harness: &mut Harness) -> Result<()> {
    let began = harness.now();
    let flood = Load::start(&harness.recorder, &harness.groups, &[Pattern::Flood; 6], harness.seed);
    harness.hold(Duration::from_secs(8));
    drop(flood);
    harness.await_writes(At::BothSites)?;
    harness.expect_since(Rule::Serves(None), began);
    harness.expect_since(Rule::NoSplit, began);
    Ok(())
}

/// The link is cut under thousands of groups. As many volumes as the limit on open files allows are
/// written at the moment of the cut, and the rest afterwards. Then every volume is tried at the
/// site that should have lost it.
pub(super) fn stampede(harness: &mut Harness) -> Result<()> {
    let idle_groups = harness.recorder.group_ids().split_off(harness.groups.len());
    let at = |site_of: fn(Site) -> Site| -> Vec<(VolumeId, Site)> {
        let volumes = idle_groups.iter().flat_map(|&group| &harness.recorder.group(group).volumes);
        volumes
            .map(|&id| (id, site_of(harness.preferred(harness.recorder.volume(id).group))))
            .collect()
    };
    let (winners, losers) = (at(|site| site), at(Site::other));
    let width = connections_allowed()?;
    for wave in losers.chunks(width) {
        write_everywhere(&mut connect(harness, wave)?)?;
    }
    harness.converges()?;

    let (first, rest) = winners.split_at(width.min(winners.len()));
    let mut clients = connect(harness, first)?;
    let cut = harness.inject(LINK)?;
    write_everywhere(&mut clients)?;
    let decided = harness.now();
    harness.note(&format!(
        "{} volumes took a write within {:.2?}",
        first.len(),
        decided - cut.before
    ));
    drop(clients);
    let group_of = |index: usize| harness.recorder.volume(winners[index].0).group;
    let unfinished = (!rest.is_empty()).then(|| group_of(first.len()));
    let timed = idle_groups.iter().copied().take_while(|&group| Some(group) != unfinished);
    let serves = |group: GroupId| {
        let rule = Rule::Serves(Some(harness.preferred(group)));
        Expectation { group, during: cut.before..decided, rule }
    };
    harness.recorder.history().expectations.extend(timed.map(serves));
    harness.keeps_serving(cut, At::PreferredSite)?;

    for wave in rest.chunks(width) {
        write_everywhere(&mut connect(harness, wave)?)?;
    }
    for wave in losers.chunks(width) {
        write_once(connect(harness, wave)?.iter_mut().collect());
    }
    for group in harness.recorder.group_ids() {
        harness.expect_of_group(group, Rule::OneWinner, cut.after);
    }
    harness.rejoins(harness.undo(LINK)?)
}

fn connections_allowed() -> Result<usize> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).context("raising a limit")?;
    Ok(maximum.unwrap_or(1 << 20) as usize * 2 / 3)
}

fn connect<'s>(harness: &'s Harness, targets: &[(VolumeId, Site)]) -> Result<Vec<Client<'s>>> {
    let open = |&(volume, site): &(VolumeId, Site)| {
        let mut client = Client::new(&harness.recorder, site, volume);
        eventually("a connection", || Ok(client.connect()?))?;
        Ok(client)
    };
    targets.iter().map(open).collect()
}

fn write_everywhere(clients: &mut [Client]) -> Result<()> {
    let mut waiting: Vec<_> = clients.iter_mut().collect();
    eventually("every volume to take a write", || {
        waiting = write_once(std::mem::take(&mut waiting));
        ensure!(waiting.is_empty(), "{} have not", waiting.len());
        Ok(())
    })
}

/// Sends all the writes before collecting any answer. Returns the clients whose write failed.
fn write_once<'c, 'r>(mut clients: Vec<&'c mut Client<'r>>) -> Vec<&'c mut Client<'r>> {
    let sent: Vec<_> =
        clients.iter_mut().map(|c| c.send(Request::Write, 0..IDLE_VOLUME_SECTORS)).collect();
    let answers: Vec<_> = sent.into_iter().map(|request| request.ok()?.collect()).collect();
    let failed = clients.into_iter().zip(answers).filter(|(_, answer)| answer.is_none());
    failed.map(|(client, _)| client).collect()
}
