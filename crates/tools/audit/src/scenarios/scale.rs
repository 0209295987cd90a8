//! Too much traffic, and too many groups.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::LINK;
use crate::history::{Duty, GroupId, Rule, Site, VolumeId};
use crate::record::{Client, Load, MIB, Pattern, Request, eventually};
use crate::stage::{At, CROWD_SECTORS, Plan, Stage};

/// A handshake takes a round trip, which in a cut goes to the witness. One at a time would take minutes.
const HANDSHAKES_AT_ONCE: usize = 16;

pub(super) const NARROW_LINK: Plan =
    Plan { lab_options: &["--bandwidth", "1Gbit"], volume_sectors: 16 * MIB, ..Plan::USUAL };

/// Each site keeps nearly a second's worth of the link in flight.
pub(super) fn overload(stage: &mut Stage) -> Result<()> {
    let began = stage.now();
    let flood = Load::start(&stage.recorder, &stage.groups, &[Pattern::Flood; 6], stage.seed);
    stage.hold(Duration::from_secs(8));
    drop(flood);
    stage.await_writes(At::BothSites)?;
    stage.owed(Rule::Serves(None), began);
    stage.owed(Rule::NoSplit, began);
    Ok(())
}

/// As many volumes as there are descriptors for are written to at the moment of the cut, and the
/// rest afterwards. Then every volume is tried at the site that should have lost it.
pub(super) fn stampede(stage: &mut Stage) -> Result<()> {
    let crowd = stage.recorder.group_ids().split_off(stage.groups.len());
    let at = |site_of: fn(Site) -> Site| -> Vec<(VolumeId, Site)> {
        let volumes = crowd.iter().flat_map(|&group| &stage.recorder.group(group).volumes);
        volumes.map(|&id| (id, site_of(stage.preferred(stage.recorder.volume(id).group)))).collect()
    };
    let (winners, losers) = (at(|site| site), at(Site::other));
    let width = connections_allowed()?;
    for wave in losers.chunks(width) {
        write_everywhere(&mut connect(stage, wave)?)?;
    }
    stage.converges()?;

    let (first, rest) = winners.split_at(width.min(winners.len()));
    let mut clients = connect(stage, first)?;
    let sample = losers.iter().copied().step_by(losers.len().div_ceil(width.min(2400) / 4));
    let mut stranded = connect(stage, &Vec::from_iter(sample))?;
    let cut = stage.inject(LINK)?;
    write_everywhere(&mut clients)?;
    let decided = stage.now();
    stage.note(&format!(
        "{} volumes took a write within {:.2?}",
        first.len(),
        decided - cut.before
    ));
    drop(clients);
    let group_of = |index: usize| stage.recorder.volume(winners[index].0).group;
    let unfinished = (!rest.is_empty()).then(|| group_of(first.len()));
    let timed = crowd.iter().copied().take_while(|&group| Some(group) != unfinished);
    let serves = |group: GroupId| {
        let rule = Rule::Serves(Some(stage.preferred(group)));
        Duty { group, during: cut.before..decided, rule }
    };
    stage.recorder.history().duties.extend(timed.map(serves));
    stage.rides_out(cut, At::PreferredSite)?;

    for wave in rest.chunks(width) {
        write_everywhere(&mut connect(stage, wave)?)?;
    }
    write_once(stranded.iter_mut().collect());
    for wave in losers.chunks(width) {
        write_once(connect(stage, wave)?.iter_mut().collect());
    }
    for group in stage.recorder.group_ids() {
        stage.owed_by(group, Rule::OneWinner, cut.after);
    }
    stage.rejoins(stage.undo(LINK)?)
}

fn connections_allowed() -> Result<usize> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).context("raising a limit")?;
    Ok(maximum.unwrap_or(1 << 20) as usize * 2 / 3)
}

/// Returns the clients in the order of their targets.
fn connect<'s>(stage: &'s Stage, targets: &[(VolumeId, Site)]) -> Result<Vec<Client<'s>>> {
    let recorder = &stage.recorder;
    let open = &|&(volume, site): &(VolumeId, Site)| {
        let mut client = Client::new(recorder, site, volume);
        eventually("a connection", || Ok(client.connect()?)).map(|()| client)
    };
    let parts = targets.chunks(targets.len().div_ceil(HANDSHAKES_AT_ONCE).max(1));
    let clients = std::thread::scope(|scope| {
        let open_all = |part: &[_]| part.iter().map(open).collect::<Result<Vec<_>>>();
        let threads = Vec::from_iter(parts.map(|part| scope.spawn(move || open_all(part))));
        threads.into_iter().map(|it| it.join().expect("no panic")).collect::<Result<Vec<_>>>()
    })?;
    Ok(clients.into_iter().flatten().collect())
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
        clients.iter_mut().map(|c| c.send(Request::Write, 0..CROWD_SECTORS)).collect();
    let answers: Vec<_> = sent.into_iter().map(|request| request.ok()?.collect()).collect();
    let failed = clients.into_iter().zip(answers).filter(|(_, answer)| answer.is_none());
    failed.map(|(client, _)| client).collect()
}
