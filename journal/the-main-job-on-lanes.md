# The main job on lanes

`8a9d2edb`, release, 32 cores, 3,000 volumes, 2 s of warm-up and 6 s measured, a fresh lab for each case. 47 GiB of memory had been touched and freed first.
The cases ran in turn, three times. 0.3 was not run beside them: its figures are in [the baseline](baseline-of-the-main-job.md).
Latencies are p50/p99/p99.9 in ms, with the floor's in brackets. The last figures are the cores that the hypervisor took during the floor's run and the mirror's.

| Case | First | Second | Third |
|---|---|---|---|
| `peak`, 100,000 | 20.8/122/175 [2.37/7.88/13.3]; 3.6, 7.6 | 2.53/8.43/11.9 [2.22/7.04/10.5]; 3.2, 1.6 | 2.08/3.39/6.66 [1.68/4.08/5.95]; 1.2, 0.2 |
| 150,000 | 4.59/27.6/58.6 [3.13/11.8/23.0]; 5.0, 3.0 | 2.02/2.93/5.87 [1.75/13.3/21.2]; 2.7, 0 | 2.33/4.83/7.30 [1.65/3.71/5.49]; 0.9, 0.4 |
| 200,000 | 4.72/34.1/52.9 [7.47/39.7/58.5]; 8.4, 1.6 | 2.46/5.48/8.69 [1.59/2.03/3.15]; 0, 0 | 3.64/17.9/30.7 [1.95/6.78/14.7]; 2.4, 1.3 |
| 400,000 | 271,560 at 64.7 µs; 0 | 270,028 at 64.2 µs; 0 | 232,518 at 72.2 µs; 1.7 |
| TCP, 150,000 | 74.3/2978/3387 [1.58/2.48/4.54]; 0.1, 7.6 | 5.35/24.6/47.2 [2.56/11.1/16.4]; 4.0, 3.0 | 2.59/7.43/11.5 [1.64/4.45/7.63]; 0.9, 0.9 |
| Disk, 75,000 | 35.3/253/384 [4.24/20.1/27.7]; 3.7, 4.8 | 8.94/20.3/26.7 [2.76/5.61/7.61]; 0.9, 0.8 | 6.19/18.0/23.0 [2.57/4.88/6.77]; 0.3, 0.2 |
| `database`, 0.25 | 255/530/542 [3.03/14.3/24.7]; 4.5, 3.3 | 161/458/461 [1.68/3.02/4.34]; 0.4, 0.4 | 11.6/94.1/95.9 [1.77/4.56/6.43]; 1.2, 0.1 |
| `mixed`, 0.25 | 2.64/8.71/395 [2.13/19.8/378]; 0, 0 | 2.72/9.75/389 [2.17/19.8/375]; 0, 0.1 | 2.69/8.81/392 [2.20/19.9/380]; 0.1, 0.1 |
| `survivor`, 100,000 | 11.6/17.3/20.1; 0.5 | 11.1/15.4/18.1; 0 | 10.7/15.6/19.9; 0 |

`survivor` at 250,000 came last, and the time limit of the series ended it each time.

## What it shows
- The p99 follows the cores that are taken. Only one run of `peak` with a floor had none taken in either half.
- `database` is slow even on a calm machine, with reads as slow as writes. That is not the hypervisor, and its cause has not been looked for.
- On the disk, two lanes had a p99 of 9.9 ms before the store used direct I/O. It is now 18 to 20.

## Owed
A review of the TLS records that are opened in place found that a few bytes from a stranger aborted the process, which is fixed. It also found that the whole turn was not shown to be faster for them.
A [comparison on one machine](records-in-place.md) has since shown a gain.

## The second series
Release builds with default settings, on 32 cores of an AMD EPYC without AVX-512. Each case had a fresh lab, 1 s of warm-up and `--read-back 2000`. Each of the three builds had a fresh machine, on which 27 to 35 GiB had been touched and freed.
The notation is as above. "Late" is the generator's p99. No run that gave a result had an error or a wrong answer.

