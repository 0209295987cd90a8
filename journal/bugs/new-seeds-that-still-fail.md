# Four seeds of the simulator that fail

**How it showed.** A campaign of 6,500 fresh seeds with snapshots and restores, on `3281f5ca`. None has been shown on a lab, or compared with `a975e638`.

| Flags | The checker says | What is known |
|---|---|---|
| `--scenario decay --snapshots --restores --seed 7300294` | A resync passed rot on | A repair gave the source's volume its own copy of a block that is rotten in a snapshot. Nothing marked it dirty, so the joiner lacks what the source still has. |
| The same with `7300053` | The same | Not analysed |
| `--snapshots --restores --lanes 4 --seed 7100987` | A disk's lanes were parted | Five faults or more. Not analysed. |
| `--scenario restores --lanes 2 --seed 7200208` | A resync replaced the last good copy | That sector's write was in flight at the cut, so the checker is probably wrong. |

**Open.** So are the seeds 5530905928 and 5510900610 of `a975e638`. They take other paths since, so that they pass clears nothing.
