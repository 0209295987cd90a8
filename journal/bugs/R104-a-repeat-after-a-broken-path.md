# An NVMe host's repeat after a broken path undid another host's write

**Found by** the tests of pairs of features, and again by an independent check of the promises.

**How it showed.** A write landed, its path broke before the answer, and another host overwrote it. The repeat landed again. One run of 25 s with broken paths had 84 objections.

**Cause.** The log kept the unanswered writes of NBD's grants, and none of registered hosts.

**Fix.** From version 21 it [keeps theirs too](../repeats-of-registered-hosts.md), and refuses once what it cannot tell from the repeat of an overwritten write. The status forbids a retry.

**Test.** `a_repeat_never_undoes_another_hosts_write_and_a_new_write_of_the_same_bytes_lands`, the simulator's `resends::paths`, and the tests of `gateway/hosts/tests/registered.rs`.

**Cost.** On a shared volume, after a path has ended, a write of the same bytes gets one error if another host has overwritten those sectors. A clean restart of the gateway counts too, since NVMe has no way to ask whether the last answers were read.
