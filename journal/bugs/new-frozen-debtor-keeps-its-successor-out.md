# A limited guest froze, and its successor was fenced for good

**Found by** an independent review of [G4's second fix](G4-a-limit-changes-who-wins-a-disk.md), which had caused it. It was not released.

**How it showed.** A guest kept 64 writes queued under a limit of 10 a second. A tool read one block, and 3 s later the guest froze. Its successor got `EIO`, even after the guest had been killed.

**Cause.** The tool had let a queue pass the limit, as a loan. While that was owed, the holder counted as at work and nothing more passed. So the successor was dated before the backlog had landed.

**Fix.** That rule is gone. A queue passes for every newcomer, and the loans add up.

**Test.** `a_writer_that_freezes_while_it_owes_a_loan_is_succeeded`.

**Cost.** A gateway cannot tell a frozen host from a busy one without answering its queue. So a stream of newcomers lets a holder run ahead of its limit, and it pays only later: `known_issue_a_stream_of_newcomers_lets_a_holder_run_ahead_of_its_limit`.
