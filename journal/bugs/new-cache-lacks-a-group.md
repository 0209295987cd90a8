# A gateway that restarted did not tell a saved point if its cached directory lacked the group

**How it showed.** An independent tester of the gateway's saved points kept a gateway from caching its directory while a group was created, or flipped a bit of the cache.
The gateway acknowledged 50 writes and restarted, and none of its hosts opened the volume again. Both nodes then went back while the witness was away. A read at the other site returned old data, although the gateway was up and had the point.

**Cause.** The gateway looked up the groups of its points once, in the cached directory. Later changes of the directory were applied only to the groups that it had found.

**Fix.** It looks those groups up at every change of the directory.

The [saved sessions](L10-fenced-client-returns.md) had the same fault, which was found by reading. One whose volume the cache lacked was dropped, so its client could pass for a new one.
It now stays saved until its volume is listed or deleted, and is recalled before any new connection to that volume.

**Test.** `a_group_with_a_saved_point_is_followed_although_the_cached_directory_lacks_it` and `a_lost_session_is_kept_and_recalled_although_the_cached_directory_lacks_its_volume`.

**Cost.** None.

**What remains.** A gateway whose cache lacks the group cannot find the copies until it reaches a manager. Until then it is not heard, as in [L12](L12-survivor-loses-newest-writes.md).
