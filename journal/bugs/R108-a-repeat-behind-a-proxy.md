# A grant's repeat landed behind a proxy, or behind 8,192 unread replies

**Found by** an independent review of the known issues.

**How it showed.** A proxy on the Unix socket had read a reply and had not passed it on. After a clean restart of the gateway, QEMU's repeat undid another host's write. So did 100 of 100 repeats of a TCP client with 12,000 replies unread.

**Cause.** What the peer of a Unix socket had read counted as read by the host. Over TCP, all but the last 8,192 replies did.

**Fix.** A claimed name on the Unix socket counts as relayed, like TCP, unless a program of QEMU shows it. From version 21, a write whose reply is only presumed to have been read [leaves a trace](../traces-of-presumed-replies.md) in the log.

**Test.** `a_repeat_is_refused_although_a_proxy_has_read_its_reply`, `a_repeat_is_noticed_behind_more_unread_replies_than_the_driver_presumes` and `a_write_that_has_left_only_a_trace_refuses_its_own_bytes_once_whichever_copy_judges_them`. `a_trace_refuses_only_the_writes_that_another_has_overwritten` covers a regression of the first fix.

**Cost.** Another program with a claimed name can get one error after a clean restart, as over TCP. A client that never uses a cookie twice costs 24 bytes for each write of its last two minutes, and at most 12 MiB for each volume.

**What remains.** Replies that stay unread for longer, or beyond those 12 MiB. And a proxy that uses a plain name is the client, for all that the gateway can tell.
