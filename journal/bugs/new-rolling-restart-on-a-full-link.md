# New: a restart on a full link removed healthy copies

**How it showed.** With two copies a site and large writes filling a link of 20 Mb/s, one restart caused three or four arbitrations for a lost link, in five runs of five.
Site b was removed although nothing was cut, and in a rolling restart reads got `EIO` for 4 to 9 s. No wrong data was read.

**Cause.** After a change of members, each member is sent the uncommitted tail that it lacks, which can take seconds. The status that names the new configuration waits behind it.
A member whose status was 1 s late was suspected, although its heartbeats and data were arriving. It had missed nothing, so it was admitted at once, and that was the next change.

**Fix.** A member that has not named the present configuration is not suspected until all has arrived that it had sent by the time its status was due (`connections/backlog.rs`). A path that is too slow or stalled is judged as before, by its pace and after 3 s.

A first version also wanted a message in every 0.75 s. It passed the scripted test and changed nothing on real processes, where the whole tail is one message.

There was a second cause, which a restart in site a showed in four runs of five. If that one message took over 3 s, its connection counted as stalled and was closed.
The driver now says at each tick how much of a long message has arrived, and those bytes count for the path. The simulator does not send that event.

**Test.** `a_member_whose_status_waits_behind_its_data_is_not_removed` and `one_long_message_is_no_stall_while_its_bytes_keep_coming`. On real processes, seven restarts in three runs then caused no arbitration.

**The tail.** The group then still waited about 6 s for the tail to cross the link, and up to 11 reads failed, because the bulk window's least rate was 42 Mb/s. It now admits extra bytes only once the link has delivered the last.
In one run each, the slowest read over three restarts 15 s apart fell from 5.5 to 0.8 s.

**What remains.** With a restart every 1.3 s for 30 s, reads still took up to 3.3 s, and in one run of six a read failed. `rolling_restart_on_a_full_link` stays as the test of that.
The cause was not found. A node that has just started allows 512 KiB before it has measured the link, which is 0.4 s of it for two copies.

A data channel that stalls just as the members change is now noticed after 3 s, where it was 1.

**Since then** [the cause of the rest has been found and fixed](../two-queues.md#restarts-on-a-full-link).
