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
