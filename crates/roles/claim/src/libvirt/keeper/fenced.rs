//! Destroys fenced guests, for a cluster that has taken them for dead and is about to let their host back in.
//!
//! It would otherwise find each running twice, and restart the successor.

use std::time::Instant;

use anyhow::ensure;
use twinsite_api::{ExportName, GuestTrouble, Name, Verdict};

use super::virsh::{State, Virsh};
use super::{ANSWER_WAIT, Args, ROUND};

pub(super) fn destroy(args: &Args, volumes: &[Name]) -> anyhow::Result<()> {
    let is_meant =
        |it: &String| it.parse::<ExportName>().is_ok_and(|it| volumes.contains(&it.volume));
    for (name, known) in args.survey(Vec::new())? {
        if known.sizes.keys().any(is_meant)
            && let Some(guest) = Virsh::find(&name)?
            && guest.state()? != State::ShutOff
            && is_fenced(args, &name, &guest)?
        {
            guest.run("destroy", &[])?;
            tracing::info!("destroyed guest {name}, which has been fenced");
        }
    }
    Ok(())
}

fn is_fenced(args: &Args, name: &str, guest: &Virsh) -> anyhow::Result<bool> {
    let call = guest.domain()?.may_resume_at(&args.gateway, name);
    let began = Instant::now();
    loop {
        match args.ask::<Verdict>(&call)?.map(|it| it.trouble) {
            Some(GuestTrouble::Paused) => {}
            trouble => return Ok(trouble == Some(GuestTrouble::Fenced)),
        }
        ensure!(
            began.elapsed() < ANSWER_WAIT,
            "the volumes of guest {name} do not serve this site"
        );
        std::thread::sleep(ROUND);
    }
}
