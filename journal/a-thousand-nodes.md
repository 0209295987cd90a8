# A thousand nodes

## The problem
One witness and one manager serve every node. At 100 machines each [took 0.035% of a core](separate-machines.md#scale) for an
idle node, which promised a third of a core at 1,000. We wanted to know what would break first, before paying for that many machines.

## Where to try it
- **On one machine.** 240 nodes on 24 cores that other work was using took 22 and 24 s to import. We guessed that the manager was
  swamped. But in the second run it used about 5% of a core meanwhile, and a node needed 4 s merely to start. Under load that run
  collapsed, at a load average of 347, and the audit saw errors come after up to 16 s. It showed only that starved nodes fail.
- **Eleven nodes on each of 94 small machines (chosen).** The witness and the manager have machines of their own and over 1,000 real
  peers, for a tenth of the cost. The same import took 3.4 s. The nodes share a core, so their latencies say little.
- **1,000 machines.** They could not be had, at two tries some hours apart, and nor could 256 at one.

The figures are in [docs/dev/scale.md](../docs/dev/scale.md).

## What was changed
| | Before, with 1,023 nodes | After, with 1,034 |
|---|---|---|
| The manager's connections, under the usual soft limit of 1,024 files | Stuck at 1,012 | 1,040 |
| The import, `wait` and `status` | Each gave up after 5 s | 3.4 s, 1.3 s and under 30 ms |
| Calls that found the manager's backlog full, in the first 5 s | 143 | 0 |

- **Every command raises its limit on open files** (17fb646). Three crates did so for themselves, and the manager did not. A line
  in its systemd unit would have helped only those who use the package.
- **Listeners have a long backlog** (e808099). Tokio's is 128, and all nodes call at once when a witness or a manager starts.
- **The manager hurries a large fleet less** (dd4237b). While a command waited, it held each node's call for 10 ms, which
  invites up to 100,000 calls a second from 1,000 nodes. The hold now grows with the fleet, to make about 5,000. The price is that
  `volume create` took 0.28 s with 1,034 nodes, against 0.08 s with 94. Hurrying only the nodes that a command waits for would
  avoid that, but every command would have to name them. It was not built.

The old build failed on its files first, so the other two changes rest on reasoning, and were not measured alone.

## A second try
On 100 machines `eb06d6f` rode out every fault. As 1,034 nodes on the same machines it collapsed under load, before any fault, which
`4f442b9` had not done on others. It might have been the latest changes, such as the eager redialling, or [our probe](blips.md), or the machines. So we ran
the code from before those changes and then `eb06d6f`, on the same machines, with 1,023 nodes, no probe, no fault and 25 s of load:

| | `b7341df` | `eb06d6f` |
|---|---|---|
| The median machine is busy: idle, under load | 69%, 92% | 69%, 90% |
| An idle node, the witness and the manager | 2.0%, 44%, 30% | 2.0%, 44%, 28% |
| The witness's memory | 745 MiB | 89 MiB |
| Errors in 150,332 requests | 280 | 200 |
| Writes at the slowest gateway: p50, p99, the slowest | 138 ms, 2.4 s, 5.7 s | 136 ms, 2.9 s, 7.1 s |

Both collapsed, so it is neither those changes nor the probe. The machines were short of time: the nodes themselves took a quarter of each core,
the hosts nearly a fifth, and most of the rest presumably went to the tunnels. An idle node cost three times what it had on `4f442b9`. That commit was not run on these machines,
so a regression between it and `b7341df` is not ruled out. Nor do we know just where the beats waited: in the full run the probe, which
has priority and sent only four packets a second, saw no silence.

## Wrong guesses, and what is left
- The third of a core was too gloomy for an idle fleet, on the first machines: the witness took 14% and the manager 15%. On the last it was too hopeful, at 49% and 35%.
- We had not thought of the witness's memory. It took 749 MiB, against 129 with 94 nodes. It was [buffers](stampede.md#the-witnesss-memory), and is now 103 MiB.
- We took eleven nodes to a core for a fair stand-in. It is so near the edge that the machines decide the result.
- With `status` asked twice a second, the manager reached 91% of a core in its busiest second under load.
