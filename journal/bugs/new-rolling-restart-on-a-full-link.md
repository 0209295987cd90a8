# New: a restart on a full link removed healthy copies

**How it showed.** With two copies a site and large writes filling a link of 20 Mb/s, one restart caused three or four arbitrations for a lost link, in five runs of five.
Site b was removed although nothing was cut, and in a rolling restart reads got `EIO` for 4 to 9 s. No wrong data was read.

**Cause.** After a change of members, each member is sent the uncommitted tail that it lacks, which can take seconds. The status that names the new configuration waits behind it.
A member whose status was 1 s late was suspected, although its heartbeats and data were arriving. It had missed nothing, so it was admitted at once, and that was the next change.

**Fix.** A member that has not named the present configuration is not suspected until all has arrived that it had sent by the time its status was due (`connections/backlog.rs`). A path that is too slow or stalled is judged as before, by its pace and after 3 s.

A first version also wanted a message in every 0.75 s. It passed the scripted test and changed nothing on real processes, where the whole tail is one message.

**Test.** `a_member_whose_status_waits_behind_its_data_is_not_removed` fails without the fix. `rolling_restart_on_a_full_link` had no error in nine runs, and stays as the test of what remains.

**What remains.** There is a second cause. If the one message takes over 3 s, its connection counts as stalled and is closed, which removes the copy all the same. A restart of a node of site b caused no arbitration in three runs.
A restart of the second node of site a caused one or two in four runs of five, with up to nine failed reads. The cure is to send the tail in parts, or to count a message's bytes as they arrive. Neither was built.

A data channel that stalls just as the members change is now noticed after 3 s, where it was 1.
