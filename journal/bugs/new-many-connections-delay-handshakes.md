# After many connections, a gateway refused the handshakes of a volume that is made exclusive

**How it shows.** An independent tester of the fixes to fencing found it, on real processes and a busy machine. There was no fault. 100 clients connected to a shared volume and closed cleanly, and the volume was made exclusive.
Their gateway then refused its handshakes with "no current copy serves this site", for about 26 s. After 70 clients it took 10 s, and after 60 under 2 s. After 300, clients that had closed cleanly were listed as fenced.
Writes to the shared volume were not delayed, and no data was lost. It shows on 595b4958 too.

**Cause.** The log names only 16 of a gateway's connections that have not written a shared volume. It registers the others without a name, and answers them with `TooManySessions`.
The gateway held that answer until the request had expired, as it does with an error that a duplicate could yet make untrue. That took 1.55 s. A volume's session changes are sent one at a time, so each such connection delayed all the later ones by as much.
Only the handshakes of an exclusive volume wait for them, and they give up after 7 s. Registrations that reached the log after the takeover were fenced, and their closes were still waiting.

**Fix.** The gateway passes that answer on at once. The log gives it only for a change that it has applied, so a duplicate would do nothing.

**Test.** `a_session_that_the_table_has_no_room_for_is_answered_at_once`. In the tester's case, on real processes, the handshake now takes under 0.1 s after 60, 100 or 300 clients, and none is listed as fenced.

**Cost.** None.
