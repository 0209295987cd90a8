# Bulk on a noisy path

In a million seeds of the simulator, six long writes took over 500 ms during a clean departure, and two failed under a
slow disk. In the departures the sluice took the hiccups of the link and the disks for a queue, and held its limit
near 100 KiB on an idle link.

The first guess was that the simulator's journal, whose batches of 16 KiB take one part in each sync, explained both.
It did not explain the departures: 3 of 150 failed with those batches, and 2 of 150 with batches of the real size.
Making way for small writes for 20 ms instead of 1 s made no difference either.

The slowest write of each of 60 departures under bulk, with two copies a site and real batches:

| The limit is at least | Median | Worst |
|---|---|---|
| 64 KiB, as before | 202 ms | 612 ms |
| 256 KiB (56 runs) | 110 ms | 328 ms |
| 512 KiB | 69 ms | 240 ms |
| 512 KiB while rounds differ by 2 ms | 114 ms | 241 ms |
| 16 MB, which is no sluice | 48 ms | 102 ms |

A floor that always holds would make a standing queue wherever several nodes share a link. So it holds only for half a
second after noise, and only while small writes are 25 ms or more apart. With that, none of 600 departures failed.

The slowest request of each of 18 runs with slow disks:

| Batches | Sluice | Worst |
|---|---|---|
| 16 KiB | As before | 6.3 s |
| 16 KiB | None | 8.5 s |
| 1 MiB | As before, with a drip of one part | 3.7 s |
| 1 MiB | A drip of eight parts | 1.3 s |

So there the simulated disk was too small for the load, and the drip was too. Both were changed.

One weakness remains. In the model of the unit tests, four senders on 1 Gb/s keep a queue of about 8 ms after heavy
noise has ended, with the floor or without, where they had 2 ms before it.
