# Every page of the index is stored twice

**Problem.** A page has the checksums of up to 256 blocks. When one rotted at a survivor, a resync by comparison could not show that the joiner's blocks were current, and replaced them with lost ones ([L2](bugs/L2-resync-spreads-loss.md)).
Only [staged pages](bugs/L30-staged-index-page.md) had a second copy.

**Decision.** Each run of pages goes to `index.N` and to `index-copy.N`, so the store no longer tells bottom layers from upper ones when it writes.
A second copy that nobody reads would rot unseen, and an unreadable first one would delay every read of its blocks. So the scrub reads both, any read notes a page that has only one good copy, and the next checkpoint writes that page anew (`store/worn.rs`).
The same gives a copy to the pages of format 12, within one pass of the scrub. The format is unchanged.

**Cost.** These are checkpoints of 16,384 rewritten blocks on ext4, with a warm cache, in the dev profile. Each time is the median of 15. The machine was busy, and single times varied by up to a factor of two, so only the bytes are exact.

| Writes | Written before | Now | Time before | Now |
|---|---|---|---|---|
| 4 KiB, each in a page of its own, as in a large and aged store | 128.6 MiB | 192.6 MiB (+50%) | 145 ms | 157 ms |
| 16 KiB, likewise | 80.2 MiB | 96.2 MiB (+20%) | 73 ms | 73 ms |
| Sequential | 64.3 MiB | 64.5 MiB (+0.4%) | 50 ms | 40 ms |

With the journal, the worst case goes from three blocks written for each of a host's to four. A checkpoint syncs one more file. Reads and memory are as before, and the index takes about 1.2% of the data's space where it took 0.6%.
A generation can now take three times the journal's size, so the node's reserve has grown by one journal.

The worst case is dear because a checkpoint rewrites a whole page for one entry. Batching the changes to the index would shrink both copies alike.

| Option | Why not |
|---|---|
| Copy pages only while the group is on one site | The page that rots is usually older than the split. |
| Parity over the pages of a segment | Pages are freed and reused one at a time, so the parity would have to be read and rewritten for each. |
| Have the other members repair a page with one bad copy | That fetches up to 1 GiB for one page, and a survivor has no other member. |

**Test.** `the_scrub_mends_either_copy_of_the_index_from_the_other`. The tests of a lost page now harm both of its copies, and assert what they did.

**What remains.** Both copies of a page can rot, which is one fault more. After a promotion the copies still compare their images. Joining the two sides' dirty maps would need no checksum for the blocks that neither has written, and has not been built.
