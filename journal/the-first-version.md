# The first version, to measure against

`v0.1.0` is commit `0d0fc5b`, "Add the README, the code map and the protocol's journal entries". It is the first
that mirrored a real client's writes, survived a split and caught up. It had no TLS, and wrote in place.

Three runs on an idle 32-core machine, 4 KiB writes, 1.5 ms and 10 Gb/s between the sites. Latencies are those
of the worse site, in ms, with the floor's in brackets:

| Load | p50 | p99 |
|---|---|---|
| Depth 1 | 2.44 (2.08), 2.33 (1.90), 2.33 (1.87) | 4.29 (2.41), 3.87 (2.25), 3.99 (2.15) |
| 10,000/s | 2.99 (2.09), 3.13 (2.13), 3.08 (2.18) | 18.9 (2.78), 16.5 (2.79), 4.68 (2.89) |
| 30,000/s | overloaded, 4.55 (2.32), 4.74 (2.30) | overloaded, 7.89 (10.0), 9.40 (3.08) |

At depth 1 that is 1.17 to 1.25 times the floor, against a target of 1.5. It saturated at 43,400, 40,000 and
32,500 writes a second, for 63 to 70 µs of CPU each.

The present benchmark still drives it:

    git worktree add ../v0.1.0 0d0fc5b && (cd ../v0.1.0 && cargo build --release)
    MIRROR=../v0.1.0/target/release/twinsite scripts/bench-cases depth-1 rate:10000 saturation
