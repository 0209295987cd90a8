# L25: a witness discarded its sound records after any I/O error at its start

**How it showed.** One write failed with `ENOSPC` as the witness started. It moved its file aside and started empty. A survivor that then came back on an old disk served old data.

**Cause.** Every error in opening the database was treated as corruption.

**Fix.** The file is moved aside only if it was read and its contents are wrong. After any other error the witness exits and leaves the file in place.
The list of removed nodes and the gateway's saved directory had the same flaw, since a failed read made them count as empty. They are now read again for two seconds.

**Test.** `an_error_that_does_not_show_damage_leaves_the_records_in_place`, in `witness/group_records.rs` of the daemon, and `a_read_that_fails_in_passing_is_repeated` in its `checksummed.rs`.

**Cost.** A witness with a bad sector in `group-records.redb` does not start until the operator moves that file away.

**Review.** An independent review flipped about 34,000 bits of the file, one at a time. Many made the witness [panic at every start](new-witness-panics-on-a-flipped-bit.md), which is fixed.
