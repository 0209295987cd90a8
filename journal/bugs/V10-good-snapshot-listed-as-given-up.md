# V10: a good snapshot was listed as given up

**Found by** an independent test of snapshots under faults.

**How it showed.** While a survivor waited for the witness, every snapshot since the other node's death was `given up`, and the manual says to delete those.

**Cause.** The dead node's last report counted as that of a copy in service, and it lacked them.

**Fix.** Only a member's report counts, and only under a layout from after the snapshot was ordered.

**Test.** `a_snapshot_is_not_listed_as_given_up_while_its_survivor_waits_for_the_witness`.

**Cost.** None.
