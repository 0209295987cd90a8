# A write that is sent again behind a long queue takes effect twice

**Found by** an independent review of the known issues.

**How it showed.** A host with a grant had over 128 writes to a shared volume unanswered when its gateway crashed. It sent them again, and the first landed on another host's write.

**Cause.** The log keeps the last 128 writes of each grant, and the gateway began any number.

**Fix.** Such a connection has at most 64 writes under way. The others wait in its queue. That changes no format, so it holds before an upgrade is finalised.

**Test.** `a_repeat_is_noticed_however_many_writes_its_host_had_queued`.

**Cost.** One connection with a grant makes at most 64 writes to a shared volume in a round trip, which is about 40,000 a second at 1.5 ms. Other volumes pay nothing.

**Designs that fail.**
- To refuse whatever the log may have forgotten. NBD does not say which replies a host has read. So the log has the same entries for a host that has read 200 replies and now writes something new, and for one that has read none and repeats its first write.
  Every guest of a shared journal would get errors after each crash of its gateway.
- To keep more. Each write looks through them all, and a copy that returns is sent them all while writes are held.

**What remains.** A host that leaves over 64 replies unread, or writes by several connections of one process: `known_issue_a_repeat_behind_128_requests_is_not_noticed`. The bounds of 256 grants and 4,096 parts also stay.
