# A write is kept until its reply has been read

## The problem
A host whose connection breaks sends its unanswered writes again. On a shared volume such a [repeat](bugs/L32-resent-write.md) must not land on another host's write.
Version 19 kept each grant's last 128 requests, within 4,096 parts and 256 grants, and forgot in silence beyond that. A [window of 64](bugs/new-repeat-behind-a-long-queue.md) in the gateway kept hosts within the first bound.

Independent trials showed two losses within the promised bounds. The parts are 32 KiB and not 256, so five hosts with one large write each overran the log. And a process's second connection kept its path open, so no write counted as one of an earlier path.
The window also cut eight connections of one process from 42,000 writes a second to 15,000, and failed small writes behind slow ones.

The log guessed which replies a host had read. Only the gateway can know that, so it now says so.

## The rule
- The log keeps a grant's write until a `Replies::Read` entry passes it. A gateway sends one for every 256 parts. Nothing waits for it, and a write's own format is unchanged.
- A write is in doubt if its path is older than the repeat's, or older than a `Replies::Lost`. A gateway logs that when one of a process's connections ends unanswered, and holds the others' writes until it has.
- Beyond 65,536 items a volume turns writes into outlines: ranges without digests. Beyond 4,096 grants it keeps one number. Each step refuses more, and never less.

| Option | Why not |
|---|---|
| Count the window in parts too | It keeps the slowdown and the errors, and does nothing for unread replies. |
| Put the gateway's mark in each write | It changes the one format that must stay compact, for a fact that one entry in 256 carries. |
| Move the surviving connections to a new path | Their writes in flight would fail as those of an old path. |
| Refuse a match from any other connection, lost or not | A lock word that a process sets again by another connection would fail with no fault at all. |
| A Bloom filter of all that was forgotten | A client that shows nothing fills it in seconds. After one crash it would then get errors for ever. |
| Keep digests on every volume, for the day that it is shared | Every write of 12,000 volumes would pay. One position is kept instead, and becomes an outline of the whole volume. |

## What shows that a reply has been read
On a Unix socket `SIOCOUTQ` bounds the unread bytes. It falls to zero when the client closes, so the state is polled after it. Over TCP the kernel shows only what has reached the host's machine.
A cookie that comes back shows the rest, and QEMU has only 16. Linux's client counts in the upper half of its cookies. That is from memory of its source, and was not run.

For a TCP client with ever new cookies nothing is known. One that has read all its replies, and one that has read none of a receive buffer full, send the same bytes. To be exact for both would take about 400,000 records for each connection.
So such a client is taken to hold at most 8,192, which is what Linux's first buffer of 128 KiB takes. That is a stated limit, and no longer a hidden one of 64.

A doubt must end too, or each crash would leave records that no gateway can ever clear. It ends after two minutes of service and 1,024 writes.
That now holds only for outlines. A write that is kept stays in doubt, and the table's bound clears it in the end ([pairs of hosts](pairs-of-hosts.md)).

## Wrong guesses
- The first version dropped the window as soon as the gateway heard of version 20. Three old tests failed, since their log had never been raised, and a real log can lag too. The window now stays until a round has succeeded, which a log of 19 refuses.
- Giving closed sockets their turn first seemed enough for a repeat on a surviving connection. But the client can close and send between the gateway's `epoll_wait` and its read. So where an export has several connections the table asks the kernel again after the turns, and a loss also holds the writes of that same poll.
- Version 19 dropped a record when its grant wrote the same sectors again. With two such writes unanswered, the first repeat then landed. Both are kept now. The price is that a host whose lock word goes back and forth can get one error for each of its values after a crash, and not one in all.

## What remains
- Anonymous hosts.
- A new write of the same bytes still gets one error. After a volume has been made shared, so can any write of its former holder, if that lost its connection before it had shown what it had read.

## Numbers
9a8089a6 and d46b55f5 ran in turn, three times each, on 32 idle cores with the lab in memory. The second also has the first changes of the formats and the front ends.
`fio --thread` wrote 4 KiB at random to a shared volume on the Unix socket, with 32 in flight on each connection, for 4 s. These are writes a second, with the p99 in ms.

| Load | Before | After |
|---|---|---|
| Eight connections, 16 blocks | 29,161 (15.1), 30,022 (14.6), 31,217 (13.7) | 87,730 (3.9), 86,333 (4.1), 80,976 (4.4) |
| Eight connections, 1 GiB | 29,918 (15.9), 31,299 (12.9), 32,507 (12.9) | 82,528 (4.3), 84,993 (4.2), 83,196 (4.3) |
| One connection, 1 GiB | 17,110 (3.4), 18,081 (2.3), 18,255 (2.4) | 17,731 (3.4), 18,226 (2.1), 18,297 (2.2) |

`peak` ran for 10 s on 3,000 volumes at 200,000 writes a second.

| | Before | After |
|---|---|---|
| p50 in ms | 654, 2.49, 2.41 | 2.67, 2.65, 2.53 |
| p99 in ms | 10,033, 4.99, 4.62 | 7.77, 6.02, 6.08 |
| CPU for a write in µs | 118.5, 97.3, 97.4 | 99.3, 98.3, 98.8 |

Apart from the old build's first run, which collapsed, the p99 was over 1 ms worse, at the nodes by its stages. Each checkpoint cloned the lookups of all shared volumes on the lane's thread. With that ended, and with other changes since, the same comparison gave:

| | Before | After |
|---|---|---|
| p50 in ms | 408, 2.49, 2.34 | 2.48, 2.31, 2.36 |
| p99 in ms | 9,840, 5.01, 5.01 | 5.28, 4.82, 4.89 |
| CPU for a write in µs | 118.8, 97.8, 97.7 | 99.1, 99.0, 98.7 |

So the p99 is back, and a write takes about 1% more CPU, of which this rule's share was not measured. The first run on each fresh machine collapsed, which was always the old build's. Its cause is not known.
An earlier series gave no figures, since its machine had no `fio`.

Beside three writes of 8 MiB on a link of 40 Mb/s, none of 1,000 small writes failed. With 0.4.1, 500 did.

A trial with 5,000 repeats found that each error waited for its write to expire, so that a queue of 32 got 16 errors a second. The log gives every duplicate the same verdict, so the error now comes at once.