### `a19671e0`, with the seeds 301 to 303
| Case | First | Second | Third |
|---|---|---|---|
| `peak`, 100,000, 6 s | 1.94/2.54/3.69 [1.62/3.46/5.89]; 0.5, 0 | 3.95/17.0/41.9 [1.56/1.95/2.50]; 0, 3.8 | 1.90/2.44/3.40 [1.54/1.91/2.66]; 0, 0 |
| 150,000 | 2.50/9.37/18.5 [1.57/1.95/2.58]; 0, 1.2 | 2.10/6.81/20.0 [3.26/17.6/31.3]; 4.9, 0.2 | 4.44/16.8/23.1 [1.58/2.37/3.49]; 0.1, 3.5 |
| 200,000 | 10.8/2477/2833 [1.68/4.61/6.98]; 1.1, 4.6 | 2.40/3.94/6.06 [1.64/4.77/11.7]; 0.8, 0 | 11.9/4060/4475 [1.60/4.04/6.57]; 0.4, 3.6 |
| Carried there | 182,265 | All | 182,810 |
| µs a write at those three rates | 172, 113, 81 | 137, 117, 91 | 170, 102, 86 |
| Late | 0.07, 0.67, 9.45 | 5.32, 0.06, 0.08 | 0.05, 1.99, 3.34 |
| 400,000, 4 s | 261,775 at 66.3 µs; 0.9 | 292,822 at 61.2 µs; 0 | 252,078 at 68.5 µs; 0.6 |
| `survivor`, 100,000, 1,000 volumes, 3 s | 11.0/12.6/15.6; 0 | 10.9/12.5/14.8; 0 | 11.0/12.3/14.1; 0 |

### `f1238eb9`, with the seeds 201 to 203, for 4 s
| Case | First | Second | Third |
|---|---|---|---|
| `database`, 0.25: journals | 3.39/9.90/13.6 [1.81/4.34/5.92]; 1.6, 3.2 | 3.35/11.5/17.4 [2.99/9.02/12.1]; 5.8, 3.2 | 3.75/10.1/14.0 [1.67/2.63/4.47]; 0.2, 3.9 |
| Other writes | 3.45/10.2/14.8 [1.83/4.34/5.72] | 3.47/11.7/17.3 [2.97/9.31/13.4] | 3.93/10.8/15.6 [1.68/2.50/3.50] |
| `mixed`, 0.25: journals | 2.55/7.49/10.1 [2.06/17.6/19.4]; 0.2, 0.4 | 2.51/6.31/23.7 [2.08/17.6/19.1]; 0.1, 0 | 2.53/6.25/8.26 [2.85/18.8/21.1]; 2.0, 0.2 |
| Other writes | 2.67/9.79/182 [2.13/20.2/111] | 2.63/12.0/505 [2.15/22.1/466] | 2.66/8.86/287 [2.94/21.0/238] |
| TCP, 150,000 | 2.64/7.74/12.0 [1.73/4.85/7.74]; 1.6, 1.3 | 2.63/9.85/16.4 [1.91/5.89/8.81]; 2.5, 2.1 | 130,716 at 17.1/2961/3391 [5.71/21.4/41.9]; 7.6, 8.3 |
| Disk with ext4, 75,000 | 14.4/34.1/42.9 [2.48/4.24/6.21]; 0.3, 2.7 | 6.35/11.1/15.5 [2.42/4.48/15.9]; 0.1, 0.1 | 72,455 at 19.8/1089/1296 [6.90/16.9/21.2]; 6.4, 4.0 |
| Late, in those four cases | 1.93, 0.75, 0.86, 0.77 | 1.83, 0.49, 0.99, 0.11 | 1.91, 0.63, 5.43, 2.09 |

### `e8cc45d6`, with the seeds 101 to 103
`scripts/bench-overload` takes no seed, so a copy of it passed one to each `peak`. It had 1,000 volumes, and the cores taken are a mean over the whole case. Lists are the p99 of the steady `peak` in each second, in ms.

| Case | First | Second | Third |
|---|---|---|---|
| `flood 50000 2048` | 19 34 16 16 59 52 44 34 16 20; 2.7 | 6.9 2.0 2.1 2.8 21 21 20 19 3.1 2.1; 0 | 8.3 2.1 2.1 3.1 20 21 20 20 2.8 2.1; 0 |
| The flood itself, with p50/p99 | 75,408 at 39/220 | 269,641 at 14.5/26 | 257,206 at 15/29 |
| `surge 40000 460000` | 9.8 12 8.9 13 4631 5100 4429 3590 2835 2064 1351 510 27 23 23 26 23 13 11 12; 3.7 | 6.3 2.4 2.1 2.1 1686 1871 1376 931 71 5.4 3.1, then 2.1 to 2.4; 0 | 7.4 2.5 2.1 2.1 713 608 300 14 9.5 15 4.4, then 2.1 to 2.6; 0 |
| The surge itself | 128,245, with 54,643 unsent | 242,660 | 263,139 |
| `kill 150000 b-node-0` | 646 5704 7013 7751 7818 7248 6442 5604 4698 3808 2953 2055; 1.9 | 23 3.0 3.0 1149 2198 1829 1141 285 15 15 15 15; 0 | 32 3.3 3.9 1149 2416 2231 1829 1158 390 21 16 15; 0 |
| Its stall, ms | 1,243 | 1,227 | 1,225 |
| `survivor`, 100,000, 3,000 volumes, 4 s | No result | No result | No result |
| `survivor`, 250,000 | No result | 223,661 at 25.3/3718/3905; 0 | 223,322 at 20.7/4404/4622; 0 |

