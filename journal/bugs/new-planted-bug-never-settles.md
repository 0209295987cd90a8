# A deliberate bug made a copy loop until the simulator had used all memory

**How it showed.** `every_deliberate_bug_is_caught` twice grew to more than 80 GB and was killed. At 58554e21, `twinsite-sim --bug TrustOwnDisk --seed 3` does so alone. Later 22 of the first 1,500 seeds did so
with that bug, and the test passed only because a seed that catches the bug came before them.

**Cause.** It needs the deliberate bug, which a release build does not have. A survivor that is behind its recorders stops being trusted and leaves its view. `TrustOwnDisk` trusted it again in the same call,
so it opened another view, and worked out its position again. Each round queued messages or a journal record, all within one event, where the simulator's limit on events cannot act. The real rules never
trust a survivor that is behind its recorders.

**Fix.** `TrustOwnDisk` now skips the rule that takes the trust away, too. A copy also asserts that it settles within 1,000 rounds, so any other loop of this kind fails at once, and the simulator names its seed.

**Test.** `a_replaced_process_that_takes_its_disk_on_trust_settles`.

**Cost.** None. A node that did meet such a loop would stop with a message, instead of using up its machine's memory.

**Review.** An independent review followed each rule that makes a copy work out its position again, and found no two real ones that undo each other. With the limit lowered from 1,000 rounds to 6, the simulator
passed 1,500 new seeds of each of `mixed`, `decay`, `witness-storms` and `slowness`.
