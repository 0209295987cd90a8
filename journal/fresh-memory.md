# Memory that has been touched is kept

## The problem
With the new store, p99 at 65,000 writes a second was 10 to 93 ms while the median was 3. The disk was the
obvious suspect. Logging every turn over 1.2 ms and every journal write over 1.5 ms cleared it: nearly all were
turns of 5 to 7 ms, some with a single event in them, and they came once for every 2 MiB received.

They were page faults. The allocator asks for huge pages, and gave a saved generation back to the kernel after a
second. This virtual machine gives free memory back to its host, and touching it again costs about 12 µs for
each 4 KiB. That is as much as all the rest of a write costs a node.

## Options
p99 in ms at 65,000 writes a second, three runs each on an idle machine. The floor's was 3.1 to 3.5.

| | p99 |
|---|---|
| As it was | 92.7, 10.3, 15.7 |
| A checkpoint's bursts a quarter as long | 16.6, 9.0, 10.2 |
| A checkpoint's data written past the page cache | 5.5, 11.7, 13.5 |
| No huge pages | 11.3, 11.8, 33.8 |
| Nothing given back | 4.5, 5.0, 7.3 |
| The same, and past the page cache | 4.5, 4.8, 6.3 |

The second and third are in `bf2b929`, "Try rival designs". Direct writes gain too little to give up the page
cache for reads.

Keeping memory leaves the faults of the first two generations. With huge pages each stops the thread for several
round trips, and at 10,000 writes a second that would go on for ten seconds. At 50,000 a second on a busy machine,
turns over 1.2 ms numbered 280 and 363 with huge pages, and 22 and 18 without. **So nodes and gateways keep what
they have touched, and gateways use no huge pages.**

Nodes did without them too at first, and then saturated at 90,000, 106,000 and 84,000 writes a second. With them
it was 113,000, 104,000 and 111,000, on another machine of the same kind, and in the same run the median at 65,000
a second was lower by 0.1 to 0.5 ms. So a node has huge pages, and once it is busy a thread touches three quarters
of a ring's worth ahead of need. That this thread helps is reasoned: on a noisy day, runs with and without it could
not be told apart.

What was left were two turns of 2 to 4 ms after each checkpoint: the allocator collecting 40,000 blocks that the
checkpoint's thread had freed. Each new write now frees a block of the last generation instead.

## Costs
A node that has been busy keeps about a ring's worth of memory for good, and is slower for its first second or two
of load. Touching it all at start was not built, because an idle node would then take half a gigabyte.
A gateway gives back [what stalled hosts made it take](gateway-budget.md#hosts-that-stall-the-hoard).

With a ring of only 16 MiB, a node took 40 MiB when idle, 205 after four hosts had written 32 MiB at a time, and 690 after
they had read so for 40 s, where it levelled off. Nearly all of that was huge pages. That each of its reading threads keeps its own
was the cause: see [lanes-in-one-process](lanes-in-one-process.md#memory).

## A gateway's large buffers
A burst of 36 writes of 8 MiB took a gateway to between 206 and 264 MiB, so its test, which allows 256, sometimes failed. Its requests hold far less than that, and the rest was free memory that the allocator kept.
With its large buffers in the heap that threads share, as a node's are, the same burst took 175 to 185 MiB. Those are four runs each on a busy machine, and eight before the change. Its effect on speed has not been measured.
