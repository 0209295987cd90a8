# What the fixes of 0.4 cost a write

Three fixes touch every write. The gateway looks for a backlog (G4), the log notes each gateway's last entry (E16), and the store keeps closer count of its space (F1, F2).
These loads send no flush and use the Unix socket, so the costs of [G5](bugs/G5-a-fenced-guest-can-flush.md) and [E14](bugs/E14-an-abandoned-write-ends-up-on-top.md) are in those files.

Each commit ran `scripts/bench-series SEED peak-200000 peak-400000 survivor` in turn, on an otherwise idle virtual machine of 32 cores. No request failed in any run.

## `a975e638` against the fixes up to `d0bfb49f`
The seeds were 9200 to 9203. The first run of each was a warm-up, and the release's paid for memory that had not been touched.

| Case | `a975e638` | With the fixes |
|---|---|---|
| `peak` at 200,000: p99, ms | 4,454, 6.39, 5.19, 5.99 | 4.08, 18.96, 21.68, 5.55 |
| The floor's p99, ms | 2.24, 2.17, 1.95, 2.07 | 2.53, 4.12, 5.82, 3.59 |
| CPU time a write, µs | 125.6, 95.9, 96.3, 95.8 | 96.3, 94.4, 96.2, 96.2 |
| Cores that the hypervisor took | 0.05, 0.64, 0.02, 0.24 | 0.11, 2.81, 1.82, 0.81 |
| `peak` at 400,000: thousands carried | 299, 279, 282, 290 | 310, 246, 244, 281 |
| Cores that the hypervisor took | 0.06, 0.69, 0.18, 0.16 | 0.04, 2.33, 1.51, 1.39 |
| `survivor`: thousands carried | 201, 202, 193, 210 | 202, 207, 197, 202 |

`survivor` is unchanged. `peak` is worse, but only in the runs from which the hypervisor took over a core, so it was run again.

## `peak` again, against `9632e810`
The seeds were 9210 to 9213.

| Case | `a975e638` | With the fixes |
|---|---|---|
| At 200,000: p99, ms | 4,664, 5.19, 4.29, 4.12 | 4.12, 4.67, 3.65, 5.11 |
| The floor's p99, ms | 2.61, 1.96, 2.12, 2.01 | 1.95, 2.02, 2.00, 2.11 |
| At 400,000: thousands carried | 322, 300, 302, 304 | 308, 300, 323, 303 |
| CPU time a write there, µs | 62.1, 65.8, 65.9, 65.7 | 64.7, 65.5, 62.0, 65.8 |

The hypervisor took at most 0.8 cores. No cost shows beyond the spread of the runs.

## Against `39972331`
That adds the fixes of the window for large writes and of the journal's batches (W1, W4, W5), and of limits (G4). The seeds were 9220 to 9222, with no warm-up, so the release's first run again paid for untouched memory.

| Case | `a975e638` | With the fixes |
|---|---|---|
| `peak` at 200,000: p99, ms | 5,385, 22.41, 6.06 | 5.13, 7.61, 4.56 |
| The floor's p99, ms | 6.75, 4.65, 2.29 | 2.31, 5.00, 2.06 |
| CPU time a write, µs | 126.5, 95.0, 96.8 | 96.2, 95.5, 96.3 |
| `peak` at 400,000: thousands carried | 268, 236, 244 | 283, 263, 297 |
| Cores that the hypervisor took there | 1.25, 3.69, 1.75 | 0.42, 1.29, 0.20 |
| `survivor`: thousands carried | 208, 197, 196 | 213, 192, 209 |

No cost shows. The hypervisor took more from the release's runs, so they show no gain either.

## Against `050e7a5e`
That adds the shared heap for a node's large buffers (F9), limits that are shared by cost, the window of a grant's writes, and the tests of stuck paths. The seeds were 9230 to 9232, with no warm-up.

| Case | `a975e638` | With the fixes |
|---|---|---|
| `peak` at 200,000: p99, ms | 4,920, 3.86, 184.16 | 6.44, 6.11, 7.07 |
| The floor's p99, ms | 2.91, 1.98, 2.03 | 2.05, 1.98, 2.02 |
| CPU time a write, µs | 127.1, 95.8, 96.0 | 96.8, 97.4, 97.1 |
| Cores that the hypervisor took there | 0.01, 0.01, 0.82 | 0.05, 0.05, 0.21 |
| `peak` at 400,000: thousands carried | 285, 309, 286 | 281, 284, 274 |
| `survivor`: thousands carried | 200, 218, 212 | 203, 213, 197 |

The medians carried are 2% and 4% lower. The p99 is 3.1 to 3.5 times the floor's, against 1.9 in the release's one undisturbed run and 1.5 to 2.2 at `39972331`. So these fixes probably cost about 2 ms there.
The shared heap is the likeliest cause, since nothing warms it. That has not been measured apart.

## The shared heap by itself
`a3e5018a` against itself without `begin_sharing`, at 200,000 writes a second. The seeds were 9241 to 9245, after one run of each to warm the machine, which took 5,369 and 4.44 ms.

| p99, ms | Runs | Median |
|---|---|---|
| With the shared heap | 5.57, 5.21, 5.16, 5.16, 4.58 | 5.16 |
| Without | 5.05, 4.10, 6.48, 5.02, 4.67 | 5.02 |

Its cost is within the spread of the runs, so it stays.
