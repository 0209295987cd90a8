# A backup crawled beside hosts that used up a limit

**Found by** an independent review of [V16's fix](V16-snapshots-pass-limits.md), which had caused it.

**How it showed.** 2 MiB took 36 s beside three hosts that read 4 MiB at a time under 4 MiB/s. A guest with small requests fared as badly.

**Cause.** Requests passed in the order of their arrival, so each small one waited for a large one of every other connection.

**Fix.** They pass in the order in which they would be paid for if all shared the rate equally. A small request overtakes large ones, also one that has passed and is still being paid for, and those wait that much longer.

| Other design | Why not |
|---|---|
| Choose fairly, but only when the last request has been paid for | A client that awaits each reply is absent at that moment, so it still waits for one large request each time. |
| Pay for all waiting requests at once, at equal rates | Requests of one size then pass together: nothing for 24 s, and then 24 of them. |

**Tests.** `small_requests_do_not_wait_for_a_large_one_of_each_host` and `connections_share_a_limit_by_bytes_and_use_all_of_it`.
`a_read_of_a_snapshot_waits_for_the_limit_of_its_volume` now reads as much as the volume's writer owes, since a sector rightly overtakes that.

**Cost.** A limit could be ahead by one request. Now it can also be ahead by the smaller ones that have overtaken that one. A limited request takes a few look-ups in trees.
