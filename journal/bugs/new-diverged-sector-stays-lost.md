# Diverged data kept a sector as lost although it had been read since

**How it showed.** By reading. A copy that saves diverged data lists a sector that it cannot read as `lost`. It reads the sector again if the resync sends that block again, or if the node restarts. If that read worked, the data was not saved.
A later read that failed could also add a `lost` line over data that had been saved, and the documented script would then have written zeros there.

**Cause.** The writer counted lost sectors as stored, and never writes a stored sector again.

**Fix.** It counts them apart, and saves data or zeros that come for them. An export's list has `lost` only where it has nothing else.

**Test.** `what_was_listed_as_lost_is_saved_when_it_comes_again_and_is_not_lost_again`.

**Cost.** In a node's own list, a `lost` line may overlap another, which then counts.

**What remains.** Nothing that is known.

**Review.** An independent review compared 400 random series of data, zeros and lost sectors with a plain model, through reopening and an export, and found no difference.
