# A node runs several lanes in one process

## The problem
A node's state machine and sockets had one thread, and on traffic of Halden's shape a pair of nodes carried 30,000 to 57,000 writes a second
([baseline](baseline-of-the-main-job.md)). A [pipeline of threads](using-all-cores.md) had not cured the tail. So each lane is now a whole `Node`.
What was left to decide is what the lanes share, so that operators still see one node for each disk.

## Choices
| What | Chosen | Rejected |
|---|---|---|
| The folder | Lane 0 is the folder itself, and the others are inside it. | A subfolder for each. An upgrade would move files, and need a recovery of its own. |
| The port | One. The main thread accepts, and the lane that the hello names takes the sockets onto its own epoll. | A port for each, which every file and firewall would have to list. |
| The manager | One exchange, with a report for each lane. | One for each lane. The manager would have to reconcile their liveness, removals and disks. |
| The journal | The lanes divide `journal_bytes`, so the reserve and the store's memory stay as they were. A ring is now shortened after recovery. | 512 MiB each: four times the memory, the reserve and the time to format. |
| A stalled disk | Every lane falls silent while any engine is stalled. | Each by itself. An idle lane would go on answering for a dead disk. |
| Room for staging | Each lane is offered the free space, less what lanes that began earlier still need. | Equal shares, with which an upgraded node could use a quarter of its room. Or all of it to each, with which two could both stop half way. |
| A node with too few lanes for a group | It starts another when the manager has orders for it. | A restart, which would come during a repair, when the node may hold the last copy. |

The last was not foreseen. A lane holds one copy of a group, so a group of four shards fits no node with two lanes, and a replaced machine may be smaller.

## Numbers
One run each, with the development profile, on a busy machine of 32 cores and disks in memory.

| One node | 1 lane | 4 lanes |
|---|---|---|
| `lab up`, s | 0.91 | 0.82 |
| Idle, with a copy on each lane, % of a core | 1.3 | 3.2 |
| Idle, MiB | 48 | 82 |
| Threads | 24 | 69 |
| Most MiB, after four hosts have written 32 MiB at a time | 645 | 852 |
| And after they have read so | 855 | 1,430 |

At 40,000 writes a second of `peak` on 1,000 volumes, a node's four lanes took 0.27 to 0.30 of a core each.

A lab of 0.3 with 300 MiB of data lost power, and came up with four lanes a node in 1.2 s. Its journals and ballast took 577 MiB before and after.

## Memory
After the reads four lanes first took 1,981 MiB, where the manual allows 1,536. That is 35 MiB for each reading thread, with one lane as with four.
Having the allocator collect sooner (1,800) or retain no full pages (1,958) did little. It gives each thread a page of 4 MiB for each class of size between 84 and 512 KiB,
and reads of scattered blocks have every size. Their buffers are now rounded up to a power of two.

## Costs
- An idle lane takes 0.6% of a core, for its ticks, its heartbeats and its watchdog.
- Each lane has its own heartbeats with the witness, so by default a fleet has at most 1,024 lanes, or one a node.
- An upgraded node's groups stay on lane 0, with a quarter of their old journal, until they are moved.
- Each shard asks for its own room to stage. A group that cannot fit may therefore stage some of its shards before it shows `no-room`.
- The scrub's 40 MiB/s, and the 2 GiB that a store may keep for reuse, are now for each lane.
