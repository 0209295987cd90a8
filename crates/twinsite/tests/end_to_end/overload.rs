//! More than the system can take makes hosts wait. It costs neither errors nor memory.

use crate::harness::nbd::{ENOSPC, Failure, TRIM};
use crate::harness::{Expect, Lab, MIB, eventually, noise};

fn peak_memory(pid: u64) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
}

/// The link needs ten seconds for these writes, which is longer than any request may take.
#[test]
fn a_burst_of_large_writes_waits_in_the_sockets() {
    let lab = Lab::up("--bandwidth 400Mbit");
    lab.add_volume("v", "g", "a", "8MiB");
    let data = noise(1, 8 * MIB);
    let connections: Vec<_> = (0..60).map(|_| lab.connect("a", "v")).collect();
    std::thread::scope(|scope| {
        for mut connection in connections {
            let data = &data;
            scope.spawn(move || connection.write(0, data).unwrap());
        }
    });
    let peak = peak_memory(lab.pid("a-gateway-0").unwrap());
    assert!(peak < 256 * MIB, "the gateway grew to {} MiB", peak / MIB);
}

#[test]
fn mirrors_that_fill_together_refuse_writes_and_let_space_be_freed() {
    let lab = Lab::with_volume("8MiB");
    lab.add_volume("junk", "junk", "a", "8MiB");
    let data = lab.fill("a", "v", 0, MIB);
    for site in ["a", "b"] {
        lab.control(&format!("disk-fault {site} nearly-full")).succeeds();
        let mut junk = lab.connect(site, "junk");
        eventually("writes are refused", || junk.write(0, &data) == Err(Failure::Refused(ENOSPC)));
        junk.call(TRIM, 0, MIB, &[]).unwrap();
        lab.expect_contents(site, "v", &data);
    }
    lab.expect_status_says(&["WARNING", "Free space on a-node-0", "b-node-0: writes there get"]);
    lab.admin("volume delete junk").succeeds();
    lab.control("disk-fault a none").succeeds();
    eventually("writes are taken again", || lab.connect("a", "v").write(0, &data).is_ok());
    lab.expect_mirrored("g", "v", &data);
    lab.control("disk-fault b none").succeeds();
    lab.expect_status_says(&["health: OK"]);
}
