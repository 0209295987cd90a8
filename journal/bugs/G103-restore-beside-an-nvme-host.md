# G103: a restore could not end beside an NVMe host

**Who found it.** An independent test of the operator's tools.

**How it showed.** A host that gets each new volume of a group opened the unfinished volume of `backup restore`, which could then never be renamed.

**Cause.** The manager knew a draft by a hash of 16 digits in its name, and a restore's name has 8.

**Fix.** The volume's record says that it is a draft, as for [L102](L102-half-a-disk-under-a-name.md). Until version 21 is in force, both forms of the name count.

**Test.** `a_host_is_not_offered_a_volume_that_is_being_restored`.

**Cost.** None.
