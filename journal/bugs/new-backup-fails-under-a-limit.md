# A backup failed under a saturated limit

**Found by** an independent review of [V16's fix](V16-snapshots-pass-limits.md), which had caused it for `backup update`. `backup restore` had the same timeout.

**How it showed.** 24 busy volumes shared a limit of 4 MiB/s, and `backup update` said after 21 s that the gateway did not answer. And under 1 MiB/s, each write of a light guest waited 1.9 s beside a backup.

**Cause.** Reads of a snapshot now wait for the limit, but the client gave up after 20 s of silence. A guest's request waits for two of the backup's, which were of 1 MiB.

**Fix.** After each timeout, an open export goes on waiting if the gateway answers a new handshake. That holds for sending too. TCP keepalives end a connection whose gateway's machine has restarted. A read asks for at most 256 KiB.

**Tests.** `a_reply_is_awaited_for_as_long_as_the_gateway_lives` and `a_write_waits_for_a_live_gateway_to_take_it`.

**Cost.** A frozen gateway is noticed after 40 s in place of 20. One that answers handshakes but never a request is given up after an hour (`a_gateway_that_answers_only_handshakes_is_given_up`). A long run takes four times as many reads, which a limit on requests counts, and each waits its turn under a saturated limit.
