//! An operator's limit slows a real client down, and outlasts the manager.

use std::time::{Duration, Instant};

use serde_json::json;

use crate::harness::{Expect, KIB, Lab, MIB};

/// Each limit here lets the requests take no less than this.
const SLOWED: Duration = Duration::from_millis(800);

fn time_reads(lab: &Lab, volumes: &[&str], count: usize, len: u64) -> Duration {
    let mut hosts = Vec::from_iter(volumes.iter().map(|it| lab.await_connection("a", it)));
    let began = Instant::now();
    (0..count).for_each(|n| _ = hosts[n % volumes.len()].read(0, len).unwrap());
    began.elapsed()
}

#[test]
fn limits_slow_hosts_down_until_they_are_removed() {
    let lab = Lab::with_volume("32MiB");
    lab.admin("volume create w --group g --size 32MiB").succeeds();
    lab.admin("volume limit v").fails_saying("--iops");
    lab.admin("volume limit v --iops 0").fails_saying("write `none`");
    lab.admin("group limit g --bandwidth 100").fails_saying("at least 1MiB/s");

    lab.admin("volume limit v --iops 20").succeeds();
    assert!(lab.admin("volume list").succeeds().contains("limit: 20 IOPS"));
    assert!(time_reads(&lab, &["v"], 21, 4 * KIB) > SLOWED);

    lab.admin("group limit g --bandwidth 4MiB/s").succeeds();
    lab.admin("volume limit --all --iops none").succeeds();
    let limit = json!({"requests_per_second": null, "bytes_per_second": 4 * MIB});
    assert_eq!(lab.group("g")["limit"], limit);
    assert!(lab.admin("group show g").succeeds().contains("MiB/s at each gateway"));
    for command in ["kill manager", "kill a-gateway-0", "start a-gateway-0"] {
        lab.control(command).succeeds();
    }
    assert!(time_reads(&lab, &["v", "w"], 2, 4 * MIB) > SLOWED);

    lab.control("start manager").succeeds();
    lab.admin("group limit g --bandwidth none").succeeds();
    // Under either limit these would take 29 s.
    assert!(time_reads(&lab, &["v"], 600, 200 * KIB) < Duration::from_secs(25));
}
