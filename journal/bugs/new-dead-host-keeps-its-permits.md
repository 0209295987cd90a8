# A host that died during a failover gave other hosts `EIO`

**How it showed.** An independent tester of the clients lost site b, and at the same moment a host with writes in flight over TCP. Another host used another volume of the group, through the same gateway at site a.
Its next write waited for 8 s and got `EIO`. No data was lost.

**Cause.** A write that has waited through an outage is sent only after a [check of its host](L7-closed-connection.md#writes-that-were-held-up). A dead host answers none, so its writes waited until they failed, 9.2 s after their arrival.
They kept their permits meanwhile. The outage had just cut their flow's in-flight limit, so they filled it, and nothing else was admitted.

**Fix.** A write whose host has not passed a check after 0.25 s is set aside. It then counts against neither its flow's limit nor the memory budget. It counts again if the host passes.
This also holds for the check that follows a change of the stamp. No check is skipped, and an abandoned write still holds back the new writes of its volume.

**Test.** `a_write_whose_host_answers_no_check_does_not_keep_other_writes_out` in the gateway's backend, and `a_write_that_is_set_aside_leaves_its_room_to_others_up_to_a_bound`.

**Cost.** A gateway can hold 128 MiB more for up to 9.2 s. Writes beyond that keep their share, but the memory budget never lends so much at one time.

**A second way.** Another host's first write to the same volume still failed. Without certificates the two may be one host, so it waits for the older writes. Their checks failed after 3 s each, one after another.
The tester showed that with a host that had left a reply unread for 14 s. One failed check now fails all the writes that were waiting for it, and that first write took 3.2 to 3.6 s.
The test is `one_unanswered_check_fails_all_the_writes_that_waited_for_it`.

**What remains.** Many dead connections can still delay other hosts. Beside 64 that had written 1 MiB each, a tester saw another host stall for up to 6.7 s, with no error.
