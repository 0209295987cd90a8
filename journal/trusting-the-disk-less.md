# Trusting the disk less

## The problem
Reading the storage code for weak spots gave three defects, and a script reproduced each on a lab of `a12e70c`. The simulator had missed
them, because it only ever rolled back a whole disk, and its hosts wrote only harmless data.

1. **Recovery took `checkpoint.0` for the newer copy** without looking. If that file was old, recovery wrote it over the good copy, and a lone
   survivor's writes were gone.
2. **A run's salt was the last one's plus 1.** After a checkpoint was rolled back, the node used the salt of the run that it had forgotten,
   whose batches were still in the ring. Replay accepted batches that overlapped, ran on into those, and both sites ended with stale data.
3. **Blocks were guarded by CRC-32C.** A CRC is linear, so all blocks that end in their own CRC, as ext4's superblock does, have the same
   checksum whatever the seed. A dropped write of such a block was not noticed.

Going through every file and every fault gave six relatives:
- A journal from before the last restart or checkpoint looked like an empty one, so recovery came up with less and reported nothing.
- So did two old copies of the checkpoint, or one old and one lost.
- A spill file that lost its last batch was not noticed.
- Recovery extended a missing or truncated journal before it had recorded the damage. A crash just then removed the evidence.
- A node that had lost a whole data or index file started as a sound copy.
- A node whose marker was lost or truncated never started again, although all its data was there.

## Which checkpoint is current
The options were reasoned; only the chosen one was built.

| Option | Why not |
|---|---|
| Number the checkpoints, and take the higher | It mends the first defect only. It says nothing about the journal, and a copy from before the folder was restored or formatted can have the higher number. |
| Have the checkpoint name the last batch before it, and require that batch | The batch must then stay in the ring, or a torn write over it is a false alarm. A rotten batch that is no longer needed would be damage. |
| Write the checkpoint's number to the journal between the two copies | A crash there and rot in the first copy, which recovery survives today, looks the same as an old second copy. |
| **A superblock in the journal's file (chosen)** | |

The superblock names a checkpoint, by its run's salt and its number, in one slot before the copies are written and in another after. Recovery
takes a copy that a slot names. If there is none, it takes the later copy and reports damage. A third slot holds the length of the spill file.
This costs two synchronous writes of 4 KiB for each checkpoint and one for each spilled batch, and nothing for a batch in the ring.

Each run draws its salt at random, and the salt seeds the checksums of its batches. Only the first batch of a replay may begin before the
record that is expected. We did not chain each batch to the one before: within one salt each position is written once, so a chain adds nothing.

A review then tried pairs of files on a lab. None gave stale data, but two did harm. With both copies of another node's checkpoint, a node took that node's
seats for its own and never rejoined. Such copies now count as rotten. With an old journal and one copy that was as old, recovery wrote that copy over the
current one, whose blocks were the only ones left in the store. It now takes the later copy, and reports damage. At first that worked only within one
run, because a copy of a later run could not be told from one that was written before the folder was restored. A number for the folder would not help, as
a restore keeps it. So each checkpoint lists the salts of the 32 runs that led to it. If the journal is older than those, or names a run whose recovery
was interrupted, the folder still counts as an old disk.

**What remains.** A journal that is rolled back to a moment after the last checkpoint began leaves the folder as it really was at that moment.
Nothing in the folder can show that, short of writing every batch to a second file. It is the same as an old disk, which the witness and the other
copies detect.

Recovery reports a data or index file that is missing or too short. One that is rolled back but long enough is found only block by block, by reads
and the scrub, and gives errors or repairs but no wrong data. A version number at the start of each file would show it at once. We left that out,
because one dropped write of that number would stop a lone survivor that had lost nothing.

## The checksum
Median of seven runs, in nanoseconds, for data in the cache of a busy AMD EPYC with AVX-512. The CRCs are from `crc-fast`, and XXH3 from `twox-hash`.

| Bytes | CRC-32C | CRC-64 | **XXH3** | XXH3 with a seed | BLAKE3 |
|---|---|---|---|---|---|
| 64 | 8 | 33 | 6 | 8 | 81 |
| 4,096 | 86 | 100 | 96 | 103 | 1,636 |
| 32,768 | 577 | 633 | 727 | 713 | 3,985 |

A write of 4 KiB is summed about eight times across both sites, so XXH3 adds less than 0.1 µs to its 40 µs of CPU. BLAKE3 would add about 12 µs. We did
not run the whole system old against new, since so small a difference could not be seen there. XXH3 does not resist a host that sets out to make
collisions, but that host would also need the disk to drop just that write, and would harm only its own block.

An entry of the index now has 56 bits of checksum, not 32, and 40 bits of address. A data file of 16 TB that is rolled back has up to four billion stale
blocks, and with 32 bits one of them would be expected to pass. Entries and leaves take the same room as before, and the saved map 3 bytes more a leaf.

Blocks, index pages, journal batches, checkpoints, the map and the wire's frames all use XXH3. Resync and `group verify` already compared BLAKE3
digests, and exported extents carry no checksum. The hello and the witness's and gateway's small files keep CRC-32C, as they hold no host's data.

## The simulator
The [fault model](../crates/io/storage/src/disk/sim/mod.rs) now has one file rolled back, lost or truncated, and dropped and misplaced writes. They are
applied after the fact, by putting back what an earlier clone of the disk held, so an old file may also come from before the disk was replaced.
A fault in one copy of the checkpoint or map, or a lost marker, must be harmless. It takes nothing from the budget, and so strikes lone survivors too.
A calamity may also leave every copy with a bad file at once, if recovery reports it. Hosts may then get errors, but no wrong data.
Hosts write sectors that end in their own CRC, real journal batches and index pages, and zeros. A new check compares each recovery with what the journal had
made durable: nothing may be lost in silence, nothing invented, and no sound disk called damaged.

| Planted bug | Seeds that fail, of 5,000 ordinary ones | Of 3,000 with `--scenario bad-files` |
|---|---|---|
| `TrustFirstCheckpoint`, defect 1 | 138 | 686 |
| `PredictableSalt`, defect 2 | 3 | 54 |
| `LinearChecksum`, defect 3 | 0 | 115 |
| `IgnoreSuperblock`, the first two relatives | 27 | 590 |

**Wrong guesses.** We expected the ordinary mix of faults to catch all three old defects. It misses the linear checksum in 5,000 seeds, and
barely finds the salt, which is why `--scenario bad-files` exists. The new check also assumed that an old checkpoint has fewer records. One from before the disk was emptied
can have more, and recovery rightly reported damage in the 16 seeds of 6,000 that showed this.

**What the new faults found in the new code.** In 1 seed of 15,000, recovery extended a short data file and was killed before the sync. The next recovery saw
the full length, a later power loss took it away again, and the same damage was reported twice. Recovery now syncs each file before it measures it.
