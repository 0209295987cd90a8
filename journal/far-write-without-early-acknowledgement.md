# The far site's write: number first, journal once

## The problem
A write at the site without the sequencer must still take one round trip. The first design had the far
lead journal the payload at once, journal the number when it came back, and later, as a refinement,
acknowledge before that second sync. Recovery then has to append pending payloads under conditions that
took a randomised model to get right.

## Options
With a one-way delay *d* and a sync *s*; the first three rows are reasoned, not built.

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
At depth 1, on a busy machine, the two sites measured alike: p50 of 2.41 ms at the sequencer's and 2.47 ms at
the far one, beside a floor of 2.1 ms. Whether the slower of two syncs shows in the p99 has not been measured.

Two more things fell out. Members tell each other directly what they have durably, so there are no commit
notices, and no idle shard with an uncommitted last write. And repeats are dropped when an entry settles,
by every member alike, so the sequencer checks nothing and answers every forward in the same way.
