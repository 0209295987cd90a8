//! `cut`, `heal` and `link-stats`.

use std::path::Path;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use twinsite_link::{Stats, control};

use crate::lab::Lab;
use crate::plan::{CutList, Member, Party};

pub(super) fn cut(dir: &Path, x: &str, y: &str, one_way: bool) -> anyhow::Result<()> {
    let mut lab = Lab::open(dir)?;
    let (x, y) = parties(&lab, x, y)?;
    lab.require_up()?;
    let mut cuts = lab.state.cuts.clone();
    cuts.cut(&x, &y);
    if !one_way {
        cuts.cut(&y, &x);
    }
    enforce(&mut lab, cuts)
}

pub(super) fn heal(dir: &Path, between: Option<(String, String)>) -> anyhow::Result<()> {
    let mut lab = Lab::open(dir)?;
    let mut cuts = lab.state.cuts.clone();
    match between {
        None => cuts = CutList::default(),
        Some((x_name, y_name)) => {
            let (x, y) = parties(&lab, &x_name, &y_name)?;
            if !cuts.heal(&x, &y) {
                println!("No cut was made between {x_name} and {y_name}. With no names, all heal.");
            }
        }
    }
    enforce(&mut lab, cuts)
}

fn parties(lab: &Lab, x: &str, y: &str) -> anyhow::Result<(Party, Party)> {
    let plan = lab.plan();
    let parties = (Party::named(&plan, x)?, Party::named(&plan, y)?);
    ensure!(parties.0 != parties.1, "a cut needs two different sides");
    Ok(parties)
}

fn enforce(lab: &mut Lab, cuts: CutList) -> anyhow::Result<()> {
    let plan = lab.plan();
    let inside_a_site = cuts.for_members(&plan) != lab.state.cuts.for_members(&plan);
    lab.state.cuts = cuts;
    lab.save()?;
    lab.write_cuts()?;
    tell_link(lab)?;
    if inside_a_site {
        super::let_processes_notice();
    }
    Ok(())
}

/// A link that is stopped reads its routes and cuts when it starts, and a paused one when it resumes.
pub(super) fn tell_link(lab: &Lab) -> anyhow::Result<()> {
    let tell = |link: &Member| match lab.process(link) {
        None => Ok(()),
        Some(process) if process.is_paused() => control::notify(link.address),
        Some(_) => control::synchronize(link.address).map(drop),
    };
    let plan = lab.plan();
    // All at once, so that a cut falls at one moment.
    let told = std::thread::scope(|scope| {
        let threads = Vec::from_iter(plan.links().iter().map(|link| scope.spawn(|| tell(link))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
    });
    told.context("the link did not confirm the change")
}

pub(super) fn link_stats(dir: &Path, json: bool) -> anyhow::Result<()> {
    let lab = Lab::open(dir)?;
    let mut stats = Stats { a_to_b_bytes: 0, b_to_a_bytes: 0 };
    for link in lab.plan().links() {
        let process = lab.process(link).context("the link is not running")?;
        ensure!(!process.is_paused(), "the link is paused");
        let part = control::synchronize(link.address).context("the link did not answer")?;
        stats.a_to_b_bytes += part.a_to_b_bytes;
        stats.b_to_a_bytes += part.b_to_a_bytes;
    }
    if json {
        println!("{}", serde_json::to_string(&stats)?);
    } else {
        println!(
            "a to b: {}\nb to a: {}",
            ByteSize(stats.a_to_b_bytes),
            ByteSize(stats.b_to_a_bytes)
        );
    }
    Ok(())
}
