# After an orderly restart of its gateway, a new write to a shared volume got `EIO`

**Found by** an independent test of clients.

**How it showed.** A host wrote a block and had its reply, and another overwrote it. The first one's gateway was restarted. Its next write of the same bytes was taken for a [repeat](L32-resent-write.md).

**Cause.** A gateway that stops tells the log which hosts have read all their replies. It left out a connection that did not know that its volume had become shared, and a process of which one connection had only read.

**Fix.** It tells the log of every path that has written.

**Test.** `an_orderly_stop_leaves_no_answered_write_in_doubt`.

**Cost.** A stop adds an entry to the log for each guest's disk that has been written, and waits up to 1 s for those.

**What remains.** Over TCP a host's machine acknowledges a reply that a frozen host, or one behind a proxy, never reads. To trust that would let a repeat land, so the error stays: `restart_leaves_a_tcp_seats_write_in_doubt`.
