# New: `volume unfence` forgot the current writer

**How it showed.** An independent tester of the clients found it on real processes. A guest crashed at site b and was started at a, where its connection was then reset. To start it at b again the operator had to run `volume unfence`.
The QEMU at a then reconnected by itself, its write landed, and the guest at b got `EIO`.

**Cause.** The command dropped every lost session. That included the writer's, which the next takeover would have fenced.

**Fix.** A command that lifts some fence keeps the lost sessions of the last writer.
In b9ac10b1 it kept only those of a writer in the current access epoch. An independent tester of the fixes to fencing found that a repeated `volume set --access exclusive` after a promotion starts a new epoch, so that the survivor's writer was forgotten again.

**Test.** `lifting_a_fence_does_not_forget_a_writer_that_is_cut_off` and `nor_does_it_in_a_new_epoch`.

**Cost.** If that writer is replaced later, its host needs another `volume unfence` before a guest can return there. That holds even if the volume has been shared in between.
The promise check's `exclusive_takeover` relied on one command to clear both hosts between its rounds, and could no longer be staged. It now gives the command twice. Its faults and checks are the same.

**What remains.** A command that finds no fenced session, such as a repeated one, still forgets the writer: `known_issue_an_unfence_with_no_fence_to_lift_forgets_a_writer_that_is_cut_off`.
The log sees the same entries if the operator has killed the writer, runs the command to say so, starts a guest elsewhere and then moves it back. The promise check's `exclusive_unfence_spares_no_connection` takes those steps, and expects that write to land.
A command that names the client to let in would tell them apart. That has not been built.

**The promise check.** `exclusive_takeover` had relied on this bug between its rounds. Its first replacement ran `volume unfence` twice, and so relied on what remains. An independent tester had the writer close cleanly instead, so that one command must be enough.
