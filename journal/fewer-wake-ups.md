# Fewer wake-ups

## The problem
1,000 nodes idled on 17 cores, and failed at 10,000 requests a second. A lane spends about 0.1 ms on each wake-up, and its profile is flat, since its caches are cold each time. So only the count matters.
A trace of one node in a fleet with two copies a site showed where they came from:

| Cause | Wake-ups a second, at that fleet's load |
|---|---|
| Heartbeats of seven partners and the witness | 60 |
| Nine writes a second, each of which made twelve messages among four members | 126 |
| Ticks, since a node rested only after 0.2 s without work | Up to 40 |
| The watcher of errands, which woke two or three times for each | 85 |
| Measuring the free space | 10 |

## What was built
**Routine heartbeats wake nobody.** A heartbeat is echoed only in the receiver's next round, so it can lie in its socket until then. The socket has a low-water mark of 256 bytes, and whatever must not wait is padded to that with an empty TLS record.
The lane reads the socket before its round, and at every tick once an echo is late. The kernel's stamp corrects the round trip, and no lease rests on it. A connection with over 32 messages in a round beats as before.
A test runs two ends at 100 phases, and finds the same moment of the close and the same start of the silence, read late or at once. The simulator holds routine heartbeats in the same way.

| Option | Verdict |
|---|---|
| Put urgent heartbeats on the data channel, and never wake for the other. | A read's lease check would queue behind bulk. |
| A third channel. | Half as many handshakes and files again. |
| Hush whenever both builds know version 20. | The first try. A peer that did not pad was never heard, as three tests of the wire showed. A socket is now hushed only once padding has come over it. |
| Keep the rounds of all processes in step, [as before](idle-wake-ups.md). | Removed. It saves a reader nothing now, and makes each echo a round older. A process's lanes share a phase instead. |
| One heartbeat for all the lanes of two processes. | Not built. A lane's connection that silently dies would keep its lease over another's, and be noticed after 3 s where it is now after 0.8. Eight lanes still cost 1.7 cores more than two in an idle fleet of 134. |

**Members that wait for nothing hear of commits late** (`node/view/acks.rs`). Only three of the twelve messages hold a write up. With the three that carry it, six are left. A member that has a request of its own, or other work, asks for the rest.
Sending them with the next heartbeat was considered, but they take the other channel, and would wake their receiver all the same.

**A node rests between lone requests,** up to 500 events a second, and takes no tick while it rests. **The watcher of errands** sleeps behind a timer that each errand sets and stops.
**Free space** is measured once a second while 16 GiB are free. **The lab's files of faults** are asked for their time of change, and not read. **A large lab's link** has one pump in each process, which does not wake for a packet while it is about to wake anyway.

Placement with three partners instead of seven would halve the heartbeats, but a lost node would be rebuilt from one sibling. It was not built.

## What each gains
These are counts from 132 nodes at 1,320 requests a second, once each, on a busy machine whose times mean little. Each row has one change, but for the second.

| Wake-ups a second, for each node | Before | After |
|---|---|---|
| The lane, idle: heartbeats | 63 | 15 |
| The lane, loaded: heartbeats, acknowledgements and ticks | 214 | 89 |
| The watcher of errands | 85 | Too few to be listed |
| Free space | 10 | 1.3 |
| The link, idle | 37 | **74** |
| The link, loaded | 96 | 87 |

**The link lost what the rounds in step had given it,** which was bursts. Its dozing only makes up for that.

## Results
`scripts/bench-thousand` on 32 quiet virtual cores, once each. The earlier figures are [another day's](quiet-connections.md), so the two builds did not alternate.

| | Before | After | Aim |
|---|---|---|---|
| 134 nodes, 40 gateways: cores with idle hosts | 2.9 | 1.8 | 2 |
| Cores at 3,000 requests a second, in a node's loss | 9.2 | 6.3 | 5 |
| With eight lanes: the import | Never ended | 6.7 s, and no copy lost | |
| With eight lanes: cores with idle hosts, and during the first writes | | 3.6, 11.3 | |
| 1,000 nodes: the import, and needless removals | 10.5 s, 26 | 4.9 s, none | |
| Cores with idle hosts | 22 | 9.0 | |
| Cores at 10,000 requests a second | Requests failed | 26.7, of which the link has 5.3 | |
| Back in sync after a node's loss, with 10 s of waiting | 65 s | 15.7 s | |
| The slowest write in the loss, the cut and the heal | | 1.0, **2.4**, **10.1 s** | 2 s |
| Requests that failed | | **174** of 650,544 | None |

So the slow recovery was the full machine, and had no cause of its own.

**The heal is what fails.** All 600 groups reconnect and resync at once, on a machine with five cores to spare. The admissions then came late, 319 were issued again, and the median write took 0.85 s.
Three copies were also not where the script expected them during the cut, which was not traced.

A second run had a process of the link for every 32 nodes a site. The idle link took 2.5 cores instead of 3.9, but the import removed 15 copies needlessly, as [it had before](a-lab-of-a-thousand.md#who-gets-the-cores).
The hypervisor then took a quarter of the machine, so the rest of that run shows nothing.

## What to try next
1. Limit how many disks of a route copy at once, in `witness/turns`. Without a cap there is no limit now, and a few dozen nodes fill any link.
2. Spread the handshakes of a heal. Nodes that share a shard redial in a hurry, even after a long cut.
3. The link still wakes once for each packet, and takes two fifths of an idle fleet's cores.

## An end that came too early for its check
Ending a copy's steadiness when its acknowledgements are due made five sweeps fail, each in one seed. Those acknowledgements had been sent sooner, so the full advance that checks a steady one found a later end, and no other difference.
An early end only costs one full advance. The check now keeps it in that one case, as a release build does. It still fails for any work that was left, and for an end that comes too late.
