# A gateway whose disk hung stopped hearing the manager

**How it showed.** An independent tester of the gateway's saved points made a gateway's syncs hang. The next change of the directory was the last that the gateway heard. It refused a new volume.
Once both copies of a group had been moved, every write through it failed, although the group was in sync.

**Cause.** The thread that syncs with the manager saved the directory itself. It saved the list of removed nodes too, so a `node remove` had the same effect.

**Fix.** Each of the two files is saved by a thread of its own. The sync thread still waits for the save before it confirms a change, so a command returns no sooner than before.
But it waits for 3 s at most, which is twice as long as a command waits for a silent gateway. It then waits for no save of that file until the late one has ended. The latest value is saved when the disk returns.
A list of removed nodes is enforced at once, and is still confirmed only once it has been saved in time.

The gateway's sessions and cuts cannot stop it. Each file is saved off the event loop, one save at a time, and nothing waits for those saves.

**Test.** `a_gateway_whose_disk_hangs_goes_on_hearing_the_manager` runs real processes. See also `a_save_on_a_working_disk_has_ended_when_it_returns` and `a_disk_that_hangs_is_waited_for_once_and_gets_the_last_save_when_it_returns`.

**Cost.** Two threads, and one more copy of the directory while it is saved. While a gateway cannot save the list of removed nodes in time, `node remove` waits 3 s for it, as it does for one with a full disk.

**What remains.** When its disk hangs, a gateway hears nothing for 3 s, once for each file. If it restarts before the disk returns, it starts from an old directory, as one does that was out of reach or had a full disk.