A limit of 35 s ended all six runs of `survivor`. Two gave their figures all the same, and at least three were waiting for the groups to be in sync. Whether they would have ended is not known. On 1,000 volumes a whole case takes 20 s.
A death with two nodes a site, and a surge of five times the limit, were not run.

### What it shows
- **A flood is hardly held back.** Its 4,096 requests in flight at 265,000 a second make 15 ms, and the other groups' p99 is 20. The simulator's 1.8 to 2.0 times does not hold in a lab. The cause has not been looked for.
- The three runs of `peak` up to 200,000 with no cores taken from the mirror had a p99 of 2.4 to 3.9 ms. With four taken, 200,000 is over the limit. These runs cannot tell a miss of the product from one of the machine.
- `database` had over three cores taken in every run, and `mixed`, straight after it, almost none. So the taking may depend on the load, and not only on chance.
- TCP's median ratio is 1.67 to its own disturbed floor, and 3.3 to a floor of 3 ms.

## The third series
Release builds on 32 cores of an AMD EPYC, with a fresh machine for each of the three parts, on which 27 to 35 GiB had been touched. The notation is as above, and no cores were taken unless a figure follows.
Seconds are warm-up + measured. Stages are the p99 of the gateway's queue, network, journal, peer and save. No run had an error or a wrong answer. `peak` in `bench-overload`, and the stampede, kept their default seeds.

### `b0eb315a`, with the seeds 501 to 503
This is before `70087fc4`, which went back to one step a turn.

| Case | First | Second | Third |
|---|---|---|---|
| Disk, 75,000, 2+4 s | 4.92/7.59/9.03 [2.27/3.19/4.24] | 5.55/9.64/13.0 [2.31/3.32/4.22] | 5.45/8.23/9.84 [2.36/3.49/4.78] |
| Stages | 0.06 0.38 2.92 3.12 3.38 | 0.06 0.72 3.83 3.86 3.96 | 0.06 0.50 3.26 3.44 3.49 |
| `flood 50000 2048` | 6.8 2.1 2.2 2.2 3.8 4.0 3.7 4.8 2.6 2.1 | 7.5 2.1 2.3 2.4 4.3 4.4 4.5 4.8 2.5 2.1; 0.1 | 7.6 2.1 2.2 2.1 3.7 3.7 4.1 4.4 2.6 2.2; 0.1 |
| The flood itself | 172,641 at 23/40 | 155,995 at 26/38 | 138,658 at 29/43 |
| Shared journal, 3+4 s | 1.76/2.16/2.37 | 1.78/2.16/2.42 | 1.80/2.12/2.27 |
| Other writes, and link bytes | 1.87/2.24/3.01, 1.060 | 1.91/2.40/3.19, 1.058 | 1.87/2.25/4.47, 1.059 |
| Local reads, and those of the journal | 0.20/0.45/0.96, 0.28/1.85/2.01 | 0.22/0.59/1.56, 0.27/1.89/2.09 | 0.21/0.47/1.35, 0.27/1.90/2.02 |
| One in flight, 200 volumes, 2+4 s; its cores were not kept | 1.93/2.34/3.96 [1.55/1.73/1.88] | 1.95/2.27/3.89 [1.59/1.78/2.00] | 1.88/2.30/3.79 [1.54/1.73/2.06] |
| 1 MiB writes, 3+3 s: MiB/s of 596, and of 2,384 | 555, 1,681 | 550, 1,468 | 555, 1,742; 0, 1.3 |
| `mixed`, 2+10 s: journals | 2.29/5.23/6.73 [2.06/17.8/20.3] | 2.36/5.19/7.09 [2.15/18.2/20.2] | 2.37/5.64/8.91 [2.17/18.0/22.0] |
| Other writes | 2.39/8.92/371 [2.15/22.2/294] | 2.48/9.13/381 [2.27/20.2/291] | 2.47/10.3/479 [2.26/21.0/326] |

