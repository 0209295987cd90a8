# H3: a drain stopped one site's writes with no fault at all, and so could repairs during a resync

**How it showed.** Hosts at site a wrote 14,000 blocks a second while site b's node was drained. After 14 s every write at site b failed, and the move never ended.
With two copies a site, `group verify` repaired 400 MiB during a resync, and a host at the survivor went 18 s without a write.

**Cause.** Auto-converge held only the writes that the source itself admitted. The other site's writes kept the remainder above the ceiling, so the source's own hosts waited for ever.
Every repaired block was also marked dirty, and counted as if a host had written it.

**Fix.**
- While there is a ceiling, the source sends the other members an allowance after each staged chunk, and they admit no more than that. An allowance is never taken back, so hosts at the source, which see any room
  first, cannot starve them. It expires after a second, as the source's own hold does. Telling the members only whether to hold would have let the source's hosts take all the room before the news arrived.
- If more than the ceiling has remained for a second, for whatever reason, the ceiling is raised to what remains.
- A repair makes a block dirty only if the block was sent as lost, or is in flight.

**Test.** `a_move_that_one_site_outpaces_ends_and_starves_neither_site`, `writes_wait_for_about_a_second_at_most_whatever_else_adds_to_the_remainder` and `a_repair_dirties_only_what_the_joiner_was_sent_as_lost`.

**Cost.** Hosts at the other site are now slowed too when they outpace a move. There is one new message, which is sent only then.

**Review.** An independent review read the fix, and reran both reproductions and the check's `move_under_load_from_other_site`, whose longest stall was 1.0 s. It found nothing more.
