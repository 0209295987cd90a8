# After many connections, a gateway refuses the handshakes of a volume that is made exclusive

This bug is open.

**How it shows.** An independent tester of the fixes to fencing found it, on real processes and a busy machine. There was no fault. 100 clients connected to a shared volume and closed cleanly, and the volume was made exclusive.
Their gateway then refused its handshakes with "no current copy serves this site", for about 26 s. After 70 clients it took 10 s, and after 60 under 2 s. After 300, clients that had closed cleanly were listed as fenced.
Writes to the shared volume were not delayed, and no data was lost. It shows on 595b4958 too.

**Cause.** It has not been found.

**Test.** `many_connections_delay_handshakes`, which is expected to fail.
