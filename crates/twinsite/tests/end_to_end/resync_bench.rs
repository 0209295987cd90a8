//! The benchmark of resync runs, and its targets that do not depend on speed are met.

use crate::harness::{Expect, Lab, TWINSITE};

const SMALL: &str = "--pairs 2 --bandwidth 50Mbit --backlog 2s";

#[test]
fn only_what_changed_is_copied_even_after_a_crash() {
    let lab = Lab::unstarted();
    let summary = lab.run(TWINSITE, &format!("bench resync copy-crash {SMALL}")).succeeds();
    assert!(summary.contains(" 1 met "), "{summary}");
}

#[test]
fn an_unknown_case_is_refused() {
    Lab::unstarted().run(TWINSITE, "bench resync quick").fails_saying("no case starts with quick");
}
