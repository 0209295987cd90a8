# Overload without errors

## The problem
A gateway fails a request that it has held for 7.5 s. Overload should only make hosts wait, yet two runs gave errors: two
copies a site at the peak on separate machines, and one machine offered 35 times what it could take, with large writes.
There were three causes. The splits of the first run had [a fourth](spare-beats.md).

## Some nodes led everything
The lead was a site's member with the lowest id, so the first node led all its groups and the last none. It is now drawn
by a lot that the configuration holds. Our first version changed only who leads, and left the lowest id as the source of a
resync. The source has to be a lead, since it is what holds writes back when they outrun the copying.

## A busy volume's writes expired for ever
A lead serves volumes in turns. The quiet ones' prompt answers kept the gateway's window at 20 to 32 MiB, nearly all of it
in the busy volume's line. There its writes expired after 1.5 s, were sent again to the back, and expired again.

We first blamed the gateway's budget, and tried two ways of holding less. Neither helped. Errors in 20 s, of
`bench --rate 200000 --copies-per-site 2 --size 512:2,4KiB:8,256KiB:1` on a busy machine:

| | Errors |
|---|---|
| Before | 213 |
| A window for each group in the budget | 152 |
| A ration of two seconds, as below | 209, 346, 79 |
| **An answer later than 0.5 s shrinks the window fast and bars its growth, and what has expired uses up no turn** | 0 in four runs, all with a ration too |

## Everything gathered behind the slowest node
Each gateway holds up to 64 MiB, and under overload all of it comes to wait for one node. A **ration** now lets a gateway
read only what that shard has lately cleared in a short time. The rest waits in the sockets.

Two copies a site, 16 nodes and 10 gateways a site, offered 400,000 writes a second for 10 s. The first two rows are from
another set of machines, and the hosts' other work took up to 30% of a machine's time, so the rates do not compare.

| | Writes/s | Errors |
|---|---|---|
| Before | 220,000 | 105,164 |
| Leads by lot, and a window for each group of at least 1 MiB | 328,000 | 910 |
| A ration of 2 s (`8d9e6bd`, `08bec9b`) | 263,000; 283,000 | 3,721; 1,098 |
| A ration of 0.3 s, and a node's window cut to 128 KiB when writes expire | 271,000 | 374 |
| **A ration of 0.3 s** (`be600a8`) | 239,000; 256,000 | 0; 0 |

Two seconds failed because a lead's pace does not fall gently. Behind an overloaded peer, one fell to 700 writes a second.
The smaller window only gave that gateway a smaller share of the node's queue. A line that is slow even at its least, as on
a slow disk, goes back to two seconds, or it would be left with eight requests at a time.

On a link of 50 Mb/s, with 40 groups offered seven times its rate, there were 6,907 errors before. With the first ration
there were 149, all gone once a shard that has waited 3 s went first. The final code had none there, at 33 times the rate,
or with 200 groups at 17 times.

The ration at first broke `late_writes`: a gateway that woke from a pause no longer read a full socket to its end, and so
missed the close behind it. No ration applies while it wakes.

## What remains
- It makes errors unlikely, not impossible. A line's pace can still fall more than 25 times at once, a burst over hundreds
  of idle groups can be more than a narrow link clears, and so can a few requests of 32 MiB.
- The other way is to stop the clock for a request that only waits its turn. That would end these errors, and with them
  the promise of an answer within ten seconds. It was not built. Later the clock was made to
  [run in the socket too](answers-in-time.md).
- A gateway reads less from a host whose group is stalled, so a close is sooner hidden behind a full socket.
- One slow peer fills a lead's one window, and so slows that lead's other groups.
- Under such overload the sluice gives bulk little. The mixed load above carried 77 to 118 MB/s in all.
