# A survivor that could not commit kept every write that its gateways had given up

**How it showed.** In an independent review of the [bound on the writes that wait for a recorder](new-writes-pile-up-behind-a-recorder.md). With one site out and the witness's disk hung, a host sent thirty writes of 1 MiB, each after the last had failed.
The node still held all thirty. It would have taken about 1 MiB more from each gateway every nine seconds, up to 2 GiB for each shard, and would then have refused reads too.

**Cause.** Only the gateways' windows bounded the writes that wait to be admitted, and a gateway has room again once it has given a write up. An expired write was dropped only when its turn came, and in such a shard no turn comes.

**Fix.** A shard that has requests drops, every 10 s, the queued writes that expired 10 s ago or more.

**Test.** `a_survivor_that_cannot_commit_lets_go_of_the_writes_that_it_never_admitted`.

**Cost.** None.

**Reads.** A read of a block whose write could not commit stayed queued too. It held no data, but 65,536 of them made the shard refuse every other request. The same search now drops the reads that have waited for 10 s.
`reads_that_have_been_given_up_do_not_keep_others_out` fails without that.

**What remains.** Nothing is known.

**Review.** An independent review found nothing. A dropped write could no longer have been admitted, its gateway ignores the answer, and admission allows for a queue that has been emptied. The test fails without the fix.
