//! The subcommands of `twinsite lab`.

mod add_node;
mod disks;
mod network;
mod processes;
mod up;

use self::processes::Manner;
use crate::args::{Args, Command, Start};
use crate::process::{catalog, keeper};

pub fn run(args: Args) -> anyhow::Result<()> {
    match args.command {
        Command::Up(flags) => up::up(&flags),
        Command::Down(at) => up::down(&at.dir),
        Command::Cut { at, x, y, one_way } => network::cut(&at.dir, &x, &y, one_way),
        Command::Heal { at, x, y } => network::heal(&at.dir, x.zip(y)),
        Command::LinkStats { at, json } => network::link_stats(&at.dir, json),
        Command::Start(start) => processes::start(&start),
        Command::Stop(target) => processes::stop_target(&target, Manner::Gentle),
        // Storage keeps whatever is not yet synced in its own memory, so a kill loses all of it.
        Command::Kill(target) | Command::PowerLoss(target) => {
            processes::stop_target(&target, Manner::Abrupt)
        }
        Command::Pause(target) => processes::pause(&target),
        Command::Resume(target) => processes::resume(&target),
        Command::AddNode { at, site } => add_node::add_node(&at.dir, site),
        Command::Wipe(target) => disks::wipe(&target),
        Command::DiskFault { target, fault } => disks::disk_fault(&target, fault),
        Command::Catalog(target) => catalog::run(&target.at.dir, &target.name),
        Command::Keep(Start { target, binary }) => {
            keeper::keep(&target.at.dir, &target.name, binary)
        }
    }
}

/// Processes notice their files of cuts and disk faults within about 100 ms, and do not answer.
fn let_processes_notice() {
    std::thread::sleep(std::time::Duration::from_millis(120));
}
