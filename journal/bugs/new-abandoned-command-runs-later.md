# A rollback that had failed was carried out minutes later

**How it showed.** An independent test of the operator's tools paused the manager. `group rollback` failed, the guest was started again, and the manager rolled the group back under it when it woke.

**Cause.** The request lay in the socket, and the manager ran it without asking whether its caller was there.

**Fix.** Every command asks the kernel for its caller's close just before its first change: a commit of the catalog, a promotion, or the discarding of diverged data. After that it runs to its end, as before.
A stamp from the manager's clock would also cover a close that the network loses, but only for callers that fetch one first.

**Test.** `a_manager_that_was_paused_carries_out_no_command_that_has_been_given_up`.

**Cost.** A second descriptor for each connection of an admin.

**What remains.** A command that had begun when its manager was paused goes on afterwards, and so does one whose caller's close never arrives. No caller can rule that out.
So a change that may have been sent and gets no answer says that its outcome is unknown, and not that it has failed (`a_change_that_gets_no_answer_has_failed_only_if_it_was_never_sent`).

**A deadline, considered and not built.** It helps only if a caller whose connection breaks waits it out before it reports. It would then cover a lost close, but not a pause after the first change, since an order can wait in a node's connection for any time.