### `bd810301` in turn with `d2b987b3`, with the seeds 504 to 506
| Case | First | Second | Third |
|---|---|---|---|
| Old, 200,000, 2+6 s | 2.44/4.17/5.78 [1.58/1.96/2.53] | 2.57/6.07/9.54 [1.59/2.04/2.93] | 2.54/4.81/7.75 [1.58/2.02/3.10] |
| Stages | 0.06 1.00 0.26 2.85 0.07 | 0.06 1.72 0.38 3.97 0.10 | 0.06 1.03 0.32 3.16 0.06 |
| p99 of the busiest groups and the others, and µs a write | 4.40, 3.98, 91.4 | 6.42, 5.78, 90.5 | 5.08, 4.62, 90.4 |
| New, 200,000 | 2.42/4.07/5.22 [1.58/2.04/2.91] | 2.41/4.32/6.03 [1.56/1.94/2.36] | 2.35/3.75/5.10 [1.57/2.09/5.07] |
| Stages | 0.06 0.97 0.32 2.89 0.07 | 0.06 1.00 0.35 3.10 0.06 | 0.06 0.75 0.25 2.68 0.06 |
| p99 of the busiest groups and the others, and µs a write | 4.19, 3.97, 96.4 | 4.58, 4.11, 96.3 | 3.78, 3.73, 96.8 |
| Old, 400,000, 1+3 s | 287,465 at 62.0 µs | 269,568 at 65.1 µs | 265,746 at 65.8 µs |
| New, 400,000 | 310,091 at 64.0 µs | 304,465 at 65.2 µs | 296,671 at 66.0 µs |
| Cores of gateways, nodes and the machine | 7.3, 12.5, 29.5 | 7.3, 12.6, 29.4 | 7.1, 12.5, 29.4 |
| Median of the quieter groups there, old and new | 9.6, 32 | 13, 57 | 11, 67 |

### `8699f708`, with the seeds 507 to 509
| Case | First | Second | Third |
|---|---|---|---|
| 100,000, 2+6 s | 1.81/2.35/3.42 [1.51/1.84/2.26] | 1.86/2.50/9.35 [1.52/1.84/2.12] | 1.97/2.60/3.73 [1.54/1.91/2.46] |
| TCP, 150,000 | 2.08/2.97/4.85 [1.56/1.92/2.38] | 2.01/2.71/3.70 [1.54/1.88/2.21] | 2.31/3.80/6.42 [1.57/2.04/3.61]; 0.1, 0.3 |
| µs a write in those two | 173, 120 | 173, 119 | 173, 121 |
| `database`, 8+4 s: journals | 1.88/2.57/3.14 [1.58/2.04/2.71] | 1.97/2.75/3.25 [1.60/2.20/3.05] | 2.06/3.43/5.68 [1.61/2.84/4.25]; 0.3, 0.4 |
| Other writes | 1.91/2.53/3.47 [1.59/1.97/2.63] | 2.03/2.85/3.51 [1.62/2.21/3.61] | 2.14/3.74/5.72 [1.64/2.92/4.43] |
| `survivor`, 250,000, 3,000 volumes, 1+3 s | 180,686 at 48/4756/4962 | 184,811 at 69/5574/5851 | 182,175 at 90/4672/4761 |
| Stampede, 12,000 groups of 4: p99 and longest | 1,592, 1,764 | 1,840, 2,028 | 1,787, 1,984 |
| `kill 150000`, two nodes a site | 58 2.6 2.6 2.7 1267 642, then 13.6 to 14.4 | 53 2.6 2.8 2.8 1208 499, then 13.6 to 14.4 | 39 3.0 2.9 3.2 1250 717, then 13.5 to 13.9 |
| Its stall | 1,167 | 1,169 | 1,148 |
| Spared groups | 39 3.5 3.3 3.5 3.7 4.1 3.7 4.2 3.6 3.5 3.5 3.3 | 19 3.5 3.5 3.4 3.1 4.7 4.0 3.9 3.4 3.1 3.4 3.0 | 22 3.5 3.7 3.5 3.2 6.1 3.7 3.9 4.8 3.6 3.8 3.7 |
| `surge 40000 1460000`: carried beside 39,954, and unsent | 184,897, 1,027,686 | 211,521, 1,061,608; 0.1 | 195,189, 1,033,627; 0.2 |
| The steady load's worst second, and its last three | 5268, 113 2.1 2.0 | 5570, 240 2.1 2.3 | 5335, 138 2.0 2.0 |
| Cold resync on 2.5 Gb/s, MB/s idle and beside `peak` | 297, 200 | 296, 197 | Not run |
| p99 beside it, and paused | 8.4, 5.5 | 8.8, 5.6 | Not run |
| Cold resync on 10 Gb/s, and fio | 814, 701 | 823, 829 | Not run |
| Upgraded from `7fd818fd`: the 30 s at 25,000 | 1.74/6.44/21.9 | 1.73/6.68/27.7 | Not run |
| Then 100,000, 2+4 s | 5.06/19.3/25.9 on 13.4 cores | 5.84/418/601 on 9.9 cores | Not run |
| Then carried of 200,000 | 115,878 at 139 µs | 106,968 at 111 µs | Not run |

