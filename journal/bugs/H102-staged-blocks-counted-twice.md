# H102: a resync stopped for room that it had

**Who found it.** An independent test of replication.

**How it showed.** After one cut, a volume of 170 MiB resynced to a node with 209 MiB free while a host rewrote it. The resync stopped with "needs 170 MiB and has 74". With a spare node the copy went back and forth between the two.

**Cause.** The source asked for room for every dirty block, including those that would only replace a staged one.

**Fix.** From version 21 the source's dirty log records which blocks the layer has, and which of them are dirty again. Those need only an eighth of their size, up to 1 GiB, for the time until a checkpoint frees the old ones. The witness's turns, `status` and `RESYNC NEEDS` use the same record.

That alone left the resync stopped at "needs 21 MiB and has 2". The joiner's store kept the replaced blocks for reuse, and gave them back only once nothing at all was free. A store that has a staged layer now gives them back as soon as it has less than 1 GiB. Asking for no room for such blocks would also have let the resync go on, but into the space that is kept for hosts.

Crediting all staged bytes would have needed no record, but halfway through a first pass it asks for next to nothing, and the witness would promise the same room twice. A record in memory would bring the bug back with each restart of the source.

**Test.** `a_block_that_is_staged_and_then_rewritten_needs_no_more_room` and `a_store_that_stages_on_a_tight_disk_gives_back_the_blocks_that_were_staged_again`.

**Cost.** During a resync the source keeps two more bitmaps, together at most twice as large as the dirty map has been, and each write looks into one.
