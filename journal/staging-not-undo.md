# Staging, not an undo log

**Problem.** A joiner's old image has to stay whole until its group is admitted. It can put the new blocks beside
the image (**staging**), or save each old block durably and then overwrite it (an **undo log**).

**Measured** with a prototype, not in a running node: "Try an undo log instead of staging" (fe86448, removed by
6a9ea0e). It drives the real store on ext4, with a cold cache and a volume of 2 GiB in which 1.4% of the blocks
(28 MiB) are dirty, as after the long cut. The undo log syncs once in 4 MiB, which is generous to it. The journal's work is
the same for both and is left out. The disk was shared with other work, so trust the bytes more than the times.

    cargo run --release -p twinsite-storage --example undo_log -- DIR staging|undo 1.4 keep|lose

| | Staging (chosen) | Undo log |
|---|---|---|
| Until the group is protected (six runs) | 0.18 to 0.30 s; none read, 42 MiB written | 1.5 to 2.9 s; 42 MiB read, 71 MiB written |
| Tidying afterwards (three runs) | 2.4 to 3.2 s; 55 MiB read, 43 MiB written | 0.01 s |
| Back to the old image (three runs) | 1.3 to 2.2 s; no I/O of data | 0.7 to 0.9 s; 42 MiB read, 42 MiB written |

The undo log does less in all: 113 MiB against 140. But all of its work, scattered reads included, comes while the
writes exist at one site only, and staging gets through that part about ten times as fast. Staging also has nothing to
undo at a promotion, which comes at the worst of times, and no half-finished rollback to recover from.

**A wrong guess.** Dropping the staged layer was expected to be instant, and took longer than the rollback. No data
moves, so the time is presumably the file system's, freeing scattered blocks. The old image is correct throughout.
