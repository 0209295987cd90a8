# F7: A shard with 600 well-used shared volumes cannot be admitted

**Found by.** An independent test of heavy load.

**How it showed.** Each of 32 hosts made 128 requests to each volume, and stayed connected. After a short cut the group stayed at 0 B left, and its writes stalled for up to 3.3 s at a time. It returned once the hosts were killed. With 450 volumes it returned by itself.

**Cause, as read.** `log/fence/resends.rs` keeps 4,096 parts for each shared volume, with no bound for the shard. All go into one `Seal` message, which `wire/validate.rs` refuses as too long. The source then freezes the shard for another try.

**Open.** No fix has been tried.

**Test.** `many_shared_volumes_never_resync` in `checks/known-issues`, expected to fail. CI does not run it: the message's bound is fixed, and to reach it takes 2.4 million requests on 19,200 connections.
