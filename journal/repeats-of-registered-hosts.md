# Telling a registered host's repeat from a new write

## The problem
An NVMe host's write took effect, its path broke before the answer, and another host overwrote those sectors. The first host sent the write again, which [undid the other's](pairs-of-0.5.md).
[NBD's grants](repeats-until-read.md) end that doubt with an error. A host with several paths is promised none, and it sets a lock word to the same bytes by another path with no fault at all.

## The rule
It is NBD's: a write is kept until its answer has been read, and a write that is alike an overwritten one never lands while it may be its repeat. What is new is how much can be found out.

| Fact | Who knows it | How the log hears |
|---|---|---|
| The host has read an answer | Its payload for a later write shows that, since the request for it came behind the answer. | In that write's token, so there are no rounds and a path keeps little more than what is in flight. |
| The host will never get a success | The path's gateway, when it bounces a write that may have landed in part, or sees the path close | One entry, before the path's next write |
| The host still has the old path, so it has repeated nothing | That gateway, from two keep-alives | The log asks when it bounces the write in doubt. |

If none of them is known, and that gateway is silent for 2 s, the write gets one error. That takes a lost path, an answer that may have been sent, another host's write in between, and the same bytes.

| Option | Why not |
|---|---|
| Acknowledge every match without applying it | A lock word that is set again after a gateway's crash would be lost in silence. |
| Refuse every match from another path | Round-robin would get errors with no fault, and so would a large write that we bounced ourselves. |
| NBD's table, with a digest for each part | Linux splits a merged request when it fails over, so the repeat has other bounds. This one has a digest for each sector. |
| Take TCP's acknowledgement for a read answer | A proxy acknowledges what it then loses. |
| Take any keep-alive for proof of the path | It may have been held up on the broken path. The second was sent after the first had been answered. |
| Keep nothing while a volume is not shared, as for NBD | The outline that stands for those writes would fail a cluster's first mount after a reboot. Hosts keep so little that they can do it always. |
| Name writes by their marks | Several writes share one, so a success could have passed for a failure. They have serials. |
| Hold the other host's write until the doubt has ended | An idle host never shows that it has read its last answer. |

## No repeat succeeds without landing
The first rule absorbed every repeat of a write that was known to have had no success, by any path that was older than the write. To spare two errors in the audit's cuts, each path even named the first of its controller.
That was a guess: that the host always sends such a write again. A program that sent raw commands gave up an unanswered write, read another host's bytes, and wrote its own anew 3 s later. That write [succeeded and changed nothing](pairs-of-0.5.md).

| Option | Why not, or why |
|---|---|
| Give an error once the host has read those sectors, or after some seconds | It makes the loss rarer, and does not end it. Reads are not in the log and may go by another gateway, and a quiet path has no clock for the log's entries. |
| Apply the repeat if nobody has read the first attempt | That is right for both cases, but the log would have to hear of every read. |
| Refuse every such repeat | It ends the loss. But a large write that we bounce in part would get errors with no fault at all, which P13 forbids. The simulator's hosts met that 59 and 86 times in two calm runs. |
| Refuse it after any fault, and absorb only what we have bounced in part | Built first, as "Refuse the repeat of an NVMe write that its host may have given up". It left the loss for writes of over 32 KiB, which we took for unavoidable. A second reader refuted that: a write lands in part only because we cut it. |
| Take no command of over 32 KiB | It would cut reads too, and cost four commands for one. |
| **Log a command as one entry, and refuse every such repeat** | Chosen. A bounced write has then landed nowhere, and nothing ever succeeds without landing. The absorbing, and the record of a controller's first path, are deleted. |

The audit then failed in three runs of three, with errors at the surviving site. A host with one write in flight is silent throughout a failover, so its write was bounced although it had landed, and absorbing had hidden that.
On a shared volume such a write now waits for the host's next keep-alive. At first that held a host without keep-alives for 9 s, so such a host is still bounced.

It has two prices. Two hosts that write the same sectors at once get an error if one's path closes or is cut off, as they already did at a gateway's death.
And a small write can wait behind 128 KiB of an NVMe host's in place of 32, which is 0.1 ms on 10 Gb/s and 1 ms on 1 Gb/s. That was computed, and not measured.

## Errors that were not needed
Independent checks of that rule and a reading of it found these.

| The error | Cause | Now |
|---|---|---|
| A trim of several ranges got it with no fault, in 14 of about 1,100 tries. | It was still several entries, and landed in part. | A deallocation [has one range](bugs/G109-deallocations-starve-writes.md). |
| It came after 8 s, and could come with no fault if keep-alives were over 2.5 s apart. | Each path waited 5 s for two keep-alives, whether or not the other path was open. | The gateway that is asked says at once that the path is open, and says so again while it is asked. A write waits as long as that goes on, and otherwise for 2 s. |
| Three trims got it, although no trim had been under way at any fault. | An idle path's last writes are kept however old they are, and all trims have the same bytes. A gateway also opens a path anew after an outage, and nobody answered for the old one. That fits the three, but their records were not examined again. | The new path answers for those before it on the same socket. If the socket has ended, the error stays. |
| After a reboot, 20 of 20 writes of zeros got it at places that no other host had written. | The last write of the old path was a discard of the whole volume, and one flag said that it had been overwritten. | A write is split where it is overwritten, into at most 64 parts. |
| A host that had disconnected in good order got it. | Nothing showed that it had read its last answers. | A shutdown of the controller does, if two keep-alives have come since. A host sends none after a broken path. |
| A write by way of a gateway that had missed the finalising counted as another host's, and its repeats were not judged. | It has no serial. | It counts as its own host's. If it may be a repeat it is bounced, which tells that gateway of the version. |

To take two keep-alives alone for proof that an idle host has read its answers would spare most of what is left. But they come by another socket, and a proxy can hold one up while it passes the other on.

## Checks
The simulator's `resends::paths` has three hosts write two values each, with stalled, broken and killed paths. It fails on a repeat that lands, on a new write that does not, and on an error that was not needed.
An independent recorder whose retries keep their bytes ran three times, for 20 to 30 s, with 190,000 to 240,000 requests each. With no fault it had no objection.
With a path broken about every 0.7 s it objected only to the errors that this rule allows, and the longest request took 7.3 s, probably since each new path waited its own 2 s. The gateway now keeps that time for all its paths.
With cuts and killed nodes it also saw a repeat land on its own host's overlapping writes, on a volume that is not shared. That stays a [known issue](../docs/dev/known-issues.md).
The simulator's referee could not be used, because that tells writes apart by their bytes. The cost of the digests on `peak` over NVMe has not been measured.
