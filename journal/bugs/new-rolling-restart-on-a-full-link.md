# New: a quick rolling restart on a full link makes a group unavailable for some seconds

**How it showed.** An independent tester of the gateway found it on real processes, with two copies a site. Writes of 12 MiB filled a link of 20 Mb/s, and the four nodes were restarted cleanly in turn, with `wait in-sync` between them.
Reads got `EIO` for 4 to 9 s or more, and the group then recovered by itself. It showed in 2 of 5 tries on `470afde0`, and in 1 of 5 on `63bfa939`. No wrong data was read.

**Cause.** It has not been found. In one run `status` said that a node which had just restarted was kept out because too little data got through to it, while the other members waited for the witness.
So `wait in-sync` may pass just before a copy is removed for its path, and the next restart is then a second fault.

**Fix.** None has been tried.

**Test.** `rolling_restart_on_a_full_link` is expected to fail. It depends on timing, and showed the bug in one of three runs.

**What remains.** All of it. That a longer pause between the restarts avoids it has not been tested.