The series' time limit left out the last runs. A limit of 100 s ended both resyncs on 2.5 Gb/s after their copies had compared as identical, and before fio's result.

### What it shows
- The most that is carried rose by 13%, beyond the old range. The p99 at 200,000 fell from 4.8 to 4.1 ms, but the ranges overlap.
- Above the limit, the quieter groups now wait longer than they did.
- A survivor carries 182,000, where the second series had 223,000. The two were not run in turn.
- An upgraded lab carries little over a third of what a fresh one does. It uses fewer cores, so its load may still lie on few lanes. That was not checked.

**A guess about the upgraded lab, not tested.** Balancing moves only the groups that are busy. The script balances with the first seed, and the measured runs had others, so their busy groups were probably still on the first lane.
Heat moves in real use too. The remedy would be to spread all old groups over the lanes, busy or not.
That was [then built](spreading-an-upgraded-node.md).

## The series for the release
[Its rows](performance/0.4/runs.csv) are of `76d7e265`, on two machines: one for the seeds 9171 to 9173, and one for the rest. There was time for only one round beside the earlier releases.
- The first version carried more than 0.3 on `peak`, `database` and `mixed`.
- One run at 100,000 had a p99 of 14.6 ms with no cores taken, straight after an overloaded run of 0.3. The floors of that machine's first minutes were high too, at 2.8 to 3.8 ms. It was not traced.

These single runs are of `5cd994eb`, with at most 0.04 cores taken. Lists are the p99 of the steady load in each second, in ms.

| Case | Result |
|---|---|
| `flood 50000 2048` | 8.4 2.3 2.2 2.6 4.1 4.0 4.0 4.3 2.5 2.2, and 150,803 a second for the flood |
| `kill 150000`, a site's only node | 33 3.5 3.4 1107 1804 2097 1904 1317 914 518 22 16, and a stall of 1,220 |
| `surge 40000 560000` | 189,032 beside 39,955. The worst second had 312. |
| `surge 40000 1460000` | 176,616 beside 39,954, and 1,049,106 unsent. The worst second had 1,653. |
| `survivor` with eight lanes | 249,963 at 12.1/71.5/137 |
| A survivor in 12,000 groups | 136,483 at 3804/8456/9345, and 2,753 errors |
| Listings under 100,000 on 12,000 volumes, with two snapshots a group | `volume list` 300 ms, `volume top --json` 133, and all the other commands under 70 |

With 24 snapshots a group, the listings' set-up twice ran out of time. One `snapshot create --all` of 602 groups took 4 to 8 s on a busy machine.

## The release, in turn with `8cf4d705`
`scripts/bench-series` with seeds 9281 to 9283. The hypervisor took 0.4 and 0.6 cores from the second runs of `c8991f16` at 200,000 and 400,000, and at most 0.12 from the others. No request failed.

| | `8cf4d705` | `c8991f16` |
|---|---|---|
| p99 over the floor's at 100,000 | 1.33, 1.39, 1.28 | 1.26, 1.41, 1.41 |
| The same at 200,000 | 2.48, 2.31, 2.55 | 1.95, 3.24, 2.04 |
| Carried of 400,000, in thousands | 288, 279, 279 | 305, 255, 275 |
| A survivor, in thousands | 224, 176, 182 | 219, 183, 211 |
