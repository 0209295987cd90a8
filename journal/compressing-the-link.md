# Compressing the link

**Problem.** At 8 KiB a write, the peak fits the link only if it compresses, and resync gets only what
live writes leave. But encrypted volumes do not compress at all, and a node has one thread for its
sockets and its machine.

**Where.** In the frames, with LZ4, on the data lane of connections between sites. Live writes,
resync chunks and forwarded requests all get it, and the protocol does not know. A spare bit of the
length marks such a frame, so a plain frame is not a byte longer. `compress = false` in a node's or
gateway's file turns it off (`lab up --compress false`). Reasoned only: compressing payloads in the
gateway would take the work off the node, but would not cover resync.

**When.** Microseconds of CPU per 4 KiB to encode and decode frames of one 4 KiB message, best of five:

| Data | Off: send + receive | On | Size |
|---|---|---|---|
| Noise | 0.63 + 0.36 | 0.65 + 0.34 | 100% |
| Half noise, half zeros | 0.76 + 0.49 | 2.69 + 1.45 | 52% |
| An executable | 0.82 + 0.54 | 10.91 + 2.48 | 70% |

In frames of 256 KiB, noise costs 0.72 to send instead of 0.57, and the executable shrinks to 60%.
The options were reasoned about, and only the last was built.
- *Always.* Noise pays for a try on every frame.
- *Back off after each failure.* One encrypted volume turns it off for its neighbours.
- *An account for each stream.* Tries are debited and savings credited eightfold, so it goes on
  while the stream saves an eighth on average. Otherwise one byte in 64 is tried. **Chosen.**

**A wrong guess.** The benchmark's half-zero data suggested that LZ4 keeps up with the link. On the
executable it manages 400 MB/s, a third of 10 Gb/s. So compression gets at most a quarter of its
thread's time, averaged over 0.4 s, and the rest goes plain. That is about 100 MB/s of such data for
each node. A connection cannot tell whether the link is full, so it also compresses when it is not.

**Bounds.** Only frames of up to 1 MiB are compressed, a frame is checksummed before it is
decompressed, and what one turn reads may swell only fourfold before the rest waits for the next.

**Measured in the lab**, with 4 KiB writes from both sites and disks in memory. Medians of three
runs of 3 s, off and on in turn. The load average was 80 to 100 on 32 cores, so the bytes are
dependable, while the differences in time are within those between runs. CPU is that of both nodes'
main threads. Bytes are both directions together, without TCP's headers.

| | Link bytes a write, off / on | CPU a write (us) | p50 at site a (us) |
|---|---|---|---|
| Noise, depth 1 | 4,249 / 4,249 | 202 / 244 | 1,917 / 1,977 |
| 2:1, depth 1 | 4,249 / 2,275 | 232 / 249 | 1,933 / 1,924 |
| Noise, 20,000 a second | 4,187 / 4,172 | 30 / 32 | |
| 2:1, 20,000 a second | 4,177 / 2,163 | 32 / 35 | |

A resync of 256 MiB put 102.1% of that on the link for noise, on or off, and 53.0% for 2:1 data.

**Overhead.** An incompressible 4 KiB write costs 1.7% extra at 40,000 a second, 1.9% at 20,000, 3.0% at
5,000 and 3.7% at depth 1, against a target of 3%. Alone, a write and its two or three
acknowledgements each pay for a 12-byte frame header and about 16 bytes of group and view. A table
of recent groups would shorten that, but was not built: the target is missed only on an idle link.
