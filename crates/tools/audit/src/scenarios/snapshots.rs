//! Snapshots that are taken, read and deleted while faults strike.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use anyhow::{Result, ensure};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::LINK;
use super::soak::episodes;
use crate::history::{GroupId, Site};
use crate::record::{Recorder, Snapshot, eventually};
use crate::stage::{At, Fault, Lab, Stage};

/// In all groups together. Beyond this, one is deleted for each that is taken.
const KEPT: usize = 16;

/// The loser of a cut gets some by its resync. Then site b gives them all to an empty site a.
pub(super) fn snapshots_outlive_each_site(stage: &mut Stage) -> Result<()> {
    let take_all = |name| -> Result<Vec<_>> {
        stage.groups.iter().map(|&group| take(&stage.lab, &stage.recorder, group, name)).collect()
    };
    let mut kept = take_all("in-sync")?;
    read_everywhere(stage, &kept)?;
    stage.rides_out(stage.inject(LINK)?, At::PreferredSite)?;
    kept.extend(take_all("split")?);
    let healed = stage.undo(LINK)?;
    kept.extend(take_all("healing")?);
    stage.rejoins(healed)?;
    read_everywhere(stage, &kept)?;
    let lost = stage.inject(Fault::PowerLoss("a"))?;
    stage.wipe("a")?;
    stage.rides_out(lost, At::Only(Site::B))?;
    stage.rejoins(stage.undo(Fault::PowerLoss("a"))?)?;
    read_everywhere(stage, &kept)
}

pub(super) fn soak_with_snapshots(stage: &mut Stage) -> Result<()> {
    let (lab, recorder, seed) = (&*stage.lab, &*stage.recorder, stage.seed);
    let done = AtomicBool::new(false);
    let kept = thread::scope(|scope| {
        let operator = scope.spawn(|| churn(lab, recorder, StdRng::seed_from_u64(!seed), &done));
        let staged = episodes(stage, &mut StdRng::seed_from_u64(seed), 8);
        done.store(true, Relaxed);
        staged.map(|()| operator.join().expect("the operator panicked"))
    })?;
    ensure!(!kept.is_empty(), "no snapshot was taken");
    stage.converges()?;
    read_everywhere(stage, &kept)?;
    let readings = recorder.history().snapshots.len();
    stage.note(&format!("snapshots were read whole {readings} times"));
    Ok(())
}

/// Any command or read may fail meanwhile. Returns the snapshots that are sure to exist.
fn churn(lab: &Lab, recorder: &Recorder, mut rng: StdRng, done: &AtomicBool) -> Vec<Snapshot> {
    let mut kept = Vec::new();
    for number in (0..).take_while(|_| !done.load(Relaxed)) {
        let group = *recorder.group_ids().choose(&mut rng).expect("there are groups");
        kept.extend(take(lab, recorder, group, &format!("s{number}")).ok());
        for snapshot in [kept.last(), kept.choose(&mut rng)].into_iter().flatten() {
            recorder.read_snapshot(snapshot, Site::BOTH[rng.random_range(0..2)]).ok();
        }
        if kept.len() > KEPT {
            let Snapshot { group, name, .. } = kept.swap_remove(rng.random_range(0..=KEPT));
            lab.admin(&["snapshot", "delete", &name, "--group", &recorder.group(group).name]).ok();
        }
    }
    kept
}

fn take(lab: &Lab, recorder: &Recorder, group: GroupId, name: &str) -> Result<Snapshot> {
    let asked = recorder.now();
    lab.admin(&["snapshot", "create", name, "--group", &recorder.group(group).name])?;
    Ok(Snapshot { group, name: name.into(), during: asked..recorder.now() })
}

fn read_everywhere(stage: &Stage, snapshots: &[Snapshot]) -> Result<()> {
    for (snapshot, site) in snapshots.iter().flat_map(|it| Site::BOTH.map(|site| (it, site))) {
        let what = format!("snapshot {} of {:?} at {site}", snapshot.name, snapshot.group);
        eventually(&what, || stage.recorder.read_snapshot(snapshot, site))?;
    }
    Ok(())
}
