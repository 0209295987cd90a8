# New: `volume unfence` forgot the current writer

**How it showed.** An independent tester of the clients found it on real processes. A guest crashed at site b and was started at a, where its connection was then reset. To start it at b again the operator had to run `volume unfence`.
The QEMU at a then reconnected by itself, its write landed, and the guest at b got `EIO`.

**Cause.** The command dropped every lost session. That included the writer's, which the next takeover would have fenced.

**Fix.** The command drops only the sessions that are fenced. A lost session that is not fenced stays, whoever's it is, and the next takeover fences it.

Two earlier fixes kept less. The first kept the lost sessions of the writer in the current access epoch. An independent tester of the fixes to fencing found that a repeated `volume set --access exclusive` after a promotion starts a new epoch,
so that the survivor's writer was forgotten again. The second still forgot the writer if the command had no fence to lift, as when it is repeated. Both forgot a guest that was cut off before its first write.

**Test.** `lifting_a_fence_does_not_forget_a_writer_that_is_cut_off`, `nor_does_it_in_a_new_epoch`, `an_unfence_with_no_fence_to_lift_does_not_forget_a_writer_that_is_cut_off` and the two tests after it.

**Cost.** The command cannot be given in advance. If a writer is killed and another host takes over, the first host needs `volume unfence` after that takeover, before a guest can return there. That holds even if the volume has been shared in between.
The log sees the same entries whether that writer was killed or cut off, so it keeps the fence.

**What remains.** Lost sessions that nobody fences could fill the table, and no client could then connect to fence them. So the command forgets them, apart from the writer's, where a gateway has over 32 or the volume over 128.
The command's warning to stop the old clients first covers those.

**The promise check.** `exclusive_takeover` and `exclusive_unfence_spares_no_connection` had relied on this bug between their rounds. In both, the last writer of a round now closes cleanly. Their faults and checks are the same.
In `life_guests_*`, the gateway of a round's last writer may refuse the next round's guest, which the scenario allows.
