# A blip costs no error

## The problem
On separate machines the audit saw two groups split with no fault staged, and be in sync again 25 ms later. Hosts of the one
that does not forward got `EIO`, which makes a guest's file system read-only. That network now and then carries nothing for a second.

We staged such **blips** between network namespaces, through a router that drops packets without a word. The lab's cuts had never
shown the trouble, since a dialler learns at once when one of those is healed. There were two faults:
- **A blip of 0.7 s became an outage of 1.8 s.** The lease runs out, the dialler starts again, its first packet is lost, and the
  kernel repeats it only after a second. By then the witness has long been called.
- **The gateway took the first refusal as final**, although the copy was about to be admitted again.

## Options
- *Longer leases, or a longer suspicion.* Every failover pays, the stampede has no time to give, and a longer blip does the same. Not built.
- *Longer suspicion only when the node still hears others at that site.* A node that has lost its power looks the same. And a
  split is not the harm: it stalls hosts no longer than waiting would. Not built.
- *Give up on a try after 0.1 s at first, and then after a quarter of the outage so far.* Built, in "Dial again quickly when a connection has just been lost".
  It gave the same figures, but a path that is slow rather than cut would have been reconnected late.
- **Keep the first try open, and beside it make a fresh one every 0.1 s, for the first 3 s of an outage (chosen).**
- **Let the gateway wait (chosen).** A silent copy is given 1.5 s instead of 1, which a write in flight had to wait anyway, for its
  expiry. If every copy is in touch, and yet all refuse, a shard that was open has a **reprieve** of 2 s.

Two groups, one that forwards and one that refuses, each with 500 requests a second at the site that loses. Six blips for each row,
so at most twelve splits:

| What is silent | For | Splits, before and after | Errors before, forwarding and refusing | Errors after |
|---|---|---|---|---|
| The two nodes | 0.7 s | 10, 0 | 0 and 4,106 | 0 |
| | 0.85 s | 12, 8 | 0 and 5,038 | 0 |
| | 1.1 s | 12, 12 | 0 and 5,144 | 0 |
| | 1.4 s | 12, 12 | 0 and 5,096 | 0 |
| The whole link | 0.7 s | 6, 0 | 2,369 and 2,366 | 0 |
| | 0.85 s | 12, 6 | 4,954 and 5,027 | 0 |
| | 1.1 s | 12, 12 | 4,967 and 5,136 | 0 |
| | 1.4 s | 12, 12 | 4,987 and 5,084 | 3,642 and 4,378 |

## What it costs
In a real cut the losing site's reads fail half a second later. A group with `--resume manual` still holds the site that lost, however brief the split.

**A wrong guess.** We had taken the lease to be all the tolerance there is, and spent our effort on [getting beats through](spare-beats.md).
