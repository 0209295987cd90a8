//! `twinsite group verify`.

use anyhow::ensure;
use indicatif::ProgressBar;
use twinsite_api::Name;
use twinsite_api::admin::{Client, Verification};

use crate::output::{Format, count};
use crate::progress::{self, SPINNER};

pub(super) fn run(client: &Client, name: &Name, format: Format) -> anyhow::Result<()> {
    let refresh = |bar: &ProgressBar| {
        client.verified_so_far(name).iter().for_each(|it| bar.set_message(so_far(it)));
    };
    let spinner = progress::bar(format, SPINNER, 0);
    let verification = progress::during(spinner, refresh, || client.verify(name))?;
    format.print(&verification, findings)?;
    check_result(name, &verification)
}

fn so_far(found: &Verification) -> String {
    format!("Compared {} so far.", count(found.blocks_compared, "block"))
}

fn findings(found: &Verification) -> String {
    format!(
        "Compared {} on {} of {} copies: {} repaired, {} unrepaired, {} lost, {} different.",
        count(found.blocks_compared, "block"),
        found.copies_compared,
        found.copies_wanted,
        found.blocks_repaired,
        found.blocks_unrepaired,
        found.blocks_lost,
        found.blocks_different
    )
}

fn check_result(name: &Name, found: &Verification) -> anyhow::Result<()> {
    ensure!(
        found.blocks_different == 0,
        "the copies of group {name} differ in {}; this is a bug, so keep the disks and report it",
        count(found.blocks_different, "block")
    );
    ensure!(
        found.blocks_lost == 0,
        "group {name} has {} with no good copy in reach; restore from a backup, or write them again",
        count(found.blocks_lost, "block")
    );
    ensure!(
        found.blocks_unrepaired == 0,
        "group {name} has {} still damaged at some copy after the repair; repeat this, and \
         check the disks if it fails again",
        count(found.blocks_unrepaired, "block")
    );
    ensure!(
        found.copies_compared >= found.copies_wanted,
        "not all the copies of group {name} could be compared; see `twinsite status`, and repeat \
         this after `twinsite wait in-sync`"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_complete_comparison_without_loss_passes() {
        let clean = Verification { copies_compared: 2, copies_wanted: 2, ..Default::default() };
        for (found, passes) in [
            (clean, true),
            (Verification { blocks_damaged: 3, blocks_repaired: 3, ..clean }, true),
            (Verification { blocks_damaged: 1, blocks_unrepaired: 1, ..clean }, false),
            (Verification { blocks_lost: 1, ..clean }, false),
            (Verification { blocks_different: 1, ..clean }, false),
            (Verification { copies_compared: 1, ..clean }, false),
        ] {
            assert_eq!(check_result(&"g".parse().unwrap(), &found).is_ok(), passes, "{found:?}");
        }
    }
}
