# The checks of release 0.5

Somebody who wrote none of the product ran these, on 32 cores that the whole suite shared for much of the time. The load average was 50 to 140, so no time here is a figure of speed.
The new release is `31cbaf12` unless another commit is named, and the old one is `9a8089a6`.

They found no lost write and no wrong read. They found two bugs:

- [NVMe hosts stay out of a shared volume after its group has stopped](bugs/new-nvme-hosts-stay-out-after-a-stop.md). That broke P13 as it was written, and is open.
- [Trims after a snapshot make a volume look empty](bugs/new-trims-make-a-volume-look-empty.md). That is fixed.

## The package, and its audit
`scripts/package` built it from a clean clone, with its training, in 33 minutes on six shared cores. It was unpacked and not installed. The audit ran its binary with seed 1, four scenarios at a time, without `--strict-timing`.

| Hosts | Result |
|---|---|
| NBD | 82 of 84 scenarios passed, with 3.5 million requests in all. `crossed_shards_at_once` and `both_sites_dip_one_returns` only stalled, as they are expected to. `stampede_12000_groups` was started twice, since the first run was cut short by hand after 100 s, with no result. |
| NVMe | 15 of 18 scenarios passed. `soak`, `total_power_loss` and `witness_and_link_down_witness_returns` failed, by the first bug. |

## An upgrade under real guests
The lab had two nodes in each site. Three emulated Linux guests had the disk options of the manual. Two used the Unix socket, one in each site, and shared a volume. The third used TCP, with names that 0.4.1 had granted.
Each wrote numbered rounds with fio and verified them, and kept files with checksums in ext4. `bench` added 2,000 verified requests a second.

The steps were those of [the manual](../docs/upgrading.md), with `lab start --binary` in place of the package and systemd. All eight processes were upgraded one at a time, all went back, and all were upgraded again in another order.
After finalising, both gateways and a node were restarted once more. That is 27 restarts in 18 minutes, and the guests made progress after each.

- No guest got an error or was paused. They verified 113 rounds on their own volumes, 78 on the shared one and 409 files, and `e2fsck` found nothing.
- At the end both sites had each guest's last round, and `group verify` repaired nothing.
- `upgrade finalize` refused while the manager was old, and named it.
- One group's backup got a point from 0.4.1, from 0.5, from 0.4.1 again and from 0.5 finalised. All four were restored and checked. Snapshots from those four moments read the same after each later stage.
- None of the 25 runs of `bench` read anything wrong. They allowed errors, and one fell 2% short of its rate: it ended during a gateway's restart.

`checks/upgrades/rolling.py` passed across the two real builds, with no error and a longest wait of 1.9 s: `calm` with 13,849 writes, and `faults` with 11,221.

## The data of earlier releases
The suite does open all nine labs in `fixtures/`, and compares every volume with what its release had acknowledged. But it reads most volumes only at site b, restores one catalog backup of each release, and never adds to an old backup of a group.
So each lab was also finalised and read at both sites by hand. The six with an embedded catalog first lost it, and had it restored. The six backups of groups each got a third point, and all their points were restored. Every image was right.

Two of those runs failed at first, and the check was at fault. The labs that lost power have a volume that is newer than their catalog's backup, so `backup restore` refused and named `catalog adopt`. After that command it went on.
The binaries of `7fd818fd` and `a975e638` were not run, and an archive does not say which commit wrote it.

## The heavy tests
| Test | Result |
|---|---|
| `checks/api/run` | All 4,380 cases passed. It warned that 21 operations rejected most of the generated data. |
| `platforms/cinder/tests/run` | All 5 passed. |
| `platforms/pacemaker/tests/failover`, with the packaged binary | All 7 stories kept every acknowledged commit. QEMU started 6 to 15 s after the fault, and 37 s after it in `remote-isolation`. |

## The README
From a clean clone of `180e859a`, `scripts/try` built the binary and started its lab. The commands that it prints and the README's next block all did what they say.
