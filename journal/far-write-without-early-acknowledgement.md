# The far site's write: number first, journal once

## The problem
A write at the site without the sequencer must still take one round trip. The first design had the far
lead journal the payload at once, journal the number when it came back, and later, as a refinement,
acknowledge before that second sync. Recovery then has to append pending payloads under conditions that
took a randomised model to get right.

## Options
With a one-way delay *d* and a sync *s*; reasoned first, and measured below.

| Option | Acknowledged at | Syncs at the far site | Recovery |
|---|---|---|---|
| Forward the request, and get the entry back | 2*d* + *s* | 1 | Simple, but the payload crosses twice |
| Journal the payload, then the number | 2*d* + *s* | 2 | Drops payloads without a number |
| The same, acknowledging early | 2*d* + *s* | 2 | Appends pending payloads |
| **Keep the payload in memory; journal it with its number** | 2*d* + *s* | 1 | Simple |

The sequencer sends the number *before* its own sync, so the number reaches the far lead at 2*d* and the
sequencer's "durable" at 2*d* + *s*. The far lead's only sync fits exactly in between. Early
acknowledgement would gain only the difference between one sync and the slower of two.

## Result
The rivals were built later, without their recovery (`bf2b929`, "Try rival designs"). The load is the shared
journal: 20,000 requests a second from both sites to eight blocks, a tenth of them reads. Writes at the worse
site, in ms, three runs each in turn on an idle machine:

| | p50 | p99 | Link bytes per byte written |
|---|---|---|---|
| The far gateway goes to the sequencer's site | 3.99, 4.03, 4.09 | 4.49, 4.56, 4.69 | 1.59 |
| Payload, then number, waiting for both | 2.58, 2.56, 2.67 | 3.23, 3.06, 3.24 | 1.03 |
| The same, acknowledging early | 2.44, 2.54, 2.61 | 2.93, 3.10, 3.18 | 1.03 |
| **Journal once, with the number** | 2.51, 2.54, 2.62 | 3.00, 3.09, 3.14 | 1.03 |

Early acknowledgement gains at most 0.07 ms, less than the runs differ, and is not worth its recovery. Simple
forwarding costs a second round trip.

Two more things fell out. Members tell each other directly what they have durably, so there are no commit
notices, and no idle shard with an uncommitted last write. And repeats are dropped when an entry settles,
by every member alike, so the sequencer checks nothing and answers every forward in the same way.
