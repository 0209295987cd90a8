# The last writes of a survivor that died were never counted as at risk

**How it showed.** A survivor acknowledged 20 writes and died. `status` and the promotion then spoke of "at least 18" for good. D20 of the saved list promises every write that is 5 s old, also after the survivor has gone.
The audit excused a dead survivor's last 5 s, which hid it.

**Cause.** The count went to the witness ten times a second, and no acknowledgement waited for it.

**Fix.** The position that a [recorder](L12-survivor-loses-newest-writes.md) must save before a commit now comes with the count up to that position. A stale copy that is the recorder passes the count on to the witnesses.

**Test.** `tests/histories/last_count.rs` in the protocol crate. The audit no longer has the excuse.

**Cost.** A request to a recorder has one more field, and the survivor works through its uncommitted entries once more for each. The count can include writes that were about to be acknowledged.

**The stale copy's restart.** At first a stale copy kept the count only in memory. If the survivor was lost and that copy restarted before it had told a witness, the count stayed too low.
It now journals the count just before the position, so one sync covers both. That adds a record of about 50 bytes to each request. `that_count_outlives_a_restart_of_the_stale_copy` tests it.
A field in the position's record would have saved about 35 of those bytes, and would have needed a conversion of old records.

**Review.** An independent review read this and found no fault. It saw both tests fail without the fix, and ran five of the audit's scenarios that check the count three times each. The audit's check is now stricter in every case.
