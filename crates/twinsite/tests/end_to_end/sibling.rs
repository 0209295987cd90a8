//! The setting by which a survivor's sibling stands in for the witness's answer.

use std::fs;
use std::time::{Duration, Instant};

use crate::harness::{Expect, Lab, eventually};

#[test]
fn a_survivor_that_records_at_its_sibling_does_not_wait_for_the_witness() {
    const TRIP: Duration = Duration::from_millis(200);
    const WRITES: u32 = 100;
    let lab = Lab::up(&format!("--nodes-per-site 2 --witness-rtt {}ms", TRIP.as_millis()));
    for node in ["a-node-0", "a-node-1"] {
        let path = lab.path(&format!("lab/config/{node}.toml"));
        lab.control(&format!("kill {node}")).succeeds();
        let settings = fs::read_to_string(&path).unwrap();
        fs::write(path, format!("record_at_sibling = true\n{settings}")).unwrap();
        lab.control(&format!("start {node}")).succeeds();
    }
    lab.admin("group create g --prefer a --copies-per-site 2").succeeds();
    lab.admin("volume create v --group g --size 8MiB").succeeds();
    lab.split(&[("g", "a")]);

    let (mut host, began) = (lab.await_connection("a", "v"), Instant::now());
    (0..WRITES).for_each(|block| host.write(u64::from(block) * 4096, &[7; 4096]).unwrap());
    assert!(began.elapsed() < TRIP * WRITES, "they had time for a trip each");
    eventually("the witness has counted them", || lab.group("g")["at_risk"]["writes"] == WRITES);
    lab.control("heal a b").succeeds();
    lab.wait_in_sync();
    lab.expect_contents("b", "v", &[7; WRITES as usize * 4096]);
}
