//! More than the system can take makes hosts wait. It costs neither errors nor memory.

use crate::harness::{Lab, MIB, noise};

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
