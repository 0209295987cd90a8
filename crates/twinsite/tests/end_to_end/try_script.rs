//! What `scripts/try` tells a newcomer to type works.

use crate::harness::{Expect, Lab, SMALL_JOURNAL, TWINSITE};

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/try");

#[test]
fn the_printed_commands_work_also_on_a_second_run() {
    let lab = Lab::unstarted();
    for _ in 0..2 {
        let mut script = lab.run(SCRIPT, &format!("lab {SMALL_JOURNAL}"));
        let advice = script.env("TWINSITE", TWINSITE).succeeds();
        let lines: Vec<_> = advice.lines().filter_map(|line| line.strip_prefix("  $ ")).collect();
        assert!(lines.len() >= 10, "{advice}");
        for line in lines {
            let mut shell = lab.run("bash", "-c");
            if line.ends_with("# fails") {
                shell.arg(format!("exec >&2; {line}")).fails_saying("Input/output error");
            } else {
                shell.arg(line).succeeds();
            }
        }
        assert_eq!(lab.pid("link-0"), None);
    }
}
