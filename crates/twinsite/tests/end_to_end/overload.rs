//! More than the system can take makes hosts wait. It costs neither errors nor memory.

use crate::harness::nbd::{ENOSPC, Failure, READ, TRIM};
use crate::harness::{Expect, Lab, MIB, eventually, noise};

/// `field` is `VmRSS:` for now, or `VmHWM:` for the peak.
fn memory(pid: u64, field: &str) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let size = status.lines().find_map(|line| line.strip_prefix(field)).unwrap();
    size.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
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
    let peak = memory(lab.pid("a-gateway-0").unwrap(), "VmHWM:");
    assert!(peak < 256 * MIB, "the gateway grew to {} MiB", peak / MIB);
}

#[test]
fn hosts_that_do_not_read_cost_bounded_memory_and_only_for_a_while() {
    let lab = Lab::with_volume("32MiB");
    let data = lab.fill("a", "v", 0, 32 * MIB);
    let gateway = lab.pid("a-gateway-0").unwrap();
    let mut deaf: Vec<_> = (0..50).map(|_| lab.connect("a", "v")).collect();
    deaf.iter_mut().for_each(|host| host.send(READ, 0, 32 * MIB, &[]).unwrap());
    for host in &deaf {
        host.socket.peek(&mut [0]).expect("every host is answered in the end");
    }
    lab.expect_contents("a", "v", &data);
    let peak = memory(gateway, "VmHWM:");
    assert!((400 * MIB..800 * MIB).contains(&peak), "the gateway grew to {} MiB", peak / MIB);
    drop(deaf);
    eventually("the gateway gives memory back", || memory(gateway, "VmRSS:") <= 256 * MIB);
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
