# Commands take a clone that was given up for a sound one

**Found by** an independent test of the operator's commands.

**How it showed.** A snapshot and its clone `c` were made during a cut. The survivor was lost, and the promotion gave both up. No wrong data was served.
- With a later snapshot `t`, `volume clone c@t d` was accepted, and timed out with "takes effect once the group serves". It left a volume that was never served, and that blocked `snapshot delete t` until it was deleted. The clone fails on `a975e638` too.
- If `c` had been deleted before the promotion, the preview said that it "goes back". `volume undelete c` then said that it was back, but it was listed as given up and never served. That was not tried on `a975e638`.

**Cause.** Only the listings asked the shard's report whether it has a clone. The commands went by the catalog's dates.

**Fix.** `snapshots::has_volume` says for a clone, a rollback and a deletion whether a snapshot has a volume, and asks the report too. `volume clone`, `grow` and `undelete` refuse a clone that is given up.
The preview names deleted clones too, by their handles.

**Test.** `no_command_takes_a_clone_that_is_given_up_for_a_sound_one`.
