//! A Linux host with nothing but nvme-cli uses ext4 by four paths, whatever happens to them.

use std::time::Duration;

use serde_json::Value;

use super::guest::Guest;
use crate::harness::{Expect, Lab, eventually};

const STATES: &str = "cat /sys/block/nvme*c*n1/ana_state | sort | xargs";
const ALL_WELL: &str = "non-optimized non-optimized optimized optimized";

/// The lab tells hosts of addresses on the loopback network. This makes those the ones outside.
const LOOPBACK_OUTSIDE: &str = "ip address flush dev lo;
    echo 1 >/proc/sys/net/ipv4/conf/all/route_localnet; ip route add 127.0.0.0/8 via 10.0.2.2";

/// The writes go to distinct blocks, and each is read back and checked soon afterwards.
const FIO: &str =
    "fio --name=load --filename=/mnt/load --size=1g --fallocate=none --rw=randwrite --bs=4k
    --direct=1 --ioengine=libaio --iodepth=8 --rate_iops=100 --verify=crc32c --verify_backlog=32
    --verify_fatal=1 --verify_state_save=0 --thread --eta=never --output-format=json --output=/run/fio.json";

fn await_paths(guest: &mut Guest) {
    let live = "cat /sys/class/nvme/nvme*/state | sort -u";
    eventually("all paths are well", || guest.run(STATES) == ALL_WELL && guest.run(live) == "live");
}

/// A new host that has the volume `v`, by the commands that `hosts connect` prints.
fn connected_guest(lab: &Lab, name: &str, site: &str) -> Guest {
    lab.admin(&format!(
        "hosts register {name} --nqn nqn.2027-01.test:{name} --site {site} --from 127.0.0.1"
    ))
    .succeeds();
    lab.admin(&format!("volume attach v --host {name}")).succeeds();
    let mut guest = Guest::boot_without_volumes();
    guest.run(LOOPBACK_OUTSIDE);
    // The guest's module is loaded already, and its root has none.
    for command in lab.admin(&format!("hosts connect {name}")).succeeds().lines().skip(1) {
        guest.run(command);
    }
    await_paths(&mut guest);
    guest
}

#[track_caller]
fn await_writes(guest: &mut Guest) {
    let line = "test ! -e /run/failed; echo $(wc -l </run/sums) $(du -k /mnt/load 2>/dev/null | cut -f1) 0";
    let mut progress = || {
        let numbers =
            Vec::from_iter(guest.run(line).split(' ').map(|it| it.parse::<u64>().unwrap()));
        (numbers[0], numbers[1])
    };
    let (files, kib) = progress();
    eventually("both loads have gone on", || {
        let now = progress();
        now.0 >= files + 2 && now.1 >= kib + 800
    });
}

/// Runs fio from before a fault until after its repair, and returns its longest request.
fn longest_request(guest: &mut Guest, lab: &Lab, fault: &str, repair: &str) -> Duration {
    guest.run(&format!("rm -f /mnt/load /run/fio.*; ({FIO} & echo $! >/run/fio.pid; wait; touch /run/fio.end) >/dev/console 2>&1 &"));
    await_writes(guest);
    lab.control(fault).succeeds();
    await_writes(guest);
    await_writes(guest);
    lab.control(repair).succeeds();
    lab.wait_in_sync();
    await_paths(guest);
    await_writes(guest);
    let report = guest.run("kill -INT $(cat /run/fio.pid); until [ -e /run/fio.end ]; do sleep 0.1; done; cat /run/fio.json");
    let job =
        &serde_json::from_str::<Value>(&report[report.find('{').unwrap()..]).unwrap()["jobs"][0];
    assert!(job["error"] == 0 && job["read"]["total_ios"].as_u64() > Some(0), "{fault}: {report}");
    let longest = ["read", "write"].map(|kind| job[kind]["lat_ns"]["max"].as_u64().unwrap());
    Duration::from_nanos(longest[0].max(longest[1]))
}

