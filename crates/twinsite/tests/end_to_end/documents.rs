//! The commands in the README and the guides work as they are written.
//!
//! All the `sh` blocks of a page run in one shell, in a folder that stands in for the repository.
//! A command that ends in `# fails` has to fail. One that ends in `# shows WORDS` is repeated until
//! it prints them. Any other has to succeed at once.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;

use crate::harness::{Expect, Lab, TWINSITE};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// These are what built the binary and started this test.
const ALREADY_DONE: [&str; 2] = ["cargo build --release", "scripts/test"];

fn script(page: &str) -> Vec<String> {
    let blocks = page.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let commands = blocks.collect::<String>().replace("\\\n", "");
    let statement = |line: &str| {
        let (command, remark) = line.split_once(" # ").unwrap_or((line, ""));
        if ALREADY_DONE.contains(&command.trim()) {
            None
        } else if remark == "fails" {
            // Status 2 would be a mistake in the command line, and 127 a missing program.
            Some(format!("status=0; {command} || status=$?; test $status = 1"))
        } else if let Some(words) = remark.strip_prefix("shows ") {
            Some(format!("until [[ $({command}) = *'{words}'* ]]; do sleep 0.5; done"))
        } else {
            Some(line.to_owned())
        }
    };
    commands.lines().filter_map(statement).collect()
}

fn follow(page: &str, least_commands: usize) {
    let script = script(&fs::read_to_string(Path::new(ROOT).join(page)).unwrap());
    assert!(script.len() >= least_commands, "{script:?}");
    let lab = Lab::unstarted();
    fs::create_dir_all(lab.path("target/release")).unwrap();
    symlink(TWINSITE, lab.path("target/release/twinsite")).unwrap();
    symlink(Path::new(ROOT).join("scripts"), lab.path("scripts")).unwrap();
    fs::write(lab.path("page.sh"), script.join("\n")).unwrap();
    lab.run("bash", "-euxo pipefail page.sh").env("TWINSITE", TWINSITE).succeeds();
    assert_eq!(lab.pid("link-0"), None, "{page} leaves its lab running");
}

#[test]
fn the_readme_works() {
    follow("README.md", 5);
}

#[test]
fn the_tour_works() {
    follow("docs/tour.md", 20);
}

#[test]
fn the_page_on_daily_work_works() {
    follow("docs/operating.md", 60);
}

#[test]
fn the_page_on_snapshots_and_backups_works() {
    follow("docs/snapshots.md", 35);
}

#[test]
fn the_page_on_security_works() {
    follow("docs/security.md", 12);
}

#[test]
fn the_runbooks_drills_work() {
    follow("docs/runbook.md", 80);
}

#[test]
fn the_page_on_a_sites_loss_works() {
    follow("docs/site-loss.md", 17);
}
