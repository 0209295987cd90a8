//! Tests that a seed always gives the same run.

use twinsite_sim::{Options, run};

#[test]
fn a_seed_replays_exactly() {
    let traced = Options { trace: true, heartbeats: true, ..Options::default() };
    for seed in 0..12 {
        let first = run(seed, traced);
        // Another thread has other hash keys and other addresses.
        let second = std::thread::spawn(move || run(seed, traced)).join().unwrap();
        assert!(first.trace == second.trace, "seed {seed} went two ways");
        assert!(first.trace != run(seed + 1, traced).trace);

        let quiet = run(seed, Options::default());
        assert_eq!(
            (quiet.events, quiet.ended, quiet.violation, quiet.coverage),
            (first.events, first.ended, first.violation, first.coverage),
            "tracing changed seed {seed}"
        );
    }
}
