# A reply that is only presumed to have been read leaves a trace

## The problem
The log [keeps a grant's write until its reply has been read](repeats-until-read.md). Behind TCP or a proxy, a client that never uses a cookie twice shows nothing.
It was taken to leave at most 8,192 replies unread. One with 12,000 [undid another host's writes](bugs/R108-a-repeat-behind-a-proxy.md), 100 times of 100.

Nearly all such clients do read their replies, as libnbd and the project's own load do. So whatever is kept for the others must cost them little, and must give them no errors.

| Option | Why not, or why |
|---|---|
| Raise the 8,192 | It moves the limit. A kept write takes about 100 bytes with its lookup, and each checkpoint clones the writes on the lane's thread. |
| Never forget, and let the table's bound make outlines | It holds at any depth. But an outline refuses any bytes. After one crash such a client would get errors on every hot sector for two minutes. |
| Presume less once the gateway has seen a deep queue | A host that sends slowly and never reads looks like one with a queue of one. |
| Read it from TCP's window | A large receive buffer offers the same window, whether it is empty or holds 200 KB. |
| Hashes of 32 bits | With 500,000 of them, one new write in 8,600 would be refused. |
| A hash of 64 bits for each write, and one flag for whether another writer has written within the span of 4,096 | Built first, and wrong. With random writes that span is the whole volume. An independent review had another host write one unused sector, and after a clean restart 2,000 of 2,000 rewrites failed. |
| **The place and digest of each write, for two minutes** | Chosen. It refuses only the same bytes at a place that has been overwritten, and its size follows the rate of writes. It takes 24 bytes in place of 8. |

The others were only reasoned. Each write of another host searches every trace, of which there are up to 128. The cost on `peak` has not been measured.

## The rule
A round that rests on no proof says so. The log then moves those writes into traces of 4,096, of which a volume keeps 128.
A trace is sorted by place, and knows which of its writes another writer has overwritten.
A trace goes two minutes later if its path is still writing, or as soon as a cookie proves that its replies were read. One that is in doubt stays as long as an outline would.

## Who may be a proxy
On the Unix socket the kernel shows what the peer has read. A process that uses a plain name is the owner of its grant. A claimed name is what the manual gives to guests behind a proxy.
To distrust every claimed name would cost QEMU an error after each clean restart, so the gateway looks at the name of the peer's program. An unknown program counts as a proxy, which errs towards an error.

## What remains
There is still a limit: two minutes, and 524,288 writes of a volume. With none, the log would either grow for ever or refuse new writes.
