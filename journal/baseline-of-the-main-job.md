# The baseline of the main job

**The problem.** 0.3 had never run traffic of the customer's shape with the project's own benchmark, so no later gain could be measured.

**The method.** The data path is that of 0.3. `52cd1827` was used by TCP and `2972691a` by Unix socket, in turn, three times each, on an idle virtual machine of 32 cores.
The lab had one node and one gateway a site, with its disks in memory. Each case ran for 6 s after 2 s of warm-up, which is too short to show every checkpoint. No read was wrong.

    scripts/bench-profile /dev/shm -- --duration 6s --warm-up 2s --allow-errors --profile peak --volumes 3000 --rate 20000

| Case | By | Writes carried a second | Their p99, ms | The floor's p99 | µs of CPU a write |
|---|---|---|---|---|---|
| `peak`, 3,000 volumes, 20,000 | Socket | All | 4.3, 4.7, 4.3 | 2.2 | 344 |
| | TCP | All | 9.4, 5.0, 5.1 | 2.1 | 338 to 371 |
| The same, 100,000 | Socket | 54,000, 55,000, 66,000 | 8,600, 8,600, 7,700 | 2.0 to 3.1 | 91 to 105 |
| | TCP | 37,000, 36,000, 40,000 | 10,200, 10,100, 10,100 | 2.9 to 3.1 | 131 to 166 |
| `database` at a quarter, 38,000 | Socket | 17,000, 15,000, 17,000 | 10,000, 10,600, 9,600 | 2.2 to 2.4 | 397 to 452 |
| | TCP | 14,000, 12,000, 13,000 | 10,300, 11,000, 10,600 | 2.3 to 2.9 | 477 to 566 |
| `mixed` at a quarter, 20,000 | Socket | 18,700, 18,500, 19,900 | 5,200, 4,700, 670 | 20 | 354 to 378 |
| | TCP | 18,000, 18,200, 19,500 | 3,500, 5,200, 3,000 | 20 | 350 to 378 |
| `survivor`, 3,000 volumes, 20,000 | Socket | All | 24, 24, 25 | | 159 |
| | TCP | All | 99, 166, 751 | | 118 to 146 |

At 20,000 a read's median was 3.1 to 3.3 ms. Most of the CPU time at that rate is polling.
