# A lab of a thousand nodes

`lab up` stopped at 64 nodes a site. We wanted 500, on one machine whose processes may each open 20,000 files.
Figures are single runs. Those of under 1,000 nodes are of the dev profile, on a busy machine.

## What grew with the square of the nodes
| What | Before | Now |
|---|---|---|
| The link's listeners | One for each pair, which would be 500,000 | One. The address dialled, in `127.128.0.0/9`, holds the numbers of the caller and of its target. |
| The link's cuts | A list of pairs | Two lists of names for each cut |
| Starting a process | The command and the keeper each read `/proc` for all the others | Neither does. 1,000 nodes are up in 14 s. |
| A dialler that fails | Parsed the list of all nodes twice a second | Parses it only if it has changed |
| Paths tried for unused nodes | 62 for each, chosen anew whenever a node started. 130 nodes opened 7,400 connections while they started. | Five for each in a large fleet, and always the same |

The link takes four files for a connection, and a cut doubles the connections: 160 nodes reached 10,400 files.
So a larger lab has several processes of the link. Each has an equal share of the pairs and of the speed.
A wire in shared memory would let one pair use the whole speed, and was not built.

## Keys
The first run at full size never got as far as its import. With no volumes, the nodes took 28 cores, mostly in user mode.
They closed 24,476 connections in half a minute, and the handshake with the witness timed out 691 times.

We guessed at the settings file again. A profile of 60 nodes showed signatures instead: the library's default key is on P-384, and each end of a
connection spent about 7 ms on it. Reconnecting thus starved the link, whose delays closed more connections. The witness has one thread for handshakes,
so a fleet on separate machines would have met that timeout too. New keys are on P-256, which matches the sessions' X25519 and AES-128. Old ones still work.

## Who gets the cores
Each keeper starts a session, and Linux can share the cores equally among sessions. On a full machine the link then gets no more than one node does.
We tried leaving a large lab's nodes in the caller's session, at nice 10 (branch `try-nodes-in-one-session`).
Beside a compiler in that session, 160 nodes then had 287 needless removals in their import. With a session each they had none.
In one session of their own (`try-nodes-in-one-session-2`), they still lost to the machine's other work: imports took over a minute. Neither was tried on a quiet machine.

With 200 nodes on six cores, an import closed only connections that pass through the link, while handshakes inside a site went on. So the link is what falls behind.
It now has a process for every eight nodes a site, where it had one for 64. Two imports each, in turn, on a very busy machine:

| Processes of the link | Connections closed in the first second | Needless arbitrations |
|---|---|---|
| 2 | 593, 468 | 288, 3 |
| 13 | 258, 54 | 62, 5 |

## What is left
**The target is missed.** With the new keys, 1,000 nodes on 32 quiet cores imported 12,000 volumes in 16.6 s, with 110 needless arbitrations. 500 nodes had 30.
We stopped both runs there. A further one of 1,000 nodes (`76d7e265`) had 459 in 10 s of 3,000 requests a second, and never got back in sync after a node's loss. [docs/dev/scale.md](../docs/dev/scale.md) has the figures.

- All 30, and 73 of the 110, were disputes between the sites. Those runs had a process of the link for every 64 nodes a site.
- A loaded node takes 3.5% of a core on a busy machine. Its profile is flat, and halving the load saved little, so it presumably pays for waking up with cold caches.
  `--group-size 48` gives each of 1,000 nodes three partners instead of seven, and was not run.
