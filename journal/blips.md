# A blip costs no error

## The problem
On separate machines the audit saw two groups split with no fault staged, and be in sync again 25 ms later. Hosts of the one
that does not forward got `EIO`, which makes a guest's file system read-only.

So we ran a probe beside twinsite on 100 machines, with a packet every 20 ms to each peer. It lost next to nothing, and no machine
froze. But in 316 s the network **held** one direction of a flow for over 0.2 s 102 times, 11 times for 0.8 to 1.03 s, and never for
longer. All 16 lost connections fell in those bursts: 11 with the probe of that very pair held too, and 5 with only twinsite's two
streams silent and their kernels resending. None came of a long turn. Every split with no fault was one of these.

We staged such **blips** between network namespaces, through a router that drops packets without a word. The lab's cuts had never
shown the trouble, since a dialler learns at once when one of those is healed. There were three faults:
- **A blip of 0.7 s became an outage of 1.8 s.** The lease runs out, the dialler starts again, its first packet is lost, and the
  kernel repeats it only after a second. By then the witness has long been called.
- **Suspicion came after 1 s**, counted from the last beat, which may be 0.2 s older than the blip.
- **The gateway took the first refusal as final**, although the copy was about to be admitted again.

## Options
- *Longer leases, or a longer suspicion.* Every failover pays, the stampede has no time to give, and a longer blip does the same. Not built.
- **0.4 s more, but only if the connection faded and the node still hears another at that site (chosen).** A process that dies
  closes its connections at once, and a cut link silences the whole site, so neither pays. We first turned this down, since a split
  stalls hosts no longer than waiting does. But it also leaves writes at one site for a moment, and holds a site that resumes by hand.
- *Give up on a try after 0.1 s at first, and then after a quarter of the outage so far.* Built, in "Dial again quickly when a connection has just been lost".
  It gave the same figures, but a path that is slow rather than cut would have been reconnected late.
- **Keep the first try open, and beside it make a fresh one every 0.1 s, for the first 3 s of an outage (chosen).**
- **Let the gateway wait (chosen).** A silent copy is given 1.5 s instead of 1, which a write in flight had to wait anyway, for its
  expiry. If every copy is in touch, and yet all refuse, a shard that was open has a **reprieve** of 2 s.

In the simulator, with two copies a site, one pair of nodes was cut for 0.6 to 1 s (`--scenario blips`). Of 3,000 seeds, 1,007 split with
no extra time and 2 with 0.3 s. With 0.4 s none of 20,000 did.

With one node a site there is no other to hear, and the rest must do. Two groups, one that forwards and one that refuses, each with 500 requests a second at the site that loses. Six blips for each row,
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
With several nodes a site, one that freezes, loses its power or is cut from another stalls its groups for 1.4 s instead of 1.0.
In a real cut the losing site's reads fail half a second later. A group with `--resume manual` still holds the site that lost, however brief the split.

**Wrong guesses.** We had blamed lost packets, and spent our effort on [getting beats through](spare-beats.md). That cannot help while both streams are held.
