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

## Three more ways past 128
A limit on the writes that one connection has under way was not enough.

| The way | Now | Test |
|---|---|---|
| A process writes by several connections. | They share the 64. | `a_repeat_is_noticed_however_many_connections_its_process_has` |
| Small writes overtake a large one whose first part has landed. A queue of two is enough. | The 64 count from the oldest write that is unanswered. | `a_repeat_is_noticed_however_many_later_writes_could_be_answered_first` |
| A host leaves its replies unread. | Still open. | `known_issue_a_repeat_behind_128_requests_is_not_noticed` |

**Cost.** The 64 writes in a round trip are now those of a whole process. Its small writes to a shared volume can wait for a large one of its own, which on a narrow link takes seconds. In one run each on a busy machine, eight connections of one process fell from 42,000 writes a second to 15,000, and one with a queue of 32 from 11,700 to 10,500.

**Tried and undone** (part of `6727ecbc`). On the Unix socket, writes waited once 64 had followed a reply that the host had not read. An independent review had such a held write land on a newer connection's, 12 s after that was acknowledged. It also had 1,097 of 3,000 writes fail for a host that read a reply every 4 ms.
Over TCP the gateway cannot see an unread reply at all.

**What remains.** That, and the bounds of 256 grants and 4,096 parts.

**Errors that the limit costs.** On a link of 40 Mb/s, a process kept three writes of 8 MiB and 1,000 small ones queued. 1,500 of 5,034 small writes failed, and none on a volume that is not shared. With 256 queued beside two of 12 MiB none failed, but some took 7.7 s.
To let them pass would bring the repeat back, so this stays open: `small_writes_fail_behind_slow_ones_on_a_shared_volume`.
