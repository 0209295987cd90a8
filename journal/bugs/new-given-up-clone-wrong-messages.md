# Commands take a clone that was given up for a sound one

**Found by** an independent test of the operator's commands.

**How it showed.** A snapshot and its clone `c` were made during a cut. The survivor was lost, and the promotion gave both up. No wrong data was served.
- With a later snapshot `t`, `volume clone c@t d` was accepted, and timed out with "takes effect once the group serves". It left a volume that was never served, and that blocked `snapshot delete t` until it was deleted. The clone fails on `a975e638` too.
- If `c` had been deleted before the promotion, the preview said that it "goes back". `volume undelete c` then said that it was back, but it was listed as given up and never served. That was not tried on `a975e638`.

**Likely cause.** Neither `volume undelete` nor a new snapshot's list of volumes asks whether a volume has been given up.

**Fix.** None has been tried.

**Test.** `given_up_clone_is_taken_for_a_sound_one` stages the first case, and is expected to fail.