#[test]
fn ext4_outlasts_a_gateways_death_and_freeze_a_cut_and_a_sites_loss() {
    let lab = Lab::up("--gateways-per-site 2");
    lab.add_volume("v", "g", "a", "2GiB");
    let guest = &mut connected_guest(&lab, "db", "b");
    let disk = guest.run("ls /dev/nvme*n1");
    let nguid = lab.report("volume show v")["nvme"]["nguid"].as_str().unwrap().to_owned();
    assert_eq!(
        guest.run(&format!("cat /sys/block/$(basename {disk})/wwid")),
        format!("eui.{nguid}")
    );
    guest.run(&format!(
        "mke2fs -q -t ext4 -E lazy_itable_init=1,lazy_journal_init=1 {disk}; mount {disk} /mnt"
    ));
    guest.run("touch /run/sums; (scribe /mnt || touch /run/failed) >/dev/console 2>&1 &");

    // With round-robin both near gateways are in use. With Linux's default, the idle one is tried after the other.
    for (policy, fault, repair, seconds) in [
        ("round-robin", "kill b-gateway-0", "start b-gateway-0", 3),
        ("round-robin", "pause b-gateway-1", "resume b-gateway-1", 10),
        ("numa", "cut a b", "heal", 3),
        ("numa", "kill b", "start b", 3),
    ] {
        guest.run(&format!("echo {policy} | tee /sys/class/nvme-subsystem/*/iopolicy"));
        let longest = longest_request(guest, &lab, fault, repair);
        println!("{fault}: the longest request took {longest:?}");
        assert!(longest <= Duration::from_secs(seconds), "{fault}: a request took {longest:?}");
    }

    guest.run(
        "touch /run/stop; until [ -e /run/stopped ]; do test ! -e /run/failed; sleep 0.1; done",
    );
    guest.run(&format!(
        "umount /mnt; e2fsck -fn {disk}; mount {disk} /mnt; cd /mnt; md5sum -c /run/sums"
    ));
    let log = guest.run("dmesg");
    assert!(log.contains("EXT4-fs (nvme"), "this is not the kernel's log: {log}");
    assert!(!log.contains("I/O error") && !log.contains("EXT4-fs error"), "{log}");
    lab.admin("group verify g").succeeds();
}

#[test]
fn sanlock_keeps_its_lease_through_a_cut_and_a_preempted_guest_stops_writing() {
    const DISK: &str = "$(ls /dev/nvme*n1)";
    const LEASE: &str = "space:lease:$(ls /dev/nvme*n1):1048576";
    let lab = Lab::up("--gateways-per-site 2");
    lab.add_volume("v", "g", "a", "16MiB");
    lab.admin("volume set v --access shared").succeeds();
    let [near, far] =
        &mut [("one", "a"), ("two", "b")].map(|(name, site)| connected_guest(&lab, name, site));

    near.run(&format!(
        "sanlock direct init -s space:0:{DISK}:0 -o 3; sanlock direct init -r {LEASE}"
    ));
    for (id, guest) in [(1, &mut *near), (2, &mut *far)] {
        guest.run(&format!(
            "mkdir /run/sanlock; sanlock daemon -D -w 0 -h 0 -l 0 -U root -G root -e host-{id} 2>/run/sanlock.log >&2 &"
        ));
        eventually("sanlock runs", || {
            guest.run("sanlock client status >/dev/null 2>&1 && echo yes || true") == "yes"
        });
        guest.run(&format!("sanlock client add_lockspace -s space:{id}:{DISK}:0 -o 3"));
    }
    far.run(&format!("sanlock client command -r {LEASE} -c /bin/sleep 1000 >/dev/console 2>&1 &"));
    let holds = |guest: &mut Guest| guest.run("sanlock client status").contains("r space:lease");
    eventually("the lease is held", || holds(far));

    // Its holder's site loses, and it has to renew by the other's gateways.
    lab.split(&[("g", "a")]);
    let renewed = |guest: &mut Guest| {
        guest.run(&format!("sanlock direct read_leader -s space:2:{DISK}:0 | grep timestamp"))
    };
    for _ in 0..2 {
        let before = renewed(near);
        eventually("the holder has renewed", || renewed(near) != before);
    }
    let taken =
        near.run(&format!("sanlock client command -r {LEASE} -c /bin/echo stolen 2>&1 || true"));
    assert!(holds(far) && !taken.contains("stolen") && taken.contains("-243"), "{taken}");
    lab.control("heal").succeeds();
    lab.wait_in_sync();
    await_paths(far);
    let log = far.run("cat /run/sanlock.log");
    assert!(holds(far) && !log.contains("renewal error"), "{log}");

    far.run(&format!(
        "nvme resv-register {DISK} --nrkey=2; nvme resv-acquire {DISK} --crkey=2 --rtype=3"
    ));
    far.run(&format!(
        "(while dd if=/dev/urandom of={DISK} bs=1M seek=8 count=1 iflag=fullblock oflag=direct status=none;
        do touch /run/wrote; done; touch /run/stopped) >/dev/console 2>&1 &"
    ));
    far.run("until [ -e /run/wrote ]; do test ! -e /run/stopped; sleep 0.1; done");
    near.run(&format!(
        "nvme resv-register {DISK} --nrkey=1; nvme resv-acquire {DISK} --crkey=1 --prkey=2 --rtype=3 --racqa=2;
        dd if=/dev/zero of={DISK} bs=1M seek=8 count=1 oflag=direct"
    ));
    far.run("until [ -e /run/stopped ]; do sleep 0.1; done");
    far.run(&format!(
        "dd if={DISK} bs=1M skip=8 count=1 iflag=direct status=none | cmp -n 1048576 - /dev/zero"
    ));
}
