//! More than the system can take makes hosts wait. It costs little memory, and errors only
//! where a request could not otherwise be answered in time.

use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use crate::harness::nbd::{Connection, EIO, ENOSPC, Failure, READ, TRIM, WRITE};
use crate::harness::{Expect, KIB, Lab, MIB, Stalls, eventually, noise};

/// `field` is `VmRSS:` for now, or `VmHWM:` for the peak.
fn memory(pid: u64, field: &str) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let size = status.lines().find_map(|line| line.strip_prefix(field)).unwrap();
    size.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
}

const PROMISED: Duration = Duration::from_secs(10);

/// The limit for a write during which the machine itself was seen to stall.
const AFTER_A_STALL: Duration = Duration::from_secs(12);

/// No write of a single burst may fail sooner, however slow the machine is.
const TOO_SOON: Duration = Duration::from_millis(7500);

/// Each host has `depth` writes of `size` outstanding from the start, and makes `count` in all.
/// Every one must be answered in time, however long it was stuck behind the others. Returns how
/// many failed.
fn flood(lab: &Lab, hosts: usize, size: u64, depth: usize, count: usize) -> usize {
    let data = &noise(1, size);
    let stalls = Stalls::watch(&lab.path("probe"));
    let connections: Vec<_> = (0..hosts).map(|_| lab.connect("a", "v")).collect();
    let host = |mut sender: Connection| {
        let mut receiver = sender.duplicate();
        let (submit, submitted) = mpsc::channel();
        thread::scope(|scope| {
            scope.spawn(move || {
                submitted.iter().for_each(|()| sender.send(WRITE, 0, size, data).unwrap());
            });
            let (submit, mut times, mut failed) = (submit, Vec::new(), 0);
            for answered in 0..count {
                while times.len() < count.min(answered + depth) {
                    times.push(Instant::now());
                    submit.send(()).unwrap();
                }
                let (cookie, error) = receiver.reply().unwrap();
                let issued = times[cookie as usize - 1];
                let took = issued.elapsed();
                let limit = if stalls.any_since(issued) { AFTER_A_STALL } else { PROMISED };
                assert!(took < limit, "write {cookie} was answered after {took:?}");
                assert!(error == 0 || error == EIO && took > TOO_SOON, "{error} after {took:?}");
                failed += usize::from(error != 0);
            }
            failed
        })
    };
    thread::scope(|scope| {
        let hosts: Vec<_> = connections.into_iter().map(|it| scope.spawn(|| host(it))).collect();
        hosts.into_iter().map(|host| host.join().unwrap()).sum()
    })
}

fn behind_a_link_of(bandwidth: &str) -> Lab {
    let lab = Lab::up(&format!("--bandwidth {bandwidth}"));
    lab.add_volume("v", "g", "a", "32MiB");
    lab.fill("a", "v", 0, 4 * KIB);
    lab
}

fn expect_little_memory(lab: &Lab) {
    let peak = memory(lab.pid("a-gateway-0").unwrap(), "VmHWM:");
    assert!(peak < 256 * MIB, "the gateway grew to {} MiB", peak / MIB);
}

/// The link is overfull for 13 s and no socket is ever empty, but each write waits under 3 s.
#[test]
fn a_long_overload_of_short_waits_gives_no_error() {
    let lab = behind_a_link_of("100Mbit");
    assert_eq!(flood(&lab, 2, MIB, 16, 80), 0);
    expect_little_memory(&lab);
}

/// These are more than the gateway may hold, and the link needs 6 s for them.
#[test]
fn a_burst_of_large_writes_waits_in_the_sockets() {
    let lab = behind_a_link_of("400Mbit");
    assert!(flood(&lab, 36, 8 * MIB, 1, 1) < 18);
    expect_little_memory(&lab);
}

/// The link would need 20 s for these writes.
#[test]
fn a_burst_that_cannot_be_served_in_time_is_answered_in_time() {
    let lab = behind_a_link_of("200Mbit");
    assert!((1..=50).contains(&flood(&lab, 60, 8 * MIB, 1, 1)));
    expect_little_memory(&lab);
}

/// Most of these are still in the host's own queue when their time is up.
#[test]
fn so_are_writes_that_the_host_could_not_even_send() {
    let lab = behind_a_link_of("20Mbit");
    assert_eq!(flood(&lab, 1, 32 * MIB, 6, 6), 6);
    expect_little_memory(&lab);
    let newer = lab.fill("a", "v", 0, MIB);
    lab.expect_mirrored("g", "v", &newer);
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
    eventually("writes are taken again", || {
        lab.try_connect("a", "v").and_then(|mut it| it.write(0, &data)).is_ok()
    });
    lab.expect_mirrored("g", "v", &data);
    lab.control("disk-fault b none").succeeds();
    lab.expect_status_says(&["health: OK"]);
}
