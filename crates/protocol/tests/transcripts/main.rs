//! Runs the scripts in `testdata/` on the real state machines, and checks that each command still
//! causes what is written under it. `README.md` explains how to read and write a script.

#[path = "../cluster/mod.rs"]
mod cluster;
mod commands;
#[path = "../common/mod.rs"]
mod common;
mod describe;
mod recorder;

use std::fs;
use std::path::Path;

use crate::commands::Runner;

/// The line between a block's commands and their output.
const SEPARATOR: &str = "----\n";

/// Runs a script, and returns it with the output that each block of commands has now.
fn record(script: &str) -> String {
    let mut runner = Runner::new();
    let blocks = script.trim_end().split("\n\n").map(|block| {
        let block = format!("{block}\n");
        let input = block.split_once(SEPARATOR).map_or(&*block, |(input, _)| input);
        let commands: Vec<_> = input.lines().filter(|line| !line.starts_with('#')).collect();
        let output = if commands.is_empty() { String::new() } else { runner.run_block(&commands) };
        if output.is_empty() { input.to_owned() } else { format!("{input}{SEPARATOR}{output}") }
    });
    blocks.collect::<Vec<_>>().join("\n")
}

/// Describes the first line at which two texts differ.
fn first_difference(expected: &str, actual: &str) -> Option<String> {
    let lines = |text| str::split(text, '\n').chain(["(the end of the file)"]);
    let mut pairs = (1..).zip(lines(expected).zip(lines(actual)));
    let (number, (expected, actual)) = pairs.find(|(_, (expected, actual))| expected != actual)?;
    Some(format!("{number}\n  recorded: {expected}\n  now:      {actual}"))
}

#[test]
fn the_transcripts_show_what_the_state_machines_do() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/transcripts/testdata");
    let paths: Vec<_> = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(!paths.is_empty(), "there are no transcripts");
    let mut differences = Vec::new();
    for path in paths {
        let expected = fs::read_to_string(&path).unwrap();
        let actual = record(&expected);
        if std::env::var_os("UPDATE_TRANSCRIPTS").is_some() {
            fs::write(&path, actual).unwrap();
        } else if let Some(difference) = first_difference(&expected, &actual) {
            differences.push(format!("{}:{difference}", path.display()));
        }
    }
    assert!(
        differences.is_empty(),
        "{}\nIf the change is intended, run this test with UPDATE_TRANSCRIPTS=1, and check that \
         the comments in the transcripts are still true.",
        differences.join("\n")
    );
}
