# Damage is remembered until something makes up for it

## The problem
When every copy has lost the end of its journal, the group must wait for the operator. In seed 6509 of the simulator it went on, and served
old data. The flaws were old, and more than two million seeds had missed them. An unrelated change reshuffled the seeds. There were two:

1. **An admission wiped out damage that came after it.** A joiner was admitted, acknowledged writes, and then lost its journal back to just after
   it had adopted the grant. It restarted as damaged, heard that the grant was in force, was admitted a second time, and so counted as whole.
2. **Levelling hid a rollback.** A log that was short of the witness's voucher was levelled from a damaged one. It was then long enough and
   not damaged, so it was trusted, and vouched for the log that it had been levelled from.

The seed needed both. But the second also strikes with an old disk and no admission, as `protocol/tests/trust.rs` shows. The first
would strike by itself if the voucher lagged a little more, and the ledger's tests pin it.

## Options
Only the chosen ones were built.
- *Clear the damage when the staged layer is sealed.* If that seal is never admitted, the old image is still damaged, and a promotion must know.
- *Never clear it at an admission, and wait for a member to vouch.* A promoted copy has no such member.
- *Forget an adoption when damage is found.* That breaks a promise on purpose, and leans on the defences against rollback.
- **Record whether the damage came before the last adoption or since (chosen).** An admission or a promotion makes up only for the first.
- *Do not level from a damaged log.* Then a whole log at the other site could not be brought level, to show that nothing is missing.
- **A log that is found short of the voucher is recorded as damaged, before it enters a view (chosen).**

The price is availability in cases that already take two bad disks. A copy whose journal rots between adopting a promotion and
hearing that it is in force needs a second promotion.

Afterwards we ran 100,000 seeds with the weather changed so that a calamity could strike in every one, and none failed.

**A wrong guess.** We took the first flaw for the whole cause, and the seed passed once it was mended. A second reader of the trace saw the other.
