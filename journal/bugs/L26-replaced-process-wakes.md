# L26: A process that had been replaced was still trusted when it woke

**How it showed.** A survivor hung, and was started elsewhere from a copy of its disk. The copy acknowledged 20 writes. The first process then woke, read the old data, and resynced the other site from it.

**Cause.** A trusted member never looked at the watermark again.

**Fix.** On each new connection a survivor asks its [recorder](L12-survivor-loses-newest-writes.md) what it has saved, and serves on that recorder's lease only after the answer. If its log lacks that entry, it is no longer trusted. The
position names the view that numbered the entry, so a different entry with the same index does not pass.

That left a process that reaches only a recorder which its clone had lost. So each run now has a numbered **claim** (`types/claim.rs`), which a recorder saves before it answers. A recorder refuses a run if it holds another run's claim
with a number that is at least as high. A survivor that has started needs every recorder to save the same claim, and after that no earlier run can use any of them. "The run that a recorder heard last" would not do, because two recorders can hear two runs in opposite orders.

A refused run takes a higher number, loses its trust, and hears every recorder again as if it had just started. No clock is involved, and an old or empty disk holds only lower numbers, so nothing locks a node out for good.
A claim at the highest number is never refused.

A clone that starts while both sites are current hears no recorder, but its peers hear it. So a copy's status lists the last two runs that it has heard of each peer. A run that was listed once, and then finds a new one there, has been replaced.
It loses its trust and waits for the witness, so it cannot serve with a copy that its clone has left behind.

The first process and that copy may instead reach only a standby that never heard the clone. The copy's report names the run that it last met. So a term now treats a trusted member as one that has restarted if a peer has last met another run of it,
and [waits for the former witness](new-standby-forgets-a-split.md).

**Test.** `a_process_that_was_replaced_does_not_serve_when_it_wakes` and the tests after it in `tests/histories/survivor.rs`, which include restarts of the recorder and old disks. They catch the planted bug `IgnoreOtherRun`. Neither the simulator nor the model can run a node twice.

**Cost.** One more round trip to the witness before a survivor serves. After a restart it waits for a save at each recorder, and for one more round if it has restarted before in that split. A copy sends its status once more when it first hears a run of a peer. The wire's version is 14, and the folders' format 10.

**What remains.** A recorder whose disk goes back forgets the clone's claim, as in [L24](L24-survivor-and-witness-both-old.md). No fix is possible if nobody else remembers the clone:

1. Site a's process is paused, site b restarts, and the first witness loses its disk. The process wakes, and the group must serve.
2. The same happens, but meanwhile a clone of that process has gone on alone through that witness, unheard by the standby and the manager. The clone and the gateways that used it have stopped.

Site b could record on its disk which runs it has met, but that would only tell the first process that another had run. It would then be like a node that has restarted on an old disk beside an empty witness, which is L24.
`known_issue_a_replaced_process_serves_once_the_witness_has_lost_its_disk_too` shows the second history, and `the_manager_stops_a_replaced_process_whose_witness_has_lost_its_disk` shows that the manager's word is enough.
A hostile recorder can raise a claim to the highest number, which ends this protection until both sites are current again.

**Review.** An independent review read the first fix and reran its script, and found nothing.
A second found that one false refusal, from a stale copy or a witness, could take a claim to the highest number. The survivor then served no more, even after restarts and with the liar gone.
`a_claim_at_the_highest_number_locks_no_survivor_out` tests the remedy, which a third review read, and saw that test fail without. The second also added `two_runs_that_supersede_each_other_do_not_both_commit`, and ran 1,500 random histories of restarts, cuts and old or
empty witnesses, after each of which the survivor served through one more failure. It only read the rule by which peers tell a replaced run.

A third got round the standby's rule: the copy restarts, which makes it forget the clone, and hears the first witness just before the clone goes on alone.
That answer no longer counts once its connection has closed. The test is `a_replaced_process_does_not_serve_beside_a_peer_that_has_forgotten_its_clone`.
Or the copy hears the first process again, and its own status is lost. So if a run is already trusted when it takes another's place, the copy now reports both runs until a view with that one is established, or has seen it lose its trust.
The test is `a_replaced_process_does_not_go_on_alone_after_its_peer_has_heard_it_again`. Another review read these two changes, and saw their tests fail without them.
The first history still ends well if the first witness restarts on its own disk. If it returns on an empty one, the replaced process serves, as described under what remains.

**Later.** In 0.4 [a witness waits when it is unsure](../waiting-when-unsure.md). That entry says what still remains.
