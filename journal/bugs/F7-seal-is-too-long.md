# F7: A shard with 600 well-used shared volumes cannot be admitted

**Found by.** An independent test of heavy load.

**How it showed.** Each of 32 hosts made 128 requests to each volume, and stayed connected. After a short cut the group stayed at 0 B left, and its writes stalled for up to 3.3 s at a time. It returned once the hosts were killed. With 450 volumes it returned by itself.

**Cause, as read.** `log/fence/resends.rs` keeps 4,096 parts for each shared volume, with no bound for the shard. All go into one `Seal` message, which `wire/validate.rs` refuses as too long. The source then freezes the shard for another try.

**Fix.** Once they are too many for a seal, the last writes go ahead of it in parts, while hosts go on writing (`node/resync/map_transfer.rs`). During the freeze only what has changed since is sent, as edits
(`log/fence/resends/edits.rs`). The joiner journals each part, and its sealed log is then the source's, byte for byte.

**Rejected.** A bound for the whole shard would forget writes that a host may still resend.

**Cost.** One message and two records of version 19, so the bug stays until an upgrade is finalised. The source keeps a second copy of the last writes during the attempt, and compares the two once before the freeze and twice in it.
The rest of a volume's fences, such as its seats, still goes with the seal.

**Test.** `the_last_writes_of_many_shared_volumes_reach_the_joiner_whole_in_valid_messages`.
