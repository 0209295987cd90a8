# L12, in the storage: one fault at the end of the journal lost durable records with no report of damage

**How it showed.** One zeroed range of 1 MiB took 100 of 100 records from a sealed journal, and recovery reported nothing. On real processes, a lone survivor was killed and one bit of its last
write flipped, or its journal alone went back by ten writes. It then served older data. [T1](T1-misplaced-header.md) was a small case of this.

**Cause.** The only evidence that a batch had been durable lay directly after it in the same file, and a write was acknowledged before that evidence existed.

**Fix.** The file `last-durable` names the last durable record, under a checksum that depends on the incarnation's salt. It is written after each batch is durable and before the node is told, and it is synced
when the journal is sealed. Recovery reports damage if replay ends before that record. A torn write raises no false alarm, because the file is never ahead of the journal. If the file is itself lost or damaged, it is ignored.

**Test.** `file_faults::one_zeroed_range_over_the_end_of_a_sealed_journal_is_damage` and `the_loss_of_the_last_batch_after_a_kill_is_damage_even_without_a_seal`.
The property test `no_fault_in_one_file_gives_wrong_data_or_hides_a_loss` no longer excuses any silent loss from the journal, and strikes the new file too.

**Cost.** Each batch makes one more write of 4 KiB, to the page cache, before it is acknowledged. Each seal makes one more sync. A node's folder has one more file.

**What remains.** If the power fails while the node is writing, the file may be behind. A disk on which the last batch was then damaged is identical to one on which that batch was torn, and never acknowledged.
Only a second sync for each batch could tell those apart, and it would still miss a rollback of the whole folder. Both cases are left to the other members and the witness.

**Review.** An independent review looked for a false report of damage after a power loss at each step of a batch, a seal and a recovery, by reading and with 25,600 cases of each property test of crashes. It found none.
