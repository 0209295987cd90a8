# Tracking blocks, not regions

**Problem.** The survivor has to remember what the other site missed. Mirrors commonly keep one bit for each
region of 64 KiB to 4 MiB, which is small and of fixed size, and then copy whole regions.

**Measured** by feeding the long cut to the real `DirtyMap`: 2.7 billion writes of 4 KiB to 12,000 volumes of 800 TB,
dealt to 50 nodes. For regions the same map holds region numbers. Skewed is Zipf 0.9, over volumes and over blocks
scattered in each. One run each; the draws are seeded.

    cargo run --release -p twinsite-bench --example dirty_map -- [--skew 0.9] [--unit 1MiB]

| Unit | To copy, uniform | Skewed | Memory in all, uniform | Skewed |
|---|---|---|---|---|
| **4 KiB (chosen)** | 11.0 TB | 5.3 TB | 5,999 MiB | 3,107 MiB |
| 64 KiB | 159 TB | 67 TB | 1,517 MiB | 1,338 MiB |
| 1 MiB | 777 TB | 476 TB | 101 MiB | 100 MiB |
| 4 MiB | 800 TB | 752 TB | 101 MiB | 100 MiB |

Blocks cost 120 MiB on each node. Even the smallest regions copy 13 times as much, which is 35 hours of an idle link
instead of 2.4. Neither pattern has neighbouring writes, which would favour regions: the customer's estimate of 30% of regions, or
240 TB, lies between the second and third rows.

**A wrong guess.** A compressed bitmap was taken to be at worst a plain one, 29 MiB for each TB. But a container that
starts as a list of runs never becomes a bitmap, and the pattern `runs-then-comb` took 481 MiB for each TB. Containers
now start as arrays ("Bound the dirty map's size", bffa86a), and all three hostile patterns take 29.5.
