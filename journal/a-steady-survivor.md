# A survivor at full rate, and faults at 70% of the most

**Both aims are missed, and the two remedies that were built here did not ship.** A survivor should carry 250,000 writes a second with a p99 of 15 ms, which is 1.5 trips to the witness.
At 70% of the most that both sites carry, a fault should give the hosts that go on no error, no write over 2 s, and a steady p99 within 3 s.

All runs are of release builds on 32 AMD EPYC cores, in memory, with 12,000 volumes of which 2 MiB is used.

## A survivor
With default settings, three runs at `00a81dec` carried 203,000, 223,000 and 196,000 of 250,000. These are single runs of 8 s at `5b9d10c8`, on another machine. No request failed, and no answer was wrong.

| Lanes | Carried | p50 and p99, ms | The same from the gateway inward | The wait for the recorder | Cores: gateway, node, witness | The load's own lateness, p99 |
|---|---|---|---|---|---|---|
| 4, the default | 175,000 | 243, 9,295 | 156, 2,427 | 11.3, 14.3 | 4.0, 5.5, 0.9 | 1.1 |
| 6 | 249,000 | 19, 425 | 13.8, 64 | 11.3, 14.2 | 5.9, 8.9, 3.5 | 81 |
| 8, with a core stolen | 247,000 | 24, 348 | 14.4, 64 | 11.7, 19.8 | 6.8, 10.2, 3.2 | 336 |

- **With four lanes the gateway is the limit,** at 23 µs a write, and the node's busiest lane is close behind with 0.93 of a core. The machine uses 14 of its cores.
- **Six lanes carry the rate, and miss the p99.** The load's four threads are then late too. Even without any queue, the recorder leaves under a millisecond of the 15.
- **The default stays at four.** With six, `peak` at 190,000 had a p99 of 31 to 1,200 ms in the seconds before the fault below. With four it had 5 to 15, since both sites then fit the machine.

These runs are from before a gateway kept a short window in front of full lanes.

## Faults under `peak` at 190,000
`scripts/bench-failover` was written for this. Each row is one run at `5b9d10c8`. After a cut or a site's loss only site a's hosts go on, which is half of the load. After the node's death all of it goes to one node.

| Fault | Errors | The longest write, s | The p99 of each second from the fault, ms | Steady after |
|---|---|---|---|---|
| The link is cut | None | **2.07** | 1,871, 1,460, 638, then 14 to 15 | 3 s |
| Site b is killed | None | 1.85 | 1,636, 1,065, 203, then 14 to 15 | 3 s |
| Its only node is killed, with 1.1 cores stolen | None | **5.5** | 3,876, rising to 5,503, and 1,544 in the load's last second | **Not in 10 s** |
| The same with six lanes | None | **3.2** | 2,466, falling to 47 to 71 from the seventh | **Not in 10 s** |

Under a light load each fault stalls writes for 1.1 s. The rest is the backlog of that time, which the busiest groups clear last.
For a backlog of 1.15 s at 190,000 to be gone 3 s after the fault, the survivor must carry 308,000. So a node's death meets the aim only with a faster survivor, or with more nodes in a site.

## Two remedies for the node, whose gains are not known
In a profile of one lane, with the dev profile on a very busy machine, what only a survivor does was roughly an eighth: full advances, the second log that counts the writes at risk, and the dirty maps. Copies and checksums were a third.

| Commit | What it does | Expected |
|---|---|---|
| "Let a survivor take the steady path" | While only witnesses record, their answers count as traffic, and an advance only commits, serves and sends the next position. | About 6% of a lane |
| "Leave a busy survivor's journal to its own thread" | A lane with 1 MiB waiting for a recorder offers no [errands](errands.md). That loses under `peak`, but a survivor has idle cores and a trip of 10 ms. | About 9% |

"Give the survivor's load six threads in place of four" goes with them. The steady path passed 6,200 seeds of ten scenarios and modes, and the histories.
Its first form sent lease checks to fewer peers than a full advance does, and could leave a due report of progress to its timer. The check of steadiness failed in 35 of 480 seeds until both were mended.

**The series that was to measure each by itself gave no figure, through a mistake in its script.** It cut the link before starting the load, which waits for the groups to be in sync. `--cut` is the way to do it.
Its one run that ended was a node's death, with both remedies and the gateway's short window. That had no error, a longest write of 5.05 s and no steady p99, but the hypervisor took 4.2 cores from it.
So all three commits were reverted. To measure them, give the lab `--gateways-per-site 2`, or the gateway hides any gain.

## The long cut
Nothing further was tried. It stays at [about 2.1 times the least](the-long-cut.md), where 1.5 is wanted.
