# G105: a member that has won a split is fenced by its migration

**Found by.** An independent test of guests.

**How it showed.** A guest wrote throughout a split, while it was being migrated to the losing site. Its destination was then refused as a loser.

**Cause.** The destination's grant was judged by its own site, although the memory had not been there.

**Fix.** The same as for [R106](R106-loser-escapes-its-verdict.md): the verdict follows the memory.

**What remains.** An independent review showed that the fix needs the hook. Without it no seat lists the destination, which inherits only a losing verdict, and is otherwise judged by its own site. Two other scripts of the original report also still failed, in one run each: a migrated guest is fenced when its source is destroyed, and a lost guest's lock outlasts its successor's migration. This fix does not cover those.

**Test.** `a_destination_has_the_verdict_of_the_place_where_its_memory_ran`, and the migrating winner in the simulator's `members`.

**Cost.** None.
